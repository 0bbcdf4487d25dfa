"""Gives samebits' own random numbers to the vectors that transformers initializes.

PyTorch's numbers depend on its global seed and on the CPU, so hosts would start from other weights.
"""

from typing import Any

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from samebits.arithmetic import random

_NORMAL, _UNIFORM = ("normal_", "randn", "randn_like"), ("uniform_", "rand", "rand_like")


class OwnDraws(TorchDispatchMode):  # type: ignore[misc]
    """Keeps each draw's distribution. Matrices are left to the caller, who draws them by name."""

    _draws = 0

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **kwargs or {})  # so that a script's later draws stay the same
        name = function.overloadpacket.__name__
        if name not in _NORMAL + _UNIFORM or result.is_meta or result.ndim > 1:
            return result
        names = (each.name for each in function._schema.arguments)
        given = dict(zip(names, args, strict=False)) | (kwargs or {})
        self._draws += 1
        stream = 0, "missing vector", self._draws, 0, result.numel()
        if name in _NORMAL:
            values = random.normal(*stream) * given.get("std", 1) + given.get("mean", 0)
        else:
            low = given.get("from", 0)
            values = random.uniform(*stream) * (given.get("to", 1) - low) + low
        return result.copy_(torch.from_numpy(values).reshape(result.shape))
