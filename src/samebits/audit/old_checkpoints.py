"""Proves a checkpoint that an earlier release saved past the end of a restored log.

Its manifest doesn't say whether the log lacks an amendment. Only computing its steps again does.
"""

import time
from collections.abc import Callable

from samebits.audit.computers import Computers
from samebits.cluster.events import Notice
from samebits.errors import Damaged, Diverged, NonFinite, Refused, SamebitsError, Unavailable
from samebits.job import Job
from samebits.results.record import StepRecord
from samebits.store import Store
from samebits.store.older_log import catch_up, unproven_checkpoint

LONGEST_SECONDS = 600.0  # Past this, the user had better fork the checkpoint.


class _TooLong(SamebitsError):
    def __init__(self) -> None:
        super().__init__(f"That would take over {LONGEST_SECONDS / 60:g} minutes here.")


def prove_and_catch_up(store: Store, job: Job, tell: Callable[[Notice], object]) -> None:
    """If that fails, the job's start says that no checkpoint is left, and how to go on."""
    if (found := unproven_checkpoint(store, job.spec)) is None:
        return
    step = found.step
    tell(Notice(f"The log is older than the checkpoint of step {step}. Computing its steps again."))
    try:
        digests = _digests_up_to(job, step)
    except (_TooLong, Refused, Damaged, Diverged, NonFinite) as problem:
        tell(Notice(f"The checkpoint of step {step} stays unproven. {problem}"))
        return
    except SamebitsError as problem:  # A rank was killed, or the data is away.
        raise Unavailable(
            f"{problem} So the checkpoint of step {step} is not proven yet. Start again, or "
            f"fork {store.path(found.folder)}."
        ) from None
    if digests[-1] != found.digest:
        tell(Notice(f"Step {step} comes out otherwise, so the log seems to lack an amendment."))
    elif caught_up := catch_up(store, job.spec, proven=digests):
        lost = "If the run had an amendment that had changed no step by then, give that again."
        tell(Notice(f"{caught_up} {lost}"))


def _digests_up_to(job: Job, last: int) -> list[str]:
    digests, times = [], []

    def note(record: StepRecord) -> None:
        digests.append(record.digest)
        times.append(time.monotonic())
        pace = (times[-1] - times[0]) / record.step
        if record.step > 2 and pace * last > LONGEST_SECONDS:
            raise _TooLong

    Computers((), None, None, None, 1, None, None, None, None).compute(job, last, None, note)
    return digests
