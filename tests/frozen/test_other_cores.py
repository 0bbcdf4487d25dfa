"""A stored run in which a machine came back on other cores opens whole, and resumes to its bits."""

import shutil

import samebits
from tests.frozen.later_runs import steps_of
from tests.frozen.other_cores import STORED


def test_its_gap_stays_and_it_resumes(tmp_path):
    run = shutil.copytree(STORED / "run", tmp_path / "run")
    assert samebits.verify(run).ok
    assert samebits.status(run).unchecked == ((1, 1), (3, 4), (9, 9))
    samebits.train_reference(STORED / "job.toml", run)
    assert steps_of(run) == (STORED / "steps.txt").read_text()
