"""Arrays in temporary files, for more values than memory holds.

The kernel keeps as many of their pages in memory as it has room for. The files have no names, so
they go with their last array, or with the process, however that ends.
"""

import math
import mmap
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import accumulate
from typing import Any, Protocol, TypeVar

import numpy as np
from numpy.typing import DTypeLike, NDArray

from samebits import text
from samebits.errors import Refused
from samebits.system import local_disk

Key = TypeVar("Key")
Shapes = Mapping[Key, tuple[int, ...]]

_ADVICE = "Set TMPDIR to a folder on a local disk with room."


class Zeros(Protocol):
    """Makes a new array of zeros for each shape: `in_memory` or `on_disk`."""

    def __call__(self, shapes: Shapes[Key], dtype: DTypeLike) -> dict[Key, NDArray[Any]]: ...


def in_memory(shapes: Shapes[Key], dtype: DTypeLike) -> dict[Key, NDArray[Any]]:
    return {key: np.zeros(shape, dtype) for key, shape in shapes.items()}


def on_disk(shapes: Shapes[Key], dtype: DTypeLike) -> dict[Key, NDArray[Any]]:
    """The arrays share one file. Its space is taken now: a page that found none would be fatal."""
    sizes = (math.prod(shape) * np.dtype(dtype).itemsize for shape in shapes.values())
    *starts, end = accumulate((size + -size % mmap.PAGESIZE for size in sizes), initial=0)
    if not end:
        return in_memory(shapes, dtype)
    with _file_with_room(end, "The next temporary file") as file:
        try:
            os.posix_fallocate(file, 0, end)
            mapping = mmap.mmap(file, end)
        except OSError as error:
            raise Refused(
                f"Can't map a temporary file of {text.size(end)}: {error.strerror}. {_ADVICE}"
            ) from None
    return {
        key: np.ndarray(shape, dtype, mapping, start)
        for (key, shape), start in zip(shapes.items(), starts, strict=True)
    }


def require_disk(nbytes: int, what: str) -> None:
    """Refuses now, if arrays of so many bytes would find no room later."""
    with _file_with_room(nbytes, what):
        pass


@contextmanager
def _file_with_room(nbytes: int, what: str) -> Iterator[int]:
    needs = f"{what} needs {text.size(nbytes)} of disk"
    folder = os.environ.get("TMPDIR") or " or ".join(local_disk.FOLDERS)
    file = local_disk.unnamed_file()
    if file is None:
        raise Refused(f"{needs}, and there is no local disk to write to at {folder}. {_ADVICE}")
    try:
        if nbytes > (free := local_disk.free_bytes(file)):
            raise Refused(f"{needs}, and {folder} has {text.size(free)} free. {_ADVICE}")
        yield file
    finally:
        os.close(file)
