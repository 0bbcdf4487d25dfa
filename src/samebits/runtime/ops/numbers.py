"""Powers, and the operations on whole numbers that refuse a result which would be wrong."""

import numpy as np

from samebits.arithmetic import elementary
from samebits.arithmetic.floats import Array
from samebits.calls.builder import Builder
from samebits.calls.site import Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.errors import Refused
from samebits.graph.nodes import Node
from samebits.runtime.ops.elementwise import stretched, unbroadcast


def _pow(x: Array, y: Array) -> Array:
    """In float64, with the signs and special cases of IEEE 754's pow."""
    x, y = x.astype(np.float64), y.astype(np.float64)
    size = np.where(np.abs(x) == 1, 1.0, elementary.power(np.abs(x), y))
    whole = np.floor(y) == y
    odd = whole & (np.floor(y / 2) != y / 2)
    signed = np.where(odd & np.signbit(x), -size, size)
    return np.where((x < 0) & np.isfinite(x) & ~whole, np.nan, signed)


@np.errstate(all="ignore")
def _power(x: Array, y: Array, out: Array) -> None:
    out[...] = _pow(x, y)


@np.errstate(all="ignore")
def _base_slope(x: Array, y: Array, out: Array) -> None:
    # The slope of a root at 0 is infinite, and a ReLU before it would turn that into NaN.
    flat = (y == 0) | ((x == 0) & (y > 0) & (y < 1))
    out[...] = np.where(flat, 0.0, y * _pow(x, y.astype(np.float64) - 1))


@np.errstate(all="ignore")
def _exponent_slope(x: Array, y: Array, out: Array) -> None:
    out[...] = np.where((x == 0) & (y >= 0), 0.0, _pow(x, y) * elementary.log(x))


def power(b: Builder, site: Site) -> Lowered:
    x, y = stretched(b, site)

    def backward(dy: View) -> list[Gradient]:
        return [
            unbroadcast(b, site, index, b.map(np.multiply, dy, b.map(slope, x, y)))
            for index, slope in enumerate((_base_slope, _exponent_slope))
        ]

    return b.map(_power, x, y), backward


def narrow(node: Node, wide: Array, out: Array) -> None:
    """Writes int64 results as int32, unless that would change one."""
    out[...] = wide
    if (lost := out != wide).any():
        raise Refused(
            f"In {node.layer or 'the model'}: an integer {node.name or node.op} gives "
            f"{wide[lost][0]}, which doesn't fit in 32 bits. Call .float() on its input first."
        )


def _exact(node: Node, x: Array, y: Array, out: Array) -> None:
    narrow(node, getattr(np, node.name)(x, y, dtype=np.int64), out)


def integer(b: Builder, site: Site) -> Lowered:
    out = b.new(b.shape(site.type), np.int32)
    b.call(_exact, site.node, *stretched(b, site), out.written)
    return out, None


def _checked_index(node: Node, index: Array, out: Array) -> None:
    (count,) = node.ints
    if not (good := (index >= 0) & (index < count) & (index == np.floor(index))).all():
        raise Refused(
            f"In {node.layer or 'the model'}: {node.name} takes whole numbers from 0 to "
            f"{count - 1}, but the batch gives it {index[~good][0]}. Replace those that a mask "
            "leaves out, as in labels.clamp(0)."
        )
    out[...] = index


def index(b: Builder, site: Site) -> Lowered:
    out = b.new(b.shape(site.type), np.int32)
    b.call(_checked_index, site.node, site.inputs[0], out.written)
    return out, None
