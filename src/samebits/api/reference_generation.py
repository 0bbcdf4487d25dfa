"""One generation of the reference trainer: it resumes, rechecks, trains, commits and saves."""

import socket
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from samebits.api.reference_stop import StopRequest
from samebits.api.training import OnEvent
from samebits.arithmetic import kernels, selftest
from samebits.cluster import events
from samebits.cluster.protocol import new_evidence, rulings, search, self_tests, wrong_hosts
from samebits.cluster.protocol.juries import Turns, juries_for_steps, machines_in
from samebits.cluster.protocol.terms import (
    amended_settings,
    not_default,
    unamended_values,
    with_given,
)
from samebits.compat.old_endings import evidence_in_the_ending
from samebits.config import Checkpoints, Settings
from samebits.data.feed import Signalled
from samebits.errors import Damaged, Diverged, NonFinite, Refused
from samebits.graph.blocks import blocks_of
from samebits.job import Job
from samebits.job.amended import change_for, held_out_record
from samebits.job.feeding import with_fed_rows
from samebits.reference.feeding import rows_provider
from samebits.reference.trainer import Reference
from samebits.results.record import StepRecord, redo_difference
from samebits.spec import Spec, differences
from samebits.store.backends.files import Store, probe
from samebits.store.checkpoints.commit import commit_checkpoint, write_manifest
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.checkpoints.folders import last_generation
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.checkpoints.manifests import Manifest, read_manifest
from samebits.store.checkpoints.retention import (
    in_force,
    is_owed_a_full_save,
    retention_for,
    save_due,
)
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.checkpoints.spares import (
    Spares,
    best_first,
    find_spares,
    has_lost_all,
    none_whole,
    set_aside_for_rechecks,
    starting_over,
)
from samebits.store.evidence.children import Notes
from samebits.store.fed_rows import LoggedRows
from samebits.store.log.earlier_tries import NO_DIGEST, results_to_repeat
from samebits.store.log.entries import Amended, Ended, Entry, Generation, Retired, RunState, Steps
from samebits.store.log.heartbeat import Heartbeat
from samebits.store.log.held_out import with_held_out
from samebits.store.log.parts import Checkpoint, Host
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from samebits.training.loop import StepPart, take_steps
from samebits.trust.authors import with_authors
from samebits.trust.faults import Gap, Suspect, hostname_of, machine_of
from samebits.trust.rechecks import Agreement, Dispute
from samebits.trust.spans import without
from samebits.trust.unproven import unproven_gaps, urgent_gaps

_LOG_SECONDS = 0.25
_SAVE_SECONDS = 300.0
_Trainer = tuple[Reference, FrozenWeights]


class Overtaken(Exception):
    """An amendment or a void has changed a step that was computed already, or about to be."""


class ReferenceGeneration:
    """One process, from the run's last whole checkpoint. It is its own leader."""

    def __init__(self, job: Job, place: Store, settings: Settings, plain: bool) -> None:
        probe(place)
        self._log = log = RunLog(place)
        self._notes = Notes(place)
        log.start(job.spec.encode(), job.sources)
        if lines := differences(Spec.decode(log.spec()), job.spec):
            raise Refused(
                f"The run in {place.url} has another spec than this job: "
                f"{'; '.join(lines)}. Use another --run, or fork the run."
            )
        self._notes.update(state := log.state)
        self.steps = state.length(job.spec.train.steps)
        self._unamended = with_given(settings, unamended_values(state, not_default(settings)))
        self._number = max(state.generation, last_generation(place)) + 1
        self._damaged: dict[Checkpoint, str] = {}
        self.amended = False  # since it read the log
        self._job, self._plain = job, plain
        (self.reference, self._frozen), self._checkpoint = self._resume()
        self._settings = with_given(self._unamended, amended_settings(state, self._checkpoint))
        self._pending: list[StepRecord] = []
        self._put_off: list[Gap] = []  # unproven steps that it found no way to recheck

    @property
    def has_unproven_steps(self) -> bool:
        """Whether any await a redo on this machine."""
        state, own = self._log.state, machine_of(_hostname())
        others = (gap for gap in unproven_gaps(state) if machine_of(gap.machine) != own)
        return bool(without((*urgent_gaps(state), *others), self._put_off))

    def train(self, until: int, stop: StopRequest, tell: OnEvent, heartbeat: Heartbeat) -> None:
        """Takes the steps up to `until`, or to the next amendment, and tells what is committed."""
        reference, evaluation = self.reference, self._settings.eval
        last = min(until, self._log.state.boundary(reference.steps) or until)
        logged = results_to_repeat(self._log, reference.steps)
        heartbeat.begin(self._number)
        policy = self._begin(last, tell)
        logged_at = saved_at = time.monotonic()

        provide_rows = rows_provider(reference, stop.call_feed)
        unsaved: StepRecord | None = None

        def take_step(step: int) -> StepPart:
            provide_rows(step)
            return StepPart(reference.step(evaluation.has_norms(step)))

        steps = range(reference.steps + 1, last + 1)
        try:
            self._search(stop, tell)
            if self.has_unproven_steps:  # It was stopped.
                steps = range(0)
            if steps:
                self._require_of_this_machine(search.require_a_judge)
                if self._checkpoint and is_owed_a_full_save(self._log.state, self._checkpoint):
                    self._save(self._checkpoint)
            for part in take_steps(reference.job, steps, take_step, reference.evaluate, evaluation):
                record, now = part.record, time.monotonic()
                if record.step in logged and (text := redo_difference(record, logged[record.step])):
                    for event in self._commit():
                        tell(event)
                    self._judge(None, record.step, text, tell)
                self._pending.append(unsaved := record)
                final = stop.asked or record.step == last
                overdue = now - saved_at >= (policy.seconds or _SAVE_SECONDS)
                if final or overdue or save_due(record.step, policy):
                    committed = [*self._commit(), self._save(record)]
                    unsaved = None
                    logged_at = saved_at = time.monotonic()
                elif now - logged_at >= _LOG_SECONDS:
                    committed, logged_at = self._commit(), now
                    if self.amended:
                        committed.append(self._save(record))
                else:
                    continue
                for event in committed:
                    tell(event)
                if final or self.amended:
                    break
        except Signalled:
            for event in [*self._commit(), self._save(unsaved)] if unsaved else ():
                tell(event)
        except Refused as error:
            if entry := new_evidence.changed_rows(self._log.state, [str(error)]):
                self._append(entry)
            raise
        except NonFinite as error:  # The steps just before it are the ones that will be looked at.
            self._commit()
            if (step := reference.steps + 1) in logged and logged[step].digest != NO_DIGEST:
                self._judge(None, step, rulings.not_finite(step), tell)
            entry = new_evidence.not_finite_try(self._log.state, step, str(error), [_hostname()])
            if entry and not reference.spec.fed:
                self._append(entry)
            self._append(Ended(self._number, "failed", str(error), error.exit_code))
            raise
        finished = reference.steps == self.steps and not (self.amended or self.has_unproven_steps)
        self._append(Ended(self._number, "finished" if finished else "stopped"))

    def _begin(self, last: int, tell: OnEvent) -> Checkpoints:
        """Logs the generation's start. Returns the policy for its checkpoints."""
        host = Host(socket.gethostname(), 1, machine=kernels.instruction_set())
        damage = " ".join(self._damaged.values())
        cause = f"reference, past a damaged checkpoint: {damage}" if damage else "reference"
        if evidence := evidence_in_the_ending(self._log.state):
            self._append(evidence)
        state = self._log.state
        _require_trusted(state)
        retention = retention_for(state, self._unamended.checkpoint, last)
        isa = self._unamended.layout.isa
        entry = Generation(
            self._number,
            host.name,
            (host,),
            self._checkpoint,
            layout={"isa": isa} if isa else {},
            cause=cause,
            retention=retention,
            settings=not_default(self._unamended),
            skipped=self._number - state.generation - 1,
            revived=self._checkpoint is not None and self._checkpoint not in state.checkpoints,
            marks=state.checks.marks_before(state.step),
            workers=(_hostname(),),
        )
        entry = with_authors(entry, state)
        self._append(with_held_out(self._log.store, entry, held_out_record(self.reference.job)))
        if damaged := tuple(c for c in self._damaged if c in state.checkpoints):
            self._append(Retired(damaged, damage))
        collect_garbage(self._log.store, self._log.state)
        layout = self.reference.footprint.describe()
        tell(events.Started(self._number, self.reference.steps, last, layout, cause))
        return in_force(self._settings.checkpoint, retention)

    def _search(self, stop: StopRequest, tell: OnEvent) -> None:
        """Rechecks unproven steps. A difference ends it, unless it confirms an earlier one."""
        log, damaged = self._log, set(self._damaged)
        mended = set_aside_for_rechecks(log) if self.has_unproven_steps else ()
        while recheck := search.next_recheck(log.state, damaged, self._put_off, mended):
            if stop.asked:
                return
            obstacle, present = recheck.obstacle, machines_in([_hostname()])
            has_a_jury = juries_for_steps(log.state, recheck.first, recheck.last, present)
            if recheck.can_wait(log.state) and not has_a_jury:
                self._put_off.append(recheck.steps)
                tell(events.Notice(recheck.lack_of_a_jury(present, log.state)))
                continue
            try:
                if not obstacle:
                    self._require_of_this_machine(partial(recheck.juries, turns=Turns()))
                    tell(events.Notice(f"Going back {recheck.cause}."))
                    self._recheck(recheck, stop, tell)
            except Damaged:
                if not recheck.checkpoint:
                    raise
                damaged.add(recheck.checkpoint)
            except Refused as error:
                if not recheck.may_lack_its_data(log.state):
                    raise
                obstacle = str(error)
            if obstacle:
                steps, text = recheck.put_off(obstacle, log.state)
                self._put_off.append(steps)
                tell(events.Notice(text))

    def _require_of_this_machine(self, rule: Callable[[list[str], RunState], object]) -> None:
        """Logs the run's ending if `rule` refuses this machine."""
        try:
            rule([_hostname()], self._log.state)
        except Diverged as error:
            self._append(Ended(self._number, "failed", str(error), error.exit_code))
            raise

    def _recheck(self, recheck: search.Recheck, stop: StopRequest, tell: OnEvent) -> None:
        """Redoes a recheck's steps, up to its last one or to a save of its progress."""
        log = self._log
        trial, frozen = self._trainer_for(self._job_for(recheck.amendments), recheck.checkpoint)
        comparison = search.Comparison(recheck.start, log.steps_after(recheck.start), log.state)
        save_at = time.monotonic() + (self._settings.checkpoint.seconds or _SAVE_SECONDS)
        for step in range(recheck.start + 1, recheck.last + 1):
            try:
                difference = comparison.add(record := trial.step())
            except NonFinite:
                difference = rulings.not_finite(step)
            if difference or step == recheck.last:
                self._judge(comparison.agreement, step, difference, tell)
            elif stop.asked or time.monotonic() >= save_at:
                progress = write_manifest(log.store, self._write_shards(trial, frozen, record))
                self._append(comparison.progress(progress))
                collect_garbage(log.store, log.state, ())
                return

    def _judge(
        self, agreed: Agreement | None, step: int, difference: str | None, tell: OnEvent
    ) -> None:
        """Logs how a redo went, and raises `Diverged` if it differed."""
        places = ((f"reference-{self._number}", _hostname()),)
        redo = Dispute(step, difference or "", places)
        jury, turns = machines_in([_hostname()]), Turns()
        turns.note(step, jury)
        entry, failure, differed = rulings.judge(self._log.state, agreed, redo, jury, turns)
        self._append(entry)
        if finding := wrong_hosts.confirmed_difference(self._log.state):
            self._append(void := wrong_hosts.void_for_finding(finding, self._log.state))
            if ended := self._log.state.ending:
                raise Diverged(ended.cause)
            tell(events.Voided(void.reason, void.step, self._log.state.saved))
            raise Overtaken
        if failure:
            ending = failure.text, failure.exit_code, differed
            self._append(Ended(self._number, "failed", *ending))
            raise failure.error()

    def _commit(self) -> list[events.Event]:
        records, self._pending = self._pending, []
        if records:
            self._append(Steps(self._number, tuple(records)))
        return [*records]

    def _save(self, record: StepRecord | Checkpoint) -> events.Saved:
        manifest = self._write_shards(self.reference, self._frozen, record)
        commit_checkpoint(self._log, manifest, self._append)
        return events.Saved(record.step)

    def _write_shards(
        self, reference: Reference, frozen: FrozenWeights, record: StepRecord | Checkpoint
    ) -> Manifest:
        blocks = [(block.id, arrays) for block, arrays in reference.state()]
        name = record.step, self._number
        shards = write_shards(self._log.store, *name, 0, blocks, frozen)
        reference.check()
        return Manifest(reference.spec.hash, *name, record.digest, shards)

    def _job_for(self, amendments: tuple[Amended, ...]) -> Job:
        change = change_for(self._job, self._log, amendments)
        log = self._log
        return with_fed_rows(
            change.applied(self._job), log.store, lambda: LoggedRows.of(log.steps(), log.state)
        )

    def _trainer_for(self, job: Job, checkpoint: Checkpoint | None) -> _Trainer:
        log = self._log
        blocks = (block for own in blocks_of(job.graph).values() for block in own)
        frozen = FrozenWeights(log.store, job.spec, job.weights, blocks)
        if checkpoint is None:
            return Reference(job, self._plain), frozen
        manifest = read_manifest(log.store, checkpoint)
        base = read_manifest(log.store, manifest.chain[0]) if manifest.chain else manifest
        frozen.follow(base)
        frozen.mend(base)
        return Reference(job, self._plain, (log.store, manifest)), frozen

    def _resume(self) -> tuple[_Trainer, Checkpoint | None]:
        log = self._log
        spares = find_spares(log) if has_lost_all(log.state) else Spares()
        while untried := [c for c in best_first(log.state, spares) if c not in self._damaged]:
            checkpoint = untried[0]
            job = self._job_for(log.state.amendments_through(checkpoint.step))
            try:
                return self._trainer_for(job, checkpoint), checkpoint
            except Damaged as error:
                self._damaged[checkpoint] = str(error)
                spares = find_spares(log)
        retired = starting_over(self._damaged, log.state, spares)
        if log.state.checkpoints and not retired:
            raise none_whole(self._damaged.values(), log.state, spares)
        trainer = self._trainer_for(self._job_for(log.state.amendments_through(0)), None)
        if retired:
            self._append(retired)
        return trainer, None

    def _append(self, entry: Entry) -> None:
        """Logs an entry, even after a prune, or an amendment that leaves the entry true."""
        log = self._log
        while True:
            head, amendments = log.head, log.state.amendments
            if log.append(entry):
                self._notes.update(log.state)
                return
            if not log.pass_harmless(head):
                raise Refused(f"Something else is writing to {log.store.url}. Use another --run.")
            if isinstance(entry, Retired):
                left = tuple(each for each in entry.checkpoints if each in log.state.checkpoints)
                entry = replace(entry, checkpoints=left)
            if log.state.amendments == amendments:
                continue
            self.amended = True
            late = isinstance(entry, Steps) and not log.state.may_commit(entry.records[-1].step)
            if late or isinstance(entry, Generation):
                raise Overtaken


def _hostname() -> str:
    return hostname_of(machine.name(), None)


def require_sound_kernels(place: Store) -> None:
    """Runs the self-test, and logs a failure, since this machine may have trained the run."""
    try:
        selftest.check()
    except selftest.WrongAnswer as error:
        log, host = RunLog(place), Suspect(socket.gethostname(), _hostname(), False)
        while current := log.state.current:
            entry = self_tests.entry_for(host, current.number, str(error), log.state)
            if not entry or log.append(entry):
                break
            log.refresh()
        Notes(place).update(log.state)
        raise


def _require_trusted(state: RunState) -> None:
    """Refuses a barred machine, and one in doubt too, since one process has no spot checks."""
    for confirmed in True, False:
        if fault := state.checks.against("", machine.name(), confirmed=confirmed):
            raise Diverged(f"This machine may not train the run. {fault.text} {fault.advice}")
