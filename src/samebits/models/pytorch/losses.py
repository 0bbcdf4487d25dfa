"""Sums and means over the batch, which become an `nn.Loss`."""

import math
from dataclasses import dataclass
from typing import Any

from samebits import nn
from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.models.pytorch.calls import MIXES_ROWS, Call, behind, either_way, is_op
from samebits.models.pytorch.values import Value
from samebits.nn.tensor import record

_NONE, _MEAN = 0, 1  # PyTorch's reductions; the other is the sum


@dataclass(frozen=True)
class BatchTotal:
    """A scalar that depends on all rows: `loss` times `factor`.

    A plain sum keeps its `terms`, for a masked mean. `strict` is the same loss if no label is
    ignored, which can be added to a loss without a mask.
    """

    loss: nn.Loss
    factor: float = 1.0
    terms: Value | None = None
    strict: nn.Loss | None = None

    @property
    def is_count(self) -> bool:
        """A count of targets has no factor. Only a masked mean may use it."""
        return math.isnan(self.factor)

    def scaled(self, factor: float) -> "BatchTotal":
        return BatchTotal(self.loss, self.factor * factor, None, self.strict)

    def whole(self, strict: bool = False) -> nn.Loss:
        loss = self.strict if strict and self.strict is not None else self.loss
        return loss if self.factor == 1 else loss * self.factor


def reduced(values: nn.Tensor, mean: bool, terms: Value | None = None) -> BatchTotal:
    loss = nn.Loss(values)
    return BatchTotal(loss) if mean else BatchTotal(loss, values.numel(), terms)


def finished(call: Call, values: nn.Tensor, order: list[int], outer: int) -> Value | BatchTotal:
    """The result of a loss function, from its value for each element."""
    if call["reduction"] == _NONE:
        return Value.of(values, order, call, outer)
    return reduced(values, call["reduction"] == _MEAN)


def cross_entropy(call: Call, logits: Value, labels: Value) -> Value | BatchTotal:
    require(call["weight"] is None, "Weights for the classes are not supported.")
    order = logits.ending(logits.axis(-1))
    require((logits.batch, logits.outer) == (labels.batch, labels.outer), MIXES_ROWS)
    if call[1].dtype == "float32":
        require(len(labels.shape) == 2, "Soft targets must have the shape [rows, classes].")
        share, x = call["label_smoothing"], logits.laid(order)
        soft = labels.laid(order) * (1 - share) + share / x.shape[-1]
        values = -(soft * nn.output(x).log_softmax(-1)).sum(-1)
        return finished(call, values, order[:-1], logits.outer)
    x, targets = logits.laid(order), labels.laid(order[:-1])
    smoothing = call["label_smoothing"] or 0.0

    def of(ignored: int | None) -> nn.Loss:
        if x.ndim > 2 and len(set(x.shape[1:])) == 1:  # nn would ask which axis has the classes
            nn.output(x)
            flat = x.flatten(0, -2), targets.flatten()
            return nn.cross_entropy(*flat, ignore_index=ignored, label_smoothing=smoothing)
        return nn.cross_entropy(x, targets, ignore_index=ignored, label_smoothing=smoothing)

    loss = of(call["ignore_index"])
    if call["reduction"] != _MEAN:
        return finished(call, loss.values.reshape(targets.shape), order[:-1], logits.outer)
    no_class = call["ignore_index"] not in range(x.shape[-1])
    given = no_class and behind(call[1], "reshape", "slice", "clamp").op == "input"
    return BatchTotal(loss, strict=of(None) if given else None)


def _masked_mean(call: Call, top: BatchTotal, bottom: BatchTotal) -> BatchTotal:
    """(values * mask).sum() / mask.sum()"""
    count = behind(call[1], "cast", "clamp")
    if top.terms and bottom.terms and is_op(call[0], "sum") and count.op == "sum":
        mask = behind(count[0], "cast", "reshape")
        factors = [each for each, _ in either_way(call[0][0], "mul") if isinstance(each, Call)]
        masked = any(behind(each, "cast", "reshape") is mask for each in factors)
        if masked and top.terms.shape == bottom.terms.shape:
            order = top.terms.order
            ones = record("index", bottom.terms.laid(order), ints=(2,), name="a loss's mask")
            return BatchTotal(nn.Loss(top.terms.laid(order), ones == 1))
    raise Refused(
        "A sum over the batch can be divided by a number, or as in "
        "(values * mask).sum() / mask.sum(), and by nothing else."
    )


def combined(call: Call, x: Any, y: Any) -> BatchTotal:
    """Arithmetic on a total. `x` and `y` are totals, numbers or scalar tensors."""
    if call.op in ("reshape", "cast", "expand") or (call.op in ("mean", "sum") and call.size == 1):
        return x  # type: ignore[no-any-return]
    if call.op == "clamp" and x.terms and call["max"] is None and 0 <= call["min"] <= 1:
        return BatchTotal(x.loss, math.nan, x.terms)
    if call.op == "neg":
        return x.scaled(-1)  # type: ignore[no-any-return]
    if call.op == "div" and isinstance(x, BatchTotal) and isinstance(y, BatchTotal):
        return _masked_mean(call, x, y)
    require(
        call.op in ("add", "sub", "rsub", "mul", "div") and call["alpha"] in (None, 1), MIXES_ROWS
    )
    require(not any(isinstance(each, BatchTotal) and each.is_count for each in (x, y)), MIXES_ROWS)
    if call.op == "mul" and isinstance(y, BatchTotal):
        x, y = y, x
    if call.op in ("mul", "div"):
        require(isinstance(x, BatchTotal) and not isinstance(y, BatchTotal), MIXES_ROWS)
        if isinstance(y, int | float):
            return x.scaled(y if call.op == "mul" else 1 / y)  # type: ignore[no-any-return]
        return BatchTotal(x.whole() * y if call.op == "mul" else x.whole() / y)

    def total(strict: bool) -> nn.Loss:
        a, b = (each.whole(strict) if isinstance(each, BatchTotal) else each for each in (x, y))
        result: nn.Loss = a + b if call.op == "add" else a - b if call.op == "sub" else b - a
        return result

    try:
        loss = total(False)
    except Refused:  # Their masks differ. Then a label that would be ignored ends the job.
        return BatchTotal(total(True))
    lenient = any(
        isinstance(e, BatchTotal) and e.loss.mask is not None and e.strict is None for e in (x, y)
    )
    return BatchTotal(loss, strict=None if lenient else total(True))
