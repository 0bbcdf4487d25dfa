"""Checks a class that states its fingerprint against a run that recorded none of its rows.

Releases up to 0.3.0 kept no sample of them. Only computing a committed step again shows others.
"""

from bisect import bisect_right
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
_MOST_STEPS = 64  # that are computed again for one source


def require_the_runs_rows(log: RunLog, job: Job, timeout: float, alone: bool, tell: Tell) -> None:
    """Once for each sample of rows. A job that trains `alone`, in this process, starts no rank."""
    samples, state = job.sources.get(ROW_SAMPLES, {}), log.state
    if not samples or samples.keys() <= log.sources().get(ROW_SAMPLES, {}).keys():
        return
    if state.step == state.first_step or state.saved >= stages_of(log)[-1].spec.train.steps:
        return
    name = f"cluster/rows/{fingerprint_of(*sorted(samples.values()))}"
    try:
        check_once(log.store, name, timeout, partial(_redo_steps, log, job, alone, tell))
    except Mismatch as found:
        raise Refused(
            f"The dataset states the fingerprint that {log.store.url} has, but step "
            f"{found.difference.step} comes out otherwise with it. So it has other rows, unless "
            f"that step was computed wrongly and needs a rewind. {OTHER_ROWS_ADVICE}"
        ) from None
    except SamebitsError as problem:
        tell(Notice(f"The dataset's rows stay unchecked. {problem}"))


def _redo_steps(log: RunLog, job: Job, alone: bool, tell: Tell) -> None:
    computers = Computers((), 1, None, None, 1, None, None, None, None, plain=alone)
    inputs = Inputs(job.data, job.weights, memo=memo_of(log))
    nearest = (_steps_to(fingerprint, log) for fingerprint in job.sources[ROW_SAMPLES])
    for steps in sorted(set(filter(None, nearest)), key=len):
        step = steps[-1]
        if len(steps) > _MOST_STEPS:
            raise SamebitsError(f"No checkpoint is near a step that read them. Replay step {step}.")
        tell(Notice(f"An earlier release recorded no rows of this dataset. Redoing step {step}."))
        (stretch,) = stretches_of(log, list(log.history()), step, step, ())
        Recomputer(inputs, computers.compute, lambda _: None, tell).recompute(stretch)


def _steps_to(fingerprint: str, log: RunLog) -> range | None:
    """The fewest, and then the latest, that lead from a checkpoint to a row of this source."""
    state, stages = log.state, stages_of(log)

    def rows_used(step: int) -> int:
        return stages[len(state.amendments_before(step))].spec.rows_used(step).get(fingerprint, 0)

    found = []
    for start in sorted({state.first_step, *(each.step for each in state.checkpoints)})[::-1]:
        later = range(start + 1, state.step + 1)
        if (without := bisect_right(later, rows_used(start), key=rows_used)) < len(later):
            found.append(later[: without + 1])
    return min(found, key=len, default=None)
