"""How sinks/ was made, once, by the release after 0.4.0. Don't make it again.

It has specs whose attention has sinks, and a line for each step.
"""

from pathlib import Path

from samebits import Job, Optimizer
from samebits.reference.trainer import Reference
from tests.frozen.recurrences import STEPS, TRAINING, rows
from tests.frozen.test_arithmetic1 import line
from tests.nn.test_sinks import VOCAB, WithSinks

STORED = Path(__file__).with_suffix("")


def job(name):
    data = {field: rows()[field] % VOCAB for field in ("inputs", "targets", "documents")}
    return Job(WithSinks(), data, TRAINING[name], Optimizer(lr=0.01))


def steps_of(reference):
    return "".join(f"{line(reference.step())}\n" for _ in range(STEPS))


if __name__ == "__main__":
    STORED.mkdir()
    for name in TRAINING:
        (STORED / f"{name}.json").write_bytes(job(name).spec.encode())
        (STORED / f"{name}.txt").write_text(steps_of(Reference(job(name))))
