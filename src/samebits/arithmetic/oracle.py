"""Every kernel in plain NumPy. This is the definition; `kernels` gives the same bits, fast.

An array of uint16 is bfloat16: it is widened when read and rounded when written.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from samebits.arithmetic import elementary, int8, int8_attention, tree
from samebits.arithmetic.floats import (
    BF16,
    F32,
    SOFTMAX_FLOOR,
    Array,
    activate,
    chain,
    exp,
    flushed,
    fma,
    lane_sum,
    largest,
    to_bf16,
    widened,
)
from samebits.arithmetic.precision import Format
from samebits.arithmetic.recurrent_oracle import causal_conv as causal_conv
from samebits.arithmetic.recurrent_oracle import causal_conv_backward as causal_conv_backward
from samebits.arithmetic.recurrent_oracle import delta_rule as delta_rule
from samebits.arithmetic.recurrent_oracle import delta_rule_backward as delta_rule_backward

Arrays = Array | Sequence[Array]

_ZERO = F32(0)
_quiet = np.errstate(all="ignore")


def _put(out: Array, value: Array) -> None:
    out[...] = to_bf16(value) if out.dtype == BF16 else value


def _operand(x: Array, operands: Format) -> Array:
    return widened(x if operands == Format.FP32 else to_bf16(x))


def _stack_sum(values: Sequence[Array], merges: Sequence[int], sums: Format) -> Array:
    stack: list[Array] = []
    for value, count in zip(values, merges, strict=True):
        value = _operand(value, sums)
        for _ in range(count):
            value = _operand(stack.pop() + value, sums)
        stack.append(value)
    (total,) = stack
    return total


def _tree_sum(values: Any, sums: Format = Format.FP32) -> Array:
    return _stack_sum(values, tree.leaf_merges(len(values)), sums)


def left_to_right(count: int) -> tuple[int, ...]:
    """The merge schedule of ((a + b) + c) + ..."""
    return (0,) + (1,) * (count - 1)


def pairs(a: Arrays, b: Arrays) -> list[tuple[Array, Array]]:
    """A product's operands, given as two arrays or as two lists."""
    lists = ([x] if isinstance(x, np.ndarray) else x for x in (a, b))
    return list(zip(*lists, strict=True))


def product_format(pairs: Sequence[tuple[Array, Array]], leaves: int, operands: Format) -> Format:
    """What the product of these pairs really converts them to."""
    short = int8.too_short((x.shape[-1] for x, _ in pairs), leaves)
    return Format.BF16 if operands == Format.INT8 and short else operands


@_quiet
def matmul(
    out: Array,
    a: Arrays,
    b: Arrays,
    leaves: int = 1,
    addends: Sequence[Array] = (),
    operands: Format = Format.FP32,
    sums: Format = Format.FP32,
    left_panels: Array | None = None,
    right_panels: Array | None = None,
) -> None:
    """Leaf l is one chain through slice l of each pair in turn. Then the tree, addends and +0."""
    totals = np.zeros((leaves, *out.shape), F32)
    operands = product_format(pairs(a, b), leaves, operands)
    continued = int8.chain if operands == Format.INT8 else chain
    for x, y in pairs(a, b):
        xs, ys = (
            np.split(_operand(x, operands), leaves, 1),
            np.split(_operand(y, operands), leaves, 0),
        )
        totals = continued(np.stack(xs), np.stack(ys), totals)
    add(out, [_tree_sum(totals, sums), *addends], sums=sums)


def pack(panels: Array, lines: Sequence[Array], right: bool, leaves: int, operands: Format) -> None:
    """Panels only save time, so the definition has none."""


@_quiet
def add(
    out: Array,
    values: Sequence[Array],
    merges: Sequence[int] | None = None,
    sums: Format = Format.FP32,
) -> None:
    """The sum by a schedule from `tree.merges`, or from left to right, and +0."""
    _put(out, _stack_sum(values, merges or left_to_right(len(values)), sums) + _ZERO)


@_quiet
def convert(out: Array, x: Array) -> None:
    _put(out, widened(x))


def column_sums(
    out: Array, x: Array, leaves: int = 1, addends: Sequence[Array] = (), sums: Format = Format.FP32
) -> None:
    """The product of a row of ones and `x`."""
    x = x.reshape(-1, out.size)
    matmul(out[None], np.ones((1, len(x)), F32), x, leaves, addends, sums=sums)


@_quiet
def row_sums(out: Array, x: Array, y: Array | None = None) -> None:
    out[...] = lane_sum(widened(x), 1.0 if y is None else widened(y)).reshape(out.shape)


@_quiet
def scatter_add(out: Array, index: Array, x: Array) -> None:
    for at, row in zip(index.flat, widened(x).reshape(index.size, x.shape[-1]), strict=True):
        if 0 <= at < len(out):
            out[at] += row


@_quiet
def activation(out: Array, x: Array, kind: str, up: Array | None = None) -> None:
    y, _ = activate(widened(x), kind)
    _put(out, y if up is None else y * widened(up))


@_quiet
def activation_backward(
    dx: Array,
    dy: Array,
    x: Array,
    kind: str,
    up: Array | None = None,
    dup: Array | None = None,
    out: Array | None = None,
) -> None:
    if out is not None:
        activation(out, x, kind, up)
    y, slope = activate(widened(x), kind)
    dy = widened(dy)
    into_x, into_up = (dy if up is None else dy * widened(up)) * slope, dy * y
    _put(dx, into_x)
    if dup is not None:
        _put(dup, into_up)


def _normalized(x: Array, eps: float, center: bool) -> tuple[Array, Array]:
    x, width = widened(x), F32(x.shape[-1])
    if center:
        x = x - lane_sum(x) / width
    scale = 1 / np.sqrt(lane_sum(x, x) / width + F32(eps))
    return x * scale, scale


@_quiet
def norm(
    out: Array, x: Array, gain: Array, eps: float, bias: Array | None = None, center: bool = False
) -> None:
    y = _normalized(x, eps, center)[0] * gain
    _put(out, y if bias is None else y + bias)


@_quiet
def norm_backward(
    dx: Array,
    products: Array,
    dy: Array,
    x: Array,
    gain: Array,
    eps: float,
    center: bool = False,
    addend: Array | None = None,
) -> None:
    unit, scale = _normalized(x, eps, center)
    dy, width = widened(dy), F32(x.shape[-1])
    g = dy * gain
    along = lane_sum(g, unit) / width
    if center:
        g = g - lane_sum(g) / width
    g = fma(unit, -along, g) * scale
    g, products[...] = g if addend is None else g + widened(addend), dy * unit
    _put(dx, g)


@_quiet
def rotary(
    out: Array, x: Array, cos: Array, sin: Array, positions: Array, inverse: bool = False
) -> None:
    c, s = cos[positions, None], sin[positions, None] * F32(-1 if inverse else 1)
    low, high = np.split(widened(x), 2, -1)
    _put(out, np.concatenate([low * c - high * s, high * c + low * s], -1))


def _mix(x: Array) -> Array:
    x = (x ^ x >> 16) * 0x7FEB352D
    x = (x ^ x >> 15) * 0x846CA68B
    return np.asarray(x ^ x >> 16)


def dropout_rule(rate: float) -> tuple[int, float]:
    """A probability is dropped if its 24-bit hash is under the first, or scaled by the second."""
    return int(rate * (1 << 24)), 1 / (1 - rate)


def _kept(seeds: Array, queries: Array, keys: Array, rate: float) -> Array:
    query_words = _mix(seeds[:, None, None] + queries[:, None].astype(np.uint32))
    hashes = _mix(query_words + keys.astype(np.uint32) * 0x9E3779B9) >> 8
    threshold, scale = dropout_rule(rate)
    return np.where(hashes < threshold, _ZERO, F32(scale))


def _heads(x: Array, heads: Any, operands: Format) -> Array:
    """[T, H, D] as [H, T, D]."""
    return _operand(x[:, heads], operands).swapaxes(0, 1)


def _seen(
    b: int, queries: Array, keys: Array, causal: bool, spans: Array | None, visible: Array | None
) -> Array:
    """Whether each query of sequence b sees each key."""
    seen: Array = (keys <= queries[:, None]) | (not causal)
    if spans is not None:
        seen &= (spans[0, b, :, None] <= keys) & (keys < spans[1, b, :, None])
    if visible is not None:
        seen &= visible[b, keys] != 0
    return seen


def _exponentials(
    q: Array, k: Array, seen: Array, scale: float, sinks: Array | None
) -> tuple[Array, Array, Array]:
    """A softmax's numerators for the keys and for any sinks, and the reciprocal of their sum."""
    scores = np.where(seen, chain(q, k.mT), F32(-np.inf))
    if sinks is not None:
        scores = np.concatenate([scores, sinks.T[..., None]], -1)
    e = exp((scores - largest(scores)) * F32(scale), SOFTMAX_FLOOR)
    inverse = 1 / chain(e, np.ones((e.shape[-1], 1), F32))
    of_keys, of_sinks = np.split(e, [seen.shape[1]], -1)
    return of_keys, of_sinks, np.where(seen.any(1, keepdims=True), inverse, _ZERO)


@_quiet
def attention(
    out: Array,
    q: Array,
    k: Array,
    v: Array,
    scale: float,
    group: int = 1,
    first: int = 0,
    operands: Format = Format.FP32,
    causal: bool = True,
    offsets: Array | None = None,
    dropout: float = 0.0,
    seeds: Array | None = None,
    spans: Array | None = None,
    visible: Array | None = None,
    sinks: Array | None = None,
    positions: Array | None = None,
    bands: tuple[Array, Array] | None = None,
) -> None:
    heads = np.arange(q.shape[2])
    for b in range(len(q)):
        queries = np.arange(q.shape[1]) + (0 if offsets is None else offsets[b])
        keys = np.arange(queries[-1] + 1 if causal else k.shape[1])
        ks, vs = (_heads(x[b, keys], (first + heads) // group, operands) for x in (k, v))
        seen = _seen(b, queries, keys, causal, spans, visible)
        qs = _heads(q[b], heads, operands)
        kept = F32(1) if seeds is None else _kept(seeds[b], queries, keys, dropout)
        if operands == Format.INT8:
            origins = queries - (queries if positions is None else positions[b].clip(0, queries))
            sunk = np.full(q.shape[1:3], -np.inf, F32) if sinks is None else sinks[b]
            for h, factors in enumerate(np.broadcast_to(kept, (len(heads), *seen.shape))):
                inputs = qs[h], ks[h], vs[h], scale, seen, origins, factors, sunk[:, [h]]
                _put(out[b, :, h], int8_attention.forward(*inputs))
            continue
        e, _, inverse = _exponentials(qs, ks, seen, scale, None if sinks is None else sinks[b])
        sums = chain(_operand(e * kept, operands), vs, where=seen)
        _put(out[b].swapaxes(0, 1), sums * inverse + _ZERO)


@_quiet
def attention_backward(
    dq: Array,
    dk: Array,
    dv: Array,
    dout: Array,
    q: Array,
    k: Array,
    v: Array,
    scale: float,
    group: int = 1,
    first: int = 0,
    operands: Format = Format.FP32,
    causal: bool = True,
    dropout: float = 0.0,
    seeds: Array | None = None,
    spans: Array | None = None,
    visible: Array | None = None,
    sinks: Array | None = None,
    dsinks: Array | None = None,
) -> None:
    heads, at = np.arange(q.shape[2]), np.arange(q.shape[1])
    for b in range(len(q)):
        seen = _seen(b, at, at, causal, spans, visible)
        qs, douts = (_heads(x[b], heads, operands) for x in (q, dout))
        ks, vs = (_heads(x[b], (first + heads) // group, operands) for x in (k, v))
        kept = F32(1) if seeds is None else _kept(seeds[b], at, at, dropout)
        if operands == Format.INT8:
            shown = np.full(len(at), True) if visible is None else visible[b] != 0
            sunk = np.full(q.shape[1:3], -np.inf, F32) if sinks is None else sinks[b]
            for h, factors in enumerate(np.broadcast_to(kept, (len(heads), *seen.shape))):
                inputs = douts[h], qs[h], ks[h], vs[h], scale, seen, shown, factors, sunk[:, [h]]
                gradients = int8_attention.backward(*inputs)
                for out, x in zip((dq, dk, dv, dsinks), gradients, strict=True):
                    if out is not None:
                        _put(out[b, :, h], x)
            continue
        e, sunk, inverse = _exponentials(qs, ks, seen, scale, None if sinks is None else sinks[b])
        dp = np.where(seen, chain(douts, vs.mT), _ZERO) * kept
        mean = chain(e[..., None, :], dp[..., None])[..., 0] * inverse
        if sinks is not None and dsinks is not None:
            dsinks[b] = (sunk * inverse * mean * -F32(scale) + _ZERO)[..., 0].T
        p = e * inverse
        ds = _operand(p * (dp - mean) * F32(scale), operands)
        _put(dq[b].swapaxes(0, 1), chain(ds, ks, where=seen) + _ZERO)
        _put(dk[b].swapaxes(0, 1), chain(ds.mT, qs, where=seen.T) + _ZERO)
        dropped = _operand(p * kept, operands)
        _put(dv[b].swapaxes(0, 1), chain(dropped.mT, douts, where=seen.T) + _ZERO)


@_quiet
def softmax(out: Array, x: Array, floor: float = SOFTMAX_FLOOR) -> None:
    x = widened(x)
    e = exp(x - largest(x), floor)
    out[...] = e * (1 / lane_sum(e))


@_quiet
def cross_entropy_leaves(
    stats: Array, logits: Array, targets: Array, first: int, vocab: int
) -> None:
    """Each leaf's largest logit, sum of exponentials and target logit, and the exponentials."""
    width = logits.shape[1] // len(stats)
    for leaf, x in enumerate(np.split(logits, len(stats), 1)):
        tokens = first + leaf * width + np.arange(width)
        hit = (tokens == targets[:, None]) & (tokens < vocab)
        stats[leaf, :, 2] = np.where(hit.any(1), x[np.arange(len(x)), hit.argmax(1)], _ZERO)
        x[:, tokens >= vocab] = -np.inf
        stats[leaf, :, :1] = top = largest(x)
        x[...] = exp(x - top, SOFTMAX_FLOOR)
        stats[leaf, :, 1:2] = lane_sum(x)


@_quiet
def cross_entropy(
    losses: Array,
    factors: Array,
    stats: Array,
    weights: Array,
    activation: Callable[[Array, Array, str], None] = activation,
) -> None:
    """Each row's weighted loss, and what turns each leaf's exponentials into its gradient."""
    tops, sums, target = np.moveaxis(stats, -1, 0).copy()
    top, shares = tops.max(0), np.empty_like(tops)
    activation(shares, tops - top, "exp")
    shares *= tops - top >= SOFTMAX_FLOOR
    total = _tree_sum(sums * shares)
    loss = (top - _tree_sum(target)) + elementary.log(total).astype(F32)
    losses[...] = loss * weights + _ZERO
    factors[...] = shares * (weights / total)


@_quiet
def cross_entropy_backward(
    dlogits: Array, exps: Array, factors: Array, targets: Array, weights: Array, first: int
) -> None:
    hit = first + np.arange(exps.shape[1]) == targets[:, None]
    scaled = exps * np.repeat(factors.T, exps.shape[1] // len(factors), 1)
    _put(dlogits, scaled - np.where(hit, weights[:, None], _ZERO))


@_quiet
def add_rounded(
    sums: Array, flags: Array, x: Array, quanta: Array, offset: Array, cap: int, first: bool
) -> None:
    terms = fma(x, (F32(1) / quanta)[:, None], offset)
    flags |= np.where((np.abs(terms) <= cap).all(1), 0, 1)
    flags |= np.where(np.isfinite(x).all(1), 0, 2)
    top = np.minimum(np.abs(x).view(np.int32).max(1, initial=0), 0x7F800000)
    flags[...] = np.maximum(flags & ~3, (top + 0x7FFFFF) & 0x7F800000) | flags & 3
    whole = np.rint(np.fmin(np.fmax(terms, F32(-cap)), F32(cap))).astype(np.int32)
    sums[...] = whole if first else sums + whole


class Rounding(NamedTuple):
    """The arguments of `add_rounded`, but for the sums and what is added."""

    flags: Array
    quanta: Array
    offset: Array
    cap: int
    first: bool


def matmul_rounded(
    out: Array,
    a: Array,
    b: Array,
    rounding: Rounding,
    leaves: int = 1,
    operands: Format = Format.FP32,
    left_panels: Array | None = None,
    right_panels: Array | None = None,
) -> None:
    x = np.empty(out.shape, F32)
    matmul(x, a, b, leaves, operands=operands)
    add_rounded(out, rounding.flags, x, *rounding[1:])


def adamw_scalars(
    scale: float,
    lr: float,
    beta1: float,
    beta2: float,
    eps: float,
    weight_decay: float,
    correction1: float,
    correction2: float,
) -> tuple[float, ...]:
    """What AdamW works out in float64, once a step. Each is then rounded to float32."""
    beta1, beta2, lr = float(beta1), float(beta2), float(lr)
    step, root = lr / float(correction1), 1 / float(np.sqrt(float(correction2)))
    return scale, beta1, 1 - beta1, beta2, 1 - beta2, 1 - lr * float(weight_decay), step, root, eps


@_quiet
def adamw(
    weight: Array, m: Array, v: Array, grad: Array, copy: Array | None, **rule: float
) -> None:
    scale, old1, new1, old2, new2, decay, step, root, eps = map(F32, adamw_scalars(**rule))
    g = grad * scale
    v[...] = flushed(v * old2 + g * g * new2)
    m[...] = np.where(v == 0, _ZERO, flushed(m * old1 + g * new1))
    weight[...] = weight * decay - m * step / (np.sqrt(v) * root + eps)
    if copy is not None:
        _put(copy, weight)


@_quiet
def sgd(
    weight: Array,
    velocity: Array,
    grad: Array,
    copy: Array | None,
    *,
    scale: float,
    lr: float,
    momentum: float,
    weight_decay: float,
) -> None:
    g = grad * F32(scale) + weight * F32(weight_decay)
    velocity[...] = flushed(velocity * F32(momentum) + g)
    weight -= velocity * F32(lr)
    if copy is not None:
        _put(copy, weight)
