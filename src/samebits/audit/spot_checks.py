"""What a run's own spot checks say about its history."""

from collections.abc import Sequence

from msgspec import Struct

from samebits.audit.receipts import StepRange, spans_of
from samebits.store.log.entries import Rewound, RunState
from samebits.store.log.records import Record
from samebits.store.log.steps import committed
from samebits.trust.faults import Fault


class SpotCheckSummary(Struct, frozen=True):
    """A step is `cleared` once every host that computed it has passed a full sweep after it.

    That rules out a lasting fault. It is no replay: only some pieces of the step were recomputed.
    """

    passed: int
    cleared: tuple[StepRange, ...]
    not_cleared: tuple[StepRange, ...]
    faults: tuple[Fault, ...]


def summarize(records: Sequence[Record], state: RunState) -> SpotCheckSummary:
    """`state` is what the `records` add up to."""
    checks = state.checks
    digests = {record.step: record.digest for record in committed(records)}
    steps = {*digests, *range(state.first_step + 1, state.step + 1)}  # Records may be lost.
    unchecked = {step for a, b in checks.unchecked(0, state.step) for step in range(a, b + 1)}
    return SpotCheckSummary(
        checks.passed,
        spans_of(steps - unchecked, digests),
        spans_of(steps & unchecked, digests),
        tuple(r.entry.fault for r in records if isinstance(r.entry, Rewound) and r.entry.fault),
    )
