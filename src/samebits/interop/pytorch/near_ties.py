"""Lets PyTorch choose the experts that samebits chose, wherever only rounding tells them apart.

Among thousands of tokens, some have two experts whose scores differ in the last bits. Either is a
right choice, but the results differ by far more than a comparison allows.

It imports nothing of samebits, since the process that checks an export runs it too.
"""

from collections.abc import Sequence
from typing import Any

import torch

_ROUNDING = 1e-4  # of the largest score of a token


class SameChoices(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """`topk` gives one of the `choices` in place of its own indices, if its values are as high."""

    def __init__(self, choices: Sequence[Any]) -> None:
        super().__init__()
        self._choices = [torch.tensor(each, dtype=torch.int64) for each in choices]

    def __torch_function__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        if function not in (torch.topk, torch.Tensor.topk) or not args:
            return result
        scores, shape = args[0], result.indices.shape
        if scores.shape[:-1] != shape[:-1] or not scores.is_floating_point():
            return result
        own, count = result.values.detach().sort().values, scores.shape[-1]
        allowed = _ROUNDING * own.abs().amax(-1, keepdim=True)

        def gaps(indices: Any) -> Any:
            return (scores.detach().gather(-1, indices).sort().values - own).abs()

        fitting = (x for x in self._choices if x.numel() == own.numel() and x.max() < count)
        best = min((x.reshape(shape) for x in fitting), key=lambda x: gaps(x).sum(), default=None)
        if best is None or not (gaps(best) <= allowed).all():
            return result
        return torch.return_types.topk((scores.gather(-1, best), best))
