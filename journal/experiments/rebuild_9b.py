"""An heir's rebuild of as many values as one of 64 hosts owns of the 9B job, with states in files.

python journal/experiments/rebuild_9b.py make FOLDER STEPS
python journal/experiments/rebuild_9b.py rebuild FOLDER GIB     # under that limit of memory

Both leave out Newton-Schulz, which touches no state, and whose time the real host has shown.
"""

import os
import pickle
import sys
import time
from pathlib import Path

import owner_step

from benchmarks.one_host.gauge import Limit, numbers
from samebits.fleet.host.acquire import Chain, Rebuilder
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.update import Updater
from samebits.models.llama import LlamaConfig
from samebits.optim import newton_schulz
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.parts import Checkpoint
from samebits.system import recycling

LAYER = LlamaConfig(vocab=2048, dim=4096, layers=1, heads=32, kv_heads=8, ffn=14336)


def bench_in(folder):
    owner_step.LlamaConfig, newton_schulz.phases = lambda **_: LAYER, lambda *_: []
    os.environ["LANES"] = "1"
    return owner_step.Bench(6, folder / "store")


def drop_some_shards(bench):
    kept = [at not in (2, 3, 4) for at in range(len(bench.shards))]  # leaves two large matrices
    for name in ("shards", "states", "terms"):
        setattr(bench, name, [x for x, is_kept in zip(getattr(bench, name), kept) if is_kept])  # noqa: B905


def make(folder, steps):
    def add(step, files):
        flat = tuple(file for each in files for file in each)
        manifest = Manifest(bench.spec.hash, step, 1, 64 * "0", flat, chain=tuple(manifests))
        manifests[Checkpoint(step, 1, 64 * "0", 64 * "0")] = manifest

    bench, manifests = bench_in(folder), {}
    empty = Chain(bench.job, bench.store, ())
    add(2, [bench.writer.write_state(x, 1, empty, lambda: True) for x in bench.states])
    drop_some_shards(bench)
    for step in range(3, 3 + int(steps)):
        add(step, bench.step())
    (folder / "chain").write_bytes(pickle.dumps((manifests, [x.hashes for x in bench.states])))


def rebuild(folder, gib):
    def written():
        """To files' pages. A machine with a large cache drops most before they reach its disk."""
        return numbers(Path("/proc/self/io"))["write_bytes"]

    bench, (manifests, hashes) = bench_in(folder), pickle.loads((folder / "chain").read_bytes())
    drop_some_shards(bench)
    bench.states = bench.terms = []
    recycling.keep(512 << 20)
    memory, chain = Memory(0), owner_step.MadeChain(bench, manifests)
    updater = Updater(bench.workers, memory)
    rebuilder = Rebuilder(bench.job, bench.store, bench.workers, updater, memory)
    (limit := Limit(int(float(gib) * 2**30))).enter()
    began, before, peak = time.monotonic(), written(), 0
    futures = [
        bench.workers.rebuilds.submit(lambda x=x: rebuilder.rebuild(x, chain, None, (), lambda: 1))
        for x in bench.shards
    ]
    while not all(each.done() for each in futures):
        peak = max(peak, limit.used())
        time.sleep(0.03)
    assert [each.result()[-1].hashes for each in futures] == hashes
    print(
        f"{sum(x.size for x in bench.shards):,} values, {len(manifests) - 1} steps: "
        f"{time.monotonic() - began:.0f} s, {(written() - before) / 1e9:.1f} GB written, "
        f"peak {peak / 2**30:.2f} GiB",
        flush=True,
    )
    (limit.folder.parent / "cgroup.procs").write_text(str(os.getpid()))
    limit.close()


if __name__ == "__main__":
    {"make": make, "rebuild": rebuild}[sys.argv[1]](Path(sys.argv[2]), sys.argv[3])
