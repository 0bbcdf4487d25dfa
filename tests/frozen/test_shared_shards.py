"""A run that stored its frozen weights once opens, replays and resumes. If not, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.shared_shards import RUN, SAVED, STORED, job
from tests.frozen.test_later_runs import assert_opens_whole


def test_it_opens_whole_and_replays_from_a_checkpoint():
    assert_opens_whole(RUN)
    replayed = samebits.replay(RUN, SAVED, job=job(), ranks=2)
    assert (replayed.ok, replayed.equal) == (True, 1)


@pytest.mark.parametrize("is_lost", [False, True])
def test_it_resumes_with_the_same_file(tmp_path, is_lost):
    run = shutil.copytree(RUN, tmp_path / "run")
    (shard,) = run.glob("checkpoints/frozen/*")
    stored = shard.read_bytes()
    if is_lost:
        shard.unlink()
    samebits.train(job(), run, ranks=3)
    assert steps_of(run) == (STORED / "run.txt").read_text()
    assert [each.read_bytes() for each in shard.parent.iterdir()] == [stored]
