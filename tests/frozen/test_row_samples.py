"""A recorded sample of rows keeps its meaning. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen import row_hashes
from tests.frozen.callers_rows import digests
from tests.frozen.row_samples import STORED, job


@pytest.mark.slow
def test_it_resumes_with_its_own_rows_alone(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    with pytest.raises(samebits.Refused, match="has other rows"):
        samebits.train_reference(job(2.0), run)
    samebits.train(job(), run, ranks=2)
    assert digests(run) == (STORED / "run.txt").read_text()


def test_hashes_of_single_rows_let_a_replay_name_the_step(tmp_path):
    run = shutil.copytree(row_hashes.STORED / "run", tmp_path / "run")
    assert samebits.replay(run, job=row_hashes.job(3), plain=True).ok
    assert samebits.replay(run, job=row_hashes.job(None), plain=True).difference.step == 1
