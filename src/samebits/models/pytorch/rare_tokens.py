"""Finds the tokens that a language model's loss may treat otherwise, which few rows can't show."""

from typing import Any

import numpy as np
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from samebits.arithmetic.floats import Array

_COMPARISONS = ("eq", "ne", "lt", "le", "gt", "ge", "isin", "clamp", "clamp_min", "clamp_max")
_LOOK_UPS = ("index", "index_select", "gather", "take")
_MOST_LISTED = 16  # A larger tensor in a comparison is taken for the rows themselves.


class Suspects(TorchDispatchMode):  # type: ignore[misc]
    """Notes what a pass compares integers with, and the tables in which it looks them up."""

    def __init__(self) -> None:
        super().__init__()
        self._numbers: set[int] = set()
        self._tables: list[Array] = []

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        name = function.overloadpacket.__name__.rstrip("_")
        if name in ("nll_loss_forward", "nll_loss2d_forward"):
            _, _, weights, _, ignored = args
            self._note_table(weights)
            self._note_numbers(ignored)
        elif name in _LOOK_UPS:
            self._note_table(args[0])
        elif name in _COMPARISONS and _has_integers(args[0]):
            for operand in args:
                self._note_numbers(operand)
        return function(*args, **(kwargs or {}))

    def _note_table(self, table: Any) -> None:
        if table is not None and table.ndim == 1:
            self._tables.append(np.array(table.tolist()))

    def _note_numbers(self, operand: Any) -> None:
        if isinstance(operand, int):
            self._numbers.add(operand)
        elif _has_integers(operand) and operand.ndim < 2 and operand.numel() <= _MOST_LISTED:
            self._numbers.update(operand.reshape(-1).tolist())

    def among(self, is_target: Array) -> list[int]:
        """`is_target` has a flag for each token. A number may be a limit, so both sides count."""
        tokens = np.flatnonzero(is_target)
        found = set(tokens[:1])  # as `labels.bool()` hides token 0
        for number in self._numbers:
            if 0 <= number < len(is_target):
                at = int(np.searchsorted(tokens, number))
                found.update(tokens[max(at - 1, 0) : at + 2])
        for table in self._tables:
            if len(table) == len(is_target) and len(tokens):
                found.update(tokens[[table[tokens].argmin(), table[tokens].argmax()]])
        return sorted(map(int, found))


def _has_integers(x: Any) -> bool:
    return isinstance(x, torch.Tensor) and x.dtype in (torch.int32, torch.int64)
