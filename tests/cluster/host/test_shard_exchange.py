"""After a host's loss, ranks take from each other what survivors hold, under the same checks."""

import os

import pytest

from samebits.cluster.host.shard_exchange import ShardExchange
from samebits.errors import Damaged
from samebits.store import open_store, read_manifest
from samebits.store.held import HeldFiles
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


def recover(folder, layout, flip=False, delete=(0, 1, 4, 5)):
    """Three hosts of two ranks save, and the second is lost. The store loses `delete`'s shards."""
    job = job_of(*llama(), precision="bf16")

    def save(worker):
        return take_steps(worker, [1]), worker.snapshot().write(open_store(folder), 1, 1)

    results, shards = zip(*on_workers(job, layout_of([2, 2, 2], 2), save), strict=True)
    _, checkpoint = commit(job, folder, 1, gather(results).steps[0][3], shards)
    files = [{shard.name: (folder / shard.name).read_bytes() for shard in s} for s in shards]
    for name in (name for rank in delete for name in files[rank]):
        (folder / name).unlink()

    def prepare(host):
        held = HeldFiles()
        for name, data in (files[4 * host] | files[4 * host + 1]).items():
            held.add(name, [data])
            if flip:
                for at in range(held.nbytes - len(data) + 64, held.nbytes, 997):
                    os.pwrite(held.fd, bytes([os.pread(held.fd, 1, at)[0] ^ 1]), at)
        return HostMemory(job.spec, layout, host), held

    def work(host, rank, prepared, mesh):
        (memory, held), store = prepared, open_store(folder)
        worker = Worker(job, layout, rank, memory, mesh)
        exchange = ShardExchange(worker, memory.relayed[rank], held)
        worker.load(store, read_manifest(store, checkpoint), exchange.read)
        result = take_steps(worker, [2])
        worker.close()
        return result

    assert gather(spawn.run_ranks(layout.ranks, prepare, work)).blocks == reference(job, 2).blocks


@pytest.mark.parametrize(("ranks", "tp"), [([2, 2], 2), ([2, 2], 1), ([1, 3], 4)])
def test_only_the_lost_hosts_shards_come_from_the_store(tmp_path, ranks, tp):
    recover(tmp_path, layout_of(ranks, tp))


def test_copies_that_changed_are_read_from_the_store(tmp_path):
    recover(tmp_path, layout_of([1, 3], 1), flip=True, delete=())


def test_a_shard_that_nobody_has_is_damage(tmp_path):
    with pytest.raises(Damaged, match=r"rank-00002-000\.shard is missing"):
        recover(tmp_path, layout_of([2, 2], 2), delete=(2,))
