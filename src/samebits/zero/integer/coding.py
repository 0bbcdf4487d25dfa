"""A host's integer sums, coded without loss in about as many bits as their entropy.

native/integers.h has the code. journal/integer-sums.md compares it with Huffman's.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress

import numpy as np

from samebits.arithmetic import _native
from samebits.arithmetic.kernels import Array
from samebits.store.checkpoints.sums import CODE_SLACK, most_code_bytes
from samebits.zero.integer import operations

AT_ONCE = 1 << 20  # values


class Encoder:
    """For one thread."""

    def __init__(self) -> None:
        self._room = np.empty(most_code_bytes(AT_ONCE), np.uint8)
        self._sum = np.empty(AT_ONCE, np.int32)

    def encode(self, *addends: Array) -> Iterator[tuple[int, memoryview]]:
        """Codes the sum of contiguous arrays of int32, and leaves them as they are.

        Yields each run's number of values and its code, which the next one writes over. A frame
        has such codes end to end, and then `CODE_SLACK`.
        """
        for run, *others in zip(*(_runs([each]) for each in addends), strict=True):
            if others:
                self._sum[: len(run)] = run
                run = self._sum[: len(run)]
            for more in others:
                operations.add(run[None], more[None])
            room = self._room[: most_code_bytes(len(run))]
            yield len(run), room[: operations.encode(room, run)].data


def add(sums: Sequence[Array], frame: memoryview) -> None:
    """Add a frame to arrays like those that it was made of. Raises ValueError if it doesn't fit."""
    for run in _runs(sums):
        code = np.frombuffer(frame[: most_code_bytes(len(run))], np.uint8)
        frame = frame[operations.add_coded(run, code) :]
    if frame != CODE_SLACK:
        raise ValueError(f"{len(frame)} bytes are left over, and not {len(CODE_SLACK)} zeros")


def meaning(code: Array, values: int) -> Array:
    """What one run's code stands for. Instruction sets may write different codes for the same.

    Bytes that are not just one code stand for themselves.
    """
    sums = np.zeros(values, np.int32)
    with suppress(ValueError):
        if _native.add_integers(sums, memoryview(code.tobytes() + CODE_SLACK)) == len(code):
            return sums
    return code


def _runs(arrays: Iterable[Array]) -> Iterator[Array]:
    for flat in (array.reshape(-1) for array in arrays):
        yield from (flat[start : start + AT_ONCE] for start in range(0, len(flat), AT_ONCE))
