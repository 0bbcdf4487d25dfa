"""Attention's sinks keep their order for ever. If a test here fails, fix the code."""

import pytest

from samebits.arithmetic import kernels
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.sinks import STORED, TRAINING, job, steps_of
from tests.frozen.test_arithmetic1 import with_fixed_offsets


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
@pytest.mark.parametrize("name", TRAINING)
def test_a_stored_spec_gives_its_stored_steps(name, isa):
    stored = Job.stored(Spec.decode((STORED / f"{name}.json").read_bytes()), job(name).data)
    try:
        kernels.configure(isa)
        assert steps_of(Reference(stored)) == (STORED / f"{name}.txt").read_text()
    finally:
        kernels.configure()


@pytest.mark.parametrize("name", TRAINING)
def test_the_same_code_gives_them_in_the_plain_interpreter(name):
    trainer = Reference(with_fixed_offsets(job(name)), plain=True)
    assert steps_of(trainer) == (STORED / f"{name}.txt").read_text()
