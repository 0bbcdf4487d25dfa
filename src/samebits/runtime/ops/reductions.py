"""Operations that look along one axis of each row of the batch."""

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.builder import Builder, call
from samebits.calls.site import DenseGradient, Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.graph.nodes import Node
from samebits.runtime.ops.numbers import narrow
from samebits.tensor_parallel.collectives import sum_over


def _exact(node: Node, x: Array, out: Array) -> None:
    narrow(node, getattr(x.astype(np.int64), node.op)(node.ints[0] + 1, keepdims=True), out)


def _of_integers(b: Builder, site: Site) -> Lowered:
    out = b.new(b.shape(site.type), np.int32)
    b.call(_exact, site.node, site.inputs[0], out.written)
    return out, None


def sum_(b: Builder, site: Site) -> Lowered:
    if site.type.dtype == "int32":
        return _of_integers(b, site)
    (x,), split = site.inputs, site.types[0].split
    out = sum_over(b, site.label, x, [site.node.ints[0] + 1], None if split is None else split + 1)
    return out, lambda dy: [dy.stretch(x.shape)]


def _largest(out: Array, x: Array, axis: int) -> None:
    np.max(x, axis, out, keepdims=True)
    out += 0.0  # which zero np.max returns depends on the processor


def max_(b: Builder, site: Site) -> Lowered:
    if site.type.dtype == "int32":
        return _of_integers(b, site)
    (x,), axis = site.inputs, site.node.ints[0] + 1
    out = b.new(b.shape(site.type))
    b.call(_largest, out.written, x, axis)

    def backward(dy: View) -> list[Gradient]:
        hits = b.map(np.equal, x, out.stretch(x.shape))
        share = b.map(np.divide, dy, sum_over(b, site.label, hits, [axis]))
        return [b.map(np.multiply, hits, share.stretch(x.shape))]

    return out, backward


def softmax(b: Builder, site: Site) -> Lowered:
    shape, x = b.shape(site.type), b.rows(site.inputs[0])
    out = b.new(x.shape)
    b.rowwise(kernels.softmax, out.written, x, floor=site.softmax_floor)

    def backward(dy: View) -> list[Gradient]:
        dy = b.rows(dy)
        centered = b.map(np.subtract, dy, b.row_sums(dy, out).stretch(x.shape))
        return [b.map(np.multiply, out, centered).reshape(*shape)]

    return out.reshape(*shape), backward


def norm(b: Builder, site: Site) -> Lowered:
    shape, x = b.shape(site.type), b.rows_for(site.node.name, site.inputs[0])
    affine = [view.at(0, 0) for view in site.inputs[1:]]
    gain = affine[0] if affine else b.fixed(np.ones(shape[-1], np.float32))
    (eps,), center = site.node.floats, site.node.name == "layer"
    out = b.new(x.shape)
    b.rowwise(kernels.norm, out.result, x, gain, eps, *affine[1:], center=center)

    def backward(dy: View) -> list[Gradient]:
        dy, dx, products = b.rows(dy), b.new(x.shape), b.new(x.shape)
        outputs = dx.result, products.written
        b.rowwise(kernels.norm_backward, *outputs, dy, x, gain, eps, center=center)
        sums = [call(kernels.column_sums, each, leaves=b.leaves) for each in (products, dy)]
        return [dx.reshape(*shape), *map(DenseGradient, sums[: len(affine)])]

    return out.reshape(*shape), backward
