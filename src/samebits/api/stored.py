"""A run's own job, from its stored graph and the inputs that it recorded."""

import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from os import PathLike
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from samebits import config, models
from samebits import data as datasets
from samebits.audit.inputs import Mismatch, named_weights, require_fingerprint, starting_weights
from samebits.compat.callers_rows import as_the_runs_read, as_the_runs_scored
from samebits.config import Overrides, Settings, Table
from samebits.data.mixture import to_score
from samebits.data.recorded import names_held_out_files
from samebits.data.table import held_out_files, held_out_rows, named_sets, with_held_out_files
from samebits.errors import Refused
from samebits.job import Job
from samebits.job.amended import HostJob
from samebits.job.data_finder import DataFinder, Era, OtherData, eras_of, memo_of, moved
from samebits.job.deferred_weights import deferred_weights
from samebits.job.in_force import OF_THE_CLUSTER, InForce
from samebits.models.trained import lineage
from samebits.sources import Sources
from samebits.spec import Place, vocab_of
from samebits.store import Store
from samebits.store.log.held_out import HeldOut
from samebits.store.log.run_log import RunLog
from samebits.store.starting import stored_weights


def stored_job(
    run: str | PathLike[str],
    data: Any = None,
    *,
    weights: models.Weights | None = None,
    held_out: Any = None,
    held_out_sets: Mapping[str, Any] | None = None,
    memo: datasets.Memo | None = None,
) -> Job:
    """A run's own job, from its stored graph, which `train` resumes without the model's code.

    The data and any starting weights must be the run's. What is not given is looked for where the
    run recorded it.
    """
    log = RunLog.open(run)
    if data is None and not log.sources().data and not log.spec_after(()).fed:
        raise Refused(f"The data of {log.store.url} came from a script, so pass it as `data`.")
    given = None
    if data is not None:
        given = as_the_runs_read(datasets.as_dataset(data, may_be_fed=True), [log])
    eras, finder = eras_of(log), DataFinder(given, {}, memo)
    with _refusing_others():
        finder.require_used(eras)
        if given is None:
            era = _first_at_hand(eras, finder)
            data = finder.dataset(era)
        else:
            data = given
            era = next(each for each in eras if each.has(given))
        if weights is not None and not stored_weights(log.store, era.spec.weights):
            require_fingerprint(weights, {era.spec.weights}, memo)
        job = _job(era, data, weights, memo)
    if held_out is None and held_out_sets is None and era.sources.data:
        try:
            _hold_out_as_last_time(job, era, {}, {}, {})
            return job
        except Refused as problem:
            warnings.warn(
                f"The job has no held-out data, unless you pass it. {problem}", stacklevel=2
            )
    if held_out is not None:
        held_out = as_the_runs_scored(to_score(held_out), [log])
    sets = (held_out_sets or {}).items()
    _hold_out(job, held_out, {name: as_the_runs_scored(to_score(x), [log]) for name, x in sets})
    return job


def from_the_run(
    run: str | PathLike[str], overrides: Overrides, joining: bool, timeout: float = Store.timeout
) -> tuple[Job, Settings]:
    """The job that a run has stored, with its last generation's settings.

    `overrides` may change only settings, and say where the inputs are now.

    Its layout and its least number of hosts hold only for a host that is `joining` it.
    """
    log = RunLog.open(run, timeout)
    eras = eras_of(log)
    era = _next_era(eras)
    last = InForce.next_in(era).own_settings
    if not joining:
        last = {key: last[key] for key in last if not key.startswith(OF_THE_CLUSTER)}
    if "layout.isa" in log.state.settings:  # An amended one holds only on the hosts that have it.
        last = {key: last[key] for key in last if key != "layout.isa"}
    tables = config.override(config.override({}, last), overrides)
    keys, sets, model = (_keys(tables, section) for section in ("data", "held_out", "model"))
    fixed = [*tables.keys() & {"train", "optimizer", "schedule", "lora"}]
    if fixed := fixed + [f"model.{key}" for key in model if key != "pretrained"]:
        raise Refused(f"Without a config, {min(fixed)} can't be set here. Use samebits amend.")
    settings = config.convert(tables, Settings)
    is_fed = bool(log.spec_after(()).fed)
    if is_fed and (keys or sets or log.sources().held_out or log.sources().held_out_sets):
        raise Refused(
            f"{log.store.url} has a feed, so only a script can give it held-out data. Train "
            "samebits.stored_job(run, held_out=...), or run the run's own script."
        )
    if not log.sources().data and not is_fed:
        raise Refused(
            f"The data of {log.store.url} came from a script. Run that script, with "
            "samebits.stored_job(run, data) as its job if the model's code has changed."
        )
    files = {key: value for key, value in keys.items() if names_held_out_files(key, value)}
    keys = {key: value for key, value in keys.items() if key not in files}
    memo = memo_of(log)
    finder = DataFinder(None, keys, memo)
    with _refusing_others():
        finder.require_used(eras)
        weights = named_weights(eras, model, memo) if model else None
        job = _job(era, finder.dataset(era), weights, memo)
    held_out = None if is_fed else _hold_out_as_last_time(job, era, keys, files, sets)
    host = HostJob(job, keys)
    host.held_out_record = held_out
    return host, settings


def _keys(tables: Table, section: str) -> Table:
    if not isinstance(table := tables.pop(section, {}), dict):
        raise Refused(f"Can't set {section}. Name a key in a section, as in data.files.")
    return config.dotted(table)


def _next_era(eras: list[Era]) -> Era:
    """The era of the step that training goes on with."""
    state = eras[0].log.state
    return eras[len(state.amendments_through(state.saved))]


def _first_at_hand(eras: list[Era], finder: DataFinder) -> Era:
    """The first era, or the one that training goes on with if the first's data is gone."""
    with suppress(Refused):
        finder.dataset(eras[0])
        return eras[0]
    return _next_era(eras)


@contextmanager
def _refusing_others() -> Iterator[None]:
    try:
        yield
    except OtherData as error:
        raise Refused(f"The data is not the run's. {error}") from None
    except Mismatch as error:
        raise Refused(f"The weights are not the run's. {error}") from None


def _job(
    era: Era, data: datasets.Dataset, given: models.Weights | None, memo: datasets.Memo | None
) -> Job:
    deferred = deferred_weights(era.log) if given is None else None
    weights = deferred or starting_weights(era, given, memo)
    # Resuming takes the place in the data from the run.
    job = Job.stored(replace(era.spec, start=Place(), amends=""), data, weights)
    job.sources = era.sources
    return job


def _hold_out(job: Job, held_out: Any, sets: Mapping[str, Any]) -> None:
    if held_out is not None:
        job.held_out = to_score(held_out)
        job.held_out_fingerprint = job.held_out.seal()
    job.hold_out(sets)
    sealed = {name: each.seal() for name, each in job.held_out_sets.items()}
    job.sources = replace(job.sources, held_out_sets=sealed)


def _hold_out_as_last_time(job: Job, era: Era, keys: Table, files: Table, sets: Table) -> HeldOut:
    """`files` and `sets` are keys that name other held-out data, and `keys` the rest of [data]."""
    vocab, training = vocab_of(era.spec), era.sources.data
    last = InForce.next_in(era).held_out(search="held_out" not in files)
    tokenizer = {"tokenizer": keys["tokenizer"]} if "tokenizer" in keys else {}
    table, held_out = None, held_out_rows(job.data)
    if last.table or files:
        try:
            table = with_held_out_files((last.table or training) | tokenizer, files, Path.cwd())
            held_out = held_out_files(table, vocab)
        except Refused as problem:
            raise moved(problem, "--set data.held_out=PATH") from None
        if not files and last.fingerprint not in (held_out.seal(), None):
            raise Refused(
                "The run's held-out data has changed since it was recorded. Restore it, or to "
                "take it as it is, name it with --set data.held_out=PATH."
            )
    tables = {name: own | tokenizer for name, own in last.tables.items()}
    kept = {name for name in tables if not any(key.startswith(f"{name}.") for key in sets)}
    try:
        tables = config.override(tables, sets)
        opened, tables = named_sets(tables, training, Path.cwd(), vocab, kept=kept)
    except Refused as problem:
        raise moved(problem, "--set held_out.NAME.files=PATH") from None
    lineage.require_no_other_tokens(Sources(held_out_tables=tables), era.sources)
    for name, dataset in opened.items():
        if name in kept and last.sets.get(name) not in (dataset.seal(), None):
            raise Refused(
                f"The held-out set {name} has changed since it was recorded. Restore it, or to "
                f"take it as it is, name it with --set held_out.{name}.files=PATH."
            )
    _hold_out(job, held_out, opened)
    return HeldOut(job.held_out_fingerprint, table, tables, job.sources.held_out_sets)
