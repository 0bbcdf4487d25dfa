"""CPU time for each rank and step, by thread, of real hosts on this machine.

Run it from the root of either release's checkout, with that checkout's Python:

    PYTHONPATH=. python rank_cpu.py CONFIG 64x16 STEPS [SETTING...]
"""

import statistics
import sys
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

from benchmarks.fleet import Fleet

WARM_UP = 5


def used(pids):
    """Milliseconds and context switches, by kind of process and by thread in order of birth."""
    took, switches = Counter(), Counter()
    for pid in pids:
        name = Path(f"/proc/{pid}/comm").read_text().strip().rstrip("0123456789-")
        tasks = Path(f"/proc/{pid}/task").iterdir()
        for number, task in enumerate(tasks):
            nanoseconds, _, slices = map(int, (task / "schedstat").read_text().split())
            key = f"{name}.{number}" if "rank" in name else "others"
            took[key] += nanoseconds / 1e6
            switches[key] += slices
    return took, switches


def main(config, size, steps, *settings):
    hosts, ranks = map(int, size.split("x"))
    job = SimpleNamespace(config=Path(config), overrides=["train.steps=100000", *settings])
    with Fleet(job) as fleet:
        fleet.train(hosts, hosts * ranks)
        marks = []
        for step in (WARM_UP, WARM_UP + int(steps)):
            fleet.wait(lambda step=step: fleet.step >= step, "the steps", 0.02)
            marks.append((time.monotonic(), *used(fleet.processes())))
        records = [commit.record for commit in fleet.commits][WARM_UP : WARM_UP + int(steps)]
        fleet.stop()
    (began, took, switches), (ended, took_by_end, switches_by_end) = marks
    mean = statistics.mean(record.seconds for record in records)
    count = hosts * ranks * (ended - began) / mean
    took, switches = took_by_end - took, switches_by_end - switches
    print(
        size,
        f"step mean {mean:.4f} median {statistics.median(x.seconds for x in records):.4f}",
        f"CPU {took.total() / count:.2f} ms:",
        *(f"{k} {took[k] / count:.2f}/{switches[k] / count:.0f}" for k in sorted(took)),
        records[-1].digest[:10],
        flush=True,
    )


if __name__ == "__main__":
    main(*sys.argv[1:])
