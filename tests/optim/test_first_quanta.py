"""An outlier in step 1 leaves the next steps their gradients."""

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits.reference.trainer import Reference
from tests.training.test_shared_parameters import Looped


def job(batch, leaf, gradients, target=1e9):
    """The rate is so low that the step with the outlier leaves the weights where they were."""
    x = np.random.default_rng(0).normal(size=(640, 16))
    data, train = {"x": x, "y": np.sin(x[:, :1])}, samebits.Train(9, batch, gradients=gradients)
    sound = samebits.Job(Looped(1), data, train)
    data["y"][sound.spec.order(sound.data, sound.spec.rows(1))[leaf]] = target
    return samebits.Job(Looped(1), data, train, samebits.Optimizer(lr=1e-9))


@pytest.mark.parametrize("target", [1e4, 1e9])
@pytest.mark.parametrize(
    ("batch", "leaf"), [(1, 0), (2, 0), (2, 1), (8, 0), (8, 2), (8, 7), (64, 0)]
)
def test_an_outlier_in_step_1_leaves_the_next_steps_their_gradients(batch, leaf, target):
    rounded, exact = (Reference(job(batch, leaf, kind, target)) for kind in ("integer", "fp32"))
    norms = [(rounded.step().grad_norm, exact.step().grad_norm) for _ in range(6)]
    for found, wanted in norms[1:]:  # They are about 5, but one is 0.07.
        assert found == pytest.approx(wanted, rel=0.02, abs=0.01)


@pytest.mark.parametrize("train", [{"batch": 1}, {"batch": 4, "ramp": ((2, 1),)}], ids=str)
def test_ranks_measure_the_rows_after_a_lone_leaf_as_the_reference_does(train, tmp_path):
    x = np.random.default_rng(0).normal(size=(2, 16))  # The third leaf is of the next epoch.
    data = {"x": x, "y": np.array([[1e9], [1.0]])}
    lone = samebits.Job(Looped(1), data, samebits.Train(4, gradients="integer", **train))
    lone = lone.with_spec(replace(lone.spec, uncapped_sums=False))
    samebits.train(lone, tmp_path / "run", ranks=2, threads=1)
    assert samebits.replay(tmp_path / "run", job=lone, plain=True).ok
