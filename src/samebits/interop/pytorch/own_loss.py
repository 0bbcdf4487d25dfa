"""Checks a language model on `inputs` and `targets`, which trains on its logits' cross-entropy.

It gets no labels, so a loss of its own would be lost.
"""

import inspect
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from samebits.errors import Refused
from samebits.interop.pytorch.installed_code import is_users
from samebits.interop.pytorch.with_loss import loss_in
from samebits.nn.purity import Watch

_ROUNDING = 1e-5  # of the largest logit
# These only cast, copy or shift logits and labels. The loss's value shows whether they do it right.
_MOVES = frozenset(
    {"clone", "_to_copy", "copy_", "_unsafe_view", "cat", "roll", "constant_pad_nd"}
    | {"fill_", "full", "full_like", "new_full", "empty_like", "scalar_tensor", "lift_fresh"}
)
_ADVICE = (
    "On `inputs` and `targets` a language model trains on one plain cross-entropy of its logits. "
    "To train on another loss, give it the fields input_ids and labels, or call it from a module "
    "that takes inputs and targets. Otherwise take that loss out of the module."
)


def _counted(batch: Mapping[str, Any]) -> Any:
    return (batch["targets"] >= 0) & (batch.get("mask", True) != 0)


def require_causal(module: Any, run: Callable[..., Any], batch: Mapping[str, Any]) -> None:
    """Refuses a model that sees the next token, if that is its target."""
    ids, targets = batch["inputs"], batch["targets"]
    counted = _counted(batch)[:, :-1]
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
    """Whether a part of a module is a model of transformers whose loss the user's code may make."""
    if not hasattr(part, "can_generate"):
        return False
    replaced = bool(part._forward_hooks) or not {"forward", "_loss_function"}.isdisjoint(vars(part))
    function = getattr(type(part), "loss_function", None)
    return replaced or is_users(type(part).forward) or is_users(getattr(function, "fget", function))


def require_plain_loss(module: Any, run: Callable[..., Any], batch: Mapping[str, Any]) -> None:
    """Refuses a module whose loss isn't the plain cross-entropy, in operations and in value.

    `run` calls the module with its other arguments.
    """
    name = type(module).__name__
    accepted = inspect.signature(module.forward).parameters
    argument = "targets" if "targets" in accepted else "labels"
    ids = batch["inputs"]
    masks = {"mask": batch["mask"]} if "mask" in accepted and "mask" in batch else {}
    forward = partial(run, input_ids=ids)
    compare = partial(_has_plain_loss, module, argument)

    def is_plain_unshifted() -> bool:
        is_same = compare(partial(forward, **masks), batch["targets"], shift=0)
        return is_same and not _shifts_inputs(run, ids)

    def is_plain() -> bool:
        """transformers' models shift their labels, unlike a port whose loader has done it."""
        if argument == "targets":
            return is_plain_unshifted()
        if compare(forward, ids, shift=1):
            return True
        with suppress(Exception):  # It has a loss, which may take no label of -100.
            return is_plain_unshifted()
        return False

    watch = Watch(list(module.named_modules(prefix=name)))
    try:
        has_plain_loss = watch.run(is_plain)
    except Refused:  # It makes no loss.
        return
    except Exception as error:
        if not (argument in accepted and is_users(type(module).forward)):
            return
        raise Refused(
            f"{name} may have a loss of its own, but fails with labels: {error!r}. {_ADVICE}"
        ) from error
    if not has_plain_loss:
        raise Refused(f"{name} has a loss of its own. {_ADVICE}")
    watch.require_pure(is_plain)  # A counter or a clock may turn a term on.


def _has_plain_loss(
    module: Any, argument: str, forward: Callable[..., Any], labels: Any, shift: int
) -> bool:
    """Whether the loss for these `labels` is that of each logit against the label `shift` later."""
    with torch.no_grad(), _Operations(module) as operations:
        loss = loss_in(forward(**{argument: labels.clone()}))
        behind_the_loss = operations.behind(loss)
        targets = labels[:, shift:]
        logits = forward().logits[:, : targets.shape[1]]
        plain = torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
        behind_the_plain = operations.behind(plain)
    is_close = torch.isclose(loss.float(), plain.float(), equal_nan=True)
    return behind_the_loss == behind_the_plain and bool(is_close)


def _shifts_inputs(run: Callable[..., Any], ids: Any) -> bool:
    """Whether no logit depends on the last token."""
    other = ids.clone()
    other[:, -1] = (ids[:, -1] - 1).abs()
    with torch.no_grad():
        return bool(torch.equal(*(run(input_ids=x).logits[:, -1].clone() for x in (ids, other))))


class _Operations(TorchDispatchMode):  # type: ignore[misc]
    """Records the parameters and operations behind each tensor, as the bits of an integer.

    The record goes by memory, so what is written through a view reaches its base.
    """

    def __init__(self, module: Any) -> None:
        super().__init__()
        self._names: list[str] = []
        self._behind: WeakKeyDictionary[Any, int] = WeakKeyDictionary()
        self._deciding = 0  # those behind a number that Python has read, and may branch on
        for name, parameter in module.named_parameters():
            self._behind[parameter.untyped_storage()] = self._new_bit(name)

    def _new_bit(self, name: str) -> int:
        self._names.append(name)
        return 1 << (len(self._names) - 1)

    def __torch_dispatch__(
        self, function: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        if function.is_view:
            return result
        found = 0
        for memory in _memories((args, kwargs)):
            found |= self._behind.get(memory, 0)
        if not (written := _memories(result)):
            self._deciding |= found
        elif function.overloadpacket.__name__ not in _MOVES:
            found |= self._new_bit(_name_of(function, args))
        for memory in written:
            self._behind[memory] = found
        return result

    def behind(self, result: Any) -> Counter[str]:
        """How often each of them may have affected the `result` of the pass that just ended."""
        found = self._behind.get(result.untyped_storage(), 0) | self._deciding
        self._deciding = 0
        return Counter(name for at, name in enumerate(self._names) if found >> at & 1)


def _memories(values: Any) -> list[Any]:
    tensors = filter(torch.is_tensor, tree_leaves(values))
    return [x.untyped_storage() for x in tensors if x.layout is torch.strided]


def _name_of(function: Any, args: Any) -> str:
    """An operation's name, with the settings that a few rows may not show."""
    name: str = function.overloadpacket.__name__
    if not name.startswith("nll_loss"):
        return f"{name}{[x for x in args if isinstance(x, float)]}"
    _, _, weights, reduction, ignored = args
    return f"nll_loss({weights is not None}, {reduction}, {max(ignored, -1)})"
