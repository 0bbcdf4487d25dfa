"""The parameters of an import, as its captured calls and its TP splits lay them out."""

from collections.abc import Mapping
from typing import Any

from samebits import nn
from samebits.interop.pytorch.calls import (
    Call,
)
from samebits.interop.pytorch.experts import places_of_experts
from samebits.models.places import SourceRows


def declared(
    module: Any, calls: list[Call], splits: Mapping[str, str]
) -> tuple[dict[str, nn.Parameter], dict[str, SourceRows]]:
    """Each parameter as it is stored, with its split axis first, and its place in the module."""
    layers = [call for call in calls if call.op == "dense"]
    flipped = {call["weight"]["name"]: call["flipped"] for call in layers}
    tables = {call[0]["name"] for call in calls if call.op == "embedding"}
    chosen: dict[str, str] = dict(splits)
    for call in layers:
        name = call["weight"]["name"]
        if call["flipped"] != flipped[name] or (call["flipped"] and name in tables):
            raise call.refusal(f"{name} is multiplied from both sides. Use one way for it.")
        if call["bias"] and chosen[name] != "row":
            chosen[call["bias"]["name"]] = chosen[name]
    trainable = {name: p.requires_grad for name, p in module.named_parameters()}
    parameters, places = {}, {}
    of_experts = places_of_experts(calls)
    for call in calls:
        if call.op == "parameter":
            name, source = call["name"], call["of"] or call["name"]
            split = chosen.get(name, "whole")
            transposed = flipped.get(name, False) != (split == "row")
            place = of_experts.get(name) or SourceRows(source, transposed, call["start"] or 0)
            places[name] = place
            parameter = parameters[name] = nn.Parameter(
                place.stored_shape(call.shape) or 1,
                split=split != "whole" or name in of_experts,
                padded=split == "vocabulary",
                requires_grad=call["balances"] or trainable[source],
            )
            parameter.kept_name = name
    return parameters, places
