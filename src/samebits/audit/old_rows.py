"""Checks a class that states its fingerprint against a run that recorded none of its rows.

Releases up to 0.3.0 kept no sample of them. Only computing a committed step again shows others.
"""

from collections.abc import Callable
from functools import partial

from samebits.audit.computers import Computers
from samebits.audit.inputs import Inputs, Mismatch
from samebits.audit.recomputing import Recomputer
from samebits.audit.stretches import stretches_of
from samebits.cluster.events import Notice
from samebits.data.chunks import fingerprint_of
from samebits.errors import Refused, SamebitsError
from samebits.job import Job
from samebits.job.finding import memo_of, stages_of
from samebits.job.row_samples import OTHER_ROWS_ADVICE, ROW_SAMPLES
from samebits.store import RunLog
from samebits.store.once import check_once

Tell = Callable[[Notice], None]


def require_the_runs_rows(log: RunLog, job: Job, timeout: float, alone: bool, tell: Tell) -> None:
    """Once for each sample of rows. A job that trains `alone`, in this process, starts no rank."""
    samples, state = job.sources.get(ROW_SAMPLES, {}), log.state
    if not samples or samples.keys() <= log.sources().get(ROW_SAMPLES, {}).keys():
        return
    if state.step == state.first_step or state.saved >= stages_of(log)[-1].spec.train.steps:
        return
    name = f"cluster/rows/{fingerprint_of(*sorted(samples.values()))}"
    try:
        check_once(log.store, name, timeout, partial(_redo_a_step, log, job, alone, tell))
    except Mismatch as found:
        raise Refused(
            f"The dataset states the fingerprint that {log.store.url} has, but step "
            f"{found.difference.step} comes out otherwise with it. So it has other rows, unless "
            f"that step was computed wrongly and needs a rewind. {OTHER_ROWS_ADVICE}"
        ) from None
    except SamebitsError as problem:
        tell(Notice(f"The dataset's rows stay unchecked. {problem}"))


def _redo_a_step(log: RunLog, job: Job, alone: bool, tell: Tell) -> None:
    """The latest that follows a checkpoint, or else the first."""
    state = log.state
    saved = (each.step for each in state.checkpoints if each.step < state.step)
    step = max(saved, default=state.first_step) + 1
    tell(Notice(f"An earlier release recorded no rows of this dataset. Redoing step {step} on it."))
    (stretch,) = stretches_of(log, list(log.history()), step, step, ())
    computers = Computers((), 1, None, None, 1, None, None, None, None, plain=alone)
    inputs = Inputs(job.data, job.weights, memo=memo_of(log))
    Recomputer(inputs, computers.compute, lambda _: None, tell).recompute(stretch)
