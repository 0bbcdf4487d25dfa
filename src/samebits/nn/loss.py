"""A loss: a mean over the global batch, and the little arithmetic that such a mean allows."""

from samebits.graph.ops.base import require
from samebits.nn import editions, tape
from samebits.nn.tensor import Operand, Tensor, as_tensor, where
from samebits.nn.traced import MEAN_USED, BatchMean


class Loss(BatchMean):
    """The mean of `values` over the whole global batch, or over its elements where `mask` holds.

    The values are summed by the tree, and divided once by their count, outside the model.
    """

    def __init__(self, values: Tensor, mask: Operand | None = None) -> None:
        require(
            isinstance(values, Tensor) and values.type.batch,
            f"A Loss takes a tensor that has the batch on axis 0, not {values!r}.",
        )
        self._values = values.float().clone()
        self.mask = None if mask is None else as_tensor(mask).clone()

    @property
    def unmasked(self) -> Tensor:
        """The values, with whatever they hold outside the mask."""
        self._require_fresh()
        return self._values

    @property
    def values(self) -> Tensor:
        """Each element's loss, and 0 outside the mask, as with PyTorch's reduction="none"."""
        if self.mask is None or editions.before(2):
            return self.unmasked.clone()
        return where(self.mask, self.unmasked, 0.0)

    def __add__(self, other: "Loss | Operand") -> "Loss":
        if not isinstance(other, Loss):
            return Loss(self.unmasked + _scalar(other), self.mask)
        if _same(self.mask, other.mask) and self.unmasked.shape == other.unmasked.shape:
            return Loss(self.unmasked + other.unmasked, self.mask)
        require(
            self.mask is None and other.mask is None,
            "Losses with different masks are means over different counts, and a step divides "
            "only once. Add their values, and make one nn.Loss(values, mask).",
        )
        rows = [
            each.unmasked.reshape(each.unmasked.type.batch, -1).mean(1) for each in (self, other)
        ]
        return Loss(rows[0] + rows[1])

    def __mul__(self, factor: Operand) -> "Loss":
        return Loss(self.unmasked * _scalar(factor), self.mask)

    def __truediv__(self, divisor: Operand) -> "Loss":
        return Loss(self.unmasked / _scalar(divisor), self.mask)

    def __neg__(self) -> "Loss":
        return self * -1

    def __sub__(self, other: "Loss | Operand") -> "Loss":
        return self + -(other if isinstance(other, Loss) else _scalar(other))

    def __rsub__(self, other: Operand) -> "Loss":
        return -self + other

    def _replaced_by(self, result: "Loss") -> "Loss":
        self._overwrite()
        return result

    def __iadd__(self, other: "Loss | Operand") -> "Loss":
        return self._replaced_by(self + other)

    def __isub__(self, other: "Loss | Operand") -> "Loss":
        return self._replaced_by(self - other)

    def __imul__(self, factor: Operand) -> "Loss":
        return self._replaced_by(self * factor)

    def __itruediv__(self, divisor: Operand) -> "Loss":
        return self._replaced_by(self / divisor)

    __radd__ = __add__
    __rmul__ = __mul__


def _same(x: Tensor | None, y: Tensor | None) -> bool:
    if x is None or y is None:
        return x is y
    on = tape.current()
    return on.same(x.node(on), y.node(on))


def _scalar(value: Operand) -> Tensor:
    tensor = as_tensor(value)
    require(tensor.type.size == 1 and not tensor.type.batch, MEAN_USED)
    return tensor.reshape()
