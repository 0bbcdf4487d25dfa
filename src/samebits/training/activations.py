"""A host's memory for activations, which can outlive a generation of ranks.

A virtual machine may hand freed pages back to its host, and then take 2 s for each GiB that it
touches again. Activations are half of a host's memory, and no pass reads what it hasn't written.
"""

from samebits.arithmetic.floats import Array
from samebits.runtime.program import PassBytes
from samebits.system import shared


class Activations:
    """An arena for each of the host's ranks, and a region for each of its TP groups."""

    def __init__(self) -> None:
        self.arenas: list[Array] = []
        self.regions: list[shared.Region] = []
        self._shape: tuple[int, int, PassBytes] | None = None

    def prepare(self, ranks: int, groups: int, room: PassBytes, needed: PassBytes) -> None:
        """Once the last ranks have ended. Only the pages that are `needed` again are kept."""
        if self._shape != (ranks, groups, room):
            self._shape = ranks, groups, room
            self.arenas = [shared.array(room.own, "u1") for _ in range(ranks)]
            self.regions = [shared.Region(room.shared) for _ in range(groups)]
            return
        for arena in self.arenas:
            shared.release(arena[needed.own :])
            shared.record(arena)
        for region in self.regions:
            shared.release(region.expected[needed.shared :])
            shared.record(region.expected)
