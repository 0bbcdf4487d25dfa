"""ATen's operations on each element alone, in terms of nn. A call's arguments are tensors."""

import math
import operator
from collections.abc import Callable, Mapping
from typing import Any

from samebits import nn
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import Call
from samebits.nn import tape
from samebits.nn.functional import logistic_losses
from samebits.nn.tensor import as_tensor

Rule = Callable[[Call], Any]


def _cast(c: Call) -> Any:
    x = c[0]
    require(c.dtype != "int32" or x.dtype != "float32", "Floats can't become integers here.")
    if c.dtype == "int32":
        return nn.where(x, 1, 0) if x.dtype == "bool" else x
    return x.float() if c.dtype == "float32" else x.bool()


def _second(c: Call) -> Any:
    return c[1] if c["alpha"] in (None, 1) else c[1] * c["alpha"]


def _logical(function: Callable[..., Any]) -> Rule:
    def apply(c: Call) -> Any:
        require(c.dtype == "bool", "Bitwise operations on integers are not supported.")
        return function(*(as_tensor(c[name]).bool() for name in c.args))

    return apply


def _pair(function: Callable[[Any, Any], Any]) -> Rule:
    return lambda c: function(c[0], c[1])


def _single(function: Callable[[Any], Any]) -> Rule:
    return lambda c: function(c[0])


def _elu(c: Call) -> Any:
    x = c[0].clamp(None, 0) * c["input_scale"]
    below = x.exp() - 1
    if tape.current().rules > 1:  # Near 0, that difference cancels.
        near = x.clamp(-0.02)
        below = nn.where(x > -0.02, near * (1 + near * (1 / 2 + near * (1 / 6 + near / 24))), below)
    return nn.where(c[0] > 0, c[0], below * c["alpha"]) * c["scale"]


def _lerp(c: Call) -> Any:
    """From the nearer end, so that a weight of 1 gives just that."""
    start, end, weight = c[0], c[1], c[2]
    from_start = start + weight * (end - start)
    if tape.current().rules == 1:
        return from_start
    return nn.where(weight < 0.5, from_start, end - (1 - weight) * (end - start))


def _hardtanh(x: nn.Tensor, low: float, high: float) -> nn.Tensor:
    """`clamp`, but with no gradient at the bounds."""
    return nn.where(x <= low, float(low), nn.where(x >= high, float(high), x))


def _hardsigmoid(x: nn.Tensor) -> nn.Tensor:
    return (_hardtanh(x, -3.0, 3.0) + 3.0) / 6.0


def _softplus(c: Call) -> Any:
    smooth = nn.softplus(c[0] * c["beta"]) / c["beta"]
    if c["threshold"] >= 20:  # From there on it rounds to its argument anyway.
        return smooth
    return nn.where(c[0] * c["beta"] > c["threshold"], c[0], smooth)


def _xlogy(c: Call) -> Any:
    x, y = as_tensor(c[0]).float(), as_tensor(c[1]).float()
    return x * nn.where((x == 0) & ((y <= 0) | (y == math.inf)), 1.0, y).log()


def _xlog1py(c: Call) -> Any:
    x, y = as_tensor(c[0]).float(), as_tensor(c[1]).float()
    return x * nn.where((x == 0) & ((y <= -1) | (y == math.inf)), 0.0, y).log1p()


def _sinc(c: Call) -> Any:
    angle = nn.where(c[0] == 0, 1.0, c[0] * math.pi)
    return nn.where(c[0] == 0, 1.0, angle.sin() / angle)


def _huber(c: Call, delta: float) -> Any:
    error = (c[0] - c[1]).abs()
    return nn.where(error < delta, 0.5 * error * error, delta * (error - 0.5 * delta))


def _binary_cross_entropy(c: Call) -> Any:
    """PyTorch bounds the logarithms, and apart from that the divisor in the gradient."""
    p, target = c[0].detach(), c[1]
    values = (target - 1.0) * (-p).log1p().clamp(-100.0) - target * p.log().clamp(-100.0)
    slope = (p - target.detach()) / ((1.0 - p) * p).clamp(1e-12)
    values = values + slope * (c[0] - p)
    return values if c["weight"] is None else values * c["weight"]


def _binary_cross_entropy_with_logits(c: Call) -> Any:
    gain = 1.0 if c["pos_weight"] is None else (c["pos_weight"] - 1.0) * c[1] + 1.0
    values = logistic_losses(c[0], c[1], gain)
    return values if c["weight"] is None else values * c["weight"]


_METHODS = "exp log log1p sqrt rsqrt sin cos tanh sigmoid relu abs square detach"
# PyTorch's definitions of these in other operations have another gradient at some points.
_REDEFINED: Mapping[str, Rule] = {
    "xlogy": _xlogy,
    "special_xlog1py": _xlog1py,
    "sinc": _sinc,
    "hardsigmoid": lambda c: _hardsigmoid(c[0]),
    "hardswish": lambda c: c[0] * _hardsigmoid(c[0]),
}
ELEMENTWISE: Mapping[str, Rule] = {
    **_REDEFINED,
    **{name: _single(getattr(nn.Tensor, name)) for name in _METHODS.split()},
    **{
        name: _pair(getattr(operator, name))
        for name in ["mul", "pow", "eq", "ne", "lt", "le", "gt", "ge"]
    },
    "cast": _cast,
    "add": lambda c: c[0] + _second(c),
    "sub": lambda c: c[0] - _second(c),
    "rsub": lambda c: c[1] - (c[0] if c["alpha"] == 1 else c[0] * c["alpha"]),
    "div": _pair(operator.truediv),
    "neg": _single(operator.neg),
    "reciprocal": lambda c: 1 / c[0],
    "and": _logical(operator.and_),
    "or": _logical(operator.or_),
    "not": _logical(operator.invert),
    "where": lambda c: nn.where(c[0], c[1], c[2]),
    "masked_fill": lambda c: c[0].masked_fill(c[1], c[2]),
    "maximum": _pair(nn.maximum),
    "minimum": _pair(nn.minimum),
    "clamp": lambda c: c[0].clamp(c["min"], c["max"]),
    "clamp_min": lambda c: c[0].clamp(c[1]),
    "clamp_max": lambda c: c[0].clamp(None, c[1]),
    "hardtanh": lambda c: _hardtanh(c[0], c[1], c[2]),
    "relu6": lambda c: _hardtanh(c[0], 0.0, 6.0),
    "lerp": _lerp,
    "addcmul": lambda c: c[0] + c["value"] * c[1] * c[2],
    "isnan": lambda c: c[0] != c[0],
    "isinf": lambda c: c[0].abs() == math.inf,
    "sign": lambda c: nn.where(c[0] > 0, 1, nn.where(c[0] < 0, -1, 0)),
    "gelu": lambda c: nn.gelu(c[0], c["approximate"]),
    "silu": _single(nn.silu),
    "swiglu": _pair(nn.swiglu),
    "mish": lambda c: c[0] * nn.softplus(c[0]).tanh(),
    "softplus": _softplus,
    "log_sigmoid": _single(nn.logsigmoid),
    "leaky_relu": lambda c: nn.where(c[0] > 0, c[0], c[0] * c[1]),
    "elu": _elu,
}
# The value for each element, before the reduction.
LOSSES: Mapping[str, Rule] = {
    "mse_loss": lambda c: (c[0] - c[1]).square(),
    "l1_loss": lambda c: (c[0] - c[1]).abs(),
    "huber_loss": lambda c: _huber(c, c["delta"]),
    "smooth_l1_loss": lambda c: (
        _huber(c, c["beta"]) / c["beta"] if c["beta"] else (c[0] - c[1]).abs()
    ),
    "binary_cross_entropy_with_logits": _binary_cross_entropy_with_logits,
    "binary_cross_entropy": _binary_cross_entropy,
}
