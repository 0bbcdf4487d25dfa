"""Whether transformers could load a module's tensors by its config."""

import copy
import sys
from collections.abc import Set
from typing import Any

import torch


def unlike_config(module: Any, read: Set[str]) -> bool:
    """`read` has the parameters that its loss reads. A user's subclass is taken to load itself."""
    transformers = sys.modules.get("transformers")
    if not transformers or not isinstance(module, transformers.PreTrainedModel):
        return True
    if not type(module).__module__.startswith("transformers."):
        return False
    try:
        with torch.random.fork_rng(devices=[]), torch.device("meta"):
            plain = type(module)(copy.deepcopy(module.config))
    except Exception:  # Its class takes more than a config, or refuses this one.
        return True
    if not read <= dict(plain.named_parameters(remove_duplicate=False)).keys():
        return True
    own = dict(module.named_parameters(remove_duplicate=False))
    # A whole part may be left out, as a pooler is, if nothing is in its place.
    needed = {name: x.shape for name, x in plain.named_parameters() if _has_place(module, name)}
    return any(name not in own or own[name].shape != shape for name, shape in needed.items())


def _has_place(module: Any, name: str) -> bool:
    for step in name.split(".")[:-1]:
        if (module := getattr(module, step, False)) is None:
            return False
    return True
