"""A softmax, a router and a binary cross-entropy are right on very small probabilities."""

import numpy as np
import pytest

from samebits import nn
from tests.nn import harness
from tests.reference import plain


class Surprise(nn.Module):
    def __init__(self):
        self.shift = nn.Parameter(2)

    def forward(self, batch):
        return -(batch["z"] + self.shift).softmax(-1)[:, 0].log().mean()


@pytest.mark.parametrize("gap", [30, 45, 80])
def test_the_logarithm_of_a_small_probability_has_its_value_and_its_gradient(gap):
    batch, weights = {"z": np.float32([[-gap, 0]])}, {"shift": np.zeros(2, np.float32)}
    graph = harness.trace(Surprise(), batch)
    found = harness.run(graph, weights, batch)
    np.testing.assert_allclose([found.loss, *found.gradients["shift"]], [gap, -1, 1], rtol=1e-5)
    assert found.bits() == plain.run(graph, weights, batch).bits()


class FirstWeight(nn.Module):
    def __init__(self):
        self.router = nn.Router(1, 3, 2, bias_rate=0.01)

    def forward(self, batch):
        return self.router(batch["x"]).weights[:, 0].mean()


@pytest.mark.parametrize("lead", [5, 50, 86, 500])
def test_a_bias_can_move_tokens_off_an_expert_with_any_lead(lead):
    batch = {"x": np.ones((1, 1), np.float32)}
    weights = {"router.scores.weight": np.float32([[lead], [1], [0]])}
    weights["router.bias"] = np.float32([[-2, 0.1, 0]])
    found = harness.run(harness.trace(FirstWeight(), batch), weights, batch)
    first = 1 / (1 + np.exp(-1))
    slope = first * (1 - first)
    assert found.loss == pytest.approx(first, rel=1e-5)
    gradient = found.gradients["router.scores.weight"][:, 0]
    np.testing.assert_allclose(gradient, [0, slope, -slope], atol=1e-6)


class Binary(Surprise):
    def forward(self, batch):
        return nn.binary_cross_entropy_with_logits(batch["z"] + self.shift, batch["target"])


@pytest.mark.parametrize("size", [2, 15, 20, 60])
def test_a_sure_answer_of_either_kind_keeps_its_small_loss_and_gradient(size):
    batch = {"z": np.float32([[-size, size]]), "target": np.float32([[0, 1]])}
    found = harness.run(harness.trace(Binary(), batch), {"shift": np.zeros(2, np.float32)}, batch)
    doubt = 1 / (1 + np.exp(size))
    wanted = [-2 * np.log1p(-doubt), doubt, -doubt]
    np.testing.assert_allclose([found.loss, *found.gradients["shift"]], wanted, rtol=1e-5)
