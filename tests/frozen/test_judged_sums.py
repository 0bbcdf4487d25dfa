"""Specs with `judged_sums` give their stored steps. If one fails, fix the code."""

import pytest

from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from tests.frozen.judged_sums import LONE_DROP, STORED, job_of
from tests.frozen.test_arithmetic1 import line
from tests.frozen.uncapped_sums import RECIPES, STEPS


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("name", [*RECIPES, "adapters"])
def test_a_stored_spec_gives_its_stored_steps(name, plain):
    spec = Spec.decode((STORED / f"{name}.json").read_bytes())
    trainer = Reference(Job.stored(spec, job_of(name).data), plain)
    records = [trainer.step() for _ in range(STEPS)]
    assert list(map(line, records)) == (STORED / f"{name}.txt").read_text().splitlines()
    if name in RECIPES:
        assert records[LONE_DROP - 1].metrics.keys() == {"retried/late.weight", "retried/late.bias"}
