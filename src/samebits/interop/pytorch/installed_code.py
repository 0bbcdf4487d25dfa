"""Whose code a file or a function is. The user's own may be installed as a package too."""

import contextlib
import functools
import inspect
import os
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

# transformers and those that wrap its layers. Its configs describe what their code computes.
_KNOWN = ("torch", "transformers", "peft", "kernels", "accelerate")
_HOOKS = ("_forward_hooks", "_forward_pre_hooks")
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


def runs_users_code(module: Any) -> bool:
    """Whether a pass through `module` may run a class, a hook or a patch of the user's."""
    parts = list(module.modules())
    kinds = {kind for part in parts for kind in type(part).__mro__}
    homes = {kind.__module__ for kind in kinds if kind.__module__.startswith("transformers.")}
    stock = [kind for kind in kinds if kind.__module__ in homes]
    files = [sys.modules[name] for name in (*homes, *_REGISTRIES) if homes and name in sys.modules]
    patchable = [value for each in (*stock, *files) for value in vars(each).values()]
    functions = [x for x in patchable if isinstance(x, FunctionType | functools.partial)]
    everywhere = vars(sys.modules["torch"].nn.modules.module)
    called = [hook for name in _HOOKS for hook in everywhere[f"_global{name}"].values()]
    for part in parts:
        called += [hook for name in _HOOKS for hook in getattr(part, name).values()]
        called += [part.forward, *_attention_functions(part)]
    if any(is_users(_function_of(each), _is_any_librarys) for each in functions):
        return True
    return any(is_users(_function_of(each)) for each in called)


def _is_any_librarys(path: str) -> bool:
    """transformers' files import functions from Python's library, and from many others."""
    return is_installed(path) or path.startswith((os.path.dirname(contextlib.__file__), "<frozen"))


def has_users_attention(module: Any) -> bool:
    return any(map(is_users, _attention_functions(module)))


def _function_of(callable: Any) -> Any:
    while isinstance(callable, functools.partial):
        callable = callable.func
    return callable if inspect.isroutine(callable) else type(callable).__call__


def _attention_functions(module: Any) -> list[Any]:
    """Those that its config names, which the user may have registered with transformers."""
    name = getattr(vars(module).get("config"), "_attn_implementation", None)
    registries = (getattr(sys.modules.get(home), each, {}) for home, each in _REGISTRIES.items())
    return [each[name] for each in registries if isinstance(name, str) and name in each]
