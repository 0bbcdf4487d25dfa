"""Whether a wrong result was found under a state that a fork or a rewind had taken out of a run."""

from collections.abc import Iterator
from itertools import dropwhile

from samebits.audit.history import step_record
from samebits.errors import Refused
from samebits.store import Checkpoint, Rewound, RunLog, RunState
from samebits.store.faults import Fault


def fault_under(log: RunLog, head: str, checkpoint: Checkpoint) -> Fault | None:
    """The fault that voided steps of a checkpoint which the log had at `head`.

    There is none if the run has since redone them to the same digest.
    """
    if all(fault.kept >= checkpoint.step for fault in log.state.checks.faults):
        return None
    redone = step_record(log, checkpoint.step)
    if redone and redone.digest == checkpoint.digest:
        return None
    # After a plain rewind, a void that stops short of it is of another line of steps.
    deep_enough = checkpoint.step - 1
    for record in dropwhile(lambda record: record.hash != head, log.history()):
        if isinstance(entry := record.entry, Rewound) and entry.step <= deep_enough:
            # A restored log may repeat a void that came before this checkpoint was saved.
            if entry.fault and not (entry.repeats and checkpoint.step > entry.fault.last):
                return entry.fault
            deep_enough = entry.step
    return None


def voided_origins(url: str, state: RunState) -> Iterator[str]:
    """What a fork's parent, and that one's in turn, have found against the state that it took.

    A run may come from anyone, so it can't make its reader call a store other than its own.
    """
    heads = set()
    while state.start and state.start.parent and state.origin:
        parent = state.start.parent
        if parent.head in heads:  # Another run has taken the parent's place.
            return
        heads.add(parent.head)
        if "\0" in parent.url or _bucket_of(parent.url) != _bucket_of(url):
            raise Refused(f"{parent.url} is in another store.")
        log = RunLog.open(parent.url)
        if fault := fault_under(log, parent.head, state.origin):
            yield (
                f"This run goes on from step {parent.step} of {parent.url}, which a wrong result "
                f"has voided there: {fault.text} Fork again, from a checkpoint that it has now."
            )
        state = log.state


def _bucket_of(url: str) -> list[str]:
    """Empty for a directory."""
    return url.split("/")[:3] if "://" in url else []
