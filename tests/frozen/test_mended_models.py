"""Runs that release 0.3.0 traced wrongly keep their bits, and their unedited scripts."""

import shutil

import pytest

import samebits
from tests import needs
from tests.frozen.mended_models import JOBS, STORED, steps_of


@pytest.fixture(params=JOBS)
def name(request):
    if request.param in ("target", "imported"):
        needs.module("torch")
    return request.param


def test_its_script_resumes_and_replays_it(tmp_path, name):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    samebits.train(JOBS[name](), run, ranks=2)
    assert steps_of(run) == (STORED / f"{name}.txt").read_text()
    replayed = samebits.replay(run, job=JOBS[name](), ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 4)
