"""The keys that restores and repairs write keep their meaning. If this fails, fix the code."""

import shutil

import pytest

import samebits
from samebits.store.log.entries import Generation, Pinned, Rewound
from tests.frozen.later_runs import steps_of
from tests.frozen.restored_run import STORED
from tests.frozen.test_later_runs import assert_opens_whole, entries

RUN = STORED / "run"


def test_it_opens_whole():
    assert_opens_whole(RUN)
    assert [each.found.step for each in entries(RUN, Rewound) if each.found] == [9]
    assert [each.number for each in entries(RUN, Generation) if each.skipped] == [3]
    assert [each.checkpoint.step for each in entries(RUN, Generation) if each.revived] == [10]
    assert [each.pinned for each in entries(RUN, Pinned)] == [(16,)]


@pytest.mark.slow
def test_it_resumes_and_replays(tmp_path):
    run = shutil.copytree(RUN, tmp_path / "run")
    samebits.train(STORED / "job.toml", run, ranks=2, threads=1)
    assert steps_of(run) == (STORED / "run.txt").read_text()
    assert samebits.replay(run, ranks=1).ok
