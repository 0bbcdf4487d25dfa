"""Checks a class that states its fingerprint against a run that recorded none of its rows.

Releases up to 0.3.0 kept no sample of them. Only computing a committed step again shows others.
"""

import warnings
from bisect import bisect_right
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from samebits.audit.computers import Computers
from samebits.audit.inputs import Inputs, Mismatch
from samebits.audit.recomputing import Recomputer
from samebits.audit.stretches import Stretch, stretches_of
from samebits.cluster.events import Notice
from samebits.data.chunks import fingerprint_of
from samebits.errors import Refused, SamebitsError, Unavailable
from samebits.job import Job
from samebits.job.data_finder import eras_of, memo_of
from samebits.job.row_samples import OTHER_ROWS_ADVICE
from samebits.store.log.run_log import RunLog
from samebits.store.once import check_once

Tell = Callable[[Notice], None]
_UNCHECKED = "The dataset's rows stay unchecked."
_MOST_STEPS = 64  # that are computed again for one source


def require_the_runs_rows(log: RunLog, job: Job, timeout: float, alone: bool, tell: Tell) -> None:
    """Refuses a dataset with which a step of the run comes out otherwise.

    It is checked once for each sample of rows. A job that trains `alone` starts no rank for it.
    """
    state = log.state
    if not _unrecorded(log, job) or state.step == state.first_step:
        return
    if state.saved < eras_of(log)[-1].spec.train.steps:
        name = f"cluster/rows/{fingerprint_of(*sorted(job.sources.row_samples.values()))}"
        check = partial(_redo_steps, log, job, state.step, alone, tell)
        with _refusing_other_rows(log, tell):
            check_once(log.store, name, timeout, check)


def require_the_parents_rows(log: RunLog, job: Job, last: int) -> None:
    """The same check for a fork after step `last`, which writes nothing to the parent."""
    if _unrecorded(log, job):
        with _refusing_other_rows(log, lambda notice: warnings.warn(notice.text, stacklevel=1)):
            _redo_steps(log, job, last, False, lambda _: None)


def _unrecorded(log: RunLog, job: Job) -> set[str]:
    stated = set(job.sources.row_samples)
    return stated and stated.difference(log.sources().row_samples)


@contextmanager
def _refusing_other_rows(log: RunLog, tell: Tell) -> Iterator[None]:
    try:
        yield
    except Mismatch as found:
        if found.difference.step is None:  # The run's other inputs aren't at hand.
            tell(Notice(f"{_UNCHECKED} {found}"))
            return
        raise Refused(
            f"The dataset states the fingerprint that {log.store.url} has, but step "
            f"{found.difference.step} comes out otherwise with it. So it has other rows, unless "
            f"that step was computed wrongly and needs a rewind. {OTHER_ROWS_ADVICE}"
        ) from None
    except Unavailable:
        raise
    except SamebitsError as problem:
        tell(Notice(f"{_UNCHECKED} {problem}"))


def _redo_steps(log: RunLog, job: Job, last: int, alone: bool, tell: Tell) -> None:
    inputs = Inputs(job.data, job.weights, memo=memo_of(log))
    nearest = (_steps_to(fingerprint, log, last) for fingerprint in _unrecorded(log, job))
    for steps in sorted(set(filter(None, nearest)), key=len):
        step = steps[-1]
        if len(steps) > _MOST_STEPS:
            raise SamebitsError(f"No checkpoint is near a step that read them. Replay step {step}.")
        tell(Notice(f"An earlier release recorded no rows of this dataset. Redoing step {step}."))
        (stretch,) = stretches_of(log, list(log.history()), step, step, ())
        _recompute(stretch, inputs, alone, tell)


def _recompute(stretch: Stretch, inputs: Inputs, plain: bool, tell: Tell) -> None:
    """Redoes the steps in a rank, or in this process if that fails."""
    computers = Computers((), 1, None, None, 1, None, None, None, None, plain=plain)
    try:
        Recomputer(inputs, computers.compute, lambda _: None, tell).recompute(stretch)
    except SamebitsError as problem:
        if plain or type(problem) is not SamebitsError:
            raise
        _recompute(stretch, inputs, True, tell)


def _steps_to(fingerprint: str, log: RunLog, last: int) -> range | None:
    """The fewest steps that lead from a checkpoint to a row of this source. Later ones win ties."""
    state, eras = log.state, eras_of(log)

    def rows_used(step: int) -> int:
        return eras[len(state.amendments_before(step))].spec.rows_used(step).get(fingerprint, 0)

    found = []
    for start in sorted({state.first_step, *(each.step for each in state.checkpoints)})[::-1]:
        later = range(start + 1, last + 1)
        if (without := bisect_right(later, rows_used(start), key=rows_used)) < len(later):
            found.append(later[: without + 1])
    return min(found, key=len, default=None)
