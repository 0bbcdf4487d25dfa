"""Settles the steps whose evidence of a wrong result an earlier release had dropped."""

from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.compat.old_endings import with_dropped_endings
from samebits.errors import Refused
from samebits.history.interject import interject
from samebits.store import open_store
from samebits.store.log.entries import Unproven, Vouched
from samebits.store.log.run_log import RunLog
from samebits.text import printable
from samebits.trust.faults import Gap, Span
from samebits.trust.spans import merged


def vouch(run: Run, reason: str) -> tuple[Span, ...]:
    """States that no wrong step was left when release 0.4.0 or earlier went on after a failure.

    The `reason` stays on record. Returns the first and last step of each range that was unproven.
    """
    steps: list[Gap] = []

    def entry(log: RunLog) -> Vouched:
        rechecks = with_dropped_endings(log.store, log.state).rechecks
        stored = rechecks.suspicions or ()
        steps[:] = (gap for each in stored if each.dropped for gap in each.steps + each.cleared)
        if not steps:
            raise Refused(
                f"No step of {log.store.url} is unproven for evidence that an earlier release "
                "dropped. For any other, only a recheck counts: train the run on another machine."
            )
        others = tuple(each for each in stored if not each.dropped)
        return Vouched(printable(reason), replace(rechecks, suspicions=others))

    if not reason.strip():
        raise Refused("Give a reason, such as the replay by which you checked the steps.")
    interject(open_store(run), entry)
    return tuple((span.first, span.last) for span in merged(steps))


def log_dropped_endings(log: RunLog) -> None:
    """For a start, whose leader knows only what the state has."""

    def entry(now: RunLog) -> Unproven:
        return Unproven(with_dropped_endings(now.store, now.state).rechecks)

    if with_dropped_endings(log.store, log.state) != log.state:
        interject(open_store(log.store.url), entry, can_wait=False)
        log.refresh()
