"""Methods of `Tensor` that are composed of its sums, and keep their accuracy at the edges."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

if TYPE_CHECKING:
    from samebits.nn.tensor import Tensor

Axes = int | Sequence[int] | None
# Up to this size, adding the largest logit back costs a log-probability under 1e-6.
_SMALL_LOGIT = 16.0


def var(
    x: "Tensor",
    dim: Axes,
    unbiased: bool | None = None,
    keepdim: bool = False,
    *,
    correction: int | None = None,
) -> "Tensor":
    squares = (x - x.mean(x._axes(dim), keepdim=True)).square().sum(dim, keepdim)
    lost = int(unbiased is None or unbiased) if correction is None else correction
    return squares / max(x.numel() // squares.numel() - lost, 0)


def std(
    x: "Tensor",
    dim: Axes,
    unbiased: bool | None = None,
    keepdim: bool = False,
    *,
    correction: int | None = None,
) -> "Tensor":
    """The standard deviation. Where all elements are equal it is 0, and so is its gradient."""
    variance = var(x, dim, unbiased, keepdim, correction=correction)
    fixed = x.float().detach()  # A rounded mean leaves equal elements a tiny variance.
    spread = fixed.amax(dim, keepdim) + (-fixed).amax(dim, keepdim)
    zero = ((spread == 0) & (variance < np.inf)) | (variance == 0)
    return variance.masked_fill(zero, 1.0).sqrt().masked_fill(zero, 0.0)


def norm(x: "Tensor", *, dim: Axes = None, keepdim: bool = False) -> "Tensor":
    """The Euclidean length. Its gradient at 0 is 0."""
    squares = x.float().square().sum(dim, keepdim)
    zero = squares == 0
    return squares.masked_fill(squares == 0, 1.0).sqrt().masked_fill(zero, 0.0)


def logsumexp(x: "Tensor", dim: Axes = -1, keepdim: bool = False) -> "Tensor":
    x = x.float()
    top = x.detach().amax(dim, keepdim=True)
    top = top.masked_fill(top.abs() == np.inf, 0.0)
    total = (x - top).exp().sum(dim, keepdim=True).log() + top
    return total if keepdim else total._without(x._axes(dim))


def log_softmax(x: "Tensor", dim: int = -1) -> "Tensor":
    shifted, total = shifted_logits(x.float(), dim)
    return shifted - total


def shifted_logits(x: "Tensor", dim: int) -> tuple["Tensor", "Tensor"]:
    """`x` and its logsumexp, both less the largest logit if that would drown their difference."""
    top = x.detach().amax(dim, keepdim=True)
    shift = top.masked_fill(top.abs() <= _SMALL_LOGIT, 0.0)
    total = (x - top).exp().sum(dim, keepdim=True).log() + (top - shift)
    return x - shift, total
