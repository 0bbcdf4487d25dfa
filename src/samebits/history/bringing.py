"""Brings a backup's checkpoints into its run, before the entry that makes the run keep them."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from blake3 import blake3

from samebits.errors import Damaged
from samebits.store import Store
from samebits.store.checkpoints.copying import CheckpointCopier
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.renaming import CopyMark, copy_renamed, mark_for
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.store.restores.marks import is_marked_wrong


def restorable(backup: RunLog, last: int) -> list[Checkpoint]:
    """The checkpoints of a backup's history up to a step, the latest first.

    A backup may have sound files of one that its run had set aside as damaged.
    """
    state = backup.state
    aside = [each for each in state.damaged if each.step <= last]
    steps = {each.step for each in aside}
    logged = backup.steps_after(min(steps) - 1, only=steps) if steps else {}
    files = FileCheck(backup.store, Depth.HEADERS)
    same = (c for c in aside if c.step in logged and logged[c.step].digest == c.digest)
    kept = (each for each in reversed(state.checkpoints) if each.step <= last)
    return [*kept, *filter(files.is_whole, same)]


def _plan_of(chains: Iterable[tuple[Checkpoint, ...]], state: RunState) -> str:
    """A hash of all that decides the copies' files, but for their first generation."""
    named = set(state.with_files)
    parts = sorted({(part.manifest, part in named) for chain in chains for part in chain})
    return blake3(repr(parts).encode()).hexdigest()


class Bringer:
    """Mends the folders that the run's log still names, and copies all others under new names."""

    def __init__(self, source: Store, target: Store) -> None:
        self._source, self._target = source, target
        self.copier = CheckpointCopier(source, target)
        self._files = FileCheck(target, Depth.BLOCKS)
        self._parts: dict[Checkpoint, Checkpoint] = {}  # as the run will name them

    def bring(
        self, wanted: list[Checkpoint], state: RunState, require_alone: Callable[[], None]
    ) -> Iterator[tuple[Checkpoint, Checkpoint | Damaged]]:
        """Each checkpoint with its name in the run whose log has the `state`, or its damage."""
        chains: dict[Checkpoint, tuple[Checkpoint, ...]] = {each: (each,) for each in wanted}
        for each in wanted:
            with suppress(Damaged):  # Its copying fails too, unless the run has that manifest.
                chains[each] = (*read_manifest(self._source, each).chain, each)
        old = sorted({part.generation for chain in chains.values() for part in chain})
        mark = mark_for(self._target, state, _plan_of(chains.values(), state))
        generations = {generation: mark.first + at for at, generation in enumerate(old)}
        for each in wanted:
            try:
                yield each, self._bring(chains[each], state, generations, mark, require_alone)
            except Damaged as error:
                yield each, error

    def _bring(
        self,
        chain: tuple[Checkpoint, ...],
        state: RunState,
        generations: dict[int, int],
        mark: CopyMark,
        require_alone: Callable[[], None],
    ) -> Checkpoint:
        checkpoint, named = chain[-1], set(state.with_files)
        if not named.issuperset(chain) and (twin := self._twin_of(checkpoint, state)):
            return twin
        for at, part in enumerate(chain):
            if part in self._parts:
                continue
            if not named.issuperset(chain[: at + 1]):
                stores = self._source, self._target
                generation = generations[part.generation]
                self._parts[part] = copy_renamed(
                    *stores, part, generation, self._parts, mark, require_alone
                )
            elif problems := self.copier.copy(part):
                raise Damaged(problems[0])
            else:
                self._parts[part] = part
        return self._parts[checkpoint]

    def _twin_of(self, checkpoint: Checkpoint, state: RunState) -> Checkpoint | None:
        """A whole one of the run's with that very state, such as an earlier restore's copy."""
        for each in (*state.checkpoints, *state.voided):
            if (each.digest, each.step) != (checkpoint.digest, checkpoint.step):
                continue
            if each.is_increment != checkpoint.is_increment or each.interim != checkpoint.interim:
                continue
            if state.checks.discarded(*each.place) or is_marked_wrong(self._target, each.folder):
                continue
            if self._files.is_whole(each):
                return each
        return None
