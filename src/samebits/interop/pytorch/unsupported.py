"""Names the layer of a model that can't be imported, which an operation inside it doesn't tell."""

import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from samebits.errors import Refused
from samebits.interop.pytorch.calls import RefusedCall
from samebits.interop.pytorch.experts_hook import has_shared_interface
from samebits.interop.pytorch.installed_code import has_users_attention, is_users

_OF_THE_DATA = ("depends on the data", "a tensor's value")  # in refusals


@contextmanager
def naming_the_layer(module: Any) -> Iterator[None]:
    """Adds to a refusal the experts, or the layer of transformers, that caused it."""
    try:
        yield
    except Refused as error:
        parts = dict(module.named_modules(remove_duplicate=False))
        layer = error.layer if isinstance(error, RefusedCall) else _failed_in_export(parts, error)
        reason = _other_experts(parts, layer, error) or _stock_layer(parts, layer)
        if reason is None:
            raise
        raise Refused(f"{reason} The first obstacle: {error}") from error


def _other_experts(parts: dict[str, Any], layer: str, error: Refused) -> str | None:
    """A message if the `layer` that failed holds experts with their own code, or is beside them."""
    parent = layer.rpartition(".")[0]
    near = [parts[x] for x in parts if x.startswith(layer) or x.rpartition(".")[0] == parent]
    kinds = (type(part).__name__ for part in near if not has_shared_interface(part))
    name = next((kind for kind in kinds if "Expert" in kind), None)
    if name is None or not any(words in str(error) for words in _OF_THE_DATA):
        return None
    return (
        f"Can't import the experts in {name}, which route tokens with their own code. Only "
        "those that use transformers' `use_experts_implementation` are supported. Or write "
        "the model with samebits.nn.Experts."
    )


def _stock_layer(parts: dict[str, Any], name: str) -> str | None:
    part: Any = parts.get(name)
    if not name or not type(part).__module__.startswith("transformers."):
        return None
    if part._forward_hooks or is_users(part.forward) or has_users_attention(part):
        return None
    return f"samebits doesn't support transformers' {type(part).__name__}, the layer {name}."


def _failed_in_export(parts: dict[str, Any], error: BaseException | None) -> str:
    """The innermost part that was running when torch.export gave up, if that is the cause."""
    while isinstance(error, Refused):
        error = error.__cause__
    names = {id(part): name for name, part in parts.items()}
    frames = traceback.walk_tb(error.__traceback__ if error else None)
    running = [names.get(id(frame.f_locals.get("self"))) for frame, _ in frames]
    return next(filter(None, reversed(running)), "")
