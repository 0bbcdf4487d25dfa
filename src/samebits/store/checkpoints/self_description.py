"""The file beside each manifest that describes the run as it was at that save.

With it, a checkpoint shows what a restored log lacks, and can take the place of a lost log.
"""

from contextlib import suppress

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.backends.files import Store, read_twice
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.hashed import decode_hashed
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


def description_name(manifest: Manifest) -> str:
    return f"{manifest.folder}/{RUN_FILE}"


def file_names(manifest: Manifest) -> list[str]:
    """Every file that the manifest names, but for those of its chain."""
    names = [shard.name for shard in manifest.shards]
    return [*names, description_name(manifest)] if manifest.run else names


@read_twice
def read_description(store: Store, manifest: Manifest) -> SelfDescription | None:
    """The description of the run that was saved beside a checkpoint.

    It is None for a fork's first checkpoint, and for one that a release before 0.5.0 saved.
    """
    if manifest.run is None:
        return None
    return decode_description(store, manifest, store.read(description_name(manifest)))


def decode_description(store: Store, manifest: Manifest, data: bytes | None) -> SelfDescription:
    name = description_name(manifest)
    description, hash = decode_hashed(data, SelfDescription, store.path(name))
    if hash != manifest.run:
        raise Damaged(f"{store.path(name)} is not the one that its manifest names.")
    return description


def intact_description(store: Store, manifest: Manifest) -> SelfDescription | None:
    with suppress(Damaged):
        return read_description(store, manifest)
    return None
