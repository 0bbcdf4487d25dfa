"""Follows targets from the data to the loss, through any chunks, without running the model."""

from collections.abc import Mapping

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.calls.group import Alone
from samebits.graph.graph import Graph, needed_nodes
from samebits.runtime.program import Forward
from samebits.runtime.targets import before_broadcast, is_learned

_MOVES = {"reshape", "transpose", "slice", "concatenate"}
_FOLLOWED = _MOVES | {"cross_entropy", "sum", "where", "multiply", "divide", "add", "subtract"}


class TargetPaths:
    """A target is lost where the data alone doesn't say what becomes of it."""

    def __init__(self, graph: Graph, rows: int) -> None:
        self._graph, self._rows = graph, rows
        # The nodes on a path. A node's gate is its condition or factor, which may drop targets.
        self._gates: dict[int, int | None] = {}
        for index in needed_nodes(graph.nodes, [graph.loss]):
            self._follow(index)
        self.reach_the_loss = graph.loss in self._gates
        self._computed = sorted({gate for gate in self._gates.values() if gate is not None})
        self._forward = (
            Forward(graph, self._computed, rows, Alone(), {}) if self._computed else None
        )

    def counts_any(self, batch: Mapping[str, Array], marked: Array) -> bool:
        """Whether the loss surely counts one of the batch's `marked` targets."""
        found = self._forward.run(batch) if self._forward else []
        values = dict(zip(self._computed, found, strict=True))
        marks: dict[int, Array] = {}
        for index, gate in self._gates.items():
            inputs = self._graph.nodes[index].inputs
            given = [np.broadcast_to(marks.get(i, False), self._shape(i)) for i in inputs]
            is_open = True if gate is None else np.resize(values[gate], self._shape(gate)) != 0
            marks[index] = self._passed_on(index, given, is_open) if inputs else marked
        return bool(np.any(marks.get(self._graph.loss, False)))

    def _follow(self, index: int) -> None:
        graph = self._graph
        node = graph.nodes[index]
        if (node.op, node.name) == ("input", "targets"):
            self._gates[index] = None
        others = [i for i in node.inputs if i not in self._gates]
        if node.op not in _FOLLOWED or len(others) == len(node.inputs):
            return
        if node.op == "subtract" and not others:  # It may take the hidden targets back out.
            return
        gate = None
        if node.op in ("where", "multiply") and others:
            gate = before_broadcast(graph, others[0])
        if gate is None or not is_learned(graph, gate):
            self._gates[index] = gate
        elif node.op == "multiply" and graph.types[gate].size == 1:
            self._gates[index] = None

    def _passed_on(self, index: int, marks: list[Array], is_open: Array | bool) -> Array:
        node = self._graph.nodes[index]
        match node.op:
            case "reshape":
                return marks[0].reshape(self._shape(index))
            case "transpose":
                return marks[0].swapaxes(*node.ints)
            case "slice":
                return marks[0].take(range(*node.ints[1:]), node.ints[0])
            case "concatenate":
                return np.concatenate(marks, node.ints[0])
            case "sum":
                return np.asarray(marks[0].any(node.ints[0], keepdims=True))
            case "cross_entropy":
                return marks[1]
            case "where":
                return np.where(is_open, marks[1], marks[2])
            case "divide":
                return marks[0]
        return np.asarray((marks[0] | marks[1]) & is_open)

    def _shape(self, index: int) -> tuple[int, ...]:
        kind = self._graph.types[index]
        if not kind.batch:
            return kind.shape
        return (kind.shape[0] // kind.batch * self._rows, *kind.shape[1:])
