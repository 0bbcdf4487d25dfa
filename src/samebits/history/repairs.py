"""The damaged or missing files that `recover` can make again, byte for byte."""

import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress

from samebits.audit.inputs import Mismatch, starting_weights
from samebits.errors import Damaged, Refused
from samebits.history.candidates import Candidate
from samebits.job.data_finder import era_after
from samebits.store import Store
from samebits.store.checkpoints.folders import Folder, entry_that_saved
from samebits.store.checkpoints.frozen import Rebuilder, damaged_frozen_shards
from samebits.store.checkpoints.manifests import Manifest, read_manifest
from samebits.store.checkpoints.self_description import (
    SelfDescription,
    description_name,
    intact_description,
    mark_of_a_lost_description,
    read_description,
)
from samebits.store.hashed import CHECKPOINT_FORMAT, encode_hashed
from samebits.store.log.enclosures import unpacked
from samebits.store.log.run_log import RunLog
from samebits.store.restores.intents import (
    Outcome,
    read_intents,
)

_MOST_BETWEEN = 16  # entries that commands may log between a manifest and its commit


def restore_files(store: Store, descriptions: Sequence[SelfDescription]) -> Iterator[str]:
    """Writes the specs and sources that are missing or damaged."""
    copies = {name: copy for each in descriptions for name, copy in each.files.items()}
    for intent in read_intents(store, *Outcome):
        then = intent.record.state
        if then and all(each.state.start == then.start for each in descriptions[:1]):
            copies |= intent.record.files
    for name in sorted(copies):
        is_safe = name.count("/") == 1 and name.startswith(("specs/", "sources/"))
        if is_safe and (data := unpacked(copies, name)) and not store.holds(name, data):
            if store.size(name) is not None:
                store.replace(name, data)
            store.ensure(name, data)
            yield f"Restored {name} from a copy in checkpoints/."


def rebuild_frozen_shards(log: RunLog, found: Sequence[Candidate]) -> Iterator[str]:
    """If one can't be rebuilt, the checkpoints that name it count as damaged."""
    if not (damaged := damaged_frozen_shards(log.store, [each.manifest for each in found])):
        return
    try:
        weights = starting_weights(era := era_after(log, ()), None, None)
        rebuilder = Rebuilder(log.store, weights and weights.fitted(era.spec.graph.parameters))
    except (Refused, Damaged, Mismatch) as error:
        warnings.warn(f"Frozen weights can't be rebuilt. {error}", stacklevel=3)
        return
    for shard, damage in damaged.items():
        try:
            rebuilder.rebuild(shard, damage)
            yield f"Rebuilt {shard.name} from the starting weights."
        except Damaged as error:
            warnings.warn(str(error), stacklevel=3)


def rebuild_descriptions(log: RunLog) -> Iterator[str]:
    """Writes the `run.json` of each kept checkpoint that has lost it, from the log of its time."""
    for manifest in _kept_manifests(log):
        is_lost = manifest.run and not intact_description(log.store, manifest)
        if is_lost and (data := _description_from_the_log(log, manifest)):
            yield f"Rebuilt {_write_description(log.store, manifest, data)} from the log."


def give_up_descriptions(log: RunLog) -> Iterator[str]:
    """Marks as lost each kept checkpoint's `run.json` that is still damaged or missing.

    The run's log and its next checkpoint say all that it said, so `verify` and `backup` pass again.
    """
    for manifest in _kept_manifests(log):
        try:
            read_description(log.store, manifest)
        except Damaged:
            name = _write_description(log.store, manifest, mark_of_a_lost_description(manifest))
            yield f"Gave up {name}, which the log can't rebuild, and no load needs."


def _kept_manifests(log: RunLog) -> Iterator[Manifest]:
    for checkpoint in log.state.checkpoints:
        with suppress(Damaged):  # It will be set aside.
            yield read_manifest(log.store, checkpoint)


def _write_description(store: Store, manifest: Manifest, data: bytes) -> str:
    store.replace(name := description_name(manifest), data)
    store.settled(name)
    return name


def _description_from_the_log(log: RunLog, manifest: Manifest) -> bytes | None:
    folder = Folder(manifest.step, manifest.generation, bool(manifest.chain))
    saved = entry_that_saved(log.store, log.state, folder)
    for entries in range(saved.index, 0, -1)[:_MOST_BETWEEN] if saved else ():
        with suppress(Damaged):
            then = RunLog(log.store, entries).self_description()
            data, hash = encode_hashed(then, CHECKPOINT_FORMAT)
            if hash == manifest.run:
                return data
    return None
