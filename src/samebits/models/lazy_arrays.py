"""Arrays that stay in their safetensors files, and are read again at each use.

So a host can start a job from a model that its memory can't hold.
"""

import math
import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from samebits.errors import Refused
from samebits.interop.hf.tensors import ALL_TYPES, HeaderEntry, read_header, upcast
from samebits.system import machine
from samebits.userfiles import opened, reading

MOST_HELD_BYTES = 1 << 30  # A model up to this size, in float32, is read once and kept.
_PIECE = 1 << 18  # values that a thread reads and widens at a time, within its cache


@dataclass(frozen=True)
class LazyArray:
    """`read`, or `np.asarray`, gives a new array with its values. Equal ones read the same."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    read: Callable[[], NDArray[Any]]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self.read(), dtype)

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle has the values, since it may go where the files aren't."""
        return np.asarray, (self.read(),)


def lazy_values(value: Any) -> LazyArray | None:
    """The float32 values of an array or a PyTorch tensor, if they are still in their file."""
    lazy = value.lazy_array() if hasattr(value, "lazy_array") else value
    return lazy if isinstance(lazy, LazyArray) and lazy.dtype == np.float32 else None


def unread_state(module: Any) -> Any:
    """A PyTorch module's `state_dict`, in which lazy parameters stay lazy."""
    for name, x in (*module.named_parameters(), *module.named_buffers()):
        is_plain = type(x).__name__ in ("Parameter", "Tensor") and str(x.layout) == "torch.strided"
        if is_plain and x.is_cpu and x.numel() and x.data_ptr() <= x.storage_offset() * x.itemsize:
            raise Refused(
                f"{name} has no memory, as when its .data is set to a tensor of a large model, "
                "whose values are in a file. Copy them instead, as in x.data.copy_(y)."
            )
    has_lazy_ones = any(map(lazy_values, module.parameters()))
    return module.state_dict(keep_vars=True) if has_lazy_ones else module.state_dict()


def are_too_large_to_hold(arrays: Iterable[LazyArray]) -> bool:
    return sum(math.prod(x.shape) * x.dtype.itemsize for x in arrays) > MOST_HELD_BYTES


def arrays_in(path: Path) -> dict[str, LazyArray]:
    """The tensors of a safetensors file, by name. Floats of 16 bits come as float32."""
    path = path.absolute()
    with reading(path):
        version = _version(path.stat())
    return {
        name: LazyArray(entry.shape, _widened(entry), partial(_read, path, version, name, entry))
        for name, entry in read_header(path)[1].items()
    }


def _widened(entry: HeaderEntry) -> np.dtype[Any]:
    is_kept = entry.dtype in ALL_TYPES and entry.dtype not in ("BF16", "F16")
    return ALL_TYPES[entry.dtype if is_kept else "F32"]


def _version(status: os.stat_result) -> tuple[int, int]:
    return status.st_size, status.st_mtime_ns


def _read(path: Path, version: tuple[int, int], name: str, entry: HeaderEntry) -> NDArray[Any]:
    if entry.dtype not in ALL_TYPES:
        raise Refused(f"{name} in {path} is {entry.dtype}. Supported: {', '.join(ALL_TYPES)}.")
    stored = ALL_TYPES[entry.dtype]
    start, stop = entry.data_offsets
    if stop - start != math.prod(entry.shape) * stored.itemsize:
        raise Refused(f"{path} has a damaged header, at {name}.")
    values = np.empty(math.prod(entry.shape), _widened(entry))

    def read_piece(descriptor: int, first: int) -> None:
        out = values[first : first + _PIECE]
        data = os.pread(descriptor, len(out) * stored.itemsize, start + first * stored.itemsize)
        if _version(os.fstat(descriptor)) != version:
            raise Refused(
                f"{path} has changed since the model was loaded from it. A large model's weights "
                "are read when they are needed, so leave its files alone until the run has begun."
            )
        piece = np.frombuffer(data, stored, len(out))
        out[:] = upcast(piece) if entry.dtype == "BF16" else piece

    with opened(path) as file, ThreadPoolExecutor(machine.core_count()) as pool:
        list(pool.map(partial(read_piece, file.fileno()), range(0, len(values), _PIECE)))
    return values.reshape(entry.shape)
