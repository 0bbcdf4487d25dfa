"""Matches the data's fields to the arguments of a module's forward."""

import inspect
from collections.abc import Iterable, Mapping
from typing import Any

from samebits.errors import Refused
from samebits.graph.nodes import Field

# The fields that a language model doesn't get beside its tokens. Plain rows need neither of the
# last two, which job/padding.py checks.
_NOT_PASSED = {"inputs", "targets", "mask", "labels", "attention_mask", "position_ids"}


def accepted_arguments(module: Any) -> Mapping[str, inspect.Parameter]:
    """The arguments of the module's forward, even if `torch.compile` hides them."""
    inner = getattr(module, "_orig_mod", module)
    return inspect.signature(inner.forward).parameters


def arguments_beside_tokens(
    module: Any, fields: Mapping[str, Field], renamed: Mapping[str, str]
) -> dict[str, str]:
    """The field for each other argument of a language model, such as its `token_type_ids`."""
    by_peft = type(module).__module__ == "peft.peft_model"
    inner = module.get_base_model() if by_peft else module
    named = (
        fields.keys() & {*accepted_arguments(module), *accepted_arguments(inner)}
    ) - _NOT_PASSED
    return {name: name for name in sorted(named.difference(renamed.values()))} | dict(renamed)


def match_arguments(
    module: Any, fields: Mapping[str, Field], renamed: Mapping[str, str]
) -> dict[str, str] | None:
    """The field for each argument of forward. None is for a transformers model on `Tokens`."""
    accepted = accepted_arguments(module)
    _require_fields(module, fields, renamed, renamed)
    lacks_input_ids = "input_ids" in accepted.keys() - fields.keys() - renamed.keys()
    if (
        lacks_input_ids
        and {"inputs", "targets"} <= fields.keys()
        and hasattr(module, "can_generate")
    ):
        if not module.can_generate() or module.config.is_encoder_decoder:
            raise Refused(
                f"{type(module).__name__} can't learn the next token from this data: that takes a "
                "causal language model. Give it fields with the names of its arguments, such as "
                "input_ids, attention_mask and labels."
            )
        if "mask" in fields and fields["mask"].dtype != "bool":
            raise Refused(f"The data's mask must be bool, not {fields['mask'].dtype}.")
        return None
    takes_any = any(each.kind is each.VAR_KEYWORD for each in accepted.values())
    rest = [name for name in fields if name not in renamed.values()]
    arguments = {name: name for name in rest if takes_any or name in accepted} | dict(renamed)
    needed = [
        name
        for name, each in accepted.items()
        if each.default is each.empty and each.kind not in (each.VAR_KEYWORD, each.VAR_POSITIONAL)
    ]
    _require_fields(module, fields, arguments, needed)
    return arguments


def _require_fields(
    module: Any, fields: Mapping[str, Field], arguments: Mapping[str, str], needed: Iterable[str]
) -> None:
    for name in needed:
        if arguments.get(name) not in fields:
            raise Refused(
                f"{type(module).__name__}.forward takes {name}, but the data has "
                f"{', '.join(fields)}. Name its field: from_torch(module, "
                f'arguments={{"{name}": "{next(iter(fields))}"}}).'
            )
