"""Muon's orthogonalized matrices of recent steps, which each home keeps on its local disk.

With them, a lost host's rows go forward by themselves. Without them, every step of the chain
orthogonalizes their whole matrices again. They are a cache: the loaded state's digest checks them.
"""

import threading
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise

from xxhash import xxh3_64_intdigest

from samebits.arithmetic.kernels import Array
from samebits.optim.matrices import Matrix
from samebits.store.checkpoints.chains import MOST_STEPS_FOR_BYTES
from samebits.store.checkpoints.local_copies import Extent, HeldFiles
from samebits.store.log.parts import Checkpoint
from samebits.system import local_disk

DISK_SHARE = 0.25  # of the free space, at most
SLACK = 1.5  # in a step's room, since a home gets more matrices when hosts are lost


class HeldDirections:
    """Steps take turns in its files. It is the fork server's, and ranks inherit it."""

    def __init__(self) -> None:
        self._files: list[HeldFiles] = []
        self._generation = self._step_bytes = self._most_bytes = 0
        self._disk_answers = False
        self._writer: threading.Thread | None = None
        self.to_load: dict[int, int] = {}  # the generation of each step in the chain's increments

    def begin(
        self, generation: int, chain: Sequence[Checkpoint], step_bytes: int, disk_answers: bool
    ) -> None:
        """Before the ranks fork. They add nothing if `step_bytes` is 0."""
        self._generation, self._step_bytes = generation, step_bytes
        self._disk_answers = disk_answers
        self.to_load = {
            step: part.generation
            for before, part in pairwise(chain)
            for step in range(before.step + 1, part.step + 1)
        }
        if disk_answers and step_bytes and not self._files and (first := HeldFiles()).on_disk:
            room = int(DISK_SHARE * local_disk.free_bytes(first.fd))
            if steps := min(int(room / (SLACK * step_bytes)), MOST_STEPS_FOR_BYTES):
                others = (HeldFiles() for _ in range(steps - 1))
                self._files = [first, *(each for each in others if each.on_disk)]
                self._most_bytes = room // steps

    def hold(self, step: int, matrices: Sequence[tuple[Matrix, Array]]) -> None:
        """Write them in the background. A disk that is still busy gets none."""
        is_busy = not self._disk_answers or (self._writer and self._writer.is_alive())
        if self._files and self._step_bytes and not is_busy:
            summed = [(x, values, xxh3_64_intdigest(values.data)) for x, values in matrices]
            self._writer = threading.Thread(target=self._write, args=(step, summed), daemon=True)
            self._writer.start()

    def files_of(self, step: int) -> HeldFiles:
        return self._files[step % len(self._files)]

    def extents(self, step: int) -> dict[str, list[Extent]]:
        """By parameter, the whole matrices of a step `to_load`. An offset counts rows."""
        found: dict[str, list[Extent]] = defaultdict(list)
        extents = list(self.files_of(step).extents()) if self._files and self._disk_answers else []
        whole = {(each.name, each.offset) for each in extents if not each.size}
        for each in extents:
            folder, _, parameter = each.name.partition("/")
            is_of_step = folder == f"{self.to_load[step]}-{step}"
            if is_of_step and each.size and (each.name, each.offset) in whole:
                found[parameter].append(each)
        return found

    def _write(self, step: int, matrices: Sequence[tuple[Matrix, Array, int]]) -> None:
        """An empty extent follows each matrix that the next step didn't write over meanwhile."""
        files = self.files_of(step)
        for matrix, values, checksum in matrices:
            name = f"{self._generation}-{step}/{matrix.parameter}"
            files.add(name, matrix.start, [values], self._most_bytes)
            if xxh3_64_intdigest(values.data) == checksum:
                files.add(name, matrix.start, [], self._most_bytes)
