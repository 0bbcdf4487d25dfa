"""Weights that a run starts from."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from samebits import nn
from samebits.config import Table
from samebits.data import Memo
from samebits.graph.nodes import ParameterInfo


class Weights(Protocol):
    """Values for some or all of a model's parameters. The rest start from their initializers."""

    origin: Table  # the [model] table that finds them again

    def seal(self, memo: Memo | None = None) -> str:
        """Fixes the content and returns its fingerprint, as for a dataset."""

    def meant_for(self, model: nn.Module) -> "Weights":
        """The same weights, less those whose layers `model` has replaced."""

    @property
    def unused(self) -> list[str]:
        """The published tensors that no parameter takes, once they are fitted."""

    def fitted(self, parameters: Sequence[ParameterInfo]) -> "Weights":
        """The same weights under a traced model's names for them. Refused if they don't fit it."""

    def __contains__(self, name: str) -> bool: ...

    def lacks(self, name: str) -> bool:
        """Whether a parameter has values that the base model hasn't, such as new tokens' rows."""

    def read(self, name: str, start: int, stop: int) -> NDArray[np.float32]:
        """Rows of a parameter as it is stored: split axis first, and no padding."""


def starting_rows(
    weights: Weights | None, seed: int, info: ParameterInfo, start: int, stop: int
) -> NDArray[np.float32]:
    """Rows of a stored parameter before the first step. Padding is zero."""
    if weights is None or info.name not in weights:
        return nn.initial_rows(info, seed, start, stop)
    rows = np.zeros((stop - start, *info.shape[1:]), np.float32)
    if start < (real := min(stop, info.rows)):
        rows[: real - start] = weights.read(info.name, start, real)
    return rows
