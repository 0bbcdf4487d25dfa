"""What a host keeps of its last saves, so that a recovery reads from the store only the rest."""

from itertools import cycle

from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.messages import GenerationPlan
from samebits.layout.choose import HEADROOM
from samebits.layout.costs import CostModel, checkpoint_bytes
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.store import Checkpoint, Manifest, Store, read_manifest
from samebits.store.checkpoints import manifest_name
from samebits.store.held import HeldFiles, HoldingStore
from samebits.system.shared import Barriers


class Holding:
    """One generation's use of the fork server's two `slots`, which its ranks inherit.

    Saves take turns in them, so the last committed one stays whole while the next is written. With
    memory for only one they replace it, and with none nothing is held. `loaded` has what this host
    holds of the checkpoint that the generation starts from.
    """

    def __init__(
        self, slots: list[HeldFiles], spec: Spec, plan: GenerationPlan, layout: Layout, host: int
    ) -> None:
        room = 0  # a lone host's loss takes its memory too
        if len(plan.workers) > 1:
            room = _unused_memory(spec, layout, host, host_shapes(plan.hosts)[host].memory)
        part = checkpoint_bytes(spec) * layout.ranks[host] // layout.size
        folder = plan.checkpoint and plan.checkpoint.folder
        other, self.loaded = sorted(slots, key=lambda slot: slot.folder == folder)
        other.clear()
        if self.loaded.folder != folder or self.loaded.nbytes > room:
            self.loaded.clear()
        both_fit = max(self.loaded.nbytes, part) + part <= room
        self._turns = cycle([other] * both_fit + [self.loaded] * (part <= room))
        self._manifest, self._manifest_read = HeldFiles(), Barriers([1])

    def manifest(self, store: Store, checkpoint: Checkpoint, first: bool) -> Manifest:
        """It has megabytes for a large model, so only the host's `first` rank asks the store."""
        if first:
            name = manifest_name(checkpoint)
            if data := store.read(name):
                self._manifest.add(name, [data])
            self._manifest_read.arrive()
        self._manifest_read.wait(0, 1)
        return read_manifest(HoldingStore(store, self._manifest), checkpoint)

    def for_next_save(self, store: Store) -> Store:
        slot = next(self._turns, None)
        return HoldingStore(store, slot, reading=False) if slot else store


def _unused_memory(spec: Spec, layout: Layout, host: int, memory: int) -> int:
    """What is left when the layout has taken all that it may."""
    return int(memory * (1 - HEADROOM)) - CostModel(spec, layout).most_memory(host)
