"""Refuses a loss whose penalty a batch without weight would lose, if the data may have one.

A step divides once, by the sum of the weights, so each row holds its weight's share of a penalty.
"""

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.data import Dataset
from samebits.data.dataset import sample_order
from samebits.data.recorded import sources_of
from samebits.errors import Refused
from samebits.runtime.targets import weighted_rows
from samebits.spec import Spec

_ROWS_READ = 20_000
_NEVER = 1e-6  # the chance of such a batch in the whole run


def _empty_share(spec: Spec, source: Dataset) -> float:
    rows = sample_order(len(source), spec.train.seed, Span(0, min(len(source), _ROWS_READ)))
    unread = len(rows) < len(source)  # The next one may have no weight.
    return 1 - weighted_rows(spec.graph, source.read, rows) / (len(rows) + unread)


def require_weight_in_every_batch(spec: Spec, data: Dataset) -> None:
    train = spec.train
    share = 1.0 if data.is_fed else max(_empty_share(spec, x) for x in sources_of(data).values())
    smallest = np.min([train.batch, *(rows for _, rows in train.ramp)])
    if train.steps * share**smallest < _NEVER:
        return
    if spec.graph.integer_sums:
        cause, advice = "with integer sums", 'Set train.gradients = "fp32"'
    else:
        cause = "in this form"
        advice = "Write it as (values * weights).sum() / (weights.sum() + 1e-8) + penalty"
    raise Refused(
        f"The loss adds a penalty to a mean, and a batch of this data may have no target. The "
        f"penalty can't be computed for that batch {cause}. {advice}. Or if every batch has a "
        "target, divide by the plain sum of the weights."
    )
