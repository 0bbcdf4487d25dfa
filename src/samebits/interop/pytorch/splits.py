"""Chooses how the TP group splits each parameter, and cuts fused layers into their parts."""

import math
from collections.abc import Container, Mapping, Sequence
from dataclasses import replace
from fnmatch import fnmatchcase
from typing import Literal, get_args

from samebits.errors import Refused
from samebits.interop.pytorch.calls import Call, behind, in_order, readers, resized, with_gradient

Split = Literal["column", "row", "vocabulary", "whole"]
_LEAST_DEGREE = 4  # A pair of layers whose width allows less would limit all the others.
_SMALL_TABLE = 16


def cut_fused(root: Call, uncut: Container[str]) -> None:
    """Makes a layer of each part of one that is sliced at once, such as queries, keys and values.

    Otherwise a rank's columns would be all queries or all keys, and it would need the others'.
    The weights in `uncut` stay whole.
    """
    calls = in_order(root)
    read_by, learning = readers(calls), with_gradient(root)
    for layer in calls:
        owned = [layer[key] for key in ("weight", "bias") if layer[key] is not None]
        if layer.op != "dense" or any(len(read_by[x]) > 1 or x["name"] in uncut for x in owned):
            continue
        chain = [(layer, len(layer.shape) - 1)]
        while len(after := read_by[chain[-1][0]]) == 1:
            if (axis := _followed(after[0], chain[-1][1])) is None:
                break
            chain.append((after[0], axis))
        last, axis = chain[-1]
        if len(after) < 2 or any((c.op, c["dim"], c["step"]) != ("slice", axis, 1) for c in after):
            continue
        parts = sorted(after, key=lambda part: part["start"])
        ends = [part["start"] + part.shape[axis] for part in parts]
        tiled = [part["start"] for part in parts] + [last.shape[axis]] == [0, *ends]
        sizes = (c.shape[at] * part.shape[axis] for c, at in chain for part in parts)
        # A part without a gradient would be frozen, where PyTorch decays the whole weight.
        alike = len({part in learning for part in parts}) == 1
        if tiled and alike and not any(size % last.shape[axis] for size in sizes):
            for index, part in enumerate(parts):
                _cut(part, index, chain)


def _followed(view: Call, axis: int) -> int | None:
    """The axis of a view whose slices are those of this axis of its input."""
    if view.op == "permute":
        return int(view["dims"].index(axis))
    if view.op == "reshape":
        before = math.prod(view[0].shape[:axis])
        for at, size in enumerate(view.shape):
            if size > 1 and math.prod(view.shape[:at]) == before and at != view.batch:
                return at
    return None


def _cut(part: Call, index: int, chain: Sequence[tuple[Call, int]]) -> None:
    (layer, _), (last, axis) = chain[0], chain[-1]
    count, whole = part.shape[axis], last.shape[axis]

    def narrowed(call: Call, at: int, **args: object) -> Call:
        shape = resized(call.shape, at, call.shape[at] * count // whole)
        return replace(call, shape=shape, args=call.args | args)

    def parameter(call: Call, at: int) -> Call:
        owner, dot, leaf = call["name"].rpartition(".")
        start = call.shape[at] * part["start"] // whole
        return narrowed(call, at, name=f"{owner}{dot}{index}.{leaf}", of=call["name"], start=start)

    weight = parameter(layer["weight"], int(layer["flipped"]))
    bias = layer["bias"] and parameter(layer["bias"], 0)
    x = narrowed(*chain[0], weight=weight, bias=bias)
    for view, at in chain[1:]:
        x = narrowed(view, at, x=x)
    part.become("reshape", x=x)


def gather_shared_heads(root: Call) -> None:
    """Marks the layers of keys or values whose few heads are worked on, as by a norm on each.

    Their results are gathered, so that a TP degree may exceed those heads. That gives another
    grain, and other bits. So it is only for experts and hybrids, and other models keep their bits.
    """
    calls = in_order(root)
    if not any(call.op in ("expert_linear", "causal_conv", "gated_delta_rule") for call in calls):
        return
    for call in calls:
        if call.op != "attention" or call["k"].shape[1] == call["q"].shape[1]:
            continue
        for x in (call["k"], call["v"]):
            layer = next((each for each in reversed(in_order(x)) if each.op == "dense"), None)
            if layer and layer.size == x.size and behind(x, "reshape", "permute") is not layer:
                layer.args["gathered"] = True


def _by_rule(calls: Sequence[Call]) -> dict[str, Split]:
    """Megatron's pairs: a layer is a row if it reads only columns, through local operations."""
    chosen: dict[str, Split] = {}
    # The layers whose outputs could still be split here, and those that attention can split.
    local: dict[Call, set[Call]] = {}
    normed: dict[Call, set[Call]] = {}
    for call in calls:
        inputs = list(call.inputs())
        sources = set[Call]().union(*(local[each] for each in inputs))
        behind_norm = set[Call]().union(*(normed[each] for each in inputs))
        if call.op == "dense":
            wide = call[0].shape[-1] % _LEAST_DEGREE == 0
            heads = behind(call[0], "reshape", "permute").op == "attention"
            paired = bool(sources) and (wide or heads) and not call["weight"]["of"]
            for layer in sources if paired else ():
                chosen.setdefault(layer["weight"]["name"], "column")
            if paired:
                chosen.setdefault(call["weight"]["name"], "row")
            sources, behind_norm = set() if paired else {call}, set()
        elif call.op in ("attention", "scaled_dot_product_attention", "matmul"):
            sources, behind_norm = sources | behind_norm, set()
        elif call.op == "norm_" and any(each.shape[-1] == call.shape[-1] for each in sources):
            sources, behind_norm = set(), sources
        elif call.op == "expert_linear" or (
            call.op == "add"
            and any(_is_stream(x, call) and not local[x] | normed[x] for x in inputs)
        ):
            sources, behind_norm = set(), set()
        local[call], normed[call] = sources, behind_norm
    return chosen | _vocabularies(calls, chosen, local)


def _is_stream(x: Call, total: Call) -> bool:
    return x.shape == total.shape and x.batch is not None and x.op not in ("constant", "expand")


def _vocabularies(
    calls: Sequence[Call], paired: Mapping[str, Split], local: Mapping[Call, set[Call]]
) -> dict[str, Split]:
    tables = []
    for call in calls:
        if call.op == "embedding" and call[0].op == "parameter" and call[1].op != "constant":
            tables += [call[0]] if call[0].shape[0] > _SMALL_TABLE else []
        elif call.op == "cross_entropy_loss" and call[0].shape[-1] > _SMALL_TABLE:
            heads = [each["weight"] for each in local[call[0]]]
            tables += [each for each in heads if each["name"] not in paired]
    return dict.fromkeys((each["name"] for each in tables), "vocabulary")


def choose(calls: Sequence[Call], wishes: Mapping[str, str]) -> dict[str, Split]:
    """The split of each linear layer's and each embedding's weight, in the order of their use."""
    ruled = _by_rule(calls)
    tables = {c[0]["name"] for c in calls if c.op == "embedding" and c[0].op == "parameter"}
    layers = {c["weight"]["name"]: c["weight"] for c in calls if c.op == "dense"}
    used = (c["name"] for c in calls if c.op == "parameter")
    chosen = {name: ruled.get(name, "whole") for name in used if name in tables or name in layers}
    for name in tables:
        chosen[name] = "whole" if chosen[name] == "row" else chosen[name]
    for pattern, wish in wishes.items():
        if (split := next((each for each in get_args(Split) if each == wish), None)) is None:
            raise Refused(f"A split is one of {', '.join(get_args(Split))}, not {wish!r}.")
        sources = {name: (name in layers and layers[name]["of"]) or name for name in chosen}
        matched = [
            name
            for name, source in sources.items()
            if any(
                fnmatchcase(n, p) for n in (name, source) for p in (pattern, f"{pattern}.weight")
            )
        ]
        if not matched:
            raise Refused(
                f"splits: {pattern!r} matches no linear layer or embedding. Their weights have "
                f"names like {', '.join(list(chosen)[:4])}."
            )
        for name in matched:
            if split == "row" and (name in tables or sources[name] != name):
                raise Refused(
                    f"{name} is an embedding or part of a fused layer, so it can't be a row."
                )
            chosen[name] = split
    return chosen
