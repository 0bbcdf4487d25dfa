"""What a host keeps of its last saves, so that a recovery reads from the store only the rest."""

import os
import weakref
from collections import defaultdict
from itertools import cycle
from typing import NamedTuple

from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.layout.layout import Layout
from samebits.planning.costs import CostModel, checkpoint_part
from samebits.planning.overhead import HEADROOM
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.checkpoints.frozen import frozen_share
from samebits.store.checkpoints.local_copies import Extent, HeldFiles, HoldingStore, Slot
from samebits.store.checkpoints.manifests import Manifest, decode_manifest, manifest_name
from samebits.store.checkpoints.shards import located
from samebits.store.log.parts import Checkpoint
from samebits.system import local_disk, processes
from samebits.system.shared import Barriers

DISK_SHARE = 0.5  # of the free space, at most
MOST_SAVES = 3  # the committed one, and the two that may wait for their commits


class HeldBlock(NamedTuple):
    """Where a block, with any tag, lies in some held `files`."""

    files: HeldFiles
    start: int
    size: int

    def copy(self) -> list[bytearray]:
        """Frames are copies, so that the mesh's thread never waits for a disk."""
        self.files.read_into(self.start, [block := bytearray(self.size)])
        return [block]


def new_slots(disk: bool = True) -> list[HeldFiles]:
    return [HeldFiles(disk) for _ in range(MOST_SAVES + 1)]


class Holding:
    """One generation's use of the fork server's `slots`, which its ranks inherit.

    Saves take turns in them, so the last committed one stays whole while later ones are written.
    With too little room they replace it, and with none nothing is held. `loaded` has what this host
    holds of the full checkpoint that the generation starts from. It serves the load, room or not.
    There are no `slots` while their disk is stalled.

    Frozen shards are the same in every save, so the last slot is theirs.
    """

    def __init__(
        self,
        slots: list[HeldFiles] | None,
        spec: Spec,
        plan: GenerationPlan,
        layout: Layout,
        host: int,
    ) -> None:
        useless = not slots or len(plan.workers) == 1  # a lone host's loss takes its copies too
        slots = slots or new_slots(disk=False)
        *for_saves, frozen = slots
        base = plan.chain[0] if plan.chain else plan.checkpoint
        folder = base and base.folder
        *others, self.loaded = sorted(for_saves, key=lambda slot: slot.folder == folder)
        for other in others:
            other.truncate()
        if self.loaded.folder != folder:
            self.loaded.truncate()
        self._extents = [*_whole_extents(self.loaded), *_whole_extents(frozen)]

        if useless:
            room = 0
        elif all(slot.on_disk for slot in slots):
            room = int(DISK_SHARE * (local_disk.free_bytes(frozen.fd) + self.loaded.nbytes))
        else:
            room = _unused_memory(spec, layout, host, host_shapes(plan.hosts)[host].memory)
        part = checkpoint_part(spec, layout, host)
        if not plan.saving.every:  # The leader then orders a save only after the last one's commit.
            del others[1:]
        while others and max(self.loaded.nbytes, part) + len(others) * part > room:
            others.pop()
        turns = [*others, self.loaded] if part <= room else []
        self._most_loaded = room - len(others) * part
        self._turns = cycle(turns)
        for_turns = len(turns) * part * (1 - frozen_share(spec))
        self._frozen = Slot(frozen, room - for_turns if turns else 0)

        self._manifest, self._manifest_read = processes.memory_file(), Barriers([1])
        weakref.finalize(self, os.close, self._manifest)

    def manifest(self, store: Store, checkpoint: Checkpoint, first: bool) -> Manifest:
        """A checkpoint's manifest, which only the host's `first` rank reads from the store.

        It has megabytes for a large model.
        """
        if first:
            os.pwrite(self._manifest, store.read(manifest_name(checkpoint)) or b"", 0)
            self._manifest_read.arrive()
        self._manifest_read.wait(0, 1)
        data = os.pread(self._manifest, os.fstat(self._manifest).st_size, 0)
        return decode_manifest(store, checkpoint, data or store.read(manifest_name(checkpoint)))

    def blocks(self, manifest: Manifest) -> dict[int, HeldBlock]:
        """The held blocks, by id. Of two copies the later counts, as it was read for a reason."""
        extents: dict[str, list[Extent]] = defaultdict(list)
        for extent in self._extents:
            extents[extent.name].append(extent)
        return {
            block.id: HeldBlock(
                self._frozen.files if shard.frozen else self.loaded,
                extent.start + offset - extent.offset,
                block.stored_size,
            )
            for shard in manifest.shards
            for extent in extents.get(shard.name, ())
            for offset, block in located(shard)
            if extent.offset <= offset <= extent.offset + extent.size - block.stored_size
        }

    def for_load(self, store: Store) -> Store:
        """What only the store had is held from now on, for a second loss before the next save."""
        return HoldingStore(store, Slot(self.loaded, self._most_loaded), self._frozen)

    def after_load(self) -> None:
        """For one rank, once every rank of the job has loaded, and before the first step."""
        os.ftruncate(self._manifest, 0)
        for files, most in (self.loaded, self._most_loaded), self._frozen:
            if files.nbytes > most:
                files.truncate()

    def for_next_save(self, store: Store) -> Store:
        slot = next(self._turns, None)
        return HoldingStore(store, Slot(slot), self._frozen) if slot else store


def _whole_extents(files: HeldFiles) -> list[Extent]:
    """Reads them before the ranks add any, and cuts off a torn one, which would hide those."""
    extents = list(files.extents())
    files.truncate(max((each.start + each.size for each in extents), default=0))
    return extents


def _unused_memory(spec: Spec, layout: Layout, host: int, memory: int) -> int:
    """What is left when the layout has taken all that it may."""
    return int(memory * (1 - HEADROOM)) - CostModel(spec, layout).most_memory(host)
