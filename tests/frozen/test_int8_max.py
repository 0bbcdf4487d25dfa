"""The precision `int8-max` keeps its bits for ever. If a test here fails, fix the code."""

import pytest

from samebits.arithmetic import kernels
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.int8_full import steps_of
from tests.frozen.int8_max import NAMES, STORED, job


@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
@pytest.mark.parametrize("name", NAMES)
def test_a_stored_spec_gives_its_stored_steps(name, isa):
    stored = Job.stored(Spec.decode((STORED / f"{name}.json").read_bytes()), job(name).data)
    try:
        kernels.configure(isa)
        assert steps_of(Reference(stored)) == (STORED / f"{name}.txt").read_text()
    finally:
        kernels.configure()


@pytest.mark.parametrize("name", NAMES)
def test_the_same_code_gives_them_in_the_plain_interpreter(name):
    assert steps_of(Reference(job(name), plain=True)) == (STORED / f"{name}.txt").read_text()
