"""Checks a language model on `inputs` and `targets`, which trains on its logits' cross-entropy.

It gets no labels, so a loss of its own would be lost.
"""

import inspect
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import torch
from torch.autograd.graph import saved_tensors_hooks

from samebits.errors import Refused
from samebits.models.pytorch.capture import is_users, is_users_function, loss_in
from samebits.models.pytorch.gradients import steps_back
from samebits.nn.state import Watch

_ROUNDING = 1e-5  # of the largest logit
_NOISE = 0.02  # on every weight, so that a term that starts at zero shows too


def require_causal(module: Any, run: Callable[..., Any], batch: Mapping[str, Any]) -> None:
    """Refuses a model that sees the next token, if that is its target."""
    ids, targets = batch["inputs"], batch["targets"]
    counted = ((targets >= 0) & (batch.get("mask", True) != 0))[:, :-1]
    if not counted.any() or (ids[:, 1:] != targets[:, :-1])[counted].any():
        return
    row, place = counted.nonzero()[-1].tolist()
    other = ids.clone()
    other[row, place + 1] = 1 if ids[row, place + 1] == 0 else ids[row, place + 1] - 1
    with torch.no_grad():
        first, second = (run(input_ids=x).logits[row, place].clone() for x in (ids, other))
    if (first - second).abs().max() > _ROUNDING * first.nan_to_num(0, 0, 0).abs().max():
        raise Refused(
            f"{type(module).__name__} sees the next token, which is its target. It takes a causal "
            "model to learn from this data: for BERT and its like, set is_decoder=True. For a "
            "masked language model, give its class the fields input_ids and labels."
        )


def may_have_own_loss(part: Any) -> bool:
    if not hasattr(part, "can_generate"):
        return False
    replaced = bool(part._forward_hooks) or not {"forward", "_loss_function"}.isdisjoint(vars(part))
    function = getattr(type(part), "loss_function", None)
    return is_users(part) or replaced or is_users_function(getattr(function, "fget", function))


def require_plain_loss(module: Any, run: Callable[..., Any], batch: Mapping[str, Any]) -> None:
    """`run` calls it with its other arguments. The caller undoes the changes to its parameters."""
    ids = batch["inputs"]
    takes_targets = "targets" in inspect.signature(module.forward).parameters
    labels = {"targets": batch["targets"]} if takes_targets else {"labels": ids}
    forward = partial(run, input_ids=ids)

    def has_other_value() -> bool:
        with torch.no_grad():
            logits, targets = forward().logits, batch["targets"]
            loss = loss_in(forward(**labels))
        if not takes_targets:
            logits, targets = logits[:, :-1], ids[:, 1:]
        plain = torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
        return not torch.isclose(loss.float(), plain.float(), equal_nan=True)

    def has_other_term() -> bool:
        weights = [p for p in module.parameters() if p.is_floating_point() and not p.is_inference()]
        for p in weights:  # A frozen one may get an adapter.
            p.requires_grad = True
        with saved_tensors_hooks(_if_a_scalar, lambda x: x):
            steps = steps_back(loss_in(forward(**labels)), _ends_a_term)
        if any(map(_is_cross_entropy, steps)):
            return "AccumulateGrad" in steps  # A gradient reaches a weight in another way.
        # Its cross-entropy is written out, so only its value tells it from another term.
        draws = torch.Generator().manual_seed(0)
        for p in weights:
            p.data = torch.empty_like(p).normal_(0, _NOISE, generator=draws).add_(p.data)
        return has_other_value()

    differs, flaw = False, None
    watch = Watch(list(module.named_modules(prefix=type(module).__name__)), any_growth=False)
    with suppress(Exception):  # It takes no labels, or makes no loss of them.
        with watch.first_pass():
            differs = has_other_value()
        # A counter or a clock may turn a term on.
        flaw = watch.flaw(has_other_value) or watch.clock_flaw(has_other_value)
        differs = differs or has_other_term()
    if differs:
        raise Refused(
            f"{type(module).__name__} has a loss of its own, but on `inputs` and `targets` a "
            "language model trains on the cross-entropy of its logits. Give it the fields "
            "input_ids and labels, or call it from a module that takes inputs and targets."
        )
    if flaw:
        raise Refused(flaw)


def _if_a_scalar(x: Any) -> Any:
    """No backward pass follows, so no activation is kept."""
    return x.detach() if x.numel() == 1 else torch.ones(())


def _is_cross_entropy(name: str) -> bool:
    return name.startswith("NllLoss")


def _ends_a_term(node: Any) -> bool:
    return _is_cross_entropy(type(node).__name__) or _is_times_zero(node)


def _is_times_zero(node: Any) -> bool:
    """Whether it multiplies by a constant 0, as a setting does that turns a term off."""
    if not type(node).__name__.startswith("MulBackward"):
        return False
    learns = [source is not None for source, _ in node.next_functions]
    if learns == [True, True]:
        return False
    return bool((node._saved_other if learns[0] else node._saved_self) == 0)
