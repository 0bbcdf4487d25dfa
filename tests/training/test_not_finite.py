from unittest.mock import patch

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.arithmetic import kernels
from samebits.training.totals import TRIAL
from tests.training.harness import layout_of, on_workers


class Two(nn.Module):
    """The layers' gradients are apart, so that only one needn't be finite."""

    def __init__(self):
        self.first, self.second = nn.Linear(4, 1), nn.Linear(4, 1)

    def forward(self, batch):
        return nn.mse_loss(nn.cat([self.first(batch["a"]), self.second(batch["b"])], 1), batch["y"])


def rows():
    rng = np.random.default_rng(0)
    return {name: rng.normal(size=(16, size)) for name, size in {"a": 4, "b": 4, "y": 2}.items()}


@pytest.mark.parametrize("delay", [0, 1])
def test_integer_sums_log_the_references_norms_in_a_step_that_isnt_finite(tmp_path, delay):
    data = rows()
    data["b"][5] = np.nan
    model = Two()
    model.first = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 1))  # Muon needs a hidden matrix.
    train = samebits.Train(steps=4, batch=4, gradients="integer", non_finite="skip", delay=delay)
    job = samebits.Job(model, data, train, samebits.Optimizer(kind="muon"))
    one, two, settings = tmp_path / "one", tmp_path / "two", {"eval.norms_every": 1}
    samebits.train_reference(job, one, overrides=settings)
    samebits.train(job, two, ranks=2, overrides=settings)
    wanted, found = ([x.metrics for x in samebits.committed_steps(run)] for run in (one, two))
    assert found == wanted
    (skipped,) = [each for each in found if each["grad_norm/second"] is None]
    assert skipped["grad_norm/first.0"] is not None


@pytest.mark.slow
def test_in_a_trial_the_ranks_go_on_past_a_step_that_isnt_finite():
    def skipped_steps(flags):
        def run(worker):
            worker.state.initialize()
            return sum(worker.step(step, lambda: flags).record.skipped for step in range(1, 5))

        return on_workers(job, layout_of([1, 1]), run)

    data = rows()
    data["b"][5] = np.nan
    job = samebits.Job(Two(), data, samebits.Train(steps=4, batch=4))
    assert skipped_steps(TRIAL) == [1, 1]
    with pytest.raises(samebits.NonFinite):
        skipped_steps(0)


def test_a_step_that_is_not_finite_tests_the_kernels_again():
    def run(worker):
        worker.state.initialize()
        with patch.object(kernels, "adamw", lambda weight, *_, **__: weight.fill(np.nan)):
            worker.step(1)
            worker.step(2)

    job = samebits.Job(Two(), rows(), samebits.Train(steps=4, batch=4, non_finite="skip"))
    with pytest.raises(samebits.Diverged, match="self-test got wrong bits in optimizers"):
        on_workers(job, layout_of([1]), run)
