"""The 2B job on real hosts. Run the same line on each, with nothing else running there.

It prints one JSON line for each event, with this host's bytes sent and memory in use, and a
summary. It uses only the public API, so that any release can be put first on PYTHONPATH.
"""

import json
import statistics
import tempfile
import threading
import time
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path

import click
import msgspec

import samebits
from samebits.job import load

TARGET = Path(__file__).parents[1] / "target.toml"
SOLO_LAYERS, SOLO_ROWS, SOLO_STEPS = 4, 2, 5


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

    @property
    def peak_gib(self) -> float:
        return round(self._before - self._least, 2)


def solo(ranks: int, overrides: Sequence[str]) -> dict[str, object]:
    """This host's time for one row with no network: a few layers, scaled up by their FLOP."""
    small = [*overrides, f"model.layers={SOLO_LAYERS}", f"train.batch={SOLO_ROWS}"]
    records: list[samebits.StepRecord] = []
    with tempfile.TemporaryDirectory() as folder:
        samebits.train(
            TARGET,
            folder,
            ranks=ranks,
            tp=ranks,
            until=SOLO_STEPS,
            overrides=[*small, "checkpoint.seconds=1e6"],
            on_step=records.append,
        )
    whole, part = (load(TARGET, each)[0].graph.flops for each in (overrides, small))
    seconds = statistics.median(record.compute[0] for record in records[1:]) / SOLO_ROWS
    return {"row_seconds": round(seconds * whole / part, 2), "digest": records[-1].digest[:16]}


def join(run: str, interface: str, overrides: Sequence[str], **arguments) -> dict[str, object]:
    gauge, began = MemoryGauge(), time.time()
    steps: list[tuple[samebits.StepRecord, int]] = []

    def show(event: msgspec.Struct) -> None:
        sent = sent_by(interface)
        line = {"event": type(event).__name__, "at": round(time.time() - began, 1), "sent": sent}
        print(json.dumps(line | {"gib": gauge.peak_gib} | msgspec.to_builtins(event)), flush=True)
        if isinstance(event, samebits.StepRecord):
            steps.append((event, sent))

    samebits.join(TARGET, run, address=interface, overrides=overrides, on_event=show, **arguments)
    # The first step also connects the ranks and faults their memory in.
    seconds = [record.seconds for record, _ in steps[1:]]
    sent = [after - before for (_, before), (_, after) in pairwise(steps)]
    parameters = sum(info.real_size for info in load(TARGET, overrides)[0].graph.parameters)
    return {
        "median_seconds": round(statistics.median(seconds), 2),
        "slowest_seconds": round(max(seconds), 2),
        "bytes_a_parameter": round(statistics.median(sent) / parameters, 2),
        "peak_gib": gauge.peak_gib,
        "step": steps[-1][0].step,
        "digest": steps[-1][0].digest[:16],
    }


@click.command(help=__doc__)
@click.option("--run", metavar="STORE", help="Without it, this host is timed alone.")
@click.option("--interface", default="eth0", help="The one that reaches the other hosts.")
@click.option("--ranks", default=8)
@click.option("--min-hosts", default=16)
@click.option("--until", default=5)
@click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
def main(run: str | None, ranks: int, overrides: Sequence[str], **arguments) -> None:
    overrides = ["train.precision=bf16", "train.batch=30", *overrides]
    if run is None:
        print(json.dumps(solo(ranks, overrides)))
    else:
        print(json.dumps(join(run, overrides=overrides, ranks=ranks, **arguments)))


if __name__ == "__main__":
    main()
