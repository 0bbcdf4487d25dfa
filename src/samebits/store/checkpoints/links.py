"""Whose a `checkpoints` folder is, and where, if it is a link or a mount. A copy keeps a link."""

import os
import shlex
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from samebits.errors import Full, Refused, Unavailable
from samebits.store.backends.directory import MOUNTED, mount_at
from samebits.store.backends.files import Store
from samebits.store.checkpoints.folders import list_folders
from samebits.store.log.records import has_log

OWNER = "checkpoints/.owner"
UNLINKED = "cluster/unlinked"


class _Owner(Struct, frozen=True):
    """The one run that writes to the folder. What it `found` there may be another run's too.

    The `inode` of the run's folder outlasts a new name, and is another in a copy at the old name.
    """

    run: str
    found: tuple[str, ...]
    inode: int = 0


def note_own_folder(store: Store, generation: int) -> None:
    """What a run saves there stays its own if the folder is moved and linked later."""
    is_plain = os.path.isdir(store.url) and not os.path.islink(store.path("checkpoints"))
    if is_plain and _first_own(store) is None:
        with suppress(Unavailable):  # Without the note, it only deletes less.
            store.with_patience(0).replace(f"{UNLINKED}/{_inode(store)}", b"%d" % generation)


def note_mount(store: Store) -> None:
    """For a command that starts while the disk of `checkpoints/` is away."""
    if not os.path.isdir(store.url):
        return
    mount = os.fsencode(mount_at(Path(store.url, "checkpoints")) or "")
    # That listing fails if the disk is only away.
    if mount != (store.read(MOUNTED) or b"") and (mount or list_folders(store)):
        store.replace(MOUNTED, mount)


def is_unclaimed(store: Store) -> bool:
    """Whether it is a link, and no run of this release has yet trained through it."""
    return os.path.islink(store.path("checkpoints")) and store.size(OWNER) is None


def require_own_link(store: Store) -> _Owner | None:
    """Refuses a linked folder that another run writes to. Returns its note, if it is a link."""
    link = store.path("checkpoints")
    if not os.path.islink(link):
        return None
    run, target = os.path.realpath(store.url), os.path.realpath(link)
    try:
        owner = msgspec.json.decode(store.read(OWNER) or b"", type=_Owner)
    except (msgspec.DecodeError, UnicodeDecodeError):
        owner = _Owner(os.path.dirname(target), ())
    if owner.run != run and _writes_to(owner.run, target):
        place = shlex.quote(link)
        raise Refused(
            f"{link} is a link to the checkpoints of the run in {owner.run}, so each run would "
            f"delete the other's. Give this one its own: `rm {place} && cp -a "
            f"{shlex.quote(target)} {place}`."
        )
    return owner


def claim_checkpoints(store: Store) -> frozenset[str]:
    """Makes a linked folder this run's, if no other's. Returns the folders not to be swept."""
    if (owner := require_own_link(store)) is None:
        return frozenset()
    run = os.path.realpath(store.url)
    found, inode = owner.found, _inode(store)
    if owner.inode != inode:
        folders = list_folders(store)
        if not owner.inode and (first := _first_own(store)) is not None:
            folders = [folder for folder in folders if folder.generation < first]
        found = tuple(folder.name for folder in folders)
    if (mine := _Owner(run, found, inode)) != owner:
        with suppress(Full):  # A prune must still make room. The next save writes it.
            store.with_patience(min(store.patience, 3)).replace(OWNER, msgspec.json.encode(mine))
    return frozenset(found)


def _first_own(store: Store) -> int | None:
    """The generation of that note. A copy of the run has another inode, and so none."""
    with suppress(Unavailable):
        note = store.with_patience(0).read(f"{UNLINKED}/{_inode(store)}") or b""
        return int(note) if note.isdigit() else None
    return None


def _inode(store: Store) -> int:
    return store.retry("read", ".", lambda: os.stat(store.url).st_ino)


def _writes_to(run: str, target: str) -> bool:
    return has_log(Path(run)) and os.path.realpath(os.path.join(run, "checkpoints")) == target
