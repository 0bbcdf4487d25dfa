"""Attention's two passes in integers, in plain NumPy, for one head of one sequence.

A **band** is 128 consecutive tokens. docs/canonical-order/int8-attention.md explains each step.
"""

from typing import NamedTuple

import numpy as np

from samebits.arithmetic import int8
from samebits.arithmetic.floats import F32, Array, chain, fma, largest, to_bf16, widened

BAND = int8.BLOCK
_ZERO, _TINY = F32(0), F32(2.0**-64)


class Gradients(NamedTuple):
    dq: Array
    dk: Array
    dv: Array
    dsinks: Array


def rough_exp2(x: Array) -> Array:
    """2^x to within 0.2%, for x up to 0. It is 0 under -32."""
    shifted = x + F32(12583039.0)
    r = x - (shifted - F32(12583039.0))
    near = fma(fma(r, 0.24, 0.703), r, 1.0)
    return np.where(x < -32, _ZERO, near * (shifted.view(np.uint32) << 23).view(F32))


def _high_half(x: Array, added: int = 0) -> Array:
    return np.asarray((x.view(np.uint32) + added) & 0xFFFF0000).view(F32)


def _sum(x: Array, y: Array | None = None) -> Array:
    """The chain along each row of `x`, times that row of `y`."""
    return chain(x[:, None], (np.ones_like(x) if y is None else y)[..., None])[:, 0]


def _centred(x: Array, visible: Array) -> tuple[Array, Array]:
    """A band's keys or values less their mean, and that mean. Hidden ones count as zeros."""
    x = np.where(visible[:, None], x, _ZERO)
    centre = _sum(x.T).T * (1 / F32(max(visible.sum(), 1)))
    return np.where(visible[:, None], widened(to_bf16(x - centre)), _ZERO), centre


def _over_features(x: Array, rest: Array, centre: Array) -> Array:
    return int8.chain(x, rest.T, chain(x, centre.T))


def _over_tokens(a: Array, b: Array) -> Array:
    """An int8 product that sums over tokens, with no rotation.

    A rotation would give a key some of the gradient of queries that don't see it.
    """
    return int8.chain(a, b, np.asarray(_ZERO), rotates=False)


def band_words(key_size: int, value_size: int) -> int:
    """Floats that hold one head's band of the forward pass, on any instruction set."""
    keys, values = (-(-size // 32) * 32 for size in (key_size, value_size))
    token = keys // 2 + 2 * -(-keys // BAND)
    return BAND * (token + 1) + values * (BAND // 2 + 3) + keys


def _rounded_centre(x: Array) -> tuple[Array, Array]:
    """A band's keys or values less their mean, and that mean, both in bfloat16."""
    centre = widened(to_bf16(_sum(x.T).T * F32(1 / BAND)))
    return widened(to_bf16(x - centre)), centre


def _add_quantized(sums: Array, e: Array, rest: Array, centre: Array) -> Array:
    """`sums + e @ (centre + rest)`, where each value of `rest` has a scale of its own."""
    sizes = np.abs(rest).max(1)
    units = rest * (1 / np.maximum(sizes, _TINY))[:, None]
    p, p_scale = int8.quantized(e * sizes, rotates=False)
    dots = p[:, : len(rest)] @ np.rint(units.astype(np.float64) * 127)
    return fma(dots, p_scale * F32(0.007874016), fma(_sum(e), centre, sums))


def _in_a_document(
    q: Array, k: Array, v: Array, scale: float, seen: Array, kept: Array, sinks: Array
) -> Array:
    """`forward` for queries whose document begins with the first of these keys."""
    log2_scale = F32(scale) * F32(1.442695)
    top, sums = largest(sinks), np.zeros((len(q), v.shape[1]), F32)
    total = rough_exp2((sinks - top) * log2_scale)
    for at in range(0, len(k), BAND):
        band, values = slice(at, at + BAND), _rounded_centre(v[at : at + BAND])
        in_sight = seen[:, at : at + BAND + 1].sum(1) > BAND
        whole = np.asarray(in_sight & np.isfinite(values[0]).all())
        is_finite = np.asarray(np.isfinite(v[band]).all(1, keepdims=True))
        scores = np.where(is_finite.T, chain(q, k[band].T), F32(np.nan))
        if whole.any():
            scores[whole] = _over_features(q[whole], *_rounded_centre(k[band]))
        scores = np.where(seen[:, band], scores, F32(-np.inf))
        old, top = top, largest(np.hstack([top, scores]))
        factor, e = (rough_exp2((x - top) * log2_scale) for x in (old, scores))
        total = total * factor + _sum(e)
        e, before = e * kept[:, band], sums * factor
        sums = chain(e, np.where(is_finite, v[band], _ZERO), before)
        if whole.any():
            sums[whole] = _add_quantized(before[whole], e[whole], *values)
    return np.where(seen.any(1, keepdims=True), sums * (1 / total) + _ZERO, _ZERO)


def forward(
    q: Array,
    k: Array,
    v: Array,
    scale: float,
    seen: Array,
    origins: Array,
    kept: Array,
    sinks: Array,
) -> Array:
    """As for `backward`. `origins` has the key at which each query's document begins."""
    out = np.empty((len(q), v.shape[1]), F32)
    for origin in np.unique(origins):
        own = origins == origin
        keys = slice(origin, np.flatnonzero(seen[own].any(0)).max(initial=-1) + 1)
        masks = seen[own, keys], kept[own, keys]
        out[own] = _in_a_document(q[own], k[keys], v[keys], scale, *masks, sinks[own])
    return out


def backward(
    dout: Array,
    q: Array,
    k: Array,
    v: Array,
    scale: float,
    seen: Array,
    visible: Array,
    kept: Array,
    sinks: Array,
) -> Gradients:
    """The first four are [tokens, features], and hold bfloat16's values.

    `seen` and dropout's factors `kept` are [queries, keys]. `sinks` is [queries, 1], and is minus
    infinity where there are none.
    """
    bands = [slice(at, at + BAND) for at in range(0, len(k), BAND)]
    keys, values = ([_centred(x[band], visible[band]) for band in bands] for x in (k, v))
    log2_scale = F32(scale) * F32(1.442695)

    tops, es, dps = [], [], []
    for band, key, value in zip(bands, keys, values, strict=True):
        scores = np.where(seen[:, band], _over_features(q, *key), F32(-np.inf))
        dp = np.where(seen[:, band], _over_features(dout, *value), _ZERO) * kept[:, band]
        tops.append(largest(scores))
        es.append(_high_half(rough_exp2((scores - tops[-1]) * log2_scale)))
        dps.append(_high_half(dp, 0x8000))

    top = largest(np.hstack([*tops, sinks]))
    weights, sunk = (rough_exp2((x - top) * log2_scale) for x in (np.hstack(tops), sinks))
    total = _sum(weights, np.hstack(list(map(_sum, es)))) + sunk
    inverse = np.where(seen.any(1, keepdims=True), 1 / total, _ZERO)
    mean = _sum(weights, np.hstack(list(map(_sum, es, dps)))) * inverse
    p = np.hstack(es) * (weights * inverse).repeat(BAND, 1)[:, : len(k)]
    ds = p * (np.hstack(dps) - mean)

    rests, centres = (np.vstack(each) for each in zip(*keys, strict=True))
    ds_sums = np.hstack([_sum(ds[:, band]) for band in bands])
    dq = chain(ds_sums, centres, _over_tokens(ds, rests)) * F32(scale) + _ZERO
    dk = _over_tokens(ds.T, q) * F32(scale) + _ZERO
    size = np.abs(dout).max(1, keepdims=True)
    dv = _over_tokens((p * size * kept).T, dout * (1 / np.maximum(size, _TINY))) + _ZERO
    if not all(np.isfinite(x).all() for x in (dq, dk, dv)):
        dq, dk, dv = (np.full_like(x, np.nan) for x in (dq, dk, dv))
    return Gradients(dq, dk, dv, (sunk * inverse * mean * -F32(scale) + _ZERO)[:, 0])
