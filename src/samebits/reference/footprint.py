"""Fits the reference trainer to this machine's memory, with its disk if need be. No bit changes."""

import math
from collections.abc import Iterable
from typing import NamedTuple

from samebits import text
from samebits.errors import NoMemory
from samebits.graph.graph import Graph
from samebits.graph.nodes import Shape
from samebits.optim import optimizer
from samebits.runtime.program import activation_bytes
from samebits.spec import Spec
from samebits.system import disk_arrays, machine

_ACTIVATION_BYTES = 2 << 30  # of a pass of several leaves, at most
_USABLE = 0.85  # of the free memory. The rest is for the data, the shards in flight and the tables.
_TEMPORARIES = 3  # copies of one parameter, as its gradient is rounded or its update is made
_VIEWS = frozenset({"parameter", "reshape", "transpose", "slice", "gather", "split", "detach"})


class Footprint(NamedTuple):
    """A pass takes up to so many `leaves`, and may `recompute` its activations.

    If `disk` isn't 0, all arrays of the whole model's size are in files, of so many bytes.
    """

    leaves: int
    recompute: bool = False
    disk: int = 0

    @property
    def zeros(self) -> disk_arrays.Zeros:
        return disk_arrays.on_disk if self.disk else disk_arrays.in_memory

    def describe(self) -> str:
        on_disk = f", with {text.size(self.disk)} in temporary files" if self.disk else ""
        return f"one process{on_disk}"


def footprint_for(spec: Spec, plain: bool) -> Footprint:
    """The fastest that fits. It refuses if none does."""
    graph, free = spec.graph, machine.available_memory()
    temporaries = _TEMPORARIES * max(_bytes([info.shape]) for info in graph.parameters)
    for recompute in False, True:
        if plain:
            leaves, for_a_pass = 1, interpreter_bytes(graph)
        else:
            leaf = activation_bytes(graph, graph.leaf_rows, 1, recompute).own
            leaves = min(graph.leaves, min(_ACTIVATION_BYTES, free // 8) // max(leaf, 1)) or 1
            for_a_pass = leaves * leaf
        working, held = for_a_pass + temporaries, _held_bytes(spec, leaves, plain)
        if working + held <= _USABLE * free:
            return Footprint(leaves, recompute)
        if working <= free // 2:  # Recomputing would only add to the kernel's cache of the files.
            break
    if working > _USABLE * free:
        advice = "Leave out --plain, or use" if plain else "Use"
        raise NoMemory(
            f"Even with its state on disk, one process needs {text.size(int(working / _USABLE))} "
            f"of memory for a leaf's passes, and this machine has {text.size(free)} free. {advice} "
            "a larger machine."
        )
    disk_arrays.require_disk(held, f"With only {text.size(free)} of memory free, one process")
    return Footprint(leaves, recompute, held)


def interpreter_bytes(graph: Graph) -> int:
    """Roughly what the plain interpreter holds: rounded weights, a leaf's values, and gradients."""
    total = _bytes(info.shape for info in graph.parameters if info.downcast)
    for node, kind in zip(graph.nodes, graph.types, strict=True):
        if node.op not in _VIEWS:
            values = kind.size // graph.leaves if kind.batch else kind.size
            total += 4 * values * (2 if kind.learns else 1)
    return total + _bytes(use_shapes(graph).values())


def use_shapes(graph: Graph) -> dict[int, Shape]:
    """The shape of the gradient of each of `graph.uses`."""
    shapes = {info.name: info.shape for info in graph.parameters}
    return {index: shapes[use.parameter] for index, use in enumerate(graph.uses)}


def gradient_bytes(graph: Graph, leaves: int) -> int:
    """The memory of a step's gradient, in passes of so many `leaves`.

    The tree keeps one half's sum at each level.
    """
    levels = 0 if graph.integer_sums else ((graph.leaves - 1) // leaves).bit_length()
    total = _bytes(info.shape for info in graph.parameters if info.trainable)
    return total + levels * _bytes(use_shapes(graph).values())


def _held_bytes(spec: Spec, leaves: int, plain: bool) -> int:
    """All that can be on disk: the state, the working copies and the gradients."""
    infos = spec.graph.parameters
    state = sum(_bytes(optimizer.state_shapes(spec, info, info.shape[0])) for info in infos)
    copy = 0 if plain else sum(info.copy_bytes for info in infos if info.downcast)
    return state + (1 + spec.train.delay) * copy + gradient_bytes(spec.graph, leaves)


def _bytes(shapes: Iterable[Shape]) -> int:
    return 4 * sum(map(math.prod, shapes))
