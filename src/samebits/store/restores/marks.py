"""The small files beside a manifest that say what became of it, for a log that doesn't know.

Where the log does know, it outranks them.
"""

from contextlib import suppress

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.manifests import COPIED, PENDING, VOIDED
from samebits.store.hashed import decode_hashed
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.records import has_entry


class RewindMark(Struct, frozen=True):
    """Says that a log of so many `entries`, with this `head`, had given up this `manifest`.

    The marks of release 0.5.0 and earlier are empty. That of a void holds the void's note.
    """

    manifest: str
    entries: int
    head: str


def is_pending(store: Store, folder: str) -> bool:
    """Whether it is marked as never committed. A store that can't delete empties the mark."""
    return bool(store.size(f"{folder}/{PENDING}"))


def is_copied(store: Store, folder: str) -> bool:
    """Whether a backup has copied it ahead of its log entry."""
    return store.size(f"{folder}/{COPIED}") is not None


def is_voided(store: Store, state: RunState, checkpoint: Checkpoint) -> bool:
    """Whether it is marked as given up, unless the log has since taken it back."""
    if (data := _void_mark(store, checkpoint.folder)) is None:
        return False
    if (mark := as_rewind_mark(data)) is None:
        return True
    if mark.manifest != checkpoint.manifest:
        return False
    if checkpoint in state.checkpoints and mark.entries <= state.entries:
        return not has_entry(store, mark.entries - 1, mark.head)
    return True


def is_marked_wrong(store: Store, folder: str) -> bool:
    """Whether a wrong result gave it up. A damaged mark counts, unless it has a rewind's keys."""
    data = _void_mark(store, folder) or b""
    return bool(data) and not any(key in data for key in (b',"manifest":"', b'","entries":'))


def as_rewind_mark(data: bytes | None) -> RewindMark | None:
    with suppress(Damaged):
        return decode_hashed(data, RewindMark, VOIDED)[0]
    return None


def _void_mark(store: Store, folder: str) -> bytes | None:
    return store.read(f"{folder}/{VOIDED}") if VOIDED in store.files(folder) else None
