"""Finds where the user's code makes a model's output depend on a condition.

A few rows show whether two smooth functions are the same. They can't show that for a branch, which
may be taken for one token, or for large values alone.
"""

from collections.abc import Iterable, Sequence

from samebits.interop.pytorch.calls import Call, depending_on_parameters, in_order, is_op
from samebits.interop.pytorch.installed_code import is_known

OWN_BRANCH = "own_branch"  # in the sources: the first such line
_DECIDING = "eq ne gt ge lt le isin clamp clamp_min clamp_max maximum minimum hardtanh threshold"
_LOOKING_UP = ("index", "index_select", "gather", "embedding")
_IGNORED = -100  # a label
_READING_OUTPUTS = ("dense", "cross_entropy_loss", "log_softmax")


def own_branch(calls: Sequence[Call], prefixes: tuple[str, ...]) -> str | None:
    """The user's first line that decides by tokens or activations, before the loss.

    The layers of transformers' models have these `prefixes`.
    """
    before_the_loss = _values_behind(call[0] for call in calls if call.op in _READING_OUTPUTS)
    before_the_loss -= _making_arguments([x for x in calls if x in before_the_loss], prefixes)
    for call in calls:
        decides = call.op in _DECIDING.split() or (
            call.op in _LOOKING_UP and is_op(call[0], "constant")
        )
        if call.op in ("eq", "ne") and call.args.get("other") == _IGNORED:
            continue  # No token is that, so the code only shifts labels for a decoder.
        if decides and call in before_the_loss and call.line and not is_known(call.line):
            fields = [each["name"] for each in in_order(call) if each.op == "input"]
            if any("mask" not in name and "position" not in name for name in fields):
                return call.line
    return None


def _making_arguments(calls: Sequence[Call], prefixes: tuple[str, ...]) -> set[Call]:
    """The calls that only make what a caller gives a model beside its tokens, such as positions.

    They run outside its layers, read no weight, and meet the activations only in a library's code.
    """
    activations = depending_on_parameters(calls)
    edits = set[Call]()
    for call in reversed(calls):
        is_own = call in activations and bool(call.line) and not is_known(call.line)
        if call in edits or (is_own and call.op != "attention") or _looks_up_tokens(call):
            edits.update(each for each in call.inputs() if each not in activations)
    outside = {call for call in calls if not (call.layer and call.layer.startswith(prefixes))}
    return outside - activations - edits


def _looks_up_tokens(call: Call) -> bool:
    """Whether it is an embedding whose ids have the data's values, and not only its conditions."""
    if call.op != "embedding":
        return False
    found = set[Call]()
    for each in in_order(call):
        if each.dtype != "bool" and (each.op == "input" or not found.isdisjoint(each.inputs())):
            found.add(each)
    return call in found


def _values_behind(results: Iterable[Call]) -> set[Call]:
    """All that leads to these, but for the attention's masks, which a caller supplies."""
    found, waiting = set[Call](), list(results)
    while waiting:
        if (call := waiting.pop()) not in found:
            found.add(call)
            waiting += [call[name] for name in "qkv"] if call.op == "attention" else call.inputs()
    return found
