"""Which committed steps are unproven, after evidence of a wrong result. No I/O.

The evidence is a void, a failed self-test, or a step with two results. It casts doubt on each of
its suspects' steps that no spot check has cleared, however old, and on their last step, since a
fault may have escaped the checks. A step with no machine on record counts as theirs.

A machine stays in doubt for as long as nothing explains its evidence. It may train among others,
so that it can be named or cleared, but those steps are unproven too.

Hosts recheck all these steps before a generation trains, and before they finish. Readers neither
pass nor accuse them, nor the suspects' cleared steps, until that recheck has agreed.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from samebits.store.doubts import Doubt
from samebits.store.entries import Generation, RunState
from samebits.store.faults import STEPS_REMEMBERED, Fault, Gap, joined, machine_of, share_cores
from samebits.store.old_authors import NO_OLD_AUTHORS, OldAuthors
from samebits.store.rechecks import Agreement
from samebits.text import first_few

MOST_STAYS = 1024  # that a generation's entry names, unless more are recent


def unproven_steps(state: RunState) -> set[int]:
    """The steps that the evidence casts doubt on, and that no recheck has covered."""
    steps = _steps_of_doubted_machines(state)
    return steps | _steps_before_the_evidence(state) if evidence(state) else steps


def first_unproven(state: RunState) -> int | None:
    """The first step that readers don't pass until the unproven ones are rechecked.

    Only that recheck shows whether spot checks miss the fault, and so whether they cleared any of
    the suspects' steps rightly.
    """
    steps = unproven_steps(state)
    if steps and evidence(state):
        earlier = set(range(state.first_step + 1, min(steps)))
        steps |= earlier - _proven(state) - _work_of_others(state, _suspects(state))
    return min(steps, default=None)


def right_steps(state: RunState, agreement: Agreement, doubt: Doubt) -> dict[str, int]:
    """How many steps that `agreement` newly proves each hostname has computed since `doubt`."""
    steps = _steps([Gap(agreement.first, agreement.proven)]) - _proven(state)
    counts = Counter[str]()
    for stay in _stays_in_doubt(state, doubt):
        counts[stay.machine] += len(steps & _steps([stay]))
    return {**counts, **dict.fromkeys(agreement.machines, len(steps))}


def trained_in_doubt(state: RunState, doubt: Doubt) -> set[int]:
    """The steps that the machines of `doubt` have trained since it arose."""
    return _steps(_stays_in_doubt(state, doubt))


def _stays_in_doubt(state: RunState, doubt: Doubt) -> tuple[Gap, ...]:
    later = joined(replace(stay, first=max(stay.first, doubt.after + 1)) for stay in authors(state))
    return tuple(stay for stay in later if doubt.names_any([stay.machine]))


def _steps_of_doubted_machines(state: RunState) -> set[int]:
    """Sweeps clear the steps of a machine only if it was a spot check that put it in doubt."""
    steps = {step for doubt in state.rechecks.doubts for step in trained_in_doubt(state, doubt)}
    if doubted := _doubted_by_spot_checks(state):
        theirs = _steps(stay for stay in authors(state) if _is_suspect(stay.machine, doubted))
        steps |= theirs & _unchecked(state, doubted)
    return {step for step in steps if not state.rechecks.covers(step)}


def _doubted_by_spot_checks(state: RunState) -> set[str]:
    return {host.hostname for host in state.checks.suspects if not host.confirmed}


def _proven(state: RunState) -> set[int]:
    return _steps(Gap(each.first, each.proven) for each in state.rechecks.agreements)


def _steps_before_the_evidence(state: RunState) -> set[int]:
    covered = _steps(Gap(each.first, each.last) for each in state.rechecks.agreements)
    steps = set(range(state.first_step + 1, state.step + 1)) - (covered - _proven(state))
    suspects = _suspects(state)
    theirs = steps - _work_of_others(state, suspects)
    doubted = theirs & _unchecked(state, suspects)
    for last in state.step, *_last_saved_by_failed_machines(state):
        doubted.update(sorted(step for step in theirs if step <= last)[-1:])
    if (voids := open_voids(state)) and not voids[0].hosts:  # The step after it was wrong.
        doubted.update(sorted(steps)[-1:])
    if disputed := disputed_step(state):
        doubted.add(disputed)
    return doubted - covered


def evidence(state: RunState) -> str:
    """The latest evidence of a wrong result that the run has not got past, in short, or ""."""
    dispute = state.rechecks.dispute
    if step := dispute.step if dispute else disputed_step(state):
        return f"step {step} had two results"
    if failed := state.self_tests.failed:
        return f"{failed[-1].host.hostname} failed a self-test"
    return next((void.cause for void in open_voids(state)), "")


def open_voids(state: RunState) -> list[Fault]:
    """The voids that the run has not trained past, newest first. A user's rewind ends none."""
    return state.checks.open_voids(state.step)


def disputed_step(state: RunState) -> int:
    """The step whose two results nothing has decided between, or 0."""
    if state.rechecks.dispute:
        step = state.rechecks.dispute.step
    else:  # Before release 0.5.0, only the job's ending told of it.
        step = min(state.ended.differed, state.step) if state.ended else 0
    return step if state.first_step < step <= state.step and not state.rechecks.covers(step) else 0


def why_unproven(state: RunState, step: int) -> str | None:
    """Why the run's state after `step` is unproven, if it is."""
    if 0 < (given_up := state.rechecks.given_up) <= step:
        return (
            f"a wrong result cast doubt on step {given_up}, and it was not possible to recheck it."
        )
    first = first_unproven(state)
    if first is None or first > step:
        return None
    return f"{cause_of_doubt(state)}, and nothing has checked step {first} since."


def cause_of_doubt(state: RunState) -> str:
    """Why a run that has unproven steps has them, in short."""
    doubted = first_few(sorted(state.rechecks.doubted | _doubted_by_spot_checks(state)), 3)
    return evidence(state) or f"{doubted} had a part in a wrong result that nothing has explained"


def authors(state: RunState) -> tuple[Gap, ...]:
    """The committed steps, saved or not, that each machine had a part in.

    Those with no machine may have had others, which release 0.4.0 has forgotten.
    """
    stays = list(state.self_tests.saved)
    if current := state.current:
        first = current.checkpoint.step + 1 if current.checkpoint else 1
        forgotten = Gap(state.first_step + 1, min(first - 1, state.step - STEPS_REMEMBERED))
        stays += current.authors or [forgotten]
        stays += [Gap(first, state.position, name) for name in current.workers or current.hostnames]
    if (old := _old_authors(state)).last:
        names = filter(old.may_include, _present_or_accused(state))
        stays += [Gap(state.first_step + 1, old.last, name) for name in names]
    return joined(replace(stay, last=min(stay.last, state.step)) for stay in stays)


def with_authors(entry: Generation, state: RunState) -> Generation:
    """The next generation's entry, with the authors so far. The oldest go to `old_authors`.

    A spot fleet has thousands of machines in a week. A stay since a doubt arose is always named,
    since its steps count towards lifting that doubt.
    """
    stays, old = authors(state), _old_authors(state)
    ends = sorted(stay.last for stay in stays)[:-MOST_STAYS]
    limit = min([state.step - STEPS_REMEMBERED, *(each.after for each in state.rechecks.doubts)])
    last = max([min(old.last, state.step), *(end for end in ends if end <= limit)])
    if not last:
        return replace(entry, authors=stays)
    named = tuple(stay for stay in stays if stay.last > last or not stay.machine)
    hostnames = (stay.machine for stay in stays if stay.last <= last)
    return replace(entry, authors=named, old_authors=old.plus(hostnames, last))


def _old_authors(state: RunState) -> OldAuthors:
    return (state.current and state.current.old_authors) or NO_OLD_AUTHORS


def _present_or_accused(state: RunState) -> set[str]:
    """The hostnames whose old steps can matter now."""
    hosts = [*state.checks.suspects, *(test.host for test in state.self_tests.failed)]
    hosts += [host for void in open_voids(state) for host in void.hosts]
    hostnames = {host.hostname for host in hosts} | state.rechecks.doubted
    if dispute := state.rechecks.dispute:
        hostnames.update(dispute.hostnames)
    return hostnames.union(state.current.workers if state.current else ())


def unaccused_authors(state: RunState, step: int) -> tuple[str, ...]:
    """The hostnames that computed `step`, unless other evidence already points at one of them."""
    hostnames = {stay.machine for stay in authors(state) if stay.first <= step <= stay.last}
    hosts = [*state.checks.suspects, *(host for void in open_voids(state) for host in void.hosts)]
    accused = [host.hostname for host in hosts if host.confirmed]
    accused += [test.host.hostname for test in state.self_tests.failed]
    if any(_is_suspect(hostname, accused) for hostname in hostnames):
        return ()
    return tuple(sorted(hostnames - {""}))


def suspected_for(state: RunState, first: int, last: int) -> set[str]:
    """The machines that the evidence is against, and that computed an unproven step of these."""
    steps = {step for step in unproven_steps(state) if first <= step <= last}
    stays = (stay for stay in authors(state) if stay.first <= last and first <= stay.last)
    machines = {machine_of(stay.machine) for stay in stays if steps & _steps([stay])}
    if _suspects(state) is None:
        return machines
    # A machine that was readmitted is repaired, and one that now passes its self-test is too.
    accused = state.rechecks.doubted | {host.hostname for host in state.checks.suspects}
    if dispute := state.rechecks.dispute:
        accused.update(dispute.hostnames)
    return machines & set(map(machine_of, accused))


def _suspects(state: RunState) -> set[str] | None:
    """The hostnames of the suspected machines, or None if any machine may be the wrong one."""
    hostnames = {host.hostname for void in open_voids(state) for host in void.hosts}
    dispute = state.rechecks.dispute
    is_elsewhere = dispute and (dispute.repeated or dispute.step > state.step)
    is_undecided = disputed_step(state) or is_elsewhere
    if is_undecided or (open_voids(state) and not hostnames):
        return None
    hostnames.update(test.host.hostname for test in state.self_tests.failed)
    if dispute:  # The log's result stands, so a redo was wrong.
        hostnames.update(dispute.hostnames, state.rechecks.doubted)
    return hostnames


def _is_suspect(hostname: str, suspects: Collection[str] | None) -> bool:
    return suspects is None or any(share_cores(hostname, other) for other in suspects)


def _work_of_others(state: RunState, suspects: Collection[str] | None) -> set[int]:
    """The steps that the log knows no suspect to have had a part in."""
    if suspects is None:
        return set()
    stays = authors(state)
    theirs = (stay for stay in stays if not stay.machine or _is_suspect(stay.machine, suspects))
    # `self_tests.saved` says whose results the checkpoints hold, but only for recent steps.
    old = (replace(stay, last=min(stay.last, state.step - STEPS_REMEMBERED)) for stay in stays)
    oldest = Gap(state.first_step + 1, _old_authors(state).last)
    return _steps([*state.self_tests.saved, *old, oldest]) - _steps(theirs)


def _unchecked(state: RunState, suspects: Collection[str] | None) -> set[int]:
    """The steps that no sweep has cleared, but for those that only await another machine's."""
    checks = state.checks
    gaps = (gap for gap in checks.gaps if not gap.machine or _is_suspect(gap.machine, suspects))
    spans = replace(checks, gaps=tuple(gaps)).unchecked(state.first_step, state.step)
    return _steps(Gap(*span) for span in spans)


def _last_saved_by_failed_machines(state: RunState) -> list[int]:
    """The last saved step of each machine that failed a self-test, unless a void names it."""
    named = [host.hostname for void in open_voids(state) for host in void.hosts]
    return [t.step for t in state.self_tests.failed if not _is_suspect(t.host.hostname, named)]


def _steps(gaps: Iterable[Gap]) -> set[int]:
    spans = joined(Gap(gap.first, gap.last) for gap in gaps)
    return {step for span in spans for step in range(span.first, span.last + 1)}
