"""Chooses the next token. Weights are integers, so no sum depends on an order or a CPU."""

from typing import Annotated

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from samebits.arithmetic import kernels, random
from samebits.config import NonNegative, Section, Seed, Whole
from samebits.errors import NonFinite

_UNIT = np.float32(1 << 32)  # the weight of the likeliest token
_GROUP = 512  # tokens. Their total takes less time than their running sum.


class Sampling(Section, frozen=True):
    """A temperature of 0 takes the likeliest token. A `top_k` of 0 and a `top_p` of 1 keep all."""

    temperature: NonNegative = 0.0
    top_k: Whole = 0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    seed: Seed = 0
    repetition_penalty: Annotated[float, Meta(gt=0, le=1e6)] = 1.0


def penalized(
    logits: NDArray[np.float32], earlier: list[int], penalty: float
) -> NDArray[np.float32]:
    """The logits, with those of the `earlier` tokens lowered by a factor."""
    if penalty == 1:
        return logits
    logits, own, factor = logits.copy(), logits[earlier], np.float32(penalty)
    logits[earlier] = np.where(own < 0, own * factor, own / factor)
    return logits


def choose(logits: NDArray[np.float32], sampling: Sampling, stream: str, position: int) -> int:
    """The token for these logits, drawn with the random number at `position` of `stream`."""
    best = int(logits.argmax())
    if not np.isfinite(logits[best]):
        raise NonFinite(f"The model's logits for new token {position + 1} are not finite.")
    if np.float32(sampling.temperature) == 0:
        return best
    with np.errstate(over="ignore"):
        scaled = logits - logits[best]
        scaled /= np.float32(sampling.temperature)
    np.maximum(scaled, -80, out=scaled)
    kernels.activation(scaled, scaled, "exp")
    scaled *= _UNIT
    weights = scaled.astype(np.int64)
    # Tokens that tie with the last one kept are kept too, so no rule for ties is needed.
    if 0 < sampling.top_k < len(weights):
        weights *= logits >= np.partition(logits, -sampling.top_k)[-sampling.top_k]
    if sampling.top_p < 1:
        weights *= weights >= _least_in_nucleus(weights, sampling.top_p)
    low, high = random.words(sampling.seed, stream, position, 0, 2).tolist()
    return _drawn(weights, high << 32 | low)


def _least_in_nucleus(weights: NDArray[np.int64], top_p: float) -> int:
    """The weight at which the running sum, from the largest down, reaches `top_p` of all."""
    total = int(weights.sum())
    # Smaller weights add up to at most half of what is left out, so they needn't be sorted.
    small = int((1 - top_p) * total / len(weights) / 2)
    falling = np.sort(weights[weights > small])[::-1]
    return int(falling[np.searchsorted(falling.cumsum(), top_p * total)])


def _drawn(weights: NDArray[np.int64], draw: int) -> int:
    """The first token at which the running sum exceeds `draw` / 2^64 of all weights."""
    bounds = np.add.reduceat(weights, np.arange(0, len(weights), _GROUP)).cumsum()
    point = draw * int(bounds[-1]) >> 64
    group = int(bounds.searchsorted(point, "right"))
    if group:
        point -= int(bounds[group - 1])
    first = group * _GROUP
    return first + int(weights[first : first + _GROUP].cumsum().searchsorted(point, "right"))
