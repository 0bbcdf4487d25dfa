"""A run's job as its amendments have changed it.

Every host holds the spec that the run began with, and the data that it brought. For each generation
it works out the spec that is in force from the log, and opens other data only if that needs it.
"""

from collections.abc import Iterable, Sequence
from contextlib import suppress

from msgspec import UNSET, Struct
from msgspec.structs import replace

from samebits.compat.old_held_out import has_the_files_of_the_first_release
from samebits.config import Table
from samebits.data import Dataset, Mixture
from samebits.data.bucket import in_mid_run
from samebits.data.formats import require_apart
from samebits.data.held_out_leaks import files_read, require_split_off
from samebits.data.shares import with_a_weight
from samebits.data.table import files_of, held_out_files, held_out_rows
from samebits.errors import Refused
from samebits.job.data_finder import DataFinder, Era, era_after, memo_of
from samebits.job.definition import Job
from samebits.job.resuming import resuming
from samebits.spec import Spec, vocab_of
from samebits.store.log.entries import Amended
from samebits.store.log.held_out import HeldOut, as_amended, as_moved, held_out_in, with_its_text
from samebits.store.log.run_log import RunLog


class Brought(Struct, frozen=True):
    """The fingerprints of the datasets that a host has opened."""

    training: str
    held_out: str | None


class HostJob(Job):
    """A job with which a host goes on with a run. Its data may be that of any of the run's steps.

    `named` has the keys of `[data]` that say where other data of the run is now.
    """

    # Unless the host's held-out data is new to the run, each step has what the run recorded.
    owns_held_out = False
    held_out_record: HeldOut | None = None  # for its generations, unless it is the run's first

    def __init__(self, job: Job, named: Table | None = None) -> None:
        self.named = named or {}
        self.brought = Brought(job.seal().data, job.held_out_fingerprint)
        vars(self).update(vars(job))


class Datasets(Struct, frozen=True):
    training: Dataset
    held_out: Dataset | None


class Change(Struct, frozen=True):
    """Makes a run's job into that of some of its steps. It is small unless the data differs."""

    spec: Spec
    data: Datasets | None = None

    def applied(self, job: Job) -> Job:
        job = job.with_spec(self.spec)
        if self.data:
            job.data, job.held_out = self.data.training, self.data.held_out
        return job


def needs_change(job: Job, amendments: Sequence[Amended]) -> bool:
    """Whether the steps after these amendments may need anything but what `job` has."""
    first = Brought(job.spec.data, job.held_out_fingerprint)
    return bool(amendments) or (isinstance(job, HostJob) and job.brought != first)


@in_mid_run()
def change_for(job: Job, log: RunLog, amendments: tuple[Amended, ...]) -> Change:
    """The change from `job`, which has the run's first spec, to the job after `amendments`."""
    host = job if isinstance(job, HostJob) else _for_a_new_run(job)
    era, training, held_out = era_after(log, amendments), job.data, job.held_out
    if era.spec.data != host.brought.training:
        try:
            training = DataFinder(job.data, host.named, memo_of(log)).dataset(era)
        except Refused as problem:
            if "--set" not in str(problem):
                raise
            raise type(problem)(f"{problem} Leave out any config when you do.") from None
    _require_new_weights_apart(job, era)
    recorded = HeldOut.of(era.sources)
    if not host.owns_held_out and recorded.fingerprint != host.brought.held_out:
        try:
            held_out = _held_out(recorded, era, training)
        except Refused:
            files = [] if host.held_out is None else files_read(host.held_out)
            moved = as_moved(log, recorded, host.brought.held_out, files)
            held_out = _held_out(moved, era, training)
    if host.owns_held_out and (own := host.held_out_record) and _describes(own, job):
        amended = as_amended(log, own, era.sources)
        if amended is not own:
            with suppress(Refused):  # The amendment may have followed a tokenizer that moved.
                held_out = _held_out(amended, era, training)
    if training is job.data and held_out is job.held_out:
        return Change(era.spec)
    return Change(era.spec, Datasets(training, held_out))


def _require_new_weights_apart(job: Job, era: Era) -> None:
    """Refuses a new weight for a source with held-out rows, which only a script's hosts know."""
    shares = era.spec.mixture
    new = with_a_weight(shares) - with_a_weight(job.spec.mixture)
    if not new or era.sources.data or not isinstance(job.data, Mixture):
        return
    training = Mixture(**{x.name: (job.data.sources[x.name], x.weights) for x in shares})
    for each in filter(None, (job.held_out, *job.held_out_sets.values())):
        try:
            require_split_off(training, each, is_named=each is not job.held_out)
        except Refused as problem:
            names = ", ".join(sorted(new))
            raise Refused(f"An amendment has given {names} a weight. {problem}") from None


def _held_out(recorded: HeldOut, era: Era, training: Dataset) -> Dataset | None:
    if recorded.table is None:
        return held_out_rows(training)
    advice = "Start all hosts with data.held_out set to its files, or to other ones."
    try:
        held_out = held_out_files(recorded.table, vocab_of(era.spec))
    except Refused as problem:
        raise Refused(f"The run's held-out data can't be read. {problem} {advice}") from None
    if recorded.fingerprint not in (held_out.seal(), None):
        raise Refused(f"The run's held-out data has changed since it was recorded. {advice}")
    return held_out


def has_spec(job: Job, era: Era) -> bool:
    """Whether `job` is that of a config with the values that the run had at an era."""
    spec = era.spec
    own = resuming(job, spec, era.log).seal()
    if not era.amendments:
        return own.hash == spec.hash
    # A config that takes its model from the run has the run's first graph.
    graphs = spec.graph, era.log.spec_after(()).graph
    return own.graph in graphs and replace(own, graph=spec.graph) == spec


def for_the_run(job: Job, eras: Sequence[Era]) -> HostJob:
    """`job`, which has the spec of one of a run's `eras`, as a host holds it."""
    host, first = HostJob(job), eras[0]
    recorded = [HeldOut.of(era.sources) for era in eras]
    known = {each.fingerprint for each in recorded}
    if (rows := held_out_rows(job.data)) is not None:  # Release 0.1.0 recorded none.
        known.add(rows.seal())
    if is_unsealed := has_the_files_of_the_first_release(job, recorded[0]):
        known.add(job.held_out_fingerprint)
    host.owns_held_out = job.held_out_fingerprint not in known or not first.sources.data
    _require_held_out_apart(host, eras)
    record = replace(host.held_out_record or HeldOut.of(job.sources), own=host.owns_held_out)
    record = replace(record, scripted=UNSET)
    if not _describes(record, job):
        last = held_out_in(first.log.store, first.log.state.current) or recorded[0]
        last = replace(last, scripted=UNSET)
        scored = job.held_out_fingerprint if host.owns_held_out else recorded[0].fingerprint
        last = _with_scripted(last, scored, job)
        host.held_out_record = None if last == recorded[0] else last
    else:
        host.held_out_record = None if record == recorded[0] else with_its_text(record)
    # Hosts whose configs are of different eras must agree.
    if not host.owns_held_out and not is_unsealed:
        host.held_out_fingerprint = recorded[0].fingerprint
    host._spec = first.spec
    return host


def _for_a_new_run(job: Job) -> HostJob:
    host = HostJob(job)
    host.owns_held_out = held_out_record(job) is not None
    return host


def _with_scripted(record: HeldOut, fingerprint: str | None, job: Job) -> HeldOut:
    """`record`, for hosts that score the data with this fingerprint, and the job's named sets."""
    sets = {name: each.seal() for name, each in job.held_out_sets.items()}
    scored = HeldOut(fingerprint, None, {}, sets).by_prefix
    return record if scored == record.by_prefix else replace(record, scripted=scored)


def _describes(record: HeldOut, job: Job) -> bool:
    """Whether the job's held-out data can be opened again from its tables, unlike a script's."""
    same = record.fingerprint == job.held_out_fingerprint
    return bool(job.sources.data) and same and record.tables.keys() == job.held_out_sets.keys()


def _require_held_out_apart(job: HostJob, eras: Sequence[Era]) -> None:
    """Refuses held-out files that other eras train on. The job has checked only its own."""
    sets = job.held_out_sets.values()
    files = [part.file for each in sets for part in each.targets(0, len(each))]
    if job.owns_held_out and job.held_out is not None:
        files += job.held_out.paths
    for era in _with_steps(eras):
        held_out = files if era.spec.data != job.brought.training else []
        # An amendment's record keeps the first files while the hosts bring their own.
        if era.amendments and not job.owns_held_out:
            table = HeldOut.of(era.sources).table or {}
            held_out = held_out + files_of({"files": table.get("held_out", ())})
        if held_out:
            require_apart(files_of(era.sources.data), held_out)


def _with_steps(eras: Sequence[Era]) -> Iterable[Era]:
    """The eras that have steps: of several that begin at one step, the last."""
    return {era.first_step: era for era in eras}.values()


def held_out_record(job: Job) -> HeldOut | None:
    if isinstance(job, HostJob):
        return job.held_out_record
    # A stored job that begins a run has another's sources, which may name other held-out data.
    if job.held_out_fingerprint in (job.sources.held_out, None):
        return None
    return _with_scripted(HeldOut.of(job.sources), job.held_out_fingerprint, job)
