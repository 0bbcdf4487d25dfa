"""Whether a precision learns, in runs of the reference that are short enough for one core.

    python journal/experiments/next_precision/learning.py DATA TASK PRECISION:SEED...

DATA is from `benchmarks.learning.corpus`. All runs use Muon. Each prints its held-out loss, and
the mean training loss of its last tenth. The run `before` only scores the starting weights.
"""

import sys
import time
from pathlib import Path
from statistics import fmean

from benchmarks import learning
from benchmarks.learning.runs import held_out_file, local_files
from samebits import job as jobs
from samebits.reference.trainer import Reference

TINY = ["model.dim=128", "model.layers=2", "model.heads=2", "model.ffn=256", "model.tied=true"]
ROWS = ["optimizer.kind=muon", "train.batch=2", "train.leaf_rows=2", "train.max_tp=1"]
TASKS = {  # the task of `benchmarks.learning`, its changes, the held-out batches, and their scorer
    "long": ("small", [*TINY, "train.steps=10000"], 1000, None),
    "SmolLM2": ("SmolLM2-135M", ["train.steps=20", "schedule.warmup=2"], 12, "fp32"),
    "distilgpt2": ("distilgpt2", ["train.steps=20", "schedule.warmup=2"], 12, "fp32"),
}


def job_with(*more):
    config = Path(learning.__file__).with_name(f"{task}.toml")
    files = [f'{key}="{x}"' for key, x in local_files(data, task).items() if "held" not in key]
    return jobs.load(config, [*ROWS, *changes, *files, *more])[0]


def held_out_loss(precision, trained=None):
    files = f'data.files="{held_out_file(data, task).resolve()}"'
    job = job_with(files, f"train.precision={scorer or precision}")
    scoring = Reference(job)
    for parameter, state in trained.arrays.items() if trained else ():
        scoring.arrays[parameter][0][...] = state[0]
    return scoring.evaluate(job.data, batches)["loss"]


if __name__ == "__main__":
    data, name = Path(sys.argv[1]), sys.argv[2]
    task, changes, batches, scorer = TASKS[name]
    for each in sys.argv[3:]:
        if each == "before":
            print(f"{name} before: {held_out_loss('fp32'):.4f}", flush=True)
            continue
        precision, seed = each.split(":")
        job = job_with(f"train.precision={precision}", f"train.seed={seed}")
        reference, began, steps = Reference(job), time.monotonic(), job.spec.train.steps
        late = fmean([reference.step().loss for _ in range(steps)][-steps // 10 :])
        figures = f"{held_out_loss(precision, reference):.4f}, training {late:.4f}"
        print(f"{name} {each}: {figures}, {time.monotonic() - began:.0f} s", flush=True)
