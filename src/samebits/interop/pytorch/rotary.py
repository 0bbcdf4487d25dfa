"""Finds the rotary step before an attention, so that the kernel takes it and needs no tables."""

from collections.abc import Sequence
from dataclasses import replace
from itertools import product
from typing import NamedTuple

import numpy as np

from samebits import nn
from samebits.arithmetic.floats import Array
from samebits.interop.pytorch.calls import Call, either_way, in_order, is_op, resized
from samebits.interop.pytorch.folding import geometric
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value, spread
from samebits.nn.tensor import record


def _half(call: object, x: Call) -> int | None:
    """Which half of the last axis of `x` it is."""
    if isinstance(call, Call) and call.op == "slice" and call[0] is x and call["step"] == 1:
        size = call.shape[-1]
        if call["dim"] == 3 and 2 * size == call[0].shape[-1] and call["start"] in (0, size):
            return int(call["start"] // size)
    return None


def _by_table(call: object) -> tuple[Call, Array] | None:
    """The two sides of a tensor's product with a constant."""
    for x, table in either_way(call, "mul"):
        if isinstance(x, Call) and is_op(table, "constant"):
            return x, table["value"]
    return None


def _rotated_whole(call: Call) -> tuple[Call, Array, Array] | None:
    """x, cos and sin in `x * cos + cat(-second half, first half) * sin`."""
    for terms in either_way(call, "add"):
        straight, crossed = map(_by_table, terms)
        if straight and crossed and crossed[0].op == "cat" and crossed[0]["dim"] in (-1, 3):
            (x, cos), (turned, sin) = straight, crossed
            first, last = turned[0][0], turned[0][-1]
            halves = is_op(first, "neg") and (_half(first[0], x), _half(last, x))
            if halves == (1, 0) and x.shape == turned.shape == call.shape:
                return x, cos, sin
    return None


def _rotated_pairs(call: Call) -> tuple[Call, Call, Array, Array] | None:
    """a, b, and the tables for both, in `cat(a * cos - b * sin, b * cos + a * sin)`."""
    if call.op != "cat" or call["dim"] not in (-1, 3) or len(call[0]) != 2:
        return None
    for upper, lower in product(either_way(call[0][0], "sub")[:1], either_way(call[0][1], "add")):
        terms = [found for each in (*upper, *lower) if (found := _by_table(each))]
        if len(terms) == 4:
            (a, b, *again), tables = zip(*terms, strict=True)
            same = all(map(np.array_equal, tables[:2], tables[2:]))
            if (
                same
                and all(map(_is_same, (b, a), again))
                and a.shape == b.shape == call[0][0].shape
            ):
                return a, b, np.tile(tables[0], 2), np.tile(tables[1], 2)
    return None


def _is_same(a: Call, b: Call) -> bool:
    return a is b or (a.op == b.op == "slice" and (a.shape, a.args) == (b.shape, b.args))


def _rotated_halves(call: Call) -> tuple[Call, Array, Array] | None:
    """x, cos and sin, where a and b of `_rotated_pairs` are the halves of x."""
    if (pairs := _rotated_pairs(call)) and pairs[0].op == "slice":
        low, high, cos, sin = pairs
        x = low[0]
        if (_half(low, x), _half(high, x)) == (0, 1) and x.shape == call.shape:
            return x, cos, sin
    return None


def _frequencies(
    cos: Array, sin: Array, shape: tuple[int, ...], known: list[Array]
) -> Array | None:
    """The frequencies that give these tables. NumPy's functions only choose among them."""
    length, dim = shape[2:]
    if cos.shape[-1:] != (dim,) or sin.shape[-1:] != (dim,):
        return None
    first = [np.broadcast_to(each, shape)[0, 0] for each in (cos, sin)]
    if length < 2 or not first[0][0, 0] > 0 or (cos != first[0]).any() or (sin != first[1]).any():
        return None
    turns = first[0] + 1j * first[1].astype(np.float64)
    step = np.angle(turns[1, : dim // 2])
    for each in (*known, geometric(step)):
        if each is not None and each.shape == step.shape and np.allclose(each, step, 1e-5, 0):
            exact = np.exp(1j * np.outer(np.arange(length), np.tile(each, 2))) * turns[0, 0]
            return each if np.allclose(turns, exact, 0, 1e-6 * length) else None
    return None


def without_rotary(
    q: Call, k: Call, scale: float, buffers: list[Array]
) -> tuple[Call, Call, float, Array | None]:
    """Queries, keys and scale before a rotary step over whole heads, and its frequencies."""
    ours, theirs = (_rotated_whole(x) or _rotated_halves(x) for x in (q, k))
    if ours and theirs and all(map(np.array_equal, ours[1:], theirs[1:])):
        frequencies = _frequencies(ours[1], ours[2], q.shape, buffers)
        if frequencies is not None:
            gain = float(ours[1].flat[0])
            return ours[0], theirs[0], scale * gain * gain, frequencies
    return q, k, scale, None


class _PartlyRotated(NamedTuple):
    """A head in which `low` and `high` turn together, and the features of `rest` don't turn."""

    low: Call
    high: Call
    cos: Array
    sin: Array
    rest: Call
    turns_first: bool


def recognize_partial(root: Call, buffers: list[Array]) -> None:
    """Gives the kernel a rotary step over a part of each head, as in Qwen3.5 and DeepSeek-V3.

    Scores don't depend on the order of features, so they are put in the kernel's order, and the
    rest get a frequency of 0. That order has other bits. So it is only for hybrids and latent
    attention, and other models keep the tables that they have always trained with.
    """
    calls = in_order(root)
    recurs = any(call.op in ("causal_conv", "gated_delta_rule") for call in calls)
    for call in calls:
        if call.op != "attention" or call["rotary"] is not None:
            continue
        is_latent = call["k"].shape != call["v"].shape or call["k"].op == "slice_scatter"
        if recurs or is_latent:
            _move_into_kernel(call, buffers)


def _move_into_kernel(call: Call, buffers: list[Array]) -> None:
    q, k = _partly_rotated(call["q"]), _partly_rotated(call["k"])
    if q is None or k is None or q.turns_first != k.turns_first or q.rest.shape[3] % 2:
        return
    if not (np.array_equal(q.cos, k.cos) and np.array_equal(q.sin, k.sin)):
        return
    turning = resized(q.low.shape, 3, 2 * q.low.shape[3])
    if (frequencies := _frequencies(q.cos, q.sin, turning, buffers)) is None:
        return
    if (gain := float(q.cos.flat[0])) != 1:  # as with YaRN
        low, high = (x.like("mul", x=x, y=gain * gain) for x in (q.low, q.high))
        q = q._replace(low=low, high=high)
    for name, x in (("q", q), ("k", k)):
        still_low, still_high = _halves(x.rest)
        parts = [x.low, still_low, x.high, still_high]
        call.args[name] = call[name].like("features", parts=parts)
    call.args["rotary"] = np.append(frequencies, np.zeros(q.rest.shape[3] // 2, frequencies.dtype))


def _halves(x: Call) -> tuple[Call, Call]:
    half = replace(x, shape=resized(x.shape, 3, x.shape[3] // 2))
    low, high = (half.like("slice", x=x, dim=3, start=at, step=1) for at in (0, half.shape[3]))
    return low, high


def _two_parts(x: Call) -> Sequence[Call]:
    """A head's features, if `cat` joined two parts or they were written one after the other."""
    if x.op == "cat" and x["dim"] in (-1, 3) and len(x[0]) == 2:
        return x[0]  # type: ignore[no-any-return]
    if x.op != "slice_scatter" or x["x"].op != "slice_scatter":
        return []
    writes = x["x"], x
    first, second = parts = [each["source"] for each in writes]
    places = [(each["dim"], each["start"], each["step"]) for each in writes]
    fills = first.shape[3] + second.shape[3] == x.shape[3]
    return parts if fills and places == [(3, 0, 1), (3, first.shape[3], 1)] else []


def _original(x: Call) -> Call:
    """What `x` is a copy of, perhaps for every head."""
    while x.op in ("expand", "cast") and x[0].dtype == x.dtype:
        x = x[0]
    return x


def _partly_rotated(x: Call) -> _PartlyRotated | None:
    parts = _two_parts(x)
    for at, part in enumerate(parts):
        turned = _original(part)
        if turned.shape[2:] != part.shape[2:] or (len(turned.shape), turned.batch) != (4, 0):
            continue
        if whole := _rotated_whole(turned):
            return _PartlyRotated(*_halves(whole[0]), *whole[1:], parts[1 - at], at == 0)
        if pairs := _rotated_pairs(turned):
            return _PartlyRotated(*pairs, parts[1 - at], at == 0)
    return None


def features(s: Scope, c: Call) -> Value:
    """Joins the parts of each head. They stay split by heads if any is."""
    length, heads = c.shape[2], c.shape[1]
    parts = [s.with_rows(s[each].laid((2, 1, 3))) for each in c["parts"]]
    parts = [spread(x, (length, heads, x.shape[3])) for x in parts]
    if any(x.type.even_split == 2 for x in parts):
        parts = [record("split", x, ints=(2,)) if x.type.split is None else x for x in parts]
    return Value.of(nn.cat(parts, 3), (2, 1, 3), c)
