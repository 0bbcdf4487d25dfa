"""An owner's CPU time for each value of a shard, beside what the same bytes cost at the least.

    python journal/experiments/owner_costs.py [THREADS]

It also times the design that was not chosen: an update into scratch, repeated in place.
"""

import sys
import tempfile
import time
from functools import partial

import numpy as np
from blake3 import blake3
from xxhash import xxh3_64_intdigest

from samebits import Job, Optimizer, Train
from samebits.arithmetic import kernels
from samebits.arithmetic.floats import to_bf16
from samebits.arithmetic.precision import Format
from samebits.fleet import coding, weight_coding
from samebits.fleet.host import state as states
from samebits.fleet.host.files import FileWriter
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.state import State
from samebits.fleet.host.totals import Total
from samebits.fleet.host.update import Updater
from samebits.fleet.host.workers import Workers
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, Term
from samebits.models.llama import Llama, LlamaConfig
from samebits.optim import newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.store import open_store
from samebits.system import pages
from samebits.system.loop import Loop

LEAVES = 8


def timed(name, work, values, repeats=5):
    times = []
    for _ in range(repeats):
        cpu, wall = time.process_time(), time.perf_counter()
        work()
        times.append([1e9 * (time.process_time() - cpu), 1e9 * (time.perf_counter() - wall)])
    cpu, wall = np.array(times).T / values
    print(f"{name:44} {np.median(cpu):7.2f} ({cpu.min():.2f} to {cpu.max():.2f})", end="")
    print(f"   wall {np.median(wall):.2f}")


def limits():
    print("ns a byte")
    data, cached = np.ones(1 << 28, np.uint8), bytes(1 << 18)
    other = np.ones_like(data)
    timed("read memory", data.view(np.uint32).max, len(data))
    timed("copy", partial(np.copyto, other, data), len(data))
    timed("copy to new pages", lambda: np.copyto(pages.zeros(len(data)), data), len(data))
    timed("XXH3 in cache", lambda: [xxh3_64_intdigest(cached) for _ in range(256)], 1 << 26)
    timed("BLAKE3 in cache", lambda: [blake3(cached).digest() for _ in range(256)], 1 << 26)
    a, out = to_bf16(np.ones((2048, 2048), "f")), np.empty((2048, 2048), "f")
    timed(
        "ps a flop of bf16", partial(kernels.matmul, out, a, a, operands=Format.BF16), 2**34 / 1e3
    )


def in_place(spec, state, decision, gradient):
    """The second update of that design. Its first would be `updated` without new pages."""
    for index, rows in enumerate(map(state.rows_of, state.stretches)):
        arrays = [each[rows] for each in state.arrays]
        states._checksum(arrays)
        optimizer.update(spec, state.shard.info, decision, arrays, gradient(rows))
        state._checksums[index] = states._checksum(arrays)


def costs(job, shard, threads, folder):
    spec, random, memory = job.spec, np.random.default_rng(0), Memory(2**40)
    print(f"\nns a value of {shard.info.name} {shard.shape}")
    workers = Workers(Loop(), threads, print)
    state = State(spec, shard, 2, memory)
    state.arrays[0][...] = random.normal(0, 0.02, shard.shape)
    optimizer.begin(spec, shard.info, state.arrays)
    state.arrays[-1][...] = 1e-6
    state.seal()
    part, code = coding.encode(random.normal(0, 2, shard.shape).round().astype(np.int32), 0)
    total, leaves = Total(spec, shard, TryId(3, b""), memory), iter(range(LEAVES))

    def add():
        terms = (Term(next(leaves), shard.uses[0]),)
        total.add(Frame(total.id, shard.number, terms, 0, (part,), checksum), code, "")

    checksum, sizes = coding.checksum(code), state.quanta(0)
    timed("check and add a frame", add, shard.size, LEAVES)
    timed("squares and peak", partial(total.summed, state, sizes, False), shard.size)
    timed("check the total", total.check, shard.size)
    timed("check the state", state.check, shard.size)
    writer, steps = FileWriter(job, open_store(folder), workers), iter(range(100))
    timed("code and store", lambda: writer.write_sums(0, total, next(steps), 1, None), shard.size)
    name = shard.info.name
    decision = optimizer.Decision(3, 1, 1, True, 1, 1, uses={name: 1}, terms={name: 1e-5})
    update = partial(Updater(workers, memory).updated, spec, state, decision, total.gradient(sizes))
    timed("prepare", update, shard.size, 3)
    if optimizer.is_muon(spec, shard.info):
        print(f"  of which Newton-Schulz has {newton_schulz.flops(shard.shape) / shard.size} flops")
    else:
        timed("the same unhashed, as in a rebuild", partial(update, False), shard.size)
        on_disk = partial(Updater(workers, Memory(0)).updated, *update.args)
        timed("prepare into a file", on_disk, shard.size)
        timed("repeat it in place", partial(in_place, spec, update(), *update.args[2:]), shard.size)
    new = update()
    timed("difference", lambda: weight_coding.difference(new.reads(0), new.reads(1)), shard.size)


def main(threads=1):
    config = LlamaConfig(vocab=4096, dim=2048, layers=1, heads=16, ffn=5632, tied=False)
    data = dict.fromkeys(("inputs", "targets"), np.zeros((LEAVES, 16), np.int32))
    train = Train(9, LEAVES, leaf_rows=1, gradients="integer", delay=1, precision="int8")
    job = Job(Llama(config), data, train, Optimizer(kind="muon"))
    shards = shards_of(job.spec)
    limits()
    for shard in shards[0], max(shards, key=lambda each: each.size):
        with tempfile.TemporaryDirectory() as folder:
            costs(job, shard, threads, folder)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
