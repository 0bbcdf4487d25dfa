"""Tensors and their operations, each of which records nodes on the tape."""

import copy
import math
from collections.abc import Callable, Sequence
from typing import Any, Self, TypeGuard, overload

import numpy as np
from numpy.typing import ArrayLike

from samebits.graph import ops
from samebits.graph.graph import PRODUCTS
from samebits.graph.nodes import DTYPES, Constant, Node, Type
from samebits.graph.ops.base import require
from samebits.nn import ambient, statistics, tape
from samebits.nn.shaping import Shaped, whole
from samebits.nn.statistics import Axes
from samebits.nn.tape import Tape
from samebits.nn.traced import MEAN_USED, BatchMean

Flag = bool  # Inside Tensor, `bool` is a method.
_Operator = Callable[["Tensor", "Operand"], "Tensor"]


def _in_place(operator: _Operator) -> _Operator:
    def assign(x: "Tensor", other: "Operand") -> "Tensor":
        require(
            ambient.gradients_on() or not x.type.learns,
            "Under torch.no_grad(), PyTorch hides `+=`, `*=` and the like from the gradient. "
            "Write `x = x + (y - x).detach()` to change x to y in that way.",
        )
        result = operator(x, other)
        result = result.clone() if isinstance(result, Tensor) else result
        x._overwrite()
        return result

    return assign


class Tensor(Shaped):
    """The result of a traced operation. If it comes from the batch, axis 0 runs over its rows."""

    __hash__ = object.__hash__

    def _view(self, op: str | None = None, ints: Sequence[int] = ()) -> "Tensor":
        if op is None:
            return self if ambient.gradients_on() else self.detach()
        return self._viewed_by(record(op, self, ints=ints))

    def _viewed_by(self, view: "Tensor") -> "Tensor":
        view._base = self._memory()
        return view

    def __add__(self, other: "Operand") -> "Tensor":
        return NotImplemented if isinstance(other, BatchMean) else _binary("add", self, other)

    def __radd__(self, other: "Operand") -> "Tensor":
        return _binary("add", other, self)

    def __sub__(self, other: "Operand") -> "Tensor":
        return NotImplemented if isinstance(other, BatchMean) else _binary("subtract", self, other)

    def __rsub__(self, other: "Operand") -> "Tensor":
        return _binary("subtract", other, self)

    def __mul__(self, other: "Operand") -> "Tensor":
        return NotImplemented if isinstance(other, BatchMean) else _binary("multiply", self, other)

    def __rmul__(self, other: "Operand") -> "Tensor":
        return _binary("multiply", other, self)

    def __truediv__(self, other: "Operand") -> "Tensor":
        return _binary("divide", self.float(), other)

    def __rtruediv__(self, other: "Operand") -> "Tensor":
        return _binary("divide", other, self.float())

    def __neg__(self) -> "Tensor":
        return self * -1

    def __pow__(self, exponent: "Operand") -> "Tensor":
        if not isinstance(exponent, int | float | np.number):
            return _power(self, exponent)
        x, count = self, float(exponent)
        if x.dtype != "float32":
            x = x * 1 if isinstance(exponent, int | np.integer) else x.float()
        if count == 0:
            return Fixed(1 if x.dtype == "int32" else 1.0).expand_as(x).clone()
        if count == 0.5:
            return x.sqrt()
        if count in (-0.5, -1):
            return 1 / x**-exponent
        if count % 1 or count < 0:
            return _power(x.float(), count)
        if count > 16:
            return x.square() ** int(count // 2) * x ** int(count % 2)
        result = x._view()
        for _ in range(int(count) - 1):
            result = result * x
        return result

    def __rpow__(self, base: "Operand") -> "Tensor":
        return _power(base, self)

    def __matmul__(self, other: "Operand") -> "Tensor":
        left, right = as_tensor(self).float(), as_tensor(other).float()
        if right.ndim == 1:
            return (left @ right.unsqueeze(-1)).squeeze(-1)
        return record("matmul", left, right)

    def __rmatmul__(self, other: "Operand") -> "Tensor":
        return as_tensor(other) @ self

    def __lt__(self, other: "Operand") -> "Tensor":
        return _binary("less", self, other)

    def __le__(self, other: "Operand") -> "Tensor":
        return _binary("less_equal", self, other)

    def __gt__(self, other: "Operand") -> "Tensor":
        return _binary("less", other, self)

    def __ge__(self, other: "Operand") -> "Tensor":
        return _binary("less_equal", other, self)

    def __eq__(self, other: "Operand") -> "Tensor":  # type: ignore[override]
        return _binary("equal", self, other)

    def __ne__(self, other: "Operand") -> "Tensor":  # type: ignore[override]
        return ~(self == other)

    def __invert__(self) -> "Tensor":
        return where(self, False, True)

    def __and__(self, other: "Operand") -> "Tensor":
        return where(self, _mask("&", other), False)

    def __or__(self, other: "Operand") -> "Tensor":
        return where(self, True, _mask("|", other))

    __rand__, __ror__ = __and__, __or__
    __iadd__, __isub__, __imul__ = _in_place(__add__), _in_place(__sub__), _in_place(__mul__)
    __itruediv__, __ipow__ = _in_place(__truediv__), _in_place(__pow__)
    __iand__, __ior__ = _in_place(__and__), _in_place(__or__)

    def gather(self, dim: int, index: "Tensor") -> "Tensor":
        """PyTorch's `gather`, at the cost of a pass over the axis for each index."""
        x, index = self.transpose(dim, -1), index.transpose(dim, -1)
        require(
            index.dtype == "int32" and index.shape[:-1] == x.shape[:-1],
            f"gather needs integers of shape {self.shape}, but for any size on axis {dim}.",
        )
        chosen = chosen_by("gather", index, x.size(-1))
        rest = 0.0 if x.dtype == "float32" else 0
        return self._keeping_bool(where(chosen, x.unsqueeze(-2), rest).sum(-1).transpose(dim, -1))

    def contiguous(self) -> Self:
        return self

    def expand_as(self, other: "Tensor") -> "Tensor":
        """Broadcast against `other`. This is how a parameter gets the batch's rows."""
        never = np.array(self.dtype == "bool", self.dtype)
        return self._viewed_by(where(where(other == other, True, True), self, never))

    def expand(self, *shape: int | Sequence[int]) -> "Tensor":
        sizes = whole(shape)
        require(
            len(sizes) == self.ndim and sizes[0] in (-1, self.size(0)),
            f"expand can't take shape {self.shape} to {tuple(sizes)}, as it keeps axis 0. To give "
            "a parameter the batch's rows, use expand_as, as in token.expand_as(x[:, :1]).",
        )
        grown = [1 if new in (-1, old) else new for new, old in zip(sizes, self.shape, strict=True)]
        require(
            all(old == 1 or new in (-1, old) for new, old in zip(sizes, self.shape, strict=True)),
            f"expand can't take shape {self.shape} to {tuple(sizes)}. Only axes of size 1 grow.",
        )
        return self.expand_as(Fixed(np.ones(grown, bool)))

    def repeat_interleave(self, repeats: int, dim: int) -> "Tensor":
        axis = self.axis(dim)
        require(repeats > 0, f"Can't repeat each element {repeats} times.")
        sizes = [*self.shape[: axis + 1], repeats, *self.shape[axis + 1 :]]
        return self.unsqueeze(axis + 1).expand(sizes).flatten(axis, axis + 1).clone()

    def _axes(self, dim: Axes) -> list[int]:
        """The axes to reduce, last first. None or an empty list means all of them."""
        dims = [] if dim is None else whole(dim)
        return sorted({self.axis(each) for each in dims or range(self.ndim)}, reverse=True)

    def _without(self, axes: Sequence[int]) -> "Tensor":
        return self.reshape(*(size for axis, size in enumerate(self.shape) if axis not in axes))

    def _reduce(self, op: str, dim: Axes, keepdim: Flag) -> "Tensor":
        x = self._counted()
        axes = self._axes(dim)
        for axis in axes:
            x = record(op, x, ints=(axis,))
        return x if keepdim else x._without(axes)

    def _counted(self) -> "Tensor":
        return where(self, 1, 0) if self.dtype == "bool" else self

    def _keeping_bool(self, result: "Tensor") -> "Tensor":
        return result.bool() if self.dtype == "bool" else result

    def sum(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor":
        return self._reduce("sum", dim, keepdim)

    def amax(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor":
        return self._keeping_bool(self._reduce("max", dim, keepdim))

    @overload
    def mean(self) -> Any: ...

    @overload
    def mean(self, dim: int | Sequence[int], keepdim: Flag = False) -> "Tensor": ...

    def mean(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor | BatchMean":
        """The mean over some axes. Over all of them, the batch included, it is a Loss."""
        if dim is None and self.type.batch:
            from samebits.nn.loss import Loss  # It is made of tensors.

            return Loss(self)
        total = self.float().sum(dim, keepdim)
        return total / (self.type.size // total.type.size)

    var, std, norm = statistics.var, statistics.std, statistics.norm
    logsumexp, log_softmax = statistics.logsumexp, statistics.log_softmax

    def softmax(self, dim: int = -1) -> "Tensor":
        return record("softmax", self.float().transpose(dim, -1)).transpose(dim, -1)

    def exp(self) -> "Tensor":
        return record("activation", self.float(), name="exp")

    def tanh(self) -> "Tensor":
        return record("activation", self.float(), name="tanh")

    def sigmoid(self) -> "Tensor":
        return record("activation", self.float(), name="sigmoid")

    def relu(self) -> "Tensor":
        if self.dtype == "int32":
            return self.clamp(0)
        return record("activation", self.float(), name="relu")

    def log(self) -> "Tensor":
        return record("function", self.float(), name="log")

    def log1p(self) -> "Tensor":
        return record("function", self.float(), name="log1p")

    def sqrt(self) -> "Tensor":
        return record("function", self.float(), name="sqrt")

    def sin(self) -> "Tensor":
        return record("function", self.float(), name="sin")

    def cos(self) -> "Tensor":
        return record("function", self.float(), name="cos")

    def rsqrt(self) -> "Tensor":
        return 1 / self.sqrt()

    def square(self) -> "Tensor":
        return self**2

    pow = __pow__

    def abs(self) -> "Tensor":
        if self.dtype == "int32":
            return where(self < 0, -self, self)
        size = self * ((self > 0).float() - (self < 0).float())
        return size + 0.0  # which turns -0 into 0

    __abs__ = abs

    def clamp(self, min: "Operand | None" = None, max: "Operand | None" = None) -> "Tensor":
        x = self._view() if min is None else where(self < min, min, self)
        x = x if max is None else where(x > max, max, x)
        for bound in (min, max):
            if _may_be_nan(bound):
                x = where(as_tensor(bound) == bound, x, np.nan)
        return x

    def masked_fill(self, mask: "Operand", value: "Operand") -> "Tensor":
        """A number is converted to this tensor's dtype, as in PyTorch."""
        if isinstance(value, int | float) and self.dtype != "float32":
            possible = self.dtype == "bool" or -(2**31) <= value < 2**31
            if possible:
                value = np.array(value).astype(self.dtype)
        return where(mask, value, self)

    def detach(self) -> "Tensor":
        return self._view("detach") if self.dtype == "float32" else self

    def clone(self) -> "Tensor":
        """A tensor that `+=` on this one leaves readable."""
        source = self._view()
        source._require_fresh()
        if source.type.parameter:
            return source * 1
        twin = copy.copy(source)
        twin._base, twin._lasting = None, False
        return twin

    def float(self) -> "Tensor":
        return self if self.dtype == "float32" else record("detach", self)

    def bool(self) -> "Tensor":
        return self if self.dtype == "bool" else self != 0


Operand = Tensor | ArrayLike


class Fixed(Tensor):
    """A constant."""

    def __init__(self, value: ArrayLike) -> None:
        array = np.asarray(value)
        require(array.dtype.kind in DTYPES, f"A {type(value).__name__} is not a tensor or number.")
        dtype = DTYPES[array.dtype.kind]
        stored = array.astype(dtype)
        require(dtype != "int32" or (stored == array).all(), "Whole numbers must fit in 32 bits.")
        self.constant = Constant(array.shape, dtype, stored.tobytes())
        self._lasting = not tape.is_recording()

    @property
    def type(self) -> Type:
        return ops.checked(Type(self.constant.shape, self.constant.dtype))

    def node(self, on: Tape) -> int:
        node = Node("constant", ints=(on.constant(self.constant),), layer=on.layer)
        return on.append(node, self.type)

    def float(self) -> Tensor:
        if self.dtype == "float32":
            return self
        if tape.is_recording():
            self._require_fresh()
        return Fixed(self.constant.array().astype(np.float32))


def as_tensor(value: Operand) -> Tensor:
    require(not isinstance(value, BatchMean), MEAN_USED)
    return value if isinstance(value, Tensor) else Fixed(value)


def _alike(x: Operand, y: Operand) -> tuple[Tensor, Tensor]:
    left, right = as_tensor(x), as_tensor(y)
    dtypes = {left.dtype, right.dtype}
    if dtypes == {"bool", "int32"}:
        left, right = left._counted(), right._counted()
    return (left, right) if left.dtype == right.dtype else (left.float(), right.float())


def _binary(op: str, x: Operand, y: Operand) -> Tensor:
    left, right = _alike(x, y)
    if left.dtype == "float32" or op not in ("add", "subtract", "multiply"):
        return record(op, left, right)
    if left.dtype == "int32":
        return record("integer", left, right, name=op)
    if op == "subtract":
        return record(op, left.float(), right.float())
    return left | right if op == "add" else left & right


def _mask(operator: str, value: Operand) -> Tensor:
    mask = as_tensor(value)
    require(
        mask.dtype == "bool", f"For {operator}, a mask must be bool, not {mask.dtype}. Use .bool()."
    )
    return mask


def _may_be_nan(value: Operand | None) -> TypeGuard[Operand]:
    if isinstance(value, Tensor):
        return value.dtype == "float32"
    return value is not None and bool(np.isnan(value).any())


def _power(x: Operand, y: Operand) -> Tensor:
    base, exponent = as_tensor(x), as_tensor(y)
    result = record("power", base.float(), exponent.float())
    if "float32" in (base.dtype, exponent.dtype):
        return result
    return where((exponent < 0) & (base.float().abs() != 1), 0.0, result)  # as PyTorch truncates


def chosen_by(what: str, index: Tensor, count: int) -> Tensor:
    """A mask with a new last axis of length `count`, which is true at `index` alone."""
    index = record("index", index, ints=(count,), name=what)
    return index.unsqueeze(-1) == np.arange(count)


def where(condition: Operand, x: Operand, y: Operand) -> Tensor:
    """`x` where the condition holds, and `y` elsewhere."""
    return record("where", condition, *_alike(x, y))


def record(
    op: str,
    *inputs: Operand,
    ints: Sequence[int] = (),
    floats: Sequence[float] = (),
    name: str = "",
) -> Tensor:
    """Put one operation on the tape, after whatever gathers and splits its inputs need."""
    on, tensors = tape.current(), [as_tensor(each) for each in inputs]
    require(all(map(math.isfinite, floats)), f"The settings of {op} must be finite: {floats}.")
    for x in tensors:
        x._require_fresh()
    settings = tuple(map(int, ints)), tuple(map(float, floats)), name, on.layer
    splits = ops.OPS[op].place(Node(op, (), *settings), [x.type for x in tensors])
    for index, (x, split) in enumerate(zip(tensors, splits, strict=True)):
        if x.type.split != split:
            x = x if x.type.split is None else record("gather", x)
            tensors[index] = x if split is None else record("split", x, ints=(split,))
    node = Node(op, tuple(x.node(on) for x in tensors), *settings, on.unrounded and op in PRODUCTS)
    result = Tensor(on, on.append(node, ops.infer(node, [on.types[i] for i in node.inputs])))
    detached = result.type.learns and op not in ("gather", "split") and not ambient.gradients_on()
    return record("detach", result) if detached else result
