"""Step times with each way of waiting and of pinning, for one job and for two side by side.

Run it from the repository's root, with the number of ranks and the TP degree of each job:

    OPENBLAS_NUM_THREADS=1 python journal/experiments/waits_and_pinning.py 16 8
"""

import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from samebits import job as jobs
from samebits.config import LayoutWishes
from samebits.parallel.choose import choose_layout
from samebits.parallel.layout import HostShape
from samebits.parallel.run import run_steps
from samebits.transport import machine, shared


def pin_to_the_next_cpu(weights, index):
    """The usual way, which lost: rank i on the i-th CPU."""
    os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[index]])


PINS = {"shares": machine.pin, "next CPU": pin_to_the_next_cpu, "none": lambda *_: None}


def step_time(ranks, tp, pin, spins):
    machine.pin, shared.SPINS = PINS[pin], spins
    job, _ = jobs.load("benchmarks/small.toml")
    layout = choose_layout(job.spec, [HostShape(ranks, ranks, 1 << 36)], LayoutWishes(tp=tp))
    records = run_steps(job, layout, 10)
    return statistics.median(record.seconds for record in records[2:]), records[-1].digest


def main(ranks, tp):
    digests = set()
    cases = [("shares", spins) for spins in (0, 2_000, 20_000, 200_000)]
    for pin, spins in [*cases, ("next CPU", 20_000), ("none", 20_000)]:
        times = []
        for count in (1, 2):
            with ProcessPoolExecutor(count) as pool:
                runs = [pool.submit(step_time, ranks, tp, pin, spins) for _ in range(count)]
            times.append(max(run.result()[0] for run in runs))
            digests |= {run.result()[1] for run in runs}
        print(
            f"{pin:8} {spins:6} spins: {1000 * times[0]:.0f} ms alone, {1000 * times[1]:.0f} paired"
        )
    if len(digests) != 1:
        raise SystemExit("The digests differ.")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
