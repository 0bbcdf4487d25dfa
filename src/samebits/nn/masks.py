"""Masks, which are bool tensors over the first few axes of a node. None stands for all of it."""

from collections.abc import Iterable
from functools import reduce
from operator import or_

import numpy as np

from samebits.graph.nodes import Shape
from samebits.nn.functional import constant
from samebits.nn.tape import current
from samebits.nn.tensor import Tensor

Mask = Tensor | None


def spread(mask: Mask, shape: Shape) -> Tensor:
    """`mask` with at least these axes, in their full sizes."""
    if mask is None:
        field = Tensor(current(), 0)  # A tape begins with the batch's fields.
        rows = field.type.batch
        each_row = constant(True).expand_as(field.reshape(rows, -1)[:, 0])
        mask = spread(each_row, (rows, shape[0] // rows)).flatten()
    mask = mask.reshape(*mask.shape, *[1] * (len(shape) - mask.ndim))
    for axis, size in enumerate(shape):  # one at a time, since each needs a constant of its size
        if mask.shape[axis] != size:
            mask = mask.expand(*mask.shape[:axis], size, *mask.shape[axis + 1 :])
    return mask


def first_axes(x: Tensor, axes: int) -> Tensor:
    return x if x.ndim <= axes else x.amax(list(range(axes, x.ndim)))


def before(mask: Mask, axis: int) -> Mask:
    """`mask` for a node whose elements are mixed from `axis` on."""
    return None if mask is None else first_axes(mask, axis)


def shrunk(mask: Mask, shape: Shape) -> Mask:
    """`mask` for a node of `shape` that was broadcast."""
    if mask is None:
        return None
    axes = [axis for axis in range(1, mask.ndim) if shape[axis] < mask.shape[axis]]
    return mask.amax(axes, keepdim=True) if axes else mask


def both(x: Mask, y: Mask) -> Mask:
    if x is None or y is None:
        return y if x is None else x
    return x & y


def union(masks: Iterable[Mask]) -> Mask:
    every = list(masks)
    tensors = list({id(mask): mask for mask in every if mask is not None}.values())
    if not tensors or any(mask is None for mask in every):
        return None
    longest = max((mask.shape for mask in tensors), key=len)
    return reduce(or_, [spread(mask, longest) for mask in tensors])


def reshaped(mask: Tensor, shape: Shape) -> Tensor:
    """`mask` for the same elements in another `shape`."""
    sizes = np.cumprod(shape)
    axes = 1 + int(np.argmax(sizes % mask.numel() == 0))
    flat = spread(mask.flatten(), (mask.numel(), sizes[axes - 1] // mask.numel()))
    return flat.reshape(shape[:axes])


def aligned(x: Tensor, shape: Shape) -> Tensor:
    """What broadcasts to `shape`, with as many axes."""
    return x.reshape(*[1] * (len(shape) - x.ndim), *x.shape)
