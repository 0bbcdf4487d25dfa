"""Picking elements by index, running sums, the largest elements, and convolutions."""

from collections.abc import Sequence
from itertools import product

import numpy as np

from samebits.graph.ops.base import require
from samebits.nn.functional import cat, stack, zeros_like
from samebits.nn.tensor import Operand, Tensor, as_tensor, record


def checked_index(what: str, index: Tensor, count: int) -> Tensor:
    return record("index", index, ints=(count,), name=what)


def take_along_dim(x: Operand, index: Operand, dim: int) -> Tensor:
    """The elements of `x` at `index` on one axis. The other axes broadcast."""
    x, index = as_tensor(x), as_tensor(index)
    axis = x.axis(dim)
    require(
        index.dtype == "int32" and index.ndim == x.ndim,
        f"take_along_dim needs integers with the {x.ndim} axes of shape {x.shape}, not {index!r}.",
    )
    line = index[(*[slice(None)] * axis, slice(1))] if axis or not index.type.batch else index
    stretches = any(mine < other for mine, other in zip(x.shape, line.shape, strict=True))
    if x.type.learns and (stretches or index.type.batch > x.type.batch):
        x = x.expand_as(line)  # so that its gradient is summed as any broadcast's is
    return record("take", x, checked_index("take_along_dim", index, x.shape[axis]), ints=(axis,))


def cumsum(x: Tensor, dim: int) -> Tensor:
    """Running sums, from the first element on."""
    return record("cumsum", x._counted(), ints=(x.axis(dim),))


def topk(x: Tensor, k: int, dim: int = -1, largest: bool = True) -> tuple[Tensor, Tensor]:
    """The `k` largest elements in order, and their indices. Equal ones keep their order."""
    index = record("top", x._counted(), ints=(x.axis(dim), k, largest))
    return record("take", x, index, ints=(x.axis(dim),)), index


def argmax(x: Tensor, dim: int, keepdim: bool = False) -> Tensor:
    index = topk(x, 1, dim)[1]
    return index if keepdim else index.squeeze(dim)


def _zero_padded(x: Tensor, axis: int, count: int) -> Tensor:
    if not count:
        return x
    edge = zeros_like(x[(*[slice(None)] * axis, slice(1))]).repeat_interleave(count, axis)
    return cat([edge, x, edge], axis)


def conv2d(
    x: Tensor,
    weight: Tensor,
    bias: Tensor | None = None,
    stride: int | Sequence[int] = 1,
    padding: int | Sequence[int] = 0,
    dilation: int | Sequence[int] = 1,
) -> Tensor:
    """PyTorch's `conv2d`, as one product of patches. It copies least with the kernel as stride."""
    require(
        x.ndim == weight.ndim == 4 and x.shape[1] == weight.shape[1],
        "conv2d takes [batch, channels, height, width] and a weight of [outputs, channels, height, "
        f"width], not {x.shape} and {weight.shape}.",
    )
    (down, right), edges, gaps = (
        np.broadcast_to(n, 2).tolist() for n in (stride, padding, dilation)
    )
    x = _zero_padded(_zero_padded(x.float(), 2, edges[0]), 3, edges[1])
    tall, wide = weight.shape[2:]
    height = (x.shape[2] - gaps[0] * (tall - 1) - 1) // down + 1
    width = (x.shape[3] - gaps[1] * (wide - 1) - 1) // right + 1
    if (down, right, *gaps) == (tall, wide, 1, 1):
        x = x[:, :, : height * tall, : width * wide]
        patches = x.reshape(*x.shape[:2], height, tall, width, wide).permute(0, 2, 4, 1, 3, 5)
    else:
        corners = product(range(0, tall * gaps[0], gaps[0]), range(0, wide * gaps[1], gaps[1]))
        shifted = [
            x[:, :, i : i + height * down : down, j : j + width * right : right] for i, j in corners
        ]
        patches = stack(shifted, -1).permute(0, 2, 3, 1, 4)
    y = patches.reshape(x.shape[0], height * width, -1) @ weight.flatten(1).mT
    y = y if bias is None else y + bias
    return y.mT.reshape(x.shape[0], -1, height, width)
