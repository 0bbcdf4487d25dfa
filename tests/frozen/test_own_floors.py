"""Specs with `own_floors` give their stored steps. If one fails, fix the code."""

import pytest

import samebits
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from samebits.store.log.run_log import RunLog
from tests.frozen.own_floors import DELAYS, STEPS, STORED, job_of
from tests.frozen.test_arithmetic1 import line


def stored_job(name):
    return Job.stored(Spec.decode((STORED / f"{name}.json").read_bytes()), job_of(name).data)


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("name", DELAYS)
def test_a_stored_spec_gives_its_stored_steps(name, plain):
    trainer = Reference(stored_job(name), plain)
    records = [trainer.step() for _ in range(STEPS)]
    assert list(map(line, records)) == (STORED / f"{name}.txt").read_text().splitlines()
    assert records[10].metrics.keys() == {"retried/down.weight", "retried/down.bias"}


@pytest.mark.slow
@pytest.mark.parametrize("name", DELAYS)
def test_so_it_does_on_several_ranks(name, tmp_path):
    samebits.train(stored_job(name), tmp_path / "run", ranks=3)
    records = RunLog.open(tmp_path / "run").steps()
    assert list(map(line, records)) == (STORED / f"{name}.txt").read_text().splitlines()
