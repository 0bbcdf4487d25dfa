"""Runs a model's forward method on tensors without values, and keeps the tape."""

import math
from collections import Counter
from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from samebits.config import Train
from samebits.errors import Refused
from samebits.graph.expressions import before_layout
from samebits.graph.graph import (
    NEWEST_RULES,
    Graph,
    Rules,
    degrees_of,
    input_type,
    learning_nodes,
    needed_nodes,
    stored_parameters,
)
from samebits.graph.nodes import Field, Node
from samebits.graph.ops import OPS
from samebits.graph.ops.base import require
from samebits.nn.balancing import balanced
from samebits.nn.containers import Snapshot, contents
from samebits.nn.functional import constant, gather
from samebits.nn.loss import Loss, WeightedLoss
from samebits.nn.metrics import metric
from samebits.nn.modules import Module
from samebits.nn.purity import Watch
from samebits.nn.rebuilding import with_selecting_relus
from samebits.nn.tape import ONLY, SEVERAL, LaterTape, Tape
from samebits.nn.tensor import Tensor, where

_WEIGHTS = "loss_weight"  # the metric that a weighted loss is divided by
_UNSTEADY = (
    "forward records other operations or constants each time that it runs, as when it reads a "
    "file that changes. Every step would get those of the first time. Put what changes in the "
    "dataset."
)


class _Batch(dict[str, Tensor]):
    def __missing__(self, name: str) -> NoReturn:
        raise Refused(f"The model reads batch[{name!r}], but the data has {', '.join(self)}.")


def trace(
    model: Module,
    fields: Mapping[str, Field],
    train: Train,
    thawed: Container[str] = (),
    rules: Rules = NEWEST_RULES,
) -> Graph:
    """The graph of `model(batch)`, where the batch has `train.batch` rows of each field.

    The `thawed` parameters are traced as if they trained, which their model can't tell.
    A stored run's model is traced again by that run's `rules`.
    """
    return trace_with_choice(model, fields, train, thawed, rules)[0]


def trace_with_choice(
    model: Module,
    fields: Mapping[str, Field],
    train: Train,
    thawed: Container[str] = (),
    rules: Rules = NEWEST_RULES,
) -> tuple[Graph, str]:
    """The graph, and how its output was chosen: `MARKED`, the `ONLY` one, or one of `SEVERAL`."""
    require(
        isinstance(model, Module),
        f"The model must be an instance of samebits.nn.Module, not of {type(model)}.",
    )
    require(
        train.batch % train.leaf_rows == 0,
        f"train.batch is {train.batch}, which is not a multiple of train.leaf_rows, "
        f"{train.leaf_rows}.",
    )
    for name, count in Counter(name for name, _ in model.named_parameters()).items():
        require(
            count == 1,
            f"Two parameters are named {name}. Published parameters keep their names, even when "
            "they are moved or copied, so put new layers under an attribute of their own.",
        )
    modules = [model, *(part for _, part in model.named_parts() if isinstance(part, Module))]
    with _leaving_no_tensors(modules):
        graph, choice = _watched(model, modules, fields, train, thawed, rules)
    return graph.with_rules(rules), choice


def _watched(
    model: Module,
    modules: list[Module],
    fields: Mapping[str, Field],
    train: Train,
    thawed: Container[str],
    rules: Rules,
) -> tuple[Graph, str]:
    """The graph of a first pass, if later passes show that it can stand for every step."""
    watch = Watch([(type(module).__name__, module) for module in modules])
    tape = Tape(_names_in(model), thawed, rules)
    results = watch.run(partial(_forward, model, fields, train.batch, tape))
    tape, loss, mask = balanced(tape, *results)
    graph = _graph_of(tape, loss, mask, fields, train)
    choice = (
        tape.choice if tape.output is not None else _choice_among(tape, _outputs(tape, loss, mask))
    )
    if not watch.ran_users_code:
        return graph, choice
    later: list[Graph | None] = []  # None for a pass that used cached tensors

    def another_pass() -> None:
        tape = LaterTape(_names_in(model), thawed, rules)
        try:
            results = _forward(model, fields, train.batch, tape)
        except Refused as error:
            raise Refused(f"forward can't be traced a second time. {error}") from error
        is_whole = not tape.uses_a_cache
        later.append(_graph_of(*balanced(tape, *results), fields, train) if is_whole else None)

    watch.require_pure(another_pass)
    if later == [None]:
        another_pass()  # It meets any tensor that the second pass made from a cached one.
    require(all(each in (None, graph) for each in later), _UNSTEADY)
    return graph, choice


@contextmanager
def _leaving_no_tensors(modules: list[Module]) -> Iterator[None]:
    """If forward has cached tensors, which no later trace can use, its changes are undone."""
    roots = [vars(module) for module in modules]
    before = Snapshot(roots)
    try:
        yield
    finally:
        if any(type(each) is Tensor for each in contents(roots)):
            before.restore()


def _graph_of(tape: Tape, loss: int, mask: int, fields: Mapping[str, Field], train: Train) -> Graph:
    for_loss = needed_nodes(tape.nodes, [loss, mask])
    _require_only_reading(tape, for_loss, train.max_tp)
    kept = needed_nodes(tape.nodes, [loss, mask, *(each.node for each in tape.metrics)])
    number = {old: new for new, old in enumerate(kept)}
    types = [tape.types[i] for i in kept]
    nodes = [tape.nodes[i] for i in kept]
    nodes = [replace(node, inputs=tuple(number[i] for i in node.inputs)) for node in nodes]
    grain = math.lcm(*degrees_of(nodes, types, train.max_tp))
    declared, output = tape.parameters.values(), next(iter(_outputs(tape, loss, mask)), None)
    graph = Graph(
        batch=train.batch,
        leaf_rows=train.leaf_rows,
        precision=train.precision,
        gradients=train.gradients,
        max_tp=train.max_tp,
        grain=grain,
        fields={node.name: fields[node.name] for node in nodes if node.op == "input"},
        parameters=stored_parameters(declared, nodes, types, number[loss], grain, train.precision),
        constants=tuple(tape.constants),
        nodes=tuple(nodes),
        loss=number[loss],
        mask=number[mask],
        output=number[output] if output in for_loss else None,
        metrics=tuple(replace(each, node=number[each.node]) for each in tape.metrics),
    )
    return with_selecting_relus(graph)


def _outputs(tape: Tape, loss: int, mask: int) -> list[int]:
    """What the model marked, or else gave to the built-in losses that are part of its own.

    Those that train leave out a reference's that is frozen, or that LoRA will freeze.
    """
    if tape.output is not None:
        return [tape.output]
    for_loss = set(needed_nodes(tape.nodes, [loss, mask]))
    found = [x for x, values in tape.predictions if values in for_loss]
    learning = learning_nodes(tape.nodes, tape.types, loss)
    trained = [x for x in found if x in learning]

    def is_adapted(index: int) -> bool:
        return any(
            tape.types[i].parameter in tape.thawed for i in needed_nodes(tape.nodes, [index])
        )

    return list(filter(is_adapted, trained)) or trained or found


def _choice_among(tape: Tape, outputs: list[int]) -> str:
    return SEVERAL if len({before_layout(tape.nodes, x) for x in outputs}) > 1 else ONLY


def _require_only_reading(tape: Tape, for_loss: list[int], max_tp: int) -> None:
    """Refuses a metric that would change a training bit, by what it adds to the graph."""

    def degrees(indices: list[int]) -> tuple[int, ...]:
        nodes, types = [tape.nodes[i] for i in indices], [tape.types[i] for i in indices]
        return degrees_of(nodes, types, max_tp)

    parameters = {tape.types[i].parameter for i in for_loss}
    for each in tape.metrics:
        own = sorted(set(needed_nodes(tape.nodes, [each.node])).difference(for_loss))
        for node in (tape.nodes[i] for i in own):
            weighted = node.op in OPS and OPS[node.op].weight is not None
            new = node.op == "parameter" and node.name not in parameters
            require(
                not (weighted or new or node.name.startswith("dropout.")),
                f"The metric {each.name} has its own {node.op} ({node.name or node.layer}), which "
                "would change the training. Compute it from values that the loss depends on.",
            )
        splits = any(tape.types[i].even_split is not None for i in own)
        require(
            not splits or degrees(for_loss + own) == degrees(for_loss),
            f"The metric {each.name} splits an axis in a way that allows fewer TP degrees, which "
            "would change the training. Call nn.gather before you reshape its values.",
        )


def _names_in(model: Module) -> dict[int, str]:
    return {id(part): name for name, part in model.named_parts()}


def _forward(
    model: Module, fields: Mapping[str, Field], rows: int, tape: Tape
) -> tuple[int, int, int | None]:
    """Records one forward pass, and gives the nodes of its losses, its mask and any divisor."""
    with tape.recording():
        batch = _Batch()
        for name in sorted(fields):
            index = tape.append(Node("input", name=name), input_type(fields[name], rows))
            batch[name] = Tensor(tape, index)
        result = model(batch)
        loss, mask = (x.node(tape) for x in _masked(result))
        divisor = None if result.mask is None else mask
        if isinstance(result, WeightedLoss):
            divisor = result.weights.node(tape)
            taken = any(each.name == _WEIGHTS for each in tape.metrics)
            require(not taken, f"The log has {_WEIGHTS} already. Rename the metric.")
            spare = result.spare_weight
            metric(_WEIGHTS, result.weights + spare if spare else result.weights)
            tape.metrics[-1] = replace(tape.metrics[-1], floor=float(result.least))
            if result.flaw:
                raise Refused(result.flaw)
    return loss, mask, divisor


def _masked(loss: object) -> tuple[Tensor, Tensor]:
    """The values to add up, and which of them count."""
    if not isinstance(loss, Loss):
        raise Refused(
            f"The model's forward must return a loss, such as nn.cross_entropy(...), "
            f"nn.mse_loss(...) or values.mean(), but it returned {loss!r}."
        )
    values = gather(loss.unmasked)
    if loss.mask is None:
        return values, constant(True).expand_as(values)
    mask = gather(loss.mask)
    if isinstance(loss, WeightedLoss) and loss.penalty is not None:
        masked = where(mask, values, loss.penalty * loss.spare_weight)
    else:
        masked = where(mask, values, 0.0)
    require(
        masked.shape == values.shape,
        f"A mask of shape {mask.shape} doesn't fit losses of shape {values.shape}.",
    )
    exact = (mask.shape, mask.type.batch) == (values.shape, values.type.batch)
    return masked, mask if exact else mask.expand_as(values)
