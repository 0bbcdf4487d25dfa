"""Imports that are known to train otherwise than PyTorch."""

import numpy as np
import pytest

import samebits
from tests.models.pytorch.modules import torch
from tests.models.pytorch.peers import agrees
from tests.models.pytorch.published import trained

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


class Penalized(torch.nn.Linear):
    def forward(self, x, known):
        errors = super().forward(x)[:, 0].square()
        return (errors * known).sum() / known.sum().clamp(min=1) + self.weight.square().sum()


def test_a_penalty_counts_in_a_batch_without_a_label(tmp_path):
    data = {"x": np.eye(8, 3), "known": np.arange(8) == 0}
    trained(tmp_path, *samebits.from_torch(Penalized(3, 1)), data=data, steps=2)
    assert all(step.loss for step in samebits.committed_steps(tmp_path))


class Attention(torch.nn.Linear):
    def forward(self, x):
        keys, mask = x[:, None], torch.full((3, 3), -1e4).triu(1)
        return ((keys @ keys.mT + mask).softmax(-1) @ super().forward(keys)).square().mean()


def test_a_score_can_outweigh_a_finite_mask():
    torch.manual_seed(0)
    x = torch.rand(4, 3, 8)
    x[:, 2] *= 1e5
    agrees(Attention(8, 8), {"x": x})
