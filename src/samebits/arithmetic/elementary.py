"""Elementary functions in float64, as fixed sequences of IEEE operations.

libm and NumPy change these functions' last bits between processors and releases. These don't.
Each takes a number or an array. docs/canonical-order/arithmetic.md says the same in words.
"""

from collections.abc import Sequence
from math import factorial
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

PI = float.fromhex("0x1.921fb54442d18p+1")

_LOG2_E = float.fromhex("0x1.71547652b82fep+0")
_LN2 = (float.fromhex("0x1.62e42feep-1"), float.fromhex("0x1.a39ef35793c76p-33"))
_HALF_PI = tuple(
    map(float.fromhex, ("0x1.921fb544p+0", "0x1.0b4611a6p-34", "0x1.3198a2e037073p-69"))
)
_EXP = [1 / factorial(k) for k in range(13, 0, -1)]
_LOG = [2 / k for k in range(21, 0, -2)]
_SIN = [(-1) ** k / factorial(2 * k + 1) for k in range(8, -1, -1)]
_COS = [(-1) ** k / factorial(2 * k) for k in range(8, -1, -1)]


def _horner(coefficients: Sequence[float], x: Any) -> Any:
    total = x * coefficients[0] + coefficients[1]
    for coefficient in coefficients[2:]:
        total *= x
        total += coefficient
    return total


def _exp_parts(x: Any) -> tuple[Any, Any]:
    """(p, n) with exp(x) = (1 + p) * 2^n."""
    n = np.rint(x * _LOG2_E)
    r = (x - n * _LN2[0]) - n * _LN2[1]
    return _horner(_EXP, r) * r, n.astype(np.int32)


@np.errstate(all="ignore")
def exp(x: ArrayLike) -> Any:
    """e^x, and 0 for x under -708."""
    x = np.asarray(x, np.float64)
    p, n = _exp_parts(np.clip(x, -708.0, 710.0))
    return np.where(x < -708.0, 0.0, np.ldexp(p + 1.0, n))[()]


@np.errstate(all="ignore")
def log(x: ArrayLike) -> Any:
    x = np.asarray(x, np.float64)
    m, n = np.frexp(x)
    low = m < 0.70703125
    m, n = m + m * low, n - low
    s = (m - 1.0) / (m + 1.0)
    y = n * _LN2[0] + (_horner(_LOG, s * s) * s + n * _LN2[1])
    special = np.where(x == 0, -np.inf, np.where(x > 0, np.inf, np.nan))
    return np.where((x > 0) & (x < np.inf), y, special)[()]


@np.errstate(all="ignore")
def sin_cos(x: ArrayLike) -> tuple[Any, Any]:
    """Both at once. Past 2^20 the error grows to x's own spacing; past 2^40 the result is NaN."""
    x = np.asarray(x, np.float64)
    x = np.where(np.abs(x) > float(1 << 40), np.nan, x)
    n = np.rint(x * (2 / PI))
    r = ((x - n * _HALF_PI[0]) - n * _HALF_PI[1]) - n * _HALF_PI[2]
    z = r * r
    s, c = _horner(_SIN, z) * r, _horner(_COS, z)
    quarter = n.astype(np.int64)
    odd, sign = (quarter & 1).astype(np.float64), 1.0 - (quarter & 2)
    even = 1.0 - odd
    return (s * even + c * odd) * sign, (c * even - s * odd) * sign


def sin(x: ArrayLike) -> Any:
    return sin_cos(x)[0]


def cos(x: ArrayLike) -> Any:
    return sin_cos(x)[1]


@np.errstate(all="ignore")
def tanh(x: ArrayLike) -> Any:
    x = np.asarray(x, np.float64)
    p, n = _exp_parts(np.minimum(np.abs(x), 20.0) * 2.0)
    e = np.ldexp(p, n) + (np.ldexp(1.0, n) - 1.0)
    return np.copysign(e / (e + 2.0), x)


@np.errstate(all="ignore")
def power(base: ArrayLike, exponent: ArrayLike) -> Any:
    """exp(exponent * log(base)), and 1 where the exponent is 0."""
    exponent = np.asarray(exponent, np.float64)
    return np.where(exponent == 0, 1.0, exp(exponent * log(base)))[()]
