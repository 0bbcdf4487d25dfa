"""The reference trainer's steps and checkpoints, kept as an ordinary run."""

import signal
import socket
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from os import PathLike
from typing import Literal

from msgspec.structs import replace

from samebits import store
from samebits.api.training import (
    OnEvent,
    OnStep,
    job_for,
    listener,
    resolve_for,
)
from samebits.arithmetic import kernels, selftest
from samebits.cluster import events
from samebits.cluster.host.launch import ECHO_SECONDS, Interrupted, Outcome, require_counts
from samebits.cluster.protocol.terms import with_given
from samebits.config import Overrides, Settings
from samebits.errors import Damaged, Diverged, NonFinite, Refused
from samebits.job import Job
from samebits.job.amended import change_for
from samebits.reference.trainer import Reference
from samebits.results.record import StepRecord
from samebits.spec import Spec, differences
from samebits.store.checkpoints import none_whole
from samebits.store.lease import require_idle
from samebits.system.processes import Guard
from samebits.system.signals import STOP_SIGNALS, fatal_by_default, handled
from samebits.training.loop import StepPart, take_steps

_LOG_SECONDS = 0.25
_SAVE_SECONDS = 300.0


@fatal_by_default()
def train_reference(
    job: Job | str | PathLike[str] | None,
    run: str | PathLike[str],
    *,
    threads: int | None = None,
    until: int | None = None,
    plain: bool = False,
    overrides: Overrides = (),
    on_step: OnStep | None = None,
    on_event: OnEvent | None = None,
) -> Outcome:
    """Start or resume `job` in this process alone. The arguments are as in `train`.

    With `plain`, the passes are the plain interpreter's, which shares no lowering with `train`.
    A stop signal takes its usual effect once a checkpoint is saved, and a second Ctrl-C at once.
    """
    require_counts(threads=threads, until=until)
    job, settings = resolve_for(run, job, overrides)
    place, deliver = store.open_store(run), listener(on_step, on_event)
    require_idle(place, settings.cluster.timeout)
    job = job_for(place, job, settings, on_event)
    kernels.configure(settings.layout.isa, threads or settings.layout.threads or 1)
    selftest.check()
    stop = _Stop()
    guard = Guard(deliver, stop.ask)
    while True:  # one generation for each amendment
        writer = _Writer(job, place, settings, plain)
        reference, last = writer.reference, min(until or writer.steps, writer.steps)
        if reference.steps < last:
            with handled({number: partial(stop.ask, number) for number in STOP_SIGNALS}):
                for event in writer.train(last, lambda: stop.asked):
                    guard(event)
        if stop.asked or reference.steps >= last:
            break
    outcome = Outcome(reference.steps, reference.steps, "until")
    if reference.steps >= writer.steps or reference.steps < last:
        outcome = replace(outcome, reason="stopped" if reference.steps < last else "finished")
    guard.reraise()
    if stop.signal == signal.SIGINT:
        raise Interrupted(outcome)
    if stop.signal:
        signal.raise_signal(stop.signal)
    return outcome


class _Stop:
    """A request to save and stop, and the signal that made it, if one did."""

    def __init__(self) -> None:
        self.asked = False
        self.signal: int | None = None
        self._since = 0.0

    def ask(self, number: int | None = None) -> None:
        if number == self.signal == signal.SIGINT and time.monotonic() > self._since + ECHO_SECONDS:
            raise KeyboardInterrupt
        self.asked = True
        if number and not self.signal:
            self.signal, self._since = number, time.monotonic()


class _Writer:
    """One generation of one process, from the run's last whole checkpoint."""

    def __init__(self, job: Job, place: store.Store, settings: Settings, plain: bool) -> None:
        self._store = place
        store.probe(self._store)
        self._log = store.RunLog(self._store)
        self._log.start(job.spec.encode(), job.sources)
        if lines := differences(Spec.decode(self._log.spec()), job.spec):
            raise Refused(
                f"The run in {self._store.url} has another spec than this job: "
                f"{'; '.join(lines)}. Use another --run, or fork the run."
            )
        state = self._log.state
        self.steps = state.amendments[-1].steps if state.amendments else job.spec.train.steps
        settings = with_given(settings, state.settings)
        self._policy, self._evaluation = settings.checkpoint, settings.eval
        self._damaged: dict[store.Checkpoint, str] = {}
        self.reference, self._checkpoint = self._resume(job, plain)
        self._logged = self._log.steps_after(self.reference.steps)
        self._generation = self._log.state.generation + 1
        self._pending: list[StepRecord] = []
        self._logged_at = self._saved_at = time.monotonic()

    def train(self, until: int, stopped: Callable[[], bool]) -> Iterator[events.Event]:
        """Takes the steps up to `until`, or to the next amendment."""
        reference, evaluation = self.reference, self._evaluation
        last = min(until, self._log.state.boundary(reference.steps) or until)
        yield self.begin(last)
        parts = take_steps(
            reference.job,
            range(reference.steps + 1, last + 1),
            lambda step: StepPart(reference.step(evaluation.has_norms(step))),
            reference.evaluate,
            evaluation,
        )
        yield from self.keep(parts, lambda step: stopped() or step == last)
        self.end("finished" if reference.steps == self.steps else "stopped")

    def begin(self, last: int) -> events.Started:
        host = store.Host(socket.gethostname(), 1, machine=kernels.instruction_set())
        damage = " ".join(self._damaged.values())
        cause = f"reference, past a damaged checkpoint: {damage}" if damage else "reference"
        retention = store.retention_for(self._log.state, self._policy, last)
        self._policy = store.in_force(self._policy, retention)
        self._append(
            store.Generation(
                self._generation,
                host.name,
                (host,),
                self._checkpoint,
                {},
                cause,
                retention=retention,
            )
        )
        if damage:
            self._append(store.Retired(tuple(self._damaged), damage))
        return events.Started(self._generation, self.reference.steps, last, "one process", cause)

    def keep(
        self, parts: Iterable[StepPart], is_final: Callable[[int], bool]
    ) -> Iterator[events.Event]:
        """Log and save steps up to a final one, and yield what has been committed."""
        try:
            for part in parts:
                final = is_final(part.record.step)
                yield from self._keep(part.record, final)
                if final:
                    return
        except NonFinite as error:  # The steps just before it are the ones that will be looked at.
            self._commit()
            self._append(store.Ended(self._generation, "failed", str(error), error.exit_code))
            raise

    def _keep(self, record: StepRecord, final: bool) -> list[events.Event]:
        now = time.monotonic()
        if record.digest != self._logged.get(record.step, record).digest:
            raise Diverged(
                f"Step {record.step} has digest {record.digest[:16]} in the reference, but "
                f"{self._logged[record.step].digest[:16]} in the log. See `samebits replay`."
            )
        self._pending.append(record)
        save = final or self._save_due(record.step, now)
        if not save and now - self._logged_at < _LOG_SECONDS:
            return []
        committed: list[events.Event] = [*self._commit()]
        if save:
            self._save(record)
            committed.append(events.Saved(record.step))
        return committed

    def end(self, outcome: Literal["finished", "stopped"]) -> None:
        self._append(store.Ended(self._generation, outcome))

    def _commit(self) -> tuple[StepRecord, ...]:
        records, self._pending, self._logged_at = tuple(self._pending), [], time.monotonic()
        if records:
            self._append(store.Steps(self._generation, records))
        return records

    def _save_due(self, step: int, now: float) -> bool:
        overdue = now - self._saved_at >= (self._policy.seconds or _SAVE_SECONDS)
        return overdue or store.save_due(step, self._policy)

    def _save(self, record: StepRecord) -> None:
        blocks = [(block.id, arrays) for block, arrays in self.reference.state()]
        name = record.step, self._generation
        shards = store.write_shards(self._store, *name, 0, blocks)
        self.reference.check()
        manifest = store.Manifest(self.reference.spec.hash, *name, record.digest, tuple(shards))
        store.commit_checkpoint(self._log, manifest, self._append)
        self._saved_at = time.monotonic()

    def _resume(self, job: Job, plain: bool) -> tuple[Reference, store.Checkpoint | None]:
        def after(step: int) -> Reference:
            amendments = self._log.state.amendments_through(step)
            return Reference(change_for(job, self._log, amendments).applied(job), plain)

        for checkpoint in reversed(self._log.state.checkpoints):
            reference = after(checkpoint.step)
            try:
                reference.load(self._store, store.read_manifest(self._store, checkpoint))
                return reference, checkpoint
            except Damaged as error:
                self._damaged[checkpoint] = str(error)
        if self._damaged:
            raise none_whole(self._damaged.values())
        return after(0), None

    def _append(self, entry: store.Entry) -> None:
        if not self._log.append(entry):
            raise Refused(f"Something else is writing to {self._store.url}. Use another --run.")
