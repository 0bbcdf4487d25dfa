"""A job on real hosts. Run the same line on each, with nothing else running there.

Every command prints JSON lines. Keep them in files, and give those to `benchmarks.network.shares`.
`join` also runs on release 0.6.0, so it imports only what that has too.
"""

import json
import os
import re
import signal
import socket
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click
import msgspec

import samebits
from benchmarks import options
from benchmarks.watch import family
from samebits.system import machine

if TYPE_CHECKING:
    from samebits.store.log.run_log import RunLog

TARGET = Path(__file__).parents[1] / "target.toml"
BY_HOST = ("compute", "rows", "hosts")  # The log has these, and in a large job they are long.
SAMPLE_SECONDS = 2.0
TICKS = os.sysconf("SC_CLK_TCK")


def sent_by(interface: str) -> int:
    """The kernel's count of bytes, with TCP's headers and acknowledgements."""
    rows = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines())
    return next(int(row.split()[8]) for name, _, row in rows if name.strip() == interface)


def available_gib() -> float:
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return int(fields["MemAvailable"].split()[0]) / 2**20


class MemoryGauge:
    """How far the machine's available memory has fallen, so shared pages and sockets count."""

    def __init__(self) -> None:
        self._before = self._least = available_gib()
        threading.Thread(target=self._sample, daemon=True).start()

    def _sample(self) -> None:
        while True:
            self._least = min(self._least, available_gib())
            time.sleep(0.2)

    def take_gib(self) -> float:
        """The peak since the last call."""
        now = available_gib()
        least, self._least = min(self._least, now), now
        return round(self._before - least, 2)


def cpu_seconds() -> dict[str, float]:
    """Those of the machine's cores so far. A rank's count only while it lives.

    Of a rank's threads, the first is its owner side, and the busiest other is taken to run the
    passes. The rest code, send and save. On the fleet's step, the ranks only run and code passes,
    and the host process is the owner side, with all transfers. `outside` has agents, the kernel and
    any tunnel. A core that idles while it waits for the `disk` is counted apart.
    """
    whole = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    ticks = Counter(passes=0, owner=0, transfers=0, idle=whole[3], disk=whole[4], stolen=whole[7])
    names = {}
    for pid in family(os.getpid()):
        with suppress(OSError):  # It has ended.
            names[pid] = Path(f"/proc/{pid}/comm").read_text().strip()
    for pid, name in names.items():
        with suppress(OSError):
            if name == "sb-host":
                ticks["owner"] += ticks_of(Path(f"/proc/{pid}"))
            elif name.startswith("sb-rank") and "sb-host" in names.values():
                ticks["passes"] += ticks_of(Path(f"/proc/{pid}"))
            elif name.startswith("sb-rank"):
                threads = {x.name: ticks_of(x) for x in Path(f"/proc/{pid}/task").iterdir()}
                owner = threads.pop(str(pid), 0)
                passes = max(threads.values(), default=0)
                rest = ticks_of(Path(f"/proc/{pid}")) - owner - passes
                ticks.update(passes=passes, owner=owner, transfers=rest)
    ticks["outside"] = sum(whole) - ticks.total()
    return {name: count / TICKS for name, count in ticks.items()}


def ticks_of(task: Path) -> int:
    with suppress(OSError):  # It has ended.
        return sum(map(int, (task / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return 0


def say(event: str, **facts: object) -> None:
    line = {"event": event, "host": socket.gethostname(), "time": round(time.time(), 2)}
    print(f"{json.dumps(line | facts)}\n", end="", flush=True)  # in one piece, as others print too


def disk_bytes() -> list[int]:
    """Those that the machine has read and written so far."""
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return [1024 * int(counts[name]) for name in ("pgpgin", "pgpgout")]


def say_samples(interface: str) -> None:
    while True:
        say("Sample", cpu=cpu_seconds(), sent=sent_by(interface), disk=disk_bytes())
        time.sleep(SAMPLE_SECONDS)


def say_log(log: "RunLog", first_entry: int = 0) -> None:
    say("Batch", rows=log.spec_after(log.state.amendments).train.batch)
    for record in log.history():
        if record.index >= first_entry:
            say("Entry", time=record.time, entry=msgspec.to_builtins(record.entry))


def _step_reached(event: msgspec.Struct) -> int:
    """The step that an event says has been committed or loaded, or else zero."""
    if isinstance(event, samebits.StepRecord):
        return event.step
    loaded = re.match(r"Loaded step (\d+)", getattr(event, "text", ""))
    return int(loaded[1]) if loaded else 0


class Observer:
    """Prints each event. It kills this host so many seconds, `linger`, after the `last` step."""

    def __init__(self, interface: str, last: int | None, linger: float) -> None:
        self._interface, self._last = interface, last
        self._gauge, self._sent = MemoryGauge(), sent_by(interface)
        self._killer = threading.Timer(linger, self._die)
        self._killer.daemon = True

    def __call__(self, event: msgspec.Struct) -> None:
        kind, facts = type(event).__name__, msgspec.to_builtins(event)
        if kind == "Started":
            ours = tuple(f"{socket.gethostname()}-{pid}-" for pid in family(os.getpid()))
            facts["name"] = next((name for name in event.hosts if name.startswith(ours)), None)
        if kind == "StepRecord":
            facts["cpu"] = cpu_seconds()
        facts = {key: value for key, value in facts.items() if key not in BY_HOST}
        say(kind, sent=sent_by(self._interface) - self._sent, gib=self._gauge.take_gib(), **facts)
        if self._last and _step_reached(event) >= self._last:
            self._last = None
            self._killer.start()

    def _die(self) -> None:
        say("Killed")
        os.kill(os.getpid(), signal.SIGKILL)  # and each process dies with its parent


config_option = click.option("--config", type=Path, default=TARGET, help="A Llama's.")


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@config_option
@click.option("--ranks", default=8)
@click.option("--seconds", default=8.0, help="For each of three models.")
@click.option("--whole", is_flag=True, help="Times the model itself, which must be small.")
@options.overrides
def solo(config: Path, ranks: int, seconds: float, whole: bool, overrides: Sequence[str]) -> None:
    """Time this host alone."""
    from benchmarks.network.solo import row_seconds, whole_row_seconds

    found = (whole_row_seconds if whole else row_seconds)(config, ranks, overrides, seconds)
    say("Solo", row_seconds=found, machine=machine.processor())


@main.command()
@config_option
@click.option("--run", required=True, metavar="STORE")
@click.option("--interface", default="eth0", help="The one that reaches the other hosts.")
@click.option("--ranks", default=8)
@click.option("--min-hosts", default=16)
@click.option("--until", type=int, help="End the job after that step, with a full save.")
@click.option("--last", type=int, help="Kill this host once the run has reached that step.")
@click.option("--linger", default=2.0, help="Seconds from there to the kill.")
@options.overrides
def join(config: Path, interface: str, last: int | None, linger: float, **arguments) -> None:
    """Train, and print each event with this host's bytes sent, peak memory and CPU time."""
    observer = Observer(interface, last, linger)
    threading.Thread(target=say_samples, args=(interface,), daemon=True).start()
    samebits.join(config, address=interface, on_event=observer, **arguments)


@main.command()
@click.argument("run")
def log(run: str) -> None:
    """Print RUN's log, so that the store can go. One host is enough."""
    from samebits.store.log.run_log import RunLog

    say_log(RunLog.open(run))


if __name__ == "__main__":
    main()
