"""Sums and means over the batch, which become an `nn.Loss`."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

from samebits import nn
from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import (
    MIXES_ROWS,
    Call,
    behind,
    depending_on_parameters,
    either_way,
    is_op,
    number,
)
from samebits.interop.pytorch.values import Value
from samebits.nn.loss import WeightedLoss
from samebits.nn.tensor import as_tensor

_NONE, _MEAN = 0, 1  # PyTorch's reductions; the other is the sum
_TINY = 1e-6  # Added to a count, so little only keeps it from being 0.
_SPARE = 2.0**-40  # A batch's sum of this weight is lost in the rounding of any count but 0.
_KEEP_WHOLE = (
    "cast detach reshape permute slice slice_scatter expand repeat repeat_interleave cat stack pad "
    "constant_pad_nd flip roll tril triu index index_select gather add sub rsub mul neg abs sum "
    "cumsum amax amin maximum minimum clamp clamp_min clamp_max where masked_fill"
)
_SIGNED = ("sub", "neg")
_SPREADING = ("cast", "reshape", "permute", "expand")
_NO_LABEL = {"ge": 0, "gt": -1}  # the comparisons that only an ignored label fails
_SIGNS = {"add": (1, 1), "sub": (1, -1), "rsub": (-1, 1)}


@dataclass(frozen=True)
class Terms:
    """What a sum adds up, and the `factor` since. `mask` is the same as bools, if it is a count."""

    call: Call
    value: Value
    mask: Value | None
    factor: float = 1.0
    least: float = 0.0  # what the sum was clamped to
    plus: float = 0.0  # what was added to it, to keep it from being 0


@dataclass(frozen=True)
class BatchTotal:
    """A scalar that depends on all rows: `loss` times `factor`.

    A plain sum keeps its `terms`, for a masked mean. `strict` is the same loss if no label is
    ignored, which can be added to a loss without a mask. A mean that is 0 in a batch without
    weight has a `guard`: its weights, and what may be added to each.
    """

    loss: nn.Loss
    factor: float = 1.0
    terms: Terms | None = None
    strict: nn.Loss | None = None
    guard: tuple[nn.Tensor, float] | None = None

    @property
    def is_count(self) -> bool:
        """A count of targets has no factor. Only a masked mean may use it."""
        return math.isnan(self.factor)

    def scaled(self, factor: float) -> "BatchTotal":
        terms = self.terms and replace(self.terms, factor=self.terms.factor * factor)
        return BatchTotal(self.loss, self.factor * factor, terms, self.strict, self.guard)

    def whole(self, strict: bool = False) -> nn.Loss:
        loss = self.strict if strict and self.strict is not None else self.loss
        return loss if self.factor == 1 else loss * self.factor


def reduced(values: nn.Tensor, mean: bool, terms: Terms | None = None) -> BatchTotal:
    loss = nn.Loss(values)
    if mean:
        return BatchTotal(loss, terms=terms and replace(terms, factor=1 / values.numel()))
    return BatchTotal(loss, values.numel(), terms)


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
        values = loss.values.reshape(targets.shape)
        if call["reduction"] == _NONE:
            return Value.of(values, order[:-1], call, logits.outer)
        each = replace(call[1], dtype="float32").like(call.op, **call.args)
        value = Value.of(values, order[:-1], each, logits.outer)
        return reduced(values, False, Terms(each, value, None))
    no_class = call["ignore_index"] not in range(x.shape[-1])
    given = no_class and behind(call[1], "reshape", "slice", "clamp").op == "input"
    return BatchTotal(loss, strict=of(None) if given else None)


def _alike(x: Any, y: Any) -> bool:
    """Whether two masks have the same elements, as when one expression is written twice."""
    if not isinstance(x, Call) or not isinstance(y, Call):
        return isinstance(x, int | float) and x == y
    x, y = behind(x, "reshape"), behind(y, "reshape")
    if x is y or x.dtype == "float32" or x.op not in ("ne", "eq", "gt", "ge", "slice"):
        return x is y
    same = (x.op, x.shape, list(x.args)) == (y.op, y.shape, list(y.args))
    shapes = [[source.shape for source in each.inputs()] for each in (x, y)]
    return same and shapes[0] == shapes[1] and all(map(_alike, x.args.values(), y.args.values()))


def _vanishes(values: Any, mask: Call) -> bool:
    """Whether `values` are plainly 0 wherever `mask` is false."""
    if not isinstance(values, Call):
        return False
    values = behind(values, "cast", "reshape")
    if values.size != mask.size:
        return False
    if values.op == "where" and number(values[2]) == 0:
        return _alike(values[0], mask)
    if values.op == "masked_fill" and number(values[2]) == 0 and is_op(values[1], "not", "eq"):
        return _alike(values[1][0] if values[1].op == "not" else replace(values[1], op="ne"), mask)
    if values.op == "cross_entropy_loss" and mask.op == "ne":
        return _alike(values[1], mask[0]) and number(mask[1]) == values["ignore_index"]
    return _alike(values, mask) or any(_vanishes(x, mask) for x, _ in either_way(values, "mul"))


def _has_factor(values: Any, mask: Call) -> bool:
    """Whether `values`, of any shape, are plainly 0 if all of `mask` is."""
    if not isinstance(values, Call):
        return False
    values = behind(values, *_SPREADING, "sum", "mean", "neg", "abs")
    if values.op == "where" and number(values[2]) == 0:
        return _has_factor(values[0], mask)
    if values.op == "square" or (values.op == "pow" and (number(values[1]) or 0) >= 1):
        return _has_factor(values[0], mask)
    if values.op == "masked_fill" and number(values[2]) == 0:
        hidden = behind(values[1], *_SPREADING)
        return hidden.op == "not" and _has_factor(hidden[0], mask)
    if _alike(values, mask):
        return True
    if values.op in _SIGNS:
        return _has_factor(values[0], mask) and _has_factor(values[1], mask)
    if values.op == "div" and number(values[1]):
        return _has_factor(values[0], mask)
    if values.op == "cross_entropy_loss" and mask.op in _NO_LABEL:
        return _alike(values[1], mask[0]) and number(mask[1]) == _NO_LABEL[mask.op]
    return values.op in ("mul", "and") and any(_has_factor(values[at], mask) for at in (0, 1))


def _is_whole(x: Any) -> bool:
    """Whether it can hold nothing but whole numbers, whatever the data."""
    if isinstance(x, list):
        return all(map(_is_whole, x))
    if not isinstance(x, Call):
        return not isinstance(x, float) or x.is_integer()
    if x.op == "constant":
        return bool((x["value"] == x["value"].astype(int)).all())
    keeps = x.op in _KEEP_WHOLE.split()
    return x.dtype != "float32" or (keeps and all(map(_is_whole, x.args.values())))


def _weighted_mean(top: BatchTotal, bottom: BatchTotal) -> BatchTotal:
    """values.sum() / weights.sum(). If the weights are a mask, the step divides by its count."""
    terms, weights = top.terms, bottom.terms
    if terms is None or weights is None or weights.value.tensor.type.learns:
        raise Refused(
            "A sum over the batch can be divided by a number, or by a sum of weights that have no "
            "gradient, as in (values * weights).sum() / weights.sum(), and by nothing else."
        )
    require(not top.is_count and not terms.plus, MIXES_ROWS)
    values, factor = terms.value.laid(terms.value.axes), terms.factor / weights.factor
    divisor = weights.value.laid(weights.value.axes)
    mask, spare = None, _spare_weight(weights, divisor.numel())
    if _vanishes(terms.call, behind(weights.call, "cast", "reshape")):
        if weights.mask:
            mask = weights.mask.laid(weights.mask.axes).reshape(values.shape)
            return BatchTotal(nn.Loss(values, mask), factor, guard=(mask, spare) if spare else None)
        divisor = divisor.reshape(values.shape)
        mask = divisor != 0
    is_spread = weights.least and _has_factor(terms.call, behind(weights.call, *_SPREADING))
    guard = (divisor, spare) if spare and (mask is not None or is_spread) else None
    divisor = divisor + weights.plus / divisor.numel() if weights.plus else divisor
    may_bind = weights.least > _TINY and not _is_whole(weights.call)
    loss = WeightedLoss(values, mask, divisor, weights.least, may_bind)
    return BatchTotal(loss, factor, guard=guard)


def _spare_weight(weights: Terms, count: int) -> float:
    """What each of `count` weights can gain in place of their sum's guard against 0, if any."""
    if weights.least and not weights.mask and behind(weights.call, *_SPREADING).op in _SIGNED:
        return 0.0  # The clamp is no mere guard.
    if weights.mask or _is_whole(weights.call):
        return _SPARE if bool(weights.least) != bool(weights.plus) else 0.0
    return 0.0 if weights.least else weights.plus / count


def with_lasting_penalty(loss: nn.Loss, terms: list[tuple[Any, float]]) -> nn.Loss:
    """`loss`, the sum of these `terms`, so that a batch without weight still has its scalars."""
    guards = [x.guard for x, _ in terms if isinstance(x, BatchTotal)]
    scalars = [(x, factor) for x, factor in terms if not isinstance(x, BatchTotal)]
    has_penalty = any(isinstance(x, nn.Tensor) for x, _ in scalars)
    if not (has_penalty and guards and guards[0] and all(guards)):
        return loss
    if keeps_a_weight(loss):
        return loss  # What was added to its weights has the penalty already.
    weights, spare = guards[0]
    penalty = as_tensor(sum(x * factor for x, factor in scalars)).reshape()
    values = loss.unmasked
    if loss.mask is None:
        values = values + penalty * (spare * weights.numel() / values.numel())
    lasting = WeightedLoss(values, loss.mask, weights, 0.0, False)
    lasting.spare_weight = spare
    lasting.penalty = penalty
    return lasting


def has_guarded_mean_and_penalty(calls: list[Call], made: Mapping[Call, Any]) -> bool:
    """Whether a penalty is added to a mean that is 0 in a batch without weight."""
    guarded, shifted = set[Call](), set[Call]()
    learned = depending_on_parameters(calls)
    for call in (each for each in calls if isinstance(made.get(each), BatchTotal)):
        sources = list(call.inputs())
        divisor = getattr(made.get(call[1]), "terms", None) if call.op == "div" else None
        if (divisor and (divisor.least or divisor.plus)) or not guarded.isdisjoint(sources):
            guarded.add(call)
        is_sum = call.op in _SIGNS and call in guarded
        adds = is_sum and sum(isinstance(made.get(x), BatchTotal) for x in sources) == 1
        if adds or not shifted.isdisjoint(sources):  # A factor makes a penalty of a number too.
            shifted.add(call)
        if call in shifted and any(isinstance(made[x], Value) for x in learned & {*sources}):
            return True
    return False


def keeps_a_weight(loss: nn.Loss) -> bool:
    """Whether a batch without a target still has some weight for the loss's scalars."""
    if not isinstance(loss, WeightedLoss):
        return loss.mask is None
    return bool(loss.spare_weight) or (loss.mask is None and not loss.least)


def summands(x: Any, factor: float = 1.0, detached: bool = True) -> list[tuple[Any, float]]:
    """The calls and numbers that a scalar is a sum of, each with its factor.

    With `detached` it looks through `detach` too.
    """
    if not isinstance(x, Call) or x.dtype != "float32" or x.size > 1:
        return [(x, factor)]
    if x.op == "reshape" or (detached and x.op == "detach"):
        return summands(x[0], factor, detached)
    if x.op == "neg":
        return summands(x[0], -factor, detached)
    if x.op in _SIGNS and x["alpha"] in (None, 1):
        first, second = _SIGNS[x.op]
        return summands(x[0], first * factor, detached) + summands(x[1], second * factor, detached)
    if x.op in ("mul", "div") and (by := number(x[1])):
        return summands(x[0], factor * by if x.op == "mul" else factor / by, detached)
    return [(x, factor)]


def counts_some(mean: object) -> bool:
    """Whether it is a mean under a mask or weights."""
    return isinstance(mean, WeightedLoss) or (isinstance(mean, nn.Loss) and mean.mask is not None)


def combined(call: Call, x: Any, y: Any) -> BatchTotal:
    """Arithmetic on a total. `x` and `y` are totals, numbers or scalar tensors."""
    call.read.update(list(call.args)[:2])
    if call.op in ("reshape", "cast", "expand", "mean", "sum") and call.size == 1:
        require(call.dtype == "float32" or call[0].dtype == call.dtype, MIXES_ROWS)
        return x  # type: ignore[no-any-return]
    if call.op in ("clamp", "clamp_min") and call["max"] is None and isinstance(y, int | float):
        require(x.terms and x.terms.factor == 1 and 0 <= y <= 1, MIXES_ROWS)
        return BatchTotal(x.loss, math.nan, replace(x.terms, least=max(y, x.terms.least)))
    if call.op == "neg":
        return x.scaled(-1)  # type: ignore[no-any-return]
    if call.op == "div" and isinstance(x, BatchTotal) and isinstance(y, BatchTotal):
        return _weighted_mean(x, y)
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
        return BatchTotal(x.whole() * y if call.op == "mul" else x.whole() / y, guard=x.guard)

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
    lenient |= isinstance(loss, WeightedLoss)
    guarded = call.op == "add" and isinstance(y, float) and 0 < y <= _TINY and x.terms
    terms = replace(x.terms, plus=x.terms.plus + y) if guarded and x.terms.factor == 1 else None
    return BatchTotal(loss, 1.0, terms, None if lenient else total(True))
