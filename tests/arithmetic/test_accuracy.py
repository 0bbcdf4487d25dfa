"""Our own functions are close to the true ones, and the kernels compute what their names say."""

import math
from fractions import Fraction

import numpy as np
import pytest

from samebits.arithmetic import elementary, floats, kernels
from tests import needs

F32 = np.float32
RNG = np.random.default_rng(0)
erfc = np.vectorize(math.erfc)


def spread(low, high):
    """Even steps, and magnitudes down to 1e-12."""
    small = np.geomspace(1e-12, 1, 2001)
    x = np.concatenate([np.linspace(low, high, 100_001), small, -small])
    return x[(low <= x) & (x <= high)]


def ulps(got, true):
    return np.max(np.abs(got - true) / np.spacing(np.abs(true).astype(got.dtype)))


@pytest.mark.parametrize(
    ("ours", "true", "x", "limit"),
    [
        (elementary.exp, np.exp, spread(-708, 709), 2),
        (elementary.log, np.log, np.geomspace(5e-324, 1e308, 100_001), 4),
        (elementary.log, np.log, spread(0.4, 2.5), 4),
        (elementary.sin, np.sin, spread(-1e6, 1e6), 3),
        (elementary.cos, np.cos, spread(-1e6, 1e6), 3),
        (elementary.tanh, np.tanh, spread(-25, 25), 5),
    ],
)
def test_float64_functions(ours, true, x, limit):
    assert ulps(ours(x), true(x)) <= limit


def test_powers():
    base, exponent = RNG.uniform(0.5, 1e6, 9999), RNG.uniform(-1, 1, 9999)
    np.testing.assert_allclose(elementary.power(base, exponent), base**exponent, rtol=1e-14)
    steps = np.arange(100_000)
    np.testing.assert_allclose(elementary.power(0.999, steps), 0.999**steps, rtol=1e-13)
    assert elementary.power([0, 0, 1, 0.9], [0, 3, 7, 1e9]).tolist() == [1, 0, 1, 0]


def test_float64_functions_at_their_edges():
    x, nan, inf = np.array([-np.inf, -1e300, 0, 1e300, np.inf, np.nan]), np.nan, np.inf
    np.testing.assert_equal(elementary.exp(x), [0, 0, 1, inf, inf, nan])
    np.testing.assert_equal(elementary.log([-1, 0, 1, inf, nan]), [nan, -inf, 0, inf, nan])
    np.testing.assert_equal(elementary.cos(x), [nan, nan, 1, nan, nan, nan])
    np.testing.assert_equal(elementary.tanh(x), [-1, -1, 0, 1, 1, nan])


def sigmoid(x):
    return 1 / (1 + np.exp(-x))


TRUE = {
    "relu": lambda x: np.maximum(x, 0),
    "exp": np.exp,
    "sigmoid": sigmoid,
    "tanh": np.tanh,
    "silu": lambda x: x * sigmoid(x),
    "gelu": lambda x: x * erfc(-x / math.sqrt(2)) / 2,
    "gelu_tanh": lambda x: x * sigmoid(math.sqrt(8 / math.pi) * (x + 0.044715 * x**3)),
}


def activation(kind, x):
    y, slope = np.empty((2, x.size), F32)
    kernels.activation(y, x, kind)
    kernels.activation_backward(slope, np.ones_like(x), x, kind)
    return y, slope


@pytest.mark.parametrize(
    ("kind", "low", "high", "limit"),
    [
        ("exp", -87, 88.3, 1.5),
        ("sigmoid", -80, 80, 3),
        ("tanh", -20, 20, 2),
        ("silu", -80, 80, 4),
        ("gelu", -2, 20, 10),
        ("gelu_tanh", -2, 20, 10),
    ],
)
def test_float32_activations(kind, low, high, limit):
    x = spread(low, high).astype(F32)
    assert ulps(activation(kind, x)[0], TRUE[kind](x.astype(float))) <= limit


@pytest.mark.parametrize("kind", kernels.ACTIVATIONS)
def test_activation_slopes_and_tails(kind):
    x = np.linspace(-15, 15, 30_000).astype(F32)
    (y, slope), true, wide = activation(kind, x), TRUE[kind], x.astype(float)
    np.testing.assert_allclose(y, true(wide), rtol=4e-7, atol=2e-7)
    np.testing.assert_allclose(slope, (true(wide + 1e-5) - true(wide - 1e-5)) / 2e-5, 1e-6, 2e-6)
    assert np.isnan(activation(kind, F32([np.nan]))[0])


def test_the_emulated_fma_rounds_once():
    # Products just beside a tie of the sum, where rounding to float64 first goes wrong.
    step = RNG.integers(1, 200, 3000) * 2.0**-23
    scale = RNG.choice([1, -1, 2.0**-126], step.size)
    a, b = F32(1 + step), F32((1 - step) * 2.0**-24 * RNG.choice([1, -1], step.size))
    a, c = F32(a * scale), F32(RNG.uniform(1, 2, step.size) * scale)
    got = floats.fma(a, b, c)
    assert (got != F32(a.astype(float) * b + c)).any()
    for x, y, z, result in zip(a.tolist(), b.tolist(), c.tolist(), got, strict=True):
        exact = Fraction(x) * Fraction(y) + Fraction(z)
        near = [result, np.nextafter(result, F32(9)), np.nextafter(result, F32(-9))]
        assert min(near, key=lambda value: abs(Fraction(float(value)) - exact)) == result


def test_the_tree_is_the_order_of_a_product():
    a, out = F32([[2**24, 1, 1, 1]]), np.empty((1, 1), F32)
    sums = []
    for leaves in (1, 4):
        kernels.matmul(out, a, np.ones((4, 1), F32), leaves)
        sums.append(out.item() - 2**24)
    assert sums == [0, 2]


def compare(function, inputs, results):
    """`results` are the value of `function`, then its gradients for the last input upstream."""
    torch = needs.module("torch")
    *leaves, upstream = (torch.tensor(x, dtype=torch.float64, requires_grad=True) for x in inputs)
    y = function(torch.nn.functional, *leaves)
    for got, true in zip(results, [y, *torch.autograd.grad(y, leaves, upstream)], strict=True):
        np.testing.assert_allclose(got, true.detach().numpy(), rtol=1e-5, atol=1e-5)


@pytest.mark.parametrize("causal", [False, True])
def test_attention_agrees_with_pytorch(causal):
    q, k, v, dout, out, dq, dk, dv = RNG.standard_normal((8, 2, 45, 3, 20), F32)
    kernels.attention(out, q, k, v, 0.3, causal=causal)
    kernels.attention_backward(dq, dk, dv, dout, q, k, v, 0.3, causal=causal)
    compare(
        lambda f, *x: f.scaled_dot_product_attention(*x, is_causal=causal, scale=0.3),
        [x.swapaxes(1, 2) for x in (q, k, v, dout)],
        [x.swapaxes(1, 2) for x in (out, dq, dk, dv)],
    )


def test_attention_dropout_has_the_right_rate_and_gradient():
    q, k, v, dout, out, dq, dk, dv, kept = RNG.standard_normal((9, 1, 64, 1, 64), F32)
    options = {"causal": False, "dropout": 0.25, "seeds": np.uint32([[5]])}
    kernels.attention(kept, q * 0, k, np.eye(64, dtype=F32)[None, :, None], 1.0, **options)
    assert abs((kept == 0).mean() - 0.25) < 0.03
    assert abs(kept.mean() * 64 - 1) < 0.04
    kernels.attention(out, q, k, v, 0.1, **options)
    kernels.attention_backward(dq, dk, dv, dout, q, k, v, 0.1, **options)
    compare(
        lambda f, q, k, v: (q @ k.T * 0.1).softmax(1) * q.new_tensor(kept[0, :, 0] * 64) @ v,
        [x[0, :, 0] for x in (q, k, v, dout)],
        [x[0, :, 0] for x in (out, dq, dk, dv)],
    )


@pytest.mark.parametrize("center", [False, True])
def test_norms_agree_with_pytorch(center):
    x, dy, y, dx, products = RNG.standard_normal((5, 6, 37), F32) + 1
    gain, dgain = RNG.standard_normal((2, 37), F32)
    kernels.norm(y, x, gain, 1e-3, center=center)
    kernels.norm_backward(dx, products, dy, x, gain, 1e-3, center)
    kernels.column_sums(dgain, products, 3)
    compare(
        lambda f, x, gain: (f.layer_norm if center else f.rms_norm)(x, [37], gain, eps=1e-3),
        [x, gain, dy],
        [y, dx, dgain],
    )


def test_cross_entropy_agrees_with_pytorch_and_ignores_padding():
    logits, targets = RNG.standard_normal((9, 60), F32) * 5, np.arange(0, 36, 4, dtype=np.int32)
    exps, weights = logits.copy(), RNG.random(9, F32)
    exps[:, 37:] = np.nan
    stats, losses, factors = np.empty((3, 9, 3), F32), np.empty(9, F32), np.empty((3, 9), F32)
    kernels.cross_entropy_leaves(stats, exps, targets, 0, 37)
    kernels.cross_entropy(losses, factors, stats, weights)
    kernels.cross_entropy_backward(exps, exps, factors, targets, weights, 0)
    assert not exps[:, 37:].any()
    compare(
        lambda f, x: f.cross_entropy(x, x.new_tensor(targets).long(), reduction="none"),
        [logits[:, :37], weights],
        [losses / weights, exps[:, :37]],
    )
