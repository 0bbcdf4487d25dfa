"""A run that recorded `unlike_config` keeps its bits. If it fails, fix the code."""

import shutil

import pytest

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.test_later_runs import assert_opens_whole
from tests.frozen.unlike_config import DATA, STORED


def test_it_opens_whole_resumes_and_replays(tmp_path):
    assert_opens_whole(run := shutil.copytree(STORED, tmp_path / "home") / "run")
    job = samebits.stored_job(run, DATA)
    samebits.train_reference(job, run)
    assert steps_of(run) == (STORED / "run.txt").read_text()
    replayed = samebits.replay(run, job=job, plain=True)
    assert (replayed.ok, replayed.equal) == (True, 4)


@pytest.mark.slow
def test_its_export_claims_no_stock_class(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    with pytest.raises(samebits.Refused, match="--as-class"):
        samebits.export(run, tmp_path / "out", data=DATA)
    assert not (tmp_path / "out").exists()
