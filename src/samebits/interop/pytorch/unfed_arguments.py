"""The arguments of a module's forward that its training data leaves at their defaults."""

from collections.abc import Container
from typing import Any

from samebits.interop.pytorch.arguments import accepted_arguments

# What tokenizers make, which a forward with **kwargs may pass on.
OF_TOKENIZERS = frozenset({"attention_mask", "position_ids", "token_type_ids"})


def unfed_arguments(module: Any, fed: Container[str]) -> list[str]:
    names: set[str] = set()
    for name, argument in accepted_arguments(module).items():
        if argument.kind is argument.VAR_KEYWORD:
            names |= OF_TOKENIZERS
        elif argument.kind is not argument.VAR_POSITIONAL:
            names.add(name)
    return sorted(name for name in names if name not in fed)
