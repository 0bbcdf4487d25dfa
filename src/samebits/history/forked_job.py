"""The job of a fork: the one in force in its parent, with what the user changes."""

from collections.abc import Sequence
from os import PathLike
from pathlib import Path

from msgspec.structs import replace

from samebits import config
from samebits import job as jobs
from samebits.audit.inputs import Mismatch, starting_weights
from samebits.cluster.protocol.terms import with_given
from samebits.config import Overrides, Settings, Table
from samebits.data.table import files_of, has_earlier_rules, named_sets
from samebits.errors import Refused
from samebits.history.amend import TRAIN_KEYS, with_recipe
from samebits.history.amended_data import amended_table
from samebits.job import Job
from samebits.job.data_finder import DataFinder, Era, eras_of, memo_of
from samebits.job.deferred_weights import deferred_weights
from samebits.job.inheriting import RECIPE, with_data_table, with_the_amendments
from samebits.spec import Place, vocab_of
from samebits.store.log.entries import RunState
from samebits.store.log.held_out import HeldOut
from samebits.store.log.run_log import RunLog

Given = Job | str | PathLike[str] | None

_OF_THE_CLUSTER = ("layout.", "cluster.min_hosts")


def eras_in_force(log: RunLog, state: RunState, step: int) -> list[Era]:
    """A run's eras through that of the step after `step`, but for one that only ends it there."""
    due = list(state.amendments_through(step))
    while len(due) > len(state.amendments_before(step)) and due[-1].steps <= step:
        due.pop()
    return eras_of(log, due)


def forked_job(
    given: Given, overrides: Overrides, eras: Sequence[Era], step: int
) -> tuple[Job, Settings]:
    """The job and settings of a fork after `step`. The last of the `eras` is in force there."""
    era, tables = eras[-1], config.override({}, overrides)
    named = config.dotted(tables)
    inherited = era.amendments[-1].settings if era.amendments else {}
    if given is None:
        job, settings = _from_the_run(era, tables, step)
        current = era.log.state.current
        last = current.settings if current else (era.sources.settings or {})
        inherited = last | inherited
    else:
        job, settings = _resolved(given, overrides, era)
        job = with_the_amendments(job, eras, named)
    keys = (key for key in inherited if key not in named and not key.startswith(_OF_THE_CLUSTER))
    return job, with_given(settings, {key: inherited[key] for key in keys})


def _resolved(
    given: Job | str | PathLike[str], overrides: Overrides, era: Era
) -> tuple[Job, Settings]:
    """The user's job. It keeps earlier tokenizer rules only to go on with its parent's text."""
    sources = era.sources
    job, settings = jobs.resolve(given, overrides, lambda: sources)
    table, parents = job.sources.data, sources.data
    if not has_earlier_rules(table) or {*files_of(table)} & {*files_of(parents)}:
        return job, settings
    ours, theirs = ({x.data, *(share.data for share in x.mixture)} for x in (job.spec, era.spec))
    if ours & theirs:
        return job, settings
    unpinned = {
        key: parents[key] for key in parents.keys() - {"tokenizer_rules", "tokenizer_built"}
    }
    return jobs.resolve(given, overrides, lambda: replace(sources, data=unpinned))


def _from_the_run(era: Era, tables: Table, step: int) -> tuple[Job, Settings]:
    """The stored graph and data, with any keys that an amendment could set."""
    sources = replace(era.sources, passed_over=[])
    if not sources.data:
        raise Refused(
            f"The data of {era.log.store.url} came from a script. Fork it there, with its Job or "
            "with samebits.stored_job(run, data)."
        )
    _require_no_trace(tables)
    recipe = {name: tables.pop(name) for name in RECIPE if name in tables}
    keys = config.as_builtins(config.dotted(tables.pop("data", {})), "data")
    spec = replace(with_recipe(era, recipe, step), start=Place(), amends="")
    memo = memo_of(era.log, read_only=True)
    try:
        weights = deferred_weights(era.log) or starting_weights(era, None, memo)
    except Mismatch as error:
        raise Refused(f"The run's starting weights have changed. {error}") from None
    job = Job.stored(spec, DataFinder(None, {}, memo).dataset(era), weights)
    job.sources, held_out = sources, HeldOut.of(sources)
    table = amended_table(sources, held_out, keys) if keys else sources.data
    job = with_data_table(job, table)
    if job.draft.mixture != spec.mixture:
        job = job.with_spec(job.draft.with_the_newest_order())
    tables_of_sets = held_out.tables
    job.hold_out(named_sets(tables_of_sets, table, Path(), vocab_of(spec), kept=tables_of_sets)[0])
    return job, config.convert(tables, Settings)


def _require_no_trace(tables: Table) -> None:
    for key in config.dotted(tables):
        section, _, name = key.partition(".")
        if not name:
            raise Refused(f"Can't set {key}. Name a key in a section, as in optimizer.lr.")
        if section in ("model", "lora", "held_out") or (
            section == "train" and name not in TRAIN_KEYS
        ):
            raise Refused(f"To change {key}, give `fork` the run's config too.")
