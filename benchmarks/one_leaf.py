"""Runs leaves on one host of the fleet's step, with drawn weights, for their time and memory.

    python -m benchmarks.one_leaf benchmarks/nine_billion.toml --ranks 8 --memory 30.5 --hosts 64 \\
        --set data.seq=8192 --set train.precision=int8-full --set train.batch=128

The host gets the shape that it would have in such a fleet. It owns no shards, and drops each frame.
The peak is that of all its processes together, sampled every ten seconds.
"""

import os
import time
from contextlib import closing
from pathlib import Path
from statistics import fmean

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.network.solo import time_passes
from benchmarks.watch import family, memory
from samebits.config import LayoutWishes
from samebits.fleet.choose_shape import choose_shape, memory_of
from samebits.fleet.compute.memory import ComputeMemory, Copy
from samebits.fleet.compute.rank import fork_ranks
from samebits.fleet.compute.replicas import Replicas
from samebits.fleet.messages import LeafResult, TryId
from samebits.fleet.shape import Shape
from samebits.fleet.transfers import Frame
from samebits.interop.hf.tensors import downcast
from samebits.job import Job, load
from samebits.layout.layout import HostShape, Layout
from samebits.optim.quanta import FIRST_TRY
from samebits.system import machine, pages, processes
from samebits.system.loop import Loop
from samebits.transport.pipes import Pipe, run_clean

GIB = 2**30
SAMPLE_SECONDS = 10.0  # Reading a process's memory stalls it.


def fill(copy: Copy, quantum: float) -> None:
    drawn = 0.02 * np.random.default_rng(0).standard_normal(1_000_003, np.float32)
    for weights in copy.weights.values():
        values = drawn + (weights.ndim == 1)
        values = values if weights.dtype == values.dtype else downcast(values, "bfloat16")
        flat = weights.reshape(-1)
        for start in range(0, len(flat), len(values)):
            flat[start : start + len(values)] = values[: len(flat) - start]
    for quanta in copy.quanta.values():
        quanta.fill(quantum)


def cpu_seconds(pids: list[int]) -> float:
    fields = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def stream(job: Job, shape: Shape, leaves: int, quantum: float) -> None:
    pages.release_freed_buffers()
    shared, me = ComputeMemory(job.spec, shape), os.getpid()
    values = sum(info.real_size for info in job.graph.parameters if info.trainable)
    children = fork_ranks(job, shared, None, processes.portable)
    sizes: list[int] = []
    results: list[LeafResult | None] = []
    peaks: list[int] = []
    sampling: list[float] = []

    def take(frame: Frame, payload: memoryview) -> None:
        sizes.append(len(payload))

    def sample() -> None:
        began = time.thread_time()
        peaks.append(memory(me))
        sampling.append(time.thread_time() - began)
        loop.later(SAMPLE_SECONDS, sample)

    with closing(Loop()) as loop:
        for child in children:
            Pipe(loop, child.sock, loop.throw, lambda: loop.throw(EOFError("a rank has died")))
        for copy in shared.copies:
            fill(copy, quantum)
        replicas = Replicas(loop, shared, loop.throw)
        sample()
        for number in range(leaves):
            before, own, began = cpu_seconds(family(me)), cpu_seconds([me]), time.perf_counter()
            sizes.clear()
            sampling.clear()
            leaf = number % job.spec.leaves(1)
            replicas.run(TryId(1, b""), FIRST_TRY, leaf, 0, take, results.append)
            loop.run(replicas.free)
            before, own = before + sum(sampling), own + sum(sampling)
            click.echo(
                f"leaf {number}: {time.perf_counter() - began:.2f} s, "
                f"{cpu_seconds(family(me)) - before:.1f} s of CPU, of which the host process took "
                f"{cpu_seconds([me]) - own:.2f}; {len(sizes)} frames of {sum(sizes) / values:.2f} "
                f"bytes a value; loss {results[-1].loss:.6g}"
            )
        click.echo(f"peak: {max(*peaks, memory(me)) / GIB:.2f} GiB")
        processes.end_all(children)


@click.command(help=__doc__)
@click.argument("config", type=Path)
@click.option("--set", "overrides", multiple=True)
@click.option("--ranks", default=machine.core_count())
@click.option("--memory", "gib", default=30.5, help="The host's, in GiB.")
@click.option("--hosts", default=64)
@click.option("--leaves", default=1)
@click.option("--quantum", default=2.0**-4, help="A smaller one gives larger frames.")
@click.option("--recompute", type=float, help="In place of the chosen level.")
@click.option(
    "--attention", type=float, help="MiB for attention's results, in place of the chosen."
)
@click.option("--lockstep", is_flag=True, help="Time leaves into an accumulator, without coding.")
def main(config, overrides, ranks, gib, hosts, leaves, quantum, recompute, attention, lockstep):
    job = load(config, overrides)[0]
    job = Job.stored(job.spec, job.data)  # without any starting weights
    shape = choose_shape(job.spec, HostShape(ranks, ranks, int(gib * GIB)), LayoutWishes(), hosts)
    if recompute is not None:
        shape = replace(shape, recompute=recompute)
    if attention is not None:
        shape = replace(shape, attention_bytes=int(attention * 2**20))
    if lockstep:
        layout = Layout((shape.ranks,), shape.tp, (shape.threads,), 1, shape.recompute)
        click.echo(f"{fmean(map(sum, time_passes(job, layout, 8.0))):.2f} s a leaf")
        return
    planned = memory_of(job.spec, shape, hosts)._asdict()
    click.echo(shape)
    click.echo(", ".join(f"{name} {size / GIB:.2f}" for name, size in planned.items()))
    run_clean(lambda _: stream(job, shape, leaves, quantum), print)


if __name__ == "__main__":
    main()
