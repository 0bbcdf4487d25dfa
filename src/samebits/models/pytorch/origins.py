"""Whose code a file or a function is. The user's own may be installed as a package too."""

import contextlib
import inspect
import os
import sys
from collections.abc import Callable
from typing import Any

# transformers and those that wrap its layers. Its configs describe what their code computes.
_KNOWN = ("torch", "transformers", "peft", "kernels", "accelerate")
_REGISTRIES = {
    "transformers.modeling_utils": "ALL_ATTENTION_FUNCTIONS",
    "transformers.masking_utils": "ALL_MASK_ATTENTION_FUNCTIONS",
}


def is_known(path: str) -> bool:
    folders = (each for name in _KNOWN for each in getattr(sys.modules.get(name), "__path__", ()))
    return path.startswith((contextlib.__file__, *(each + os.sep for each in folders)))


def is_installed(path: str) -> bool:
    beside_torch = os.path.dirname(sys.modules["torch"].__path__[0])
    return "-packages" in path or path.startswith(beside_torch) or is_known(path)


def is_users(function: Any, is_librarys: Callable[[str], bool] = is_known) -> bool:
    """Whether a function is the user's code, or is wrapped by the user's decorator."""

    def has_users_code(each: Any) -> bool:
        code = getattr(each, "__code__", None)
        return code is not None and not is_librarys(code.co_filename)

    return has_users_code(inspect.unwrap(function, stop=has_users_code))


def has_users_attention(module: Any) -> bool:
    """Whether its config names a function that the user has registered with transformers."""
    name = getattr(vars(module).get("config"), "_attn_implementation", None)
    registries = (getattr(sys.modules.get(home), each, {}) for home, each in _REGISTRIES.items())
    return isinstance(name, str) and any(is_users(each.get(name)) for each in registries)
