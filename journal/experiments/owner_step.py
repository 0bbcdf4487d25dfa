"""An owner's step and a rebuild, on one layer of the 2B model: CPU and wall nanoseconds a value.

python journal/experiments/owner_step.py step [THREADS]
python journal/experiments/owner_step.py light [THREADS]     # without Newton-Schulz
python journal/experiments/owner_step.py rebuild [THREADS] [STEPS] [MB a second from the store]
"""

import os
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import nullcontext
from functools import partial

import numpy as np

from samebits import Job, Optimizer, Train
from samebits.fleet import coding, weight_coding
from samebits.fleet.checks.givers import OwnerGiver
from samebits.fleet.host.acquire import Chain, Rebuilder
from samebits.fleet.host.files import FileWriter
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import State
from samebits.fleet.host.totals import Total
from samebits.fleet.host.update import Updater
from samebits.fleet.host.workers import UPDATE, Workers
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, Term
from samebits.models.llama import Llama, LlamaConfig
from samebits.optim import newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.results import digest
from samebits.store import open_store
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.parts import Checkpoint
from samebits.system import pages, recycling
from samebits.system.loop import Loop

LEAVES = 24


class Bench:
    def __init__(self, threads, folder):
        pages.release_freed_buffers()
        recycling.keep(int(os.environ.get("RECYCLED", 4 << 30)))
        config = LlamaConfig(vocab=2048, dim=2560, layers=1, heads=32, kv_heads=8, ffn=7168)
        data = dict.fromkeys(("inputs", "targets"), np.zeros((LEAVES, 16), np.int32))
        train = Train(99, LEAVES, leaf_rows=1, gradients="integer", delay=1, precision="int8")
        self.job = Job(Llama(config), data, train, Optimizer(kind="muon"))
        self.spec, self.memory, self.store = self.job.spec, Memory(2**40), open_store(folder)
        self.workers = Workers(Loop(), threads, print, OwnerGiver(0.01).enter)
        self.workers.matrices.limit = int(os.environ.get("LANES", 1 + threads // 2))
        self.updater = Updater(self.workers, self.memory)
        self.writer = FileWriter(self.job, self.store, self.workers, nullcontext)
        self.shards = sorted(shards_of(self.spec), key=lambda each: -each.size)
        self.values = sum(each.size for each in self.shards)
        self.times = defaultdict(list)
        random = np.random.default_rng(0)
        self.states = [self.initial(shard, random) for shard in self.shards]
        self.terms = [random.normal(0, 3, x.shape).round().astype(np.int32) for x in self.shards]

    def initial(self, shard, random):
        state = State(self.spec, shard, 2, self.memory)
        state.data[:] = 0
        state.arrays[0][...] = random.normal(0, 0.02, shard.shape)
        optimizer.begin(self.spec, shard.info, state.arrays)
        state.arrays[-1][...] = 1e-6
        return state.seal()

    def timed(self, name, pool, work, *columns):
        cpu, wall = time.process_time(), time.perf_counter()
        futures = [pool(row, partial(work, *row)) for row in zip(*columns, strict=True)]
        results = [each.result() for each in futures]
        self.times[name].append((time.process_time() - cpu, time.perf_counter() - wall))
        return results

    def decision(self, step):
        uses = {x.info.name: 1 for x in self.shards}
        terms = dict.fromkeys(uses, 1e-5)
        return optimizer.Decision(step, 1, 1, True, 1, 1, uses=uses, terms=terms)

    def step(self):
        spec, workers, step = self.spec, self.workers, self.states[0].step + 1
        decision = self.decision(step)

        def sums(row, work):
            return workers.sums.submit(work)

        def add(shard, coded):
            total, (part, code) = Total(spec, shard, TryId(step, b""), self.memory), coded
            checksum = coding.checksum(code)
            for leaf in range(LEAVES):
                terms = tuple(Term(leaf, use) for use in shard.uses)
                total.add(Frame(total.id, shard.number, terms, 0, (part,), checksum), code, "")
            return total

        def sum_up(state, total):
            total.summed(state, state.quanta(0), False)
            total.check()

        def store(total):
            number = total.shard.number
            return self.writer.write_sums(number, total, step, 1, None if number else decision)

        def prepare(state, total):
            return self.updater.updated(spec, state, decision, total.gradient(state.quanta(0)))

        def difference(state):
            return weight_coding.of_runs(
                map(state.quanta, (0, 1)), *map(state.reads_by_run, (0, 1))
            )

        def apply(rows, buffers):
            return weight_coding.apply(rows, b"".join(buffers))

        def updates(row, work):
            return self.updater.submit(spec, row[0].shard, work, UPDATE)

        starts = [x.rows.start for x in self.shards]
        codes = self.timed("code one leaf", sums, coding.encode, self.terms, starts)
        totals = self.timed(f"add {LEAVES} leaves", sums, add, self.shards, codes)
        self.timed("squares", sums, sum_up, self.states, totals)
        files = self.timed("store the sums", sums, store, totals)
        self.states = self.timed("update", updates, prepare, self.states, totals)
        differences = self.timed("difference", sums, difference, self.states)
        copies = [weight_coding.Rows(*map(np.copy, x.reads(0))) for x in self.states]
        self.timed("apply it", sums, apply, copies, differences)
        return files

    def report(self):
        for name, times in self.times.items():
            shown = (
                f"{1e9 * a / self.values:6.1f} / {1e9 * b / self.values:5.1f}" for a, b in times
            )
            print(f"{name:16}", *shown, sep="   ")
        parts = [each.hashes.digest for each in self.states]
        print("digest", digest.finish(digest.add_encoded(parts))[:16])


class MadeChain(Chain):
    """It needs no log."""

    def __init__(self, bench, manifests):
        super().__init__(bench.job, bench.store, list(manifests))
        self._manifests = manifests

    def _once(self, part, open):
        with self._locks[part]:
            if part not in self._opened:
                self._opened[part] = open(self._manifests[part])
            return self._opened[part]


def slow_down(store, rate):
    """All reads share one link."""
    read_into, link = store.read_into, threading.Lock()

    def slowly(*arguments):
        count = read_into(*arguments)
        with link:
            time.sleep(count / rate)
        return count

    store.read_into = slowly


def steps(bench):
    matrices = [x for x in bench.shards if optimizer.is_muon(bench.spec, x.info)]
    print(sum(newton_schulz.flops(x.shape) for x in matrices) // bench.values, "flops a value")
    for _ in range(3):
        bench.step()


def light_steps(bench):
    newton_schulz.phases = lambda *arguments: []
    for _ in range(5):
        bench.step()


def rebuild(bench, count=2, megabytes=30):
    def add(step, files):
        flat = tuple(file for each in files for file in each)
        manifest = Manifest(bench.spec.hash, step, 1, 64 * "0", flat, chain=tuple(manifests))
        manifests[Checkpoint(step, 1, 64 * "0", 64 * "0")] = manifest
        print("step", step, sum(file.size for file in flat) / bench.values, "bytes a value")

    def saves(row, work):
        return bench.workers.saves.submit(work)

    def rebuilds(row, work):
        return bench.workers.rebuilds.submit(work)

    def save(state):
        return bench.writer.write_state(state, 1, Chain(bench.job, bench.store, ()), lambda: True)

    def one(shard):
        return rebuilder.rebuild(shard, chain, None, (), lambda: True)[-1]

    manifests = {}
    add(2, bench.timed("full save", saves, save, bench.states))
    for step in range(3, 3 + count):
        add(step, bench.step())
    hashes, bench.states = [each.hashes for each in bench.states], []
    slow_down(bench.store, megabytes * 1e6)
    chain = MadeChain(bench, manifests)
    rebuilder = Rebuilder(bench.job, bench.store, bench.workers, bench.updater, bench.memory)
    bench.states = bench.timed("rebuild", rebuilds, one, bench.shards)
    assert [each.hashes for each in bench.states] == hashes


def main(what, threads=4, *more):
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(int(threads), folder)
        {"step": steps, "light": light_steps, "rebuild": rebuild}[what](bench, *map(int, more))
        bench.report()


if __name__ == "__main__":
    main(*sys.argv[1:])
