"""Train a Llama to the same bits as samebits, with nothing but its manual, NumPy and BLAKE3.

    python examples/from_the_docs.py examples/from_the_docs.toml
    samebits reference examples/from_the_docs.toml --run runs/docs && samebits log runs/docs

The sections and names are those of the manual. It covers Llama and its experts, zipf data, AdamW
and Muon in every precision, with integer sums and a delay. It is written to be read, and is slow.
It also has the causal convolution and the gated delta rule, which no Llama uses.
"""

import math
import struct
import sys
import tomllib
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from blake3 import blake3

f32, f64 = np.float32, np.float64

# arithmetic.md: float32. NumPy rounds a Python number to float32 when it meets one.


def fma(a, b, c):
    a, b, c = (np.asarray(x, f32).astype(f64) for x in (a, b, c))
    p = a * b
    s = np.asarray(p + c)
    error = (p - (s - (s - p))) + (c - (s - p))
    inexact = np.abs(error) > 0
    odd = (s.view(np.int64) - (inexact & ((error < 0) != (s < 0)))) | inexact
    return np.asarray(odd).view(f64).astype(f32)


def horner(x, p, *others):
    for c in others:
        p = fma(p, x, c) if x.dtype == f32 else p * x + c
    return p


def bf(x):
    bits = x.view(np.uint32)
    y = ((bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000).view(f32)
    return np.where(abs(y) < 2**-56, 0, y)


def tree(leaves):
    mid = (len(leaves) + 1) // 2
    return leaves[0] if len(leaves) == 1 else tree(leaves[:mid]) + tree(leaves[mid:])


def chain(a, b, s=0):
    """One chain for each element of a @ b."""
    for k in range(a.shape[-1]):
        s = fma(a[..., :, k, None], b[..., None, k, :], s)
    return s


def quantize(x):
    """The integers and the scale of each row's block."""
    x = np.concatenate([x, np.zeros((*x.shape[:-1], -x.shape[-1] % 16), f32)], -1)
    i = np.arange(x.shape[-1])
    g, unit = (16, 0.0019685039) if len(i) % 32 else (32, 0.0013919425)
    x = np.where(np.isin(i % 16, [3, 7, 11, 12, 13, 14]), -x, x)
    for h in (h for h in (1, 2, 4, 8, 16) if h < g):
        x = np.where(i & h, x[..., i ^ h] - x, x + x[..., i ^ h])
    m = abs(x).max(-1, keepdims=True)
    return fma(x, 127 / np.maximum(m, 2**-64), 12582912) - 12582912, m * unit


def unrotated(x):
    m = abs(x).max(-1, keepdims=True)
    return fma(x, 127 / np.maximum(m, 2**-64), 12582912) - 12582912, m * 0.007874016


def int8_chain(a, b, s=0, quantize=quantize):
    for k in range(0, a.shape[-1], 128):
        (p, a_scale), (q, b_scale) = (quantize(x[..., k : k + 128]) for x in (a, b.mT))
        s = fma(p.astype(int) @ q.astype(int).mT, a_scale * b_scale.mT, s)
    return s


def rowsum(x, y=1):
    x, y = np.broadcast_arrays(x, f32(y))
    lane = np.zeros((*x.shape[:-1], 16), f32)
    for i in range(0, x.shape[-1], 16):
        n = min(16, x.shape[-1] - i)
        lane[..., :n] = fma(x[..., i : i + n], y[..., i : i + n], lane[..., :n])
    for h in 8, 4, 2, 1:
        lane = lane[..., :h] + lane[..., h : 2 * h]
    return lane + 0


def top(x):
    return x.max(-1, keepdims=True, initial=np.finfo(f32).min) + 0


def exp(x, floor=-87):
    clipped = np.clip(x, floor, 89)
    t = fma(clipped, 1.442695, 12583039)
    n = t - 12583039
    r = fma(n, 2.1219444e-4, fma(n, -0.693359375, clipped))
    p = horner(r, 0.0013814559, 0.008368735, 0.04166839, 0.16666521, 0.49999994, 1, 1)
    return np.where(x < floor, 0, p * (t.view(np.uint32) << 23).view(f32))


def silu(x):
    """The value and the slope."""
    s = 1 / (1 + exp(np.where(x < -80, np.inf, -x)))
    return x * s, fma(x * s, 1 - s, s)


def rotary(x, c, s):
    first, second = np.split(x, 2, -1)
    return np.concatenate([first * c - second * s, second * c + first * s], -1)


def flush(x):
    return np.where(abs(x) < 2**-100, 0, x)


# arithmetic.md: float64 functions, for the arguments that training gives them.

LOG2E, L1, L2 = map(float.fromhex, ["1.71547652b82fep+0", "1.62e42feep-1", "1.a39ef35793c76p-33"])
H1, H2, H3 = map(float.fromhex, ["1.921fb544p+0", "1.0b4611a6p-34", "1.3198a2e037073p-69"])


def exp64(x):
    n = np.rint(x * LOG2E)
    r = (x - n * L1) - n * L2
    p = horner(r, *(1 / math.factorial(k) for k in range(13, 0, -1))) * r
    return np.where(x < -708, 0, np.ldexp(p + 1, n.astype(int)))


def log(x):
    m, n = np.frexp(f64(x))
    m, n = np.where(m < 0.70703125, m + m, m), n - (m < 0.70703125)
    s = (m - 1) / (m + 1)
    return n * L1 + (horner(s * s, *(2 / k for k in range(21, 0, -2))) * s + n * L2)


def power(b, y):
    return np.where(y == 0, 1, exp64(y * log(b)) if b else 0)


def sin_cos(x):
    n = np.rint(x * (2 / math.pi))
    r = ((x - n * H1) - n * H2) - n * H3
    terms = [(-1) ** (k // 2) / math.factorial(k) for k in range(17, -1, -1)]
    s, c = horner(r * r, *terms[::2]) * r, horner(r * r, *terms[1::2])
    odd, even, sign = n % 2, 1 - n % 2, np.where(n % 4 < 2, 1, -1)
    return (s * even + c * odd) * sign, (c * even - s * odd) * sign


# arithmetic.md: random numbers. A stream is (seed, name, step).


def key_words(seed, name, step):
    return np.frombuffer(blake3(f"{seed}:{step}:{name}".encode()).digest(64), "<u8")


def words(stream, n, start=0):
    philox = np.random.Philox(key=key_words(*stream)[:2], counter=start // 8)
    return philox.random_raw(n // 2 + 5).view(np.uint32)[start % 8 :][:n]


def uniform(stream, shape):
    return f32(words(stream, math.prod(shape)) >> 8).reshape(shape) * 2**-24


def normal(stream, shape):
    n = math.prod(shape)
    u = (words(stream, n + n % 2) + 0.5) * 2**-32
    radius, (sin, cos) = np.sqrt(log(u[::2]) * -2), sin_cos(u[1::2] * (2 * math.pi))
    return f32(np.stack([radius * cos, radius * sin], -1)).ravel()[:n].reshape(shape)


def permute(seed, name, epoch, n, i):
    bits = max(2, (n - 1).bit_length())
    while True:
        lo_bits, hi_bits = bits // 2, bits - bits // 2
        hi, lo = divmod(i, 2**lo_bits)
        for key in key_words(seed, name, epoch).tolist():
            z = (lo + key) * 0xBF58476D1CE4E5B9 % 2**64
            z = (z ^ z >> 32) * 0x94D049BB133111EB % 2**64
            hi, lo = lo, (hi + (z >> 32)) % 2**hi_bits
            hi_bits, lo_bits = lo_bits, hi_bits
        i = hi << lo_bits | lo
        if i < n:
            return i


# docs/reference/config.md: the config and its defaults. operations.md: the grain.

DEFAULTS = tomllib.loads("""
model = { tied = false, qkv_bias = false, dropout = 0, norm_eps = 1e-5, init_std = 0.02 }
data = { seed = 0 }
train = { seed = 0, precision = "fp32", gradients = "fp32", delay = 0, max_tp = 16, leaf_rows = 1 }
optimizer = { lr = 0.001, beta1 = 0.9, beta2 = 0.95, eps = 1e-8, weight_decay = 0.1, clip = 1 }
schedule = { kind = "cosine", warmup = 0, final = 0.1 }
""")
if len(sys.argv) != 2:
    sys.exit(__doc__)
config = tomllib.loads(Path(sys.argv[1]).read_text("utf-8-sig"))
model, data, train, optimizer, schedule = (
    SimpleNamespace(**defaults | config.get(section, {})) for section, defaults in DEFAULTS.items()
)
rule = getattr(optimizer, "kind", "adamw")
extras = hasattr(model, "rope_scaling") or hasattr(optimizer, "groups") or hasattr(data, "held_out")
if (model.kind, data.kind) != ("llama", "zipf") or rule == "sgd" or train.gradients == "bf16":
    sys.exit("This covers Llama, zipf data, AdamW and Muon, with fp32 or integer gradients.")
if extras:
    sys.exit("This covers no rope_scaling, held_out or groups.")

kv_heads = getattr(model, "kv_heads", model.heads)
head_dim = getattr(model, "head_dim", model.dim // model.heads)
rope_theta = getattr(model, "rope_theta", 10_000)
Q, K = model.heads * head_dim, kv_heads * head_dim
experts = {
    "normalize": True,
    "shared_ffn": 0,
    "dense_layers": [],
    "balancing_loss": 0,
    "bias_rate": 0,
}
experts = SimpleNamespace(**experts | getattr(model, "experts", {"count": 0}))
sparse = [experts.count and n not in experts.dense_layers for n in range(model.layers)]
widths = [math.gcd(experts.count, experts.shared_ffn) if each else model.ffn for each in sparse]
divisible = math.gcd(model.heads, K, *widths)
grain = math.lcm(*(degree for degree in range(1, train.max_tp + 1) if divisible % degree == 0))
V = math.ceil(model.vocab / grain) * grain
L = train.batch // train.leaf_rows
op = np.asarray if train.precision == "fp32" else bf
int8, full = train.precision.startswith("int8"), train.precision.startswith("int8-")
most = train.precision == "int8-max"
kept = bf if full else np.asarray

# docs/canonical-order/sample-order.md: the sample order.


def batch(step):
    c = np.cumsum([2**40 // i for i in range(1, model.vocab + 1)], dtype=np.uint64)
    rows = []
    for position in range((step - 1) * train.batch, step * train.batch):
        r = permute(train.seed, "data", position // 2**30, 2**30, position % 2**30)
        x = words((data.seed, "zipf", 0), 2 * (data.seq + 1), 2 * r * (data.seq + 1)).view("<u8")
        rows.append(np.searchsorted(c, x % c[-1], side="right"))
    return np.array(rows)[:, :-1].reshape(L, -1), np.array(rows)[:, 1:].reshape(L, -1)


# operations.md: layers. Activations are [leaf, token, feature]. A layer returns its result and
# its backward pass, which lists the leaves' gradients of each use of a parameter in `uses`.

weight, uses = {}, {}


def use(name, leaves):
    uses[name].append(leaves)


def joint(pairs, n, in_int8=int8):
    leaves, pairs = [0] * n, list(pairs)
    long = any(a.shape[-1] // n >= 32 for a, _ in pairs)
    leaf = int8_chain if in_int8 and long else chain
    for a, b in pairs:
        leaves = list(map(leaf, np.split(op(a), n, -1), np.split(op(b), n, -2), leaves))
    return tree(leaves) + 0


def product(a, b, n=1, in_int8=int8):
    return joint([(a, b)], n, in_int8)


def columns(dy):
    return sum(dy.swapaxes(0, 1))


def with_exact_peaks(dy, w):
    c = abs(dy).argmax(-1, keepdims=True)
    rest = np.where(np.arange(V) == c, 0, dy)
    return product(rest, w, grain) + np.take_along_axis(dy, c, -1) * w[c[..., 0]] + 0


def linear(x, *names, output_layer=False):
    """All the column-parallel layers that read x."""
    in_int8 = full if output_layer else int8

    def forward(name):
        y = product(x, weight[f"{name}.weight"].T, 1, in_int8)
        return y + weight[f"{name}.bias"] + 0 if f"{name}.bias" in weight else y

    def backward(*dys):
        for name, dy in zip(names, dys, strict=True):
            use(f"{name}.weight", product(dy.mT, x, 1, in_int8))
            if f"{name}.bias" in weight:
                use(f"{name}.bias", columns(dy))
        weights = (weight[f"{name}.weight"] for name in names)
        if output_layer and full:
            return with_exact_peaks(*map(bf, (*dys, *weights)))
        return joint(zip(dys, weights, strict=True), grain, in_int8)

    return *map(forward, names), backward


def row_linear(x, name):
    def backward(dy):
        use(f"{name}.weight", product(x.mT, dy))
        return product(dy, weight[f"{name}.weight"].T)

    return product(x, weight[f"{name}.weight"], grain), backward


def expert_linear(x, name, chosen, summed=False):
    """`chosen` is [leaf, token, choice]. A tensor with four axes has a row for each route."""
    matrices = np.split(weight[name], experts.count)
    y = np.zeros((*chosen.shape[: 3 - summed], len(matrices[0])), f32)

    def rows(tensor, leaf, e):
        return leaf, *np.nonzero(chosen[leaf] == e)[: tensor.ndim - 2]

    def backward(dy):
        dx, leaves = np.zeros_like(x), np.zeros((L, experts.count, *matrices[0].shape), f32)
        for leaf, e in np.ndindex(L, experts.count):
            own = dy[rows(dy, leaf, e)]
            dx[rows(x, leaf, e)] += product(own, matrices[e])
            leaves[leaf, e] = product(own.T, x[rows(x, leaf, e)])
        use(name, leaves.reshape(L, *weight[name].shape))
        return dx

    for leaf, e in np.ndindex(L, experts.count):
        y[rows(y, leaf, e)] += product(x[rows(x, leaf, e)], matrices[e].T)
    return y, backward


def router(x, name):
    """Each token's experts and their weights. It is never in int8."""
    scores, bias = f"{name}.scores.weight", f"{name}.bias"
    logits = product(x, weight[scores].T, in_int8=False)
    e = exp(logits - top(logits))
    p = e * (1 / rowsum(e))
    chosen = np.argsort(-(p + weight.get(bias, 0)), -1, "stable")[..., : experts.choices]
    taken = np.take_along_axis(p, chosen, -1)
    if experts.normalize and rowsum(taken).min() < 2**-24:
        sys.exit("This program lacks the router's rule for chosen probabilities under 2^-24.")
    w = taken / rowsum(taken) if experts.normalize else taken
    c = f32([np.bincount(row, minlength=experts.count) for row in chosen.reshape(train.batch, -1)])
    load = (c * experts.count / rowsum(c)).repeat(data.seq, 0).reshape(p.shape)

    def backward(dw):
        if experts.normalize:
            dw = dw / rowsum(taken)
            dw = dw + rowsum(-(dw * w))
        dp = np.zeros_like(p)
        np.put_along_axis(dp, chosen, dw, -1)
        dp = load * f32(experts.balancing_loss) + dp
        dlogits = p * (dp - rowsum(dp, p))
        use(scores, product(dlogits.mT, x, in_int8=False))
        if bias in weight:
            use(bias, c.reshape(L, -1, experts.count).sum(1, keepdims=True))
        return product(dlogits, weight[scores], in_int8=False)

    return chosen, w, backward


def embedding(ids, name):
    def backward(dy):
        leaves = np.zeros((L, V, model.dim), f32)
        for leaf, token in np.ndindex(ids.shape):
            leaves[leaf, ids[leaf, token]] += dy[leaf, token]
        use(f"{name}.weight", leaves)

    return op(weight[f"{name}.weight"])[ids] + 0, backward


def norm(x, name):
    gain, n = weight[f"{name}.weight"], model.dim
    x = kept(x)
    scale = 1 / np.sqrt(rowsum(x, x) / n + model.norm_eps)
    unit = x * scale

    def backward(dy):
        use(f"{name}.weight", columns(dy * unit))
        g = dy * gain
        return fma(unit, -(rowsum(g, unit) / n), g) * scale

    return unit * gain, backward


def exp2(x):
    m = np.maximum(x, -32) + 12583039
    r = np.maximum(x, -32) - (m - 12583039)
    return np.where(x < -32, 0, horner(r, 0.24, 0.703, 1) * (m.view("u4") << 23).view(f32))


def int8_attention(q, k, v, scale):
    """int8-attention.md: the forward pass."""
    c, seen = scale * 1.442695, np.tri(data.seq, dtype=bool)
    peak, total, sums = -np.finfo(f32).max, f32(0), np.zeros_like(q)

    def left_to_right(x):
        return np.add.accumulate(x, -1)[..., -1:]

    def centred(x):
        centre = bf(left_to_right(x.mT).mT * f32(1 / 128))
        return centre, bf(x - centre)

    for j in range(0, data.seq, 128):
        keys, values = k[..., j : j + 128, :], v[..., j : j + 128, :]
        (kc, kr), (vc, vr) = centred(keys), centred(values)
        whole = np.arange(data.seq)[:, None] >= j + 128
        s = np.where(whole, int8_chain(q, kr.mT, chain(q, kc.mT)), chain(q, keys.mT))
        s = np.where(seen[:, j : j + 128], s, -np.inf)
        old, peak = peak, np.maximum(peak, top(s))
        shrink, e = exp2((old - peak) * c), exp2((s - peak) * c)
        total, sums = total * shrink + left_to_right(e), sums * shrink
        size = abs(vr).max(-1, keepdims=True)
        n = fma(vr * (1 / np.maximum(size, 2**-64)), 127, 12582912) - 12582912
        p, p_scale = unrotated(e * size.mT)
        dots = p.astype(int) @ n.astype(int)
        quantized = fma(dots, p_scale * 0.007874016, fma(left_to_right(e), vc, sums))
        sums = np.where(whole, quantized, chain(e, values, sums))
    return sums * (1 / total) + 0


def int8_attention_backward(q, k, v, dout, scale):
    """int8-attention.md. Each list has an entry for each band of keys."""

    def high(x, n):
        return ((x.view("u4") + n) & 0xFFFF0000).view(f32)

    def total(x, y=1):
        return chain(x[..., None, :], np.broadcast_to(f32(y), x.shape)[..., None])[..., 0]

    def bands(x, axis=-1):
        return np.split(x, range(128, data.seq, 128), axis)

    def joined(parts, axis=-1):
        return np.concatenate(list(parts), axis)

    def centred(x):
        centre = total(x.mT).mT * (1 / f32(x.shape[-2]))
        return bf(x - centre), centre

    def with_each_key(x, keys, unseen):
        found = (int8_chain(x, rest.mT, chain(x, centre.mT)) for rest, centre in keys)
        return bands(np.where(np.tri(data.seq, dtype=bool), joined(found), unseen))

    keys, values = (list(map(centred, bands(x, -2))) for x in (k, v))
    c, s = scale * 1.442695, with_each_key(q, keys, -np.inf)
    dp = [high(d, 0x8000) for d in with_each_key(dout, values, 0)]
    e, peak = [high(exp2((x - top(x)) * c), 0) for x in s], joined(map(top, s))
    with np.errstate(over="ignore"):  # in a band that the query doesn't see
        w = exp2((peak - top(peak)) * c)
    inv = 1 / total(w, joined(map(total, e)))
    mean = total(w, joined(map(total, e, dp))) * inv
    p = joined(e) * (w * inv)[..., np.arange(data.seq) // 128]
    ds, size = p * (joined(dp) - mean), abs(dout).max(-1, keepdims=True)
    rests, centres = (joined(x, -2) for x in zip(*keys, strict=True))
    dq = chain(joined(map(total, bands(ds))), centres, int8_chain(ds, rests, 0, unrotated))
    dv = int8_chain((p * size).mT, dout * (1 / np.maximum(size, 2**-64)), 0, unrotated)
    return dq * scale + 0, int8_chain(ds.mT, q, 0, unrotated) * scale + 0, dv + 0


def attention(q, k, v):
    def by_head(x):
        """[row, key head, query head of its group, position, feature]"""
        return x.reshape(train.batch, data.seq, kv_heads, -1, head_dim).transpose(0, 2, 3, 1, 4)

    def by_leaf(x):
        return x.transpose(0, 3, 1, 2, 4).reshape(L, train.leaf_rows * data.seq, -1)

    def group(x):
        return tree(np.split(x, x.shape[2], 2)) + 0

    f = f32(power(rope_theta, -2 * np.arange(head_dim // 2) / head_dim))
    sin, cos = map(f32, sin_cos(np.arange(data.seq)[:, None] * f64(f)))
    q, k, v = op(rotary(by_head(q), cos, sin)), op(rotary(by_head(k), cos, sin)), op(by_head(v))
    scale = f32(1 / math.sqrt(head_dim))
    s = np.where(np.tri(data.seq, dtype=bool), chain(q, k.mT), -np.inf)
    e = exp((s - top(s)) * scale, -38)
    inv = 1 / np.add.accumulate(e, -1)[..., -1:]

    def gradients(dout):
        if full:
            return int8_attention_backward(q, k, v, dout, scale)
        dp = chain(dout, v.mT)
        mean = chain(e[..., None, :], dp[..., None])[..., 0] * inv
        p = e * inv
        ds = op(p * (dp - mean) * scale)
        return chain(ds, k) + 0, chain(ds.mT, q) + 0, chain(op(p).mT, dout) + 0

    def backward(dout):
        dq, dk, dv = gradients(op(by_head(dout)))
        return map(by_leaf, (rotary(dq, cos, -sin), rotary(group(dk), cos, -sin), group(dv)))

    out = int8_attention(q, k, v, scale) if most else chain(op(e), v) * inv + 0
    return by_leaf(out), backward


def cross_entropy(logits, targets):
    """The losses, and the gradient of their sum."""
    ids, target = np.arange(V), np.arange(V) == targets[..., None]
    x = np.stack(np.split(np.where(ids < model.vocab, logits, -np.inf), grain, -1))
    m = top(x)
    e = exp(x - m, -38)
    share = exp(m - m.max(0), -38)
    total = tree(rowsum(e) * share)
    losses = (m.max(0) - logits[target].reshape(L, -1, 1)) + f32(log(total)) + 0
    return losses[..., 0], np.concatenate(e * (share * (1 / total)), -1) - target


def dropout(shape, step, number):
    kept = uniform((train.seed, f"dropout.{number}", step), shape) >= f32(model.dropout)
    return np.where(kept, f32(1 / (1 - model.dropout)), 0)


# recurrences.md. Each takes one document, and the delta rule one value head of it.


def causal_conv(x, w):
    def lags(t):
        return range(min(t + 1, w.shape[1]))

    y = np.zeros_like(x)
    for t in range(len(x)):
        for lag in reversed(lags(t)):
            y[t] = fma(x[t - lag], w[:, -1 - lag], y[t])

    def backward(dy, dw):
        """`dw` has the chains of the leaf's earlier documents."""
        dx = np.zeros_like(x)
        for t in range(len(x)):
            for lag in lags(t):
                dx[t - lag] = fma(dy[t], w[:, -1 - lag], dx[t - lag])
                dw[:, -1 - lag] = fma(dy[t], x[t - lag], dw[:, -1 - lag])
        return dx

    return y, backward


def delta_rule(q, k, v, g, beta):
    def read(x, matrix):
        return chain(x[None], matrix)[0]

    chunks = [range(start, min(start + 64, len(v))) for start in range(0, len(v), 64)]
    a, P, S_end = exp(g, -38), {}, {}
    e, u, y = np.zeros((3, *v.shape), f32)
    S = np.zeros((k.shape[1], v.shape[1]), f32)
    for chunk in chunks:
        S = flush(S)
        for t in chunk:
            P[t] = S = S * a[t]
            e[t] = v[t] - read(k[t], S)
            u[t] = e[t] * beta[t]
            y[t] = fma(rowsum(q[t], k[t]), u[t], read(q[t], S))
            S_end[chunk] = S = fma(k[t, :, None], u[t], S)

    def backward(dy, dq, dk):
        """`dq` and `dk` have the sums of the earlier value heads that share them."""
        D, dv, dg, dbeta = map(np.zeros_like, (S, v, g, beta))
        for chunk in reversed(chunks):
            D = flush(D)
            total = rowsum(chain(D[:, None], S_end[chunk][..., None]).ravel())
            for t in reversed(chunk):
                du = fma(rowsum(q[t], k[t]), dy[t], read(k[t], D))
                dv[t] = du * beta[t]
                dbeta[t] = rowsum(du, e[t])[0]
                later, by_out, by_value = read(u[t], D.T), read(dy[t], P[t].T), read(dv[t], P[t].T)
                D = fma(k[t, :, None], -dv[t], fma(q[t, :, None], dy[t], D)) * a[t]
                own = rowsum(dy[t], u[t])
                dq[t] = dq[t] + fma(own, k[t], by_out)
                dk[t] = (dk[t] + later) + fma(own, q[t], -by_value)
                gained = rowsum(q[t], by_out) - rowsum(k[t], by_value)
                total = total + (gained - rowsum(k[t], later))
                dg[t] = total[0]
        return dv, dg, dbeta

    return y, backward


# operations.md: Llama.


def mlp_parameters(name, ffn):
    return [(f"{name}.{part}.weight", (ffn, model.dim), True) for part in ("gate", "up", "down")]


def experts_parameters(name):
    yield f"{name}.router.scores.weight", (experts.count, model.dim), False
    if experts.bias_rate:
        yield f"{name}.router.bias", (1, experts.count), False
    yield f"{name}.experts.gate_up", (experts.count * 2 * experts.ffn, model.dim), True
    yield f"{name}.experts.down", (experts.count * model.dim, experts.ffn), True
    if experts.shared_ffn:
        yield from mlp_parameters(f"{name}.shared", experts.shared_ffn)


def parameters():
    """Each parameter's name, stored shape, and whether it is split."""
    yield "embed.weight", (V, model.dim), True
    for n in range(model.layers):
        block = f"blocks.{n}"
        yield f"{block}.attention_norm.weight", (model.dim,), False
        for name, rows in ("query", Q), ("key", K), ("value", K), ("out", Q):
            yield f"{block}.attention.{name}.weight", (rows, model.dim), True
            if model.qkv_bias and name != "out":
                yield f"{block}.attention.{name}.bias", (rows,), True
        yield f"{block}.mlp_norm.weight", (model.dim,), False
        name = f"{block}.mlp"
        yield from experts_parameters(name) if sparse[n] else mlp_parameters(name, model.ffn)
    yield "norm.weight", (model.dim,), False
    if not model.tied:
        yield "head.weight", (V, model.dim), True


def initial(name, shape):
    if len(shape) == 1 or is_counted(name):
        return np.full(shape, 0 if name.endswith(".bias") else 1, f32)
    w = normal((train.seed, name, 0), shape) * f32(model.init_std)
    if name in ("embed.weight", "head.weight"):
        w[model.vocab :] = 0
    return w


def mlp(x, name):
    g, u, back_gu = linear(x, f"{name}.gate", f"{name}.up")
    g, u = kept(g), kept(u)
    y, slope = silu(g)
    down, back_down = row_linear(y * u, f"{name}.down")

    def backward(dy):
        ds = kept(back_down(dy))
        return back_gu(ds * u * slope, ds * y)

    return down, backward


def sparse_mlp(x, name):
    chosen, w, back_router = router(x, f"{name}.router")
    gu, back_gu = expert_linear(x, f"{name}.experts.gate_up", chosen)
    g, u = np.split(kept(gu), 2, -1)
    y, slope = silu(g)
    out, back_down = expert_linear(y * u * w[..., None], f"{name}.experts.down", chosen, True)
    shared, back_shared = mlp(x, f"{name}.shared") if experts.shared_ffn else (0, np.zeros_like)

    def backward(dy):
        dh = back_down(dy)
        ds, dw = kept(dh * w[..., None]), rowsum(dh * (y * u))[..., 0]
        dx = back_shared(dy) + back_gu(np.concatenate([ds * u * slope, ds * y], -1))
        return dx + back_router(dw) + 0

    return out + shared + 0, backward


def block(x, number, step):
    name = f"blocks.{number}"
    first, second = (dropout(x.shape, step, 2 * number + i) for i in (0, 1))
    h, back_h = norm(x, f"{name}.attention_norm")
    *qkv, back_qkv = linear(h, *(f"{name}.attention.{part}" for part in ("query", "key", "value")))
    a, back_a = attention(*qkv)
    out, back_out = row_linear(a, f"{name}.attention.out")
    m = x + out * first + 0
    n, back_n = norm(m, f"{name}.mlp_norm")
    down, back_down = (sparse_mlp if sparse[number] else mlp)(n, f"{name}.mlp")

    def backward(dx):
        dm = dx + back_n(back_down(dx * second)) + 0
        return dm + back_h(back_qkv(*back_a(back_out(dm * first)))) + 0

    return m + down * second + 0, backward


def forward_and_backward(step):
    """Fill `uses`, and return the summed loss."""
    uses.update({name: [] for name in weight})
    inputs, targets = batch(step)
    x, back_x = embedding(inputs, "embed")
    passes = [back_x]
    for number in range(model.layers):
        x, back_x = block(x, number, step)
        passes.append(back_x)
    z, back_z = norm(x, "norm")
    logits, back_logits = linear(z, "embed" if model.tied else "head", output_layer=True)
    losses, dy = cross_entropy(logits, targets)
    for backward in reversed([*passes, back_z, back_logits]):
        dy = backward(dy)
    return tree(rowsum(losses)).item()


# step.md


def blocks():
    """Each block's parameter, index and rows."""
    for name, shape, split in parameters():
        size = max(1, 16384 // math.prod(shape[1:]))
        slices = np.split(np.arange(shape[0]), grain if split else 1)
        cut = [rows[first : first + size] for rows in slices for first in range(0, len(rows), size)]
        yield from ((name, index, rows) for index, rows in enumerate(cut))


def learning_rate(step):
    if step <= schedule.warmup:
        return optimizer.lr * (step / schedule.warmup)
    if schedule.kind == "constant":
        return optimizer.lr
    p = (step - schedule.warmup) / (train.steps - schedule.warmup)
    left = 1 - p if schedule.kind == "linear" else 0.5 * (1 + sin_cos(math.pi * p)[1])
    return optimizer.lr * (schedule.final + (1 - schedule.final) * left)


def adamw(w, m, v, grad, scale, step):
    beta1, beta2, lr = optimizer.beta1, optimizer.beta2, learning_rate(step)
    correction1, correction2 = 1 - power(beta1, step), 1 - power(beta2, step)
    decay = optimizer.weight_decay if w.ndim > 1 else 0
    g = grad * f32(scale)
    v[:] = flush(v * f32(beta2) + g * g * f32(1 - beta2))
    m[:] = np.where(v == 0, 0, flush(m * f32(beta1) + g * f32(1 - beta1)))
    divisor = np.sqrt(v) * f32(1 / np.sqrt(correction2)) + f32(optimizer.eps)
    w[:] = w * f32(1 - lr * decay) - m * f32(lr / correction1) / divisor


def muon(w, velocity, grad, scale, step):
    def times(x, y):
        return int8_chain(x, y) if most and len(y) >= 32 else chain(x, y)

    a, b, c = 3.4445, -4.7750, 2.0315
    momentum = getattr(optimizer, "momentum", 0.95)
    g = grad * f32(scale * (1 - momentum))
    velocity[:] = flush(velocity * f32(momentum) + g)
    x = bf(g + velocity * f32(momentum))
    x = bf(x * f32(1 / max(math.sqrt(math.fsum(rowsum(x, x).ravel())), 1e-7)))
    tall = w.shape[0] > w.shape[1]
    x = x.T if tall else x
    for i in range(5):
        lacking = math.prod([a] * (2 * i))
        gram = bf(times(x, x.T) + 0)
        p = bf(gram * f32(b / a * lacking) + times(gram, gram) * f32(c / a * lacking * lacking))
        x = bf(times(p, x) + x + 0)
    x = x.T if tall else x
    u = x * f32(0.2 * math.sqrt(max(w.shape)) * math.prod([a] * 5))
    w[:] = w - (u + w * f32(optimizer.weight_decay)) * f32(learning_rate(step))


def is_hidden(name):
    in_a_block = name.startswith("blocks.") and ".router." not in name
    return rule == "muon" and in_a_block and weight[name].ndim == 2


def is_counted(name):
    """Whether it gets counts of routes in place of a gradient."""
    return name.endswith(".router.bias")


# step.md: integer sums. No value here is infinite.


def cap(name):
    return 2 ** (31 - (len(uses[name]) * L).bit_length())


def integer_sum(name, q, step):
    """The gradient, and whether it saturates."""
    q = q.reshape(-1, *[1] * (weight[name].ndim - 1))
    terms = len(uses[name]) * L
    r = words((train.seed, "offsets", step), 1 + terms)
    p = (np.argsort(r[1:], kind="stable") + (int(r[0]) + 0.5) * 2**-32) / terms
    total, saturates = 0, False
    for u, leaves in enumerate(uses[name]):
        for leaf, x in enumerate(leaves):
            t = fma(x, 1 / q, f32(p[u * L + leaf] - 0.5))
            saturates |= abs(t).max() > cap(name)
            total = total + np.rint(np.clip(t, -cap(name), cap(name))).astype(int)
    return f32(total) * q, saturates


def bound(y):
    return f32(min(max(y, 2**-100), 2**100))


def term_of(name):
    largest = float(max(abs(x).max() for leaves in uses[name] for x in leaves))
    return largest and 2.0 ** max(math.ceil(math.log2(largest)), -126)


def is_noisy(name, q, g):
    term, terms, rows = term_of(name), len(uses[name]) * L, g.reshape(len(q), -1)
    squares = rowsum(rows, rows)[:, 0]
    errors = np.minimum(q * q * f32(rows.shape[1] * terms * (1 / 6)), squares)
    size, error = (sum(int(x * 2**149) for x in each.tolist()) for each in (squares, errors))
    usual = int(term * term * 2**149) * terms // 16 if g.size <= 16 else 0
    return q.max() > bound(term * 2**-10) and (q.max() > term or 9 * error > max(size, usual))


def last_try(state, step):
    """A function from a parameter's quanta to that try's. Both tries have the same terms."""
    terms = {name: term_of(name) for name in state}
    first = {name: arrays[-1][:, 0] for name, arrays in state.items()}
    fresh = {name: bound(terms[name] * 2**-13) for name in state}
    if step <= 1 + train.delay:
        return lambda name, q: np.full_like(q, 1 if is_counted(name) else fresh[name])
    sums = {name: integer_sum(name, first[name], step) for name in state}
    saturated = [name for name in state if sums[name][1]]
    learned = [name for name in state if terms[name] and not is_counted(name)]
    if noisy := [name for name in learned if is_noisy(name, first[name], sums[name][0])]:
        return lambda name, q: np.full_like(q, fresh[name]) if name in noisy + saturated else q
    lifts = {name: bound(terms[name] * 32 / cap(name)) for name in saturated}
    return lambda name, q: np.maximum(q, lifts.get(name, 0))


def next_quanta(name, arrays, grad, scale, step, tried):
    quanta, term = arrays[-1], term_of(name)
    q = tried(name, quanta[:, 0])
    quanta[:] = np.maximum(quanta[:, -1:], 1 if is_counted(name) else 2**-100)
    if not term or is_counted(name):
        return
    last = tried(name, quanta[:, -1])
    rows = abs(grad).reshape(len(last), -1)
    total, root = rowsum(rows)[:, 0], math.sqrt(L * len(uses[name]))
    wanted, unit = total * f32(0.25 / rows.shape[1] / root), float(bound(1 / (scale * root)))
    if not is_hidden(name):
        smallest = np.sqrt(arrays[2].reshape(rows.shape).min(1))
        wanted = np.minimum(wanted, smallest * f32(unit * 2))
    wanted = np.minimum(wanted, bound(term * 2**-4))
    wanted = np.where(total == 0, np.minimum(last, bound(term * 2**-8)), wanted)
    wanted = np.where(q > term, bound(term * 2**-13), wanted)
    wanted = np.minimum(wanted, last * (2 if step > 1 else 32))
    new = np.clip(wanted, bound(term * 32 / cap(name)), f32(2**100))
    own_floors = not optimizer.clip or optimizer.clip > optimizer.eps * 2**30
    if own_floors and not is_hidden(name) and name not in ("embed.weight", "head.weight"):
        largest = np.sqrt(arrays[2].reshape(rows.shape).max(1))
        own = np.maximum(largest, f32(optimizer.eps)) * f32(unit * 2**-2)
        new = np.minimum(new, np.maximum(np.maximum(own, last * 2**-4), 2**-100))
    quanta[:, -1] = new


# step.md: the state, and a whole step.


def digest(state):
    total = np.zeros(1024, "<u2")
    for name, index, rows in blocks():
        content = b"".join(array[rows].astype("<f4").tobytes() for array in state[name])
        label = name.encode() + struct.pack("<II", len(name.encode()), index)
        total += np.frombuffer(blake3(content + label).digest(2048), "<u2")
    return blake3(total.tobytes()).hexdigest()


def initial_state(name, shape):
    """It also sets the `weight` that passes read."""
    w = weight[name] = initial(name, shape)
    arrays = [w, *np.zeros((0 if is_counted(name) else 1 if is_hidden(name) else 2, *shape), f32)]
    if train.delay:
        weight[name] = w.copy()
        arrays += [weight[name], w.copy()]
    if train.gradients == "integer":
        arrays.append(np.zeros((len(w), 1 + train.delay), f32))
    return arrays


def summed_gradients(state, step, tried):
    if train.gradients != "integer":
        return {name: sum(map(tree, uses[name])) for name in state}
    quanta = {name: tried(name, arrays[-1][:, 0]) for name, arrays in state.items()}
    return {name: integer_sum(name, quanta[name], step)[0] for name in state}


def update(name, arrays, grad, scale, step, tried):
    w, before = arrays[0], arrays[0].copy()
    if is_counted(name):
        w += f32(np.sign(f64(grad).sum() - f64(grad) * experts.count)) * f32(experts.bias_rate)
    elif is_hidden(name):
        count = experts.count * (1 + name.endswith("gate_up")) if ".experts." in name else 1
        for matrix in zip(*(np.split(x, count) for x in (*arrays[:2], grad)), strict=True):
            muon(*matrix, scale, step)
    else:
        adamw(*arrays[:3], grad, scale, step)
    if train.delay:
        next_, later = arrays[-3:-1]
        next_[:] = later
        later[:] = w + (w - before)
    if train.gradients == "integer":
        next_quanta(name, arrays, grad, scale, step, tried)


def main():
    state = {name: initial_state(name, shape) for name, shape, _ in parameters()}
    n = train.batch * data.seq
    for step in range(1, train.steps + 1):
        loss = forward_and_backward(step)
        tried = last_try(state, step) if train.gradients == "integer" else None
        gradient = summed_gradients(state, step, tried)
        parts = [gradient[name][rows].ravel() for name, _, rows in blocks() if not is_counted(name)]
        norm = math.sqrt(math.fsum(rowsum(g, g).item() for g in parts)) / n
        scale = min(1, optimizer.clip / (norm + 1e-6)) / n if optimizer.clip else 1 / n
        for name, arrays in state.items():
            update(name, arrays, gradient[name], scale, step, tried)
        print(step, f32(loss / n), f32(norm), digest(state), flush=True)


if __name__ == "__main__":
    main()
