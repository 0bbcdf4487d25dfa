"""What a preemption costs a job on this machine, against what `plan` says.

As in `plan`, a host vanishes without a signal, and another joins later.
"""

import random
import signal
import statistics
import time
from collections.abc import Sequence
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.fleet import Fleet, Oracle
from benchmarks.network.report import Timeline
from benchmarks.watch import family
from samebits.job import load
from samebits.system import machine


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--hosts", default=3, help="Of one rank each.")
@click.option("--repeats", default=8)
@click.option("--gap", default=20.0, help="The most seconds of calm before a fault.")
@click.option("--store-gbytes", default=2.0, help="The disk's rate, for `plan`.")
@options.overrides
def main(
    config: Path,
    hosts: int,
    repeats: int,
    gap: float,
    store_gbytes: float,
    overrides: Sequence[str],
) -> None:
    chance, overrides = random.Random(0), ["train.steps=100000000", *overrides]
    with Fleet(Oracle(config, overrides, machine.core_count())) as fleet:
        fleet.recover(hosts, lambda: fleet.train(hosts, hosts))
        began, seen = time.monotonic(), len(fleet.commits)
        for _ in range(repeats):
            fleet.sleep(chance.uniform(gap / 4, gap))
            victim = family(chance.choice([fleet.leader(), *fleet.members()]))
            fleet.recover(hosts - 1, lambda pids=victim: fleet.send(signal.SIGSTOP, *pids))
            fleet.send(signal.SIGKILL, victim[0])
            fleet.recover(hosts, lambda: fleet.join(1))
        seconds = [commit.record.seconds for commit in fleet.commits[seen:] if commit.new]
        lost = (time.monotonic() - began - sum(seconds)) / repeats
        fleet.stop()
        timeline = Timeline(fleet.log)
        for number in timeline.generations:
            print(timeline.describe(number))
        job = load(config, overrides)[0]
        gflops = job.graph.flops * job.spec.train.batch / hosts / statistics.median(seconds) / 1e9
        rates = {"core_gflops": gflops, "store_gbytes": store_gbytes}
        plan = samebits.plan(config, hosts=hosts, ranks=hosts, rates=rates, overrides=overrides)
        print(
            f"A preemption cost {lost:.1f} s; plan says {plan.seconds_a_preemption:.1f} s, "
            f"with {plan.checkpoint_interval:.1f} s between saves.",
            flush=True,
        )
        print(fleet.check())


if __name__ == "__main__":
    main()
