"""Loading a checkpoint from the copies that all hosts hold, and only the rest from the store.

Hosts' links add up, and the store's don't.
"""

from collections.abc import Callable, Collection
from functools import partial

from samebits.cluster.host.block_exchange import BlockExchange, Wanted
from samebits.cluster.host.holding import Holding
from samebits.store import Store
from samebits.store.backends.files import in_threads
from samebits.store.checkpoints.manifests import Manifest, ShardReader, read_blocks
from samebits.store.checkpoints.shards import read_shard
from samebits.training.worker import Worker


class ShardExchange(BlockExchange):
    """Every rank of a generation must `read` as often as the others."""

    def __init__(
        self,
        worker: Worker,
        owners: list[int],
        holding: Holding,
        began: float,
        read_shard: ShardReader = read_shard,
    ) -> None:
        super().__init__(worker, owners, began)
        self._holding, self._read_shard = holding, read_shard

    def read(self, store: Store, manifest: Manifest, wanted: Wanted) -> None:
        """Like `read_blocks`. Only the store's own bytes can show that a checkpoint is damaged."""
        step, here = manifest.step, self._holding.blocks(manifest)
        stored = {b.id: b for s in manifest.shards_with(wanted) for b in s.blocks if b.id in wanted}
        buffers = {id: block.buffers(wanted[id]) for id, block in stored.items()}
        own = [id for id in wanted if id in here]
        # A new host reads its small part from the store, and so shows that it can.
        lacking = {id for id in wanted if id not in here} if here else set()
        arriving = self._request(step, self._locate(step, lacking, here), buffers)
        offered = [id for _, ids in arriving for id in ids]
        store = self._holding.for_load(store)
        wrong: list[int] = []

        def from_own() -> None:
            for id in own:
                here[id].files.read_into(here[id].start, buffers[id])
            self.own = self._source(wanted, check(own))

        def from_peers() -> None:
            intact: list[int] = []
            for transfer, ids in arriving:
                transfer.wait()
                intact += check(ids)
            self.peers = self._source(wanted, intact)

        def from_store(ids: Collection[int]) -> None:
            read_blocks(store, manifest, {id: wanted[id] for id in ids}, self._read_shard)
            self.store += self._source(wanted, ids)

        def check(ids: list[int]) -> set[int]:
            intact = {id for id in ids if stored[id].is_intact(buffers[id])}
            wrong.extend(set(ids) - intact)
            return intact

        rest = wanted.keys() - own - set(offered)
        serve: Callable[[], None] = partial(
            self._serve, step, lambda id: here[id].size, lambda id: here[id].copy()
        )
        jobs = [lambda: from_store(rest), serve, from_own, from_peers]
        in_threads(lambda job: job(), jobs)
        if wrong:
            from_store(wrong)
