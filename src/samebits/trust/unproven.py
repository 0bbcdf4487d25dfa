"""Which committed steps are unproven, and which machines can't prove them. No I/O.

The log stores that, as `store.evidence` says. Hosts recheck these steps before a generation trains,
and before they finish. Readers neither pass nor accuse them until then.
"""

from collections.abc import Iterable

from samebits.compat.old_rechecks import with_stored_suspicions
from samebits.store.log.entries import RunState
from samebits.text import first_few
from samebits.trust.authors import authors
from samebits.trust.doubts import Doubt
from samebits.trust.faults import Fault, Gap, joined, share_cores
from samebits.trust.rechecks import ANY_MACHINE, LOGGED, Suspicion
from samebits.trust.spans import between, steps_in, without
from samebits.trust.suspicions import not_cleared, not_repeated

ADVICE_TO_VOUCH = (
    " An earlier release went on after that. If you made sure then that no wrong step was left,"
    " say so with `samebits vouch RUN --reason TEXT`."
)


def suspicions(state: RunState) -> list[Suspicion]:
    """The stored ones, and one for the steps that machines in doubt have trained since."""
    stored = with_stored_suspicions(state).rechecks.suspicions or ()
    return [each for each in (_trained_in_doubt(state), *stored) if each.steps or each.disputed]


def _trained_in_doubt(state: RunState) -> Suspicion:
    """Sweeps clear the steps of a machine only if it was a spot check that put it in doubt."""
    stays = [stay for doubt in state.rechecks.doubts for stay in stays_in_doubt(state, doubt)]
    for hostname in {host.hostname for host in state.checks.suspects if not host.confirmed}:
        own = [stay for stay in authors(state) if share_cores(stay.machine, hostname)]
        stays += without(own, without(own, not_cleared(state, hostname)))
    steps: list[Gap] = []
    for stay in joined(stays):
        rechecks = (each for each in state.rechecks.agreements if each.was_without(stay.machine))
        steps += without([stay], (Gap(each.first, each.last) for each in rechecks))
    names = sorted({gap.machine for gap in steps})
    cause = f"{first_few(names, 3)} had a part in a wrong result"
    suspects = _barred_or_in_doubt(state)
    readmitted = tuple(name for name in names if not any(share_cores(name, x) for x in suspects))
    since_a_repair = joined(gap for gap in steps if gap.machine in readmitted)
    return Suspicion(cause, (), joined(steps), readmitted=readmitted, repeated=since_a_repair)


def stays_in_doubt(state: RunState, doubt: Doubt) -> list[Gap]:
    """The steps that each machine of `doubt` has trained since it arose."""
    later = between(authors(state), doubt.after + 1, state.step)
    return [stay for stay in later if doubt.names_any([stay.machine])]


def unproven_gaps(state: RunState) -> tuple[Gap, ...]:
    """The steps to recheck, each with a machine that must have no part in that."""
    return joined(gap for each in suspicions(state) for gap in each.steps)


def urgent_gaps(state: RunState) -> tuple[Gap, ...]:
    """Those of them that keep any job from training."""
    return joined(gap for each in suspicions(state) for gap in not_repeated(each))


def unproven_steps(state: RunState, put_off: Iterable[Gap] = ()) -> set[int]:
    """The steps to recheck, but for those that this job has `put_off` as impossible."""
    return steps_in(without(unproven_gaps(state), put_off))


def why_unproven(state: RunState, step: int, after: int = 0) -> str | None:
    """Why the run's state after `step` is unproven, if that is for a step later than `after`."""
    found = [
        (gap.first, each)
        for each in reversed(suspicions(state))
        for gap in between(each.steps + each.cleared, after + 1, step)
        if each.steps
    ]
    if not found:
        return None
    first, suspicion = min(found, key=lambda each: each[0])
    advice = ADVICE_TO_VOUCH if suspicion.dropped else ""
    return f"{suspicion.cause}, and nothing has checked step {first} since.{advice}"


def cause_of_doubt(state: RunState, step: int) -> str:
    """The latest evidence for which `step` is to be rechecked, in short."""
    causes = [each.cause for each in suspicions(state) if between(each.steps, step, step)]
    return causes[-1]


def suspected_hostnames(state: RunState) -> set[str]:
    """All that `readmit` may name: the barred, those in doubt, and those with unproven steps."""
    named = _barred_or_in_doubt(state)
    for each in suspicions(state):
        named |= {gap.machine for gap in each.steps}.difference(each.readmitted)
    return named - {ANY_MACHINE}


def _barred_or_in_doubt(state: RunState) -> set[str]:
    return {host.hostname for host in state.checks.suspects} | state.rechecks.doubted


def has_new_evidence(state: RunState) -> bool:
    """Whether the run has yet to train past some evidence of a wrong result."""
    is_disputed = state.rechecks.dispute or disputed_step(state)
    return bool(is_disputed or state.self_tests.failed or open_voids(state))


def open_voids(state: RunState) -> list[Fault]:
    """The voids that the run has not trained past, newest first. A user's rewind ends none."""
    return state.checks.open_voids(state.step)


def disputed_step(state: RunState) -> int:
    """The first step whose results nothing has decided between, or 0."""
    return min((each.disputed for each in suspicions(state) if each.disputed), default=0)


def results_of(state: RunState, step: int) -> dict[str, list[set[str]]]:
    """For each result of a disputed step, by its difference, the hostnames of each redo with it.

    For the log's result, they are the authors that no agreeing redo has done without.
    """
    results: dict[str, list[set[str]]] = {}
    for each in suspicions(state):
        if each.disputed == step and each.difference == LOGGED:
            results[LOGGED] = [{gap.machine for gap in between(each.steps, step, step)}]
        elif each.disputed == step:
            results.setdefault(each.difference, []).append(set(each.suspects))
    return results
