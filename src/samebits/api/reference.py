"""The reference trainer's steps and checkpoints, kept as an ordinary run."""

import signal
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from os import PathLike
from typing import Any

from samebits.api.reference_generation import Overtaken, ReferenceGeneration, require_sound_kernels
from samebits.api.reference_stop import StopRequest
from samebits.api.training import OnEvent, OnStep, job_for, listener, resolve_for
from samebits.arithmetic import machine
from samebits.cluster.host.launch import Interrupted, Outcome, Stopped, require_counts
from samebits.config import Overrides, Settings
from samebits.job import Job
from samebits.job.feeding import require_a_function
from samebits.store.backends.files import Store, open_store
from samebits.store.log.endings import pin, sweep_finished
from samebits.store.log.heartbeat import Heartbeat
from samebits.store.log.lease import require_idle
from samebits.store.restores.agreement import require_consistent
from samebits.system.processes import Guard
from samebits.system.signals import STOP_SIGNALS, fatal_by_default, handled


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
    place = open_store(run)
    deliver = listener(on_step, on_event, place.url)
    require_idle(place, settings.cluster.timeout)
    job = job_for(place, job, settings, on_event, alone=True)
    require_a_function(job, place, until)
    with machine.using(threads or settings.layout.threads or 1, settings.layout.isa):
        return _train(job, place, settings, until, plain, deliver)


def _train(
    job: Job,
    place: Store,
    settings: Settings,
    until: int | None,
    plain: bool,
    deliver: Callable[[Any], None],
) -> Outcome:
    require_sound_kernels(place)
    require_consistent(place)
    stop = StopRequest()
    guard = Guard(deliver, stop.ask)
    generation = ReferenceGeneration(job, place, settings, plain)
    heartbeat = Heartbeat(place, settings.cluster.timeout)
    handlers = {number: partial(stop.ask, number) for number in STOP_SIGNALS}
    with handled(handlers), closing(heartbeat):
        while True:  # one generation for each amendment
            reference, steps = generation.reference, generation.steps
            last = min(until or steps, steps)
            with suppress(Overtaken):
                if reference.steps < last or generation.has_unproven_steps:
                    generation.train(last, stop, guard, heartbeat)
                if stop.asked or (reference.steps >= last and not generation.amended):
                    break
            del generation, reference  # There may be no room for two states.
            generation = ReferenceGeneration(job, place, settings, plain)
    reason = "finished" if reference.steps >= steps else "until"
    if until and reference.steps >= until:
        pin(place, until)
    if reason == "finished":
        sweep_finished(place)
    is_done = reference.steps >= last and not generation.has_unproven_steps
    outcome = Outcome(reference.steps, reference.steps, reason if is_done else "stopped")
    guard.reraise()
    if stop.signal == signal.SIGINT:
        raise Interrupted(outcome)
    if stop.signal:
        signal.raise_signal(stop.signal)
    if stop.signal or outcome.reason == "stopped":
        raise Stopped(outcome)
    return outcome
