"""Capped links and a slow host, with each host in a network namespace of this machine.

It needs root, and a core for each host. A host is one rank.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.network.report import WARM_UP, check, spread
from samebits.job import load
from samebits.results.record import StepRecord
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from samebits.system import machine
from tests.cluster.network import Network


class Bench(ExitStack):
    """Runs of one job, each checked against the reference."""

    def __init__(self, config: Path, hosts: int, steps: int, overrides: Sequence[str]) -> None:
        super().__init__()
        self.config, self.steps = config, steps
        self.overrides = [*overrides, "checkpoint.seconds=9999"]
        self.cpus = machine.cores()[:: max(1, len(machine.cores()) // hosts)][:hosts]
        if len(self.cpus) < hosts:
            raise click.UsageError(f"{hosts} hosts need as many cores, not {len(self.cpus)}.")
        self._folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self._network = self.enter_context(Network(self._folder, hosts))

    def cap(self, mbit: float) -> None:
        """Each host's link, in both directions."""
        for host in range(len(self.cpus)):
            self._network.cap(host, mbit)

    def start(self) -> None:
        self._run = tempfile.mkdtemp(dir=self._folder)
        line = [sys.executable, "-m", "benchmarks.network.host", self.config, "--run", self._run]
        line += ["--interface=eth0", f"--min-hosts={len(self.cpus)}", f"--until={self.steps}"]
        line += [f"--set={each}" for each in self.overrides]
        self._hosts = [self.spawn(host, *line) for host in range(len(self.cpus))]

    def spawn(self, host: int, *line: object) -> subprocess.Popen:
        pinned = [*self._network.inside(host), "taskset", "-c", str(self.cpus[host]), *line]
        process = self.enter_context(subprocess.Popen(pinned, stdout=subprocess.PIPE))
        self.callback(process.kill)
        return process

    def wait_for(self, step: int) -> int:
        log = RunLog(open_store(self._run))
        while log.state.step < step and self._hosts[0].poll() is None:
            time.sleep(0.05)
            log.refresh()
        return log.state.step

    def finish(self) -> tuple[list[StepRecord], int]:
        """The steps, and the most that a host sent in one."""
        outputs = [host.communicate()[0] for host in self._hosts]
        if any(host.returncode for host in self._hosts):
            raise SystemExit("A host failed.")
        if RunLog.open(self._run).state.generation != 1:
            raise SystemExit("The job restarted.")
        reference, threads = str(self._folder / "reference"), len(os.sched_getaffinity(0))
        samebits.train_reference(
            self.config, reference, until=self.steps, threads=threads, overrides=self.overrides
        )
        records = samebits.committed_steps(self._run)
        check(records, reference)
        return records, max(json.loads(each.splitlines()[-1])["sent"] for each in outputs)


def median(records: Sequence[StepRecord]) -> float:
    return statistics.median(record.seconds for record in records)


def mean(records: Sequence[StepRecord]) -> float:
    return statistics.mean(record.seconds for record in records)


def bench_options(command):
    for option in (
        options.overrides,
        click.option("--steps", default=16),
        click.option("--hosts", default=4),
        click.argument("config", type=options.CONFIG),
    ):
        command = option(command)
    return command


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@bench_options
@click.option("--share", "shares", default=[0.7], multiple=True, help="Transfer over compute.")
def overlap(shares: Sequence[float], **arguments) -> None:
    """A step on a capped link, against one on a free link and against `plan`."""
    with Bench(**arguments) as bench:
        bench.start()
        records, sent = bench.finish()
        compute, hosts = median(records[WARM_UP:]), len(bench.cpus)
        job, _ = load(bench.config, bench.overrides)
        gflops = job.graph.flops * job.spec.train.batch / hosts / compute / 1e9
        for share in shares:
            mbit = sent * 8 / (share * compute) / 1e6
            bench.cap(mbit)
            bench.start()
            capped = median(bench.finish()[0][WARM_UP:])
            rates = {"core_gflops": gflops, "link_gbit": mbit / 1000}
            planned = samebits.plan(
                bench.config, hosts=hosts, ranks=hosts, rates=rates, overrides=bench.overrides
            ).now
            print(
                f"Transfer {share:.0%} of compute ({mbit:.0f} Mbit/s): {capped:.3f} s, "
                f"{capped / compute:.2f}x the free link's {compute:.3f} s; "
                f"plan says {planned.step_seconds / compute:.2f}x"
            )
        least = planned.least_traffic
        print(f"Sent {sent / least:.3f}x ZeRO's least; plan says {planned.traffic / least:.3f}x")


@main.command()
@bench_options
@click.option("--mbit", type=float, help="A cap on each link.")
def slow(mbit: float | None, **arguments) -> None:
    """A busy loop takes half of one host's core, for the middle half of the run."""
    with Bench(**arguments) as bench:
        if mbit:
            bench.cap(mbit)
        bench.start()
        began = bench.wait_for(bench.steps // 4)
        rival = bench.spawn(1, sys.executable, "-c", "while True: pass")
        ended = bench.wait_for(bench.steps * 3 // 4)
        rival.kill()
        records, _ = bench.finish()
        calm, hosts = median(records[WARM_UP:began]), len(bench.cpus)
        print(f"Calm: {spread([record.seconds for record in records[WARM_UP:began]])}")
        for name, part in ("Slowed", records[began:ended]), ("After", records[ended:]):
            print(f"{name}, over calm:", *(f"{record.seconds / calm:.2f}" for record in part))
        print(f"Slowed, the mean: {mean(records[began:ended]) / calm:.2f}")
        print(f"If work could be cut anywhere: {hosts / (hosts - 0.5):.2f}")


if __name__ == "__main__":
    main()
