"""What a model can know of a traced value: its global shape and dtype, and never its contents."""

from typing import TYPE_CHECKING, Any, NoReturn, overload

from samebits.errors import Refused
from samebits.graph.nodes import DType, Shape, Type
from samebits.graph.ops.base import require
from samebits.nn import hints, tape
from samebits.nn.tape import Tape

MEAN_USED = (
    "A mean over the batch can only be scaled, added to and returned as the loss. Anything else "
    "would mix rows of the batch, and a rank holds only some of them."
)

_STALE = (
    "A tensor or loss was changed with `+=`, `*=` or the like, and is then read under another name "
    "or through a view. PyTorch would see the change there too, but here tensors never change. "
    "Write `x = x + y`, and use nn.cat or nn.where to change a part."
)


class Aliased:
    """`x += y` only gives the name `x` a new value, so nothing that shared the old may be read."""

    _base: "Aliased | None" = None  # the tensor whose memory this one would share in PyTorch
    _lasting = True  # it was made outside forward, so a change would carry over to the next step

    def _require_fresh(self) -> None:
        require(id(self._memory()) not in tape.current().overwritten, _STALE)

    def _memory(self) -> "Aliased":
        return self if self._base is None else self._base

    def _overwrite(self) -> None:
        require(
            not self._memory()._lasting,
            "`+=`, `*=` and the like can't change a parameter or a constant of the model, or a "
            "view of one. Write `y = x + ...`, which leaves x as it is.",
        )
        tape.current().overwritten[id(self._memory())] = self._memory()


class Traced(Aliased):
    """A node on a tape. `Tensor` adds the operations."""

    __array_ufunc__ = None  # so that `array * tensor` comes to us

    def __init__(self, owner: Tape, index: int) -> None:
        self._owner, self._index, self._lasting = owner, index, False

    @property
    def type(self) -> Type:
        return self._owner.types[self._index]

    def node(self, on: Tape) -> int:
        """The node that gives this tensor to the next operation on the tape."""
        return self._index if on is self._owner else on.take_over(self._owner, self._index)

    @property
    def shape(self) -> Shape:
        return self.type.shape

    @property
    def dtype(self) -> DType:
        return self.type.dtype

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @overload
    def size(self) -> Shape: ...

    @overload
    def size(self, dim: int) -> int: ...

    def size(self, dim: int | None = None) -> Shape | int:
        return self.shape if dim is None else self.shape[self.axis(dim)]

    def numel(self) -> int:
        return self.type.size

    def axis(self, dim: int) -> int:
        """`dim`, counted from the front."""
        require(not isinstance(dim, bool), f"An axis is a number, not {dim}.")
        require(-self.ndim <= dim < self.ndim, f"Shape {self.shape} has no axis {dim}.")
        return int(dim) % self.ndim

    def __repr__(self) -> str:
        return f"{type(self).__name__}(shape={self.shape}, dtype={self.dtype})"

    def _no_value(self, *args: object, **kwargs: object) -> NoReturn:
        raise Refused(
            f"The model asked for the value of a tensor of shape {self.shape}. forward runs once, "
            "before there is any data, so Python can't branch on a value or hand it to NumPy. "
            "Use nn.where to choose between tensors."
        )

    __bool__ = __float__ = __int__ = __index__ = __array__ = item = numpy = tolist = _no_value

    def __setitem__(self, key: object, value: object) -> NoReturn:
        raise hints.Missing("Tensors never change. Use nn.cat or nn.where to replace a part.")

    @classmethod
    def __torch_function__(cls, function: Any, *args: object, **kwargs: object) -> NoReturn:
        raise hints.Missing(
            f"PyTorch's {function.__name__} got a samebits tensor. A model must use the layers "
            "and functions of samebits.nn, and none of torch."
        )

    if not TYPE_CHECKING:  # A type checker would then accept any name.

        def __getattr__(self, name):
            raise hints.missing(self, name)

        def __setattr__(self, name, value):
            if name == "data":  # PyTorch's way to set values would otherwise do nothing.
                raise hints.missing(self, name)
            super().__setattr__(name, value)


class BatchMean(Aliased):
    """A value that exists only once all rows are added up, so no operation takes it. See `Loss`."""

    __array_ufunc__ = None
    _lasting = False

    def _mixes_rows(self, *args: object) -> NoReturn:
        raise Refused(MEAN_USED)

    __pow__ = __rtruediv__ = __bool__ = item = sqrt = exp = log = _mixes_rows
    __eq__ = __lt__ = __le__ = __gt__ = __ge__ = _mixes_rows
    __hash__ = object.__hash__
