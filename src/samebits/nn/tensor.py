"""Tensors and their operations, each of which records nodes on the tape."""

import math
from collections.abc import Iterator, Sequence
from itertools import accumulate
from types import EllipsisType
from typing import Any, Self, overload

import numpy as np
from numpy.typing import ArrayLike

from samebits.nn import ops, tape
from samebits.nn.nodes import DTYPES, Constant, Node, Type
from samebits.nn.ops.base import require
from samebits.nn.tape import Tape
from samebits.nn.traced import MEAN_USED, BatchMean, Traced

Flag = bool  # Inside Tensor, `bool` is a method.
Axes = int | Sequence[int] | None
Index = int | slice | EllipsisType | None


class Tensor(Traced):
    """The result of a traced operation. If it comes from the batch, axis 0 runs over its rows."""

    __hash__ = object.__hash__

    def __iter__(self) -> Iterator["Tensor"]:
        return (self[i] for i in range(self.size(0)))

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

    def __pow__(self, exponent: "Number") -> "Tensor":
        if exponent == 0:
            return Fixed(1.0).expand_as(self)
        if exponent < 0:
            return 1 / self**-exponent
        if exponent == 0.5:
            return self.sqrt()
        if exponent % 1:
            zero = self == 0  # kept from the logarithm, whose gradient there would make a NaN
            return where(zero, 0.0, (where(zero, 1.0, self).log() * exponent).exp())
        if exponent > 16:
            return self.square() ** (exponent // 2) * self ** (exponent % 2)
        result = self
        for _ in range(int(exponent) - 1):
            result = result * self
        return result

    def __rpow__(self, base: "Operand") -> "Tensor":
        return (as_tensor(base).log() * self).exp()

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
        return where(self, other, False)

    def __or__(self, other: "Operand") -> "Tensor":
        return where(self, True, other)

    def __getitem__(self, key: Index | tuple[Index, ...]) -> "Tensor":
        items = list(key) if isinstance(key, tuple) else [key]
        require(
            all(item is None or isinstance(item, _INDEXES) for item in items),
            "Index with numbers, slices, None and `...`. To pick by a tensor, use an Embedding, "
            "or multiply by nn.one_hot.",
        )
        x, axis = self, 0
        for item in items:
            if item is ...:
                axis += self.ndim - sum(each is not None for each in items) + 1
            elif item is None:
                x, axis = x.unsqueeze(axis), axis + 1
            elif isinstance(item, slice):
                bounds = item.indices(x.size(axis))
                if bounds != (0, x.shape[axis], 1):
                    x = record("slice", x, ints=(axis, *bounds))
                axis += 1
            else:
                start = item + x.size(axis) if item < 0 else item
                x = record("slice", x, ints=(axis, start, start + 1, 1)).squeeze(axis)
        return x

    def reshape(self, *shape: int | Sequence[int]) -> "Tensor":
        sizes = _whole(shape)
        if sizes.count(-1) == 1 and 0 not in sizes:
            sizes[sizes.index(-1)] = self.type.size // -math.prod(sizes)
        return self if tuple(sizes) == self.shape else record("reshape", self, ints=sizes)

    view = reshape

    def flatten(self, start_dim: int = 0, end_dim: int = -1) -> "Tensor":
        before, after = self.shape[: self.axis(start_dim)], self.shape[self.axis(end_dim) + 1 :]
        return self.reshape(*before, -1, *after)

    def unsqueeze(self, dim: int) -> "Tensor":
        axis = dim + self.ndim + 1 if dim < 0 else dim
        require(axis or not self.type.batch, "A new axis 0 would mix rows of the batch.")
        return self.reshape(*self.shape[:axis], 1, *self.shape[axis:])

    def squeeze(self, dim: int) -> "Tensor":
        axis = self.axis(dim)
        if self.shape[axis] != 1:
            return self
        return self.reshape(*self.shape[:axis], *self.shape[axis + 1 :])

    def transpose(self, dim0: int, dim1: int) -> "Tensor":
        axes = self.axis(dim0), self.axis(dim1)
        return self if axes[0] == axes[1] else record("transpose", self, ints=axes)

    @property
    def T(self) -> "Tensor":
        """With the last two axes swapped."""
        return self.transpose(-2, -1)

    def permute(self, *dims: int | Sequence[int]) -> "Tensor":
        x, order, wanted = self, list(range(self.ndim)), [self.axis(dim) for dim in _whole(dims)]
        require(sorted(wanted) == order, f"{dims} is no order of the axes of shape {self.shape}.")
        for axis, source in enumerate(wanted):
            at = order.index(source)
            x, order[axis], order[at] = x.transpose(axis, at), source, order[axis]
        return x

    def split(self, sizes: int | Sequence[int], dim: int = 0) -> tuple["Tensor", ...]:
        axis = self.axis(dim)
        parts, length = _whole(sizes), self.shape[axis]
        require(min(parts, default=0) > 0, f"Can't split into parts of size {sizes}.")
        edges = [0, *accumulate(parts)] if np.ndim(sizes) else [*range(0, length, parts[0]), length]
        require(edges[-1] == self.shape[axis], f"{sizes} don't add up to {self.shape[axis]}.")
        before = (slice(None),) * axis
        return tuple(self[(*before, slice(*edges[i : i + 2]))] for i in range(len(edges) - 1))

    def chunk(self, chunks: int, dim: int = 0) -> tuple["Tensor", ...]:
        return self.split(-(-self.size(dim) // chunks), dim)

    def unbind(self, dim: int = 0) -> tuple["Tensor", ...]:
        return tuple(part.squeeze(dim) for part in self.split(1, dim))

    def gather(self, dim: int, index: "Tensor") -> "Tensor":
        """As in PyTorch, at the cost of a pass over the axis for each index. A bad one gives 0."""
        x, index = self.transpose(dim, -1), index.transpose(dim, -1)
        require(
            index.dtype == "int32" and index.shape[:-1] == x.shape[:-1],
            f"gather needs integers of shape {self.shape}, but for any size on axis {dim}.",
        )
        chosen = index.unsqueeze(-1) == np.arange(x.size(-1))
        return where(chosen, x.unsqueeze(-2), 0.0).sum(-1).transpose(dim, -1)

    def contiguous(self) -> Self:
        return self

    def expand_as(self, other: "Tensor") -> "Tensor":
        """Broadcast against `other`. This is how a parameter gets the batch's rows."""
        never = np.array(self.dtype == "bool", self.dtype)
        return where(where(other == other, True, True), self, never)

    def expand(self, *shape: int | Sequence[int]) -> "Tensor":
        sizes = _whole(shape)
        require(
            len(sizes) == self.ndim and sizes[0] in (-1, self.size(0)),
            f"expand can't take shape {self.shape} to {tuple(sizes)}, as it keeps axis 0. To give "
            "a parameter the batch's rows, use expand_as, as in token.expand_as(x[:, :1]).",
        )
        grown = [1 if new in (-1, old) else new for new, old in zip(sizes, self.shape, strict=True)]
        return self.expand_as(Fixed(np.ones(grown, bool)))

    def repeat_interleave(self, repeats: int, dim: int) -> "Tensor":
        axis = self.axis(dim)
        sizes = [*self.shape[: axis + 1], repeats, *self.shape[axis + 1 :]]
        return self.unsqueeze(axis + 1).expand(sizes).flatten(axis, axis + 1)

    def _reduce(self, op: str, dim: Axes, keepdim: Flag) -> "Tensor":
        dims = range(self.ndim) if dim is None else _whole(dim)
        axes = sorted({self.axis(each) for each in dims}, reverse=True)
        x = self.float()
        for axis in axes:
            x = record(op, x, ints=(axis,))
        kept = [size for axis, size in enumerate(x.shape) if keepdim or axis not in axes]
        return x.reshape(*kept)

    def sum(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor":
        return self._reduce("sum", dim, keepdim)

    def amax(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor":
        return self._reduce("max", dim, keepdim)

    @overload
    def mean(self) -> Any: ...

    @overload
    def mean(self, dim: int | Sequence[int], keepdim: Flag = False) -> "Tensor": ...

    def mean(self, dim: Axes = None, keepdim: Flag = False) -> "Tensor | BatchMean":
        """The mean over some axes. Over all of them, the batch included, it is a Loss."""
        if dim is None and self.type.batch:
            from samebits.nn.loss import Loss  # It is made of tensors.

            return Loss(self)
        total = self.sum(dim, keepdim)
        return total / (self.type.size // total.type.size)

    def var(self, dim: int, keepdim: Flag = False, correction: int = 1) -> "Tensor":
        squares = (self - self.mean(dim, keepdim=True)).square()
        return squares.sum(dim, keepdim) / (self.size(dim) - correction)

    def std(self, dim: int, keepdim: Flag = False, correction: int = 1) -> "Tensor":
        return self.var(dim, keepdim, correction).sqrt()

    def norm(self, *, dim: Axes = None, keepdim: Flag = False) -> "Tensor":
        """The Euclidean length. Its gradient at 0 is 0."""
        squares = self.square().sum(dim, keepdim)
        return where(squares == 0, 0.0, where(squares == 0, 1.0, squares).sqrt())

    def softmax(self, dim: int = -1) -> "Tensor":
        return record("softmax", self.transpose(dim, -1)).transpose(dim, -1)

    def logsumexp(self, dim: int = -1, keepdim: Flag = False) -> "Tensor":
        top = self.detach().amax(dim, keepdim=True)
        total = (self - top).exp().sum(dim, keepdim=True).log() + top
        return total if keepdim else total.squeeze(dim)

    def log_softmax(self, dim: int = -1) -> "Tensor":
        return self - self.logsumexp(dim, keepdim=True)

    def exp(self) -> "Tensor":
        return record("activation", self.float(), name="exp")

    def tanh(self) -> "Tensor":
        return record("activation", self.float(), name="tanh")

    def sigmoid(self) -> "Tensor":
        return record("activation", self.float(), name="sigmoid")

    def relu(self) -> "Tensor":
        return record("activation", self.float(), name="relu")

    def log(self) -> "Tensor":
        return record("function", self.float(), name="log")

    def sqrt(self) -> "Tensor":
        return record("function", self.float(), name="sqrt")

    def sin(self) -> "Tensor":
        return record("function", self.float(), name="sin")

    def cos(self) -> "Tensor":
        return record("function", self.float(), name="cos")

    def rsqrt(self) -> "Tensor":
        return 1 / self.sqrt()

    def square(self) -> "Tensor":
        return self * self

    pow = __pow__

    def abs(self) -> "Tensor":
        return self * ((self > 0).float() - (self < 0).float())

    __abs__ = abs

    def clamp(self, min: "Number | None" = None, max: "Number | None" = None) -> "Tensor":
        x = self if min is None else where(self < min, min, self)
        return x if max is None else where(x > max, max, x)

    def masked_fill(self, mask: "Operand", value: "Operand") -> "Tensor":
        return where(mask, value, self)

    def detach(self) -> "Tensor":
        return record("detach", self) if self.dtype == "float32" else self

    def float(self) -> "Tensor":
        return self if self.dtype == "float32" else record("detach", self)

    def bool(self) -> "Tensor":
        return self if self.dtype == "bool" else self != 0


Number = int | float
Operand = Tensor | ArrayLike
_INDEXES = (int, np.integer, slice, EllipsisType)


def _whole(numbers: object) -> list[int]:
    """Sizes or axes, given as a number, a sequence, or a sequence that holds one sequence."""
    flat = np.ravel(np.asarray(numbers))
    require(not flat.size or flat.dtype.kind in "iu", f"{numbers} must be whole numbers.")
    return [int(number) for number in flat]


class Fixed(Tensor):
    """A constant."""

    def __init__(self, value: ArrayLike) -> None:
        array = np.asarray(value)
        require(array.dtype.kind in DTYPES, f"A {type(value).__name__} is not a tensor or number.")
        dtype = DTYPES[array.dtype.kind]
        stored = array.astype(dtype)
        require(dtype != "int32" or (stored == array).all(), "Whole numbers must fit in 32 bits.")
        self.constant = Constant(array.shape, dtype, stored.tobytes())

    @property
    def type(self) -> Type:
        return ops.checked(Type(self.constant.shape, self.constant.dtype))

    def node(self, on: Tape) -> int:
        node = Node("constant", ints=(on.constant(self.constant),), layer=on.layer)
        return on.append(node, self.type)

    def float(self) -> Tensor:
        return Fixed(self.constant.array().astype(np.float32))


def as_tensor(value: Operand) -> Tensor:
    require(not isinstance(value, BatchMean), MEAN_USED)
    return value if isinstance(value, Tensor) else Fixed(value)


def _alike(x: Operand, y: Operand) -> tuple[Tensor, Tensor]:
    left, right = as_tensor(x), as_tensor(y)
    return (left, right) if left.dtype == right.dtype else (left.float(), right.float())


def _binary(op: str, x: Operand, y: Operand) -> Tensor:
    left, right = _alike(x, y)
    if left.dtype == "bool" and op in ("add", "subtract", "multiply"):
        left, right = left.float(), right.float()
    return record(op, left, right)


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
    settings = tuple(map(int, ints)), tuple(map(float, floats)), name, on.layer
    splits = ops.OPS[op].place(Node(op, (), *settings), [x.type for x in tensors])
    for index, (x, split) in enumerate(zip(tensors, splits, strict=True)):
        if x.type.split != split:
            x = x if x.type.split is None else record("gather", x)
            tensors[index] = x if split is None else record("split", x, ints=(split,))
    node = Node(op, tuple(x.node(on) for x in tensors), *settings)
    return Tensor(on, on.append(node, ops.infer(node, [on.types[i] for i in node.inputs])))
