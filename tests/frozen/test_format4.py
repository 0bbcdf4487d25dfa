"""Killed runs that end in increments open, replay and resume. If not, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.format4 import MORE, NAMES, STORED, job
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_opens_whole

CHECKPOINTS = {"increments": (1, 2, 15, 34, 52), "fed": (2, 12, 21, 29)}  # after 2, increments

pytestmark = pytest.mark.parametrize("name", NAMES)


def test_it_opens_whole(name):
    assert_opens_whole(STORED / name)
    assert tuple(samebits.status(STORED / name).checkpoints) == CHECKPOINTS[name]


@pytest.mark.slow
@pytest.mark.parametrize("from_an_increment", [False, True])
def test_it_replays(name, from_an_increment):
    *_, increment, last = CHECKPOINTS[name]
    after = increment if from_an_increment else 0
    data = None if name == "fed" else job(name).data
    replayed = samebits.replay(STORED / name, after + 1, data=data, ranks=1)
    assert (replayed.ok, replayed.equal) == (True, last - after)


@pytest.mark.slow
@pytest.mark.parametrize("has_its_log", [True, False])
def test_it_resumes_from_its_last_increment(tmp_path, name, has_its_log):
    run, last, steps = shutil.copytree(STORED / name, tmp_path / name), CHECKPOINTS[name][-1], []
    if not has_its_log:
        shutil.rmtree(run / "log")
        samebits.recover(run)
    samebits.train(job(name), run, ranks=3, until=last + MORE, on_step=steps.append)
    assert steps[0].step == last + 1
    expected = (STORED / f"{name}.txt").read_text().splitlines()
    assert steps_of(run).splitlines()[-MORE:] == expected[-MORE:]
    assert samebits.verify(run).ok
