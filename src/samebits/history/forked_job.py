"""The job of a fork: the one in force in its parent, with what the user changes."""

from collections.abc import Sequence
from os import PathLike
from pathlib import Path

from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits import job as jobs
from samebits.audit.inputs import Mismatch, starting_weights
from samebits.cluster.protocol.terms import flatten, with_given
from samebits.compat.old_graphs import needs_a_new_trace
from samebits.config import Overrides, Settings, Table
from samebits.data.recorded import addressed
from samebits.data.table import files_of, has_earlier_rules, held_out_files, named_sets
from samebits.errors import Refused
from samebits.history.amend import TRAIN_KEYS, with_recipe
from samebits.history.amended_data import amended_table
from samebits.job import Job
from samebits.job.data_finder import DataFinder, Era, era_after, memo_of, moved
from samebits.job.deferred_weights import deferred_weights
from samebits.job.in_force import OF_THE_CLUSTER, InForce, passed_over_settings
from samebits.job.inheriting import OTHER_FIELDS, RECIPE, with_the_amendments
from samebits.spec import Place, vocab_of
from samebits.store.log.entries import Amended, RunState
from samebits.store.log.held_out import HeldOut
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog

Given = Job | str | PathLike[str] | None

_NAME_INPUTS = ("files", "kind", "mask", "tokenizer")  # keys that replace what a source reads


def amendments_in_force(state: RunState, step: int) -> tuple[Amended, ...]:
    """A run's amendments for the step after `step`, but for one that only ends it there."""
    due = list(state.amendments_through(step))
    while len(due) > len(state.amendments_before(step)) and due[-1].steps <= step:
        due.pop()
    return tuple(due)


def last_state_with(log: RunLog, checkpoint: Checkpoint) -> RunState:
    """The last state that kept a checkpoint. Its step may have been amended since it was saved."""
    state = log.state
    for record in () if checkpoint in state.checkpoints else log.history():
        if record.state and checkpoint in record.state.checkpoints:
            state = record.state
    return state


def forked_job(
    given: Given, overrides: Overrides, eras: Sequence[Era], step: int
) -> tuple[Job, Settings]:
    """The job and settings of a fork after `step`. The last of the `eras` is in force there."""
    parent, tables = InForce.next_in(eras[-1]), config.override({}, overrides)
    named = config.dotted(tables)
    inherited = parent.amended_settings
    if given is None:
        job, own = _from_the_run(parent, tables, step)
        inherited = parent.own_settings | inherited
    else:
        job, own = _resolved(given, overrides, parent.era)
        job = with_the_amendments(job, eras, named)
        own = parent.over(own, named)
        left_open = (key for key in parent.retention if flatten(own)[key] is None)
        inherited = {key: parent.retention[key] for key in left_open} | inherited
    keys = (key for key in inherited if key not in named and not key.startswith(OF_THE_CLUSTER))
    settings = with_given(own, {key: inherited[key] for key in keys})
    replaced = _replaced_settings(parent, own, settings)
    job.sources = replace(job.sources, passed_over=[*job.sources.passed_over, *replaced])
    return job, settings


def _replaced_settings(
    parent: InForce, own: Settings, settings: Settings
) -> list[tuple[list[str], object]]:
    """Each value that a config may still have for a setting that has been amended."""
    pairs, defaults, now = passed_over_settings(parent.era), flatten(Settings()), flatten(settings)
    earlier = [defaults, flatten(own), parent.own_settings]
    earlier += [each.settings for each in parent.era.amendments]
    for key in parent.amended_settings:
        if not key.startswith((*OF_THE_CLUSTER, "trace.")):
            pairs += [(key, values[key]) for values in earlier if key in values]
    return [(key.split("."), old) for key, old in dict.fromkeys(pairs) if old != now[key]]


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


def _from_the_run(parent: InForce, tables: Table, step: int) -> tuple[Job, Settings]:
    """The stored graph and data, with any keys that an amendment could set."""
    era, held_out = parent.era, _held_out_after(parent, step)
    sources = replace(era.sources, passed_over=[])
    if not sources.data:
        raise Refused(
            f"The data of {era.log.store.url} came from a script. Fork it there, with its Job or "
            "with samebits.stored_job(run, data)."
        )
    _require_no_trace(tables)
    if needs_a_new_trace(era.spec, sources):
        raise Refused(
            f"An earlier release traced the model of {era.log.store.url}, and a fork needs a new "
            "trace. Give `fork` the run's config too, which `samebits config` prints."
        )
    recipe = {name: tables.pop(name) for name in RECIPE if name in tables}
    keys = config.as_builtins(config.dotted(tables.pop("data", {})), "data")
    spec = replace(with_recipe(era, recipe, step), start=Place(), amends="")
    memo = memo_of(era.log, read_only=True)
    try:
        weights = deferred_weights(era.log) or starting_weights(era, None, memo)
    except Mismatch as error:
        raise Refused(f"The run's starting weights have changed. {error}") from None
    _require_the_unnamed_sources(era, keys, memo)
    _require_the_unnamed_held_out(held_out, keys, vocab_of(spec))
    sources = replace(sources, data=parent.data_table(held_out))
    table = amended_table(sources, HeldOut.of(sources), keys) if keys else sources.data
    data, scored = datasets.from_record(table, vocab_of(spec))
    fields = spec.graph.fields
    is_cut_alike = ("documents" in data.fields) == ("documents" in fields)
    if not is_cut_alike or any(data.fields.get(name) != fields[name] for name in fields):
        raise Refused(OTHER_FIELDS)
    job = Job.stored(spec, data, weights)
    sets, kept = named_sets(held_out.tables, table, Path(), vocab_of(spec), kept=held_out.tables)
    for name, dataset in sets.items():
        if held_out.sets.get(name) not in (dataset.seal(), None):
            raise Refused(
                f"The held-out set {name} has changed since it was recorded. Restore it, or to "
                "take it as it is, give `fork` the run's config too."
            )
    job.sources = replace(sources, data=table, held_out_tables=kept, held_out_sets={})
    job.hold_out(sets)
    return job.with_data(data, scored), config.convert(tables, Settings)


def _held_out_after(parent: InForce, step: int) -> HeldOut:
    """That of the last hosts, unless they brought it for other training data than this step's."""
    log = parent.era.log
    last = era_after(log, log.state.amendments_through(log.state.step))
    if last.spec.data != parent.era.spec.data:
        parent = InForce(parent.era, InForce.at(log, step + 1).generation)
    return parent.held_out()


def _require_the_unnamed_held_out(held_out: HeldOut, keys: Table, vocab: int) -> None:
    if not held_out.table or keys.keys() & {"held_out", "held_out_mask", "tokenizer"}:
        return
    try:
        found = held_out_files(held_out.table, vocab).seal()
    except Refused as problem:
        raise moved(problem, "--set data.held_out=PATH") from None
    if held_out.fingerprint not in (found, None):
        raise Refused(
            "The run's held-out data has changed since it was recorded. Restore it, or to take it "
            "as it is, name it with --set data.held_out=PATH."
        )


def _require_the_unnamed_sources(era: Era, keys: Table, memo: datasets.Memo) -> None:
    """A source must be what the run recorded, unless `keys` name other inputs for it."""
    named = {name for name, setting in map(addressed, keys) if setting in _NAME_INPUTS}
    finder = DataFinder(None, {}, memo)
    for fingerprint, name in era.fingerprints.items():
        if not named & {name, None}:
            finder.source(era, fingerprint)


def _require_no_trace(tables: Table) -> None:
    for key in config.dotted(tables):
        section, _, name = key.partition(".")
        if not name:
            raise Refused(f"Can't set {key}. Name a key in a section, as in optimizer.lr.")
        if section in ("model", "lora", "held_out") or (
            section == "train" and name not in TRAIN_KEYS
        ):
            raise Refused(f"To change {key}, give `fork` the run's config too.")
