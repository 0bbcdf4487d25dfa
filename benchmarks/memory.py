"""Measures each command's peak memory on a step that is only an increment.

A peak is that of all the command's processes together, sampled every 20 ms. It leaves out the pages
of files, which the kernel takes back when memory is short. Compare two depths of the model to tell
what grows with it from what doesn't.
"""

import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import click

from samebits import job as jobs
from samebits.store import open_store
from samebits.store.log.run_log import RunLog

CONFIG = """
[model]
{model}

[data]
kind = "zipf"
seq = 128

[train]
steps = 100
batch = 2
precision = "bf16"
gradients = "integer"
"""
LLAMA = 'kind = "llama"\ndim = 1024\nheads = 16\nffn = 2816\nvocab = 8192\nlayers = {}'


def memory_of_session(leader: int) -> int:
    total = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if int((process / "stat").read_text().rpartition(")")[2].split()[3]) == leader:
                rollup = (process / "smaps_rollup").read_text()
                total += sum(map(int, re.findall(r"Pss_(?:Anon|Shmem):\s+(\d+)", rollup))) << 10
    return total


def start(*arguments: object) -> subprocess.Popen:
    command = [sys.executable, "-m", "samebits", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True)


def train_to_an_increment(config: Path, run: Path) -> None:
    training = start("train", config, "--run", run, "--ranks=1")
    while training.poll() is None and RunLog(open_store(run)).state.saved < 2:
        time.sleep(0.5)
    training.terminate()
    training.wait()
    start("rewind", run, "--to=2").wait()
    if not RunLog(open_store(run)).checkpoint(2).is_increment:
        raise click.ClickException("Step 2 was saved in full.")


@click.command(help=__doc__)
@click.option("--layers", default=16, help="Each has 13 million parameters.")
def main(layers: int) -> None:
    with tempfile.TemporaryDirectory() as name:
        config, published, run, fork, out = (
            Path(name, each) for each in ("job.toml", "published.toml", "run", "fork", "out")
        )
        config.write_text(CONFIG.format(model=LLAMA.format(layers)))
        published.write_text(CONFIG.format(model='pretrained = "out"'))
        count = sum(info.real_size for info in jobs.load(config)[0].spec.graph.parameters)
        click.echo(f"{count:,} parameters")
        train_to_an_increment(config, run)
        lines = {
            "verify": ("verify", run),
            "export": ("export", run, out),
            "export of published weights": ("export", published, Path(name, "again")),
            "eval": ("eval", run, "--rows=2", "--ranks=1"),
            "inspect": ("inspect", run, "--step=3", "--ranks=1"),
            "fork": ("fork", run, config, "--run", fork, "--set=optimizer.lr=1e-5", "--step=2"),
            "reference": ("reference", "--run", fork, "--until=3"),
            "train": ("train", config, "--run", run, "--until=3", "--ranks=1"),
            "replay": ("replay", run, "--from=3", "--ranks=1"),
            "diff": ("diff", run, fork),
        }
        for label, arguments in lines.items():
            process, began, peak = start(*arguments), time.monotonic(), 0
            while process.poll() is None:
                peak = max(peak, memory_of_session(process.pid))
                time.sleep(0.02)
            click.echo(
                f"{label:28} {peak / 2**20:7,.0f} MiB {peak / count:5.1f} bytes a parameter "
                f"{time.monotonic() - began:5.1f} s, exit code {process.returncode}"
            )


if __name__ == "__main__":
    main()
