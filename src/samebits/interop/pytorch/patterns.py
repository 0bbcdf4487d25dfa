"""Finds linear layers, norms and activations that were written out of smaller operations."""

import math
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from itertools import product

from samebits.interop.pytorch.calls import Call, either_way, in_order, is_op, number

PARTS = ("nll_loss", "nll_loss_nd", "erf")  # what only a pattern can take


def recognize(root: Call, metrics: Iterable[Call]) -> None:
    """What only metrics read stays as it is written, but for the layout of a cross-entropy."""
    calls = dict.fromkeys(in_order(root))
    for call in calls | dict.fromkeys(call for each in metrics for call in in_order(each)):
        layers = (_linear, _rms_norm, _gain, _gelu, _exact_gelu, _gated) if call in calls else ()
        # `predict` gives what enters the loss, and a second log_softmax changes nothing.
        likelihood = partial(_log_likelihood, of_logs=call in calls)
        for pattern in () if call["flaw"] else (*layers, likelihood):
            pattern(call)


def _is_matrix(value: object) -> bool:
    return isinstance(value, Call) and value.op == "parameter" and len(value.shape) == 2


def _linear(call: Call) -> None:
    """A `dense` call's weight is a parameter: [outputs, inputs], or the other way if `flipped`."""
    if call.op == "linear":
        x, weight, bias, flipped = call[0], call[1], call[2], False
    elif call.op == "addmm" and call["beta"] == call["alpha"] == 1 and len(call[0].shape) == 1:
        bias, x, weight, flipped = call[0], call[1], call[2], True
    elif call.op == "matmul":
        x, weight, bias, flipped = call[0], call[1], None, True
    else:
        return
    if weight.op == "permute" and weight["dims"] == [1, 0]:
        weight, flipped = weight[0], not flipped
    if _is_matrix(weight) and x.shape:
        if bias is None or bias.op == "parameter":
            call.become("dense", x=x, weight=weight, bias=bias, flipped=flipped)
        else:
            product = call.like("dense", x=x, weight=weight, bias=None, flipped=flipped)
            call.become("add", x=product, y=bias)


def _power_of(call: object, exponent: float) -> Call | None:
    if not isinstance(call, Call):
        return None
    named = {2: "square", -0.5: "rsqrt", 0.5: "sqrt"}.get(exponent, "")
    squared = exponent == 2 and call.op == "mul" and call[0] is call[1]
    matches = call.op == named or squared or (call.op == "pow" and number(call[1]) == exponent)
    return call[0] if matches and isinstance(call[0], Call) else None


def _rms_norm(call: Call) -> None:
    if call.op in ("layer_norm", "rms_norm") and len(call["normalized_shape"]) == 1:
        kind = call.op.removesuffix("_norm")
        settings = {name: call[name] for name in ("weight", "bias", "eps")}
        call.become("norm_", x=call[0], **settings, kind=kind)
        return
    forms = [(x, _power_of(factor, -0.5)) for x, factor in either_way(call, "mul")]
    if call.op == "div":
        forms.append((call[0], _power_of(call[1], 0.5)))
    for x, inside in forms:
        for mean, eps in either_way(inside, "add"):
            over_last = is_op(mean, "mean") and mean["dim"] in ([-1], [len(call.shape) - 1])
            if over_last and mean["keepdim"] and _power_of(mean[0], 2) is x and number(eps):
                call.become("norm_", x=x, weight=None, bias=None, eps=number(eps), kind="rms")
                return


def _gain(call: Call) -> None:
    for norm, weight in either_way(call, "mul"):
        bare = is_op(norm, "norm_") and norm["weight"] is None and norm["bias"] is None
        if bare and is_op(weight, "parameter") and weight.shape == norm.shape[-1:]:
            call.become("norm_", **norm.args | {"weight": weight})
            return


def _scaled(value: object, factor: float) -> list[Call]:
    """What `value` is a product of, besides that number."""
    return [
        x
        for x, by in either_way(value, "mul")
        if isinstance(x, Call) and math.isclose(number(by) or 0, factor, rel_tol=1e-7)
    ]


def _gelu(call: Call) -> None:
    """0.5 * x * (1 + tanh(sqrt(2 / pi) * (x + 0.044715 * x ** 3)))"""
    for half, rest in either_way(call, "mul"):
        for x in _scaled(half, 0.5):
            curves = [t for t, one in either_way(rest, "add") if number(one) == 1]
            inner = [_scaled(t[0], math.sqrt(2 / math.pi)) for t in curves if is_op(t, "tanh")]
            for same, cubic in either_way(inner[0][0], "add") if inner and inner[0] else ():
                if same is x and any(_power_of(c, 3) is x for c in _scaled(cubic, 0.044715)):
                    call.become("gelu", x=x, approximate="tanh")
                    return


def _exact_gelu(call: Call) -> None:
    """0.5 * x * (1 + erf(x / sqrt(2)))"""
    for half, rest in either_way(call, "mul"):
        curves = [
            e[0] for e, one in either_way(rest, "add") if is_op(e, "erf") and number(one) == 1
        ]
        for x, inner in product(_scaled(half, 0.5), curves):
            divided = inner.op == "div" and math.isclose(
                number(inner[1]) or 0, 2**0.5, rel_tol=1e-5
            )
            if (divided and inner[0] is x) or x in _scaled(inner, 0.5**0.5):
                call.become("gelu", x=x, approximate="none")
                return


def _gated(call: Call) -> None:
    for gate, up in either_way(call, "mul"):
        if is_op(gate, "silu") and isinstance(up, Call) and gate.shape == up.shape:
            call.become("swiglu", gate=gate[0], up=up)
            return


def _is_log_softmax(call: Call, axis: int) -> bool:
    """Whether it is one over this axis, or a view of one that keeps the axis whole."""
    if axis >= len(call.shape):
        return False
    if call.op == "log_softmax":
        return bool(call["dim"] % len(call.shape) == axis)
    if call.op == "permute":
        return _is_log_softmax(call[0], call["dims"][axis])
    if call.op == "slice":
        return call["dim"] != axis and _is_log_softmax(call[0], axis)
    if call.op != "reshape":
        return False
    shape, rest = call[0].shape, (call.shape[axis], math.prod(call.shape[axis + 1 :]))
    same = (at for at, size in enumerate(shape) if (size, math.prod(shape[at + 1 :])) == rest)
    return any(_is_log_softmax(call[0], at) for at in same)


def _log_likelihood(call: Call, of_logs: bool) -> None:
    """Both ways to write cross-entropy, with the classes moved last."""
    if call.op in ("nll_loss", "nll_loss_nd") and _is_log_softmax(logs := call[0], 1):
        logits = logs[0] if logs.op == "log_softmax" and not of_logs else logs
        call.become("cross_entropy_loss", **call.args | {"self": logits})
    if call.op == "cross_entropy_loss" and len(call[0].shape) > 2:
        x = call[0]
        dims = [0, *range(2, len(x.shape)), 1]
        batch = None if x.batch is None else dims.index(x.batch)
        moved = replace(x, shape=tuple(x.shape[dim] for dim in dims), batch=batch)
        call.args["self"] = moved.like("permute", x=x, dims=dims)
