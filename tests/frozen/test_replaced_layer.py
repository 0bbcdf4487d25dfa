"""A run in which release 0.1.0 gave a replaced layer the published values keeps its bits."""

import shutil
from functools import partial
from pathlib import Path

import pytest

import samebits
from tests.frozen.replaced_layer import job_of, steps_of

STORED = Path(__file__).parent / "replaced_layer"


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*(not used|missing)")
@pytest.mark.parametrize("train", [samebits.train_reference, partial(samebits.train, ranks=2)])
@pytest.mark.parametrize("step", [0, 2])
def test_it_resumes_from_its_checkpoint_and_from_the_start(tmp_path, train, step):
    run, job = shutil.copytree(STORED / "run", tmp_path / "run"), job_of(STORED / "base")
    assert "blocks.0.mlp.down.weight" not in job.weights  # as a new run would begin
    if not step:
        samebits.rewind(run, 0)
    train(job, run)
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    replayed = samebits.replay(run, job=job, ranks=1)
    assert (replayed.ok, replayed.equal) == (True, 5)


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*(not used|missing)")
def test_its_fork_and_that_ones_fork_train_with_the_job_that_made_them(tmp_path):
    parent = shutil.copytree(STORED / "run", tmp_path / "run")
    for step in (3, 5):
        run = tmp_path / f"fork-{step}"
        samebits.fork(parent, job_of(STORED / "base"), run)
        samebits.train(job_of(STORED / "base"), run, ranks=1, until=step)
        parent = run
    assert steps_of(run).splitlines()[-1] == (STORED / "steps.txt").read_text().splitlines()[-1]
