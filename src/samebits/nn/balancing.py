"""Measures how evenly a router spreads its tokens over the experts, and pushes it to even them.

Which tokens count, and what a step divides by, depend on the loss. So a router only marks its place
on the tape, and `balanced` fills those places in once the loss is known.
"""

import math
from functools import cached_property
from typing import NamedTuple

from msgspec.structs import replace

from samebits.graph import ops
from samebits.graph.nodes import Node
from samebits.nn.counted_tokens import CountedTokens, gradient_path, same_token_readers
from samebits.nn.early_data import EarlyData
from samebits.nn.functional import gather
from samebits.nn.loss import by_row
from samebits.nn.metrics import metric
from samebits.nn.parameter import Parameter
from samebits.nn.tape import Tape, current
from samebits.nn.tensor import Tensor, record


class Options(NamedTuple):
    balancing_loss: float
    bias: Parameter | None
    bias_rate: float


class Routed(NamedTuple):
    """One pass through a router, by its nodes."""

    chosen: int
    probabilities: int
    counted: int | None  # if the model says itself which tokens count
    options: Options


def to_be_balanced(
    x: Tensor, chosen: Tensor, probabilities: Tensor, counted: Tensor | None, options: Options
) -> Tensor:
    """`x`, to which the router's effects on backward will be attached."""
    on = current()
    mask = None if counted is None else counted.node(on)
    routed = Routed(chosen.node(on), probabilities.node(on), mask, options)
    place = on.append(Node("balance", (x.node(on),), layer=on.layer), x.type)
    on.routers[place] = routed
    return Tensor(on, place)


def balanced(old: Tape, loss: int, mask: int, divisor: int | None) -> tuple[Tape, int, int]:
    """A copy of a finished tape with its routers' balancing, and the loss and the mask in it.

    A step divides the loss by the sum of the node `divisor`, or else by the number of its values.
    """
    if not old.routers:
        return old, loss, mask
    copier = _Copier(old, loss, divisor)
    return copier.copy(), copier.moved[loss], copier.moved[mask]


class _Copier:
    def __init__(self, old: Tape, loss: int, divisor: int | None) -> None:
        self._old, self._loss, self._divisor = old, loss, divisor
        self.moved: list[int] = []
        self._data = EarlyData(old, self.moved)
        self._searches: dict[int, CountedTokens] = {}  # by the number of tokens

    def copy(self) -> Tape:
        old, moved = self._old, self.moved
        new = Tape(old.names, old.thawed, old.rules)
        new.parameters, new.choice = old.parameters, old.choice
        constants = list(old.constants)
        places_at: dict[int, list[int]] = {}
        for place in old.routers:
            places_at.setdefault(self._carrier(place), []).append(place)
        with new.recording():
            for index, (node, kind) in enumerate(zip(old.nodes, old.types, strict=True)):
                node = replace(node, inputs=tuple(moved[i] for i in node.inputs))
                if node.op == "constant":
                    node = replace(node, ints=(new.constant(constants[node.ints[0]]),))
                elif node.op in ops.OPS:
                    kind = ops.infer(node, [new.types[i] for i in node.inputs])
                moved.append(node.inputs[0] if index in old.routers else new.append(node, kind))
                for place in places_at.get(index, ()):
                    self._attach(place, index)
            for place in places_at.get(len(moved), ()):
                self._attach(place, self._loss)
        new.output = None if old.output is None else moved[old.output]
        new.predictions = [(moved[x], moved[values]) for x, values in old.predictions]
        new.metrics += [replace(each, node=moved[each.node]) for each in old.metrics]
        new.metrics.sort(key=lambda each: each.node)
        return new

    @cached_property
    def _path(self) -> set[int]:
        return gradient_path(self._old, self._loss)

    def _results(self, place: int) -> tuple[int, ...]:
        routed = self._old.routers[place]
        return place, routed.chosen, routed.probabilities

    def _carrier(self, place: int) -> int:
        """The node that takes a router's effects: the first of its readers that backward reaches.

        If the divisor is known only after them all, it is the tape's end.
        """
        readers = same_token_readers(self._old.nodes, self._results(place)) & self._path
        first = place
        if self._divisor is not None and self._divisor not in self._data.nodes:
            first = max(place, self._divisor)
        end = len(self._old.nodes) if readers else place
        return min((index for index in readers if index >= first), default=end)

    def _attach(self, place: int, carrier: int) -> None:
        on, routed = current(), self._old.routers[place]
        on.layer = self._old.nodes[place].layer
        probabilities, counted = self._data[routed.probabilities], self._counted(place)
        loads = Loads(self._data[routed.chosen], probabilities.size(-1), counted)
        loads.log()
        x, (coefficient, bias, rate) = self._data[carrier], routed.options
        if carrier not in self._path:
            return
        if coefficient:
            x = loads.with_loss(x, probabilities, self._scaled(coefficient, routed, counted))
        if bias is not None:
            x = loads.with_counts_for(x, bias, rate)
        self.moved[carrier] = x.node(on)

    def _counted(self, place: int) -> Tensor | None:
        routed = self._old.routers[place]
        if routed.counted is not None:
            return self._data[routed.counted]
        if (tokens := self._tokens(routed)) not in self._searches:
            alike = (at for at, each in self._old.routers.items() if self._tokens(each) == tokens)
            ends = {index for at in alike for index in self._results(at)}
            self._searches[tokens] = CountedTokens(self._old, self._data, self._loss, tokens, ends)
        shape = self._old.types[routed.chosen].shape[:-1]
        return self._searches[tokens].of(self._results(place), shape)

    def _tokens(self, routed: Routed) -> int:
        return math.prod(self._old.types[routed.chosen].shape[:-1])

    def _scaled(self, coefficient: float, routed: Routed, counted: Tensor | None) -> Tensor | float:
        """What each counted token's term weighs, so that a row's weigh as much as its loss."""
        on, loss = current(), self._old.types[self._loss]
        weight: Tensor | float = loss.size / loss.batch
        if self._divisor is not None:
            divisor = self._data[self._divisor]
            if counted is not None and on.same(counted.node(on), divisor.node(on)):
                return coefficient
            weight = by_row(gather(divisor).float().detach())
        if counted is None:
            return coefficient * (weight / (self._tokens(routed) / loss.batch))
        return coefficient * (weight / by_row(counted.float()).clamp(1))


class Loads:
    """How many routes each expert got in each row, from the tokens that are `counted`.

    The methods that take a tensor return it unchanged, with an effect on backward attached. So the
    logged loss stays the model's own, and the effect needs nothing from later layers.
    """

    def __init__(self, chosen: Tensor, experts: int, counted: Tensor | None) -> None:
        self._counted = counted
        mask = [] if counted is None else [counted]
        self._counts = record("count", chosen, *mask, ints=(experts,))
        routes = self._counts.sum(1, keepdim=True)
        self._has_routes = routes > 0
        self._loads = self._counts * experts / routes.clamp(1)  # 1 for all, if they are even

    def log(self) -> None:
        metric("busiest_expert", self._loads.amax(1, keepdim=True), self._has_routes)
        metric("idle_experts", self._counts == 0, self._has_routes)

    def with_loss(self, x: Tensor, probabilities: Tensor, coefficient: Tensor | float) -> Tensor:
        """Returns `x`, and adds the balancing loss's gradient to the `probabilities`.

        It is as if each counted token's loss had its probabilities times its row's loads added.
        Each row may have its own `coefficient`.
        """
        rows, experts = self._counts.shape
        probabilities = gather(probabilities).reshape(rows, -1, experts)
        loads = self._loads.unsqueeze(1)
        counted = None if self._counted is None else self._counted.reshape(rows, -1)
        metric("balancing_loss", (probabilities * loads).sum(2), counted)
        if isinstance(coefficient, Tensor):
            coefficient = coefficient.reshape(rows, 1, 1)
        gradient = loads * coefficient
        if counted is None:
            gradient = gradient.expand_as(probabilities)
        else:
            gradient = gradient * counted.unsqueeze(2).float()
        return record("add_gradient", x, probabilities, gradient)

    def with_counts_for(self, x: Tensor, bias: Parameter, rate: float) -> Tensor:
        """The counts become the gradient of `bias`, so that a step adds them over the batch."""
        by_row = bias.expand_as(self._counts)
        return record("add_gradient", x, by_row, self._counts, floats=(rate,))
