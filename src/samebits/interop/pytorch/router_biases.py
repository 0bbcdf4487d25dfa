"""Finds the bias that a router adds for its choice alone, so that `bias_rate` can move it."""

from typing import Any

from samebits.errors import Refused
from samebits.graph.blocks import BLOCK_ELEMENTS
from samebits.interop.pytorch.calls import Call, behind, either_way, in_order, with_gradient
from samebits.interop.pytorch.experts import router_of

_VIEWS = ("reshape", "permute", "expand", "cast", "detach")


def recognize(module: Any, loss: Call) -> None:
    """Makes a parameter of that bias in each router that trains, and tells the experts its name."""
    learning, found = with_gradient(loss), False
    for call in in_order(loss):
        router = router_of(call["chosen"]) if call.op == "expert_linear" else None
        if router is None or router not in learning or not _trains(module, router):
            continue
        biases = {x for x in _added_after(router, call) if x not in learning}
        if len(biases) != 1:
            raise Refused(
                f"bias_rate moves the one bias that a router adds only to choose its experts, but "
                f"{router.layer} has {len(biases)}. Use balancing_loss instead."
            )
        (bias,) = biases
        bias.become("parameter", name=bias["buffer"] or bias["name"], balances=True)
        call.args["router_bias"], found = bias["name"], True
    if not found:
        raise Refused("bias_rate is set, but the module trains no router of experts.")


def _trains(module: Any, router: Call) -> bool:
    sources = (behind(each, *_VIEWS) for each in router.inputs())
    names = [each["name"] for each in sources if each.op == "parameter"]
    return any(module.get_parameter(name).requires_grad for name in names)


def _added_after(router: Call, experts: Call) -> list[Call]:
    """The module's tensors with a number for each expert that are added before the choice."""
    calls = in_order(experts["chosen"], after=router.number)
    terms = [x for call in calls for x, _ in either_way(call, "add") if isinstance(x, Call)]
    sources = [behind(term, *_VIEWS) for term in terms]
    own = [x for x in sources if x.op == "parameter" or (x.op == "constant" and x["buffer"])]
    # One rank updates a block, and must see all the counts.
    return [x for x in own if x.size == experts["weight"].shape[0] <= BLOCK_ELEMENTS]
