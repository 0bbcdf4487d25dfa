"""The search for a barred host's first wrong step, which may be older than its last sweep.

After the void, the steps before it are redone and compared with the log. If one differs, either the
barred host passed some checks by luck, or a host of the redo is wrong too. Only when spot checks
have cleared the second try does the run go further back. It ends when a redo agrees.
"""

from samebits.store.entries import RunState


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


def lacks_room(state: RunState, start: int, reached: int) -> bool:
    """Whether an amendment ended a second try from `start` before the sweeps could clear it.

    The search then goes back all the same. That makes room, so it can't go far unchecked.
    """
    return checks_second_try(state) and reached == state.boundary(start)


def compares_voided_step(state: RunState, start: int) -> bool:
    """For a generation from `start`. If it has no step to redo, the first voided one stands in.

    There is nothing to look for before the step at which the barred host began.
    """
    if not depth(state) or start != state.step or start == state.first_step:
        return False
    fault = state.checks.faults[-1]
    began_here = any(state.checks.since.get(host.hostname) == start for host in fault.hosts)
    return fault.last > start and not began_here


def next_kept(state: RunState, start: int) -> int:
    """The step to void back to, once a redo from `start` has shown the log to be wrong.

    Where every step has a checkpoint, each redo compares only one, so the stride doubles.
    """
    stride: int = 2 ** depth(state) if start == state.step else 1
    return start - stride
