"""PyTorch's switch for gradients, which a model written for it may use while it is traced."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext


def gradients_on() -> bool:
    """False under `torch.no_grad()` and its like. Only the user's code ever imports PyTorch."""
    torch = sys.modules.get("torch")
    return torch is None or bool(torch.is_grad_enabled())


@contextmanager
def as_in_training() -> Iterator[None]:
    """Turns PyTorch's gradients on, so that only what the model itself turns off is detached."""
    with nullcontext() if gradients_on() else sys.modules["torch"].enable_grad():
        yield
