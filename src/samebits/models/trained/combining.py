"""Weights that are computed from a run's: adapters merged, and checkpoints averaged."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from samebits.arithmetic import kernels
from samebits.models import lora
from samebits.models.trained.model import Trained, WeightReader
from samebits.optim.optimizer import Floats


def combined(checkpoints: Sequence[Trained]) -> Trained:
    """The last of these, with the mean of all their weights, each merged with its adapters."""
    parts = [_Merged(each) if each.lora else each.weights for each in checkpoints]
    weights = _Mean(parts) if len(parts) > 1 else parts[0]
    return dataclasses.replace(checkpoints[-1], weights=weights)


def frozen_part(trained: Trained) -> Trained:
    """The model with zeros for all that trains, which an adapter has to supply."""
    return dataclasses.replace(trained, weights=_Frozen(trained))


def read_factors(trained: Trained, weight: str) -> tuple[Floats, Floats]:
    """An adapter's A as [rank, inputs], and its B as [outputs, rank]."""
    rows = trained.rows
    down, up = (trained.weights.read(name, 0, rows[name]) for name in lora.factors(weight))
    return down.T if weight in trained.by_inputs else down, up


@dataclass(frozen=True)
class _Merged:
    """`W + B @ (A * scale)` in float32, where the product is one chain over the rank."""

    trained: Trained

    @cached_property
    def _adapted(self) -> set[str]:
        return set(lora.adapted(self.trained.graph))

    def read(self, name: str, start: int, stop: int) -> Floats:
        rows, config = self.trained.weights.read(name, start, stop), self.trained.lora
        if config is None or name not in self._adapted:
            return rows
        down, up = read_factors(self.trained, name)
        down = down * np.float32(config.alpha / config.rank)
        left, right = (down.T, up.T) if name in self.trained.by_inputs else (up, down)
        # A layer is one pair of factors. Experts have a pair each, one after another.
        rights = np.split(np.ascontiguousarray(right), len(right) // config.rank)
        each, product = len(left) // len(rights), np.empty(rows.shape, np.float32)
        for expert in range(start // each, -(-stop // each)):
            first, end = max(start, expert * each), min(stop, (expert + 1) * each)
            own = np.ascontiguousarray(left[first:end])
            kernels.matmul(product[first - start : end - start], own, rights[expert])
        return rows + product


@dataclass(frozen=True)
class _Frozen:
    trained: Trained

    def read(self, name: str, start: int, stop: int) -> Floats:
        rows = self.trained.weights.read(name, start, stop)
        trains = any(x.name == name and x.trainable for x in self.trained.graph.parameters)
        return np.zeros_like(rows) if trains else rows


@dataclass(frozen=True)
class _Mean:
    """Added in float64 from the first to the last, divided by their number, and rounded once."""

    parts: Sequence[WeightReader]

    def read(self, name: str, start: int, stop: int) -> Floats:
        total = self.parts[0].read(name, start, stop).astype(np.float64)
        for part in self.parts[1:]:
            total += part.read(name, start, stop)
        return (total / len(self.parts)).astype(np.float32)
