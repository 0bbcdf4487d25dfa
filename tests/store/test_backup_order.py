"""A tool may copy a live run's folders in any order."""

import shutil

import pytest

import samebits
from samebits.errors import Damaged
from tests.jobs import small_job


@pytest.mark.xfail(strict=True, raises=Damaged, reason="Nothing makes the amended spec again.")
def test_a_backup_that_took_the_specs_before_an_amendment_resumes(tmp_path):
    run, backup = tmp_path / "run", tmp_path / "backup"
    samebits.train_reference(small_job(), run, until=2)
    shutil.copytree(run / "specs", backup / "specs")
    samebits.amend(run, {"optimizer.lr": 1e-4})
    samebits.train_reference(small_job(), run, until=4)
    shutil.copytree(run, backup, ignore=shutil.ignore_patterns("specs"), dirs_exist_ok=True)
    for each in (run, backup):
        samebits.train_reference(small_job(), each, until=6)
    assert samebits.status(backup).last.digest == samebits.status(run).last.digest
