"""What each entry does to the run's unproven steps, and to its machines in doubt. No I/O.

The evidence of a wrong result is a void, a failed self-test, or a step with two results. Its entry
stores a `Suspicion`, with the steps that the same fault may have spoiled. One rule takes them out
again: a result stands once no one machine has had a part in every computation that gave it.
So neither a readmit, a rewind nor any later entry proves a step.

The writer works this out, and the entry carries the outcome. So these rules can change without
changing what a stored log adds up to.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from samebits.compat.old_rechecks import with_stored_suspicions
from samebits.store.log.entries import (
    Entry,
    Readmitted,
    Redone,
    Rewound,
    RunState,
    SelfTestFailed,
)
from samebits.store.log.rules import fold
from samebits.trust.authors import authors_of, steps_of
from samebits.trust.doubts import STEPS_TO_LIFT_DOUBT, Doubt
from samebits.trust.faults import Gap, joined, machine_of, share_cores
from samebits.trust.rechecks import (
    ANY_MACHINE,
    LOGGED,
    TWO_LOADS,
    UNSETTLED,
    Agreement,
    Dispute,
    EarlierTry,
    Rechecks,
    Suspicion,
    rebuilt,
)
from samebits.trust.self_tests import FailedTest
from samebits.trust.spans import between, last_step_of, steps_in, without
from samebits.trust.suspicions import (
    after_agreement,
    not_rechecked,
    renewed,
    suspicion_of,
    suspicion_of_the_log,
    two_results,
    with_suspicions,
)
from samebits.trust.unproven import (
    open_voids,
    results_of,
    stays_in_doubt,
    suspicions,
    unproven_gaps,
)

_FAILED_A_TEST = "It has failed a self-test."


def with_rechecks(entry: Entry, state: RunState) -> Entry:
    """The entry as it is stored after `state`."""
    match entry:
        case Rewound(adopted=RunState() as adopted):
            state = all_stored(state)
            rechecks = _after_adopting(state, entry, all_stored(adopted)).rechecks
            # Evidence that only the adopted state has may be against the log's results.
            if not rechecks.suspicions and rechecks.accused == state.rechecks.accused:
                rechecks = replace(rechecks, earlier=state.rechecks.earlier)
                rechecks = _with_the_rewound_steps(rechecks, state, entry)
            return replace(entry, adopted=replace(adopted, rechecks=rechecks))
        case Rewound():
            rechecks = _after_rewind(state := all_stored(state), entry).rechecks
            return replace(entry, rechecks=_with_the_rewound_steps(rechecks, state, entry))
        case Readmitted(hostnames):
            state = _after_readmitting(all_stored(state), hostnames)
            return replace(entry, rechecks=state.rechecks)
        case SelfTestFailed(test):
            return replace(entry, rechecks=_after_failed_test(all_stored(state), test).rechecks)
        case Redone() if entry.agreed or entry.disputed:
            state = all_stored(state)
            if entry.agreed:
                state = _after_agreement(state, entry.agreed)
            if entry.disputed:
                state = _after_dispute(state, entry.disputed)
            return replace(entry, rechecks=state.rechecks)
    return entry


def _with_the_rewound_steps(rechecks: Rechecks, state: RunState, entry: Rewound) -> Rechecks:
    """Steps that are given up with no evidence against them must come out the same again."""
    rewound = between(steps_of(state, [ANY_MACHINE]), entry.step + 1, state.step)
    if rewound and not (entry.fault or _stored(state)):
        return rechecks.plus_try(EarlierTry(state.entries, rewound))
    return rechecks


def state_after(state: RunState, entry: Entry) -> RunState:
    """The state that appending `entry` would give."""
    return fold(state, with_rechecks(entry, state))


def all_stored(state: RunState) -> RunState:
    """The state with every unproven step in a stored suspicion, where it outlasts its cause."""
    return _with(with_stored_suspicions(state), suspicions(state))


def accused_authors(state: RunState, step: int) -> set[str]:
    """The hostnames that computed `step`, and that a bar points at."""
    hosts = [*state.checks.suspects, *(host for void in open_voids(state) for host in void.hosts)]
    accused = [host.hostname for host in hosts if host.confirmed]
    return {name for name in authors_of(state, step) if _is_among(name, accused)}


def _after_readmitting(state: RunState, hostnames: tuple[str, ...]) -> RunState:
    marked = []
    for each in _stored(state):
        named = {*each.suspects, *(gap.machine for gap in each.steps)}
        repaired = {name for name in named if _is_among(name, hostnames)}
        marked.append(replace(each, readmitted=tuple(sorted(repaired.union(each.readmitted)))))
    others = state.rechecks.without_doubts_about(hostnames).doubts
    of_redos = [doubt for doubt in state.rechecks.doubts if doubt.difference != _FAILED_A_TEST]
    return _with(_with_doubts(state, [*others, *_probation(of_redos, hostnames, state)]), marked)


def _probation(doubts: Iterable[Doubt], hostnames: Collection[str], state: RunState) -> list[Doubt]:
    """What is left of `doubts` for these machines. Only a redo may see that a repair has failed."""
    theirs = [doubt for doubt in doubts if doubt.names_any(hostnames)]
    names = {name for doubt in theirs for name in doubt.owed if _is_among(name, hostnames)}
    step = max((doubt.step for doubt in theirs), default=0)
    apart = (_firm_doubt(state, step, "It is on probation.", [name]) for name in sorted(names))
    return [replace(doubt, probation=True) for doubt in apart]


def _after_failed_test(state: RunState, test: FailedTest) -> RunState:
    """Unsaved steps may never be redone, so the machine's last saved one is rechecked too."""
    new = suspicion_of(state, [test.host.hostname], test.cause)
    saved = not_rechecked(last_step_of(steps_of(state, new.suspects), test.step), state)
    doubt = _firm_doubt(state, test.step, _FAILED_A_TEST, new.suspects)  # It may pass its next.
    if test.idle:  # It is accused all the same, since it may have trained this run's parent.
        state = _with(state, [*_stored(state), new])
    else:
        state = _plus(state, replace(new, steps=new.steps + saved))
    others = (
        each
        for each in state.rechecks.doubts
        if (each.difference, each.owed.keys()) != (doubt.difference, doubt.owed.keys())
    )
    return _with_doubts(state, [*others, doubt])


def _after_agreement(before: RunState, agreed: Agreement) -> RunState:
    workers = before.current.workers if before.current else ()
    agreed = replace(agreed, machines=workers, compared=max(agreed.compared, agreed.proven))
    agreed = replace(agreed, generation=before.generation)
    state = replace(before, rechecks=before.rechecks.plus_agreement(agreed))
    state = _with(state, (after_agreement(each, agreed, state) for each in _stored(state)))
    for step in sorted({each.disputed for each in _stored(state)} - {0}):
        if any(results_of(state, step).get(LOGGED, ())):
            continue
        if agreed.provisional:
            state = _with(state, (_awaiting_a_redo(each, step) for each in _stored(state)))
        else:
            state = _decided(state, step, LOGGED if step <= agreed.compared else None)
    proved = without(unproven_gaps(before), unproven_gaps(state))
    return _after_right_steps(state, between(proved, agreed.first, agreed.proven))


def _awaiting_a_redo(suspicion: Suspicion, step: int) -> Suspicion:
    if (suspicion.disputed, suspicion.difference) != (step, LOGGED):
        return suspicion
    return replace(suspicion, steps=(*suspicion.steps, Gap(step, step, ANY_MACHINE)))


def _after_right_steps(state: RunState, proved: Iterable[Gap]) -> RunState:
    """Newly proved steps count for the machines in doubt that trained or rechecked them."""
    steps = steps_in(proved)
    doubts = []
    for doubt in state.rechecks.doubts:
        since = (each for each in state.rechecks.agreements if each.generation > doubt.generation)
        rechecked = [Gap(each.first, each.proven, x) for each in since for x in each.machines]
        counts = Counter[str]()
        for stay in joined(stays_in_doubt(state, doubt) + rechecked):
            counts[stay.machine] += len(steps & steps_in([stay]))
        owed = doubt.after_right_steps(counts).owed if doubt.firm else doubt.owed
        # The fault may show only in that very step, so no doubt ends before the run has passed it.
        least = min(doubt.step - state.step, STEPS_TO_LIFT_DOUBT)
        if least > 0:
            owed = {hostname: max(owed.get(hostname, 0), least) for hostname in doubt.owed}
        doubts.append(replace(doubt, owed=owed))
    return _with_doubts(state, doubts)


def _after_dispute(state: RunState, dispute: Dispute) -> RunState:
    step, cause = dispute.step, two_results(dispute.step)
    if dispute.is_of_a_total:
        cause = f"a total of step {step} failed its check"
    elif dispute.difference == TWO_LOADS:
        cause = "a checkpoint was loaded to two digests"
        doubted = state.rechecks.doubted.union(dispute.doubted)
        answered = [x for x in state.rechecks.missed_loads if doubted.issuperset(x.hostnames)]
        state = replace(state, rechecks=state.rechecks.without_misses(answered))
    state = replace(state, rechecks=replace(state.rechecks, dispute=dispute))
    doubt = dispute.doubt_about(dispute.doubted, state.step)
    if dispute.repeated or not state.first_step < step <= state.step:
        # The log has neither result, so nothing can decide between them.
        suspects = [ANY_MACHINE] if dispute.repeated else dispute.doubted + dispute.authors
        state = _plus(state, suspicion_of(state, suspects, cause))
        return _with_doubts(state, [*state.rechecks.doubts, replace(doubt, firm=True)])
    if LOGGED not in results_of(state, step):
        authors = accused_authors(state, step) or authors_of(state, step)
        state = _plus(state, suspicion_of_the_log(state, step, authors))
    if dispute.doubted:
        redo = suspicion_of(state, dispute.doubted, cause)
        state = _plus(state, replace(redo, disputed=step, difference=dispute.difference))
    doubt = replace(doubt, alone=_is_one_machine(dispute.doubted))
    state = _with_doubts(state, [*state.rechecks.doubts, doubt])
    return _decided(state, step, dispute.difference) if dispute.confirmed else state


def _decided(state: RunState, step: int, right: str | None, barred: Iterable[str] = ()) -> RunState:
    """The state once a dispute is over. `right` is the right result's difference, if it is known.

    The machines behind every other result stay in doubt, and their steps stay unproven.
    """
    # If the log is wrong, nothing speaks against an heir that contradicted it.
    sound = {right, rebuilt(step)} if right else {right}
    doubts = [doubt for doubt in state.rechecks.doubts if doubt.firm or doubt.step != step]
    has_a_barred_author = any(_is_among(name, barred) for name in authors_of(state, step))
    is_explained = has_a_barred_author or bool(accused_authors(state, step))
    if right is not None or not is_explained:
        doubts += [
            replace(doubt, firm=True, alone=doubt.alone and right is not None)
            for doubt in state.rechecks.doubts
            if not doubt.firm and doubt.step == step and doubt.difference not in sound
        ]
    if right != LOGGED and not is_explained:
        authors = authors_of(state, step) - {ANY_MACHINE}
        text = right or f"Step {step} has had two results."
        doubts.append(_firm_doubt(state, step, text, authors))
        for repeaters in _repeaters(state, step) if right else ():
            doubt = _firm_doubt(state, step, text, repeaters)
            doubts.append(replace(doubt, alone=_is_one_machine(repeaters)))
            state = _plus(state, suspicion_of(state, repeaters - authors, two_results(step)))
    if right != LOGGED:
        state = _with(state, (_with_its_cleared_steps(each, step) for each in _stored(state)))
    left = [
        replace(each, disputed=0, difference=LOGGED) if each.disputed == step else each
        for each in _stored(state)
        if each.disputed != step or each.difference not in sound
    ]
    return _with_doubts(_with(state, left), doubts)


def _with_its_cleared_steps(suspicion: Suspicion, differed: int) -> Suspicion:
    """If its own recheck has `differed`, the spot checks may have missed the fault before too."""
    if suspicion.disputed == differed or not between(suspicion.steps, differed, differed):
        return suspicion
    return replace(suspicion, steps=joined(suspicion.steps + suspicion.cleared), cleared=())


def _repeaters(state: RunState, step: int) -> list[set[str]]:
    """The machines that gave the log's wrong result again: some authors, or else whole juries."""
    authors = authors_of(state, step) - {ANY_MACHINE}
    in_every_redo = set[str]().union(*results_of(state, step).get(LOGGED, ())) - {ANY_MACHINE}
    if in_every_redo:
        return [in_every_redo] if in_every_redo < authors else []
    return [set(x.machines) for x in state.rechecks.agreements if x.first <= step <= x.compared]


def _firm_doubt(state: RunState, step: int, text: str, hostnames: Iterable[str]) -> Doubt:
    owed = dict.fromkeys(sorted(hostnames), STEPS_TO_LIFT_DOUBT)
    return Doubt(step, text, owed, state.step, firm=True, generation=state.generation)


def _after_rewind(state: RunState, entry: Rewound) -> RunState:
    """A rewind checks nothing, so a dispute outlasts its step as evidence against both sides."""
    kept, fault, dispute = entry.step, entry.fault, state.rechecks.dispute
    barred = [host.hostname for host in fault.hosts if host.confirmed] if fault else []
    for step in sorted({each.disputed for each in _stored(state) if each.disputed > kept}):
        state = _decided(state, step, None, barred)
    doubts = [doubt for doubt in state.rechecks.doubts if not doubt.names_any(barred)]
    own = (doubt for doubt in state.rechecks.doubts if doubt.alone or doubt.probation)
    doubts += _probation(own, barred, state)
    rechecks = state.rechecks.with_doubts(replace(d, after=min(d.after, kept)) for d in doubts)
    rechecks = rechecks.with_agreements(each.through(kept) for each in rechecks.agreements)
    if dispute and dispute.step > kept:
        rechecks = replace(rechecks, dispute=None)
    state = fold(state, replace(entry, rechecks=rechecks))
    state = _with(state, (renewed(_explained(each, barred), state) for each in _stored(state)))
    if fault and fault.hosts:
        hostnames = [host.hostname for host in fault.hosts]
        return _plus(state, suspicion_of(state, hostnames, fault.cause))
    if fault and not (dispute and dispute.confirmed):  # A restored log has lost that dispute.
        return _plus(state, suspicion_of(state, [ANY_MACHINE], fault.cause))
    return state


def _explained(suspicion: Suspicion, barred: list[str]) -> Suspicion:
    """Once one of its suspects is barred, the evidence is against that machine alone."""
    culprits = tuple(name for name in suspicion.suspects if _is_among(name, barred))
    if not culprits or (suspicion.disputed and suspicion.difference == LOGGED):
        return suspicion
    steps = tuple(gap for gap in suspicion.steps if gap.machine in culprits)
    return Suspicion(suspicion.cause, culprits, steps)


def _after_adopting(state: RunState, entry: Rewound, adopted: RunState) -> RunState:
    """The state that `recover` adopts, with the evidence that the log has gained since."""
    own, found = _after_rewind(state, replace(entry, adopted=None, found=None)), entry.found
    if not found:
        return replace(adopted, rechecks=own.rechecks)
    theirs = _after_rewind(adopted, Rewound(adopted.step)).rechecks
    adopted = replace(adopted, rechecks=replace(theirs, earlier=()))  # Those were of another log.
    is_later = found.step > state.step and found.generation >= state.generation
    is_unseen = found.generation > state.outdated and found not in state.voided
    if is_later and is_unseen:  # The checkpoint knows all that the log does.
        return adopted
    ours, theirs = own.rechecks, adopted.rechecks
    doubts = (*theirs.doubts, *(doubt for doubt in ours.doubts if doubt not in theirs.doubts))
    agreements = tuple(dict.fromkeys(theirs.agreements + ours.agreements))
    accused = dict(Counter(theirs.accused) | Counter(ours.accused))
    both = replace(theirs, doubts=doubts, agreements=agreements, accused=accused)
    adopted = replace(adopted, rechecks=both)
    since = [name for name, number in ours.accused.items() if number >= found.generation]
    new = suspicion_of(adopted, since, f"a wrong result followed the save of step {found.step}")
    if since and entry.step < found.step:  # The log's steps may not be those that led to it.
        new = replace(new, steps=(*new.steps, Gap(entry.step + 1, entry.step + 1, ANY_MACHINE)))
    carried = (renewed(each, adopted) for each in _stored(own))
    return _with(adopted, [*_stored(adopted), new, *carried])


def _stored(state: RunState) -> tuple[Suspicion, ...]:
    return state.rechecks.suspicions or ()


def _with(state: RunState, stored: Iterable[Suspicion]) -> RunState:
    stored = list(stored)
    accused = state.rechecks.accused.copy()
    for each in stored:
        if not each.disputed and each.cause != UNSETTLED:
            names = each.suspects or (gap.machine for gap in each.steps if gap.machine)
            accused.update(dict.fromkeys(names, state.generation))
    rechecks = with_suspicions(state.rechecks, stored)
    return replace(state, rechecks=replace(rechecks, accused=accused))


def _plus(state: RunState, suspicion: Suspicion) -> RunState:
    """The state with new evidence, after which an earlier try may well have been wrong."""
    state = replace(state, rechecks=replace(state.rechecks, earlier=()))
    return _with(state, [*_stored(state), suspicion])


def _with_doubts(state: RunState, doubts: Iterable[Doubt]) -> RunState:
    dated = (replace(each, generation=each.generation or state.generation) for each in doubts)
    return replace(state, rechecks=state.rechecks.with_doubts(dated))


def _is_among(hostname: str, others: Iterable[str]) -> bool:
    return any(share_cores(hostname, other) for other in others)


def _is_one_machine(hostnames: Iterable[str]) -> bool:
    return len(set(map(machine_of, hostnames))) == 1
