"""Routed experts in terms of nn. `experts_hook` puts their operation into the exported graph."""

from collections.abc import Sequence

from samebits import nn
from samebits.graph.ops.base import require
from samebits.interop.pytorch.calls import MIXES_ROWS, Call, in_order
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value
from samebits.models.places import SourceRows
from samebits.nn.balancing import Options, to_be_balanced

_PRODUCTS = ("dense", "linear", "matmul", "addmm", "einsum")


def places_of_experts(calls: Sequence[Call]) -> dict[str, SourceRows]:
    """PyTorch has the experts on an axis of their own, which is merged with the next one here."""
    places = {}
    for call in (call for call in calls if call.op == "expert_linear"):
        weight = call["weight"]
        if weight.op != "parameter":
            raise call.refusal(
                f"The weights of the experts in {call.layer} are computed, as by PEFT's "
                "target_parameters. Import the plain module, and give its Job a samebits.LoRA."
            )
        name = weight["name"]
        places[name] = SourceRows(name, call["transposed"], experts=weight.shape[0])
    return places


def router_of(chosen: Call) -> Call | None:
    """The last product before the choice. Experts that a token's id chooses have none."""
    return next((call for call in reversed(in_order(chosen)) if call.op in _PRODUCTS), None)


def _balanced(s: Scope, c: Call, x: nn.Tensor, chosen: nn.Tensor) -> nn.Tensor:
    """Logs the loads, and evens them out. The balancing loss takes a softmax, as transformers'."""
    experts, router = c["weight"].shape[0], router_of(c["chosen"])
    scores = s[router].laid(s[router].axes) if router else None
    if scores is None or scores.shape != (*chosen.shape[:-1], experts) or not scores.type.learns:
        require(not c["router_bias"], "bias_rate needs a router with one score for each expert.")
        return x
    bias = s.parameters[c["router_bias"]] if c["router_bias"] else None
    options = Options(s.balancing_loss, bias, s.bias_rate)
    return to_be_balanced(x, chosen, scores.softmax(-1), None, options)


def expert_linear(s: Scope, c: Call) -> Value:
    x, chosen, weight = s[c["x"]], s[c["chosen"]], c["weight"]
    require((x.batch, x.outer) == (chosen.batch, chosen.outer) and not x.batch, MIXES_ROWS)
    c.read.add("transposed")  # The weight was turned when it was stored.
    tensor, choices = x.laid(x.axes), chosen.laid(chosen.axes)
    if len(x.shape) == len(chosen.shape):  # the experts' first layer
        tensor = _balanced(s, c, tensor, choices)
    result = nn.expert_linear(
        tensor,
        s.parameters[weight["name"]],
        choices,
        weight.shape[0],
        summed=c["summed"],
        parts=1 if c["interleaved"] else c["parts"],
        interleaved=c["parts"] if c["interleaved"] else 1,
    )
    return Value.of(result, range(len(c.shape)), c, x.outer)
