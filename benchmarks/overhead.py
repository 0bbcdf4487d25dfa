"""The share of a step that goes to digests, checksums and background checkpoints.

Together they are smaller than the noise between two runs, so each is timed by itself, on every
rank at once. A real run with default settings gives the step's time and how often it saves.
"""

import os
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.sides import timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload
from samebits.cluster.events import Saved
from samebits.job import load
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.store import open_store
from samebits.system import machine
from samebits.training.local import with_worker
from samebits.training.worker import Worker

REPEATS = 3


def processor_seconds(work: Callable[[], object]) -> float:
    began = time.process_time()
    work()
    return time.process_time() - began


def costs(folder: str, worker: Worker) -> list[tuple[float, float]]:
    """A rank's time for a step's hashing, and for one checkpoint, each straight after a step."""

    def hash_all() -> None:
        worker.optimizer.check_all()
        worker.optimizer.finish_loading()  # renews the checksums, and takes the digest

    def save(step: int) -> None:
        worker.state.snapshot().write(open_store(folder), step, 1)

    found = []
    for step in range(1, REPEATS + 1):
        worker.step(step)
        found.append((processor_seconds(hash_all), processor_seconds(partial(save, step))))
    return found


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@options.cores
@options.precision
@options.seconds
def main(config: Path, cores: int | None, precision: str, seconds: float) -> None:
    os.sched_setaffinity(0, chosen := first_cores(cores))
    overrides = [f"train.precision={precision}"]
    timed = timed_steps(Workload.read(config, overrides), len(chosen), seconds)
    (job, settings), events = load(config, overrides), []
    with tempfile.TemporaryDirectory() as folder:
        samebits.train(job, f"{folder}/run", until=timed[-1], on_event=events.append)
        steps = samebits.committed_steps(f"{folder}/run")
        host = HostShape(len(chosen), len(chosen), machine.available_memory())
        layout = choose_layout(job.spec, [host], settings.layout)
        ranks = with_worker(job, layout, partial(costs, folder))
    step = statistics.mean(record.seconds for record in steps if record.step in timed)
    saves = sum(isinstance(event, Saved) and event.step in timed[:-1] for event in events)
    # A step waits for its slowest rank.
    slowest = [map(max, zip(*repeat, strict=True)) for repeat in zip(*ranks, strict=True)]
    hashing, saving = map(statistics.median, zip(*slowest, strict=True))
    shares = hashing / step, saving * saves / len(timed[:-1]) / step
    click.echo(
        f"{config.stem} {precision}, {len(chosen)} cores, step {1e3 * step:.0f} ms: "
        f"hashing {1e3 * hashing:.1f} ms ({shares[0]:.1%}), {saves} saves of {1e3 * saving:.0f} ms "
        f"in {len(timed) - 1} steps ({shares[1]:.1%}), together {sum(shares):.1%}"
    )


if __name__ == "__main__":
    main()
