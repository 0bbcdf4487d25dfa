"""Which steps evidence against a machine leaves unproven, and what a recheck proves. No I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from samebits.store.log.entries import RunState
from samebits.trust.authors import authors_of, steps_of
from samebits.trust.faults import Gap, joined, share_cores
from samebits.trust.rechecks import ANY_MACHINE, Agreement, Rechecks, Suspicion
from samebits.trust.spans import between, last_step_of, without


def suspicion_of(state: RunState, hostnames: Iterable[str], cause: str) -> Suspicion:
    return renewed(Suspicion(cause, tuple(sorted(set(hostnames)))), state)


def renewed(suspicion: Suspicion, state: RunState) -> Suspicion:
    """The suspicion for a run that now ends at `state.step`.

    It has each suspect's steps that no spot check has cleared, however old, and its last step.
    The recheck of that one shows whether the fault escapes the checks.
    """
    steps, cleared = list(suspicion.steps), list(suspicion.cleared)
    for hostname in suspicion.suspects:
        own = steps_of(state, [hostname])
        checked = without(own, not_cleared(state, hostname))
        steps += not_rechecked([*without(own, checked), *last_step_of(own, state.step)], state)
        cleared += not_rechecked(checked, state)
    return replace(
        suspicion,
        steps=between(steps, 0, state.step),
        cleared=between(cleared, 0, state.step),
        repeated=between(suspicion.repeated, 0, state.step),
    )


def not_cleared(state: RunState, hostname: str) -> list[Gap]:
    """The steps that no sweep has cleared, but for those that only await another machine's."""
    checks = state.checks
    if hostname != ANY_MACHINE:
        gaps = (gap for gap in checks.gaps if not gap.machine or share_cores(gap.machine, hostname))
        checks = replace(checks, gaps=tuple(gaps))
    return [Gap(*span) for span in checks.unchecked(state.first_step, state.step)]


def not_rechecked(gaps: Iterable[Gap], state: RunState) -> tuple[Gap, ...]:
    """The parts of the gaps that no recheck without their machine has proved."""
    left: list[Gap] = []
    for gap in gaps:
        proofs = (each for each in state.rechecks.agreements if each.was_without(gap.machine))
        left += without([gap], (Gap(each.first, each.proven) for each in proofs))
    return joined(left)


def two_results(step: int) -> str:
    return f"step {step} had two results"


def suspicion_of_the_log(state: RunState, step: int, suspects: Iterable[str]) -> Suspicion:
    """For the log's result of a disputed step, which takes a recheck without each author."""
    own = [Gap(step, step, hostname) for hostname in authors_of(state, step)]
    suspicion = suspicion_of(state, suspects, two_results(step))
    steps = joined((*suspicion.steps, *(not_rechecked(own, state) or own)))
    return replace(suspicion, steps=steps, disputed=step)


def after_agreement(suspicion: Suspicion, agreed: Agreement, state: RunState) -> Suspicion:
    """The suspicion without the steps that `agreed` proves. `state` has that agreement."""
    span = [Gap(agreed.first, agreed.last)]

    def counts_for(gap: Gap) -> bool:
        return agreed.was_without(gap.machine)

    def left_of(gaps: Iterable[Gap]) -> list[Gap]:
        return [part for gap in gaps for part in without([gap], span if counts_for(gap) else [])]

    steps = left_of(suspicion.steps)
    lifted = between(filter(counts_for, suspicion.steps), agreed.first, agreed.last)
    later = [c.step for c in state.checkpoints if c.step > agreed.last]
    for gap in lifted:
        if gap.last > agreed.compared:  # The next digest that the log has will show the same.
            steps.append(Gap(agreed.last + 1, min([*later, state.step]), gap.machine))
        if gap.last > agreed.proven and suspicion.suspects:  # A skipped step shows no fault.
            own = steps_of(state, [gap.machine])
            steps += not_rechecked(last_step_of(own, max(agreed.proven, agreed.first - 1)), state)
    left, cleared = joined(left_of(steps)), joined(left_of(suspicion.cleared))
    redone = (gap for gap in left if gap.machine in suspicion.readmitted and not counts_for(gap))
    repeated = joined(suspicion.repeated + between(redone, agreed.first, agreed.last))
    return replace(suspicion, steps=left, cleared=cleared, repeated=repeated)


def not_repeated(suspicion: Suspicion) -> list[Gap]:
    """Its steps that must be redone before the run may go on."""
    return [
        part
        for gap in suspicion.steps
        for part in without([gap], (x for x in suspicion.repeated if x.machine == gap.machine))
    ]


def with_suspicions(rechecks: Rechecks, suspicions: Iterable[Suspicion]) -> Rechecks:
    """`rechecks` with those of these that are still open, each once."""
    found: dict[Suspicion, Suspicion] = {}
    for each in suspicions:
        first = found.get(kind := replace(each, steps=(), cleared=(), repeated=()), each)
        steps, cleared = joined(first.steps + each.steps), joined(first.cleared + each.cleared)
        repeated = joined(first.repeated + each.repeated)
        found[kind] = replace(each, steps=steps, cleared=cleared, repeated=repeated)
    return replace(rechecks, suspicions=tuple(s for s in found.values() if s.steps or s.disputed))
