"""Named means that a model reports beside its loss."""

from collections.abc import Sequence

from msgspec.structs import replace

from samebits.config import NAME_RULE, is_name
from samebits.graph.nodes import Metric
from samebits.graph.ops.base import require
from samebits.nn import tape
from samebits.nn.functional import constant, gather, stack, zeros_like
from samebits.nn.loss import Loss, WeightedLoss, by_row
from samebits.nn.tensor import Operand, Tensor, as_tensor, where

MOST_METRICS = 100
_PART = "samebits."
_LOGGED_ALREADY = ("loss", "grad_norm", "lr", "skipped", "tokens_seen")


def metric(name: str, values: Loss | Operand, mask: Operand | None = None) -> None:
    """Log the mean of `values` over the global batch, or over its elements where `mask` holds.

    A loss brings its own mask. Values that are reported under one name share one mean.
    """
    require(is_name(name), f"A metric's name must be {NAME_RULE}, not {name!r}.")
    require(name not in _LOGGED_ALREADY, f"The log has {name} already. Rename the metric.")
    on = tape.current()
    require(
        len({name, *(x.name for x in on.metrics if not x.name.startswith(_PART))}) <= MOST_METRICS,
        f"The metric {name} is over the limit of {MOST_METRICS} names, which every step logs.",
    )
    _record(name, values, mask)


def metric_of_terms(name: str, terms: Sequence[Loss | Operand]) -> None:
    """Log the sum of several means, each of which has its own mask or weights."""
    on = tape.current()
    for number, term in enumerate(terms):
        if number:
            _record(f"{_own_name(on)}.term", term, None)
            on.metrics[-1] = replace(on.metrics[-1], adds_to=name)
        else:
            metric(name, term)
        if type(term) is Loss and term.mask is not None:  # If nothing counts, it adds 0.
            on.metrics[-1] = replace(on.metrics[-1], least=1.0)


def _own_name(on: tape.Tape) -> str:
    """A new name for a total that only another metric reads."""
    return f"{_PART}{len(on.metrics)}"


def _record_weighted(name: str, mean: WeightedLoss) -> None:
    on = tape.current()
    _record(weights := _own_name(on), mean.weights, None)
    _record(name, mean.values, None)
    on.metrics[-1] = replace(on.metrics[-1], over=weights, least=float(mean.least))


def _record(name: str, values: Loss | Operand, mask: Operand | None) -> None:
    on = tape.current()
    if isinstance(values, Loss):
        require(mask is None, f"The metric {name} is a mean already, so it takes no mask.")
        if isinstance(values, WeightedLoss):
            _record_weighted(name, values)
            return
        mask, values = values.mask, values.unmasked
    values = gather(as_tensor(values).float())
    counted = constant(True) if mask is None else gather(as_tensor(mask))
    require(counted.dtype == "bool", f"The mask of the metric {name} must be bool: {counted!r}.")
    if not values.type.batch:
        require(
            values.numel() == 1 and mask is None,
            f"The metric {name} must have the batch on axis 0, or be one number with no mask, "
            f"but it has the shape {values.shape}.",
        )
        values = values.reshape().expand_as(_each_row(on))
    masked = values if mask is None else where(counted, values, 0.0)
    require(
        masked.shape == values.shape,
        f"A mask of shape {counted.shape} doesn't fit the metric {name}, of shape {values.shape}.",
    )
    rows = values.type.batch
    sums = by_row(masked)
    if mask is None:
        counts = zeros_like(sums) + values.numel() // rows
    else:
        counts = by_row(counted.expand_as(values).float())
    on.metrics.append(Metric(name, stack([sums, counts], 1).node(on)))


def _each_row(on: tape.Tape) -> Tensor:
    """Any tensor with one element for each row. A tape begins with the batch's fields."""
    field = Tensor(on, 0)
    return field.reshape(field.type.batch, -1)[:, 0]
