"""The rechecks in logs of releases up to 0.5.0, whose entries held only the evidence.

Stored states are compared with `derived_rechecks`, so what it returns can never change.
"""

import re
from collections import Counter
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from samebits.store.log.entries import (
    Readmitted,
    Redone,
    Rewound,
    RunState,
    SelfTestFailed,
)
from samebits.trust.authors import authors, steps_of
from samebits.trust.doubts import Doubt
from samebits.trust.faults import Fault, Gap, Suspect, joined, share_cores
from samebits.trust.rechecks import ANY_MACHINE, Agreement, Dispute, Rechecks, Suspicion
from samebits.trust.spans import between, last_step_of, steps_in, without
from samebits.trust.suspicions import (
    suspicion_of,
    suspicion_of_the_log,
    two_results,
    with_suspicions,
)


def with_stored_suspicions(state: RunState) -> RunState:
    """The state with the suspicions that an earlier release left to be worked out."""
    if state.rechecks.suspicions is not None:
        return state
    proven = _proven(state.rechecks)
    found = [replace(each, steps=without(each.steps, proven)) for each in _open_evidence(state)]
    for each in state.rechecks.agreements:
        if each.given_up:
            steps = between(steps_of(state, [ANY_MACHINE]), each.given_up, each.last)
            found.append(Suspicion("a recheck after a wrong result was not possible", (), steps))
    return replace(state, rechecks=with_suspicions(replace(state.rechecks, given_up=0), found))


def _open_evidence(state: RunState) -> Iterator[Suspicion]:
    """Those releases committed no step while any was unproven, but for a machine's in doubt."""
    voids = state.checks.open_voids(state.step)
    if voids:
        hostnames = {host.hostname for void in voids for host in void.hosts}
        readmitted = hostnames - {host.hostname for host in state.checks.suspects}
        suspicion = suspicion_of(state, hostnames or [ANY_MACHINE], voids[0].cause)
        yield replace(suspicion, readmitted=tuple(sorted(readmitted)))
    for test in state.self_tests.failed:
        suspicion = suspicion_of(state, [test.host.hostname], test.cause)
        saved = last_step_of(steps_of(state, suspicion.suspects), test.step)
        yield replace(suspicion, steps=suspicion.steps + saved)
    if hostnames := ended_by_a_self_test(state):
        suspicion = suspicion_of(state, hostnames, "a host failed a self-test")
        saved = last_step_of(steps_of(state, hostnames), state.saved)
        yield replace(suspicion, steps=suspicion.steps + saved)
    dispute = state.rechecks.dispute
    if not (step := dispute.step if dispute else _step_that_ended_the_job(state)):
        return
    redo = suspicion_of(state, dispute.hostnames if dispute else (), two_results(step))
    if state.first_step < step <= state.step and not _covers(state.rechecks, step):
        logged = suspicion_of_the_log(state, step, [ANY_MACHINE])
        known = {*state.checks.machines, *(stay.machine for stay in authors(state))}
        guesses = (
            replace(x, machine=name) for x in logged.steps for name in known if not x.machine
        )
        yield replace(logged, steps=joined((*logged.steps, *guesses)))
        if dispute and redo.suspects:
            redo = replace(redo, disputed=step, difference=dispute.difference)
    elif dispute:
        yield suspicion_of(state, state.rechecks.doubted, redo.cause)
    if dispute and (dispute.repeated or step > state.step):
        yield suspicion_of(state, [ANY_MACHINE], redo.cause)
    yield redo


def ended_by_a_self_test(state: RunState) -> set[str]:
    """The hostnames of a job that ended so. Before release 0.4.0 only the text told of that."""
    ended, last = state.ended, state.current
    if not (ended and last and "The self-test got wrong bits" in ended.cause):
        return set()
    is_old = last.versions.get("samebits") in ("0.1.0", "0.2.0", "0.3.0")
    return {*last.hostnames} or {ANY_MACHINE} if is_old else set()


def _step_that_ended_the_job(state: RunState) -> int:
    """Before release 0.5.0 only the ending told of a dispute, and before 0.4.0 only its text."""
    if not (ended := state.ended):
        return 0
    named = re.search(r"Step (\d+) was redone with ", ended.cause)
    return min(int(named[1]) if named else ended.differed, state.step)


def derived_rechecks(
    state: RunState, entry: Readmitted | SelfTestFailed | Redone | Rewound
) -> Rechecks:
    """The state's rechecks after an entry that doesn't have them."""
    rechecks = state.rechecks
    match entry:
        case Rewound():
            rechecks = _after_rewind(rechecks, entry.step, entry.fault)
            return _after_accusing(rechecks, entry.fault.hosts if entry.fault else ())
        case Readmitted(hostnames):
            return rechecks.without_doubts_about(hostnames)
        case SelfTestFailed(test):
            return _after_accusing(rechecks, [test.host])
    if entry.agreed:
        rechecks = _after_agreement(state, entry.agreed)
    return _after_dispute(rechecks, entry.disputed, state.step) if entry.disputed else rechecks


def _after_agreement(state: RunState, new: Agreement) -> Rechecks:
    if new.proven and state.current:
        new = replace(new, machines=state.current.workers)
    doubts = []
    for doubt in state.rechecks.doubts:
        firm = doubt.firm or new.first <= doubt.step <= new.proven
        doubts.append(replace(doubt.after_right_steps(_right_steps(state, new, doubt)), firm=firm))
    given_up = min(filter(None, (state.rechecks.given_up, new.given_up)), default=0)
    return replace(state.rechecks.with_doubts(doubts).plus_agreement(new), given_up=given_up)


def _right_steps(state: RunState, agreement: Agreement, doubt: Doubt) -> dict[str, int]:
    """How many steps that `agreement` newly proves each hostname has computed since `doubt`."""
    steps = steps_in(without([Gap(agreement.first, agreement.proven)], _proven(state.rechecks)))
    counts = Counter[str]()
    for stay in between(_all_stays(state), doubt.after + 1, state.step):
        if doubt.names_any([stay.machine]):
            counts[stay.machine] += len(steps & steps_in([stay]))
    return {**counts, **dict.fromkeys(agreement.machines, len(steps))}


def _all_stays(state: RunState) -> tuple[Gap, ...]:
    old = state.current and state.current.old_authors
    if not (state.current and old):
        return authors(state)
    names = filter(old.may_include, state.rechecks.doubted.union(state.current.workers))
    return joined((*authors(state), *(Gap(state.first_step + 1, old.last, x) for x in names)))


def _after_dispute(rechecks: Rechecks, dispute: Dispute, last: int) -> Rechecks:
    step = dispute.step
    cut = (a.through(step - 1) if a.first <= step else a for a in rechecks.agreements)
    doubts = [*rechecks.doubts, dispute.doubt_about(dispute.doubted, last)]
    if dispute.confirmed:
        for index, doubt in enumerate(doubts):
            if doubt.step == step and doubt.difference != dispute.difference:
                doubts[index] = replace(doubt, firm=True)
        doubts.append(replace(dispute.doubt_about(dispute.authors, last), firm=True))
    return replace(rechecks, dispute=dispute).with_agreements(cut).with_doubts(doubts)


def _after_accusing(rechecks: Rechecks, hosts: Iterable[Suspect]) -> Rechecks:
    accused = [host.hostname for host in hosts]
    return rechecks.with_agreements(
        each
        for each in rechecks.agreements
        if not any(share_cores(one, other) for one in accused for other in each.machines)
    )


def _after_rewind(before: Rechecks, step: int, fault: Fault | None) -> Rechecks:
    dispute = before.dispute
    barred = [host.hostname for host in fault.hosts if host.confirmed] if fault else []
    doubts = [d for d in before.doubts if (d.firm or d.step <= step) and not d.names_any(barred)]
    if dispute and dispute.step > step:
        if dispute.authors and not (fault or _covers(before, dispute.step)):
            both = *before.doubts, dispute.doubt_about(dispute.authors, step)
            doubts = [replace(doubt, firm=True) for doubt in both]
        dispute = None if fault else replace(dispute, confirmed=False)
    given_up = before.given_up if before.given_up <= step else 0
    rechecks = replace(before, dispute=dispute, given_up=given_up)
    rechecks = rechecks.with_agreements(each.through(step) for each in before.agreements)
    return rechecks.with_doubts(replace(d, after=min(d.after, step)) for d in doubts)


def _covers(rechecks: Rechecks, step: int) -> bool:
    return any(each.first <= step <= each.last for each in rechecks.agreements)


def _proven(rechecks: Rechecks) -> list[Gap]:
    return [Gap(each.first, each.proven) for each in rechecks.agreements]
