"""A score can outweigh a mask that only lowers it."""

import pytest

from samebits.job.resuming import by_the_first_rules
from tests.interop.pytorch.modules import torch
from tests.interop.pytorch.peers import agrees, job_of


class Attention(torch.nn.Linear):
    def __init__(self, penalty):
        torch.manual_seed(0)
        super().__init__(8, 8)
        self.penalty = penalty

    def forward(self, x):
        keys, mask = x[:, None], torch.full((3, 3), self.penalty).triu(1)
        return ((keys @ keys.mT + mask).softmax(-1) @ super().forward(keys.tanh())).square().mean()


@pytest.mark.parametrize("penalty", [-1e4, -1e9])
def test_a_spike_in_the_data_shows_through(penalty):
    module, x = Attention(penalty), torch.rand(4, 3, 8)
    x[:, 2] *= -10 * penalty
    agrees(module, {"x": x})


def test_a_run_with_the_first_rules_keeps_the_kernel():
    _, job = job_of(Attention(-1e4), {"x": torch.rand(4, 3, 8)})
    assert "attention" not in {node.op for node in job.graph.nodes}
    assert "attention" in {node.op for node in by_the_first_rules(job).graph.nodes}


class OnTokens(torch.nn.Embedding):
    def forward(self, ids):
        return self.attention(super().forward(ids))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It needs the kernel to generate.")
def test_and_so_does_a_huge_embedding():
    module = OnTokens.from_pretrained(torch.tensor([[0.1], [0.5], [1e5]]).repeat(1, 8))
    module.attention = Attention(-1e4)
    agrees(module, {"ids": torch.arange(3).repeat(4, 1)})
