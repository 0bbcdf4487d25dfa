"""A log entry's `files` keep their meaning. If this fails, fix the code."""

import shutil

import samebits
from tests.frozen.amended_runs import INPUTS
from tests.frozen.enclosed_files import STORED
from tests.frozen.later_runs import steps_of


def test_it_verifies_and_resumes(tmp_path):
    assert samebits.verify(STORED).ok
    run = shutil.copytree(STORED, tmp_path / "run")
    samebits.train(INPUTS / "mixture.toml", run, ranks=2, threads=1)
    assert steps_of(run) == STORED.with_suffix(".txt").read_text()
