"""How judged_sums/ was made, once. Don't make it again.

The jobs are those of uncapped_sums/, in which one parameter's gradient drops in step 10.
"""

from pathlib import Path

from samebits.reference.trainer import Reference
from tests.frozen.test_arithmetic1 import line
from tests.frozen.uncapped_sums import RECIPES, STEPS, job

STORED, LONE_DROP = Path(__file__).with_suffix(""), 10


def make():
    STORED.mkdir()
    for name in RECIPES:
        trainer = Reference(job(name))
        (STORED / f"{name}.json").write_bytes(trainer.spec.encode())
        lines = (line(trainer.step()) + "\n" for _ in range(STEPS))
        (STORED / f"{name}.txt").write_text("".join(lines))


if __name__ == "__main__":
    make()
