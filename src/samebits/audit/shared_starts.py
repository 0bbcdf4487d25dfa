"""The checkpoints that a replay's hosts have begun from, which the run may have deleted since.

The scratch store has a copy of each one's manifest, by which a late host finds the others.
"""

from contextlib import suppress

from samebits.errors import Damaged
from samebits.store import Store, open_store
from samebits.store.checkpoints.manifests import Manifest, manifest_name
from samebits.store.hashed import decode_hashed
from samebits.store.log.parts import Checkpoint


def note_start(scratch: Store, last: int, run: Store, checkpoint: Checkpoint) -> None:
    """Says that hosts compute from a checkpoint of `run` up to step `last`."""
    if data := run.read(manifest_name(checkpoint)):
        scratch.create(f"{_folder(last)}/{checkpoint.manifest}", [data])


def checkpoint_of(scratch: Store, last: int, url: str, manifest: Manifest) -> Checkpoint:
    """The log's name for a manifest at `url`, which has the hash of its stored bytes."""
    store, name = open_store(url), manifest_name(manifest.checkpoint(""))
    if (data := store.read(name)) is None:
        for checkpoint, noted in noted_starts(scratch, last).items():
            if noted == manifest:
                return checkpoint
    return manifest.checkpoint(decode_hashed(data, Manifest, f"The manifest {store.path(name)}")[1])


def noted_starts(scratch: Store, last: int) -> dict[Checkpoint, Manifest]:
    found = {}
    for name in scratch.files(_folder(last)):
        with suppress(Damaged):  # A host then does without this copy.
            data = scratch.read(f"{_folder(last)}/{name}")
            manifest, hash = decode_hashed(data, Manifest, name)
            found[manifest.checkpoint(hash)] = manifest
    return found


def _folder(last: int) -> str:
    return f"starts/to-{last}"
