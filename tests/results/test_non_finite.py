from functools import partial

import numpy as np
import pytest

import samebits
from samebits import nn


class Line(nn.Module):
    def __init__(self, scale=1.0):
        self.line, self.scale = nn.Linear(4, 1), scale

    def forward(self, batch):
        return nn.mse_loss(self.line(batch["x"]) * self.scale, batch["y"])


def data():
    return {"x": np.random.default_rng(0).normal(size=(32, 4)), "y": np.zeros((32, 1))}


@pytest.mark.parametrize("train", [partial(samebits.train, ranks=2), samebits.train_reference])
@pytest.mark.parametrize(("field", "value"), [("x", np.nan), ("y", -np.inf)])
def test_the_row_that_is_not_finite_is_named(tmp_path, train, field, value):
    arrays = data()
    arrays[field][17, -1] = value
    with pytest.raises(samebits.NonFinite, match=f"Row 17 of its data holds {value} in '{field}'"):
        train(samebits.Job(Line(), arrays, samebits.Train(8, 4)), tmp_path)


def test_the_first_step_blames_no_learning_rate_and_names_no_checkpoint(tmp_path):
    with pytest.raises(samebits.NonFinite, match="check the model") as raised:
        samebits.train_reference(samebits.Job(Line(1e30), data(), samebits.Train(8, 4)), tmp_path)
    assert "optimizer.lr" not in str(raised.value) and "checkpoint" not in str(raised.value)
