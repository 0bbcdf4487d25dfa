"""A run with `median_quanta` opens whole, replays and resumes. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.median_quanta import RUN, SAVED, STORED, job
from tests.frozen.test_later_runs import assert_opens_whole


@pytest.mark.parametrize("options", [{"plain": True}, {"ranks": 2}], ids=str)
def test_it_opens_whole_and_replays(options):
    assert_opens_whole(RUN)
    replayed = samebits.replay(RUN, job=job(), **options)
    assert (replayed.ok, replayed.equal) == (True, SAVED)


def test_it_resumes_on_three_ranks(tmp_path):
    samebits.train(job(), run := shutil.copytree(RUN, tmp_path / "run"), ranks=3)
    assert steps_of(run) == (STORED / "run.txt").read_text()
