"""The requests that one of 12 hosts makes to rebuild its part of the 2B model, and their time.

python journal/experiments/rebuild_reads.py lockstep|fleet STEPS SHARE_OF_THE_MODEL [MB a second]

The rebuilder, manifests and ranges are real. The store only waits, no byte is checked, and a step
of Muon is a sleep of 55 ns a value on all cores.
"""

import sys
import threading
import time
from collections import defaultdict
from functools import partial
from types import SimpleNamespace

import numpy as np

from samebits import Job, Optimizer, Train
from samebits.fleet.host import acquire
from samebits.fleet.host.update import Updater
from samebits.fleet.host.workers import Workers
from samebits.graph.blocks import blocks_of
from samebits.layout.layout import Layout
from samebits.models.llama import Llama, LlamaConfig
from samebits.optim import optimizer
from samebits.optim.state_shards import shards_of
from samebits.store.backends.files import Store
from samebits.store.checkpoints import shards as files
from samebits.store.checkpoints import sums
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.parts import Checkpoint
from samebits.system import pages
from samebits.system.loop import Loop
from samebits.zero.buckets import Buckets
from samebits.zero.partition import Partition

LATENCY, MUON, CODE_BYTES, HASH = 0.03, 55e-9, 0.95, 32 * "0"


class Waiting(Store):
    """Each request waits for its latency, and then for its turn at the host's link."""

    def __init__(self, rate):
        super().__init__("none", backend=SimpleNamespace(remote=True))
        self.rate, self.sizes, self.files = rate, defaultdict(list), {}
        self._lock, self._free_at = threading.Lock(), 0.0

    def wait(self, name, nbytes):
        self.sizes["increments" if "-sums" in name else "base"].append(nbytes)
        with self._lock:
            begins = max(time.monotonic() + LATENCY, self._free_at)
            self._free_at = ends = begins + nbytes / self.rate
        time.sleep(max(ends - time.monotonic(), 0))

    def size(self, name):
        self.wait(name, 0)
        return self.files[name].size

    def read_into(self, name, offset, parts):
        self.wait(name, nbytes := sum(map(len, parts)))
        if not offset:
            parts[0][:] = self.files[name].header
        return nbytes


def files_of(step, owned, has_sums=False):
    for rank, blocks in enumerate(owned):
        for part, run in enumerate(files.batches([x for _, x in blocks], files.SHARD_BYTES)):
            ranges = files._ranges_of([files.StoredBlock(*x, HASH) for x in blocks[run]])
            yield files.Shard(step, 1, rank, part, HASH, ranges, has_sums=has_sums)


def main(kind, steps, share, megabytes=180):
    config = LlamaConfig(vocab=32000, dim=2560, layers=26, heads=32, kv_heads=8, ffn=7168)
    data = dict.fromkeys(("inputs", "targets"), np.zeros((24, 16), np.int32))
    train = Train(99, 24, leaf_rows=1, gradients="integer", delay=1, precision="int8")
    job = Job(Llama(config), data, train, Optimizer(kind="muon"))
    spec, shards, store = job.spec, shards_of(job.spec), Waiting(1e6 * int(megabytes))

    def sized(run):
        for x in run.blocks:
            shapes = optimizer.state_shapes(spec, run.info, x.stop - x.start)
            yield x.id, 4 * int(sum(map(np.prod, shapes)))

    def coded(shard):
        runs = (shard.blocks[at : at + 64] for at in range(0, len(shard.blocks), 64))
        row = shard.size // shard.shape[0]
        found = [(x[0].id, int(CODE_BYTES * row * (x.rows.stop - x.rows.start))) for x in runs]
        return found + [(sums.DECISIONS, 500), (sums.SPEC, 9000)] * (not shard.number)

    owned = [list(sized(shard)) for shard in shards]
    if kind == "lockstep":
        layout = Layout((8,) * 12, 1, (1,) * 12, 1, seats=tuple(range(12)))
        partition = Partition(spec.graph, layout, Buckets(spec.graph, layout))
        owned = [[x for run in partition.owned_by(r) for x in sized(run)] for r in range(96)]
    manifests = {}
    for step in range(1, 2 + int(steps)):
        made = files_of(step, map(coded, shards), True) if manifests else files_of(step, owned)
        manifest = Manifest(spec.hash, step, 1, 2 * HASH, tuple(made), chain=tuple(manifests))
        manifests[manifest.checkpoint(2 * HASH)] = manifest
        store.files |= {each.name: each for each in manifest.shards}

    def read_manifest(_, part: Checkpoint):
        store.wait(part.folder, 0)
        return manifests[part]

    class State(acquire.State):
        def seal(self):
            return self

    class Logged(sums.LoggedSteps):
        def __init__(self, store, spec, blocks, manifest, **options):
            self.spec, self.manifest, self._blocks, self._where = spec, manifest, blocks, ""
            self._reader = files.BlockReader(store, manifest.shards, **options)
            self._sizes, self._kept, self._window_of = self._reader.sizes(), {}, {}
            self._starts = sorted(self._sizes)
            self._read([sums.DECISIONS])

    def go_forward(state, logged, *_):
        with cores:
            time.sleep(MUON * state.shard.size)
        state.step = logged.manifest.step
        return state

    blocks_of(spec.graph)
    acquire.read_manifest, acquire.State, acquire.LoggedSteps = read_manifest, State, Logged
    files.StoredBlock.is_intact = lambda *_: True
    cores, workers = threading.Lock(), Workers(Loop(), 8, print)
    workers.matrices.limit = 5
    memory = SimpleNamespace(
        empty=pages.zeros, for_rebuilding=pages.zeros, is_a_file=lambda _: False
    )
    rebuilder = acquire.Rebuilder(job, store, workers, Updater(workers, memory), memory)
    rebuilder._go_forward = go_forward
    chain = acquire.Chain(job, store, list(manifests))
    ours = sorted(shards, key=lambda each: -each.size)[:: int(share)]
    began, cpu = time.monotonic(), time.process_time()
    work = (partial(rebuilder.rebuild, x, chain, None, (), lambda: True) for x in ours)
    for future in [workers.rebuilds.submit(each) for each in work]:
        future.result()
    took, values = time.monotonic() - began, sum(each.size for each in ours)
    link = sum(map(sum, store.sizes.values())) / store.rate
    print(f"{kind}, {steps} steps, {values / 1e6:.0f}M values: {took:.1f} s", end="; ")
    print(f"link {link:.1f}, Muon {MUON * values * int(steps):.1f}", end=", ")
    print(f"CPU {time.process_time() - cpu:.1f}", end="; ")
    print(*(f"{k}: {len(x)} requests, {sum(x) / 1e6:.0f} MB" for k, x in store.sizes.items()))


if __name__ == "__main__":
    main(*sys.argv[1:])
