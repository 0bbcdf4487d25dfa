"""A fork goes on from its parent's place in the data, whatever its batch size."""

import itertools

import numpy as np
import pytest

import samebits
from samebits import Job, Train, nn
from samebits.arithmetic.tree import Span
from samebits.data import sample_order
from samebits.store.log.run_log import RunLog

ROWS = 12
# Row r has 2**r targets, so the bits of a step's count of targets name its rows.
MASK = np.arange(2**ROWS) < 2 ** np.arange(ROWS)[:, None]
ORDER = sample_order(ROWS, 0, Span(0, ROWS))


class Model(nn.Module):
    def __init__(self):
        self.scale = nn.Parameter(1, 1.0)

    def forward(self, batch):
        return nn.Loss(batch["mask"] * self.scale, batch["mask"])


def job_of(steps, batch, mask=MASK):
    return Job(Model(), {"mask": mask}, Train(steps, batch))


def counts(*edges):
    return [int(np.sum(2 ** ORDER[lo:hi])) for lo, hi in itertools.pairwise(edges)]


def tokens(run):
    return [step.tokens for step in samebits.committed_steps(run)]


@pytest.fixture
def parent(tmp_path):
    samebits.train_reference(job_of(6, 2), tmp_path / "parent", until=2)
    return tmp_path / "parent"


@pytest.mark.slow
@pytest.mark.parametrize("batch", [1, 2, 4])
def test_an_epoch_that_spans_a_fork_has_each_row_once(parent, tmp_path, batch):
    job, run = job_of(2 + 8 // batch, batch), tmp_path / "fork"
    samebits.fork(parent, job, run)
    samebits.train(job, run, ranks=2, until=3)
    samebits.join(job, run, ranks=1)
    assert tokens(run) == counts(*range(4, ROWS + 1, batch))
    assert samebits.replay(run, 1, job=job, ranks=1).ok and samebits.verify(run).ok
    assert (b'"start"' in RunLog.open(run).spec()) == (batch != 2)


def test_the_place_survives_forks_of_forks(parent, tmp_path):
    for step, batch, edges in [(3, 4, (4, 8)), (5, 1, (8, 9, 10)), (6, 2, (10, 12))]:
        job, run = job_of(step, batch), tmp_path / str(step)
        changes = samebits.fork(parent, job, run)[1]
        assert {line.split(":")[0] for line in changes} == {"train.batch", "train.steps"}
        samebits.train_reference(job, parent := run)
        assert tokens(run) == counts(*edges)


def test_a_job_keeps_no_place_from_the_fork_that_it_trained(parent, tmp_path):
    job = job_of(3, 4)
    samebits.fork(parent, job, tmp_path / "fork")
    samebits.train_reference(job, tmp_path / "fork")
    for name, fresh in (("a", job), ("b", samebits.stored_job(tmp_path / "fork", job.data))):
        samebits.train_reference(fresh, tmp_path / name)
        assert tokens(tmp_path / name) == counts(0, 4, 8, 12)


def test_a_fork_onto_data_without_targets_is_refused(parent, tmp_path):
    with pytest.raises(samebits.Refused, match="no targets"):
        samebits.fork(parent, job_of(6, 2, np.zeros_like(MASK)), tmp_path / "fork")
