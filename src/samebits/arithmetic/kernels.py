"""The fast kernels. `oracle` defines what each computes, as does docs/canonical-order/.

`kernel(...)` runs at once. `kernel.bind(...)` checks the shapes once and returns a call that can
be repeated on the same buffers for almost nothing. Outputs come first. An array of uint16 is
bfloat16. Rows may have any stride, but the last axis must be contiguous, except in the operands
of a product. Leading axes beyond those a kernel needs are merged. Kernels release the GIL and
may be called from several threads.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import zip_longest
from typing import Generic, NamedTuple, ParamSpec

import numpy as np

from samebits.arithmetic import _native, oracle, tree
from samebits.arithmetic.floats import BF16, F32, SOFTMAX_FLOOR, Array
from samebits.arithmetic.machine import ORACLE, configure, instruction_set, instruction_sets
from samebits.arithmetic.oracle import Arrays, Rounding
from samebits.arithmetic.precision import Format

__all__ = ["BF16", "Array", "configure", "instruction_set", "instruction_sets"]

Call = Callable[[], None]
P = ParamSpec("P")

ACTIVATIONS = ("relu", "silu", "gelu", "gelu_tanh", "sigmoid", "tanh", "exp")  # as in job.h


class NativeCall(NamedTuple):
    """A call as the C module takes it. See native/job.h."""

    name: str
    arrays: tuple[Array | None, ...]
    integers: tuple[int, ...]
    reals: tuple[float, ...]


Watcher = Callable[[NativeCall, Call], Call]


class _Watching:
    """One for the process, as the instruction set is, so that no caller of a kernel escapes it."""

    watcher: Watcher | None = None


def watch(watcher: Watcher | None) -> None:
    """From now on `watcher` wraps each call that this process binds, as spot checks need."""
    _Watching.watcher = watcher


def watched(described: NativeCall, call: Call) -> Call:
    """`call` as the watcher wraps it. With the oracle nothing is watched, so nothing is cleared."""
    watcher = _Watching.watcher
    return watcher(described, call) if watcher and instruction_set() != ORACLE else call


class Kernel(Generic[P]):
    """Wraps a function that binds a kernel's arguments."""

    def __init__(self, binder: Callable[P, Call]) -> None:
        self._binder = binder
        self._oracle: Callable[P, None] = getattr(oracle, binder.__name__)
        self.__doc__ = binder.__doc__

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> None:
        self.bind(*args, **kwargs)()

    def bind(self, *args: P.args, **kwargs: P.kwargs) -> Call:
        if instruction_set() == ORACLE:
            return partial(self._oracle, *args, **kwargs)
        return self._binder(*args, **kwargs)


def _bind(
    name: str,
    arrays: tuple[Array | None, ...],
    integers: tuple[int, ...] = (),
    reals: tuple[float, ...] = (),
) -> Call:
    try:
        call = _native.bind(name, arrays, integers, reals)
    except ValueError as error:
        given = ", ".join("None" if x is None else f"{x.dtype}{list(x.shape)}" for x in arrays)
        raise ValueError(f"{name}: {error}. The arrays: {given}.") from None
    return watched(NativeCall(name, arrays, integers, reals), call)


@Kernel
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
) -> Call:
    """out[M, N] = a[M, K] @ b[K, N] by the tree over `leaves` slices of K, plus the addends.

    With lists for `a` and `b`, a leaf runs through its slice of each pair in turn. Both are first
    converted to `operands`. Every leaf and every sum is rounded to `sums`. `out` may be one of the
    addends. Panels are what `pack` made of `a` or of `b`.
    """
    pairs = oracle.pairs(a, b)
    operands = oracle.product_format(pairs, leaves, operands)
    if len(addends) > len(pairs):
        x, y = pairs[0]
        pairs += [(x[..., :0], y[:0])] * (len(addends) - len(pairs))
    triples = (x for pair, addend in zip_longest(pairs, addends) for x in (addend, *pair))
    arrays = out, left_panels, right_panels, *triples
    return _bind("matmul", arrays, (operands, *tree.leaf_merges(leaves)), (sums is Format.BF16,))


@Kernel
def pack(panels: Array, lines: Sequence[Array], right: bool, leaves: int, operands: Format) -> Call:
    """Converts a product's `a` or, if `right`, its `b` transposed, once for many products.

    `panels` has the shape that `panels.shape` gives, and is fastest if it starts on a cache line.
    """
    return _bind("pack", (panels, *lines), (operands, right, leaves))


@Kernel
def add(
    out: Array,
    values: Sequence[Array],
    merges: Sequence[int] | None = None,
    sums: Format = Format.FP32,
) -> Call:
    """The sum by a schedule from `tree.merges`, or from left to right. `out` may be a value.

    Every value and every sum is rounded to `sums`.
    """
    name = "add_bf16" if sums is Format.BF16 else "add"
    return _bind(name, (out, *values), tuple(merges or oracle.left_to_right(len(values))))


@Kernel
def convert(out: Array, x: Array) -> Call:
    """Rounds, widens or copies."""
    return _bind("convert", (out, x))


@Kernel
def column_sums(
    out: Array, x: Array, leaves: int = 1, addends: Sequence[Array] = (), sums: Format = Format.FP32
) -> Call:
    """out[C] = the sum of the rows of x[R, C] by the tree over `leaves`, plus the addends."""
    return matmul.bind(out, np.ones(x.size // max(out.size, 1), F32), x, leaves, addends, sums=sums)


@Kernel
def row_sums(out: Array, x: Array, y: Array | None = None) -> Call:
    """out[R] = the sums of x[R, C], or of x * y."""
    return _bind("row_sums", (out, x, y))


@Kernel
def scatter_add(out: Array, index: Array, x: Array) -> Call:
    """out[index[r]] += x[r], in order. An index outside `out` is skipped."""
    return _bind("scatter_add", (out, index, x))


@Kernel
def add_rounded(
    sums: Array, flags: Array, x: Array, quanta: Array, offset: Array, cap: int, first: bool
) -> Call:
    """Adds x[R, C] to the int32 `sums`, in whole `quanta`[R]. If `first`, they begin at zero.

    Each term gets `offset`[1] before it is rounded, and is then held within `cap`. flags[R] gain 1
    where a term was beyond that, and 2 where a value was not finite. Their other bits are a
    float32: the largest magnitude so far, rounded up to a normal power of two unless it is 0.
    """
    return _bind("add_rounded", (sums, flags, x, quanta, offset), (cap, first))


@Kernel
def matmul_rounded(
    out: Array,
    a: Array,
    b: Array,
    rounding: Rounding,
    leaves: int = 1,
    operands: Format = Format.FP32,
    left_panels: Array | None = None,
    right_panels: Array | None = None,
) -> Call:
    """`matmul` and then `add_rounded` into `out`, with no float32 result in between."""
    flags, quanta, offset, cap, first = rounding
    operands = oracle.product_format([(a, b)], leaves, operands)
    arrays = out, left_panels, right_panels, None if first else out, a, b, quanta, offset, flags
    return _bind("matmul_rounded", arrays, (operands, *tree.leaf_merges(leaves)), (0, cap))


@Kernel
def activation(out: Array, x: Array, kind: str, up: Array | None = None) -> Call:
    """out = f(x), or f(x) * up, for one of ACTIVATIONS."""
    return _bind("activation", (out, x, up), (ACTIVATIONS.index(kind),))


@Kernel
def activation_backward(
    dx: Array,
    dy: Array,
    x: Array,
    kind: str,
    up: Array | None = None,
    dup: Array | None = None,
    out: Array | None = None,
) -> Call:
    """`out`, which must overlap no input, gets the forward result again."""
    return _bind("activation_backward", (dx, dy, x, up, dup, out), (ACTIVATIONS.index(kind),))


@Kernel
def norm(
    out: Array, x: Array, gain: Array, eps: float, bias: Array | None = None, center: bool = False
) -> Call:
    """RMSNorm, or LayerNorm if `center`."""
    return _bind("norm", (out, x, gain, bias), (center,), (eps,))


@Kernel
def norm_backward(
    dx: Array,
    products: Array,
    dy: Array,
    x: Array,
    gain: Array,
    eps: float,
    center: bool = False,
    addend: Array | None = None,
) -> Call:
    """dx = the gradient plus `addend`. The column sums of `products` are the gain's gradient."""
    return _bind("norm_backward", (dx, products, dy, x, gain, addend), (center,), (eps,))


@Kernel
def rotary(
    out: Array, x: Array, cos: Array, sin: Array, positions: Array, inverse: bool = False
) -> Call:
    """Turns features i and i + D/2 of x[R, H, D] by row positions[r] of the tables [P, D/2]."""
    return _bind("rotary", (out, x, cos, sin, positions), (inverse,))


def _limits(spans: Array | None) -> tuple[Array | None, Array | None]:
    return (None, None) if spans is None else (spans[0], spans[1])


@Kernel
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
) -> Call:
    """Queries [B, T, H, D] against keys [B, S, G, D] and values [B, S, G, E].

    Query head h uses key head (first + h) // group. Query t of sequence b is at position
    offsets[b] + t, so k and v may be a cache. With seeds[B, H], probabilities are dropped.
    It sees only the keys j from spans[0, b, t] up to spans[1, b, t] whose visible[b, j] is not 0.
    sinks[B, T, H] are the unscaled scores of one more key, which has no value.
    Only `Format.INT8` reads positions[B, T], which count from the start of each query's document.
    If all sequences have the same k and v, it can keep their quantized `bands` for later calls, in
    float32 [G, S // 128, `int8_attention.band_words`] with int32 stamps [G, S // 128]. The band
    from key j on is in slot j // 128. Zero its stamps at first, and whenever its tokens change.
    """
    under, kept = oracle.dropout_rule(dropout)
    arrays = (out, q, k, v, seeds, *_limits(spans), visible, sinks, offsets, positions)
    integers = group, first, operands, causal, under
    return _bind("attention", (*arrays, *(bands or (None, None))), integers, (scale, kept))


@Kernel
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
) -> Call:
    """dk and dv have a head for each query head, for the caller to add by the tree."""
    under, kept = oracle.dropout_rule(dropout)
    arrays = (dq, q, k, v, seeds, *_limits(spans), visible, sinks, dk, dv, dout, dsinks)
    return _bind(
        "attention_backward", arrays, (group, first, operands, causal, under), (scale, kept)
    )


@Kernel
def causal_conv(out: Array, x: Array, taps: Array, positions: Array) -> Call:
    """Convolves x[B, T, C] with taps[W, C]. Token t reads positions[b, t] earlier ones at most."""
    return _bind("causal_conv", (out, x, taps, positions))


@Kernel
def causal_conv_backward(
    dx: Array, dtaps: Array, dy: Array, x: Array, taps: Array, positions: Array
) -> Call:
    """dtaps is [B, W, C], with each sequence's own gradient."""
    return _bind("causal_conv_backward", (dx, x, taps, positions, dtaps, dy))


@Kernel
def delta_rule(
    out: Array,
    q: Array,
    k: Array,
    v: Array,
    log_decay: Array,
    beta: Array,
    positions: Array,
    errors: Array | None = None,
    states: Array | None = None,
) -> Call:
    """The gated delta rule on q and k [B, T, G, K], v [B, T, G, R * V] and gates [B, T, G, R].

    A document starts where its `positions` are 0. Backward needs the `errors` in place of v. With
    states[B, G, R, K * V], a sequence may go on from its state, and leaves its last one there.
    """
    return _bind("delta_rule", (out, q, k, v, log_decay, beta, positions, errors, states))


@Kernel
def delta_rule_backward(
    dq: Array,
    dk: Array,
    dv: Array,
    dlog_decay: Array,
    dbeta: Array,
    dout: Array,
    q: Array,
    k: Array,
    errors: Array,
    log_decay: Array,
    beta: Array,
    positions: Array,
) -> Call:
    arrays = dq, q, k, errors, log_decay, beta, positions, dk, dv, dlog_decay, dbeta, dout
    return _bind("delta_rule_backward", arrays)


@Kernel
def softmax(out: Array, x: Array, floor: float = SOFTMAX_FLOOR) -> Call:
    """A value that is further than `floor` under its row's largest gets 0."""
    return _bind("softmax", (out, x), (), (floor,))


@Kernel
def cross_entropy_leaves(
    stats: Array, logits: Array, targets: Array, first: int, vocab: int
) -> Call:
    """Fills stats[L, R, 3] for L leaves of the vocabulary, and makes the logits exponentials.

    Column 0 of logits[R, L * W] is token `first`. Tokens from `vocab` on are padding.
    """
    return _bind("cross_entropy_leaves", (stats, logits, targets), (first, vocab))


@Kernel
def cross_entropy(losses: Array, factors: Array, stats: Array, weights: Array) -> Call:
    """losses[R] and factors[L, R], from the stats of every leaf. Only its exp needs C."""
    return partial(oracle.cross_entropy, losses, factors, stats, weights, activation)


@Kernel
def cross_entropy_backward(
    dlogits: Array, exps: Array, factors: Array, targets: Array, weights: Array, first: int
) -> Call:
    """weights * (softmax - one-hot), for the leaves whose exponentials and factors are given."""
    return _bind("cross_entropy_backward", (dlogits, exps, factors, targets, weights), (first,))


@Kernel
def adamw(
    weight: Array, m: Array, v: Array, grad: Array, copy: Array | None, **rule: float
) -> Call:
    """One update, by the keywords of `oracle.adamw_scalars`. `copy` gets the new weights too."""
    return _bind("adamw", (weight, m, v, grad, copy), (), oracle.adamw_scalars(**rule))


@Kernel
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
) -> Call:
    return _bind("sgd", (weight, velocity, grad, copy), (), (scale, lr, momentum, weight_decay))


def sum_squares(x: Array) -> np.float32:
    """Of all of `x`, as one row."""
    out, row = np.empty(1, F32), x.reshape(-1)
    row_sums(out, row, row)
    return F32(out[0])


def _converted(x: Array, dtype: type) -> Array:
    out: Array = np.empty(x.shape, dtype)
    convert(out.reshape(-1), x.ravel())
    return out


def to_bf16(x: Array) -> Array:
    """A new array of `x` in bfloat16."""
    return _converted(x, BF16)


def rounded(x: Array, format: Format) -> Array:
    """Float32 values as `format` would keep them, still in float32. It may be `x` itself."""
    return widened(to_bf16(x)) if format is Format.BF16 and x.size else x


def widened(x: Array) -> Array:
    """A new array of `x` in float32."""
    return _converted(x, F32)
