"""Plays one real machine's part in a seeded spot fleet. Run it on each, with its own --index.

COMMAND joins the job. A machine that is taken away is paused, so that it goes silent, and is killed
just before its next life. Keep the output for `benchmarks.network.shares`.
"""

import math
import os
import signal
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress

import click
import msgspec

from benchmarks.network.target import say
from benchmarks.spot import schedule
from benchmarks.watch import family


@click.command(help=__doc__)
@schedule.options
@click.option("--index", type=int, required=True, help="From 0, and less than --hosts.")
@click.option("--start", type=float, required=True, help="The Unix time when the changes begin.")
@click.option("--speed", default=1.0, help="Plays the plan so many times as fast.")
@click.argument("command", nargs=-1, required=True)
def main(
    seed: int,
    hosts: int,
    changes: int,
    gap: float,
    half_at: float | None,
    index: int,
    start: float,
    speed: float,
    command: Sequence[str],
) -> None:
    plan = schedule.plan(seed, changes, gap, hosts, half_at)
    host = None
    try:
        for life in (each.played(start, speed) for each in plan if each.core == index):
            _wait_until(life.comes)
            _end(host)
            host = subprocess.Popen(command)
            say("Life", life=msgspec.to_builtins(life))
            if life.warned < life.taken:
                _wait_until(life.warned)
                host.terminate()
            if life.taken < math.inf:
                _wait_until(life.taken)
                _signal_all(host, signal.SIGSTOP)
        _wait_until(start + schedule.seconds(changes, gap, half_at) / speed)
    finally:
        _end(host)


def _wait_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def _signal_all(host: subprocess.Popen[bytes], number: int) -> None:
    for pid in family(host.pid) if host.poll() is None else ():
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _end(host: subprocess.Popen[bytes] | None) -> None:
    if host:
        _signal_all(host, signal.SIGKILL)
        host.wait()


if __name__ == "__main__":
    main()
