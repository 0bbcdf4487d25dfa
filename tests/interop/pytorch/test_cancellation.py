"""Imported functions keep their digits where their plain formulas would cancel."""

import pytest

from tests.interop.pytorch.modules import torch
from tests.interop.pytorch.peers import agrees

FUNCTIONS = {
    "elu": lambda y: torch.nn.functional.elu(y * 1e-8) * 1e8,
    "elu around its seam": lambda y: torch.nn.functional.elu(y * 0.05),
    "lerp by a number": lambda y: torch.lerp(y.detach() * 1e9, y, 1.0),
    "lerp by a tensor": lambda y: torch.lerp(y.detach() * 1e9, y, (y == y).float()),
}


@pytest.mark.parametrize("name", FUNCTIONS)
def test_a_function_agrees_with_pytorch(name):
    class Applied(torch.nn.Linear):
        def forward(self, x):
            return FUNCTIONS[name](super().forward(x)).square().mean()

    torch.manual_seed(0)
    agrees(Applied(8, 8), {"x": torch.randn(4, 8)})
