"""A script's data, as a run that release 0.3.0 or earlier began has read it.

Those releases read it with the threads and the floating-point mode of whichever process asked.
"""

import copy
import socket
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from samebits.data import Arrays, Dataset, Mixture, document_starts
from samebits.data.dataset import Rows
from samebits.data.held_out_leaks import ranges_of
from samebits.data.memo import confirmed, memo_for
from samebits.data.recorded import sources_of
from samebits.errors import Refused
from samebits.job.data_finder import eras_of, memo_of
from samebits.job.definition import Job
from samebits.job.row_samples import OnFewRows, checked_row_samples, refuse
from samebits.sources import Sources
from samebits.store.log.entries import Generation, Steps
from samebits.store.log.run_log import RunLog
from samebits.system import processes

_COMPARED = 16  # rows


def callers_rows(job: Job) -> list[str] | None:
    """The record of which datasets a new run or a fork reads as release 0.3.0 did."""
    if job.sources.data:
        return None
    every = [*sources_of(job.data).values(), job.held_out, *job.held_out_sets.values()]
    return [each.seal() for each in every if each is not None and each.is_callers]


def with_the_runs_rows(job: Job, logs: Sequence[RunLog], on_few_rows: OnFewRows = refuse) -> Job:
    """`job`, with its data as these runs have read it, and with its row samples."""
    if job.sources.data.get(document_starts.KEY):  # Its table says how it is read.
        return job
    data, held_out = _as_they_read(job.data, logs), job.held_out
    # If all of a fork's token files have this release's documents, so must its held-out ones.
    own = sources_of(data).values()
    is_new = any(each.paths and each.as_the_callers() is not each for each in own)
    scored_as = () if is_new and not any(each.is_callers for each in own) else logs

    def scored(dataset: Dataset) -> Dataset:
        if (part := _split_from(dataset, job.data, data)) is not None:
            return as_the_runs_scored(part, scored_as)
        dataset = as_the_runs_scored(dataset, scored_as)
        for log in dict.fromkeys(logs):
            if _is_arrays(dataset) and not _is_held_out_by(log, dataset):
                dataset = _as_known(dataset, None, log)
        return dataset

    if held_out is not None:
        held_out = scored(held_out)
    sets = {name: scored(each) for name, each in job.held_out_sets.items()}
    if (data, held_out, sets) != (job.data, job.held_out, job.held_out_sets):
        job = copy.copy(job)
        job.data, job.held_out, job.held_out_sets, job._sealed = data, held_out, sets, False
    if samples := checked_row_samples(data, logs, on_few_rows):
        job = copy.copy(job)
        job.sources = replace(job.sources, row_samples=samples)
        # A class may have stated another fingerprint since the job's spec was first read.
        job._sealed = job._sealed and data.seal() == job._spec.data
    return job


def as_the_runs_read(
    data: Dataset, logs: Sequence[RunLog], on_few_rows: OnFewRows = refuse
) -> Dataset:
    """`data`, with each source that is one of these runs' read as that run has read it."""
    data = _as_they_read(data, logs)
    checked_row_samples(data, logs, on_few_rows)
    return data


def as_the_runs_scored(held_out: Dataset, logs: Sequence[RunLog]) -> Dataset:
    """`held_out`, read as these runs would have read it.

    No bit depends on it, so it needn't be a run's own, but a rank must have had the same rows.
    """
    for log in dict.fromkeys(logs):
        held_out = with_the_runs_documents(held_out, log.sources())
    if not any(map(_has_callers_rows, dict.fromkeys(logs))):
        return held_out
    callers = held_out.as_the_callers()
    return callers if callers is held_out or _is_the_same_in_a_rank(callers) else held_out


def _has_callers_rows(log: RunLog) -> bool:
    sources = log.sources()
    return log.state.start is not None and not sources.data and sources.callers_rows != []


def _as_they_read(data: Dataset, logs: Sequence[RunLog]) -> Dataset:
    given = found = sources_of(data)
    for log in dict.fromkeys(logs):
        found = {name: _as_read(source, name, log) for name, source in found.items()}
    for log in dict.fromkeys(logs):
        found = {name: _as_known(source, name, log) for name, source in found.items()}
    if found == given:
        return data
    if not data.shares:
        return found[None]
    return Mixture(**{share.name: (found[share.name], share.weights) for share in data.shares})


def _is_arrays(dataset: Dataset) -> bool:
    return isinstance(next(ranges_of(dataset))[0], Arrays)


def _is_held_out_by(log: RunLog, dataset: Dataset) -> bool:
    sources = log.sources()
    return dataset.seal() in (sources.held_out, *sources.held_out_sets.values())


def _as_known(source: Dataset, name: str | None, log: RunLog) -> Dataset:
    """Arrays keep the fingerprint that the run has for them, whether or not they are mapped."""
    if not _is_arrays(source):
        return source
    known: set[str] = set()
    for era in eras_of(log):
        sources = era.sources
        corpora = [*sources.corpora, *(sources.trained_before or ())]
        known.update(era.fingerprints, *(corpus["files"] for corpus in corpora))
    return source.known_as(known, memo_for(memo_of(log, read_only=True), name)) if known else source


def _split_from(held_out: Dataset, given: Dataset, known: Dataset) -> Dataset | None:
    """Rows of the `given` training data's arrays take the fingerprint that those are `known` by."""
    for (old, _), (new, _) in zip(ranges_of(given), ranges_of(known), strict=True):
        if isinstance(held_out, Rows) and isinstance(new, Arrays) and held_out.whole is old:
            return held_out if new is old else Rows(new, held_out.span)
    return None


def _as_read(source: Dataset, name: str | None, log: RunLog) -> Dataset:
    callers = source.as_the_callers()
    if callers is source or log.state.start is None:
        return source
    if log.sources().data.get(document_starts.KEY):  # This release began it.
        return source
    recorded = log.sources().callers_rows
    every = {each for era in eras_of(log) for each in era.fingerprints}
    known = every if recorded is None else set(recorded)
    memo = memo_for(memo_of(log, read_only=True), name)
    if not known or confirmed(callers.seal, known, memo) not in known:
        return source
    if recorded or _began_in_the_reference(log) or _is_the_same_in_a_rank(callers):
        return callers
    # Its ranks had one thread, and a stated fingerprint hid that the script had other rows.
    return source if confirmed(source.seal, known, memo) in known else callers


def _began_in_the_reference(log: RunLog) -> bool:
    """Whether the first steps were taken in the script's own process."""
    cause = ""
    for record in log.history():
        if isinstance(record.entry, Generation):
            cause = record.entry.cause
        if isinstance(record.entry, Steps):
            return cause.startswith("reference")
    return False


def _is_the_same_in_a_rank(dataset: Dataset) -> bool:
    """Whether a new process reads the same rows, as a rank of that release had to.

    The dataset's module may set its threads.
    """
    try:
        child = processes.spawn("samebits", partial(_compare, dataset, _some_rows(dataset)))
    except Refused:  # It can't be pickled, so no rank has ever read it.
        return True
    with child.sock:
        try:
            return child.sock.recv(1) != b"n"
        finally:
            child.end()


def _compare(dataset: Dataset, in_the_script: list[bytes], parent: socket.socket) -> None:
    with suppress(Refused):
        if _some_rows(dataset) == in_the_script:
            return
    parent.sendall(b"n")


def _some_rows(dataset: Dataset) -> list[bytes]:
    spread = [(len(dataset) - 1) * place // (_COMPARED - 1) for place in range(_COMPARED)]
    return [values.tobytes() for values in dataset.read(np.array(spread)).values()]


def with_the_runs_documents(data: Dataset, sources: Sources) -> Dataset:
    """Token files, cut into documents as by a run that has these `sources`."""
    is_earlier = data.paths and document_starts.has_the_earlier_rule(sources)
    return data.as_the_callers() if is_earlier else data
