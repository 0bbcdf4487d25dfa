"""Whether a run's graph has a stock class's operations, from the data up to the logits.

Rows can't show an edit that is very small, or that only some tokens meet. The graphs always do.
They may differ in what changes no prediction: TP splits, dropout, and adapters, which are merged.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.graph import LINEAR, Graph, needed_nodes
from samebits.graph.nodes import Node, Shape
from samebits.interop.export.predictions import before_moves
from samebits.interop.hf import tensors
from samebits.models.architecture import MOVES
from samebits.models.places import SourceRows

_SAME_VALUES = ("gather", "split", "reshape", "detach", "dropout", "add_gradient")
_LARGEST_BF16 = 2.0**128 - 2.0**120
_LAST_BITS = 4e-6  # An import works rotary frequencies out from their angles.


class Traced(msgspec.Struct, frozen=True):
    """A graph, with its parameters' `places` in the run's module. Adapters have none."""

    graph: Graph
    places: dict[str, SourceRows]
    adapters: frozenset[str] = frozenset()

    def source(self, index: int) -> int:
        """The first node that has the values of node `index`, in the same order."""
        nodes = self.graph.nodes
        while nodes[index].op in _SAME_VALUES or self._adds_an_adapter(nodes[index]):
            index = nodes[index].inputs[0]
        return index

    def _adds_an_adapter(self, node: Node) -> bool:
        if node.op != "add":
            return False
        added = self.graph.nodes[self.source(node.inputs[1])]
        return any(self.graph.types[at].parameter in self.adapters for at in added.inputs)


@dataclass(frozen=True)
class _Value:
    """An input of a node, whose matrix is `turned` if it is stored as [inputs, outputs]."""

    traced: Traced
    index: int
    turned: bool = False

    @property
    def node(self) -> Node:
        return self.traced.graph.nodes[self.traced.source(self.index)]

    @property
    def shape(self) -> Shape:
        stored = self.traced.graph.types[self.index].shape
        return stored[::-1] if self.turned else stored

    def inputs(self) -> Iterator["_Value"]:
        node, nodes = self.node, self.traced.graph.nodes
        # These read only the shape of their first input, which may be any field's.
        spreads = node.op == "where" and nodes[node.inputs[1]] == nodes[node.inputs[2]]
        for place, index in list(enumerate(node.inputs))[spreads or node.op == "positions" :]:
            yield _Value(self.traced, index, node.op == "row_linear" and place == 1)

    def meaning(self) -> object:
        """All that decides its values, other than its inputs or a constant's numbers."""
        node, shape = self.node, self.shape
        if node.op == "parameter":
            place = self.traced.places.get(node.name)
            return shape, place and (place.tensor, place.start, place.transposed != self.turned)
        if node.op == "attention":  # Its name and its second number are its dropout's.
            return shape, node.op, len(node.inputs), node.ints, node.floats[0]
        if node.op == "constant":
            return shape, node.op, self.constant().dtype
        op = "linear" if node.op in LINEAR else node.op
        return shape, op, len(list(self.inputs())), node.ints, node.floats, node.name

    def constant(self) -> Array:
        return self.traced.graph.constants[self.node.ints[0]].array().ravel()

    def is_data(self) -> bool:
        """Whether it has the data's own values, at most cut or joined."""
        nodes = self.traced.graph.nodes
        steps = {nodes[at].op for at in needed_nodes(nodes, [self.traced.source(self.index)])}
        return steps <= {"input", "concatenate", *MOVES}


def first_difference(run: Traced, prediction: int, stock: Traced, output: int) -> str | None:
    """Says where the two graphs part, on the way back from a `prediction` and an `output`."""
    ours = _Value(run, before_moves(run.graph, prediction))
    theirs = _Value(stock, before_moves(stock.graph, output))
    pairs = _on_all_positions(ours, theirs) or [(ours, theirs)]
    waiting = [(*each, ours.node.layer) for each in pairs]
    seen: set[tuple[int, int]] = set()
    arguments: dict[str, int] = {}  # the node of the run that each of the stock model's is
    while waiting:
        ours, theirs, reader = waiting.pop()
        pair = run.source(ours.index), stock.source(theirs.index)
        if theirs.node.op == "input":
            first = arguments.setdefault(theirs.node.name, pair[0])
            if not ours.is_data() or (first, ours.shape) != (pair[0], theirs.shape):
                return f"Your code makes or changes its {theirs.node.name}."
        elif ours.meaning() != theirs.meaning():
            return _described(ours, theirs, reader)
        elif ours.node.op == "constant" and not _same_numbers(ours.constant(), theirs.constant()):
            return f"A constant {_place(reader)} has other values."
        elif pair not in seen:
            seen.add(pair)
            inputs = zip(ours.inputs(), theirs.inputs(), strict=True)
            waiting += [(*each, ours.node.layer) for each in inputs]
    return None


def _on_all_positions(ours: _Value, theirs: _Value) -> list[tuple[_Value, _Value]]:
    """The inputs of two output layers, if ours reads only some positions, as `logits_to_keep`."""
    if ours.node.op not in LINEAR or theirs.node.op not in LINEAR:
        return []
    (states, *weights), wanted = ours.inputs(), list(theirs.inputs())
    if states.node.op != "slice" or len(weights) + 1 != len(wanted):
        return []
    (whole,) = states.inputs()
    if whole.meaning() != wanted[0].meaning():
        return []
    return list(zip([whole, *weights], wanted, strict=True))


def _same_numbers(ours: Array, theirs: Array) -> bool:
    """Either may have been rounded, since a model or its files can be cast to 16 bits."""
    if ours.dtype.kind != "f":
        return np.array_equal(ours, theirs)
    pairs = [(ours, theirs)]
    pairs += [(ours, short) for short in _in_16_bits(theirs)]
    pairs += [(short, theirs) for short in _in_16_bits(ours)]
    return any(np.allclose(x, y, _LAST_BITS, 0) for x, y in pairs)


def _in_16_bits(x: Array) -> Iterator[Array]:
    """As bfloat16 and as float16. A mask's lowest number becomes that type's."""

    def within(largest: float) -> Array:
        return np.where(np.isfinite(x), x.clip(-largest, largest), x)

    yield tensors.upcast(tensors.downcast(within(_LARGEST_BF16), "bfloat16"))
    yield within(float(np.finfo(np.float16).max)).astype(np.float16).astype(np.float32)


def _described(ours: _Value, theirs: _Value, reader: str) -> str:
    own, stock = (_name(each) for each in (ours, theirs))
    where = _place(ours.node.layer or reader)
    if own == stock:
        return f"The run's {own} {where} has other settings or another shape."
    return f"The run has {own} {where}, where that class has {stock}."


def _name(value: _Value) -> str:
    node = value.node
    if node.op == "parameter" and node.name in value.traced.places:
        return value.traced.places[node.name].tensor
    name = node.name if node.op in ("function", "activation") else node.op
    return f"{name}({', '.join(f'{x:.6g}' for x in node.floats)})" if node.floats else name


def _place(layer: str) -> str:
    return f"in {layer}" if layer else "outside the layers"
