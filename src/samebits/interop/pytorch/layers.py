"""ATen's products, norms and reductions, in terms of nn."""

import math
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import reduce
from operator import and_
from typing import Any

import numpy as np

from samebits import nn
from samebits.graph.ops.base import require
from samebits.interop.pytorch import experts, losses
from samebits.interop.pytorch.calls import MIXES_ROWS, Call, behind, resized
from samebits.interop.pytorch.losses import BatchTotal
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value
from samebits.nn.tensor import record

_LOWEST = float(np.finfo(np.float32).min)
_RMS_NORM_EPS = 2.0**-23  # PyTorch's default: the epsilon of float32


def _dense(s: Scope, c: Call) -> Value:
    x, name = s[c[0]], c["weight"]["name"]
    order = x.ending(x.axis(-1))
    tensor, weight = x.laid(order), s.parameters[name]
    bias = [s.parameters[c["bias"]["name"]]] if c["bias"] else []
    if s.splits[name] == "row":
        tensor = nn.gather(tensor) if tensor.type.padded else tensor
        return Value.of(record("row_linear", tensor, weight, *bias), order, c, x.outer)
    result = nn.linear(tensor, weight, *bias)
    return Value.of(nn.gather(result) if c["gathered"] else result, order, c, x.outer)


def _contracted(c: Call, operands: list[tuple[Value, list[Any]]], result: list[Any]) -> Value:
    """The product of two values whose axes have labels, summed over those that `result` lacks."""
    rows = {(labels[x.batch], x.outer) for x, labels in operands if x.batch is not None}
    require(len(rows) <= 1 and all(label in result for label, _ in rows), MIXES_ROWS)
    sizes = [{names[axis]: x.shape[axis] for axis in x.order} for x, names in operands]
    require(
        all(len(set(names)) == len(names) for _, names in operands), "Diagonals are not supported."
    )
    left, right = sizes
    summed = [label for label in left if label not in result]
    require(set(summed) == right.keys() - set(result), "Sum the other axes apart from the product.")
    both = [label for label in result if label in left and label in right]
    own = [[label for label in each if label in result and label not in both] for each in sizes]
    tensors = []
    for (x, names), size, groups in zip(
        operands, sizes, ([own[0], summed], [summed, own[1]]), strict=True
    ):
        order = [names.index(label) for label in (*both, *groups[0], *groups[1])]
        merged = [math.prod(size[label] for label in group) for group in groups]
        tensors.append(x.laid(order, *(size[label] for label in both), *merged))
    order = [result.index(label) for label in (*both, *own[0], *own[1])]
    return Value.of(tensors[0] @ tensors[1], order, c, max(x.outer for x, _ in operands))


def _product(c: Call, x: Value, y: Value) -> Value:
    """x @ y"""
    rank = max(len(x.shape), len(y.shape), 2) - 2
    rows, columns = ["rows"] * (len(x.shape) > 1), ["columns"] * (len(y.shape) > 1)
    lead: list[Any] = list(range(rank))
    left, right = [*lead, *rows, "inner"], [*lead, "inner", *columns]
    labelled = [(x, left[-len(x.shape) :]), (y, right[-len(y.shape) :])]
    return _contracted(c, labelled, [*lead, *rows, *columns])


def _einsum(s: Scope, c: Call) -> Value:
    given, arrow, result = c[0].replace(" ", "").partition("->")
    require(arrow and len(c[1]) == 2, "einsum needs two operands, and its result's axes after ->.")

    def labels(text: str, rank: int) -> list[Any]:
        before, dots, after = text.partition("...")
        return [*before, *range(len(before + after) - rank if dots else 0, 0), *after]

    operands = [
        (s[x], labels(text, len(x.shape))) for x, text in zip(c[1], given.split(","), strict=True)
    ]
    return _contracted(c, operands, labels(result, len(c.shape)))


def _plus(s: Scope, c: Call, product: Value, addend: Call | None) -> Value:
    if addend is None or (c["beta"] == 0 and c["alpha"] == 1):
        return product
    s.made[term := c.like("product")] = product

    def add(both: Call) -> Any:
        x, y = (
            each if by in (None, 1) else each * by
            for each, by in ((both[0], c["alpha"]), (both[1], c["beta"]))
        )
        return x if c["beta"] == 0 else x + y

    tensor, order, outer = s.each(c.like("add", x=term, y=addend), add)
    return Value.of(tensor, order, c, outer)


def _attention(s: Scope, c: Call) -> Value:
    order, length = (2, 1, 3), c.shape[2]
    q, k, v = (s.with_rows(s[c[name]].laid(order, length, -1)) for name in "qkv")
    if v.type.even_split == 2 and q.type.split is None:  # as after a norm over all the heads
        q = record("split", q, ints=(2,))
    keys = [s[each].laid([3]) for each in c["keys"]] + [~s[each].laid([3]) for each in c["padding"]]
    out = nn.attention(
        q,
        k,
        v,
        c.shape[1],
        causal=c["causal"],
        rotary=c["rotary"],
        scale=c["scale"],
        dropout=c["rate"],
        window=c["window"],
        penalty=c["penalty"],
        sinks=c["sinks"] and s[c["sinks"]].laid([1]).reshape(-1),
        documents=s.documents,
        mask=s.with_rows(reduce(and_, keys)) if keys else None,
    )
    return Value.of(out, order, c)


def _any_attention(s: Scope, c: Call) -> Value:
    """What the kernel can't do, such as cross-attention or a bias. It stores every score."""
    given = [s[c[i]] for i in range(3)]
    require(all(x.batch in (0, None) for x in given) and len(c.shape) > 2, MIXES_ROWS)
    axes = [axis for axis in range(len(c.shape)) if axis or c.row_shape[0] > 1]
    q, k, v = (x.widened(len(c.shape)).laid(axes) for x in given)
    if c["enable_gqa"] and (times := q.shape[-3] // k.shape[-3]) > 1:
        k, v = k.repeat_interleave(times, -3), v.repeat_interleave(times, -3)
    scores = q @ k.mT * (1 / math.sqrt(q.shape[-1]) if c["scale"] is None else c["scale"])
    seen = None
    if c["is_causal"]:
        seen = nn.constant(np.arange(k.shape[-2])) <= np.arange(q.shape[-2])[:, None]
    elif c["attn_mask"] is not None:
        seen = s[c["attn_mask"]].widened(len(c.shape)).laid(axes)
        if seen.dtype != "bool":
            scores, seen = scores + seen, seen > -math.inf
    weights = (scores if seen is None else nn.where(seen, scores, _LOWEST)).softmax(-1)
    weights = weights if seen is None else nn.where(seen, weights, 0.0)  # for a query with no key
    weights = s.with_rows(weights) if c.batch is not None else weights
    return Value.of(nn.dropout(weights, c["dropout_p"]) @ v, axes, c, given[0].outer)


def _vector(s: Scope, c: Call | None) -> nn.Tensor | None:
    if c is None:
        return None
    return (
        s.parameters[c["name"]]
        if c.op == "parameter" and len(c.shape) == 1
        else s[c].laid(s[c].axes).reshape(-1)
    )


def _norm(s: Scope, c: Call) -> Value:
    x = s[c[0]]
    axes = [x.axis(dim) for dim in range(-len(c["normalized_shape"] or [0]), 0)]
    order = x.ending(*axes)
    tensor = x.laid(order, *(x.shape[axis] for axis in order[: -len(axes)]), -1)
    weight = _vector(s, c["weight"])
    eps = _RMS_NORM_EPS if c["eps"] is None else c["eps"]
    if "rms" in (c["kind"] or c.op):
        return Value.of(nn.rms_norm(tensor, weight, eps), order, c, x.outer)
    return Value.of(nn.layer_norm(tensor, weight, _vector(s, c["bias"]), eps), order, c, x.outer)


def _by_channel(s: Scope, c: Call) -> Value:
    """group_norm, and batch_norm with fixed statistics."""
    x = s[c[0]]
    require(not c["training"] and x.batch in (0, None) and x.shape[0] == 1, MIXES_ROWS)
    weight, bias, mean, variance = (
        None if c[key] is None else s[c[key]].laid([0], -1, 1)
        for key in ("weight", "bias", "running_mean", "running_var")
    )
    if mean is None or variance is None:
        y = nn.layer_norm(x.laid(x.axes, c["num_groups"], -1), eps=c["eps"])
        y = y.reshape(y.shape[0], x.shape[1], -1)
    else:
        y = (x.laid(x.axes, x.shape[1], -1) - mean) / (variance + c["eps"]).sqrt()
    y = y if weight is None else y * weight
    return Value.of(y if bias is None else y + bias, x.axes, c)


def _image(s: Scope, c: Call) -> nn.Tensor:
    """The input of a convolution or a pooling, as [rows, channels, height, width]."""
    x = s[c[0]]
    require(
        x.batch in (0, None) and x.shape[0] == 1 and len(x.shape) == 2 + int(c.op[-2]),
        "Axis 0 of its input must be the batch alone, and axis 1 the channels.",
    )
    return x.laid(x.axes, x.shape[1], *(1, *x.shape[2:])[-2:])


def _pairs(c: Call, key: str, neutral: int) -> tuple[int, int]:
    given = c[key] if isinstance(c[key], list) else [c[key] or neutral]
    return (neutral if c.op.endswith("1d") else given[0]), given[-1]


def _convolution(s: Scope, c: Call) -> Value:
    require(
        c["groups"] == 1,
        "Groups are supported only in a causal conv1d with one for each channel, and no stride "
        "or dilation.",
    )
    kernel, dilation = (1, *c[1].shape[2:])[-2:], _pairs(c, "dilation", 1)
    if isinstance(c["padding"], str):
        require(
            c["padding"] == "valid" or all(n % 2 for n in kernel), "Give the padding as numbers."
        )
        height, width = (
            d * (n // 2) * (c["padding"] == "same") for d, n in zip(dilation, kernel, strict=True)
        )
        padding = height, width
    else:
        padding = _pairs(c, "padding", 0)
    weight = s[c[1]].laid(s[c[1]].axes).reshape(*c[1].shape[:2], *kernel)
    y = nn.conv2d(
        _image(s, c), weight, _vector(s, c["bias"]), _pairs(c, "stride", 1), padding, dilation
    )
    return Value.of(y, range(len(c.shape)), c)


def _pool(s: Scope, c: Call) -> Value:
    """Windows that lie side by side."""
    x, (height, width) = _image(s, c), (1, *c.shape[2:])[-2:]
    if c.op.startswith("adaptive"):
        tall, wide = x.shape[2] // height, x.shape[3] // width
        side_by_side = x.shape[2:] == (tall * height, wide * width)
    else:
        tall, wide = _pairs(c, "kernel_size", 1)
        side_by_side = not c["stride"] or _pairs(c, "stride", 1) == (tall, wide)
        side_by_side &= _pairs(c, "padding", 0) == (0, 0) and _pairs(c, "dilation", 1) == (1, 1)
        side_by_side &= not c["ceil_mode"] and not c["divisor_override"]
    require(side_by_side, "Only windows that lie side by side, without padding, are supported.")
    x = x[:, :, : height * tall, : width * wide].reshape(*x.shape[:2], height, tall, width, wide)
    x = x.transpose(3, 4).flatten(4)
    y = nn.topk(x, 1)[0] if "max" in c.op else x.mean(-1)
    return Value.of(y, range(len(c.shape)), c)


def _norm_of(x: nn.Tensor, axes: list[int], c: Call) -> nn.Tensor:
    kind = c["ord"] if c["ord"] is not None else c["p"]
    require(kind in (None, 1, 2), "Only the norms 1 and 2 are supported.")
    return x.abs().sum(axes) if kind == 1 else x.norm(dim=axes)


def _correction(c: Call) -> Any:
    return int(c["unbiased"] is not False) if c["correction"] is None else c["correction"]


_REDUCTIONS: Mapping[str, Callable[[nn.Tensor, list[int], Call], nn.Tensor]] = {
    "sum": lambda x, axes, c: (x.float() if c.dtype == "float32" else x).sum(axes),
    "mean": lambda x, axes, c: x.mean(axes),
    "amax": lambda x, axes, c: x.amax(axes),
    "amin": lambda x, axes, c: -(-x).amax(axes),
    "any": lambda x, axes, c: x.bool().amax(axes),
    "all": lambda x, axes, c: ~(~x.bool()).amax(axes),
    "logsumexp": lambda x, axes, c: x.logsumexp(axes),
    "var": lambda x, axes, c: x.var(axes, correction=_correction(c)),
    "std": lambda x, axes, c: x.std(axes, correction=_correction(c)),
    **dict.fromkeys(("linalg_vector_norm", "norm"), _norm_of),
}


def _with_rows(s: Scope, x: Value) -> Value:
    return replace(x, tensor=s.with_rows(x.laid(x.order)))


def _reduction(s: Scope, c: Call) -> Value | BatchTotal:
    x, dims = s[c[0]], c["dim"]
    dims = [dims] if isinstance(dims, int) else dims or list(x.axes)
    axes = [dim % len(x.shape) for dim in dims if x.shape]
    if x.batch in axes:
        require(c.op in ("sum", "mean") and c.size == 1, MIXES_ROWS)
        value, source = _with_rows(s, x), behind(c[0], "cast", "reshape")
        mask = _with_rows(s, s[source]) if source.dtype == "bool" else None
        return losses.reduced(value.tensor, c.op == "mean", losses.Terms(c[0], value, mask))
    if not axes:
        return x
    order = x.having(*axes)
    y = _REDUCTIONS[c.op](x.laid(order), [order.index(axis) + 1 for axis in axes], c)
    shape = tuple(1 if axis in axes else size for axis, size in enumerate(x.shape))
    kept = tuple(axis for axis in x.order if axis not in axes)
    return replace(x, tensor=y, shape=shape, order=kept).reshaped(c.row_shape, c.batch)


def _ranked(s: Scope, c: Call) -> Value | BatchTotal:
    """topk, sort, and the largest or smallest along an axis, as values or as indices."""
    if c["other"] is not None:
        pick = nn.maximum if c.op == "max" else nn.minimum
        tensor, order, outer = s.each(c, lambda both: pick(both[0], both[1]))
        return Value.of(tensor, order, c, outer)
    if c["dim"] is None and c.op in ("max", "min"):
        return _reduction(s, c.like(f"a{c.op}", x=c[0]))
    x = s[c[0]]
    require(c["dim"] is not None, "Give the dim.")
    axis = x.axis(c["dim"])
    count = c["k"] or (x.shape[axis] if "sort" in c.op else 1)
    largest = bool(c["largest"] or c["descending"] or "max" in c.op)
    which = 1 if c.op.startswith("arg") else c["result"]
    kept = replace(c[0], shape=resized(c[0].shape, axis, count), dtype=c.dtype)
    y = x.along(axis, kept, lambda x, at: nn.topk(x, count, at, largest)[which])
    return y.reshaped(c.row_shape, c.batch)


def _dropout(s: Scope, c: Call) -> Value:
    x = s[c[0]]
    tensor = x.laid(x.order)
    return replace(x, tensor=nn.dropout(tensor if x.batch is None else s.with_rows(tensor), c["p"]))


def _softmax(s: Scope, c: Call) -> Value:
    x = s[c[0]]
    order = x.ending(x.axis(c["dim"]))
    return Value.of(getattr(x.laid(order), c.op)(-1), order, c, x.outer)


def _cumsum(s: Scope, c: Call) -> Value:
    floats = c.dtype == "float32"
    return s[c[0]].along(c["dim"], c, lambda x, at: nn.cumsum(x.float() if floats else x, at))


def _linear(s: Scope, c: Call) -> Value:
    weight = s[c[1]]
    return _plus(s, c, _product(c, s[c[0]], weight.permuted(list(weight.axes)[::-1])), c["bias"])


LAYERS: Mapping[str, Callable[[Scope, Call], Value | BatchTotal]] = {
    "dense": _dense,
    "linear": _linear,
    "expert_linear": experts.expert_linear,
    "matmul": lambda s, c: _product(c, s[c[0]], s[c[1]]),
    **dict.fromkeys(
        ("addmm", "baddbmm"), lambda s, c: _plus(s, c, _product(c, s[c[1]], s[c[2]]), c[0])
    ),
    "einsum": _einsum,
    "attention": _attention,
    "scaled_dot_product_attention": _any_attention,
    **dict.fromkeys(("norm_", "layer_norm", "rms_norm"), _norm),
    **dict.fromkeys(("group_norm", "batch_norm"), _by_channel),
    **dict.fromkeys(("conv1d", "conv2d"), _convolution),
    **{f"{kind}_pool{n}d": _pool for kind in ("max", "avg", "adaptive_avg") for n in (1, 2)},
    **dict.fromkeys(_REDUCTIONS, _reduction),
    **dict.fromkeys(("topk", "sort", "argsort", "max", "min", "argmax", "argmin"), _ranked),
    **dict.fromkeys(("softmax", "log_softmax"), _softmax),
    "cumsum": _cumsum,
    "dropout": _dropout,
    "cross_entropy_loss": lambda s, c: losses.cross_entropy(c, s[c[0]], s[c[1]]),
}
