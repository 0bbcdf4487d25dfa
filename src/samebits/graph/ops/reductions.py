"""Operations that look along one axis of each row of the batch."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import (
    DenseGradient,
    Gradient,
    Lowered,
    Op,
    Site,
    require,
    require_dtype,
    require_inner_axis,
)
from samebits.graph.ops.numbers import narrow
from samebits.runtime.builder import Builder, call
from samebits.runtime.views import View
from samebits.tensor_parallel.group import Array


def _reduced(what: str, node: Node, types: Sequence[Type]) -> Type:
    (x,), (axis,) = types, node.ints
    require(x.dtype != "bool", f"The input of {node.op} must be float32 or int32, not bool.")
    require_inner_axis(what, x, axis)
    shape = (*x.shape[:axis], 1, *x.shape[axis + 1 :])
    return Type(shape, x.dtype, x.batch, None if x.split == axis else x.split)


def _split_unless(kind: Type, axis: int) -> int | None:
    return None if kind.split == axis else kind.even_split


def _exact(node: Node, x: Array, out: Array) -> None:
    narrow(node, getattr(x.astype(np.int64), node.op)(node.ints[0] + 1, keepdims=True), out)


def _of_integers(b: Builder, site: Site) -> Lowered:
    out = b.new(b.shape(site.type), np.int32)
    b.call(_exact, site.node, site.inputs[0], out.written)
    return out, None


class Sum(Op):
    """The axis stays, with size 1."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        (x,) = types
        return [x.even_split if x.dtype == "float32" else _split_unless(x, node.ints[0])]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        return _reduced("Summing over", node, types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1

    def lower(self, b: Builder, site: Site) -> Lowered:
        if site.type.dtype == "int32":
            return _of_integers(b, site)
        (x,), split = site.inputs, site.types[0].split
        out = b.total(site.label, x, [site.node.ints[0] + 1], None if split is None else split + 1)
        return out, lambda dy: [dy.stretch(x.shape)]


def _largest(out: Array, x: Array, axis: int) -> None:
    np.max(x, axis, out, keepdims=True)
    out += 0.0  # which zero np.max returns depends on the processor


class Max(Op):
    """The axis stays, with size 1. Equal largest elements share the gradient."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [_split_unless(kind, node.ints[0]) for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        return _reduced("The maximum over", node, types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return node.ints[0] != 1

    def lower(self, b: Builder, site: Site) -> Lowered:
        if site.type.dtype == "int32":
            return _of_integers(b, site)
        (x,), axis = site.inputs, site.node.ints[0] + 1
        out = b.new(b.shape(site.type))
        b.call(_largest, out.written, x, axis)

        def backward(dy: View) -> list[Gradient]:
            hits = b.map(np.equal, x, out.stretch(x.shape))
            share = b.map(np.divide, dy, b.total(site.label, hits, [axis]))
            return [b.map(np.multiply, hits, share.stretch(x.shape))]

        return out, backward


class Softmax(Op):
    """Over the last axis."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [_split_unless(kind, len(kind.shape) - 1) for kind in types]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require_dtype("The input of softmax", "float32", x)
        require_inner_axis("A softmax over", x, len(x.shape) - 1)
        return Type(x.shape, x.dtype, x.batch, x.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2

    def lower(self, b: Builder, site: Site) -> Lowered:
        shape, x = b.shape(site.type), b.rows(site.inputs[0])
        out = b.new(x.shape)
        b.call(kernels.softmax, out.written, x)

        def backward(dy: View) -> list[Gradient]:
            dy = b.rows(dy)
            centered = b.map(np.subtract, dy, b.row_sums(dy, out).stretch(x.shape))
            return [b.map(np.multiply, out, centered).reshape(*shape)]

        return out.reshape(*shape), backward


class Norm(Op):
    """RMSNorm or LayerNorm over the last axis. A gain and then a bias, if given, are parameters."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        x, *affine = types
        return [None] * len(types) if affine else [_split_unless(x, len(x.shape) - 1)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x, *affine), (eps,) = types, node.floats
        require(node.name in ("rms", "layer") and len(affine) <= 2, "There is no such norm.")
        require(eps >= 0, f"A norm's eps must be at least 0, not {eps}.")
        require_dtype("The input of a norm", "float32", x)
        require_inner_axis("Normalizing", x, len(x.shape) - 1)
        for kind in affine:
            require(
                kind.parameter and kind.shape == x.shape[-1:],
                f"A norm with parameters of shape {kind.shape} can't take an input of {x.shape}.",
            )
        return Type(x.shape, x.dtype, x.batch, x.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(result.shape) > 2

    def lower(self, b: Builder, site: Site) -> Lowered:
        shape, x = b.shape(site.type), b.rows(site.inputs[0])
        affine = [view.at(0, 0) for view in site.inputs[1:]]
        gain = affine[0] if affine else b.fixed(np.ones(shape[-1], np.float32))
        (eps,), center = site.node.floats, site.node.name == "layer"
        out = b.new(x.shape)
        b.cheap_call(kernels.norm, out.result, x, gain, eps, *affine[1:], center=center)

        def backward(dy: View) -> list[Gradient]:
            dy, dx, products = b.rows(dy), b.new(x.shape), b.new(x.shape)
            outputs = dx.result, products.written
            b.rowwise(kernels.norm_backward, *outputs, dy, x, gain, eps, center=center)
            sums = [call(kernels.column_sums, each, leaves=b.leaves) for each in (products, dy)]
            return [dx.reshape(*shape), *map(DenseGradient, sums[: len(affine)])]

        return out.reshape(*shape), backward
