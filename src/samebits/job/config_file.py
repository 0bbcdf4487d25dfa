"""A job from a TOML config."""

import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from os import PathLike
from pathlib import Path

import msgspec
from msgspec.structs import replace

from samebits import config, models
from samebits import data as datasets
from samebits.config import Optimizer, Schedule, Settings, Train
from samebits.data.bucket import shared_listings
from samebits.data.document_starts import cuts_at_a_token, with_start_tokens
from samebits.data.recorded import names_files
from samebits.data.table import files_of, named_sets, tokenizes
from samebits.data.text.tokenizer import TokenizerName
from samebits.data.text.tokenizer_hashes import TokenizerChanged, unchanged_tokenizer
from samebits.errors import Damaged, Refused
from samebits.interop.pytorch.model import Imported
from samebits.job.bucket_config import read_config
from samebits.job.data_finder import Era, eras_of
from samebits.job.deferred_weights import is_elsewhere
from samebits.job.definition import Job, Recorded
from samebits.job.hub_commits import at_the_runs_commit
from samebits.job.in_force import InForce, kept_amendments
from samebits.job.pinned_files import with_the_runs_files
from samebits.models.arrays import kept_in_the_run
from samebits.models.trained import lineage
from samebits.models.trained.naming import starting_arrays
from samebits.sources import Sources
from samebits.spec import Spec, vocab_of
from samebits.store.log.run_log import RunLog
from samebits.userfiles import address

# Gives that run's spec, and its own copy of its starting weights if it has one.
Stored = Callable[[], tuple[Spec, models.Weights | None]]
# Opens the log of the run that a host is to train, which may not have begun.
ToTrain = Callable[[], RunLog]
# The keys of `[data]` for the fields of a `TokenizerName`.
_TOKENIZER_KEYS = ("tokenizer", "tokenizer_revision", "tokenizer_rules", "tokenizer_built")


class _File(Settings, frozen=True, kw_only=True):
    model: config.Table
    data: config.Table
    train: Train
    optimizer: Optimizer = Optimizer()
    schedule: Schedule = Schedule()
    held_out: config.Table = {}  # noqa: RUF012
    lora: models.LoRA | None = None


class _Mixture(msgspec.Struct):
    sources: config.Table = {}


def _with_own_paths(earlier: Sources, table: config.Table, written: config.Table) -> Sources:
    """A run's sources, with this config's paths wherever those name the same starting weights.

    `table` is the `[model]` table as it was `written`, resolved.
    """
    first = earlier.model
    keys = {"weights", "pretrained"} & first.keys() & table.keys()
    same = {key: table[key] for key in keys if _is_same(first[key], table[key], written[key])}
    return replace(earlier, model=first | same) if same else earlier


def _is_same(recorded: str, resolved: str, written: str) -> bool:
    """Whether two paths name one input, even if the config has moved with all that it names."""
    if not os.path.isabs(recorded):  # It is in a bucket, or on the hub.
        return False
    if not os.path.exists(recorded):
        if not os.path.isabs(written) and recorded.endswith(f"/{Path(written)}"):
            return True
    elif os.path.exists(resolved):
        return os.path.samefile(recorded, resolved)
    return os.path.realpath(recorded) == os.path.realpath(resolved)


def _with_the_runs_files(file: _File, base: Path, eras: Sequence[Era]) -> _File:
    """With the files of the era whose other keys are most like the config's, or the last of those.

    Held-out files are the run's only while it has hosts, since a restart may bring others.
    """
    names = config.convert(file.data, _Mixture, "data").sources.keys()
    fitting = [
        era
        for era in reversed(eras)
        if era.sources.data.get("sources", {}).keys() == names and _may_have_the_recipe(file, era)
    ]
    records = []
    for era in sorted(fitting, key=lambda era: _other_keys(file.data, base, era)):
        data = era.sources.data
        record = {"data": {key: data[key] for key in data if not key.startswith("held_out")}}
        if era.log.state.under_way:
            held_out = InForce.next_in(era).held_out(search=False)
            own = held_out.table or {}
            record["data"] |= {key: own[key] for key in own if key.startswith("held_out")}
            record["held_out"] = held_out.tables
        records.append(record)
    tables = {"data": file.data, "held_out": file.held_out}
    known = {str(path) for era in eras for path in files_of(era.sources.data)}
    return replace(file, **with_the_runs_files(tables, records, known, base))


def _may_have_the_recipe(file: _File, era: Era) -> bool:
    """A fork's first era also knows the config from before its parent's amendments."""
    spec = era.spec
    if (spec.train, spec.optimizer, spec.schedule) == (file.train, file.optimizer, file.schedule):
        return True
    kept = _passed_over_in(era)
    return bool(kept) and not any(key.endswith((".files", ".mask")) for key in kept)


def _passed_over_in(era: Era) -> list[str]:
    return [] if era.amendments else kept_amendments(era.sources)


def _other_keys(written: config.Table, base: Path, era: Era) -> int:
    """In how many keys a `[data]` table differs from an era's, whatever files they match."""

    def comparable(table: config.Table) -> config.Table:
        values = config.dotted(msgspec.json.decode(msgspec.json.encode(table, enc_hook=str)))
        for key, value in values.items():
            is_held_out = key.startswith("held_out") and not isinstance(value, int)
            if names_files(key) or is_held_out:
                values[key] = bool(value) or None
        return values

    ours, theirs = comparable(written), comparable(era.sources.data)
    if isinstance(name := ours.get("tokenizer"), str) and os.path.exists(base / name):
        ours["tokenizer"] = os.path.abspath(base / name)
    other = {f"data.{key}" for key in ours | theirs if ours.get(key) != theirs.get(key)}
    return len(other.difference(_passed_over_in(era)))


def _with_a_lost_folder(
    table: config.Table, written: config.Table, first: config.Table
) -> config.Table:
    """A base model's folder that is gone would be taken for a name on the hub."""
    place = first.get("pretrained", "")
    if not is_elsewhere(table):
        return table
    was_beside = address(place) and place.endswith(f"/{written['pretrained']}")
    if was_beside or _is_same(place, table["pretrained"], written["pretrained"]):
        return table | {"pretrained": place}
    return table


def _holds_the_model(earlier: Sources, table: config.Table, trains: bool) -> bool:
    """Whether a run can stand in for this `[model]` table, and for what that names."""
    if table == {"kind": "stored"}:
        return bool(earlier)
    first = earlier.model
    is_spared = kept_in_the_run(earlier) or (trains and is_elsewhere(table))
    return is_spared and models.as_recorded(table, first) == first


def _tokenizer_of_the_weights(handed_on: list[Sources], base: config.Table) -> config.Table:
    """The keys of `[data]` for the starting weights' tokenizer, unless it is their base model's."""
    nearest = lineage.with_the_tokenizer([*handed_on, lineage.of_sources(Sources(model=base))])
    if not nearest or nearest.tokenizer["source"] == base["pretrained"]:
        return {}
    values = TokenizerName(**nearest.tokenizer)
    return {key: x for key, x in zip(_TOKENIZER_KEYS, values, strict=True) if x is not None}


def _require_known_tokens(handed_on: Sources, may_have_more: bool) -> None:
    """Refuses to choose a tokenizer if it may not be the one that the weights had."""
    advice = "Set data.tokenizer to the one that they were trained with."
    if may_have_more and not handed_on.tokenizer:
        raise Refused(f"The weights name no tokenizer, and may have added tokens. {advice}")
    try:
        unchanged_tokenizer(handed_on)
    except TokenizerChanged:
        source = handed_on.tokenizer["source"]
        raise Refused(f"The weights' tokenizer in {source} has changed. {advice}") from None


def _recorded_tokenizer(earlier: Sources, table: config.Table) -> config.Table:
    """The same for a fork, or a run that has begun, whose starting weights may be gone."""
    data = earlier.data
    if earlier.tokenizer and "tokenizer" not in data:  # It came with the weights.
        return _tokenizer_of_the_weights([lineage.of_sources(earlier)], table)
    if data.get("tokenizer") == earlier.model.get("pretrained"):
        return {}
    return {key: data[key] for key in _TOKENIZER_KEYS if key in data}


def _open_data(
    table: config.Table, vocab: int, recorded: Recorded
) -> tuple[datasets.Dataset, datasets.Dataset | None]:
    """What a run began with is spared the checks of new data, which its release may have lacked."""
    try:
        return datasets.from_table(table, Path(), vocab)
    except Refused:
        own = recorded().data
        if any(own.get(key) != value for key, value in table.items()):
            raise
    return datasets.from_record(table, vocab)


def _named_sets(
    file: _File, training: config.Table, base: Path, vocab: int, recorded: Recorded
) -> tuple[dict[str, datasets.Dataset], config.Table]:
    earlier = recorded().held_out_tables if file.held_out else None
    return named_sets(file.held_out, training, base, vocab, earlier)


def _with_stored_model(
    file: _File,
    base: Path,
    recorded: Recorded,
    sources: Sources,
    spec: Spec,
    weights: models.Weights | None,
) -> Job:
    if weights is None and spec.weights is not None:
        weights = models.from_table(sources.model, base)[1]
    data, held_out = _open_data(sources.data, vocab_of(spec), recorded)
    asked = {"train": file.train, "optimizer": file.optimizer, "schedule": file.schedule}
    spec = replace(spec, **asked, lora=file.lora, mixture=data.shares)
    job = Job.stored(spec, data, weights, sealed=False)
    job.held_out = held_out
    sets, tables = _named_sets(file, sources.data, base, vocab_of(spec), recorded)
    job.hold_out(sets)
    # The fingerprints of held-out data are this job's to find, and it may have none.
    job.sources = replace(sources, held_out=None, held_out_sets={}, held_out_tables=tables)
    lineage.require_no_other_tokens(job.sources, sources)
    return job


@shared_listings()
def load(
    path: str | PathLike[str],
    overrides: config.Overrides = (),
    recorded: Recorded = Sources,
    stored: Stored | None = None,
    to_train: ToTrain | None = None,
    eras: Sequence[Era] = (),
) -> tuple[Job, Settings]:
    """The job and settings of a TOML config. Paths in it are relative to its folder.

    Its patterns stand for the files of the run `to_train`, or of one of the `eras` to be read.
    """
    tables, base = read_config(path, overrides)
    file = config.convert(tables, _File)
    table = models.resolve(file.model, base)
    with suppress(Damaged):  # which is for the run's start to report
        if log := to_train and to_train():
            file = _with_the_runs_files(file, base, eras_of(log))
            table = _with_a_lost_folder(table, file.model, log.sources().model)
    if eras:
        file = _with_the_runs_files(file, base, eras)
    data_table = datasets.resolve(file.data, base, table.get("pretrained"))
    pinned = "pretrained" in table or "tokenizer" in data_table or table.get("kind") == "stored"
    earlier = (
        recorded() if pinned or "weights" in table or cuts_at_a_token(data_table) else Sources()
    )
    data_table = with_start_tokens(data_table, earlier)
    earlier = _with_own_paths(earlier, table, file.model)
    settings = Settings(file.checkpoint, file.layout, file.cluster, file.eval, file.trace)
    inherits = "pretrained" in table and "tokenizer" not in file.data
    inherits = inherits and "tokenizer" in data_table
    if inherits:
        data_table |= _recorded_tokenizer(recorded(), table)
        place = data_table["tokenizer"]
        is_inherited = place != table["pretrained"] and os.path.isabs(place)
        if is_inherited and tokenizes(data_table) and not os.path.exists(place):
            raise Refused(
                f"The tokenizer that came with the run's weights is no longer in {place}. Give its "
                "new place as data.tokenizer."
            )
    if stored and _holds_the_model(earlier, table, to_train is not None):
        data_table = datasets.pin(data_table, earlier.model, earlier.data)
        sources = replace(earlier, data=data_table)
        return _with_stored_model(file, base, recorded, sources, *stored()), settings
    found = models.as_recorded(table, earlier.model)
    model, weights = models.from_table(found, base)
    if "weights" in table:
        arrays, found = starting_arrays(found)
        arrays.origin = found | (weights.origin if weights else {})
        weights = arrays
        if inherits and not earlier:
            _require_known_tokens(arrays.lineage[0], "vocab" in table and tokenizes(data_table))
            data_table |= _tokenizer_of_the_weights(arrays.lineage, arrays.origin)
    origin = weights.origin if weights else table
    sources = Sources(model=origin, data=datasets.pin(data_table, origin, earlier.data))
    vocab = model.vocab if isinstance(model, Imported) else model.config.vocab
    data, held_out = _open_data(sources.data, vocab, recorded)
    sets, tables = _named_sets(file, sources.data, base, vocab, recorded)
    job = Job(
        model,
        data,
        file.train,
        file.optimizer,
        file.schedule,
        weights=weights,
        lora=file.lora,
        held_out=held_out,
        held_out_sets=sets,
        sources=replace(sources, held_out_tables=tables),
    )
    return job, settings


def resolve(
    job: Job | str | PathLike[str],
    overrides: config.Overrides = (),
    recorded: Recorded = Sources,
    stored: Stored | None = None,
    to_train: ToTrain | None = None,
    eras: Sequence[Era] = (),
) -> tuple[Job, Settings]:
    """Like `load`, but for a Job too, whose spec is fixed: only settings can be overridden."""
    if isinstance(job, str | PathLike):
        return load(job, overrides, recorded, stored, to_train, eras)
    if not isinstance(job, Job):
        raise Refused(
            f"A job is a config's path or a Job(model, data, train), not a {type(job).__name__}."
        )
    tables = config.override({}, overrides)
    if fixed := tables.keys() & set(_File.__struct_fields__) - set(Settings.__struct_fields__):
        raise Refused(f"A Job's spec is fixed, so {min(fixed)} can't be set. Make a new Job.")
    return at_the_runs_commit(job, recorded), config.convert(tables, Settings)
