"""Operations that move elements without changing them."""

from itertools import accumulate, pairwise

import numpy as np

from samebits.calls.builder import Builder
from samebits.calls.site import Gradient, Lowered, Site, SliceTerm
from samebits.calls.views import View
from samebits.graph.nodes import padded_size
from samebits.runtime import documents
from samebits.tensor_parallel.collectives import all_gather


def reshape(b: Builder, site: Site) -> Lowered:
    (x,) = site.inputs
    out = b.packed(x).reshape(*b.shape(site.type))
    return out, lambda dy: [b.packed(dy).reshape(*x.shape)]


def transpose(b: Builder, site: Site) -> Lowered:
    first, second = (axis + 1 for axis in site.node.ints)
    return site.inputs[0].swap(first, second), lambda dy: [dy.swap(first, second)]


def slice_(b: Builder, site: Site) -> Lowered:
    (x,), (axis, *where) = site.inputs, site.node.ints
    return x.cut(axis + 1, *where), lambda dy: [SliceTerm(dy, axis + 1, tuple(where))]


def concatenate(b: Builder, site: Site) -> Lowered:
    axis = site.node.ints[0] + 1
    ranges = list(pairwise(accumulate((x.shape[axis] for x in site.inputs), initial=0)))
    out = b.new(b.shape(site.type), site.type.dtype)
    for x, where in zip(site.inputs, ranges, strict=True):
        b.call(np.copyto, out.cut(axis, *where).written, x)
    return out, lambda dy: [dy.cut(axis, *where) for where in ranges]


def gather(b: Builder, site: Site) -> Lowered:
    axis = (site.types[0].split or 0) + 1
    whole = all_gather(b, site.label, site.inputs[0], axis)
    size = site.type.shape[axis - 1]

    def backward(dy: View) -> list[Gradient]:
        if padded_size(size, b.grain) != size:
            real, dy = dy, b.new(whole.shape)
            b.call(np.copyto, dy.written, 0.0)
            b.call(np.copyto, dy.cut(axis, 0, size).written, real)
        return [b.own(dy, axis)]

    return whole.cut(axis, 0, size), backward


def split(b: Builder, site: Site) -> Lowered:
    axis = site.node.ints[0] + 1
    return b.own(site.inputs[0], axis), lambda dy: [all_gather(b, site.label, dy, axis)]


def positions(b: Builder, site: Site) -> Lowered:
    leaves, rows, length = b.shape(site.type)
    packed = site.inputs[1] if len(site.inputs) > 1 else None
    return documents.positions(b, leaves * rows, length, packed).reshape(leaves, rows, length), None
