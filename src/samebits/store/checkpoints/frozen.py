"""Frozen weights, which a run stores once. Every full checkpoint then names the same shards.

Those are named by their checksums, and nothing ever deletes one. No older checkpoint can stand in
for a damaged one, so it is made again from the starting weights, byte for byte. A fork has no
starting weights, and so keeps its frozen weights in each checkpoint.
"""

import math
import threading
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, partial

from samebits.errors import Damaged, Refused
from samebits.graph.blocks import Block, blocks_of
from samebits.models.weights import Weights, starting_rows
from samebits.optim.optimizer import state_shapes
from samebits.spec import Spec
from samebits.store.backends.files import Buffer, Store
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.shards import Blocks, Draft, Shard, check_shard, read_shard
from samebits.store.log.run_log import RunLog

LEAST_SHARE = 0.1  # of the state. Less than that stays in each checkpoint's own folder.


def frozen_share(spec: Spec) -> float:
    """The part of a full checkpoint's bytes that no step changes."""
    sizes = {True: 0, False: 0}
    for info in spec.graph.parameters:
        sizes[info.trainable] += sum(map(math.prod, state_shapes(spec, info, info.shape[0])))
    return sizes[False] / sum(sizes.values())


def damaged_frozen_shards(store: Store, manifests: Iterable[Manifest]) -> dict[Shard, Damaged]:
    """Reads each frozen shard of these checkpoints once, and says what is wrong with any."""
    found: dict[Shard, Damaged] = {}

    def check(shard: Shard) -> None:
        try:
            check_shard(store, shard)
        except Damaged as damage:
            found[shard] = damage.with_traceback(None)  # which would keep the shard's bytes

    store.each(check, list({x: None for each in manifests for x in each.shards if x.frozen}))
    return found


class Rebuilder:
    """Makes frozen shards of the run in `store` again, from its starting `weights`."""

    def __init__(self, store: Store, weights: Weights | None) -> None:
        self._store, self._weights = store, weights
        self._lock = threading.Lock()  # Shards are read on several threads.

    def rebuild(self, shard: Shard, damage: Damaged) -> None:
        """Raises the `damage`, with the reason, unless it can write the very same bytes."""
        try:
            with self._lock:
                draft = Draft(self._initial_blocks(shard))
            if draft.checksum != shard.checksum:
                raise Refused("They give other values now.")
        except (Refused, Damaged) as error:
            raise Damaged(
                f"{damage} It can't be made again from the starting weights. {error}"
            ) from None
        draft.write_frozen(self._store)

    def _initial_blocks(self, shard: Shard) -> Blocks:
        spec, blocks = self._at_start
        infos = {info.name: info for info in spec.graph.parameters}
        rows = partial(starting_rows, self._weights, spec.train.seed)
        own = (blocks[each.id] for each in shard.blocks if each.id < len(blocks))
        return [(x.id, [rows(infos[x.parameter], x.start, x.stop)]) for x in own]

    @cached_property
    def _at_start(self) -> tuple[Spec, list[Block]]:
        """Step 1's spec, since the seed can be amended, and the blocks by id."""
        log = RunLog(self._store)
        spec = log.spec_after(log.state.amendments_before(1))
        return spec, [block for own in blocks_of(spec.graph).values() for block in own]


class FrozenWeights:
    """One writer's part in that: a rank's, or the reference's. It owns the `blocks`.

    Unless it `follow`s a checkpoint, it began from the starting weights, and its first save writes
    its frozen blocks.
    """

    def __init__(
        self, store: Store, spec: Spec, weights: Weights | None, blocks: Iterable[Block]
    ) -> None:
        self._store, self._rebuilder = store, Rebuilder(store, weights)
        self._stored: Sequence[Shard] = ()  # those that this writer checks and names at each save
        self._ids: set[int] = set()
        self._are_written = False
        if frozen_share(spec) >= LEAST_SHARE:
            names = {info.name for info in spec.graph.parameters if not info.trainable}
            self._ids = {block.id for block in blocks if block.parameter in names}

    def follow(self, base: Manifest, writer: int = 0, writers: int = 1) -> None:
        """Saves will keep the frozen weights as this full checkpoint does."""
        shards = [shard for shard in base.shards if shard.frozen]
        self._stored, self._are_written = shards[writer::writers], True
        if not shards:
            self._ids = set()

    def split(self, blocks: Blocks) -> tuple[Blocks, Blocks]:
        """What the next save writes to its own folder, and what it writes as frozen shards."""
        own = [block for block in blocks if block[0] not in self._ids]
        frozen = [] if self._are_written else [block for block in blocks if block[0] in self._ids]
        return own, frozen

    def completed(self, written: Sequence[Shard]) -> tuple[Shard, ...]:
        """The shards that a save has `written`, and the earlier ones that it relies on."""
        self._store.each(self.require_sound, self._stored)
        shards = (*written, *self._stored)
        self._stored, self._are_written = [shard for shard in shards if shard.frozen], True
        return shards

    def read_shard(
        self, store: Store, shard: Shard, wanted: Mapping[int, Sequence[Buffer]]
    ) -> None:
        """Like the plain `read_shard`, but it rebuilds a frozen shard that is damaged."""
        try:
            read_shard(store, shard, wanted)
        except Damaged as damage:
            if not shard.frozen:
                raise
            self._rebuilder.rebuild(shard, damage)
            read_shard(store, shard, wanted)

    def mend(self, base: Manifest) -> None:
        """Rebuilds all of a checkpoint's damaged frozen shards, for a reader of the whole state."""
        for shard, damage in damaged_frozen_shards(self._store, [base]).items():
            self._rebuilder.rebuild(shard, damage)

    def require_sound(self, shard: Shard) -> None:
        try:
            check_shard(self._store, shard)
        except Damaged as damage:
            self._rebuilder.rebuild(shard, damage)
