"""What the outcome of a redo means, by the rules of `search`: what to log, and whether to go on."""

import shlex
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.juries import (
    Jury,
    Turns,
    bad_machines_needed,
    further_juries,
    juries_for_dispute,
    machines_in,
    tries_of,
    wrong_results_of,
)
from samebits.errors import Diverged
from samebits.results.record import names_other_rows
from samebits.store.log.entries import Redone, RunState
from samebits.trust.authors import authors_of, last_of_other_releases
from samebits.trust.evidence import accused_authors, state_after
from samebits.trust.rechecks import (
    ANY_MACHINE,
    LOGGED,
    Agreement,
    Dispute,
)
from samebits.trust.spans import between
from samebits.trust.unproven import (
    disputed_step,
    open_voids,
    results_of,
    stays_in_doubt,
    suspicions,
    unproven_gaps,
)

MOST_WRONG_RESULTS = 16  # that one machine may have a part in, while none of them is explained
_NO_WITNESS = "These hosts can't tell which result is wrong."
_SEVERAL_RESULTS = (
    "These hosts have redone it with several results, so one of them computes wrongly, in a way"
    " that no spot check has found."
)
_NO_SUSPECT = "That means bad hardware or a bug, and no host is known to be bad."


class Ruling(NamedTuple):
    """What to log of a redo. With a `failure` the job ends, and logs which step `differed`."""

    entry: Redone
    failure: m.Failure | None = None
    differed: int = 0


def judge(
    state: RunState, agreement: Agreement | None, redo: Dispute, present: Jury, turns: Turns
) -> Ruling:
    """Rules on a `redo` that has a difference from the log at its step, or has agreed up to it.

    `agreement` has the steps that a recheck found equal. Training's redo gives none.
    """
    if redo.step > state.step:
        return _against_an_earlier_try(state, redo, present)
    entry = Redone(agreed=agreement)
    # A jury is heard again only if the job fits on no smaller one.
    is_new = machines_in(redo.hostnames) not in tries_of(state, redo.step).get(redo.difference, ())
    to_hear = present if is_new else Jury()
    if redo.difference:
        redo = with_parties(redo, state)
        entry = replace(entry, disputed=redo)
    elif agreement and disputed_step(state) == redo.step:
        provisional = Redone(agreed=replace(agreement, provisional=True))
        if _is_still_open(state_after(state, provisional), redo, to_hear):
            entry = provisional
    after = state_after(state, entry)
    if disputed_step(after) != redo.step:
        return Ruling(entry)
    counts = wrong_results_of(after)
    if redo.difference and max(counts[machine] for machine in present) >= MOST_WRONG_RESULTS:
        return _stop(after, entry, _SEVERAL_RESULTS)
    if further_juries(after, redo.step, redo.difference, to_hear):
        return Ruling(entry)
    is_finite = redo.difference != not_finite(redo.step)
    is_confirmed = redo.difference and _is_confirmed(after, redo)
    is_unexplained = is_confirmed or (redo.difference and not counts)
    if is_finite and is_unexplained and not _may_void(state, redo):
        return _stop(after, entry, _NO_SUSPECT)
    if is_confirmed:
        # Different faults can all make a step not finite, so those redos confirm nothing.
        if is_finite:
            return Ruling(replace(entry, disputed=replace(redo, confirmed=True)))
    elif juries_for_dispute(after, redo.step, present, turns):
        return Ruling(entry)
    return _stop(after, entry, _SEVERAL_RESULTS if len(present) > 1 else _NO_WITNESS)


def with_parties(redo: Dispute, state: RunState) -> Dispute:
    """A redo that differed from the log, with the machines that answer for each result."""
    authors = () if accused_authors(state, redo.step) else authors_of(state, redo.step)
    named = tuple(sorted(name for name in authors if name != ANY_MACHINE))
    return replace(redo, doubted=redo.hostnames, authors=named)


def _against_an_earlier_try(state: RunState, redo: Dispute, present: Jury) -> Ruling:
    """The log commits neither result, so the machines behind both are in doubt."""
    step, tries = redo.step, state.rechecks.earlier
    authors = {gap.machine for each in tries for gap in between(each.authors, step, step)}
    text = f"Step {step} has another result than before it was rewound, with the same spec."
    if any(each.last == step and not each.finite for each in tries):
        text = f"Step {step} is finite, but was not at an earlier try."
    doubted = tuple(sorted(authors.union(redo.hostnames) - {ANY_MACHINE}))
    redo = replace(redo, difference=text, doubted=doubted, authors=tuple(sorted(authors)))
    if len(present) > 1:
        return Ruling(Redone(disputed=redo))
    text += (
        " That means bad hardware or changed data. Go on with two machines or more."
        f" If you trust this one, run `samebits readmit RUN {shlex.join(redo.hostnames)}`."
    )
    return Ruling(Redone(disputed=redo), m.Failure(text, Diverged.exit_code))


def _is_confirmed(state: RunState, redo: Dispute) -> bool:
    """Whether no one machine had a part in every redo with this one's result.

    If it would take two bad machines to explain the other redos, no two may have had.
    A machine that is in doubt for a wrong result of its very own is no witness against the log.
    """
    tries = tries_of(state, redo.step)
    doubts = (doubt for doubt in state.rechecks.doubts if doubt.firm and doubt.alone)
    erring = machines_in(hostname for doubt in doubts for hostname in doubt.owed)
    alike = [jury for jury in tries.pop(redo.difference) if not jury & erring]
    others = [jury for juries in tries.values() for jury in juries]
    against = max(bad_machines_needed(tries[LOGGED]), min(bad_machines_needed(others), 2))
    return bad_machines_needed(alike) > against


def _is_still_open(state: RunState, redo: Dispute, present: Jury) -> bool:
    """Whether two machines that err alike may be behind the log's result, which `redo` gave."""
    tries = tries_of(state, redo.step)
    tries.pop(not_finite(redo.step), None)
    logged = bad_machines_needed(tries.pop(LOGGED))
    is_a_tie = logged == 2 and any(bad_machines_needed(each) >= 2 for each in tries.values())
    return is_a_tie or bool(further_juries(state, redo.step, LOGGED, present))


def _may_void(state: RunState, redo: Dispute) -> bool:
    """With no suspect, it takes spot checks, and that only the machines can have differed.

    Every read of this release is checked against the spec, or else has its hash in the record.
    """
    if _suspected_machines(state) or state.self_tests.failed:
        return True
    # A suspicion with no suspects has the steps that were trained in doubt.
    in_doubt = [gap for each in suspicions(state) if not each.suspects for gap in each.steps]
    in_doubt += [stay for doubt in state.rechecks.doubts for stay in stays_in_doubt(state, doubt)]
    if between(in_doubt, redo.step, redo.step):
        return True
    is_same_release = redo.step > last_of_other_releases(state)
    return state.checks.passed > 0 and is_same_release and not names_other_rows(redo.difference)


def _stop(state: RunState, entry: Redone, why: str) -> Ruling:
    """Ends the job, since its hosts can't tell which result is wrong. `state` has the `entry`."""
    step = disputed_step(state)
    differences = list(filter(None, results_of(state, step)))
    difference = differences[-1] if differences else f"Step {step} has had two results."
    differed = _shown_to_the_checks(state, step)
    (first, _), *_ = state.checks.after_difference(differed).unchecked(state.first_step, step)
    text = (
        f"{difference} {why} Any step from {first} on may be wrong. Run `samebits replay RUN"
        f" --from {first} --to {step}` on a machine that you trust, and `samebits rewind` to"
        " the step before the first that differs. If none does, go on with other machines."
    )
    if why != _NO_SUSPECT:
        text += " Or leave it to a job with two machines that have had no part in that step."
    return Ruling(entry, m.Failure(text, Diverged.exit_code), differed)


def not_finite(step: int) -> str:
    return f"Step {step} was redone and is not finite, but the log has a finite result."


def describe(entry: Redone, state: RunState) -> str:
    """What to tell the user of a ruling that lets the job go on. `state` has its `entry`."""
    if dispute := entry.disputed:
        if dispute.confirmed:
            return f"Step {dispute.step} has differed in the same way on other machines."
        if dispute.is_of_a_total:
            host = dispute.places[0][0]
            return f"{dispute.difference} That owner, host {host}, is in doubt."
        if not disputed_step(state):
            return f"{dispute.difference} The machines behind both results are in doubt."
        return f"{dispute.difference} Nothing is committed until it is known which is wrong."
    if entry.agreed and between(unproven_gaps(state), entry.agreed.first, entry.agreed.last):
        return "That recheck found no difference, but it takes another to prove those steps."
    if entry.agreed and entry.agreed.compared < entry.agreed.last:
        return f"The log has lost its result for step {entry.agreed.last}, so it is trained anew."
    return "The rechecked steps agree with the log."


def _shown_to_the_checks(state: RunState, step: int) -> int:
    """The step that the ending names. After a void it is a cleared one, which unclears all."""
    if not open_voids(state):
        return step
    spans = state.checks.unchecked(0, step)
    return next((first - 1 for first, last in spans if last == step), step)


def _suspected_machines(state: RunState) -> set[str]:
    return {machine for void in open_voids(state) for machine in void.machines}
