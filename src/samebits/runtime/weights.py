"""The working copy of the weights, and where each parameter lies in it."""

from collections.abc import Callable, Iterable, Sequence

from samebits.arithmetic.kernels import Array
from samebits.graph.nodes import ParameterInfo, padded_size

_LINE = 64  # each parameter starts on a cache line


class ReadCounts:
    """Tells another process which parameters one rank's programs read, and when.

    A parameter's entry in `counts` grows before and after each call that reads it.
    """

    def __init__(self, parameters: Sequence[ParameterInfo], counts: Array) -> None:
        self._numbers, self._counts = {x.name: at for at, x in enumerate(parameters)}, counts

    def note(self, name: str) -> None:
        """For a pass that only says what it is about to read."""
        self._counts[self._numbers[name]] += 2

    def around(self, call: Callable[[], object], names: Iterable[str]) -> Callable[[], object]:
        counts, numbers = self._counts.data, [self._numbers[name] for name in names]

        def counted() -> None:
            for number in numbers:
                counts[number] += 1
            call()
            for number in numbers:
                counts[number] += 1

        return counted if numbers else call


def read_between(before: Array, after: Array) -> Array:
    """Which parameters any rank has read or is reading, by two looks at all ranks' counts."""
    is_read: Array = ((after != before) | (after % 2 == 1)).any(axis=0)
    return is_read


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
