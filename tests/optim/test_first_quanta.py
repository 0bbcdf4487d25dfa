import numpy as np
import pytest

import samebits
from samebits.reference.trainer import Reference
from tests.training.test_shared_parameters import Looped


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="quanta fall only to a quarter a step"
)
def test_an_outlier_in_step_1_leaves_the_next_steps_their_gradients():
    x = np.random.default_rng(0).normal(size=(640, 16))
    data, train = {"x": x, "y": np.sin(x[:, :1])}, samebits.Train(9, 8, gradients="integer")
    sound = samebits.Job(Looped(1), data, train)
    data["y"][sound.spec.order(sound.data, sound.spec.rows(1))[0]] = 1e9
    reference = Reference(samebits.Job(Looped(1), data, train))
    assert all(reference.step().grad_norm for _ in range(5))
