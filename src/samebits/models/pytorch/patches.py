"""A class of transformers as its file defines it, whatever the user has since put in its module."""

import importlib.util
import sys
from types import FunctionType
from typing import Any

import torch

from samebits.models.pytorch.origins import is_users


def unpatched(kind: Any) -> Any:
    """It is `kind` itself if there are no patches."""
    code: Any = sys.modules[kind.__module__]
    if not any(map(_is_a_patch, vars(code).values())):
        return kind
    try:
        fresh = importlib.util.module_from_spec(code.__spec__)
        code.__spec__.loader.exec_module(fresh)
        return getattr(fresh, kind.__name__)
    except Exception:  # The file can run only once.
        return kind


def _is_a_patch(value: Any) -> bool:
    is_a_layer = isinstance(value, type) and issubclass(value, torch.nn.Module)
    members = vars(value).values() if is_a_layer else [value]
    functions = (x for x in members if isinstance(x, FunctionType) and is_users(x))
    packages = {str(x.__module__).partition(".")[0] for x in functions}
    return not packages <= sys.stdlib_module_names
