"""Trains the 2B model on one machine: four steps, a checkpoint after the second, a kill halfway
through the next, and a resume in another layout, whose digests must be those of the first.

It takes about 50 GiB of memory, and 50 GB in FOLDER.
"""

import mmap
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks import storage, watch
from samebits import job as jobs
from samebits.layout.layout import Layout
from samebits.planning.costs import CostModel, checkpoint_bytes
from samebits.store.log.entries import Generation, Saved, Steps
from samebits.store.log.run_log import RunLog

GIB = 2**30
SAVED, KILLED = 2, 4


def train(arguments: list[str], kill: Callable[[], bool]) -> int:
    """Runs `samebits train` to its end, or until `kill()`. Returns its peak PSS."""
    command = [sys.executable, "-m", "samebits", "train", *arguments]
    peak, next_look = 0, 0.0
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            while process.poll() is None and not kill():
                if time.monotonic() > next_look:  # reading this much memory takes a while
                    peak = max(peak, watch.memory(process.pid))
                    next_look = time.monotonic() + 3
                time.sleep(0.1)
        finally:
            family = watch.family(process.pid)
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
    while any(watch.memory(pid) for pid in family):
        time.sleep(0.5)
    if process.returncode > 0:
        raise click.ClickException(f"samebits train exited with {process.returncode}.")
    return peak


def bytes_of(run: Path, step: int) -> int:
    total = 0
    for path in run.glob(f"checkpoints/step-{step:09d}-*/*.shard"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def disk_rates(folder: Path) -> list[float]:
    """Bytes a second written and read by eight streams of direct I/O."""
    memory = np.frombuffer(mmap.mmap(-1, 4 * GIB), np.uint8)
    memory[:] = 1
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        calls = [(Path(scratch), memory.data, 8, write) for write in (True, False)]
        return [memory.nbytes / storage.timed(storage.direct, *call)[0] for call in calls]


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--config", type=Path, default=Path(__file__).with_name("target.toml"))
@click.option("--first", default="--ranks=16 --tp=16 --threads=1", show_default=True)
@click.option("--second", default="--ranks=8 --tp=4 --threads=2", show_default=True)
@click.option("--set", "overrides", multiple=True, default=["train.precision=bf16"])
def main(folder: Path, config: Path, first: str, second: str, overrides: tuple[str, ...]) -> None:
    overrides = ("train.batch=2", f"checkpoint.every={SAVED}", *overrides)
    spec = jobs.load(config, overrides)[0].spec
    size = checkpoint_bytes(spec)
    write_rate, read_rate = disk_rates(folder)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        run = Path(scratch)
        common = [str(config), f"--run={run}", f"--until={KILLED}"]
        common += [f"--set={override}" for override in overrides]
        peaks = [train([*common, *first.split()], lambda: bytes_of(run, KILLED) > size / 2)]
        click.echo(f"Killed with {bytes_of(run, KILLED) / size:.0%} of a checkpoint written.")
        storage.forget(run)
        peaks.append(train([*common, *second.split()], lambda: False))
        history = list(RunLog.open(str(run)).history())

    starts = [each for each in history if isinstance(each.entry, Generation)]
    saves = [each for each in history if isinstance(each.entry, Saved)]
    steps = {
        (each.entry.generation, record.step): (each.time, record)
        for each in history
        if isinstance(each.entry, Steps)
        for record in each.entry.records
    }
    for start, peak in zip(starts, peaks, strict=True):
        layout = msgspec.convert(start.entry.layout, Layout)
        estimates = CostModel(spec, layout)
        estimate = sum(estimates.memory(host).total for host in range(len(layout.ranks)))
        click.echo(f"{layout.describe()}: {peak / GIB:.1f} GiB, estimated {estimate / GIB:.1f}")
    seconds = saves[0].time - steps[1, SAVED][0]
    click.echo(
        f"Copied and saved {size / GIB:.1f} GiB in {seconds:.1f} s beside training: "
        f"{size / seconds / write_rate:.0%} of the disk's {write_rate / GIB:.2f} GiB/s"
    )
    logged, record = steps[2, SAVED + 1]
    seconds = logged - record.seconds - starts[1].time
    click.echo(
        f"Started, loaded and checked it in {seconds:.1f} s: "
        f"{size / seconds / read_rate:.0%} of the disk's {read_rate / GIB:.2f} GiB/s"
    )
    for step in range(SAVED + 1, KILLED + 1):
        before, after = (steps[generation, step][1] for generation in (1, 2))
        if before.digest != after.digest:
            raise click.ClickException(f"Step {step} differs after the resume.")
        click.echo(f"Step {step} is equal, in {before.seconds:.1f} s and {after.seconds:.1f} s")


if __name__ == "__main__":
    main()
