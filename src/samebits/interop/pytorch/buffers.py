"""A module's buffers become constants of its graph, so starting weights must set them first."""

import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from samebits.errors import Refused
from samebits.models.arrays import as_array
from samebits.models.lazy_arrays import unread_state


@contextmanager
def with_buffers(module: Any, arrays: Mapping[str, ArrayLike]) -> Iterator[None]:
    """Inside this, `module` has the buffers that `load_state_dict(arrays)` would give it."""
    saved = arrays.keys() & unread_state(module).keys()
    buffers = dict(module.named_buffers(remove_duplicate=False))
    loaded = {}
    for name in sorted(saved & buffers.keys()):
        own, given = buffers[name], np.asarray(arrays[name])
        if given.shape != own.shape:
            raise Refused(
                f"The buffer {name} has the shape {given.shape} in the weights, but "
                f"{tuple(own.shape)} in the module. To keep the module's, leave it out of them."
            )
        if not np.array_equal(given, as_array(own), equal_nan=True):
            loaded[id(own)] = sys.modules["torch"].tensor(given, dtype=own.dtype)
    swapped = [
        (part._buffers, key, own)
        for part in module.modules()
        for key, own in part._buffers.items()
        if id(own) in loaded
    ]
    try:
        for held, key, own in swapped:
            held[key] = loaded[id(own)]
        yield
    finally:
        for held, key, own in swapped:
            held[key] = own
