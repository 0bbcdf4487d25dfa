"""Says whether the store has all that a checkpoint needs: its own files, and those of its chain."""

from collections.abc import Iterator
from enum import Enum, auto

from samebits.errors import Damaged
from samebits.store.backends.files import Store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.shards import Shard, check_header, check_shard
from samebits.store.log.parts import Checkpoint


class Depth(Enum):
    """How much of each shard is read."""

    HEADERS = auto()  # its length and its header
    BLOCKS = auto()  # every byte


class FileCheck:
    """Checks the files of checkpoints. It reads those that several share only once."""

    def __init__(self, store: Store, depth: Depth) -> None:
        self._store = store
        self._check = check_shard if depth is Depth.BLOCKS else check_header
        self._chains: dict[Checkpoint, tuple[Checkpoint, ...]] = {}
        self._problems: dict[Checkpoint, list[str]] = {}
        self._frozen: dict[Shard, str | None] = {}

    def is_whole(self, checkpoint: Checkpoint) -> bool:
        return not any(self.problems(checkpoint))

    def problems(self, checkpoint: Checkpoint) -> Iterator[str]:
        """Names each missing or damaged file that a load of the checkpoint would read."""
        yield from self._own_problems(checkpoint)
        for part in self._chains.get(checkpoint, ()):
            yield from self._own_problems(part)

    def _own_problems(self, checkpoint: Checkpoint) -> list[str]:
        if checkpoint not in self._problems:
            try:
                manifest = read_manifest(self._store, checkpoint)
            except Damaged as error:
                self._problems[checkpoint] = [str(error)]
            else:
                self._chains[checkpoint] = manifest.chain
                found = self._store.each(self._problem_of, manifest.shards)
                self._problems[checkpoint] = [problem for problem in found if problem]
        return self._problems[checkpoint]

    def _problem_of(self, shard: Shard) -> str | None:
        if shard in self._frozen:
            return self._frozen[shard]
        problem = None
        try:
            self._check(self._store, shard)
        except Damaged as error:
            problem = str(error)
        if shard.frozen:
            self._frozen[shard] = problem
        return problem
