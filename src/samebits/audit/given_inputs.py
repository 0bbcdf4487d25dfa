"""Matches the job, data or files that an auditor brings to the steps of a run."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from os import PathLike
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits import job as jobs
from samebits.audit.ancestors import ancestors_of
from samebits.audit.inputs import Inputs, Mismatch, compare_specs
from samebits.audit.status import Run
from samebits.cluster.events import Notice
from samebits.compat.callers_rows import as_the_runs_read, with_the_runs_rows
from samebits.compat.old_held_out import may_lack_fingerprints
from samebits.data.recorded import names_files
from samebits.data.table import tokenizes
from samebits.errors import Damaged, Refused
from samebits.job.amended import has_spec
from samebits.job.data_finder import Era, eras_of
from samebits.job.inheriting import as_it_was_forked
from samebits.job.pinned_files import with_the_runs_files
from samebits.job.resuming import resuming
from samebits.job.row_samples import OnFewRows, refuse
from samebits.models import Weights
from samebits.spec import Spec, differences
from samebits.store.log.held_out import HeldOut, held_out_fingerprints
from samebits.store.log.run_log import RunLog
from samebits.store.starting import stored_weights

Resolve = Callable[[config.Table], jobs.Job]

_UNREAD_BASE = (
    "A fork reads no starting weights, so model.pretrained is only what its config named. To check "
    "what the run began from, replay with --from 1."
)
_OTHER_OPERATIONS = " Those steps have other operations, so your code is not checked for them."


def ignore_notice(notice: Notice) -> None:
    pass


def brought_inputs(
    log: RunLog,
    eras: Sequence[Era],
    job: jobs.Job | str | PathLike[str] | None,
    data: Any,
    overrides: config.Overrides,
    on_event: Callable[[Notice], None] = ignore_notice,
    memo: datasets.Memo | None = None,
    parents: Sequence[Run] = (),
    on_few_rows: OnFewRows = refuse,
) -> Inputs:
    """What the caller brought, which must be of some of these `eras`.

    Raises `Mismatch` if it is not the run's at all, nor that of a run that it was forked from.
    """
    try:
        return _inputs_for(log, eras, job, data, overrides, on_event, memo, on_few_rows)
    except Mismatch as mismatch:
        line: list[Era] = []
        for ancestor, then in ancestors_of(log, parents):
            line = [*eras_of(ancestor, then.all_amendments), *line]
        if not line:
            raise
        try:
            _inputs_for(log, [*line, *eras_of(log)], job, data, overrides, ignore_notice, memo)
        except (Mismatch, Refused, Damaged):
            raise mismatch from None
    raise Refused(
        "What you brought is of this run or one that it was forked from, but for other steps. Give "
        "only that of the steps that you named, or of the stretches that were drawn."
    )


def _inputs_for(
    log: RunLog,
    eras: Sequence[Era],
    job: jobs.Job | str | PathLike[str] | None,
    data: Any,
    overrides: config.Overrides,
    on_event: Callable[[Notice], None],
    memo: datasets.Memo | None,
    on_few_rows: OnFewRows = refuse,
) -> Inputs:
    logs = [era.log for era in eras]
    if job is None:
        rows = (
            None if data is None else as_the_runs_read(datasets.as_dataset(data), logs, on_few_rows)
        )
        inputs = _named_inputs(eras, rows, overrides, memo)
        if "model" in config.override({}, overrides) and all(each.state.origin for each in logs):
            on_event(Notice(_UNREAD_BASE))
        return inputs
    if data is not None:
        raise Refused("A job brings its own data. Pass `job` or `data`, not both.")
    keys = config.dotted(config.override({}, overrides))
    resolve = partial(_resolve, log, eras, job, on_event)
    given, inputs = _job_and_files(eras, resolve, keys, memo)
    if "data.tokenizer" in keys and not tokenizes(given.sources.data):
        raise Refused("Your config's data needs no tokenizer, so leave out data.tokenizer.")
    given = with_the_runs_rows(given, logs, on_few_rows)
    others = [era for era in eras if not has_spec(given, era)]
    if len(others) == len(eras):
        _refuse_job(given, log, eras)
    _compare_held_out(given, keys, [log, *logs], on_event)
    for era in others:
        own = resuming(given, era.spec, era.log).seal()
        if lines := differences(own, era.spec):
            since = f"From step {era.first_step} on, your job against the run"
            code = "" if own.graph == era.spec.graph else _OTHER_OPERATIONS
            on_event(Notice(f"{since}: {'; '.join(lines)}. The run's values are used.{code}"))
    inputs.add(given)
    return inputs


def _named_inputs(
    eras: Sequence[Era],
    rows: datasets.Dataset | None,
    overrides: config.Overrides,
    memo: datasets.Memo | None,
) -> Inputs:
    """A pattern may match several eras' files. If it matches others too, it stands for one's."""
    tables = config.override({}, overrides)
    inputs = Inputs(rows, None, config.dotted(tables), memo)
    try:
        inputs.require_used(eras)
    except Mismatch:
        recorded = [{"data": era.sources.data} for era in reversed(eras)]
        pinned = with_the_runs_files(tables, recorded, set(), Path.cwd())
        if pinned == tables:
            raise
        inputs = Inputs(rows, None, config.dotted(pinned), memo)
        inputs.require_used(eras)
    return inputs


def _compare_held_out(
    job: jobs.Job, keys: config.Table, logs: Sequence[RunLog], on_event: Callable[[Notice], None]
) -> None:
    """Files that `keys` name must be the run's. A config's own may be meant for its next start."""
    job.seal()
    own = HeldOut.of(job.sources)
    sets = {f"held_out.{name}.files": own.sets[name] for name in own.tables if name in own.sets}
    if own.table and own.fingerprint:
        sets["data.held_out"] = own.fingerprint
    logs = list(dict.fromkeys(logs))
    for key, fingerprint in sets.items():
        if any(fingerprint in held_out_fingerprints(log) for log in logs):
            continue
        foreign = f"The run has no record of the files of {key}."
        mask = key.removesuffix("files") + "mask" if key.endswith(".files") else f"{key}_mask"
        if keys.keys() & {key, mask} and not any(map(may_lack_fingerprints, logs)):
            raise Refused(
                f"{foreign} Name its own, or leave them out, in the config too: no step needs them."
            )
        on_event(Notice(f"{foreign} No step needs them, and a replay doesn't vouch for them."))


def _resolve(
    log: RunLog,
    eras: Sequence[Era],
    job: jobs.Job | str | PathLike[str],
    on_event: Callable[[Notice], None],
    keys: config.Table,
) -> jobs.Job:
    """The auditor's job, with the run's copy of any starting weights that can't be read."""

    def own_copy() -> tuple[Spec, Weights | None]:
        on_event(Notice("Your config's weights are not compared. The run's own copy is used."))
        spec = log.spec_after(())
        return spec, stored_weights(log.store, spec.weights, log.sources())

    known = [*eras_of(log), *eras]  # Of those that fit a config, the last is taken.
    with suppress(Refused):
        return as_it_was_forked(jobs.resolve(job, keys, log.sources, eras=known)[0], log)
    return as_it_was_forked(jobs.resolve(job, keys, log.sources, own_copy, eras=known)[0], log)


def _job_and_files(
    eras: Sequence[Era], resolve: Resolve, keys: config.Table, memo: datasets.Memo | None
) -> tuple[jobs.Job, Inputs]:
    paths = [key for key in keys if key.startswith("data.") and names_files(key[len("data.") :])]
    if paths and len({each.spec.data for each in eras}) > 1:
        return _with_its_own_files(eras, resolve, keys, paths, memo)
    given = resolve(keys)
    if paths and not any(has_spec(given, era) for era in eras):
        with suppress(Refused, Mismatch):
            return _with_its_own_files(eras, resolve, keys, paths, memo)
    return given, Inputs(memo=memo)


def _with_its_own_files(
    eras: Sequence[Era],
    resolve: Resolve,
    keys: config.Table,
    paths: Sequence[str],
    memo: datasets.Memo | None,
) -> tuple[jobs.Job, Inputs]:
    """The job with one era's files, in that era's order, from among all that `paths` name."""
    keys = dict(keys)
    files = {key: keys.pop(key) for key in paths}
    tokenizer = {key: keys[key] for key in keys if key == "data.tokenizer"}
    inputs = Inputs(overrides=files | tokenizer, memo=memo)
    inputs.require_used(eras)
    tried: list[jobs.Job | Refused] = []
    for era in eras:
        try:
            given = resolve(keys | inputs.keys_for(era))
        except Refused as refusal:  # It may be the config of another era.
            tried.append(refusal)
            continue
        if has_spec(given, era):
            return given, inputs
        tried.insert(0, given)
    if isinstance(tried[0], Refused):
        raise tried[0]
    return tried[0], inputs


def _refuse_job(given: jobs.Job, log: RunLog, eras: Sequence[Era]) -> None:
    era = eras[-1]
    own = resuming(given, era.spec, era.log)
    parent = log.state.start.parent if log.state.start else None
    is_the_parents = parent is not None and parent.spec == given.seal().hash
    if is_the_parents or any(has_spec(given, each) for each in eras_of(log)):
        lines = "; ".join(differences(era.spec, own.seal()))
        raise Refused(
            f"None of these steps had your job, though the run records it for others. Step "
            f"{era.first_step} against your job: {lines}. Give the job of the steps that you "
            "named, or of the stretches that were drawn, or only the data."
        )
    source = era.log.sources().model.get("weights")
    is_same_source = source and source == given.sources.model.get("weights")
    if is_same_source and replace(own.spec, weights=era.spec.weights) == era.spec:
        raise Refused(
            f"Your job is the run's, but {source} gives it other weights than when the run began. "
            "Name the step or the files that it began from, or give only the data."
        )
    compare_specs(era.spec, own.spec)
