"""Checks just before a commit that the store has all of the checkpoint's files, chain and all.

A chain can have too many bytes to read at each step. So a commit lists every file, reads those
that have changed since the commit before, and some of the rest, in case a disk has rotted.
"""

import os
import random
import time
from collections import deque
from collections.abc import Sequence
from functools import partial

from samebits.errors import Damaged, Unavailable
from samebits.store.backends.files import Details, Store
from samebits.store.checkpoints.manifests import MANIFEST, Manifest, read_manifest
from samebits.store.checkpoints.self_description import file_names
from samebits.store.checkpoints.shards import (
    Shard,
    batches,
    check_header,
    check_shard,
    located,
    read_located,
)
from samebits.store.log.parts import Checkpoint

READ_SECONDS = 0.1  # that a commit spends on files that look unchanged
_FIRST_BYTES, _MOST_BYTES = 64 << 10, 4 << 20  # of one read. A slow link gets no long one.
MOST_CHANGED_BYTES = 64 << 20  # More would hold the log up, so all hosts save in full instead.


class ShardLost(Unavailable):
    """The store has forgotten a shard that it took. Only a new save can help, not a retry."""


class Scrubber:
    """One writer's checks. It remembers how the files were listed at its last commits."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Of a chain, of the increment that was then built on it, and of any full save since.
        self._passed: deque[dict[str, Details]] = deque(maxlen=3)
        self._unread: dict[str, int] = {}  # in this pass over the chain: each shard's next block

    def require_files(self, manifest: Manifest, with_chain: bool = True) -> None:
        """Raises `ShardLost` unless the store has the manifest's files, and those of its chain.

        A store may have lost power since it took a shard, or its writer may see another store.
        """
        self._require(manifest.chain if with_chain else (), [manifest], manifest.step)

    def require_chain(self, chain: Sequence[Checkpoint]) -> None:
        """The part of `require_files` that needn't wait for the next increment."""
        self._require(chain, [], chain[-1].step + 1)

    def _require(self, parts: Sequence[Checkpoint], new: list[Manifest], step: int) -> None:
        try:
            chain = [*self._store.each(partial(read_manifest, self._store), parts)]
            earlier = [shard for part in chain for shard in part.shards]
            names = [name for part in new for name in file_names(part)]
            listed = self._list([*names, *(x.name for x in earlier)], chain + new)
            own = (x for part in new for x in part.shards if x.name in listed)
            resized = [shard for shard in own if listed[shard.name].size != shard.size]
            for shard in resized + self._changed(chain, listed):
                check_shard(self._store, shard)
            if earlier:
                self._read_on(earlier, step)
        except Damaged as error:
            raise ShardLost(f"{error} So step {step} wasn't saved.") from None
        self._passed.appendleft(listed)

    def _list(self, names: list[str], parts: list[Manifest]) -> dict[str, Details]:
        store = self._store
        folders = sorted({*(part.folder for part in parts), *map(os.path.dirname, names)})
        listings = zip(folders, store.each(store.details, folders), strict=True)
        listed = {f"{folder}/{name}": x for folder, files in listings for name, x in files.items()}
        for name in names:
            # NFS can show an old listing, but looks up a name that it was never asked for.
            if name not in listed and (store.backend.remote or store.size(name) is None):
                raise ShardLost(f"The store has lost {store.path(name)}, so it wasn't saved.")
        return listed

    def _changed(self, chain: list[Manifest], listed: dict[str, Details]) -> list[Shard]:
        """The chain's shards that something has touched since a commit last checked them."""

        def has_changed(shard: Shard, part: Manifest) -> bool:
            if (now := listed.get(shard.name)) is None:
                return False
            if now.size != shard.size:
                return True
            for passed in self._passed:
                if shard.name in passed:
                    return now != passed[shard.name]
            # An earlier writer checked it just after writing each of these.
            manifests = (listed.get(f"{each.folder}/{MANIFEST}") for each in (part, chain[-1]))
            return all(now.changed_at > each.changed_at for each in manifests if each)

        changed = [shard for part in chain for shard in part.shards if has_changed(shard, part)]
        if sum(shard.size for shard in changed) > MOST_CHANGED_BYTES:
            raise Damaged(
                f"{len(changed)} files that it is built on have been copied or changed since the "
                f"last save, such as {self._store.path(changed[0].name)}."
            )
        return changed

    def _read_on(self, shards: list[Shard], step: int) -> None:
        """Reads a chain's shards in turn for a moment, and goes on from there at the next call."""
        unread = {x.name: x for x in shards if x.name in self._unread}
        if not unread:
            unread = {x.name: x for x in shards}
            # Leaders that are soon lost must not all begin with the same shard.
            self._unread = dict.fromkeys(random.Random(step).sample(list(unread), len(unread)), 0)
        deadline, most = time.monotonic() + READ_SECONDS, _FIRST_BYTES
        for shard in [unread[name] for name in self._unread if name in unread]:
            places = located(shard)
            while rest := places[self._unread[shard.name] :]:
                if time.monotonic() >= deadline:
                    return
                some = rest[next(batches([block.size for _, block in rest], most))]
                buffers = {block.id: [bytearray(block.size)] for _, block in some}
                read_located(self._store, shard, some, buffers)
                self._unread[shard.name] += len(some)
                most = min(most + sum(block.size for _, block in some), _MOST_BYTES)
            check_header(self._store, shard)
            del self._unread[shard.name]
