"""Seeded random calls of every kernel: odd shapes, strides, both formats and awkward values."""

import numpy as np

from samebits.arithmetic import floats, kernels, oracle, panels, tree
from samebits.arithmetic.oracle import Rounding
from samebits.arithmetic.precision import Format

F32, BF16 = np.float32, np.uint16
AWKWARD = [0.0, -0.0, 1e-45, -1e-39, 2.0**-56, -(2.0**-56) * 0.999, 1e-25, -1e-25, 88.5, -80.5, 1e4]
NON_FINITE = [np.inf, -np.inf, np.nan, 3.4e38, *np.uint32([0x7FFFFFFF, 0xFF800001]).view(F32)]


class Draw:
    """Makes arrays inside larger ones, so that a write out of bounds changes a compared byte."""

    def __init__(self, seed, largest=70, special=AWKWARD):
        self.rng, self.largest, self.special = np.random.default_rng(seed), largest, special
        self.memory = []

    def choice(self, *options):
        return options[self.rng.integers(len(options))]

    def flag(self):
        return self.choice(False, True)

    def size(self, largest=None):
        largest = largest or self.largest
        size = int(self.rng.integers(1, largest + 1))
        return self.choice(
            size, size, size, min(size, 3), -(-size // 16) * 16 if largest > 16 else 1
        )

    def array(self, *shape, dtype=None, scale=1.0):
        pad = self.choice(0, 0, 3)
        x = self.rng.standard_normal((shape[0] + 1, *shape[1:-1], shape[-1] + pad)[-len(shape) :])
        x = (x * scale).astype(F32)
        if x.size and self.flag():
            count = self.choice(1, 3, x.size // 4 if self.special is AWKWARD else 1)
            x.flat[self.rng.integers(x.size, size=count)] = self.rng.choice(
                F32(self.special), count
            )
        if (dtype or self.choice(F32, BF16)) is BF16:
            with np.errstate(all="ignore"):
                x = floats.to_bf16(x)
        self.memory.append(x)
        return x[tuple(map(slice, shape))]

    def f32(self, *shape, **options):
        return self.array(*shape, dtype=F32, **options)

    def maybe(self, *shape, **options):
        return self.array(*shape, **options) if self.flag() else None

    def matrix(self, rows, columns):
        match self.choice("rows", "rows", "columns", "columns", "neither"):
            case "rows":
                return self.array(rows, columns)
            case "columns":
                return self.array(columns, rows).T
        return self.array(rows, 2 * columns)[::-1, ::2]

    def indices(self, low, high, *shape):
        return self.rng.integers(low, high, shape).astype(np.int32)


def matmul(d, deepest=40):
    m, n, leaves = d.size(), d.size(), d.choice(1, 1, 2, 3, 5, 8)
    depths = [leaves * d.size(deepest) for _ in range(d.choice(1, 1, 2, 3))]
    out = d.array(m, n)
    addends = [d.choice(d.array(m, n), d.array(n), out) for _ in range(d.choice(0, 0, 1, 3))]
    a, b = [d.matrix(m, k) for k in depths], [d.matrix(k, n) for k in depths]
    return out, a, b, leaves, addends, Format(d.flag()), Format(d.flag())


def int8_matmul(d):
    """With slices of several blocks, and ragged ones."""
    out, a, b, leaves, addends, _, sums = matmul(d, d.choice(70, 150, 300))
    return out, a, b, leaves, addends, Format.INT8, sums


def _rounding(d, rows, columns):
    """Integer sums so far, and quanta and a cap at which some rows saturate."""
    memory = d.indices(-1000, 1000, rows + 1, columns + d.choice(0, 3))
    flags = np.zeros(rows, np.int32)
    d.memory += [memory, flags]
    quanta = np.exp2(d.rng.uniform(-8, 2, rows)).astype(F32)
    offset = d.rng.uniform(-0.5, 0.5, 1).astype(F32)
    return memory[:rows, :columns], Rounding(flags, quanta, offset, d.choice(64, 2**23), d.flag())


def add_rounded(d):
    shape = d.size(), d.size()
    sums, rounding = _rounding(d, *shape)
    return sums, rounding.flags, d.f32(*shape), *rounding[1:]


def matmul_rounded(d):
    m, n, leaves = d.size(), d.size(), d.choice(1, 1, 2, 3)
    depth = leaves * d.size(d.choice(40, 300))
    sums, rounding = _rounding(d, m, n)
    return sums, d.matrix(m, depth), d.matrix(depth, n), rounding, leaves, d.choice(*Format)


def add(d):
    shape = d.size(), 3 * d.size()
    values = [d.array(*shape) for _ in range(d.size(12))]
    out, merges = d.choice(d.array(*shape), *values), d.choice(None, tree.leaf_merges(len(values)))
    return out, values, merges, Format(d.flag())


def convert(d):
    shape = d.choice((d.size() * d.size(),), (d.size(), d.size()))
    return d.array(*shape), d.array(*shape)


def column_sums(d):
    leaves, width = d.size(9), d.size()
    return d.f32(width), d.array(leaves * d.size(20), width), leaves, [d.f32(width)] * d.flag()


def row_sums(d):
    shape = d.size(), d.size()
    return d.f32(shape[0]), d.array(*shape), d.maybe(*shape)


def scatter_add(d):
    rows, width = d.size(), d.size()
    return d.f32(9, width), d.indices(-2, 11, rows), d.array(rows, width)


def activation(d):
    shape = d.size(), d.size()
    x = d.array(*shape, scale=d.choice(1, 30))
    up = d.maybe(*shape, dtype=x.dtype.type)
    return d.choice(x, d.array(*shape)), x, d.choice(*kernels.ACTIVATIONS), up


def activation_backward(d):
    dx, x, kind, up = activation(d)
    dup = None if up is None else d.choice(up, d.array(*x.shape))
    dy = d.array(*x.shape, dtype=x.dtype.type)
    return dx, dy, x, kind, up, dup, d.maybe(*x.shape)


def norm(d):
    rows, width = d.size(), d.size()
    x, bias = d.array(rows, width), d.maybe(width, dtype=F32)
    return d.choice(x, d.array(rows, width)), x, d.f32(width), 1e-5, bias, d.flag()


def norm_backward(d):
    shape = d.size(), d.size()
    dy, addend = d.f32(*shape), d.maybe(*shape, dtype=F32)
    dx = d.array(*shape) if addend is None else d.choice(addend, d.array(*shape))
    products = d.choice(dy, d.f32(*shape))
    return dx, products, dy, d.array(*shape), d.f32(shape[1]), 1e-6, d.flag(), addend


def rotary(d):
    rows, heads, half = d.size(), d.size(4), d.size(40)
    x = d.f32(rows, heads, 2 * half)
    out = d.choice(x, d.array(*x.shape))
    return out, x, d.f32(7, half), d.f32(7, half), d.indices(0, 7, rows), d.flag()


def _heads(d, spare):
    batch, length, heads, width = d.size(3), d.size(), d.size(4), d.size(min(d.largest, 80))
    group = d.size(3)
    first = d.size(3) - 1
    shared = batch, length + spare, (first + heads - 1) // group + 1, width
    q, k = d.array(batch, length, heads, width), d.array(*shared)
    v = d.array(*shared[:3], d.choice(width, width, d.size(min(d.largest, 80))))
    seeds = d.choice(None, None, d.indices(-(2**31), 2**31, batch, heads).view(np.uint32))
    return (
        (*q.shape[:3], v.shape[3]),
        (q, k, v, d.choice(0.125, 3.0), group, first, Format(d.flag()), d.flag() or d.flag()),
        seeds,
    )


def attention(d):
    spare = d.choice(0, d.size())
    shape, common, seeds = _heads(d, spare)
    return d.array(*shape), *common, d.choice(None, d.indices(0, spare + 1, shape[0])), 0.3, seeds


def attention_backward(d):
    shape, common, seeds = _heads(d, 0)
    return *(d.array(*each) for each in [common[0].shape] * 2 + [shape] * 2), *common, 0.3, seeds


def int8_attention_backward(d):
    """Some rows have several bands, and some heads several blocks of features."""
    length = d.choice(d.size(40), d.size(140), d.size(140), d.size(300))
    features = [d.choice(d.size(20), d.size(80), d.size(160 if length < 70 else 32)) for _ in "kv"]
    batch, heads = (d.size(2), d.size(3)) if length < 70 else (1, 1)
    scale = d.choice(1.0, 1e-6)
    q, dout = (d.array(batch, length, heads, size, scale=scale) for size in features)
    k, v = (d.array(batch, length, 2, size) for size in features)
    results = [d.array(*x.shape) for x in (q, q, dout)]
    seeds = d.choice(None, d.indices(-(2**31), 2**31, batch, heads).view(np.uint32))
    at, reach = np.tile(np.arange(length, dtype=np.int32), (batch, 1)), d.size(150)
    spans = d.choice(
        None,
        np.stack([at - reach, at + reach]),
        np.stack([at // reach * reach, at // reach * reach + reach]),
        np.sort(d.indices(-40, length + 5, 2, batch, length), 0),
        np.stack([at - 50, at - 40]),
    )
    visible = d.choice(None, d.indices(0, d.choice(2, 9), batch, length), np.int32(at >= reach))
    sinks = [d.f32(*q.shape[:3]) for _ in range(d.choice(0, 2))]
    settings = d.choice(0.125, 3.0), 2, d.choice(0, 1), Format.INT8, d.flag(), 0.3
    return *results, dout, q, k, v, *settings, seeds, spans, visible, *sinks


def int8_attention(d):
    """As for backward, but with documents, a cache, and single new tokens."""
    _, _, _, _, q, k, v, *settings, dropout, seeds, spans, visible = int8_attention_backward(d)[:16]
    (batch, length), count = q.shape[:2], q.shape[1]
    offsets, positions = None, d.choice(None, _positions(d, batch, length))
    if d.choice(False, False, True):
        count, offsets = d.choice(1, 1, d.size(length)), d.indices(0, length, batch)
        count = min(count, length - offsets.max())
        positions = d.choice(
            None, (offsets - d.size(length))[:, None] + np.arange(count, dtype="i4")
        )
        seeds, visible = d.choice((None, None), (None, None), (seeds, visible))
    q, spans = q[:, :count], None if spans is None else spans[..., -count:]
    out, sinks = d.array(*q.shape[:3], v.shape[3]), d.maybe(*q.shape[:3], dtype=F32)
    return out, q, k, v, *settings, offsets, dropout, seeds, spans, visible, sinks, positions


def _positions(d, batch, length):
    """Of packed documents, some of which are longer than a chunk of the delta rule."""
    starts = d.rng.random((batch, length)) < d.choice(0, 0.02, 0.3)
    at = np.arange(length, dtype=np.int32)
    return at - np.maximum.accumulate(np.where(starts, at, 0), 1)


def causal_conv(d):
    shape = d.size(3), d.size(), d.size()
    return d.f32(*shape), d.f32(*shape), d.f32(d.size(6), shape[2]), _positions(d, *shape[:2])


def causal_conv_backward(d):
    dx, x, taps, positions = causal_conv(d)
    return dx, d.f32(len(x), *taps.shape), d.f32(*x.shape), x, taps, positions


def delta_rule(d):
    heads, sharers = (d.size(2), 2 * d.size(), d.size(3)), d.size(3)
    keys, values = d.size(40), d.size(40)
    q, k = d.f32(*heads, keys), d.f32(*heads, keys, scale=0.1)
    out, v = d.f32(*heads, sharers * values), d.f32(*heads, sharers * values)
    log_decay, beta = d.f32(*heads, sharers, scale=d.choice(0.1, 20)), d.f32(*heads, sharers)
    np.copysign(log_decay, -1, out=log_decay)
    if d.special is AWKWARD:  # With large keys or betas, nearly every state would end as NaN.
        np.clip(k, -0.2, 0.2, out=k)
        np.clip(beta, 0, 1, out=beta)
    positions = _positions(d, *heads[:2])
    states = d.maybe(heads[0], heads[2], sharers, keys * values, dtype=F32)
    if states is not None and d.flag():
        positions += np.where(positions == np.arange(heads[1]), np.int32(d.size(200)), 0)
    return out, q, k, v, log_decay, beta, positions, d.maybe(*v.shape, dtype=F32), states


def delta_rule_backward(d):
    dout, *inputs, _, _, _ = delta_rule(d)
    return *(d.f32(*x.shape) for x in inputs), dout, *inputs, _positions(d, *dout.shape[:2])


def softmax(d):
    shape = d.size(), d.size()
    return d.f32(*shape), d.array(*shape, scale=d.choice(1, 20))


def cross_entropy_leaves(d):
    leaves, rows, width, first = d.size(4), d.size(), d.size(), d.size() - 1
    end = first + leaves * width
    logits = d.f32(rows, leaves * width, scale=d.choice(1, 20))
    vocab = d.choice(end, end + 5, d.size(end))
    return d.f32(leaves, rows, 3), logits, d.indices(0, end + 5, rows), first, vocab


def cross_entropy_backward(d):
    stats, exps, targets, first, _ = cross_entropy_leaves(d)
    out = d.choice(exps, d.array(*exps.shape))
    return out, exps, d.f32(*stats.shape[:2]), targets, d.f32(len(exps)), first


def adamw(d):
    size, scale = d.size() * d.size(), d.choice(1, 1e-15)
    v = d.f32(size, scale=scale * scale)
    np.abs(v, out=v)
    return d.f32(size), d.f32(size, scale=scale), v, d.f32(size, scale=scale), d.maybe(size)


def sgd(d):
    weight, m, _, grad, copy = adamw(d)
    return weight, m, grad, copy


CASES = {
    case.__name__: case
    for case in (
        *(matmul, int8_matmul, add, convert, column_sums, row_sums, scatter_add, activation),
        *(activation_backward, norm, norm_backward, rotary, attention, attention_backward),
        *(softmax, cross_entropy_leaves, cross_entropy_backward, adamw, sgd),
        *(add_rounded, matmul_rounded, int8_attention, int8_attention_backward),
        *(causal_conv, causal_conv_backward, delta_rule, delta_rule_backward),
    )
}
_COMMON = {"scale": 0.37, "lr": 3e-3, "weight_decay": 0.1}
_ADAM = {"beta1": 0.9, "beta2": 0.95, "eps": 1e-8, "correction1": 0.271, "correction2": 0.143}
KEYWORDS = {"adamw": _COMMON | _ADAM, "sgd": _COMMON | {"momentum": 0.9}}


def bits(x):
    """The bytes of `x`, with every NaN made the same: their payloads are not defined."""
    if x.dtype == np.int32:
        return x.tobytes()
    x = floats.widened(x)
    return np.where(np.isnan(x), F32(np.nan), x).tobytes()


def check_packed_int8(m, n, leaves, depth):
    """A product of operands that `pack` has converted, on the chosen instruction set."""
    d = Draw(depth)
    a, b = d.matrix(m, leaves * depth), d.matrix(leaves * depth, n)
    out, expected = np.zeros((2, m, n), F32)
    oracle.matmul(expected, a, b, leaves, operands=Format.INT8)
    both = []
    for right, lines in enumerate((a, b.T)):
        both.append(np.zeros(panels.shape(len(lines), [leaves * depth], leaves, Format.INT8), F32))
        kernels.pack(both[-1], [lines], right, leaves, Format.INT8)
    kernels.matmul(out, a, b, leaves, (), Format.INT8, Format.FP32, *both)
    assert bits(out) == bits(expected), (m, n, leaves, depth)


def run(module, name, seed, case=None, **options):
    """The bytes of every array of one seeded call, after it has run."""
    draw = Draw(seed, **options)
    getattr(module, name.removeprefix("int8_"))(
        *(case or CASES[name])(draw), **KEYWORDS.get(name, {})
    )
    return b"".join(map(bits, draw.memory))
