"""Routed experts keep their order for ever. If a test here fails, fix the code."""

import pytest

import samebits
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec
from tests.frozen.experts import NAMES, STEPS, STORED, job
from tests.frozen.test_arithmetic1 import each_instruction_set, line, with_fixed_offsets  # noqa: F401


def stored_spec(name):
    return Spec.decode((STORED / f"{name}.json").read_bytes())


def stored_lines(name):
    return (STORED / f"{name}.txt").read_text().splitlines()


def stored_steps(name, plain=False):
    reference = Reference(Job.stored(stored_spec(name), job(name).data), plain)
    return [line(reference.step()) for _ in range(STEPS)]


@pytest.mark.slow
@pytest.mark.parametrize("name", NAMES)
def test_a_stored_spec_gives_its_stored_steps(name, each_instruction_set):  # noqa: F811
    assert stored_steps(name) == stored_lines(name)


@pytest.mark.parametrize("name", NAMES)
def test_so_does_the_plain_interpreter(name):
    assert stored_steps(name, plain=True) == stored_lines(name)


@pytest.mark.slow
@pytest.mark.parametrize("name", NAMES)
def test_the_same_code_still_trains_equally_on_ranks(name, tmp_path):
    samebits.train(with_fixed_offsets(job(name)), tmp_path, ranks=4, tp=2, hosts=2)
    assert list(map(line, samebits.committed_steps(tmp_path))) == stored_lines(name)


def test_the_stored_specs_have_every_operation_of_experts():
    ops = {node.op for name in NAMES for node in stored_spec(name).graph.nodes}
    assert ops >= {"expert_linear", "count", "add_gradient"}
