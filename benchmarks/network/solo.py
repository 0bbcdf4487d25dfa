"""A host's solo rate: its time for one row, with no network, no update and no recomputation."""

import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from statistics import fmean

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.tree import Span
from samebits.calls.builder import Crossing
from samebits.interop.hf.tensors import downcast
from samebits.job import Job, load
from samebits.layout.layout import Layout
from samebits.optim.quanta import FIRST_TRY
from samebits.runtime.crossing import frame_bytes
from samebits.training.compute.replica import Replica
from samebits.training.host_memory import HostMemory
from samebits.training.spawn import RankProcess, run_ranks
from samebits.training.spot_checks.checks import SpotChecks
from samebits.zero.integer.accumulator import IntegerAccumulator

LAYERS, SMALL_VOCABULARY = 4, 256
TIMED_SECONDS = 8.0  # for each model, and at least one pass
QUANTUM = 2.0**-4


def row_seconds(
    config: Path, ranks: int, overrides: Sequence[str], seconds: float = TIMED_SECONDS
) -> float:
    """A large model's pass doesn't fit one host, so it is extended from models with few layers.

    Those that tell a layer's time have a small vocabulary, or its noise would count for each layer.
    """

    def timed(layers: int, *more: str) -> float:
        changes = [*overrides, f"model.layers={layers}", *more]
        return whole_row_seconds(config, ranks, changes, seconds)

    small = f"model.vocab={SMALL_VOCABULARY}"
    layer = (timed(LAYERS, small) - timed(1, small)) / (LAYERS - 1)
    return timed(1) + layer * (load(config, overrides)[0].spec.model["layers"] - 1)


def whole_row_seconds(config: Path, ranks: int, overrides: Sequence[str], seconds: float) -> float:
    job = load(config, [*overrides, "train.gradients=integer"])[0]
    layout = Layout((ranks,), ranks, (1,), micro_batch=1)
    return fmean(map(sum, time_passes(job, layout, seconds))) / job.graph.leaf_rows


def time_passes(job: Job, layout: Layout, seconds: float) -> list[tuple[float, float]]:
    """The forward and backward seconds of leaves on the layout's first host, with random weights.

    No other host is started, and no optimizer's state is made. A first leaf is left out.
    """
    work = partial(_on_a_rank, job, layout, seconds)
    return run_ranks(layout.ranks[:1], partial(HostMemory, job.spec, layout), work)[0]


class _NoAllGather:
    def is_awaited(self, parameter: str) -> bool:
        return False


def _on_a_rank(
    job: Job,
    layout: Layout,
    seconds: float,
    host: int,
    rank: int,
    memory: HostMemory,
    process: RankProcess,
) -> list[tuple[float, float]]:
    kernels.configure(layout.isa, layout.threads[host])
    mesh, stage, copy = process.mesh, memory.stage, memory.copies[memory.turn_of(1)]
    checks = SpotChecks(layout, mesh, process.spin, 0.0, None, ())
    replica = Replica(job, layout, memory, process, [_NoAllGather()] * 2, checks)
    sums = IntegerAccumulator(job.spec, layout, rank, memory, memory.integers, replica.clock)
    drawn = 0.02 * np.random.default_rng(rank).standard_normal(1_000_003, np.float32)
    for weights in copy.weights.values():
        own = np.array_split(weights, layout.ranks[host])[rank]
        values = drawn if weights.dtype == drawn.dtype else downcast(drawn, "bfloat16")
        own[...] = np.resize(values, own.shape)
    for quanta in copy.quanta.values():
        quanta.fill(QUANTUM)

    def crossing(nodes: Sequence[int]) -> Crossing:
        values = np.resize(drawn, frame_bytes(job.graph, nodes, layout.tp, rank) // 4)
        return Crossing(values.data.cast("B") if nodes else b"", lambda _: None)

    def all_agree(leaf: int, answer: bool) -> bool:
        others = set(layout.ranks_on(host)) - {rank}
        for other in others:
            mesh.send(other, leaf, "go on", [bytes([answer])])
        answers = [mesh.receive(other, leaf, "go on").wait()[0] for other in others]
        return answer and all(answers)

    forward, backward = crossing(stage.segment.start.values), crossing(stage.segment.end.gradients)
    replica.start_stealing()
    sums.begin_step(1, copy.quanta, FIRST_TRY)
    times: list[tuple[float, float]] = []
    while all_agree(len(times), len(times) < 2 or sum(map(sum, times[1:])) < seconds):
        leaf, began = len(times) % job.spec.leaves(1), time.perf_counter()
        program = replica.forward(1, Span(leaf, leaf + 1), forward)
        turned = time.perf_counter()
        sums.begin_leaf(leaf, is_last=bool)
        replica.backward(program, 1, Span(leaf, leaf + 1), sums, backward)
        times.append((turned - began, time.perf_counter() - turned))
    return times[1:]
