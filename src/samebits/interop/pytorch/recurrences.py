"""The causal convolution and the gated delta rule: how to find them, and their terms in nn.

`recurrences_hook` puts the delta rule into the exported graph as one operation.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from itertools import accumulate

from samebits import nn
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import MIXES_ROWS, Call, in_order, resized
from samebits.interop.pytorch.elementwise import ELEMENTWISE
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value


def recognize(root: Call) -> None:
    for call in in_order(root):
        _find_convolution(call)
    for call in in_order(root):
        if call.op == "slice" and call["step"] == 1 and _are_channels(call[0], call["dim"]):
            part = _narrowed(call[0], call["dim"], call["start"], call.shape[call["dim"]])
            call.become("reshape", x=part)
    _keep_heads_apart(root)


def _is_depthwise(call: Call, padding: int) -> bool:
    """Whether it convolves each channel alone, and pads each end by `padding` times its reach."""
    if call.op != "conv1d" or len(call.shape) != 3:
        return False
    channels, _, taps = call["weight"].shape
    wanted = {"stride": 1, "dilation": 1, "padding": padding * (taps - 1)}
    plain = all(list(call[name]) == [number] for name, number in wanted.items())
    return plain and 1 < call["groups"] == channels == call[0].shape[1]


def _find_convolution(call: Call) -> None:
    """Turns a depthwise convolution into `causal_conv`, if it is causal.

    It is then padded at both ends and its end is cut off, or its input is padded at the start.
    """
    if call.op == "slice" and _is_depthwise(conv := call[0], padding=1):
        x = conv[0]
        fits = (call["dim"], call["start"], call["step"]) == (2, 0, 1)
    elif _is_depthwise(conv := call, padding=0) and call[0].op in ("pad", "constant_pad_nd"):
        pad, x = call[0], call[0][0]
        zeros = pad["mode"] in (None, "constant") and not pad["value"]
        fits = zeros and not any(pad["pad"][1:])
    else:
        return
    if fits and x.shape == call.shape:
        call.become("causal_conv", x=x, weight=conv["weight"], bias=conv["bias"])


def _are_channels(call: Call, axis: int) -> bool:
    """Whether this axis runs over a convolution's channels, with only its activation between."""
    if call.op == "permute":
        return _are_channels(call[0], call["dims"][axis])
    if call.op == "silu":
        return _are_channels(call[0], axis)
    return call.op == "causal_conv" and axis == 1


def _narrowed(call: Call, axis: int, start: int, count: int) -> Call:
    """A slice of `call`, taken as early as possible.

    One convolution often serves queries, keys and values. As three, each is split by its heads.
    """
    part = replace(call, shape=resized(call.shape, axis, count))
    if call.op in ("permute", "silu"):
        inner = call["dims"][axis] if call.op == "permute" else axis
        first = next(iter(call.args))
        return part.like(call.op, **call.args | {first: _narrowed(call[0], inner, start, count)})
    if call.op == "causal_conv" and axis == 1:
        x = _narrowed(call["x"], 1, start, count)
        for name in ("weight", "bias"):
            if whole := call[name]:
                rows = replace(call, shape=resized(whole.shape, 0, count), batch=whole.batch)
                part.args = part.args | {
                    name: rows.like("slice", x=whole, dim=0, start=start, step=1)
                }
        return part.like("causal_conv", **part.args | {"x": x})
    if call.op == "cat" and call["dim"] % len(call.shape) == axis:
        starts = accumulate((each.shape[axis] for each in call[0]), initial=0)
        for each, first_index in zip(call[0], starts, strict=False):
            if (first_index, each.shape, each.dtype) == (start, part.shape, part.dtype):
                return each  # type: ignore[no-any-return]
    return part.like("slice", x=call, dim=axis, start=start, step=1)


def _is_by_head(call: Call) -> bool:
    """Whether it treats every vector along its last axis alone, and all of them alike."""
    alike = all(
        x.shape == call.shape or (len(x.shape) < 2 and x.batch is None) for x in call.inputs()
    )
    return alike and (call.op in ELEMENTWISE or call.op == "norm_")


def _keep_heads_apart(root: Call) -> None:
    """The norm after the delta rule merges tokens and heads, which TP and decoding need apart."""
    rules: dict[Call, Call] = {}  # for each call with merged axes, the rule whose result it has
    for call in in_order(root):
        merged = [rules[x] for x in call.inputs() if x in rules]
        if call.op == "reshape" and call[0].op == "gated_delta_rule":
            if call.shape[-1] == call[0].shape[-1]:
                rules[call] = call[0]
        elif merged and call.op == "reshape":
            call.become("reshape", x=_shaped_like(merged[0], call[0]))
        elif merged and _is_by_head(call):
            rules[call] = merged[0]


def _shaped_like(rule: Call, call: Call) -> Call:
    shaped = replace(call, shape=rule.shape, batch=rule.batch)
    if not _is_by_head(call):
        return shaped.like("reshape", x=call)
    whole = {name: x for name, x in call.args.items() if getattr(x, "shape", ()) == call.shape}
    return shaped.like(call.op, **call.args | {k: _shaped_like(rule, x) for k, x in whole.items()})


def _by_token(s: Scope, call: Call, *order: int) -> nn.Tensor:
    """A call's value as [rows, length, columns]. The first axis in `order` has the tokens."""
    x = s[call]
    require(x.batch in (0, None) and x.shape[0] == 1, MIXES_ROWS)
    return s.with_rows(x.laid(order, x.shape[order[0]], -1))


def _causal_conv(s: Scope, c: Call) -> Value:
    def by_channel(call: Call, *shape: int) -> nn.Tensor:
        require(call.batch is None, MIXES_ROWS)
        return s[call].laid(s[call].axes).reshape(*shape)

    weight = by_channel(c["weight"], c.shape[1], -1)
    bias = c["bias"] and by_channel(c["bias"], -1)
    y = nn.causal_conv(_by_token(s, c["x"], 2, 1), weight, bias, documents=s.documents)
    return Value.of(y, (2, 1), c)


def _gated_delta_rule(s: Scope, c: Call) -> Value:
    q, k, v = (_by_token(s, c[name], 1, 2, 3) for name in "qkv")
    log_decay, beta = (_by_token(s, c[name], 1, 2) for name in ("log_decay", "beta"))
    y = nn.gated_delta_rule(
        q,
        k,
        v,
        log_decay,
        beta,
        key_heads=c["k"].shape[2],
        normalize=c["normalize"],
        documents=s.documents,
    )
    return Value.of(y, (1, 2, 3), c)


RECURRENCES: Mapping[str, Callable[[Scope, Call], Value]] = {
    "causal_conv": _causal_conv,
    "gated_delta_rule": _gated_delta_rule,
}
