"""The working copy of the weights: where each parameter lies in it, and a rank's slices of it."""

from collections.abc import Mapping

import numpy as np

from samebits import nn
from samebits.arithmetic.kernels import Array
from samebits.nn.nodes import padded_size

_LINE = 64  # each parameter starts on a cache line


def copy_bytes(graph: nn.Graph) -> int:
    """How much memory `lay_out` needs."""
    return sum(padded_size(info.copy_bytes, _LINE) for info in graph.parameters)


def lay_out(graph: nn.Graph, memory: Array) -> dict[str, Array]:
    """Every parameter's whole working copy, as a view of the bytes of `memory`."""
    weights = {}
    for info in graph.parameters:
        weights[info.name] = memory[: info.copy_bytes].view(info.copy_dtype).reshape(info.shape)
        memory = memory[padded_size(info.copy_bytes, _LINE) :]
    return weights


def slices(graph: nn.Graph, weights: Mapping[str, Array], tp: int, column: int) -> dict[str, Array]:
    """What the rank with TP index `column` reads of each parameter."""
    return {
        info.name: np.split(weights[info.name], tp)[column] if info.split else weights[info.name]
        for info in graph.parameters
    }
