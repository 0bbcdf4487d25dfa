"""Runs the passes of stages of the layout that 64 hosts of 31 GiB would get, one stage at a time.

    python journal/experiments/stage_passes.py CONFIG STAGE,STAGE,... [KEY=VALUE ...]

It prints their memory and CPU time beside the planner's figures. There is no optimizer, no exchange
and only one copy of the weights: stage_memory.py has those.
"""

import contextlib
import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks.network.solo import time_passes
from benchmarks.watch import family
from samebits.config import LayoutWishes
from samebits.job import load
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.planning.costs import CostModel
from samebits.planning.steps import _shares_of_a_leaf

GIB = 2**30


def used_by(pids):
    """Private pages, page tables, and all of each shared object, even if no process maps it now."""
    private, objects = 0, {}
    for member in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            text = "".join(
                Path(f"/proc/{member}/{x}").read_text() for x in ("smaps_rollup", "status")
            )
            private += 1024 * sum(map(int, re.findall(r"(?:Pss_Anon|VmPTE):\s+(\d+)", text)))
            maps = Path(f"/proc/{member}/maps").read_text()
            for span, inode in re.findall(r"^(\S+) rw-s \S+ \S+ (\d+)", maps, re.MULTILINE):
                if inode not in objects:
                    objects[inode] = os.stat(f"/proc/{member}/map_files/{span}").st_blocks * 512
    return private, sum(objects.values())


def main():
    job = load(sys.argv[1], sys.argv[3:])[0]
    hosts = [HostShape(8, 8, int(30.6 * GIB))] * 64
    chosen = choose_layout(job.spec, hosts, LayoutWishes(link_gbit=2.4))
    job.weights = None  # The ranks would get a copy of all of them.
    print(chosen.describe(), flush=True)
    for number in map(int, sys.argv[2].split(",")):
        first = chosen.stages[number].hosts[0]
        swap = {0: first, first: 0}
        stages = [
            replace(each, hosts=tuple(sorted(swap.get(x, x) for x in each.hosts)))
            for each in chosen.stages
        ]
        costs = CostModel(job.spec, replace(chosen, stages=tuple(stages)))
        stage, planned, peak = costs.stage_of(0), costs.memory(0), (0, 0)
        with ThreadPoolExecutor() as pool:
            times = pool.submit(time_passes, job, costs.layout, 0)
            while not times.done():
                peak = tuple(map(max, peak, used_by(family(os.getpid())[1:])))
                if sum(peak) > 28 * GIB:
                    print(f"Over 28 GiB: {peak}", flush=True)
                    os._exit(1)  # and each process dies with its parent
                time.sleep(0.3)
        parts = planned.weights / 2, planned.gradients, planned.activations, planned.processes
        (seconds,), shares = times.result(), _shares_of_a_leaf(costs, stage)
        print(
            f"stage {stage.number}, {stage.slots} slots, recomputing {stage.recompute:.0%}: "
            f"{peak[0] / GIB:.2f} GiB private and {peak[1] / GIB:.2f} shared; planned "
            f"{' + '.join(f'{x / GIB:.2f}' for x in parts)} = {sum(parts) / GIB:.2f}. "
            f"{seconds[0]:.2f} + {seconds[1]:.2f} s for {shares[0]:.2%} + {shares[1]:.2%} "
            f"of a row, which makes a row {sum(seconds) / sum(shares):.1f} s",
            flush=True,
        )


if __name__ == "__main__":
    main()
