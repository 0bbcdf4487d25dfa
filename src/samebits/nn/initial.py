"""Initial weights. Each element depends only on the seed, its parameter's name and its index."""

import math

import numpy as np

from samebits.arithmetic import random
from samebits.nn.group import Array
from samebits.nn.nodes import Init, ParameterInfo


def normal(std: float) -> Init:
    return Init("normal", float(std))


def uniform(bound: float) -> Init:
    """Uniform from -bound to bound."""
    return Init("uniform", float(bound))


def initial_rows(info: ParameterInfo, seed: int, start: int, stop: int) -> Array:
    """Rows `start` to `stop` of the stored parameter. Padding is zero."""
    out = np.zeros((stop - start, *info.shape[1:]), np.float32)
    width, value = math.prod(info.shape[1:]), np.float32(info.init.value)
    real = out[: max(info.rows - start, 0)].reshape(-1)
    if info.init.kind == "constant" or not real.size:
        real[...] = value
    elif info.init.kind == "normal":
        np.multiply(random.normal(seed, info.name, 0, start * width, real.size), value, out=real)
    else:
        draws = random.uniform(seed, info.name, 0, start * width, real.size)
        np.multiply(draws * 2 - 1, value, out=real)
    return out
