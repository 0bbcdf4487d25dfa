"""The search for wrong steps among the committed ones. Hosts and `reference` both follow it.

No generation begins to train while the log has unproven steps. `next_recheck` says which to compute
again, and `judge` what a difference means. Each outcome is logged, so the search lasts through
changes of leader, restarts, amendments and rewinds. The simulator checks its rules:

1. No step is committed on top of one that a barred host spoiled, if it spoiled all from there on.
2. A step is voided for a difference only once two redos have given the same other result, with
   every host in another place. A bad core then errs on other values, so neither redo had one. It
   takes two machines, not all of them suspects, since one alone may be wrong on every core.
   With no suspect at all, the data or code may have changed, so only the latest steps can go.
3. If nothing can decide, the job ends and voids nothing. After a void, no step then stays cleared.
4. A recheck proves a step only if it ran on no machine that is suspected for that step, since a
   machine that errs alike on every try agrees with itself. With a suspect it takes two rechecks,
   with every machine in another place, as in rule 2. So a suspect never rechecks alone.
5. A wrong result that names no machine leaves all that had a part in it in doubt (`store.doubts`).
   None of them trains alone, and their new steps are unproven until a recheck has agreed.
6. It ends: each recheck, or pair of them, proves steps, voids steps, or brings the end nearer.
"""

import shlex
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.errors import Diverged
from samebits.results.record import StepRecord, redo_difference
from samebits.store.entries import Amended, Checkpoint, Retired, RunState
from samebits.store.faults import machine_of
from samebits.store.rechecks import Agreement, Dispute
from samebits.store.unproven import (
    cause_of_doubt,
    disputed_step,
    first_unproven,
    open_voids,
    suspected_for,
    trained_in_doubt,
    unaccused_authors,
    unproven_steps,
)
from samebits.text import first_few, step_range

MOST_FLIPS = 1  # One wrong redo may be a passing error. After that, a host is taken to be bad.

_NO_WITNESS = "These hosts can't tell which result is wrong."
_SEVERAL_RESULTS = (
    "The same hosts have redone it with several results, so one of them computes wrongly, in a way"
    " that no spot check has found."
)
_NO_SUSPECT = "That means bad hardware or a bug, and no host is known to be bad."


class Recheck(NamedTuple):
    """The steps after `checkpoint` up to `last`, which all had the spec of these `amendments`.

    `obstacle` says why it can't be done, if it can't.
    """

    checkpoint: Checkpoint | None
    last: int
    amendments: tuple[Amended, ...]
    cause: str
    obstacle: str = ""

    @property
    def start(self) -> int:
        return self.checkpoint.step if self.checkpoint else 0

    def may_lack_its_data(self, state: RunState) -> bool:
        """Whether its spec is an old one. Data that the run needs no more may be gone."""
        return self.amendments != state.amendments_through(state.step)

    def suspects_among(self, hostnames: Iterable[str], state: RunState) -> set[str]:
        """The machines of these hosts that are suspected for any of its steps."""
        return suspected_for(state, self.start + 1, self.last) & set(map(machine_of, hostnames))

    def require_another_machine(self, hostnames: Collection[str], state: RunState) -> None:
        """Raises `Diverged` if these hosts are all on one machine, which is suspected."""
        machine, *others = set(map(machine_of, hostnames))
        if others or not self.suspects_among(hostnames, state):
            return
        if len(hostnames) > 1 and _only_its_cores_differed(machine, state):
            return
        text = (
            f"It takes another machine {self.cause}. {machine} computed some of those steps and"
            " may repeat its own error, so the run stays unproven. Start the job on another"
            " machine, or on this one and another together."
        )
        if not state.rechecks.dispute:
            text += _advice_to_readmit(machine, state)
        if state.latest:
            text += (
                " To go on here from weights that may be wrong, run `samebits fork"
                f" RUN/{state.latest.folder} CONFIG --run NEW`, and train NEW."
            )
        raise Diverged(text)

    def given_up(self, reason: str, state: RunState) -> tuple[Retired | None, str]:
        """The entry that lets training go on unproven, unless a step is disputed, and a notice."""
        began = self.amendments[-1].after or 0 if self.amendments else 0
        first = first_unproven(state) or 0
        entry = Retired((), agreed=Agreement(began + 1, self.last, given_up=first))
        text = f"It was not possible {self.cause}: {reason}"
        return None if disputed_step(state) else entry, text


def require_a_judge(hostnames: Collection[str], state: RunState) -> None:
    """Raises `Diverged` if these hosts would train on one machine, which a redo has put in doubt.

    It may be wrong on every core, and so pass its own spot checks.
    """
    machine, *others = set(map(machine_of, hostnames))
    for doubt in state.rechecks.doubts:
        if not others and machine in map(machine_of, doubt.owed):
            raise Diverged(
                f"{machine} may not train alone, since it had a part in a wrong result."
                f" {doubt.difference} Start the job on another machine, or on this one and another"
                f" together.{_advice_to_readmit(machine, state)}"
            )


def _advice_to_readmit(machine: str, state: RunState) -> str:
    accused = state.rechecks.doubted | {host.hostname for host in state.checks.suspects}
    names = shlex.join(sorted(name for name in accused if machine_of(name) == machine))
    return f" If {machine} is repaired, run `samebits readmit RUN {names}`." if names else ""


def _only_its_cores_differed(machine: str, state: RunState) -> bool:
    """Whether all the evidence is that this machine's hosts differed, with no verdict.

    They then don't err alike, so they can check each other by changing places.
    """
    doubted = {host for host in state.checks.suspects if machine_of(host.hostname) == machine}
    voids = open_voids(state) + [v for v in state.checks.faults if doubted.intersection(v.hosts)]
    is_barred = any(host.confirmed for void in voids for host in void.hosts)
    is_doubted = state.rechecks.dispute or machine in map(machine_of, state.rechecks.doubted)
    return not (is_barred or is_doubted) and all(void.machines == {machine} for void in voids)


def unlogged_dispute(state: RunState) -> Retired | None:
    """The entry for a dispute that an old release put only in an ending, which a start drops."""
    step = disputed_step(state)
    if not step or state.rechecks.dispute:
        return None
    return Retired((), disputed=Dispute(step, f"Step {step} has had two results.", ()))


def next_recheck(state: RunState, damaged: Collection[Checkpoint]) -> Recheck | None:
    """The recheck of the disputed step, or else of the earliest unproven ones."""
    disputed = disputed_step(state)
    steps = {disputed} if disputed else unproven_steps(state)
    if not steps:
        return None
    first = min(steps)
    starts: dict[int, Checkpoint | None] = {} if state.origin else {0: None}
    # Logged sums would skip the very steps to check. Only an amendment may have no other start.
    saved = (state.rechecked, *state.boundaries, *state.full_checkpoints)
    starts |= {c.step: c for c in saved if c and c not in damaged}
    amendments = state.amendments_before(first)
    usable = [s for s in starts if s < first and state.amendments_through(s) == amendments]
    start = max(usable, default=first - 1)
    last = min(state.boundary(start) or state.step, state.step)
    # It ends where the next unproven step is nearer to another of the run's checkpoints.
    # A recheck's own save doesn't count, since a second pass must cover the same steps.
    ends = {c.step for c in saved[1:] if c and c not in damaged}
    last = min([last, *(s for s in ends if s >= first and s not in steps)])
    last = max(step for step in steps if step <= last)
    cause = f"to recheck {step_range(start + 1, last)}, as {cause_of_doubt(state)}"
    obstacle = "" if usable else "No checkpoint before them is whole."
    return Recheck(starts.get(start), last, amendments, cause, obstacle)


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
        proven = record.step if logged and not record.skipped else self.agreement.proven
        self.agreement = replace(self.agreement, last=record.step, proven=proven)
        return None


class Ruling(NamedTuple):
    """What to log of a redo. With a `failure` the job ends, and logs which step `differed`.

    With no `entry`, a suspect has agreed with the log, which shows nothing yet.
    """

    entry: Retired | None
    failure: m.Failure | None = None
    differed: int = 0


def judge(
    state: RunState,
    agreement: Agreement | None,
    redo: Dispute,
    can_call_a_witness: bool = False,
    previous: Dispute | None = None,
) -> Ruling:
    """Rules on a `redo` that has differed from the log at its step, or has agreed up to it.

    `agreement` has the steps that a recheck found equal. Training's redo gives none.
    `previous` is the last redo of the same steps, which the log may lack.
    """
    before = state.rechecks.dispute if disputed_step(state) else None
    if agreement and not is_proof(state, agreement, redo, previous or before):
        agreement = None
    agreed = Ruling(Retired((), agreed=agreement) if agreement else None)
    if redo.agreed and not (before and before.hosts == redo.hosts):
        return agreed
    if before:
        redo = _after(before, redo)
    if redo.agreed and redo.confirmed:
        return agreed
    has_witness = has_a_witness(state, redo.hostnames)
    redo = replace(redo, confirmed=redo.confirmed and has_witness)
    if not (redo.agreed or _may_void(state, redo.step)):
        return stop(state, redo, agreement, _NO_SUSPECT)
    if redo.flips > MOST_FLIPS:
        return stop(state, redo, agreement, _SEVERAL_RESULTS)
    if not (has_witness or can_call_a_witness or redo.agreed):
        return stop(state, redo, agreement)
    return Ruling(dispute_entry(state, redo, agreement))


def dispute_entry(state: RunState, redo: Dispute, agreement: Agreement | None = None) -> Retired:
    """The entry for a redo of a disputed step. It names the machines behind both results."""
    doubted = () if redo.agreed else redo.hostnames
    redo = replace(redo, doubted=doubted, authors=unaccused_authors(state, redo.step))
    return Retired((), agreed=agreement, disputed=redo)


def is_proof(
    state: RunState, agreement: Agreement, redo: Dispute, previous: Dispute | None
) -> bool:
    """Whether `redo` ran on no suspect, or has agreed a second time with all in other places."""
    suspects = suspected_for(state, agreement.first, agreement.last)
    if suspects.isdisjoint(map(machine_of, redo.hostnames)):
        return True
    if not (previous and previous.agreed and redo.agreed):
        return False
    return all_have_moved(previous, redo)


def _may_void(state: RunState, step: int) -> bool:
    """With no suspect, it takes spot checks, and steps that are unsaved or still await them."""
    if _suspected_machines(state) or state.self_tests.failed:
        return True
    if any(
        doubt.firm and step in trained_in_doubt(state, doubt) for doubt in state.rechecks.doubts
    ):
        return True
    is_latest = state.checks.awaiting_sweep(step - 1, state.step) == ((step, state.step),)
    return state.checks.passed > 0 and (is_latest or step > state.saved)


def _after(before: Dispute, redo: Dispute) -> Dispute:
    """The dispute, once `redo` has followed the redo `before`."""
    if redo.agreed:
        redo = replace(redo, difference=before.difference)
    is_same = (redo.agreed, redo.difference) == (before.agreed, before.difference)
    flips = before.flips + (not is_same) if before.hosts == redo.hosts else 0
    return replace(redo, flips=flips, confirmed=is_same and all_have_moved(before, redo))


def all_have_moved(before: Dispute, redo: Dispute) -> bool:
    """Whether no host or machine had the same part of the work in both, unless it had all."""
    earlier, later = _parts(before), _parts(redo)
    return not any(
        places == earlier[name] and len(places) < len(redo.places) for name, places in later.items()
    )


def _parts(redo: Dispute) -> dict[str, set[int]]:
    """The places of each host, by its name, by its hostname, and by its machine."""
    parts = defaultdict(set)
    for place, (name, hostname) in enumerate(redo.places):
        for key in name, hostname, machine_of(hostname):
            parts[key].add(place)
    return parts


def has_a_witness(state: RunState, hostnames: Iterable[str]) -> bool:
    """Whether these hosts are on two machines or more, of which one is no suspect of a void."""
    machines = set(map(machine_of, hostnames))
    return len(machines) > 1 and not machines <= _suspected_machines(state)


def stop(
    state: RunState, redo: Dispute, agreement: Agreement | None = None, why: str = _NO_WITNESS
) -> Ruling:
    """Ends the job, since its hosts can't tell which result is wrong."""
    differed = _shown_to_the_checks(state, redo.step)
    (first, _), *_ = state.checks.after_difference(differed).unchecked(state.first_step, redo.step)
    text = (
        f"{redo.difference} {why} Any step from {first} on may be wrong. Run `samebits replay RUN"
        f" --from {first} --to {redo.step}` on a machine that you trust, and `samebits rewind` to"
        " the step before the first that differs. If none does, go on with other machines."
    )
    if suspects := first_few(sorted(_suspected_machines(state)), 3):
        text += (
            " Or leave it to three hosts on two machines or more, one of them other than"
            f" {suspects}, and give `join` --min-hosts 3."
        )
    entry = dispute_entry(state, replace(redo, confirmed=False), agreement)
    return Ruling(entry, m.Failure(text, Diverged.exit_code), differed)


def not_finite(step: int) -> str:
    return f"Step {step} was redone and is not finite, but the log has a finite result."


def describe(entry: Retired | None) -> str:
    """What to tell the user of a ruling that lets the job go on."""
    if not entry:
        return "A suspect took part in that recheck, so the hosts repeat it in other places."
    if not entry.disputed:
        return "The rechecked steps agree with the log."
    if entry.disputed.confirmed:
        return f"Step {entry.disputed.step} has differed in the same way again."
    return f"{entry.disputed.difference} Nothing is committed until it is known which is wrong."


def _shown_to_the_checks(state: RunState, step: int) -> int:
    """The step that the ending names. After a void it is a cleared one, which unclears all."""
    if not open_voids(state):
        return step
    spans = state.checks.unchecked(0, step)
    return next((first - 1 for first, last in spans if last == step), step)


def _suspected_machines(state: RunState) -> set[str]:
    return {machine for void in open_voids(state) for machine in void.machines}
