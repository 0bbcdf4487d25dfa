"""Amendments that 0.3.0 wrote keep their meaning. If one of these fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.amended_runs import NAMES, STORED, first_job
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_opens_whole

WITH_THEIR_FIRST_DATA = ("twice", "slid", "cleaned", "summed")


@pytest.mark.parametrize("name", NAMES)
def test_it_opens_whole(name):
    assert_opens_whole(STORED / name)
    assert {each.after for each in samebits.status(STORED / name).amendments} == {4}


@pytest.mark.slow
@pytest.mark.parametrize("name", WITH_THEIR_FIRST_DATA)
def test_it_resumes_and_replays(name, tmp_path):
    run = shutil.copytree(STORED / name, tmp_path / name)
    samebits.train(first_job(name), run, ranks=2, threads=1)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    assert samebits.replay(run, job=first_job(name), ranks=1).equal == 12
