"""A loss: a mean over the global batch, and the little arithmetic that such a mean allows."""

from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.nn import tape
from samebits.nn.tensor import Operand, Tensor, as_tensor, where
from samebits.nn.traced import MEAN_USED, BatchMean

_ONE_DIVISION = (
    "Losses with different masks or weights are means over different counts, and a step divides "
    "only once. Add their values, and make one nn.Loss(values, mask)."
)
_SHRINKS = (
    "A term is added to a mean whose sum of weights is clamped. A step divides only once, so that "
    "term would shrink in a batch whose weights add up to less. Clamp to 1e-6 or less, or if the "
    "weights are a mask, make them bool."
)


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
        if self.mask is None:
            return self.unmasked.clone()
        return where(self.mask, self.unmasked, 0.0)

    def __add__(self, other: "Loss | Operand") -> "Loss":
        if not isinstance(other, Loss):
            return Loss(self.unmasked + _scalar(other), self.mask)
        require(not isinstance(other, WeightedLoss), _ONE_DIVISION)
        if _same(self.mask, other.mask):
            pairs = [(x.unmasked.shape, x.mask is not None and x.mask.shape) for x in (self, other)]
            if pairs[0] == pairs[1]:
                return Loss(self.unmasked + other.unmasked, self.mask)
            if all(shape == mask for shape, mask in pairs):
                return Loss(self.unmasked + other.unmasked.reshape(self.unmasked.shape), self.mask)
        require(self.mask is None and other.mask is None, _ONE_DIVISION)
        rows = [
            each.unmasked.reshape(each.unmasked.type.batch, -1).mean(1) for each in (self, other)
        ]
        return Loss(rows[0] + rows[1])

    def _with(self, values: Tensor) -> "Loss":
        return Loss(values, self.mask)

    def __mul__(self, factor: Operand) -> "Loss":
        return self._with(self.unmasked * _scalar(factor))

    def __truediv__(self, divisor: Operand) -> "Loss":
        return self._with(self.unmasked / _scalar(divisor))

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


class WeightedLoss(Loss):
    """The sum of `values` over the global batch, divided by that of `weights`, or by `least`.

    `may_bind` says that weights other than 0 can add up to under `least`.
    """

    flaw: str | None = None  # why it can't be a model's loss, though it can be a metric
    # A model's finished loss may add a tiny weight to every element. Outside the mask that weighs
    # only the `penalty`, which is then the whole loss of a batch with no other weight.
    spare_weight = 0.0
    penalty: Tensor | None = None

    def __init__(
        self, values: Tensor, mask: Tensor | None, weights: Tensor, least: float, may_bind: bool
    ) -> None:
        super().__init__(values, mask)
        self.weights, self.least, self._may_bind = weights.float(), least, may_bind

    def _with(self, values: Tensor) -> "WeightedLoss":
        return self._weighted(values, self.mask)

    def _weighted(self, values: Tensor, mask: Tensor | None) -> "WeightedLoss":
        loss = WeightedLoss(values, mask, self.weights, self.least, self._may_bind)
        loss.flaw = self.flaw
        return loss

    def __add__(self, other: "Loss | Operand") -> Loss:
        if isinstance(other, WeightedLoss):
            require(other.least == self.least and _same(self.weights, other.weights), _ONE_DIVISION)
            term, mask, flaw = other.unmasked, other.mask, other.flaw
        elif isinstance(other, Loss):
            raise Refused(_ONE_DIVISION)
        else:
            term, mask = self.weights * _scalar(other), self.mask
            flaw = _SHRINKS if self._may_bind else None
        if term.shape == self.unmasked.shape and _same(mask, self.mask):
            total = self._with(self.unmasked + term)
        else:
            total = self._weighted(by_row(self.unmasked) + by_row(term), None)
        total.flaw = self.flaw or flaw
        return total

    __radd__ = __add__


def by_row(values: Tensor) -> Tensor:
    return values.reshape(values.type.batch, -1).sum(1)


def _same(x: Tensor | None, y: Tensor | None) -> bool:
    if x is None or y is None:
        return x is y
    on = tape.current()
    return on.same(x.node(on), y.node(on))


def _scalar(value: Operand) -> Tensor:
    tensor = as_tensor(value)
    require(tensor.type.size == 1 and not tensor.type.batch, MEAN_USED)
    return tensor.reshape()
