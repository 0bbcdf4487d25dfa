"""Finds the attention that our kernel can do, with its masks, rotary steps and shared heads."""

import math
from dataclasses import dataclass, field, replace
from functools import partial, reduce
from typing import Any

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.ops.attention import LEAST_PENALTY
from samebits.interop.pytorch.calls import (
    ROWS,
    Call,
    behind,
    either_way,
    in_order,
    is_op,
    number,
    readers,
)
from samebits.interop.pytorch.diagonals import all_of, elementwise, lower_triangle
from samebits.interop.pytorch.rotary import without_rotary

_NEVER = -LEAST_PENALTY
_NEVER_FOR_FLOATS = -1e30  # A spike in the data can raise a score by more than that.


class _Unfit(Exception):
    """The attention kernel can't compute a pattern, so that stays as separate operations."""


@dataclass
class _Mask:
    """Which keys a query sees: a fixed pattern, and tensors that are true, or false, at padding."""

    length: int
    fixed: list[Array] = field(default_factory=list)
    keys: list[Call] = field(default_factory=list)
    padding: list[Call] = field(default_factory=list)
    weakest: float = -math.inf  # of the penalties on masked scores
    minds_spikes: bool = False
    takes_sinks: bool = False
    sinks: Call | None = None  # each head's logit for one more key, which has no value

    def excludes(self, penalty: object) -> bool:
        """Whether a key with this score gets no weight beside one that is seen."""
        score = number(penalty) or 0
        if score <= _NEVER:
            self.weakest = max(self.weakest, score)
        return score <= _NEVER

    def allow(self, mask: Call, where: bool = True) -> None:
        mask = behind(mask, "expand")
        if mask.op == "constant":
            self.fixed.append(elementwise(np.equal, mask["value"], where))
        elif mask.op == "not":
            self.allow(mask[0], not where)
        elif mask.op == ("and" if where else "or"):
            self.allow(mask[0], where)
            self.allow(mask[1], where)
        else:
            (self.keys if where else self.padding).append(self._by_key(mask))

    def _by_key(self, mask: Call) -> Call:
        if mask.shape != (ROWS, 1, 1, self.length) or mask.batch != 0:
            raise _Unfit
        return mask

    def add(self, bias: Any) -> None:
        if not isinstance(bias, Call):
            raise _Unfit
        source = behind(bias, "expand", "reshape")
        if bias.op == "constant":
            value = bias["value"]
            if not all_of(elementwise(lambda x: (x == 0) | (x <= _NEVER), value)):
                raise _Unfit
            if not all_of(elementwise(lambda x: (x == 0) | np.isinf(x), value)):
                self.excludes(float(elementwise(lambda x: np.where(x, x, -np.inf), value).max()))
            self.fixed.append(elementwise(np.equal, value, 0))
        elif source.op == "where" and _is_zero(source[1]) and self.excludes(source[2]):
            self.allow(self._as_seen(source[0], source, bias))
        elif source.op == "masked_fill" and _is_zero(source[0]) and self.excludes(source[2]):
            self.allow(self._as_seen(source[1], source, bias), False)
        else:
            raise _Unfit

    def _as_seen(self, condition: Call, source: Call, bias: Call) -> Call:
        """The condition of `source`, which nn.MultiheadAttention spreads over the heads."""
        if behind(bias, "expand") is source:
            return condition
        step, keys = bias, (ROWS, self.length)
        while step is not source and step.batch == 0 and step.shape[-1] == self.length:
            step = step[0]
        if step is not source or (condition.shape, bias.shape[-2]) != (keys, 1):
            raise _Unfit
        return replace(condition, shape=(ROWS, 1, 1, self.length)).like("reshape", x=condition)

    def pattern(self) -> tuple[bool, int | None]:
        """Whether it is causal, and its window."""
        if self.weakest > -math.inf and (self.keys or self.padding):
            raise _Unfit  # A query that sees only padding would share its weight out over it.
        square = self.length, self.length
        seen = reduce(
            partial(elementwise, np.logical_and), self.fixed, np.broadcast_to(True, square)
        )
        if all_of(seen):
            return False, None
        window = int(seen[(-1,) * (seen.ndim - 1)].sum())
        band = elementwise(np.not_equal, lower_triangle(*square), lower_triangle(*square, -window))
        if not window or not all_of(elementwise(np.equal, seen, band)):
            raise _Unfit
        return True, window if window < self.length else None


def _is_zero(value: object) -> bool:
    return number(value) == 0 or (
        isinstance(value, Call) and value.op == "constant" and not value["value"].any()
    )


def _fused(call: Call, mask: _Mask) -> tuple[Call, Call, Call, float, float]:
    if (given := call["attn_mask"]) is not None:
        if given.dtype == "bool":
            mask.allow(given)
        else:
            mask.add(given)
    if call["is_causal"]:
        mask.fixed.append(lower_triangle(mask.length, mask.length))
    scale = 1 / math.sqrt(call[0].shape[-1]) if call["scale"] is None else call["scale"]
    return call[0], call[1], call[2], scale, call["dropout_p"]


def _before_softmax(weights: Call) -> Any:
    if weights.op != "softmax" or weights["dim"] not in (-1, 3):
        raise _Unfit
    return weights[0]


def _unshifted(scores: Call) -> Any:
    """Scores before their largest was taken off, which changes no softmax."""
    for x, top in either_way(scores, "sub")[:1]:
        if is_op(top, "max", "amax") and top[0] is x and top.shape == (*x.shape[:3], 1):
            return x
    return scores


def _beside_sinks(weights: Call) -> tuple[Any, Call]:
    """The scores and the sinks in `softmax(cat(scores, sinks))[..., :-1]`."""
    both = _unshifted(_before_softmax(weights[0]))
    if both.op != "cat" or both["dim"] not in (-1, 3) or len(both[0]) != 2:
        raise _Unfit
    scores, sinks = both[0][0], behind(both[0][1], "expand")
    keeps_the_scores = (weights["start"], weights["step"], weights.shape) == (0, 1, scores.shape)
    one_a_head = sinks.shape == (1, scores.shape[1], 1, 1) and both[0][1].shape[3] == 1
    if not keeps_the_scores or not one_a_head:
        raise _Unfit
    return scores, sinks


def _written_out(call: Call, mask: _Mask) -> tuple[Call, Call, Call, float, float]:
    """The q, k, v, scale and dropout rate of `softmax(q @ k.mT, scaled and masked) @ v`."""
    weights, rate = call[0], 0.0
    if weights.op == "dropout":
        weights, rate = weights[0], weights["p"]
    if not mask.takes_sinks:
        scores = _before_softmax(weights)
    elif weights.op == "slice":
        scores, mask.sinks = _beside_sinks(weights)
    else:
        scores = _unshifted(_before_softmax(weights))
    scores, scale = _product_and_scale(scores, mask)
    turned = scores[1]
    if len(turned.shape) != 4 or scores.unrounded:
        raise _Unfit
    if turned.op == "permute" and turned["dims"] == [0, 1, 3, 2]:
        keys = turned[0]
    else:
        shape = (*turned.shape[:2], turned.shape[3], turned.shape[2])
        keys = replace(turned, shape=shape).like("permute", x=turned, dims=[0, 1, 3, 2])
    return scores[0], keys, call[1], scale, rate


def _product_and_scale(scores: Call, mask: _Mask) -> tuple[Call, float]:
    """The product of queries and keys behind `scores`, and its factor. `mask` gets their masks."""
    scale = 1.0
    while scores.op != "matmul":
        if not isinstance(scores[0], Call):
            raise _Unfit
        if scores.op in ("mul", "div") and (factor := number(scores[1])) and factor > 0:
            scale = scale * factor if scores.op == "mul" else scale / factor
        elif scores.op == "masked_fill" and mask.excludes(scores[2]) and scale == 1:
            mask.allow(scores[1], False)
        elif (
            scores.op == "where"
            and mask.excludes(scores[2])
            and scale == 1
            and is_op(scores[1], "matmul", "mul", "div")
        ):
            mask.allow(scores[0])
            scores = scores[1]
            continue
        elif either_way(scores, "add") and scale == 1:
            mask.add(scores[1])
        else:
            raise _Unfit
        scores = scores[0]
    return scores, scale


def _shared(x: Call) -> Call:
    """Keys or values, before their heads were repeated for the queries."""
    if x.op == "repeat_interleave" and x["dim"] in (1, -3) and number(x[1]):
        return x[0]  # type: ignore[no-any-return]
    if x.op == "reshape" and is_op(x[0], "expand") and is_op(x[0][0], "reshape"):
        spread, source = x[0][0], x[0][0][0]
        heads, rest = x[0].shape[:2], x.shape[2:]
        if (source.shape, spread.shape) == ((*heads, *rest), (*heads, 1, *rest)):
            return source  # type: ignore[no-any-return]
    return x


def recognize(root: Call, buffers: list[Array], rules: int) -> None:
    """`buffers` are the module's own, among which its rotary frequencies may be."""
    calls = in_order(root)
    read_by = readers(calls)
    # Other models keep the separate operations, and so the bits, that their sinks always had.
    has_experts = any(call.op == "expert_linear" for call in calls)
    for call in calls:
        fused = call.op == "scaled_dot_product_attention"
        # The kernel would draw for itself, and the other readers again.
        shared = call.op == "matmul" and call[0].op == "dropout" and len(read_by[call[0]]) > 1
        if call.unrounded or shared:
            continue
        if (fused or call.op == "matmul") and len(call.shape) == 4 and call.batch == 0:
            mask = _Mask(call.shape[2], takes_sinks=has_experts, minds_spikes=rules > 1)
            try:
                _rewrite(call, mask, buffers, *(_fused if fused else _written_out)(call, mask))
            except _Unfit:
                continue


def _reads_floats(call: Call) -> bool:
    """Whether it depends on a float field other than a mask."""
    fields = (each for each in in_order(call) if each.op == "input")
    return any(each.dtype == "float32" and "mask" not in each["name"] for each in fields)


def _rewrite(
    call: Call,
    mask: _Mask,
    buffers: list[Array],
    q: Call,
    k: Call,
    v: Call,
    scale: float,
    rate: float,
) -> None:
    if _shared(k).shape[:3] == _shared(v).shape[:3]:
        k, v = _shared(k), _shared(v)
    alike = q.shape[:3] == call.shape[:3] and k.shape[:3] == v.shape[:3]
    alike &= k.shape[2:] == q.shape[2:]
    if not alike or scale <= 0 or any(x.batch != 0 or x.shape[0] != ROWS for x in (q, k, v)):
        raise _Unfit
    is_finite = mask.minds_spikes and mask.weakest > _NEVER_FOR_FLOATS
    if is_finite and any(map(_reads_floats, (q, k))):
        raise _Unfit
    causal, window = mask.pattern()
    q, k, scale, rotary = without_rotary(q, k, scale, buffers)
    settings = {"causal": causal, "window": window, "rotary": rotary, "scale": scale, "rate": rate}
    seen = {"keys": mask.keys, "padding": mask.padding, "sinks": mask.sinks}
    penalty = -mask.weakest if is_finite and causal else None
    call.become("attention", q=q, k=k, v=v, penalty=penalty, **seen, **settings)
