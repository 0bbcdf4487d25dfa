"""The data of an amendment, opened and checked as a new job's is."""

import copy
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from samebits import config
from samebits import data as datasets
from samebits.config import Evaluation, Table
from samebits.data import document_starts
from samebits.data.bucket import File
from samebits.data.corpus import samples_of
from samebits.data.document_starts import with_start_tokens
from samebits.data.formats import require_apart
from samebits.data.held_out_leaks import files_read, require_no_copies, trained_held_out_rows
from samebits.data.memo import afresh, confirmed, memo_for
from samebits.data.mixture import checked_weights, require_a_weight
from samebits.data.recorded import RecordedSource, addressed, names_held_out_files, sources_of
from samebits.data.shared_tokens import require_other_tokens
from samebits.data.shares import with_a_weight
from samebits.data.table import as_a_mixture, files_of, held_out_files, tokenizes
from samebits.data.text.tokenizer import BYTES
from samebits.errors import Refused
from samebits.history.overlap import checked_sources, with_ancestors
from samebits.job import Job
from samebits.job.data_finder import DataFinder, Era, memo_of
from samebits.job.masks import fields_of_the_loss
from samebits.sources import Sources
from samebits.spec import Spec, vocab_of
from samebits.store.log.held_out import HeldOut, held_out_for
from samebits.text import first_few

_HELD_OUT = ("held_out", "held_out_mask")


def with_data(
    era: Era, new: Spec, keys: Table, after: int, reshuffle: bool, evaluation: Evaluation
) -> tuple[Spec, Sources]:
    """`new` with the data that `keys` of `[data]` give the steps `after` one, and its sources."""
    old, sources = era.spec, era.sources
    keys = config.as_builtins(keys, "data")  # They are to be recorded.
    if keys.keys() <= {f"sources.{share.name}.weight" for share in new.mixture}:
        new, sources = _with_weights(new, sources, keys)
        _require_targets(era, new.after(old, after), after)
        return new, sources
    if not sources.data:
        raise Refused(
            "The run's data came from a script, so only the weights of a mixture's sources can be "
            "amended. Fork the run."
        )
    measured = held_out_for(era.log, sources, era.log.state.current)
    table = amended_table(sources, measured, keys)
    data, held_out = datasets.from_table(table, Path.cwd(), vocab_of(new))
    _require_read(new, data)
    _require_sets_cut_alike(measured, sources.data.get("documents"), table.get("documents"))
    _require_sets_tokenized_alike(measured, sources.data, table, vocab_of(new))
    job = Job.stored(new, data, sealed=False)
    job.held_out = held_out
    # The hosts may have other named sets by now than the run's start recorded.
    job.sources = replace(sources, data=table, held_out=None, held_out_tables={})
    job.hold_out({})
    _require_apart_from(measured, data)
    if flaw := trained_held_out_rows(data, [] if held_out is None else [held_out]):
        raise Refused(flaw)
    read_whole = _seal(era, data, keys)
    new = _with_carried_shares(replace(job.seal(), weights=old.weights), old)
    _require_same_held_out(measured, job, keys)
    fingerprints = era._replace(spec=new).fingerprints
    added = [name for each, name in fingerprints.items() if each not in era.fingerprints]
    if added:
        together = datasets.Mixture(
            **{name or "data": (sources_of(data)[name], 1) for name in added}
        )
        require_other_tokens(together, _hosts_sets(measured, vocab_of(new)))
    if new.mixture and not old.mixture and all(share.data != old.data for share in new.mixture):
        raise Refused(
            "The run has no mixture yet, and its data must be one of the sources of the new one. "
            "Set data.sources.NAME.files, and any kind, field or mask, as [data] had them, with a "
            "weight, which may be 0."
        )
    recorded = checked_sources(old, with_ancestors(era.log, sources), after, job, reshuffle)
    job.with_spec(new.after(old, after)).require_targets(after, evaluation)
    for name, source in read_whole.items():  # so that no host reads it whole again
        source.seal(afresh(memo_for(memo_of(era.log), name)))
    recorded = replace(recorded, held_out_tables=sources.held_out_tables)
    return new, _with_the_held_out_of(sources, recorded) if measured.own else recorded


def _with_weights(new: Spec, sources: Sources, keys: Table) -> tuple[Spec, Sources]:
    """The spec and sources with a mixture's new weights. The data keeps its fingerprint."""
    weights = {addressed(key)[0]: value for key, value in keys.items()}
    mixture = tuple(
        replace(share, weights=checked_weights(share.name, weights[share.name]))
        if share.name in weights
        else share
        for share in new.mixture
    )
    require_a_weight(mixture)
    for share in mixture:
        is_new = share.name in with_a_weight(mixture) - with_a_weight(new.mixture)
        if is_new and share.data == sources.held_out:
            raise Refused(
                f"The source {share.name} is the run's held-out data, which would be trained on. "
                "To give it a weight, fork the run with other held-out data."
            )
    if sources.data:
        sources = replace(sources, data=config.override(copy.deepcopy(sources.data), keys))
    return _with_carried_shares(replace(new, mixture=mixture), new), sources


def _with_carried_shares(new: Spec, old: Spec) -> Spec:
    """Another mixture has other rows anyway, so it gets the order of a new run."""
    return new if new.mixture == old.mixture else new.with_the_newest_order()


def _require_targets(era: Era, spec: Spec, after: int) -> None:
    """Weights can also be amended for a script's data, or far from the files, with no search."""
    finder = DataFinder(None, {}, memo_of(era.log, read_only=True))
    try:
        data = finder.dataset(era._replace(spec=spec))
    except Refused:
        return
    Job.stored(spec, data).require_targets(after)


def amended_table(sources: Sources, measured: HeldOut, keys: Table) -> Table:
    """The recorded one with `keys` set, and with the held-out files that the hosts last had."""
    table = copy.deepcopy(sources.data)
    if measured.own and any(key in _HELD_OUT for key in keys):
        raise Refused(
            "The hosts have brought their own held-out data since the run began. To change it, "
            "start them all again with the new files."
        )
    if isinstance(table.get("held_out"), list):
        table = {key: value for key, value in table.items() if key not in _HELD_OUT}
        if measured.table and not measured.own:
            table |= {key: measured.table[key] for key in _HELD_OUT if key in measured.table}
    if "sources" not in table and any(key.startswith("sources.") for key in keys):
        table = as_a_mixture(table)
    table = datasets.resolve(config.override(table, keys), Path.cwd())
    table = with_start_tokens(table, sources)
    return datasets.pin(table, sources.model, sources.data)


def _with_the_held_out_of(old: Sources, new: Sources) -> Sources:
    """The held-out files on record stay there while hosts bring their own."""
    if not isinstance(old.data.get("held_out"), list):
        return new
    kept = {key: old.data[key] for key in _HELD_OUT if key in old.data}
    return replace(new, data=new.data | kept, held_out=old.held_out)


def _require_read(spec: Spec, data: datasets.Dataset) -> None:
    """Refuses new data unless the stored graph reads its rows as a new trace would."""
    read = fields_of_the_loss(spec.graph)
    if any(data.fields.get(name) != field for name, field in spec.graph.fields.items()):
        raise Refused("An amendment can't change the length or fields of the rows. Fork the run.")
    if "documents" in data.fields and "documents" not in read:
        raise Refused("The run's graph doesn't keep documents apart. Fork the run.")
    if data.masks and "mask" not in read:
        raise Refused("The run's graph reads no mask, so it would train on every token.")


def _require_sets_cut_alike(measured: HeldOut, old: object, new: object) -> None:
    """Refuses a new end token for documents while a named held-out set keeps the old one."""
    if old == new or not type(old) is type(new) is int:
        return
    for name, table in measured.tables.items():
        if table.get("documents") == old:
            raise Refused(
                f"The documents of the held-out set {name} would still end at token {old}. First "
                f"start all hosts again with held_out.{name}.documents = {new}, or fork the run."
            )


def _require_sets_tokenized_alike(measured: HeldOut, old: Table, new: Table, vocab: int) -> None:
    before, after = (table.get("tokenizer") or BYTES for table in (old, new))
    for name, table in measured.tables.items():
        if before == after or not tokenizes(table) or (table.get("tokenizer") or BYTES) != before:
            continue
        keys = {key for key in table | new if key.startswith(("tokenizer", "commits"))}
        keys.discard(document_starts.KEY)
        retokenized = {key: table[key] for key in table.keys() - keys}
        retokenized |= {key: new[key] for key in new.keys() & keys}
        try:
            found = _named_set(retokenized, vocab).seal()
        except Refused:  # Only the hosts need to have it.
            continue
        if found != measured.sets.get(name):
            raise Refused(
                f"The text of the held-out set {name} would keep the old tokenizer. First start "
                f"all hosts again with held_out.{name}.tokenizer = {after!r}, or fork the run."
            )


def _require_apart_from(measured: HeldOut, data: datasets.Dataset) -> None:
    """Refuses training data that has any of the held-out files that the hosts bring."""
    if measured.own and measured.table:
        _require_apart(data, files_of({"files": measured.table["held_out"]}))
    for name, table in measured.tables.items():
        try:
            _require_apart(data, files_of(table))
        except Refused as problem:
            raise Refused(f"In held_out.{name}: {problem}") from None


def _require_same_held_out(measured: HeldOut, job: Job, keys: Table) -> None:
    """Files that no key names keep their content, and their token type, which others may set."""
    table = measured.table
    if table is None or measured.own or job.held_out is None or keys.keys() & _HELD_OUT:
        return
    if measured.fingerprint in (job.held_out_fingerprint, None):
        return
    is_text = table.get("kind") == "text"
    if is_text and "tokenizer" in keys:
        return
    before, names = held_out_files(table, vocab_of(job.spec)), first_few(table["held_out"], 3)
    if before.seal() != measured.fingerprint:
        raise Refused(
            f"The held-out data in {names} has changed. Restore it, or to take it as it is, "
            "name it with --set data.held_out=PATH."
        )
    if not is_text and len(before) != len(job.held_out):
        raise Refused(
            f"With that dtype, {names} would be read as other tokens. Set data.held_out too, to "
            "files of that type. In a mixture, data.dtype gives them a type of their own."
        )


def _hosts_sets(measured: HeldOut, vocab: int) -> list[datasets.Dataset]:
    """The held-out files that the hosts bring, as far as this machine has them."""
    openers = [partial(_named_set, table) for table in measured.tables.values()]
    if measured.own and measured.table:
        openers.append(partial(held_out_files, measured.table))
    sets = []
    for open_set in openers:
        with suppress(Refused):
            dataset = open_set(vocab)
            dataset.seal()
            sets.append(dataset)
    return sets


def _named_set(table: Table, vocab: int) -> datasets.Dataset:
    return datasets.from_record(table, vocab)[0]


def _require_apart(data: datasets.Dataset, files: list[File]) -> None:
    files = [file for file in files if file.exists()]
    require_apart(data.paths, files)
    require_no_copies(data, samples_of(files_read(data)), (), list(map(str, files)))


def _seal(era: Era, data: datasets.Dataset, keys: Table) -> dict[str | None, datasets.Dataset]:
    """Reads every source whole that a key may have changed, and returns those. Writes nothing."""
    memo = memo_of(era.log, read_only=True)
    of_training = [key for key in keys if not names_held_out_files(key, keys[key])]
    changed = {name for name, setting in map(addressed, of_training) if setting != "weight"}
    read_whole = {}
    for name, source in sources_of(data).items():
        if changed & {name, None}:
            found = source.seal()
            read_whole[name] = source
        else:
            found = confirmed(source.seal, era.fingerprints, memo_for(memo, name))
        for recorded, own_name in era.fingerprints.items():
            if own_name == name and recorded != found:
                _require_same_files(era, name, recorded, keys, source)
    return read_whole


def _require_same_files(
    era: Era, name: str | None, recorded: str, keys: Table, new: datasets.Dataset
) -> None:
    """Keys may cut a source into other rows, but give it other tokens only by naming files."""
    source = RecordedSource(era.sources.data, name, {})
    settings = {setting for each, setting in map(addressed, keys) if each in (name, None)}
    if settings & {"files", "kind"}:
        return
    if "mask" in settings:  # The old one is part of the fingerprint, and may be gone or replaced.
        masks = {str(mask) for _, mask in new.masks}
        old = source.own.get("mask") or ()
        left = [x for x in files_of({"files": old}) if x.exists() and str(x) not in masks]
        if len(left) < len(old):
            return
    if "tokenizer" in settings and tokenizes(source.own):
        return
    if source.open(vocab_of(era.spec)).seal() != recorded:
        files = source.own.get("files") or [source.own["kind"]]
        raise Refused(
            f"The data in {first_few(files, 3)} has changed. Restore it, or to train on it as it "
            f"is, name it with {source.advice()}."
        )
