"""The search for wrong steps among the committed ones. Hosts and `reference` both follow it.

No generation begins to train while the log has unproven steps. `next_recheck` says which to compute
again, `juries` on which machines, and `rulings` what the outcome means. Each one is logged, so
the search lasts through changes of leader, restarts, amendments and rewinds. The simulator checks
its rules:

1. No step is committed on top of one that a barred host spoiled, if it spoiled all from there on.
2. A step is proven only once a recheck without each of its suspects has given the log's result.
3. A step is voided for a difference only once redos with no machine in common have given the same
   other result. With no suspect at all, they must also have had the logged step's release and
   rows. Among four machines or more, no two may decide a dispute against the others.
   A machine that is in doubt for a wrong result of its own doesn't count towards a void.
4. If nothing can decide, the job ends and voids nothing. After a void, no step then stays cleared.
5. A wrong result that names no machine leaves all that had a part in it in doubt (`trust.doubts`).
   None of them trains alone, and their new steps are unproven until a recheck has agreed.
6. It ends: no jury redoes a disputed step twice, and no machine may keep causing disputes.
"""

import shlex
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol.juries import (
    Jury,
    Turns,
    juries_for_dispute,
    juries_for_steps,
    machines_in,
    suspects_for,
)
from samebits.errors import Diverged
from samebits.results.record import StepRecord, redo_difference
from samebits.store.log.entries import Amended, Redone, RunState
from samebits.store.log.parts import Checkpoint
from samebits.text import first_few, step_range
from samebits.trust.faults import Gap, machine_of
from samebits.trust.rechecks import Agreement
from samebits.trust.spans import between, steps_in, without
from samebits.trust.unproven import (
    ADVICE_TO_VOUCH,
    cause_of_doubt,
    disputed_step,
    suspected_hostnames,
    suspicions,
    unproven_gaps,
    urgent_gaps,
)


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
    # Logged sums would skip the very steps to check. Only an amendment or a replay's origin may
    # have no other start.
    origin = (c for c in state.checkpoints if c == state.origin)
    saved = (state.rechecked, *mended, *origin, *state.boundaries, *state.full_checkpoints)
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
