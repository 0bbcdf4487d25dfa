"""Runs with what 0.3.0 added open whole, replay and resume. If one fails, fix the code."""

import shutil

import pytest

import samebits
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_opens_whole
from tests.frozen.third_release import STORED, replay, resume

STEPS = {"integer": 20, "delayed": 36, "weighted": 7}


@pytest.mark.parametrize("name", STEPS)
def test_it_opens_whole(name):
    run = STORED / name
    assert_opens_whole(run)
    assert len(samebits.committed_steps(run)) == STEPS[name]


@pytest.mark.slow
@pytest.mark.parametrize("name", STEPS)
@pytest.mark.parametrize("isa", INSTRUCTION_SETS)
def test_it_replays_on_each_instruction_set(name, isa):
    replayed = replay(STORED / name, name, isa, ranks=2, threads=1)
    assert (replayed.ok, replayed.equal) == (True, STEPS[name])


@pytest.mark.parametrize("name", STEPS)
def test_it_replays_in_the_plain_interpreter(name):
    replayed = replay(STORED / name, name, plain=True)
    assert (replayed.ok, replayed.equal) == (True, STEPS[name])


@pytest.mark.slow
@pytest.mark.parametrize("name", STEPS)
def test_it_resumes_at_another_size(name, tmp_path):
    resume(run := shutil.copytree(STORED / name, tmp_path / name), name, ranks=3, threads=1)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.verify(run).ok
