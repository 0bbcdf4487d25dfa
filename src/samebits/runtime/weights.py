"""The working copy of the weights, and where each parameter lies in it."""

from collections.abc import Sequence

from samebits.arithmetic.kernels import Array
from samebits.graph.nodes import ParameterInfo, padded_size

_LINE = 64  # each parameter starts on a cache line


def copy_bytes(parameters: Sequence[ParameterInfo]) -> int:
    """How much memory `lay_out` needs."""
    return sum(padded_size(info.copy_bytes, _LINE) for info in parameters)


def lay_out(parameters: Sequence[ParameterInfo], memory: Array) -> dict[str, Array]:
    """Each parameter's whole working copy, as a view of the bytes of `memory`."""
    weights = {}
    for info in parameters:
        weights[info.name] = memory[: info.copy_bytes].view(info.copy_dtype).reshape(info.shape)
        memory = memory[padded_size(info.copy_bytes, _LINE) :]
    return weights
