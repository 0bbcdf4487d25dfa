"""A pipe in shared memory, from one thread to another in any process. Make it before the fork."""

import pickle
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from samebits.system import shared

_WRITTEN, _READ = range(2)
_LENGTH_BYTES = 8


class Ring:
    """Each end waits for the other, as for `shared.Counters`. `nbytes` is a power of two."""

    def __init__(self, nbytes: int) -> None:
        self._memory = shared.array(nbytes, np.uint8)
        self._counts = shared.Counters(2)

    @property
    def is_empty(self) -> bool:
        return self._counts.get(_WRITTEN) == self._counts.get(_READ)

    def write(self, data: bytes | memoryview) -> None:
        rest, size = np.frombuffer(data, np.uint8), len(self._memory)
        while len(rest):
            written = self._counts.get(_WRITTEN)
            count = min(len(rest), size - written % size, size // 2)
            self._counts.wait(_READ, written + count - size)
            self._memory[written % size :][:count] = rest[:count]
            self._counts.add(_WRITTEN, count)
            rest = rest[count:]

    def read_into(self, out: NDArray[np.uint8]) -> None:
        size = len(self._memory)
        while len(out):
            read = self._counts.get(_READ)
            count = min(len(out), size - read % size, size // 2)
            self._counts.wait(_WRITTEN, read + count)
            out[:count] = self._memory[read % size :][:count]
            self._counts.add(_READ, count)
            out = out[count:]

    def send(self, message: object, wake: Callable[[], object] = bool, more: bytes = b"") -> None:
        """Writes the message, and then `more`. `wake` is called once the reader is needed.

        That is at the end if they fit, since a reader that came sooner would sleep again.
        """
        pickled = pickle.dumps(message)
        room = len(self._memory) // 2
        head = len(pickled).to_bytes(_LENGTH_BYTES, "little") + pickled
        fitting = max(room - len(head), 0)
        self.write(head[:room])
        self.write(memoryview(more)[:fitting])
        wake()
        self.write(head[room:])
        self.write(memoryview(more)[fitting:])

    def receive(self) -> Any:
        return pickle.loads(self._read(int.from_bytes(self._read(_LENGTH_BYTES), "little")))

    def _read(self, count: int) -> bytes:
        self.read_into(out := np.empty(count, np.uint8))
        return out.tobytes()
