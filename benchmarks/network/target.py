"""The 2B job on real hosts. Run the same line on each, with nothing else running there.

It prints a JSON line for each event as it comes, with this host's bytes sent and its peak memory
since the line before, and one for each generation. Release 0.2.0 can be put first on PYTHONPATH.

To time a recovery, give --min-hosts one less than there are hosts, and --die on one of them.
"""

import json
import math
import os
import signal
import statistics
import threading
import time
from collections.abc import Sequence
from itertools import accumulate, pairwise
from pathlib import Path

import click
import msgspec

import samebits
from samebits.job import load
from samebits.layout.layout import Layout
from samebits.training.local import run_steps

TARGET = Path(__file__).parents[1] / "target.toml"
SOLO_LAYERS, SOLO_STEPS = (1, 8), 5
NEWS_SECONDS = 2  # for every host to hear of the last step before the leader goes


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


def solo(config: Path, ranks: int, overrides: Sequence[str]) -> dict[str, object]:
    """This host's time for one row with no network, and no update.

    The whole state doesn't fit one host, so it is extended from two models with fewer layers.
    """
    seconds, layout = [], Layout((ranks,), ranks, (1,), micro_batch=1)
    for layers in SOLO_LAYERS:
        job, _ = load(config, [*overrides, f"model.layers={layers}", "train.batch=1"])
        records = run_steps(job, layout, SOLO_STEPS)
        seconds.append(statistics.mean(record.compute[0] for record in records[1:]))
    slope, rest = statistics.linear_regression(SOLO_LAYERS, seconds)
    whole = rest + slope * load(config, overrides)[0].spec.model["layers"]
    return {"row_seconds": round(whole, 2), "digest": records[-1].digest[:16]}


class Generation:
    """What one host saw of it. `saved` is when the last save before it was committed."""

    def __init__(self, started, saved: float | None, parameters: int) -> None:
        self.started, self._saved, self._parameters = started, saved, parameters
        self._began = time.time()
        self._steps: list[tuple[samebits.StepRecord, float, int]] = []
        self._saves: dict[int, float] = {}
        self._peak_gib = 0.0

    def add(self, event: msgspec.Struct, sent: int, gib: float) -> None:
        self._peak_gib = max(self._peak_gib, gib)
        if isinstance(event, samebits.StepRecord):
            self._steps.append((event, time.time(), sent))
        elif type(event).__name__ == "Saved":
            self._saves[event.step] = time.time()

    def summary(self) -> dict[str, object]:
        found = {"generation": self.started.generation, "hosts": len(self.started.hosts)}
        found["peak_gib"] = self._peak_gib
        if not self._steps:
            return found
        records, heard, sent = zip(*self._steps, strict=True)
        seconds = [record.seconds for record in records]
        ends = list(accumulate(seconds))
        # A busy store delays the news of a step, so the least delayed says when the first began.
        running = min(at - end for at, end in zip(heard, ends, strict=True))
        found["start_and_load_seconds"] = round(running - self._began, 1)
        if self._saved:  # which is when a host with --die went
            found["last_save_to_start_seconds"] = round(self._began - self._saved, 1)
            found["last_save_to_steps_seconds"] = round(running - self._saved, 1)
        found["steps"] = {r.step: [round(r.seconds, 2), r.digest[:16]] for r in records}
        found["save_seconds"] = {
            record.step: round(self._saves[record.step] - running - end, 1)
            for record, end in zip(records, ends, strict=True)
            if record.step in self._saves
        }
        if later := seconds[1:]:  # The first also connects the ranks and faults their memory in.
            each = statistics.median(after - before for before, after in pairwise(sent))
            found["median_seconds"] = round(statistics.median(later), 2)
            found["slowest_seconds"] = round(max(later), 2)
            found["bytes_a_parameter"] = round(each / self._parameters, 2)
        return found


class Observer:
    """This host is killed after step `last`, or at the first save of over `dies_above` hosts."""

    def __init__(
        self, interface: str, parameters: int, dies_above: int | None, last: int | None
    ) -> None:
        self._last = last or math.inf
        self._interface, self._parameters, self._dies_above = interface, parameters, dies_above
        self._gauge, self._began, self._sent = MemoryGauge(), time.time(), sent_by(interface)
        self._saved: float | None = None
        self.generations: list[Generation] = []

    def __call__(self, event: msgspec.Struct) -> None:
        kind, gib = type(event).__name__, self._gauge.take_gib()
        sent = sent_by(self._interface) - self._sent
        self._print(kind, {"sent": sent, "gib": gib} | msgspec.to_builtins(event))
        if kind == "Started":
            self.generations.append(Generation(event, self._saved, self._parameters))
        elif kind == "Saved":
            self._saved = time.time()
        for generation in self.generations[-1:]:
            generation.add(event, sent, gib)
            if kind in ("StepRecord", "Saved"):
                self._print("So far", generation.summary())
            spare = len(generation.started.hosts) > (self._dies_above or math.inf)
            if kind == "Saved" and spare:
                self._die()
            if kind == "StepRecord" and event.step >= self._last:
                time.sleep(NEWS_SECONDS)
                self._die()

    def _die(self) -> None:
        self._print("Killed", {})
        os.kill(os.getpid(), signal.SIGKILL)  # and each process dies with its parent

    def _print(self, kind: str, facts: dict[str, object]) -> None:
        at = round(time.time() - self._began, 1)
        print(json.dumps({"event": kind, "at": at} | facts), flush=True)


def join(config: Path, run: str, interface: str, die: bool, last, overrides, **arguments) -> None:
    parameters = sum(info.real_size for info in load(config, overrides)[0].graph.parameters)
    observer = Observer(interface, parameters, arguments["min_hosts"] if die else None, last)
    try:
        samebits.join(
            config, run, address=interface, overrides=overrides, on_event=observer, **arguments
        )
    finally:
        for generation in observer.generations:
            print(json.dumps({"event": "Summary"} | generation.summary()), flush=True)


@click.command(help=__doc__)
@click.option("--run", metavar="STORE", help="Without it, this host is timed alone.")
@click.option("--config", type=Path, default=TARGET, help="Another Llama, to rehearse with.")
@click.option("--interface", default="eth0", help="The one that reaches the other hosts.")
@click.option("--ranks", default=8)
@click.option("--min-hosts", default=16)
@click.option("--until", default=5)
@click.option("--last", type=int, help="Kill this host after that step, so that nothing is saved.")
@click.option("--die", is_flag=True, help="Kill this host at the first save with a host to spare.")
@click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
def main(run: str | None, config: Path, ranks: int, overrides: Sequence[str], **arguments) -> None:
    overrides = ["train.precision=bf16", "train.batch=30", *overrides]
    if run is None:
        print(json.dumps(solo(config, ranks, overrides)))
    else:
        join(config, run, overrides=overrides, ranks=ranks, **arguments)


if __name__ == "__main__":
    main()
