"""One timed run of either side."""

import json
import statistics
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks.peer.setup import Setup
from benchmarks.watch import watch
from benchmarks.workload import Workload

# Only sizes the runs, before anything is measured.
ROUGH_FLOPS_PER_CORE = 60e9


class Run(msgspec.Struct, frozen=True):
    tokens_per_second: float  # over all timed steps together, so that stalls count
    first_step: float
    memory: int
    seconds: list[float]
    losses: list[float]
    digests: list[str] = []


def timed_steps(workload: Workload, cores: int, seconds: float) -> range:
    """Steps that last about `seconds`, after a warm-up of two steps or a quarter as many."""
    step = workload.tokens * workload.flops_per_token / (cores * ROUGH_FLOPS_PER_CORE)
    count = min(max(2, round(seconds / step)), workload.train.steps * 3 // 4)
    first = max(2, count // 4) + 1
    return range(first, first + count)


def run_peer(workload: Workload, cores: Sequence[int], timed: range, setup: Setup) -> Run:
    order = msgspec.json.encode((workload, setup, timed[-1])).decode()
    command = [sys.executable, "-m", "benchmarks.peer.train", order]
    with tempfile.TemporaryDirectory() as scratch:
        watched = watch(command, cores, timed, setup.environment(Path(scratch)))
    steps = [json.loads(line) for line in watched.lines if line.startswith('{"step"')]
    seconds = [step["seconds"] for step in steps if step["step"] in timed]
    rate = workload.tokens / statistics.mean(seconds)
    return Run(rate, watched.first_step, watched.memory, seconds, [step["loss"] for step in steps])
