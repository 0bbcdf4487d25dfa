"""The memory of one real host of a large layout. Its ranks imitate all other hosts for themselves.

python journal/experiments/one_host.py HOSTS RANKS BATCH late|even [KEY=VALUE ...]

Frames have their true sizes and hold zeros, so the step's numbers mean nothing. With `late`, every
other subtree comes only after the backward pass, which is the worst drift. There are no sockets and
no agent. Each rank decodes a manifest of the job's size, takes two steps, and saves after each.
"""

import os
import queue
import re
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from samebits.job import resolve
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.costs import CostModel
from samebits.state.blocks import blocks_of
from samebits.store import open_store
from samebits.store.checkpoints.manifests import Manifest, manifest_name, read_manifest
from samebits.store.checkpoints.shards import Shard, StoredBlock
from samebits.store.hashed import encode_hashed
from samebits.store.log.parts import Checkpoint
from samebits.system import processes
from samebits.system.loop import Loop
from samebits.training import spawn, totals
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from samebits.transport.addresses import LOOPBACK, Address, listen
from samebits.transport.mesh import Transfer
from samebits.zero import all_gather, differences, reduce_scatter

HOST = 1
hosts, ranks, batch = map(int, sys.argv[1:4])
config = Path(__file__).parents[2] / "benchmarks/target.toml"
job, settings = resolve(config, [f"train.batch={batch}", *sys.argv[5:]])
layout = choose_layout(job.spec, [HostShape(ranks, ranks, 24 << 30)] * hosts, settings.layout)

all_gather.xxh3_64_intdigest = lambda _: 0
differences.Decoder.apply = lambda _, data, arrays: time.sleep(sum(x.size for x in arrays) * 1e-9)
totals.TotalsAllReduce._between_hosts = lambda self, ours, _: msgspec.structs.replace(
    ours, losses=((self.root, 1.0),), count=1000, squares="1", paces={}
)


class Imitation(spawn.RankMesh):
    def send(self, peer, step, op, buffers, bulk=False, then=None):
        transfer = Transfer(("send", op), None, then)
        if then:
            then()
        transfer.finish()
        return transfer

    def deliver(self, peer, step, op, size, label=b""):
        parts, arrived = self._room_for((peer, self._tag(step, op)), size)
        for part in parts:
            np.frombuffer(part, np.uint8)[:] = 0
        parts[0][: len(label)] = label
        arrived()


def imitate(worker, memory):
    """Others' weights come when this rank sends its own, and their gradients likewise."""
    mesh, gather, scatter = worker.mesh, worker._all_gather, worker._reduce_scatter
    inbox, send, read = queue.SimpleQueue(), gather.send, scatter._queue.read
    threading.Thread(target=lambda: [each() for each in iter(inbox.get, None)], daemon=True).start()
    shipped = partial(memory.even_assignment.shipped_by, tp_rank=mesh.rank % layout.tp)
    nodes = [node for host in range(hosts) if host != HOST for node in shipped(host)]
    np.random.default_rng(0).shuffle(nodes)
    late = [node for node in nodes if node.lo % 2 and sys.argv[4] == "late"]

    def weights(bucket, step):
        send(bucket, step)
        for owner, message in gather._receives[bucket]:
            saved = sum(each.nbytes for each in message.words) * 4 // 5 * bool(step)
            inbox.put(partial(mesh.deliver, owner, step, message.op, message.size - saved))

    def gradients(bucket, subtrees, step):
        sparse = memory.buckets.buckets[bucket].sparse
        op, size = (
            ("sparse gradients", 0) if sparse else ("gradients", scatter._sums.nbytes(bucket))
        )
        for label in (reduce_scatter._LABEL.pack(bucket, *node) for node in subtrees):
            mesh.deliver(0, step, op, len(label) + size, label)

    def shipments(expected, step):
        for shipment, places in read(expected, step):
            if shipment.bucket in scatter._sums.targets:
                early = [node for node in nodes if node not in late]
                inbox.put(partial(gradients, shipment.bucket, early, step))
            yield shipment, places
        for bucket in scatter._sums.targets:
            inbox.put(partial(gradients, bucket, late, step))

    gather.send, scatter._queue.read = weights, shipments


def work(memory, folder, checkpoint, mesh):
    worker, store = Worker(job, layout, mesh.rank, memory, mesh), open_store(folder)
    imitate(worker, memory)
    manifest = read_manifest(store, checkpoint)
    worker.initialize()
    del manifest
    for step in 1, 2:
        worker.step(step)
        saving = threading.Thread(target=worker.snapshot().write, args=(store, step, 1))
        saving.start()
    saving.join()
    mesh.tell("done")


def write_manifest(folder, _):
    ids = [block.id for blocks in blocks_of(job.spec.graph).values() for block in blocks]
    stored = [StoredBlock(id, 196_608, f"{id:032x}") for id in ids]
    shards = (Shard(9, 1, at, 0, "0" * 32, tuple(stored[at : at + 64])) for at in ids[::64])
    data, hash = encode_hashed(Manifest(job.spec.hash, 9, 1, "0" * 64, tuple(shards)))
    path = Path(folder, manifest_name(checkpoint := Checkpoint(9, 1, "0" * 64, hash)))
    path.parent.mkdir(parents=True)
    path.write_bytes(data)
    return checkpoint


def in_use(pids):
    found = Counter()
    for path in (f"/proc/{pid}/{name}" for pid in pids for name in ("smaps_rollup", "status")):
        for kind, size in re.findall(r"\n(Pss_\w\w\w\w|VmPTE)\w*:\s+(\d+)", Path(path).read_text()):
            found[kind] += int(size) * (kind != "Pss_Dirt") / 1024
    return found


def main(folder):
    checkpoint = processes.run_clean(partial(write_manifest, folder), print)
    memory, loop, told, peak = HostMemory(job.spec, layout, HOST), Loop(), [], Counter()

    def connect(rank, loop, on_failure):
        listener = listen(Address(LOOPBACK, 0))
        return Imitation(loop, rank, listener, [], bytes(32), spin=True, on_failure=on_failure)

    def look():
        nonlocal peak
        peak = max(peak, in_use([os.getpid(), *(x.pid for x in children)]), key=Counter.total)
        loop.later(0.5, look)

    run = partial(work, memory, folder, checkpoint)
    children = [
        spawn.fork_rank(rank, partial(connect, rank), run, traceback.format_exception)
        for rank in layout.ranks_on(HOST)
    ]
    for child in children:
        processes.Pipe(loop, child.sock, told.append)
    look()
    loop.run(lambda: len(told) == ranks or any(each != "done" for each in told))
    processes.end_all(children)
    print(layout.describe(), *(line for each in told if each != "done" for line in each))
    print(f"peak {peak.total():.0f} MiB", {kind: round(size) for kind, size in peak.items()})
    print(f"plan {CostModel(job.spec, layout).memory(HOST).total >> 20} MiB")


with tempfile.TemporaryDirectory() as scratch:
    main(scratch)
