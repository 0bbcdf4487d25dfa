"""The passes that rewrite a module's captured calls into those of our kernels, in their order."""

from collections.abc import Collection
from typing import Any

from samebits.models.pytorch import attention, patterns, recurrences, rotary, splits
from samebits.models.pytorch.calls import (
    Call,
    depending_on_parameters,
    in_order,
)
from samebits.models.pytorch.folding import fold
from samebits.models.pytorch.translation import KNOWN, require_known

READ_WHOLE = {*KNOWN, *patterns.PARTS}  # Any other operation is read as PyTorch defines it.


def recognized(module: Any, loss: Call, metrics: Collection[Call], rounds: bool) -> list[Call]:
    """The calls behind the `loss`, rewritten. `rounds` is whether the run's products do."""
    buffers = [c["value"] for c in in_order(loss) if c.op == "constant" and len(c.shape) == 1]
    fold(loss)
    patterns.recognize(loss, metrics)
    _choose_unrounded([loss, *metrics], rounds)
    recurrences.recognize(loss)
    attention.recognize(loss, buffers)
    rotary.recognize_partial(loss, buffers)
    splits.cut_fused(loss)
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
    config: Any = getattr(layer, "config", None)
    window = config.sliding_window if hasattr(type(config), "sliding_window") else None
    kinds, index = getattr(config, "layer_types", None), getattr(layer, "layer_idx", None)
    if kinds and index is not None and kinds[index] != "sliding_attention":
        return None
    return window if window and window >= call.shape[2] else None
