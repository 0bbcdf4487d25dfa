"""Products of two tensors. Those with a layer's weight are in tensor_parallel/linear.py."""

import math

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder
from samebits.calls.site import Gradient, Lowered, ProductTerm, Site
from samebits.calls.views import View
from samebits.runtime.ops.elementwise import unbroadcast


def _products(out: Array, left: Array, right: Array, format: Format) -> None:
    for index in np.ndindex(out.shape[:-2]):
        kernels.matmul(out[index], left[index], right[index], operands=format)


def matmul(b: Builder, site: Site) -> Lowered:
    leading = b.shape(site.type)[:-2]
    x, y = (view.stretch((*leading, *view.shape[-2:])) for view in site.inputs)

    format = Format.FP32 if site.node.unrounded else b.precision.matmul

    def multiply(left: View, right: View) -> View:
        out = b.new((*left.shape[:-1], right.shape[-1]))
        b.call(_products, out.result, left.operand(format), right.operand(format), format)
        return out

    def backward(dy: View) -> list[Gradient]:
        gradients = multiply(dy, y.T), multiply(x.T, dy)
        dx, dw = (unbroadcast(b, site, i, each, keep=2) for i, each in enumerate(gradients))
        if (
            len(site.types[1].shape) == 2
            and math.prod(leading) == b.leaves
            and site.type.split is None
            and not site.node.unrounded
        ):
            return [dx, ProductTerm(dw, b.rows(x), b.rows(dy))]
        return [dx, dw]

    return multiply(x, y), backward
