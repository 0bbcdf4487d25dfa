"""Finds what a module keeps from one call for the next, such as a copy of its first weights.

It would be captured as if every step were the first. At one set of weights it looks like a cache.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from typing import Any

import numpy as np
import torch

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.interop.pytorch.capture import attributes_of
from samebits.nn.containers import contents


def remembers(
    parts: Sequence[Any],
    trained: Sequence[Any],
    run: Callable[[Mapping[str, Array]], Any],
    batch: Mapping[str, Array],
) -> bool:
    """Whether a pass gives other results after one on other rows, with other `trained` weights."""
    fresh = attributes_of(parts)
    with ExitStack() as undo:
        undo.callback(fresh.restore)
        first = run(batch)
        if not fresh.has_changed():
            return False
        left = _tensors_in(parts)
        fresh.restore()
        values = {p: p.data for p in trained}
        draws = torch.Generator().manual_seed(0)
        for p, value in values.items():
            undo.callback(setattr, p, "data", value)
            p.data = torch.empty_like(value).normal_(generator=draws)
        with suppress(Refused):  # It may assert that its results are finite.
            run({name: np.roll(rows, 1, axis=0) for name, rows in batch.items()})
        for p, value in values.items():  # in place, as an optimizer does, so that a view follows
            p.data.copy_(value)
        kept = _tensors_in(parts)
        for earlier, x in zip(left, kept, strict=True) if len(left) == len(kept) else ():
            if x is not earlier and _has_other_floats(x, earlier):
                undo.callback(setattr, x, "data", x.data)
                x.data = torch.full_like(x, torch.nan)  # It shows however small its effect is.
        return not first.is_like(run(batch))


def _tensors_in(parts: Sequence[Any]) -> list[Any]:
    return [x for x in contents(list(map(vars, parts))) if type(x) is torch.Tensor]


def _has_other_floats(x: Any, earlier: Any) -> bool:
    if not x.is_floating_point() or (x.shape, x.dtype) != (earlier.shape, earlier.dtype):
        return False
    return x.layout is torch.strided and not torch.allclose(x, earlier, equal_nan=True)
