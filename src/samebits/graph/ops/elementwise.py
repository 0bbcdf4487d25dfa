"""Operations on each element alone, with broadcasting."""

from collections.abc import Callable, Sequence
from types import MappingProxyType

import numpy as np

from samebits.arithmetic import elementary, kernels, random
from samebits.errors import Refused
from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import (
    Gradient,
    Lowered,
    Op,
    Site,
    require,
    require_dtype,
    same_at_every_position,
)
from samebits.runtime.builder import Builder, Run
from samebits.runtime.views import View
from samebits.tensor_parallel.group import Array


def broadcast_splits(types: Sequence[Type], keep: int = 0) -> list[int | None]:
    """All inputs follow the first split one, unless its axis is among the last `keep`."""
    ends = (len(kind.shape) - kind.even_split for kind in types if kind.even_split is not None)
    end = next((end for end in ends if end > keep), None)
    splits: list[int | None] = []
    for kind in types:
        axis = -1 if end is None else len(kind.shape) - end
        stretched = axis < 0 or (kind.shape[axis] == 1 and kind.split != axis)
        splits.append(None if stretched else axis)
    # Padding must be dropped, and rows of the batch are never divided among the group.
    clash = any(
        axis is not None and (kind.padded or (axis == 0 and kind.batch))
        for kind, axis in zip(types, splits, strict=True)
    )
    return [None] * len(types) if clash else splits


def broadcast(types: Sequence[Type]) -> Type:
    shapes = " and ".join(str(kind.shape) for kind in types)
    try:
        shape = np.broadcast_shapes(*(kind.shape for kind in types))
    except ValueError:
        raise Refused(f"Shapes {shapes} don't broadcast.") from None
    batch = max(kind.batch for kind in types)
    split = None
    for kind in types:
        missing = len(shape) - len(kind.shape)
        if kind.batch:
            require(
                not missing and kind.shape[0] == shape[0],
                f"Broadcasting {shapes} would mix rows of the batch. Keep the batch on axis 0, "
                "adding axes with unsqueeze.",
            )
        elif batch:
            require(
                missing or kind.shape[0] == 1,
                f"Broadcasting {shapes} would give each row of the batch its own row of a "
                "parameter or constant. Give that tensor size 1 on axis 0.",
            )
        if kind.split is not None:
            require(kind.shape[kind.split] == shape[kind.split + missing], f"Can't split {shapes}.")
            split = kind.split + missing
    return Type(shape, types[0].dtype, batch, split)


def unbroadcast(b: Builder, site: Site, index: int, gradient: View, keep: int = 0) -> View:
    """The gradient of input `index`, summed over the axes along which it was repeated."""
    kind, shape = site.types[index], b.leaf_shape(site.type)
    own = (1,) * (len(shape) - len(kind.shape)) + b.leaf_shape(kind)
    axes = [axis + 1 for axis in range(len(shape) - keep) if own[axis] != shape[axis]]
    if axes:
        split = None if site.type.split is None else site.type.split + 1
        gradient = b.total(f"{site.label}.{index}", gradient, axes, split)
    return b.packed(gradient).reshape(*site.inputs[index].shape)


class Elementwise(Op):
    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return broadcast_splits(types)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return same_at_every_position(types, result)

    @staticmethod
    def stretched(b: Builder, site: Site) -> list[View]:
        return [x.stretch(b.shape(site.type)) for x in site.inputs]


class Arithmetic(Elementwise):
    """add, subtract, multiply and divide."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        whole = x.dtype == "int32" and node.op != "divide"
        require_dtype(f"The inputs of {node.op}", "int32" if whole else "float32", x, y)
        return broadcast(types)

    def lower(self, b: Builder, site: Site) -> Lowered:
        x, y = self.stretched(b, site)
        op, dtype = site.node.op, site.type.dtype
        if op == "add" and dtype == "float32":
            out = b.add(x, y)
        else:
            out = b.map(getattr(np, op), x, y, dtype=dtype)

        def backward(dy: View) -> list[Gradient]:
            if op == "add":
                left, right = dy, dy
            elif op == "subtract":
                left, right = dy, b.map(np.negative, dy)
            elif op == "multiply":
                left, right = b.map(np.multiply, dy, y), b.map(np.multiply, dy, x)
            else:
                left = b.map(np.divide, dy, y)
                right = b.map(np.negative, b.map(np.multiply, left, out))
            return [unbroadcast(b, site, 0, left), unbroadcast(b, site, 1, right)]

        return out, backward


class Compare(Elementwise):
    """less, less_equal and equal."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, y = types
        require_dtype(f"The inputs of {node.op}", x.dtype, y)
        return broadcast(types)._replace(dtype="bool")

    def lower(self, b: Builder, site: Site) -> Lowered:
        return b.map(getattr(np, site.node.op), *self.stretched(b, site), dtype=bool), None


def _where(condition: Array, x: Array | float, y: Array | float, out: Array) -> None:
    np.copyto(out, y)
    np.copyto(out, x, where=condition)


class Where(Elementwise):
    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        condition, x, y = types
        require_dtype("A condition or mask", "bool", condition)
        require_dtype("The choices of where", x.dtype, y)
        return broadcast(types)._replace(dtype=x.dtype)

    def lower(self, b: Builder, site: Site) -> Lowered:
        condition, x, y = self.stretched(b, site)

        def backward(dy: View) -> list[Gradient]:
            return [
                None,
                unbroadcast(b, site, 1, b.map(_where, condition, dy, 0.0)),
                unbroadcast(b, site, 2, b.map(_where, condition, 0.0, dy)),
            ]

        return b.map(_where, condition, x, y, dtype=site.type.dtype), backward


def _cast(x: Array, out: Array) -> None:
    out[...] = x


class Detach(Elementwise):
    """The same numbers as float32, with no gradient."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        return Type(x.shape, "float32", x.batch, x.split)

    def learns(self, node: Node, types: Sequence[Type]) -> bool:
        return False

    def lower(self, b: Builder, site: Site) -> Lowered:
        (x,) = site.inputs
        return x if site.types[0].dtype == "float32" else b.map(_cast, x), None


def _evaluate(function: Callable[[Array], Array], x: Array, out: Array) -> None:
    out[...] = function(x)


@np.errstate(all="ignore")
def _log1p(x: Array) -> Array:
    """log(1 + x). The factor makes up for what 1 + x rounds away."""
    u = x.astype(np.float64) + 1
    return np.where((u == 1) | (u == np.inf), x, elementary.log(u) * (x / (u - 1)))


class Function(Elementwise):
    """Functions that have no kernel. They are taken in float64, and rounded once."""

    FUNCTIONS = MappingProxyType(
        {
            "sqrt": np.sqrt,
            "log": elementary.log,
            "log1p": _log1p,
            "sin": elementary.sin,
            "cos": elementary.cos,
        }
    )

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,) = types
        require(node.name in self.FUNCTIONS, f"There is no function {node.name!r}.")
        require_dtype(f"The input of {node.name}", "float32", x)
        return broadcast(types)

    def lower(self, b: Builder, site: Site) -> Lowered:
        (x,), name = site.inputs, site.node.name

        def evaluate(name: str) -> View:
            out = b.new(x.shape)
            b.call(_evaluate, self.FUNCTIONS[name], x, out.written)
            return out

        out = evaluate(name)

        def backward(dy: View) -> list[Gradient]:
            if name == "sqrt":
                return [b.map(np.divide, dy, b.map(np.add, out, out))]
            if name == "log":
                return [b.map(np.divide, dy, x)]
            if name == "log1p":
                return [b.map(np.divide, dy, b.map(np.add, x, 1.0))]
            slope = evaluate("cos") if name == "sin" else b.map(np.negative, evaluate("sin"))
            return [b.map(np.multiply, dy, slope)]

        return out, backward


class Activation(Elementwise):
    """f(x), or f(x) * up with a second input."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        known = node.name in kernels.ACTIVATIONS
        require(known and len(types) <= 2, f"There is no {node.name!r}.")
        require_dtype(f"The input of {node.name}", "float32", *types)
        first, last = types[0], types[-1]
        require(
            (first.shape, first.batch) == (last.shape, last.batch),
            f"A gate of shape {first.shape} can't gate a tensor of shape {last.shape}.",
        )
        return broadcast(types)

    def lower(self, b: Builder, site: Site) -> Lowered:
        shape, name = b.shape(site.type), site.node.name
        x, *up = (b.rows(x) for x in site.inputs)
        out = b.new(x.shape)
        b.cheap_call(kernels.activation, out.result, x, name, *up)

        def backward(dy: View) -> list[Gradient]:
            dx, *dup = (b.new(x.shape) for _ in site.inputs)
            dy, gated = b.rows(dy), [*up, *(view.result for view in dup)]
            b.rowwise(kernels.activation_backward, dx.result, dy, x, name, *gated)
            b.remake_too(out, dy)
            return [view.reshape(*shape) for view in (dx, *dup)]

        return out.reshape(*shape), backward


def _dropout_factors(
    out: Array, starts: Array, run: Run, name: str, rate: float, size: int
) -> None:
    """`starts` has each row's first index in the micro-batch, of which a row has `size`."""
    draws = random.uniform(
        run.seed, name, run.step, run.first_row * size + starts.item(0), out.size
    )
    kept = draws.reshape(out.shape) >= np.float32(rate)
    np.multiply(kept, np.float32(1 / (1 - rate)), out=out)


class Dropout(Elementwise):
    """Each element's draw depends on the node's name, the step and its index in the whole batch."""

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x,), (rate,) = types, node.floats
        require_dtype("The input of dropout", "float32", x)
        require(0 <= rate < 1, f"A dropout rate must be at least 0 and under 1, not {rate}.")
        return broadcast(types)

    def lower(self, b: Builder, site: Site) -> Lowered:
        (x,), (rate,), kind = site.inputs, site.node.floats, site.type
        if not b.training:
            return x, None
        factors = b.new((b.leaves if kind.batch else 1, *b.leaf_shape(kind)))
        row_size = kind.size // kind.batch if kind.batch else 0
        rows = b.rows(factors)
        starts = b.fixed(np.arange(0, rows.size, rows.shape[1])[:, None])
        with b.in_common():
            b.rowwise(_dropout_factors, rows.written, starts, b.run, site.node.name, rate, row_size)
        if kind.split is not None:
            factors = b.own(factors, kind.split + 1)
        factors = factors.stretch(x.shape)
        return b.map(np.multiply, x, factors), lambda dy: [b.map(np.multiply, dy, factors)]
