"""A fork goes on from the job in force at its step, although its config may be from before that.

Hosts keep their config after an amendment. So a value that an amendment has replaced is no change
of the user's, and the fork takes the amended one. Its sources record the values that it passed
over, by which it knows that config again, and so do its own forks.
"""

from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from samebits import config
from samebits import data as datasets
from samebits.config import Table
from samebits.data.recorded import sources_of
from samebits.errors import Refused
from samebits.job.batches import graph_for
from samebits.job.checks import check_recipe
from samebits.job.data_finder import Era
from samebits.job.definition import Job
from samebits.job.resuming import with_the_rules_of
from samebits.sources import Sources
from samebits.spec import Spec, vocab_of
from samebits.store.log.run_log import RunLog

RECIPE: dict[str, type[config.Section]] = {
    "train": config.Train,
    "optimizer": config.Optimizer,
    "schedule": config.Schedule,
}

OTHER_FIELDS = "Rows of another length, or with other fields, need a config that has them."

Key = tuple[str, ...]  # not dotted, since a source's name may have dots
Values = dict[Key, Any]  # None stands for a key that is left out


def with_the_amendments(job: Job, eras: Sequence[Era], named: Collection[str]) -> Job:
    """`job` with what the last of the `eras` has, wherever it has an earlier one's value.

    The dotted keys that the user has `named` stay as they are.
    """
    has_tables = bool(job.sources.data and eras[-1].sources.data)
    own = _values(job.draft, job.sources, has_tables)
    *earlier, now = (_values(era.spec, era.sources, has_tables) for era in eras)
    if passed_over := _passed_over(eras[0].sources):
        earlier.append([*earlier, now][0] | passed_over)
    stale = {key for then in earlier for key in _outdated(own, then, now)}
    stale = {key for key in stale if ".".join(key) not in named}
    if not has_tables and _has_replaced_data(job, eras):
        raise Refused(
            "An amendment has replaced this job's data. To fork with the amended data, give the "
            "run's config, or no job at all."
        )
    if stale:
        job = _with_values(job, own, {key: now.get(key) for key in stale}, eras[-1].spec)
    job = job.with_spec(job.draft)
    values = [(list(key), own.get(key)) for key in sorted(stale)]
    job.sources = replace(job.sources, passed_over=values)
    return job


def as_it_was_forked(job: Job, log: RunLog) -> Job:
    """A fork's first job, if `job` is the one that `fork` was given. Otherwise `job` itself."""
    if not (passed_over := _passed_over(sources := log.sources())):
        return job
    has_tables = bool(job.sources.data and sources.data)
    own, spec = _values(job.draft, job.sources, has_tables), log.spec_after(())
    first = _values(spec, sources, has_tables)
    given = first | passed_over
    # Files may have moved, so the caller compares the rest of the data, by its fingerprint.
    compared = [key for key in given if key[0] in RECIPE or key in passed_over]
    if any(own.get(key) != given[key] for key in compared):
        return job
    return _with_values(job, own, {key: first.get(key) for key in passed_over}, spec)


def with_data_table(job: Job, table: Table) -> Job:
    """`job` with the data of a resolved `[data]` table, which its graph must be able to read."""
    data, held_out = datasets.from_record(table, vocab_of(job.draft))
    if data.fields != job.data.fields:
        raise Refused(OTHER_FIELDS)
    job = job.with_data(data, held_out)
    job.sources = replace(job.sources, data=table)
    return job


def _passed_over(sources: Sources) -> Values:
    """Those of the spec. `InForce` reads those of the settings."""
    return {tuple(key): x for key, x in sources.passed_over if key[0] in (*RECIPE, "data")}


def _values(spec: Spec, sources: Sources, has_tables: bool) -> Values:
    """All that an amendment can set, as JSON gives it back. Of a script's data, that is weights."""
    tables = {name: asdict(getattr(spec, name)) for name in RECIPE}
    weights = {share.name: {"weight": share.weights} for share in spec.mixture}
    tables["data"] = sources.data if has_tables else {"sources": weights}
    encoded = msgspec.json.encode(config.as_builtins(tables, ""))
    return dict(_flattened(msgspec.json.decode(encoded)))


def _flattened(table: Table, prefix: Key = ()) -> Iterator[tuple[Key, Any]]:
    for name, value in table.items():
        key = (*prefix, name)
        if isinstance(value, dict) and key[1:2] in ((), ("sources",)):
            yield from _flattened(value, key)
        else:
            yield key, value


def _nested(values: Values) -> Table:
    tables: Table = {}
    for (*parents, name), value in values.items():
        if value is not None or parents[0] != "data":
            table = tables
            for parent in parents:
                table = table.setdefault(parent, {})
            table[name] = value
    return tables


def _outdated(own: Values, then: Values, now: Values) -> set[Key]:
    """The keys that have been amended since `then`, and whose `own` values are of that time."""
    keys = {key for key in then | now if own.get(key) == then.get(key) != now.get(key)}
    if own["schedule", "kind"] not in (then["schedule", "kind"], now["schedule", "kind"]):
        keys = {key for key in keys if key[0] != "schedule"}  # The user has written another.
    inputs = [key for key in then if key[0] == "data" and key[-1] in ("files", "kind")]
    if all(own.get(key) == then[key] or (key in own and key in now) for key in inputs):
        return keys
    # The user has written other data, which gains and loses no source.
    return {key for key in keys if key[0] != "data" or (key[-1] == "weight" and key in own)}


def _has_replaced_data(job: Job, eras: Sequence[Era]) -> bool:
    replaced = {era.spec.data for era in eras} - {eras[-1].spec.data}
    return bool(replaced) and job.spec.data in replaced


def _with_values(job: Job, own: Values, amended: Values, run: Spec) -> Job:
    """`run` is the spec that has the `amended` values."""
    tables, old = _nested(own | amended), job.draft
    try:
        sections = {name: config.convert(tables[name], kind, name) for name, kind in RECIPE.items()}
        check_recipe(new := replace(old, **sections))
        if new.train.batch != old.train.batch:
            span = Sources(batches=job.other_batches.span if job.other_batches else None)
            new = replace(new, graph=graph_for(new.train, old, job.sources | span))
        job = job.with_spec(new)
        if any(key[0] == "data" for key in amended):
            job = _with_amended_data(job, tables["data"], run)
    except Refused as problem:
        keys = ", ".join(sorted(".".join(key) for key in amended))
        raise Refused(
            f"The fork keeps the run's amendments of {keys}, but: {problem} Give the job the "
            "values that you mean, and name them with --set."
        ) from None
    return job


def _with_amended_data(job: Job, table: Table, run: Spec) -> Job:
    had_a_mixture = bool(job.draft.mixture)
    if "kind" in table:
        job = with_data_table(job, datasets.resolve(table, Path()))
    else:
        parts = sources_of(job.data)
        weighted = {name: (parts[name], x["weight"]) for name, x in table["sources"].items()}
        job = job.with_data(datasets.Mixture(**weighted), job.held_out)
    return job if had_a_mixture else job.with_spec(with_the_rules_of(run, job.draft))
