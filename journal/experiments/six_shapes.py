"""One timed run of some benchmark shapes on some sides, with the installed release of samebits.

    PYTHONPATH=. python journal/experiments/six_shapes.py 16 pytorch,int8:layout.tp=4 [SHAPE...]

A side is `pytorch`, or a precision with any overrides. Unlike `benchmarks.compare`, this can take
turns with another release's environment. It prints the tokens a second, the GiB and the last
digest, for the caller to compare.
"""

import sys
from pathlib import Path

from benchmarks.peer.setup import best
from benchmarks.sides import run_ours, run_peer, timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload

SHAPES = "small", "medium", "gpt2", "layers", "billion", "vocabulary"
SECONDS = 8

count, sides, *names = sys.argv[1:]
cores = first_cores(int(count))
for name in names or SHAPES:
    path = Path("benchmarks" if name in SHAPES[:2] else "benchmarks/shapes", f"{name}.toml")
    for side in sides.split(","):
        precision, *overrides = side.replace("pytorch", "bf16").split(":")
        workload = Workload.read(path, [f"train.precision={precision}", *overrides])
        timed = timed_steps(workload, len(cores), SECONDS)
        if side == "pytorch":
            run = run_peer(workload, cores, timed, best(workload, len(cores)))
        else:
            run = run_ours(workload, cores, timed)
        figures = f"{run.tokens_per_second:.0f} {run.memory / 2**30:.2f}"
        print(name, side, figures, "".join(run.digests[-1:])[:8], flush=True)
