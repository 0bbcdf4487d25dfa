"""The search for wrong steps among the committed ones. Hosts and `reference` both follow it.

No generation begins to train while the log has unproven steps. `next_recheck` says which to compute
again, `juries` on which machines, and `judge` what the outcome means. Each outcome is logged, so
the search lasts through changes of leader, restarts, amendments and rewinds. The simulator checks
its rules:

1. No step is committed on top of one that a barred host spoiled, if it spoiled all from there on.
2. A step is proven only once a recheck without each of its suspects has given the log's result.
3. A step is voided for a difference only once redos with no machine in common have given the same
   other result. With no suspect at all, they must also have had the logged step's release and
   rows. Among four machines or more, no two may decide a dispute against the others.
4. If nothing can decide, the job ends and voids nothing. After a void, no step then stays cleared.
5. A wrong result that names no machine leaves all that had a part in it in doubt (`store.doubts`).
   None of them trains alone, and their new steps are unproven until a recheck has agreed.
6. It ends: no jury redoes a disputed step twice, and no machine may keep causing disputes.
"""

import shlex
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.juries import (
    Jury,
    Turns,
    bad_machines_needed,
    further_juries,
    juries_for_dispute,
    juries_for_steps,
    machines_in,
    suspects_for,
    tries_of,
    wrong_results_of,
)
from samebits.compat.old_rechecks import ended_by_a_self_test
from samebits.data.arrays import ONLY_SAMPLED
from samebits.errors import Diverged
from samebits.results.non_finite import names_bad_data
from samebits.results.record import StepRecord, names_other_rows, redo_difference
from samebits.store.log.entries import Amended, Checkpoint, Redone, RunState, Unproven
from samebits.text import first_few, step_range
from samebits.trust.authors import authors_of, last_of_other_releases
from samebits.trust.evidence import accused_authors, all_stored, state_after
from samebits.trust.faults import Gap, machine_of
from samebits.trust.rechecks import (
    ANY_MACHINE,
    LOGGED,
    Agreement,
    Dispute,
    EarlierTry,
    Suspicion,
    rebuilt,
)
from samebits.trust.spans import between, steps_in, without
from samebits.trust.suspicions import not_rechecked, with_suspicions
from samebits.trust.unproven import (
    ADVICE_TO_VOUCH,
    cause_of_doubt,
    disputed_step,
    open_voids,
    results_of,
    stays_in_doubt,
    suspected_hostnames,
    suspicions,
    unproven_gaps,
    urgent_gaps,
)

MOST_WRONG_RESULTS = 16  # that one machine may have a part in, while none of them is explained
STEPS_BEFORE_A_CHANGED_ROW = 100  # that are rechecked. A wrong one sends the search further back.

_NO_WITNESS = "These hosts can't tell which result is wrong."
_SEVERAL_RESULTS = (
    "These hosts have redone it with several results, so one of them computes wrongly, in a way"
    " that no spot check has found."
)
_NO_SUSPECT = "That means bad hardware or a bug, and no host is known to be bad."


class Recheck(NamedTuple):
    """The steps after `checkpoint` up to `last`, which all had the spec of these `amendments`.

    `first` is the earliest unproven one. `obstacle` says why it can't be done, if it can't.
    """

    checkpoint: Checkpoint | None
    first: int
    last: int
    amendments: tuple[Amended, ...]
    cause: str
    obstacle: str = ""

    @property
    def start(self) -> int:
        return self.checkpoint.step if self.checkpoint else 0

    @property
    def steps(self) -> Gap:
        return Gap(self.first, self.last)

    def may_lack_its_data(self, state: RunState) -> bool:
        """Whether its spec is an old one. Data that the run needs no more may be gone."""
        return self.amendments != state.amendments_through(state.step)

    def can_wait(self, state: RunState) -> bool:
        """Whether a job with no jury may train on: readmitted machines have repeated the steps."""
        return not (disputed_step(state) or between(urgent_gaps(state), self.first, self.last))

    def juries(self, hostnames: Iterable[str], state: RunState, turns: Turns) -> list[Jury]:
        """The machines that could compute it, the best first. Raises `Diverged` if none could."""
        present = machines_in(hostnames)
        if disputed_step(state):
            juries = juries_for_dispute(state, self.last, present, turns)
        else:
            juries = juries_for_steps(state, self.start + 1, self.last, present)
        if not juries:
            raise Diverged(self.lack_of_a_jury(present, state))
        return juries

    def lack_of_a_jury(self, present: Jury, state: RunState) -> str:
        """What to tell the user of these machines, if they can't do the recheck."""
        suspects = sorted(present.intersection(suspects_for(state, self.start + 1, self.last)))
        why = "These machines have redone it already"
        if suspects:
            why = f"{first_few(suspects, 3)} computed some of those steps and may repeat an error"
        text = (
            f"It takes another machine {self.cause}. {why}, so the run stays unproven. Start the"
            " job on other machines, or add enough of them to hold it."
        )
        if self.can_wait(state):
            return text
        if not disputed_step(state):
            text += "".join(_advice_to_readmit(machine, state) for machine in suspects[:3])
        if any(each.dropped for each in suspicions(state)):
            text += ADVICE_TO_VOUCH
        if state.latest:
            text += (
                " To go on here from weights that may be wrong, run `samebits fork"
                f" RUN/{state.latest.folder} CONFIG --run NEW`, and train NEW."
            )
        return text

    def put_off(self, reason: str, state: RunState) -> tuple[Gap, str]:
        """The steps that this job leaves unproven, and a notice. A disputed one ends the job."""
        text = f"It was not possible {self.cause}: {reason}"
        if disputed_step(state):
            raise Diverged(text)
        return self.steps, f"{text} The next start tries again."


def require_a_judge(hostnames: Collection[str], state: RunState) -> None:
    """Raises `Diverged` if these hosts would train on one machine, which a redo has put in doubt.

    It may be wrong on every core, and so pass its own spot checks.
    """
    machine, *others = machines_in(hostnames)
    for doubt in state.rechecks.doubts:
        if not (others or doubt.probation) and machine in machines_in(doubt.owed):
            raise Diverged(
                f"{machine} may not train alone, since it had a part in a wrong result."
                f" {doubt.difference} Start the job on another machine, or on this one and another"
                f" together.{_advice_to_readmit(machine, state)}"
            )


def _advice_to_readmit(machine: str, state: RunState) -> str:
    names = shlex.join(sorted(x for x in suspected_hostnames(state) if machine_of(x) == machine))
    return f" If {machine} is repaired, run `samebits readmit RUN {names}`." if names else ""


def evidence_in_the_ending(state: RunState) -> Unproven | None:
    """The entry for evidence that an old release put only in an ending, which a start drops."""
    is_in_the_ending = state.ended and (disputed_step(state) or ended_by_a_self_test(state))
    if state.rechecks.suspicions is None and is_in_the_ending:
        return Unproven(all_stored(state).rechecks)
    return None


def next_recheck(
    state: RunState,
    damaged: Collection[Checkpoint],
    put_off: Collection[Gap] = (),
    mended: Iterable[Checkpoint] = (),
) -> Recheck | None:
    """The recheck of the disputed step, or else of the earliest unproven ones.

    It may start from a checkpoint that was set aside as damaged, and may have been `mended`.
    """
    gaps = without(urgent_gaps(state), put_off) or without(unproven_gaps(state), put_off)
    if disputed := disputed_step(state):
        gaps = (Gap(disputed, disputed),)
    if not gaps:
        return None
    steps = steps_in(_rest_of_a_pass(state, gaps, damaged) or gaps)
    first = min(steps)
    starts: dict[int, Checkpoint | None] = {} if state.origin else {0: None}
    # Logged sums would skip the very steps to check. Only an amendment may have no other start.
    saved = (state.rechecked, *mended, *state.boundaries, *state.full_checkpoints)
    starts |= {c.step: c for c in saved if c and c not in damaged}
    amendments = state.amendments_before(first)
    usable = [s for s in starts if s < first and state.amendments_through(s) == amendments]
    start = max(usable, default=first - 1)
    last = min(state.boundary(start) or state.step, state.step)
    # It ends where the next unproven step is nearer to another of the run's checkpoints.
    ends = {c.step for c in saved[1:] if c and c not in damaged}
    last = min([last, *(s for s in ends if s >= first and (s not in steps or not usable))])
    last = max(step for step in steps if step <= last)
    cause = f"to recheck {step_range(start + 1, last)}, as {cause_of_doubt(state, first)}"
    obstacle = "" if usable else "No checkpoint before them is whole."
    return Recheck(starts.get(start), first, last, amendments, cause, obstacle)


def _rest_of_a_pass(
    state: RunState, gaps: Collection[Gap], damaged: Collection[Checkpoint]
) -> list[Gap]:
    """The steps of the machines that were sitting out when a recheck saved its progress.

    They come first. A pass for the other suspects would begin further back, and replace that save.
    """
    if not state.rechecked or state.rechecked in damaged:
        return []
    waiting = {gap.machine for gap in between(gaps, 0, state.rechecked.step)}
    return [gap for gap in gaps if gap.machine not in waiting]


class Comparison:
    """Compares the steps of one redo from `start` with the `logged` ones, in order.

    A step whose record was lost is compared with its checkpoint, if the run keeps one.
    """

    def __init__(self, start: int, logged: Mapping[int, StepRecord], state: RunState) -> None:
        self.agreement = Agreement(start + 1, start)
        self._logged = logged
        self._saved = {checkpoint.step: checkpoint.digest for checkpoint in state.checkpoints}

    def add(self, record: StepRecord) -> str | None:
        """Returns how the step differs, if it does."""
        logged = self._logged.get(record.step)
        if not logged and record.step in self._saved:
            logged = replace(record, digest=self._saved[record.step])
        if logged and (difference := redo_difference(record, logged)):
            return difference
        self.agreement = replace(self.agreement, last=record.step)
        if logged:
            proven = self.agreement.proven if record.skipped else record.step
            self.agreement = replace(self.agreement, compared=record.step, proven=proven)
        return None

    def progress(self, saved: Checkpoint) -> Redone:
        """The entry for a save of the redo. Only a state that has the log's digest may be kept."""
        agreed = self.agreement.through(min(saved.step, self.agreement.compared))
        return Redone(rechecked=saved if agreed.last == saved.step else None, agreed=agreed)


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


def not_finite_try(
    state: RunState, step: int, text: str, hostnames: Iterable[str]
) -> Unproven | None:
    """The entry that records that a new step was not finite, unless the log knows.

    There is none if the failure's `text` names a row as the cause, since the user may mend that.
    """
    is_known = any(each.last == step and not each.finite for each in state.rechecks.earlier)
    if step <= state.step or is_known or names_bad_data(text):
        return None
    earlier = EarlierTry(state.entries, tuple(Gap(step, step, x) for x in hostnames), finite=False)
    return Unproven(all_stored(state).rechecks.plus_try(earlier))


def missed_hash(state: RunState, pongs: Iterable[m.Pong]) -> Redone | None:
    """The entry that disputes a step of the live fleet, if an heir has rebuilt other bits for it.

    To replace the heir would leave the step standing, though an earlier owner may be the wrong one.
    """
    fleet = state.current.fleet if state.live and state.current else 0
    for pong in pongs if fleet and not disputed_step(state) else ():
        host, trouble = pong.host, pong.trouble
        if not (trouble and trouble.missed_hash and trouble.generation >= (fleet or 0)):
            continue
        if state.first_step < trouble.step <= state.step:
            redo = Dispute(trouble.step, rebuilt(trouble.step), ((host.name, host.hostname),))
            return Redone(disputed=with_parties(redo, state))
    return None


def changed_rows(state: RunState, failures: Iterable[str]) -> Unproven | None:
    """The entry that leaves the last steps unproven, if a host has found a sampled row changed.

    Only its data was wrong, so any machine may recheck them.
    """
    if not any(ONLY_SAMPLED in text for text in failures):
        return None
    first = max(state.first_step, state.step - STEPS_BEFORE_A_CHANGED_ROW) + 1
    steps = without(not_rechecked([Gap(first, state.step)], state), unproven_gaps(state))
    rechecks, new = all_stored(state).rechecks, Suspicion("a host's rows had changed", (), steps)
    rechecks = with_suspicions(rechecks, [*(rechecks.suspicions or ()), new])
    return Unproven(rechecks) if steps else None


def _is_confirmed(state: RunState, redo: Dispute) -> bool:
    """Whether no one machine had a part in every redo with this one's result.

    If it would take two bad machines to explain the other redos, no two may have had.
    """
    tries = tries_of(state, redo.step)
    alike = tries.pop(redo.difference)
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
