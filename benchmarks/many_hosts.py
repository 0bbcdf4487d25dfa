"""What a large fleet costs its leader, its hosts and its store, with real processes on few cores.

All hosts start at once, take some steps, and then half of them go silent. Their clocks are slowed,
so that timers leave the cores some time. Seconds are by those clocks, but CPU seconds are real.
Run it in a network namespace of its own, since its connections take every free port.
"""

import gc
import mmap
import os
import select
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Any

import click

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that all hosts are forks, and share their pages
CLOCK = {"slower": 1.0}
# Before any module keeps one as a default.
time.monotonic = time.perf_counter = lambda real=time.monotonic: real() / CLOCK["slower"]

import numpy as np  # noqa: E402
from msgspec import msgpack  # noqa: E402

from benchmarks import options, stand_in_passes  # noqa: E402
from samebits import cli  # noqa: E402
from samebits.cluster.host.control_channel import ControlChannel  # noqa: E402
from samebits.store import open_store  # noqa: E402
from samebits.store.backends.directory import Directory  # noqa: E402
from samebits.store.log.run_log import RunLog  # noqa: E402
from samebits.system import machine  # noqa: E402
from samebits.transport import link  # noqa: E402
from samebits.transport.peers import Peers  # noqa: E402
from tests.cluster.real import agent_of, kill  # noqa: E402
from tests.fleet import switch  # noqa: E402
from tests.processes import descendants  # noqa: E402

REQUESTS = "create", "replace", "read", "read_into", "size", "list", "details", "delete"
MESSAGES = "Report", "Table", "Ping", "Pong", "Begin", "Other"
KEYS = [*REQUESTS, *MESSAGES, *(f"{each} bytes" for each in MESSAGES), "asks"]
SLOTS = 4096  # Processes that share one may lose a count.
PATIENCE = 900.0


def slow_the_clocks(slower: float) -> None:
    class Poll:
        def __init__(self, real: Callable[[], Any] = select.epoll) -> None:
            self._real = real()

        def __getattr__(self, name: str) -> Any:
            return getattr(self._real, name)

        def poll(self, seconds: float | None = None) -> Any:
            return self._real.poll(seconds and seconds * slower)

    CLOCK["slower"], select.epoll = slower, Poll
    link.tune = lambda sock, seconds, real=link.tune: real(sock, seconds * slower)


def count_calls() -> Callable[[], Counter[str]]:
    """Returns a function that gives the counts so far, of all later forks together."""
    memory = mmap.mmap(-1, 8 * SLOTS * len(KEYS))
    counts = np.ndarray((SLOTS, len(KEYS)), np.int64, memory)

    def count(key: str, amount: int = 1) -> None:
        counts[os.getpid() % SLOTS, KEYS.index(key)] += amount

    def counted(key: str, real: Callable[..., Any]) -> Callable[..., Any]:
        return lambda *arguments, **named: count(key) or real(*arguments, **named)

    def send(channel: Any, address: str, envelope: Any, real: Any = ControlChannel.send) -> None:
        name = type(envelope.body).__name__
        count(kind := name if name in MESSAGES else "Other")
        count(f"{kind} bytes", len(msgpack.encode(envelope)))
        real(channel, address, envelope)

    for name in REQUESTS:
        setattr(Directory, name, counted(name, getattr(Directory, name)))
    Peers.request, ControlChannel.send = counted("asks", Peers.request), send
    return lambda: Counter(dict(zip(KEYS, counts.sum(0).tolist(), strict=True)))


def proc(pid: int, name: str) -> str:
    with suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_text()
    return ""


class Watch:
    def __init__(self, url: str, launcher: int, counts: Callable[[], Counter[str]]) -> None:
        self._url, self._launcher, self._counts = url, launcher, counts
        self.log: RunLog
        self._reported = 0  # the step that was committed by the end of the last report
        self._last = time.monotonic(), Counter[int](), counts()

    def wait_for_step(self, step: int, what: str) -> None:
        """If quick steps have got ahead, it waits for one more."""
        deadline, step = time.monotonic() + PATIENCE, max(step, self._reported + 1)
        while not Path(self._url, "log").exists() or self._saved() < step:
            if time.monotonic() > deadline or os.waitpid(self._launcher, os.WNOHANG)[0]:
                raise SystemExit(f"The fleet never got to step {step}.")
            time.sleep(0.5)
        self.report(what)
        self._reported = self._saved()

    def _saved(self) -> int:
        self.log = getattr(self, "log", None) or RunLog(open_store(self._url))
        self.log.refresh()
        return self.log.state.saved

    def report(self, what: str) -> None:
        names, now, counts = descendants(self._launcher), time.monotonic(), self._counts()
        leader = agent_of(self.log.state.current.leader)
        cpu, roles = Counter[int](), defaultdict(list)
        for pid, name in names.items():
            fields = proc(pid, "stat").rpartition(")")[2].split()
            cpu[pid] = sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")
            roles["leader" if pid == leader else name.rstrip("-0123456789")].append(pid)
        (began, cpu_before, counts_before), self._last = self._last, (now, cpu, counts)
        seconds, new = now - began, counts - counts_before
        print(f"\n{what}: {seconds:.1f} s, generation {self.log.state.generation}")
        for role, pids in roles.items():
            used = [cpu[pid] - cpu_before[pid] for pid in pids]
            sizes = [_sizes(pid) for pid in pids[:: max(len(pids) // 16, 1)]]
            threads, files, pss = map(max, zip(*sizes, strict=True))
            print(
                f"  {role}: CPU {median(used):.2f} s, at most {max(used):.2f}; "
                f"{threads} threads, {files} files, {pss >> 10} MiB"
            )
        print("  store:", ", ".join(f"{new[each]:,} {each}" for each in REQUESTS if new[each]))
        sent = (f"{new[x]:,} {x} {new[f'{x} bytes'] / 1e6:.2f} MB" for x in MESSAGES if new[x])
        print("  agents:", ", ".join(sent), f"\n  between hosts: {new['asks']:,}", flush=True)


def _sizes(pid: int) -> tuple[int, int, int]:
    with suppress(OSError, IndexError):
        pss = int(proc(pid, "smaps_rollup").split("Pss:")[1].split()[0])
        return len(os.listdir(f"/proc/{pid}/task")), len(os.listdir(f"/proc/{pid}/fd")), pss
    return 0, 0, 0


@click.command(help=__doc__)
@click.option(
    "--config", type=options.CONFIG, default=Path(__file__).parent / "targets/many_hosts.toml"
)
@click.option("--hosts", default=16)
@click.option("--rows", type=int, help="Two for each host, unless it is given.")
@click.option("--slower", default=1.0, help="Than real clocks.")
@click.option("--steps", default=3, help="Before the loss.")
@click.option("--leaf", type=float, help="Seconds for a leaf of zeros, in place of any ranks.")
@click.option("--output", type=Path, default=os.devnull, help="For what the hosts print.")
@options.overrides
def main(
    config: Path,
    hosts: int,
    rows: int | None,
    slower: float,
    steps: int,
    leaf: float | None,
    output: Path,
    overrides: Sequence[str],
) -> None:
    slow_the_clocks(slower)
    switch.turn_on()
    if leaf:
        stand_in_passes.install(leaf)
        overrides = "cluster.spot_checks=0", *overrides
    machine.available_memory = lambda: hosts << 32
    with tempfile.TemporaryDirectory() as folder:
        url, sets = f"{folder}/run", [f"train.batch={rows or 2 * hosts}", *overrides]
        line = ["train", config, f"--run={url}", f"--hosts={hosts}", f"--ranks={hosts}"]
        real = {name: getattr(Directory, name) for name in REQUESTS}
        counts = count_calls()
        if not (launcher := os.fork()):
            os.setsid()
            sys.stdout = sys.stderr = output.open("w", buffering=1)
            os.register_at_fork(before=gc.freeze)
            try:
                cli.main([*map(str, line), *(f"--set={each}" for each in sets)])
            finally:
                os._exit(1)
        for name, call in real.items():  # This process's own requests don't count.
            setattr(Directory, name, call)
        try:
            _play(Watch(url, launcher, counts), launcher, steps)
        finally:
            kill(*descendants(launcher), launcher)


def _play(watch: Watch, launcher: int, steps: int) -> None:
    for step in range(1, steps + 1):
        watch.wait_for_step(step, f"step {step}")
    agents = sorted(agent_of(host.name) for host in watch.log.state.current.hosts if host.address)
    leader = agent_of(watch.log.state.current.leader)
    lost = [leader, *(pid for pid in agents if pid != leader)][::2]
    kill(*lost, *(pid for agent in lost for pid in descendants(agent)), number=signal.SIGSTOP)
    for step in range(steps + 1, steps + 3):
        watch.wait_for_step(step, f"step {step}, after the leader and {len(lost) - 1} more went")
    print("\nDigests:", *(record.digest[:12] for record in watch.log.steps()))


if __name__ == "__main__":
    main()
