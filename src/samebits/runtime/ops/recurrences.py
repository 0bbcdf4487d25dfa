"""The causal convolution and the gated delta rule. A TP rank needs no other for either.

In decoding, each sequence has a state that its new tokens move on.
"""

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.calls.builder import Builder, Decoding, Function
from samebits.calls.caches import CachePool
from samebits.calls.site import Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.graph.nodes import Shape
from samebits.runtime import documents


def causal_conv(b: Builder, site: Site) -> Lowered:
    x, weight, *packing = site.inputs
    shape, positions = x.shape, _positions(b, x, packing)
    # A leaf's rows lie end to end, because its weight gradient is one chain through them all.
    x = b.packed(x).reshape(b.leaves, -1, shape[-1])
    positions = positions.reshape(b.leaves, -1)
    taps, out = b.new(weight.T.shape[1:]), b.new(x.shape)
    b.call(np.copyto, taps.written, weight.at(0, 0).T)
    if b.decoding:
        _decode(b, b.decoding, site, _continue_conv, taps.shape, out, [x, positions], taps)
    else:
        b.call(kernels.causal_conv, out.written, x, taps, positions)

    def backward(dy: View) -> list[Gradient]:
        dy, dx, dtaps = b.packed(dy).reshape(*x.shape), b.new(x.shape), b.new(weight.T.shape)
        b.call(kernels.causal_conv_backward, dx.written, dtaps.written, dy, x, taps, positions)
        return [dx.reshape(*shape), dtaps.T, *(None for _ in packing)]

    return out.reshape(*shape), backward


def delta_rule(b: Builder, site: Site) -> Lowered:
    operands, packing = site.inputs[:5], site.inputs[5:]
    positions = _positions(b, operands[0], packing)
    held = site.node.ints[0] // (1 if site.type.split is None else b.tp_size)

    def by_key_head(x: View) -> View:
        return b.packed(x).reshape(*positions.shape, held, -1)

    q, k, v, log_decay, beta = inputs = [by_key_head(x) for x in operands]
    out, errors = b.new(v.shape), b.new(v.shape)
    if b.decoding:
        sharers = beta.shape[-1]
        state = held, sharers, k.shape[-1] * v.shape[-1] // sharers
        _decode(b, b.decoding, site, _continue_delta_rule, state, out, [*inputs, positions])
    else:
        kept = errors.written if b.training else None
        b.call(kernels.delta_rule, out.written, *inputs, positions, kept)

    def backward(dy: View) -> list[Gradient]:
        gradients = [b.new(x.shape) for x in inputs]
        read = by_key_head(dy), q, k, errors, log_decay, beta, positions
        b.call(kernels.delta_rule_backward, *(x.written for x in gradients), *read)
        shaped = (dx.reshape(*x.shape) for dx, x in zip(gradients, operands, strict=True))
        return [*shaped, *(None for _ in packing)]

    return out.reshape(*b.shape(site.type)), backward


def _positions(b: Builder, x: View, packing: list[View]) -> View:
    leaves, rows, length, _ = x.shape
    return documents.positions(b, leaves * rows, length, packing[0] if packing else None)


def _decode(
    b: Builder,
    decoding: Decoding,
    site: Site,
    advance: Function,
    state: Shape,
    out: View,
    by_token: list[View],
    *rest: View,
) -> None:
    """Calls `advance` for each sequence that has new tokens, with its `state` and those tokens."""
    b.call(_each_sequence, advance, decoding.pool, site.number, state, out.written, by_token, *rest)
    b.call(_keep, out)


def _keep(out: Array) -> None:
    """Keeps a state's update alive in the last layer of a program that only fills the cache."""


def _each_sequence(
    advance: Function,
    pool: CachePool,
    node: int,
    state: Shape,
    out: Array,
    by_token: list[Array],
    *rest: Array,
) -> None:
    out[...] = 0
    for cache, where in pool.new:
        if node not in cache.states:
            cache.states[node] = np.zeros(state, np.float32)
        advance(cache.states[node], out[:, where], *(x[:, where] for x in by_token), *rest)


def _continue_conv(recent: Array, out: Array, x: Array, positions: Array, taps: Array) -> None:
    """The positions keep the taps from reading what another sequence left in `recent`."""
    known = len(recent)
    x = np.concatenate([recent[None], x], 1)
    longer = np.empty_like(x)
    kernels.causal_conv(longer, x, taps, np.pad(positions, ((0, 0), (known, 0))))
    out[...] = longer[:, known:]
    recent[...] = x[0, -known:]


def _continue_delta_rule(state: Array, out: Array, *by_token: Array) -> None:
    q, k, v, log_decay, beta, positions = by_token
    kernels.delta_rule(out, q, k, v, log_decay, beta, positions, states=state[None])
