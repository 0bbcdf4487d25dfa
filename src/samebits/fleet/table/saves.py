"""The full saves under way. A shard's files count whichever of its owners wrote them.

A save's uploads fill the store, and every other request then queues behind them. So all hosts'
saves make way for what a step waits for. See journal/commits-beside-saves.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

from samebits.fleet.messages import Save, Written
from samebits.store.checkpoints.shards import Shard

COMMIT_SECONDS = 5.0  # after the last update. A commit that takes longer may be waiting for a save.


class WholeSave(NamedTuple):
    step: int
    digest: str
    files: tuple[Shard, ...]


def are_of(generation: int, files: Iterable[Shard]) -> bool:
    """Whether they lie in that generation's folder, or in the one of frozen weights."""
    return all(file.frozen or file.generation == generation for file in files)


class Saves:
    def __init__(self, shards: int, generation: int) -> None:
        self._shards, self._generation = shards, generation
        self._digests: dict[int, str] = {}
        self._files: dict[int, dict[int, tuple[Shard, ...]]] = {}
        self._commit_by: float | None = None
        self._wait = False

    def __bool__(self) -> bool:
        return bool(self._digests)

    def begin(self, step: int, digest: str) -> None:
        self._digests[step] = digest
        self._files.setdefault(step, {})

    def end(self, step: int) -> None:
        del self._digests[step]
        self._files = {each: files for each, files in self._files.items() if each != step}

    def add(self, written: Written) -> None:
        """A host says it once, and may do so before a new leader has begun that save again."""
        if are_of(self._generation, written.files):
            self._files.setdefault(written.step, {}).setdefault(written.shard, written.files)

    @property
    def is_near_a_commit(self) -> bool:
        return self._commit_by is not None

    def make_way(self, updating: int, done: int, at_the_store: int, now: float) -> None:
        """Given how many owners are at each of those. The last store sums, or read a chain.

        Saves wait once half are done, so that their open uploads have ended by the commit.
        """
        if done < max(updating, 1):
            self._commit_by = None
        elif updating or self._commit_by is None:
            self._commit_by = now + COMMIT_SECONDS
        self._wait = bool(at_the_store) or now < (self._commit_by or now)

    def wanted(self) -> tuple[Save, ...]:
        return tuple(Save(step, self._missing(step), self._wait) for step in self._digests)

    def _missing(self, step: int) -> tuple[int, ...]:
        return tuple(x for x in range(self._shards) if x not in self._files[step])

    def whole(self) -> WholeSave | None:
        """The log takes them in the order of their steps."""
        step = min(self._digests, default=None)
        if step is None or len(by_shard := self._files[step]) < self._shards:
            return None
        files = tuple(file for shard in sorted(by_shard) for file in by_shard[shard])
        return WholeSave(step, self._digests[step], files)
