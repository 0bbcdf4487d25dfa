"""A run's job as its amendments have changed it.

Every host holds the job that the run began with. For each generation it works out the spec that is
in force from the log, and opens other data only if an amendment has changed that.
"""

from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from samebits import data as datasets
from samebits.config import Table
from samebits.data.table import named_sets
from samebits.errors import Refused
from samebits.job.config_file import vocab_of
from samebits.job.definition import Job
from samebits.spec import Spec
from samebits.store import Amended, RunLog
from samebits.store.description import specs_of
from samebits.store.memo import StoreMemo


class Datasets(Struct, frozen=True):
    training: datasets.Dataset
    held_out: datasets.Dataset | None
    held_out_sets: dict[str, datasets.Dataset]


class Change(Struct, frozen=True):
    """Makes a run's job into that of some of its steps. It is small unless the data differs."""

    spec: Spec
    data: Datasets | None = None

    def applied(self, job: Job) -> Job:
        job = job.with_spec(self.spec)
        if self.data:
            job.data, job.held_out = self.data.training, self.data.held_out
            job.held_out_sets = self.data.held_out_sets
        return job


def open_data(spec: Spec, sources: Table) -> Datasets:
    """The datasets that a run's recorded tables name."""
    table, vocab = sources["data"], vocab_of(spec)
    sets = named_sets(sources.get("held_out_tables", {}), table, Path.cwd(), vocab)[0]
    return Datasets(*datasets.from_record(table, vocab), sets)


def change_for(job: Job, log: RunLog, amendments: tuple[Amended, ...]) -> Change:
    """From `job`, which is the run's own at some step, to the job after these `amendments`."""
    spec = log.spec_after(amendments)
    if spec.data == job.spec.data:
        return Change(spec)
    data = open_data(spec, log.sources(amendments))
    if (found := data.training.seal(StoreMemo(log.store))) != spec.data:
        raise Refused(
            f"The data that the run recorded has changed: its fingerprint is {found} on this host, "
            f"and the run's is {spec.data}. Restore the files."
        )
    for each in filter(None, (data.held_out, *data.held_out_sets.values())):
        each.seal()
    return Change(spec, data)


def later_specs(log: RunLog) -> list[Spec]:
    """Those that amendments gave the run."""
    start, amendments = log.state.start, log.state.all_amendments
    return specs_of(log.store, start, amendments)[1:] if start and amendments else []


def spec_once_had(job: Job, log: RunLog) -> Spec | None:
    """The spec that an amendment gave the run, if `job` is that of a config with its values."""
    first = log.spec_after(())
    for spec in reversed(later_specs(log)):
        own = job.resuming(spec, log.sources).spec
        # A config that takes its model from the run has the run's first graph.
        if own.graph in (first.graph, spec.graph) and replace(own, graph=spec.graph) == spec:
            return spec
    return None


def as_at_the_start(job: Job, log: RunLog) -> Job:
    """The job that the run began with, from one that it had later."""
    change = change_for(job, log, ())
    job = change.applied(job)
    if change.data:
        job.sources = log.sources()
        job.held_out_fingerprint = job.held_out.seal() if job.held_out else None
    return job
