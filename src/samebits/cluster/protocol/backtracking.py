"""The search for a barred host's first wrong step, which may be older than its last sweep.

After the void, the steps before it are redone and compared with the log. If one differs, either the
barred host passed some checks by luck, or a host of the redo is wrong too. Only when spot checks
have cleared the second try does the run go further back. It ends when a redo agrees.
"""

from collections.abc import Iterable, Iterator
from itertools import dropwhile, takewhile

from samebits.results.record import StepRecord
from samebits.store.entries import Amended, Checkpoint, Rewound, RunState, Steps
from samebits.store.faults import Fault
from samebits.store.records import Record


def depth(state: RunState) -> int:
    """How many voids this search has made. It is 0 while the run is past the last one's step.

    A rewind to just that step takes the search up again, which only repeats its last comparison.
    """
    step = state.step
    for count, fault in enumerate(reversed(state.checks.faults), 1):
        if fault.kept != step or fault.stops:
            break
        if fault.hosts:
            return count
        step = fault.last
    return 0


def checks_second_try(state: RunState) -> bool:
    """Whether a redone step that differs is to be spot-checked before a try is blamed."""
    return bool(depth(state) and state.checks.machines)


def goes_back_unchecked(state: RunState, start: int, differing: int, reached: int) -> bool:
    """Whether the search goes on, though no sweeps have cleared the second try from `start`.

    If a voided step stood in, the log has no step that a person could replay instead. If an
    amendment ended the try, going back makes room for the sweeps, so it can't go far unchecked.
    """
    if differing > state.step:
        return True
    return checks_second_try(state) and reached == state.boundary(start)


def compares_voided_step(state: RunState, start: int) -> bool:
    """For a generation from `start`. If it has no step to redo, the first voided one stands in."""
    if not depth(state) or start != state.step or start == state.first_step:
        return False
    here = takewhile(lambda fault: fault.kept == start, reversed(state.checks.faults))
    return any(fault.last > start for fault in here)


def first_try_after(
    checkpoint: Checkpoint, state: RunState, newest_first: Iterable[Record]
) -> dict[int, StepRecord]:
    """The oldest record of the step after it that faults voided, under the spec that it has now.

    The oldest is the likeliest to be from before a fault began.
    """
    spec = _spec_hash(state, state.amendments_through(checkpoint.step))
    found: dict[int, StepRecord] = {}
    tried: dict[int, StepRecord] = {}  # The next entry that carries its state has their spec.
    for record in _voided_since(checkpoint, state.checks.faults[-1], newest_first):
        if isinstance(entry := record.entry, Steps):
            tried |= {r.step: r for r in entry.records if r.step == checkpoint.step + 1}
        if then := record.state:
            if _spec_hash(then, then.amendments[: then.followed]) == spec:
                found |= tried
            tried = {}
    return found


def _voided_since(
    checkpoint: Checkpoint, fault: Fault, newest_first: Iterable[Record]
) -> Iterator[Record]:
    """The entries from `fault` back to the checkpoint, as far as they can cast doubt on it."""

    def is_later(record: Record) -> bool:
        return not (isinstance(record.entry, Rewound) and record.entry.fault == fault)

    is_disowned = False
    for record in dropwhile(is_later, newest_first):
        entry, then = record.entry, record.state
        if then and isinstance(entry, Rewound):
            if entry.fault is None and entry.step <= checkpoint.step:
                return  # A user gave up the tries before it.
            is_disowned = _began_at(checkpoint.step, entry.fault, then)
        if not is_disowned:
            yield record
        if then and then.live:
            reached = then.generation, then.position
            if reached <= (checkpoint.generation, checkpoint.step):
                return


def _began_at(step: int, fault: Fault | None, then: RunState) -> bool:
    """Whether the host at fault began only there. Its try says nothing of the steps before."""
    hosts = fault.hosts if fault else ()
    return any(then.checks.since.get(host.hostname) == step for host in hosts)


def next_kept(state: RunState, start: int) -> int:
    """The step to void back to, once a redo from `start` has shown the log to be wrong.

    Where every step has a checkpoint, each redo compares only one, so the stride doubles.
    """
    stride: int = 2 ** depth(state) if start == state.step else 1
    return start - stride


def _spec_hash(state: RunState, amendments: tuple[Amended, ...]) -> str | None:
    last = amendments[-1] if amendments else state.start
    return last.spec if last else None
