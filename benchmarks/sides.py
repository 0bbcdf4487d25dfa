"""One timed run of either side."""

import json
import os
import statistics
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

import msgspec

import samebits
from benchmarks.peer.setup import Setup
from benchmarks.watch import Watched, watch
from benchmarks.workload import Workload

# Only sizes the runs, before anything is measured.
ROUGH_FLOPS_PER_CORE = 60e9


class Run(msgspec.Struct, frozen=True):
    tokens_per_second: float  # over all timed steps together, so that stalls count
    first_step: float
    memory: int
    seconds: list[float]
    losses: list[float]
    how: str  # our layout, or the peer's set-up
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
    return _summary(workload, timed, watched, steps, str(setup) or "defaults")


def run_ours(workload: Workload, cores: Sequence[int], timed: range) -> Run:
    """`samebits train` as a user starts it: digests, the log and checkpoints are all on."""
    with tempfile.TemporaryDirectory() as run:
        command = ["samebits", "train", workload.path, "--run", run, "--until", str(timed[-1])]
        command += [f"--set={each}" for each in workload.overrides]
        if workload.shape.kind == "mlp":
            order = msgspec.json.encode((workload, run, timed[-1])).decode()
            command = ["benchmarks.classifier", order]
        watched = watch([sys.executable, "-m", *command], cores, timed, os.environ)
        steps = msgspec.to_builtins(samebits.committed_steps(run))
    generations = [line for line in watched.lines if line.startswith("Generation")]
    if len(generations) != 1:
        raise RuntimeError(f"The run was disturbed: {generations}")
    return _summary(workload, timed, watched, steps, generations[0].partition("): ")[2])


def _summary(
    workload: Workload, timed: range, watched: Watched, steps: list[dict], how: str
) -> Run:
    seconds = [step["seconds"] for step in steps if step["step"] in timed]
    return Run(
        workload.tokens / statistics.mean(seconds),
        watched.first_step,
        watched.memory,
        seconds,
        [step["loss"] for step in steps],
        how,
        [step["digest"] for step in steps if "digest" in step],
    )


def require_equal(runs: Sequence[Sequence[str]], what: str) -> None:
    """Ends the benchmark unless the digests agree on every step that all of `runs` took."""
    for step, digests in enumerate(zip(*runs, strict=False), 1):
        if len(set(digests)) > 1:
            raise SystemExit(f"Step {step} has different digests in {what}: {digests}")
