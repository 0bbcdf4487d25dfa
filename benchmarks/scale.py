"""Runs many hosts and ranks as real processes on this one machine."""

import os
import signal
import statistics
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import click
import msgspec

from benchmarks.fleet import EXAMPLES, Fleet, Oracle
from benchmarks.watch import family, memory
from samebits import job as jobs
from samebits.layout.layout import Layout
from samebits.store.log.entries import Saved
from samebits.system import machine
from samebits.training.local import with_worker
from samebits.training.worker import Worker

CONFIG = EXAMPLES / "demo.toml"
JOB = ["train.batch=64", "data.seq=16", "train.steps=100000"]


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--hosts", default=64)
@click.option("--ranks", default=16, help="On each host.")
@click.option("--tp", "degrees", default=[16, 4, 1], multiple=True)
@click.option("--steps", default=300)
@click.option("--pause", default=30.0, help="Seconds for which one rank is stopped.")
def faults(hosts: int, ranks: int, degrees: list[int], steps: int, pause: float) -> None:
    """Train through a host killed in a save, a long pause, and a resize down and back."""
    oracle = Oracle(CONFIG, JOB, min(machine.core_count(), 8))
    for tp in degrees:
        with Fleet(oracle, [f"layout.tp={tp}", "checkpoint.every=20"]) as fleet:
            print(f"{hosts} hosts x {ranks} ranks at TP {tp}; seconds to a step, and to a new one:")
            _faults(fleet, hosts, ranks, steps, pause)


def _faults(fleet: Fleet, hosts: int, ranks: int, steps: int, pause: float) -> None:
    def timed(what: str, left: int, fault) -> None:
        again, new = fleet.recover(left, fault)
        print(f"  {what:24} {again:5.1f} {new:5.1f}  (step {fleet.step})", flush=True)

    def run_to(step: int) -> None:
        while fleet.step < step:
            fleet.wait(lambda now=fleet.step: fleet.step > now, "a step", 0.1)

    timed("cold start", hosts, lambda: fleet.train(hosts, hosts * ranks, f"--until={steps}"))
    run_to(steps // 5)
    print(f"  memory of all processes: {memory(fleet.launchers[0].pid) / 1e9:.1f} GB (PSS)")
    timed("host killed in a save", hosts - 1, _killer_in_a_save(fleet))
    timed("host joins", hosts, lambda: fleet.join(ranks, f"--until={steps}"))
    run_to(2 * steps // 5)
    sleeper, wake_at = fleet.processes("sb-rank")[-1], time.monotonic() + pause
    timed("rank paused", hosts, lambda: fleet.send(signal.SIGSTOP, sleeper))
    fleet.sleep(wake_at - time.monotonic())
    fleet.send(signal.SIGCONT, sleeper)
    run_to(3 * steps // 5)
    timed("host leaves", hosts - 1, lambda: fleet.send(signal.SIGTERM, fleet.members()[0]))
    timed("host joins", hosts, lambda: fleet.join(ranks, f"--until={steps}"))
    run_to(steps)
    fleet.wait(lambda: not fleet.processes(), "every process to end", 0.1)
    seconds = statistics.median(commit.record.seconds for commit in fleet.commits)
    print(f"  median step: {seconds:.2f} s; generations: {len(fleet.generations)}, for 5 faults")
    print(f"  {fleet.check()}", flush=True)
    if len(fleet.generations) != 6:
        raise SystemExit(f"There was a false alarm: {[one.cause for one in fleet.generations]}")


def _killer_in_a_save(fleet: Fleet):
    """Wait until a save has begun. Gives a function that kills a host before that save ends."""
    folder, victim = Path(fleet.url, "checkpoints"), family(fleet.members()[0])

    def folders() -> set[Path]:
        return set(folder.glob("step-*"))

    before = folders()
    fleet.wait(lambda: folders() - before, "a save to begin", 0.002)

    def kill() -> None:
        fleet.send(signal.SIGKILL, *victim)
        begun, count = {path.name for path in folders() - before}, len(fleet.generations)
        fleet.wait(lambda: len(fleet.generations) > count, "a new generation")
        entries = (record.entry for record in fleet.log.history())
        saved = {Path(one.checkpoint.folder).name for one in entries if isinstance(one, Saved)}
        if begun <= saved:
            print("  (the host had written its shards already, so that save was committed)")

    return kill


@main.command()
@click.option("--hosts", default=64)
@click.option("--ranks", default=16, help="On each host.")
def refusal(hosts: int, ranks: int) -> None:
    """Start all hosts but one with one seed, and one with another."""
    with Fleet(Oracle(CONFIG, JOB), [f"cluster.min_hosts={hosts}"]) as fleet:
        began = time.monotonic()
        for host in range(hosts):
            fleet.join(ranks, f"--set=train.seed={int(host == hosts // 2)}")
        codes = Counter(launcher.wait(300) for launcher in fleet.launchers)
        texts = [(fleet.folder / f"{one.pid}.txt").read_text() for one in fleet.launchers]
        print(f"After {time.monotonic() - began:.1f} s, hosts by exit code: {dict(codes)}")
        print(f"{sum('train.seed' in text for text in texts)} named the field:\n{texts[0]}")
        if codes != {2: hosts}:
            raise SystemExit("Not every host was refused.")


@main.command()
@click.argument("sizes", nargs=-1)
@click.option("--steps", default=20)
def growth(sizes: tuple[str, ...], steps: int) -> None:
    """Count the leader's and a rank's work, for each of SIZES, such as 64x16."""
    oracle = Oracle(CONFIG, JOB, min(machine.core_count(), 8))
    print("hosts x ranks | cold start, s | step, s | leader: sockets, CPU ms a second |", end=" ")
    print("busiest rank: sockets, peers, frames a step")
    for size in sizes or ("16x4", "16x16", "64x4", "64x16", "256x1", "256x4"):
        hosts, ranks = map(int, size.split("x"))
        with Fleet(oracle, [f"layout.tp={ranks}"]) as fleet:
            start, _ = fleet.recover(hosts, lambda: fleet.train(hosts, hosts * ranks))  # noqa: B023
            leader, first = fleet.leader(), fleet.step
            began, used = time.monotonic(), _cpu_seconds(leader)
            fleet.wait(lambda: fleet.step >= first + steps, "the steps", 0.1)  # noqa: B023
            load = (_cpu_seconds(leader) - used) / (time.monotonic() - began)
            sockets = _connections([leader, *fleet.processes("sb-rank")])
            fleet.stop()
            fleet.check()
        if len(fleet.generations) != 1:
            raise SystemExit(f"There was a false alarm: {fleet.generations[1].cause}")
        layout = msgspec.convert(fleet.generations[0].layout, Layout)
        peers, frames = zip(*with_worker(jobs.load(CONFIG, JOB)[0], layout, _traffic), strict=True)
        step = statistics.median(commit.record.seconds for commit in fleet.commits)
        print(
            f"{size} | {start:.1f} | {step:.2f} | {sockets[0]}, {1000 * load:.0f} | "
            f"{max(sockets[1:])}, {max(peers)}, {max(frames)}",
            flush=True,
        )


def _traffic(worker: Worker) -> tuple[int, int]:
    worker.step(1)
    before = worker.mesh.sent_frames
    worker.step(2)
    return worker.mesh.connections, worker.mesh.sent_frames - before


def _cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _connections(pids: list[int]) -> list[int]:
    """How many TCP connections each process has."""
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    established = {f"socket:[{row[9]}]" for row in rows if row[3] == "01"}
    counts = Counter[int]()
    for pid in pids:
        for fd in os.scandir(f"/proc/{pid}/fd"):
            with suppress(OSError):  # a file that was just closed
                counts[pid] += os.readlink(fd) in established
    return [counts[pid] for pid in pids]


if __name__ == "__main__":
    main()
