import numpy as np
import pytest

import samebits
from samebits import nn


class Classes(nn.Module):
    def __init__(self):
        self.hidden, self.head = nn.Linear(4, 4), nn.Linear(4, 3)

    def forward(self, batch):
        return nn.cross_entropy(self.head(self.hidden(batch["x"])), batch["y"])


def with_a_banned_class(kind, groups=(), **train):
    weights = {
        "hidden.weight": np.eye(4),
        "hidden.bias": np.zeros(4),
        "head.weight": np.eye(3, 4),
        "head.bias": np.array([0, 0, -np.inf]),
    }
    data, optimizer = (
        {"x": np.arange(64).reshape(16, 4) / 64, "y": np.arange(16) % 2},
        samebits.Optimizer(kind=kind, groups=groups),
    )
    return samebits.Job(Classes(), data, samebits.Train(3, 4, **train), optimizer, weights=weights)


@pytest.mark.parametrize(
    ("kind", "train"), [("sgd", {}), ("muon", {"gradients": "integer", "delay": 1})]
)
def test_an_update_that_would_make_nan_of_an_infinite_bias_is_refused(tmp_path, kind, train):
    with pytest.raises(samebits.Refused, match=r"head\.bias starts with an infinite value"):
        samebits.train_reference(with_a_banned_class(kind, **train), tmp_path)
    assert not (tmp_path / "log").exists()


@pytest.mark.parametrize("decay", [2.0, 3.0])
def test_so_is_a_decay_that_takes_all_of_a_weight_in_a_step(tmp_path, decay):
    groups = [{"match": "head.bias", "lr": 0.5, "weight_decay": decay}]
    with pytest.raises(samebits.Refused, match=r"lr \* weight_decay of 1 or more"):
        samebits.train_reference(with_a_banned_class("adamw", groups), tmp_path)


def test_adamw_keeps_an_infinite_bias(tmp_path):
    samebits.train_reference(with_a_banned_class("adamw"), tmp_path)
    assert samebits.state_dict(tmp_path)["head.bias"][2] == -np.inf
