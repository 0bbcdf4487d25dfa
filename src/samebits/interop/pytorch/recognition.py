"""The passes that rewrite a module's captured calls into those of our kernels, in their order."""

import re
from collections.abc import Collection
from typing import Any

from samebits.interop.pytorch import attention, patterns, recurrences, rotary, splits
from samebits.interop.pytorch.calls import (
    Call,
    depending_on_parameters,
    in_order,
)
from samebits.interop.pytorch.folding import fold
from samebits.interop.pytorch.translation import KNOWN, require_known

READ_WHOLE = {*KNOWN, *patterns.PARTS}  # Any other operation is read as PyTorch defines it.


def recognized(
    module: Any,
    loss: Call,
    metrics: Collection[Call],
    rounds: bool,
    rules: int,
    uncut: Collection[str],
) -> list[Call]:
    """The calls behind the `loss`, rewritten. `rounds` is whether the run's products do."""
    buffers = [c["value"] for c in in_order(loss) if c.op == "constant" and len(c.shape) == 1]
    fold(loss)
    patterns.recognize(loss, metrics)
    _choose_unrounded([loss, *metrics], rounds)
    recurrences.recognize(loss)
    attention.recognize(loss, buffers, rules)
    rotary.recognize_partial(loss, buffers)
    splits.cut_fused(loss, uncut)
    splits.gather_shared_heads(loss)
    calls = in_order(loss)
    for call in calls:
        require_known(call)
        if call.op == "attention" and call["causal"] and not call["window"]:
            call.args["window"] = _unreached_window(module, call)
    return calls


def _choose_unrounded(roots: list[Call], rounds: bool) -> None:
    """Marks the calls that stay in float32: those outside autocast, and those with no parameter.

    Rotary angles are among the latter. transformers turns autocast off for them only if it is on,
    so an export doesn't show it.
    """
    for calls in map(in_order, roots):
        learned = depending_on_parameters(calls)
        for call in calls:
            call.unrounded = rounds and (call.unrounded or call not in learned)


def _unreached_window(module: Any, call: Call) -> int | None:
    """A transformers layer's window, if the rows are too short for its mask to show it."""
    layer = module.get_submodule(call.layer)
    window = _window(getattr(layer, "config", None), getattr(layer, "layer_idx", None))
    return window if window and window >= call.shape[2] else None


def _window(config: Any, index: int | None) -> int | None:
    kinds = getattr(config, "layer_types", None)
    if kinds and index is not None and kinds[index : index + 1] != ["sliding_attention"]:
        return None
    return config.sliding_window if hasattr(type(config), "sliding_window") else None


def has_unclear_windows(module: Any, calls: Collection[Call]) -> bool:
    """Whether a layer's own settings give it another window than its place in its model does.

    That happens when a script drops, moves or copies layers. And a class may ignore `layer_types`
    that its config doesn't declare.
    """
    for call in (call for call in calls if call.op == "attention"):
        if not (place := re.fullmatch(r"(?:(.+)\.)?\w+\.(\d+)\.\D+", call.layer)):
            continue
        layer, model = module.get_submodule(call.layer), module.get_submodule(place[1] or "")
        config = getattr(layer, "config", None)
        own = _window(config, getattr(layer, "layer_idx", None))
        if not hasattr(type(config), "layer_types") and own != _window(config, None):
            return True
        if own != _window(getattr(model, "config", None), int(place[2])):
            return True
    return False
