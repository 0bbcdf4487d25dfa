"""The file beside each manifest that describes the run as it was at that save.

With it, a checkpoint shows what a restored log lacks, and can take the place of a lost log.
"""

from contextlib import suppress

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.backends.files import Store, read_twice
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.hashed import CHECKPOINT_FORMAT, decode_hashed, encode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.records import has_entry

RUN_FILE = "run.json"


class SelfDescription(Struct, frozen=True):
    """The log's `state` and `head` when the manifest was written, and the files that it names.

    `files` has compressed copies of those in `specs/` and `sources/`, as a log entry's does.
    """

    head: str
    state: RunState
    files: dict[str, bytes]

    def is_in_the_log(self, store: Store) -> bool:
        return has_entry(store, self.state.entries - 1, self.head)


class _Lost(Struct, frozen=True):
    lost: str | None  # the hash of the description


def mark_of_a_lost_description(manifest: Manifest) -> bytes:
    """What `recover` writes in place of a description of which no copy is left."""
    return encode_hashed(_Lost(manifest.run), CHECKPOINT_FORMAT)[0]


def description_name(manifest: Manifest) -> str:
    return f"{manifest.folder}/{RUN_FILE}"


def file_names(manifest: Manifest) -> list[str]:
    """Every file that the manifest names, but for those of its chain."""
    names = [shard.name for shard in manifest.shards]
    return [*names, description_name(manifest)] if manifest.run else names


@read_twice
def read_description(store: Store, manifest: Manifest) -> SelfDescription | None:
    """The description of the run that was saved beside a checkpoint.

    It is None for a fork's first checkpoint, for one that a release before 0.5.0 saved, and once
    `recover` has given it up.
    """
    if manifest.run is None:
        return None
    return decode_description(store, manifest, store.read(description_name(manifest)))


def decode_description(
    store: Store, manifest: Manifest, data: bytes | None
) -> SelfDescription | None:
    if data == mark_of_a_lost_description(manifest):
        return None
    name = description_name(manifest)
    description, hash = decode_hashed(data, SelfDescription, store.path(name))
    if hash != manifest.run:
        raise Damaged(f"{store.path(name)} is not the one that its manifest names.")
    return description


def intact_description(store: Store, manifest: Manifest) -> SelfDescription | None:
    with suppress(Damaged):
        return read_description(store, manifest)
    return None
