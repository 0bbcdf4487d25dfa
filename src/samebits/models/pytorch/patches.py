"""A class of transformers as its file defines it, whatever the user has since put in its module."""

import importlib.util
import sys
from functools import partial
from types import FunctionType
from typing import Any

import torch

from samebits.models.pytorch.origins import is_users


def unpatched(kind: Any) -> Any:
    """It is `kind` itself if there are no patches."""
    code: Any = sys.modules[kind.__module__]
    if not any(_is_a_patch(value, code.__name__) for value in vars(code).values()):
        return kind
    name = f"{code.__name__}_unpatched"  # transformers keeps tables by a class's full name.
    try:
        if name not in sys.modules:
            spec: Any = importlib.util.spec_from_file_location(name, code.__file__)
            sys.modules[name] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(sys.modules[name])
        return getattr(sys.modules[name], kind.__name__)
    except Exception:  # The file can run only once.
        return kind


def _inside(member: Any) -> Any:
    if isinstance(member, staticmethod | classmethod):
        return member.__func__
    return member.func if isinstance(member, partial) else member


def _is_a_patch(value: Any, home: str) -> bool:
    """Whether it has code of the user's, or of another model than that of its module, `home`."""

    def is_foreign(function: FunctionType) -> bool:
        source = str(function.__module__)
        if source.startswith("transformers.models.") and source != home:
            return True
        return is_users(function) and source.partition(".")[0] not in sys.stdlib_module_names

    is_a_layer = isinstance(value, type) and issubclass(value, torch.nn.Module)
    members = vars(value).values() if is_a_layer else [value]
    return any(isinstance(x, FunctionType) and is_foreign(x) for x in map(_inside, members))
