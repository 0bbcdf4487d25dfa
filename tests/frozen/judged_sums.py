"""How judged_sums/ was made, once. Don't make it again.

The jobs are those of uncapped_sums/, in which one parameter's gradient drops in step 10.
`adapters` is one of them with LoRA, whose quanta are finer.
"""

from pathlib import Path

import samebits
from samebits.models import LoRA
from samebits.reference.trainer import Reference
from tests.frozen.test_arithmetic1 import line
from tests.frozen.uncapped_sums import RECIPES, STEPS, Shaken, job

STORED, LONE_DROP = Path(__file__).with_suffix(""), 10


def job_of(name):
    if name in RECIPES:
        return job(name)
    plain = job("adamw")
    spec = plain.spec
    return samebits.Job(Shaken(), plain.data, spec.train, spec.optimizer, lora=LoRA(rank=2))


def make(names=(*RECIPES, "adapters")):
    STORED.mkdir(exist_ok=True)
    for name in names:
        trainer = Reference(job_of(name))
        (STORED / f"{name}.json").write_bytes(trainer.spec.encode())
        lines = (line(trainer.step()) + "\n" for _ in range(STEPS))
        (STORED / f"{name}.txt").write_text("".join(lines))


if __name__ == "__main__":
    make()
