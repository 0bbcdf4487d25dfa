"""Times a model's steps in samebits and in transformers, for `experts` and `hybrid`."""

import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec

import samebits
from benchmarks import options
from benchmarks.peer.setup import Setup

# The update does all its work, and no token comes to choose other experts.
OPTIMIZER = samebits.Optimizer("adamw", lr=1e-30)


class StepTime(NamedTuple):
    """The seconds of forward and backward, and those of the whole step."""

    passes: float
    whole: float


Run = Callable[[], list[StepTime]]


class StockJob(msgspec.Struct):
    """A job for transformers. `config` has the model's `model_type` and sizes."""

    config: dict[str, Any]
    setup: Setup
    steps: int
    rows: int
    seq: int
    lr: float = OPTIMIZER.lr


def times_here(job: samebits.Job, ranks: int, layout: Mapping[str, object]) -> list[StepTime]:
    with tempfile.TemporaryDirectory() as run:
        samebits.train(job, run, ranks=ranks, tp=ranks, overrides=layout)
        return [StepTime(step.compute[0], step.seconds) for step in samebits.committed_steps(run)]


def times_in_pytorch(job: StockJob) -> list[StepTime]:
    command = [sys.executable, "-m", "benchmarks.peer.stock_model", msgspec.json.encode(job)]
    with tempfile.TemporaryDirectory() as scratch:
        printed = subprocess.check_output(command, env=job.setup.environment(Path(scratch)))
    return msgspec.json.decode(printed.splitlines()[-1], type=list[StepTime])


def named_runs(
    sides: Sequence[str],
    here: Callable[[str, str], list[StepTime]],
    precisions: Sequence[str],
    in_pytorch: Callable[[str], list[StepTime]],
    setups: Sequence[str],
) -> dict[str, Run]:
    """One run for each precision of our sides, and one for each set-up of the side "pytorch"."""
    runs: dict[str, Run] = {}
    for side in sides:
        if side == "pytorch":
            runs |= {f"{side} {words}".strip(): partial(in_pytorch, words) for words in setups}
        else:
            runs |= {f"{side} {each}": partial(here, side, each) for each in precisions}
    return runs


def alternate(sides: Mapping[str, Run], repeats: int, tokens: int) -> None:
    """Run the sides in turn, and print their rates. A run's warm-up is not counted."""
    runs: dict[str, list[StepTime]] = {name: [] for name in sides}
    for name in list(sides) * repeats:
        steps = sides[name]()[options.WARM_UP :]
        run = StepTime(*map(statistics.median, zip(*steps, strict=True)))
        runs[name].append(run)
        click.echo(f"{name}: {run.passes:.2f} s of a step of {run.whole:.2f}", err=True)
    for index, title in enumerate(("forward and backward", "whole steps")):
        click.echo(f"Tokens/s in {title}: the median, its ratio to the first side's, and each run")
        rates = {name: [tokens / run[index] for run in each] for name, each in runs.items()}
        first = statistics.median(next(iter(rates.values())))
        for name, each in rates.items():
            median, listed = statistics.median(each), ", ".join(f"{rate:.0f}" for rate in each)
            click.echo(f"  {name:28} {median:6.0f} {median / first:5.2f}   {listed}")
