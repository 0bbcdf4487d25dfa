"""What a step's passes read: a host's copy of the weights and, for integer sums, the quanta.

With `train.delay` a host has two. Steps use them in turn, and one fills while the other is read.
"""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.kernels import Array
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo
from samebits.runtime.weights import copy_bytes, lay_out
from samebits.system import shared
from samebits.system.shared import Barriers


class WorkingCopy:
    """`arrived` has a barrier for each bucket, and `used` one for the host's `ranks`."""

    def __init__(
        self, graph: Graph, weights: dict[str, Array], owners: list[int], ranks: int
    ) -> None:
        self.weights = weights
        self.arrived, self.used = Barriers(owners), Barriers([ranks])
        self.quanta: dict[str, Array] = {}
        if graph.integer_sums:
            space = shared.array(sum(info.shape[0] for info in _trainable(graph)), np.float32)
            for info in _trainable(graph):
                self.quanta[info.name], space = np.split(space, [info.shape[0]])


def bytes_of_copies(graph: Graph, delay: int) -> int:
    """Frozen weights are held once."""
    return copy_bytes(graph.parameters) + delay * copy_bytes(_trainable(graph))


def working_copies(
    graph: Graph, delay: int, memory: Array, owners: list[int], ranks: int
) -> list[WorkingCopy]:
    """In shared zeros of `bytes_of_copies`. So many `owners` send the host each bucket."""
    weights = lay_out(graph.parameters, memory)
    copies = [WorkingCopy(graph, weights, owners, ranks)]
    if delay:
        second = lay_out(_trainable(graph), memory[copy_bytes(graph.parameters) :])
        copies.append(WorkingCopy(graph, weights | second, owners, ranks))
    return copies


def _trainable(graph: Graph) -> Sequence[ParameterInfo]:
    return [info for info in graph.parameters if info.trainable]
