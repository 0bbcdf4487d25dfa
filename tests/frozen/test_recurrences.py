"""The recurrences keep their order for ever. If a test here fails, fix the code."""

import pytest

import samebits
from samebits.arithmetic import kernels
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.recurrences import STEPS, STORED, TRAINING, job
from tests.frozen.test_arithmetic1 import line, with_fixed_offsets


def stored_lines(name):
    return (STORED / f"{name}.txt").read_text().splitlines()


@pytest.mark.slow
@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
@pytest.mark.parametrize("name", TRAINING)
def test_a_stored_spec_gives_its_stored_steps(name, isa):
    spec = Spec.decode((STORED / f"{name}.json").read_bytes())
    assert {node.op for node in spec.graph.nodes} >= {"causal_conv", "delta_rule"}
    try:
        kernels.configure(isa)
        reference = Reference(Job.stored(spec, job(name).data))
        assert [line(reference.step()) for _ in range(STEPS)] == stored_lines(name)
    finally:
        kernels.configure()


@pytest.mark.slow
@pytest.mark.parametrize("name", TRAINING)
def test_the_same_code_still_trains_equally_on_ranks(name, tmp_path):
    samebits.train(with_fixed_offsets(job(name)), tmp_path, ranks=4, tp=2, hosts=2)
    assert list(map(line, samebits.committed_steps(tmp_path))) == stored_lines(name)
