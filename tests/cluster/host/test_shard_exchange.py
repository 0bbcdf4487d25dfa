"""After a host's loss, ranks take from each other what survivors hold, under the same checks."""

import os

import pytest

from samebits.cluster.host.holding import Holding, new_slots
from samebits.cluster.host.shard_exchange import ShardExchange
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Checkpoints
from samebits.errors import Damaged
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.log.loading import Loading
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from tests.training.harness import (
    commit,
    gather,
    job_of,
    layout_of,
    llama,
    on_workers,
    reference,
    take_steps,
)

pytestmark = pytest.mark.slow


class Recovery:
    """Three hosts of two ranks have saved, and the store has lost `delete`'s shards."""

    def __init__(self, folder, delete=(0, 1, 4, 5)):
        self.job, self.folder = job_of(*llama(), precision="bf16"), folder

        def save(worker):
            return take_steps(worker, [1]), worker.state.snapshot().write(open_store(folder), 1, 1)

        results, shards = zip(*on_workers(self.job, layout_of([2, 2, 2], 2), save), strict=True)
        _, self.checkpoint = commit(self.job, folder, 1, gather(results).steps[0][3], shards)
        self.slots = [new_slots() for _ in range(3)]
        self.parts = [0] * 3
        for shard in (shard for each in shards for shard in each):
            self.slots[shard.rank // 2][0].add(shard.name, 0, [(folder / shard.name).read_bytes()])
            self.parts[shard.rank // 2] += sum(block.size for block in shard.blocks)
            if shard.rank in delete:
                (folder / shard.name).unlink()

    def run(self, layout, survivors=(0, 2)):
        """Loads, checks the next step's bits, and says where the bytes came from."""
        job, checkpoint, folder = self.job, self.checkpoint, self.folder
        paths = [[f"/proc/{os.getpid()}/fd/{x.fd}" for x in self.slots[host]] for host in survivors]
        peers = tuple(Peer(str(host), "", (1,), memory=2**34) for host in survivors)
        plan = GenerationPlan(2, peers, layout.ranks, {}, checkpoint, 9, Checkpoints(), None, "")

        def prepare(host):
            slots = new_slots()  # this may be another interpreter
            for slot, path in zip(slots, paths[host], strict=True):
                os.dup2(os.open(path, os.O_RDWR), slot.fd)
            held = Holding(slots, job.spec, plan, layout, host)
            return HostMemory(job.spec, layout, host), held

        def work(host, rank, prepared, process):
            (memory, held), store = prepared, open_store(folder)
            worker = Worker(job, layout, memory, process)
            exchange = ShardExchange(worker, memory.relayed[rank], held, 0)
            worker.state.load(store, read_manifest(store, checkpoint), exchange.read)
            result = take_steps(worker, [2])
            worker.close()
            return result, Loading(own=exchange.own, peers=exchange.peers, store=exchange.store)

        results, loadings = zip(*spawn.run_ranks(layout.ranks, prepare, work), strict=True)
        assert gather(results).blocks == reference(job, 2).blocks
        found = Loading.of_all(loadings)
        assert (found.own + found.peers + found.store).nbytes == sum(self.parts)
        return found


@pytest.mark.parametrize(("ranks", "tp"), [([2, 2], 2), ([2, 2], 1), ([1, 3], 4)])
def test_only_the_lost_hosts_shards_come_from_the_store(tmp_path, ranks, tp):
    recovery = Recovery(tmp_path)
    found = recovery.run(layout_of(ranks, tp))
    assert found.store.nbytes == recovery.parts[1]
    assert found.own.nbytes


def test_what_came_from_the_store_is_held_for_the_next_loss(tmp_path):
    recovery = Recovery(tmp_path)
    recovery.run(layout_of([2, 2], 2))
    for shard in tmp_path.glob("checkpoints/*/*.shard"):
        shard.unlink()
    assert recovery.run(layout_of([2, 2], 2), survivors=(2, 0)).peers.nbytes


def test_a_block_that_two_hosts_hold_is_sent_once(tmp_path):
    """The lost host comes back, and `run` adds up the bytes."""
    recovery = Recovery(tmp_path)
    recovery.run(layout_of([2, 2], 2))
    assert not recovery.run(layout_of([2, 2, 2], 2), survivors=(1, 2, 0)).store.nbytes


def test_copies_that_changed_are_read_from_the_store(tmp_path):
    recovery = Recovery(tmp_path, delete=())
    for held, *_ in recovery.slots:
        for extent in held.extents():
            for at in range(extent.start + 64, extent.start + extent.size, 997):
                os.pwrite(held.fd, bytes([os.pread(held.fd, 1, at)[0] ^ 1]), at)
    assert recovery.run(layout_of([1, 3], 1)).store.nbytes > recovery.parts[1]
    assert not recovery.run(layout_of([1, 3], 1)).store.nbytes


def test_a_shard_that_nobody_has_is_damage(tmp_path):
    with pytest.raises(Damaged, match=r"rank-00002-000\.shard is missing"):
        Recovery(tmp_path, delete=(2,)).run(layout_of([2, 2], 2))
