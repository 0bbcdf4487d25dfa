"""Hashes a model as the user gave it: its objects, the user's code, and the values that this reads.

The code of samebits, PyTorch and transformers counts only by its names, so an upgrade of those
leaves the hash as it is. Everything else counts by its content. See journal/edit-or-upgrade.md.
"""

import copyreg
import dis
import inspect
import os
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping
from functools import cache, cached_property, partial, partialmethod
from types import BuiltinFunctionType, CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3

LIBRARIES = ("samebits", "torch", "transformers")
_HELPERS = ("numpy", "huggingface_hub", "kernels", "accelerate", "peft")
BY_NAME = {*LIBRARIES, *_HELPERS, *sys.stdlib_module_names}
_STANDARD_LIBRARY = os.path.dirname(os.__file__)
# A function that uses any other part of the standard library may read files or the environment.
_WITHOUT_INPUT = {
    *(*LIBRARIES, "numpy", "abc", "builtins", "collections", "contextlib", "copy", "dataclasses"),
    *("enum", "functools", "inspect", "itertools", "logging", "math", "operator", "re", "types"),
    *("typing", "warnings", "copyreg", "_functools", "_operator"),
}
_READING_METHODS = {
    *("open", "read", "read_text", "read_bytes", "readline", "readlines", "load", "load_file"),
    *("loadtxt", "genfromtxt", "fromfile", "from_file", "memmap"),
}
_READING_BUILTINS = {"open", "input", "eval", "exec", "globals", "__import__"}
# Where a model of transformers came from, and how it generates. No `forward` reads these.
_UNREAD = {
    "transformers_version",
    "name_or_path",
    "_name_or_path",
    "_commit_hash",
    "generation_config",
}
_OUR_MARKS = "_samebits_"  # what `pretrained` notes on a module
_PLAIN = (type(None), type(...), bool, int, float, complex, str, bytes, range)
_WRAPPERS = (staticmethod, classmethod, property, cached_property, partial, partialmethod)
_NO_CONSTRUCTOR = 1 << 7  # Py_TPFLAGS_DISALLOW_INSTANTIATION, as on torch.dtype
_MOST_VALUES, _MOST_BYTES = 2_000_000, 1 << 28

Parts = tuple[object, Iterable[object]]  # a label, which has an exact repr, and the values inside


class _Unknown(Exception):
    """The model may depend on something that can't be hashed."""


def hash_of(roots: Iterable[object], weights: Iterable[object] = ()) -> str | None:
    """The hash of all that `roots` reach, or None if they may depend on more than it shows.

    The values of `weights` don't count.
    """
    digest, known = blake3(), set(map(id, weights))
    seen: dict[int, tuple[int, object]] = {}  # It keeps each value alive, and so its id.
    waiting = list(roots)
    try:
        for count in range(_MOST_VALUES):
            if not waiting:
                return digest.hexdigest()
            value = waiting.pop()
            if id(value) in seen:
                digest.update(f"again {seen[id(value)][0]}\n".encode())
                continue
            if type(value) not in (*_PLAIN, tuple, CodeType):  # Python may share equal ones or not.
                seen[id(value)] = count, value
            label, inside = _parts(value, id(value) in known)
            waiting += (inside := list(inside))
            digest.update(f"{label!a} {len(inside)}\n".encode())
    except Exception:  # Besides `_Unknown`, an object's own `__reduce__` may raise anything.
        return None
    return None


def package_of(value: Any) -> str:
    """The top-level package that defines a module, a function or a class."""
    if isinstance(value, FunctionType):  # A decorator may have copied another `__module__`.
        name = value.__globals__.get("__name__")
    else:
        name = value.__name__ if isinstance(value, ModuleType) else value.__module__
    package = str(name).partition(".")[0]
    if package in BY_NAME and package not in LIBRARIES:
        path = getattr(sys.modules.get(package), "__file__", None)
        if path and not is_installed(path):
            return f"the user's {package}"
    return package


def is_installed(path: str) -> bool:
    return path.startswith(_STANDARD_LIBRARY) or "site-packages" in path or "dist-packages" in path


def _parts(value: Any, is_a_weight: bool) -> Parts:
    kind = type(value)
    if kind in _PLAIN:
        return value, ()
    if kind in (list, tuple):
        return kind.__name__, value
    if kind in (dict, MappingProxyType):
        return "dict", value.items()
    if kind in (set, frozenset) and all(type(each) in _PLAIN for each in value):
        return "set", sorted(value, key=repr)
    if kind is CodeType:
        names = value.co_names, value.co_varnames, value.co_argcount, value.co_kwonlyargcount
        return (value.co_code, value.co_exceptiontable, names), value.co_consts
    if isinstance(value, ModuleType | FunctionType | BuiltinFunctionType):
        _require_no_input(value)
    if kind is FunctionType:
        return _function(value)
    if isinstance(value, type):
        return _class(value)
    if isinstance(value, ModuleType):
        by_name = package_of(value) in BY_NAME
        return ("module", value.__name__ * by_name), () if by_name else _members(value)
    if isinstance(value, staticmethod | classmethod | property | cached_property):
        return kind.__name__, _wrapped_functions(value)
    if kind is weakref.ref:
        return "weak", [value()]
    if inspect.ismethod(value):
        return "method", (value.__func__, value.__self__)
    if kind is BuiltinFunctionType and isinstance(value.__self__, ModuleType | type | None):
        return (value.__module__, value.__name__), ()
    if isinstance(value, np.ndarray | getattr(sys.modules.get("torch"), "Tensor", np.ndarray)):
        return _array(value, is_a_weight)
    return _instance(value)


def _array(array: Any, is_a_weight: bool) -> Parts:
    label = str(array.dtype), tuple(array.shape), getattr(array, "requires_grad", None)
    if is_a_weight:
        return label, ()
    if array.nbytes > _MOST_BYTES or array.dtype == object:
        raise _Unknown
    if not isinstance(array, np.ndarray):
        array = array.detach().flatten().contiguous().view(sys.modules["torch"].uint8).numpy()
    return label, [blake3(array.tobytes()).hexdigest()]


def _function(function: FunctionType) -> Parts:
    cells = [cell.cell_contents for cell in function.__closure__ or ()]
    if (package := package_of(function)) in BY_NAME:
        return (package, function.__qualname__), cells
    defaults = function.__defaults__, function.__kwdefaults__
    used = _globals_of(function.__code__, function.__globals__)
    return "function", [function.__code__, defaults, vars(function), cells, *used]


def _globals_of(code: CodeType, variables: Mapping[str, Any]) -> Iterator[object]:
    for each in dis.get_instructions(code):
        name = each.argval
        if each.opname == "IMPORT_NAME" and name.partition(".")[0] not in _WITHOUT_INPUT:
            raise _Unknown
        if each.opcode in dis.hasname and name in _READING_METHODS:
            raise _Unknown
        if each.opname not in ("LOAD_GLOBAL", "LOAD_NAME"):
            continue
        if name in variables:
            if isinstance(variables[name], type):  # such as Path
                _require_no_input(variables[name])
            yield variables[name]
        elif name in _READING_BUILTINS:
            raise _Unknown
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _globals_of(inner, variables)


def _require_no_input(code: object) -> None:
    if (package := package_of(code)) in sys.stdlib_module_names and package not in _WITHOUT_INPUT:
        raise _Unknown


def _class(kind: type) -> Parts:
    if (package := package_of(kind)) not in BY_NAME:
        return ("class", kind.__qualname__), [kind.__bases__, *_members(kind)]
    methods = (pair for base in kind.__mro__ for pair in vars(base).items())
    return (package, kind.__qualname__), [pair for pair in methods if _is_a_patch(pair[1])]


def _is_a_patch(member: object) -> bool:
    """Whether a member of a library's class is the user's function, or wraps one."""
    if isinstance(member, _WRAPPERS):
        return any(map(_is_a_patch, _wrapped_functions(member)))
    if not isinstance(member, FunctionType) or package_of(member).startswith("namedtuple_"):
        return False
    return package_of(member) not in BY_NAME or _is_a_patch(vars(member).get("__wrapped__"))


def _wrapped_functions(wrapper: object) -> Iterator[object]:
    return (getattr(wrapper, name, None) for name in ("__func__", "fget", "fset", "func"))


def _members(owner: type | ModuleType) -> list[tuple[str, object]]:
    """What a class or a module defines, without Python's own notes about it."""
    every = sorted(vars(owner).items())
    notes = ("__", "_abc_")
    return [(name, x) for name, x in every if not name.startswith(notes) or inspect.isfunction(x)]


def _instance(value: Any) -> Parts:
    kind: Any = type(value)
    if isinstance(value, msgspec.Struct):
        return "object", [kind, *_settings(kind, msgspec.structs.asdict(value))]
    state: Any = object.__getstate__(value)
    attributes, slots = state if isinstance(state, tuple) else (state, None)
    is_standard = package_of(kind) in sys.stdlib_module_names
    settings = [] if is_standard else list(_settings(kind, (attributes or {}) | (slots or {})))
    has_native_state = kind.__new__ is not object.__new__ or kind.__flags__ & _NO_CONSTRUCTOR
    if not (has_native_state or is_standard):
        return "object", [kind, *settings]
    reducer = copyreg.dispatch_table.get(kind)
    reduced = reducer(value) if reducer else value.__reduce_ex__(4)
    if isinstance(reduced, str):  # a global's name, as for torch.float32
        return ("global", reduced), [getattr(value, "__wrapped__", None)]
    return "reduced", [list(x) if isinstance(x, Iterator) else x for x in (*reduced, settings)]


def _settings(kind: type, attributes: Mapping[str, object]) -> Iterator[tuple[str, object]]:
    """An object's attributes, without those that an upgrade may add at a default."""
    of_a_library = package_of(kind) in LIBRARIES
    of_transformers = any(package_of(base) == "transformers" for base in kind.__mro__)
    for name, value in sorted(attributes.items()):
        is_private = name.startswith("_")
        if of_a_library or is_private:
            default = _defaults(kind).get(name, getattr(kind, name, None))
            if type(value) is type(default) in (*_PLAIN, tuple) and value == default:
                continue
            if is_private and default is None and isinstance(value, dict | set) and not value:
                continue
        if not (of_transformers and name in _UNREAD) and not name.startswith(_OUR_MARKS):
            yield name, value


@cache
def _defaults(kind: type) -> dict[str, object]:
    if package_of(kind) not in LIBRARIES:
        return {}
    arguments = inspect.signature(kind).parameters.values()
    return {each.name: each.default for each in arguments if each.default is not each.empty}
