"""The known-answer test that each rank runs at start."""

from collections.abc import Iterator
from math import prod

import numpy as np
from blake3 import blake3

from samebits.arithmetic import elementary, float_mode, kernels, random
from samebits.arithmetic.floats import BF16, F32, Array
from samebits.arithmetic.precision import Format
from samebits.errors import Diverged

# Made by the oracle, which the tests hold to them too.
KNOWN = {
    "products": "da7213383b3baf3e",
    "int8_products": "47e5f8dce8994879",
    "attention": "8b0b2b897044c1e3",
    "int8_attention": "a422b4e2217364dc",
    "int8_forward": "175d0b59e230d19d",
    "recurrences": "ad4dd9afa39db4d7",
    "rows": "ad996d008b010a4b",
    "integer_sums": "3c7537ff79f34385",
    "optimizers": "929e200a74a7dc6f",
    "functions": "4afbe384b8f79101",
}


def _values(*shape: int) -> Array:
    """Numbers in [-4, 4) with full mantissas."""
    words = np.arange(sum(shape), sum(shape) + prod(shape), dtype=np.uint32) * 0x9E3779B9
    return (words * words).view(np.int32).astype(F32).reshape(shape) / F32(1 << 29)


def _products() -> Iterator[Array]:
    for operands in (Format.FP32, Format.BF16):
        a, b, out = _values(11, 111), _values(37, 111), _values(11, 37)
        kernels.matmul(out, a, b.T, 3, [out], operands)
        yield out
        kernels.matmul(a, kernels.to_bf16(out.T).T, kernels.to_bf16(b), operands=operands)
        yield a


def _int8_products() -> Iterator[Array]:
    a, b, out = _values(11, 600), _values(37, 600), _values(11, 37)
    kernels.matmul(out, a, b.T, 2, [out], Format.INT8)
    yield out
    kernels.matmul(a, kernels.to_bf16(out.T).T, kernels.to_bf16(b), operands=Format.INT8)
    yield a


def _attention() -> Iterator[Array]:
    for operands in (Format.FP32, Format.BF16):
        q, k, v, out, dq, dk, dv = arrays = _values(7, 1, 35, 1, 18)
        kernels.attention(out, q, k, v, 0.1, operands=operands)
        kernels.attention_backward(dq, dk, dv, out, q, k, v, 0.1, operands=operands)
        yield arrays


def _int8_attention() -> Iterator[Array]:
    q, k, v, dout, dq, dk, dv = arrays = _values(7, 1, 35, 1, 18)
    kernels.attention_backward(dq, dk, dv, dout, q, k, v, 0.1, operands=Format.INT8)
    yield arrays


def _int8_forward() -> Iterator[Array]:
    (q, out), (k, v) = _values(2, 1, 35, 1, 18), _values(2, 1, 150, 1, 18)
    kernels.attention(out, q, k, v, 0.1, operands=Format.INT8, offsets=np.array([115], np.int32))
    yield out


def _recurrences() -> Iterator[Array]:
    positions = np.array([[0, 1, 2, 0, 1]], np.int32)
    q, k, v, out, errors, dq, dk, dv = arrays = _values(8, 1, 5, 1, 18) / F32(4)
    log_decay, beta, dlog_decay, dbeta = gates = _values(4, 1, 5, 1, 2) / F32(4)
    kernels.delta_rule(out, q, k, v, log_decay, beta, positions, errors)
    read = out, q, k, errors, log_decay, beta, positions
    kernels.delta_rule_backward(dq, dk, dv, dlog_decay, dbeta, *read)
    yield from (arrays, gates)
    x, y, dx = rows = _values(3, 1, 5, 18)
    taps, dtaps = _values(3, 18), _values(1, 3, 18)
    kernels.causal_conv(y, x, taps, positions)
    kernels.causal_conv_backward(dx, dtaps, y, x, taps, positions)
    yield from (rows, dtaps)


def _rows() -> Iterator[Array]:
    x, y, z = arrays = _values(3, 3, 38)
    index, gain, half = np.arange(3, dtype=np.int32), _values(38), np.empty((3, 38), BF16)
    for kind in kernels.ACTIVATIONS:
        kernels.activation(half, x, kind, y)
        kernels.activation_backward(z, kernels.widened(half), x, kind)
        yield z
    kernels.norm(z, x, gain, 1e-5)
    kernels.norm_backward(x, y, z, x, gain, 1e-5, center=True)
    kernels.rotary(z[:, None], z[:, None], x[:, :19], y[:, :19], index)
    kernels.scatter_add(x, index // 2, y)
    kernels.add(y, [x, y, z])
    stats, factors, losses = _values(2, 3, 3), _values(2, 3), _values(3)
    kernels.cross_entropy_leaves(stats, z, index, 0, 37)
    kernels.cross_entropy(losses, factors, stats, gain[:3])
    kernels.cross_entropy_backward(z, z, factors, index, gain[:3], 0)
    yield from (arrays, losses)


def _integer_sums() -> Iterator[Array]:
    sums, flags = np.empty((3, 37), np.int32), np.zeros(3, np.int32)
    x, quanta = _values(3, 37), np.array([[0.001, 0.07, 1], [1, 2, 1]], F32)
    offsets = np.array([[0.3], [0.5]], F32)
    kernels.add_rounded(sums, flags, x, quanta[0], offsets[0], 1000, True)
    kernels.add_rounded(sums, flags, np.rint(x), quanta[1], offsets[1], 1000, False)  # with ties
    yield from (sums, flags)


def _optimizers() -> Iterator[Array]:
    weight, m, grad = arrays = _values(3, 41)
    v, rule = m * m, {"scale": 0.3, "lr": 0.1, "weight_decay": 0.1}
    adam = {"beta1": 0.9, "beta2": 0.95, "eps": 1e-8, "correction1": 0.2, "correction2": 0.1}
    kernels.adamw(weight, m, v, grad, None, **rule, **adam)
    kernels.sgd(weight, m, grad, None, momentum=0.9, **rule)
    yield from (arrays, v, np.array(kernels.sum_squares(arrays)))


def _functions() -> Iterator[Array]:
    x = _values(19)
    yield from (*elementary.sin_cos(x), elementary.tanh(x), elementary.power(x * x, x))
    yield random.normal(1, "selftest", 2, 3, 19)


def answers() -> dict[str, str]:
    """A short hash of each family's results on fixed inputs."""
    families = (
        *(_products, _int8_products, _attention, _int8_attention, _int8_forward),
        *(_recurrences, _rows, _integer_sums, _optimizers, _functions),
    )
    return {
        family.__name__[1:]: blake3(b"".join(x.tobytes() for x in family())).hexdigest(8)
        for family in families
    }


def wrong_answers() -> list[str]:
    return [name for name, answer in answers().items() if answer != KNOWN[name]]


class WrongAnswer(Diverged):
    """A kernel gave other bits than it must. That takes no second opinion."""


def check() -> None:
    """Raises Diverged unless this thread, with the kernels now chosen, computes the known bits."""
    float_mode.require_standard()
    if wrong := wrong_answers():
        raise WrongAnswer(
            f"The self-test got wrong bits in {', '.join(wrong)} with the "
            f"{kernels.instruction_set()} kernels. The cause is a bad build or a faulty "
            "processor. Reinstall samebits, or try another layout.isa."
        )
