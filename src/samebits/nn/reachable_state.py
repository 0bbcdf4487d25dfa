"""Summarizes the values that Python code can reach, so that a change to any of them shows."""

import array
import datetime
import gc
import logging
import os
import queue
import random
import sys
import threading
import time
import zlib
from collections import ChainMap, OrderedDict, UserDict, UserList, deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from contextvars import ContextVar
from functools import cache, partial
from itertools import count, islice, repeat
from numbers import Number
from operator import length_hint
from types import (
    BuiltinMethodType,
    FunctionType,
    GeneratorType,
    MemberDescriptorType,
    MethodType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any, NamedTuple

import numpy as np

from samebits.nn.tape import Tape
from samebits.nn.traced import Aliased

_LIBRARIES = frozenset({"samebits", "torch", "numpy", *sys.stdlib_module_names})
_CLOCK_MODULES = ("time", "resource")
_MOST_ITEMS = 1000  # that are followed in one container
_LONGEST_CONTAINER = 1 << 20  # items that are hashed
_LARGEST_ARRAY = 1 << 26  # bytes
_PLAIN = (bool, int, float, str, bytes, type(None))
_CONTAINERS = (dict, OrderedDict, list, set, tuple)
_CACHED = type(cache(len))


class Observed(NamedTuple):
    name: str  # for a message
    summary: object  # plain data that changes if the value does
    draws: bool = False


class StateWalker:
    """Follows containers, enclosed variables, and the attributes that have one of the `names`."""

    def __init__(self, names: set[str]) -> None:
        self._names = names
        self.wrapped_clock: str | None = None  # A profiler misses the calls of compiled code.
        self.seen: dict[int, object] = {}  # It keeps them alive, so that no id comes again.

    def values(
        self, place: str, name: str, value: object, depth: int
    ) -> Iterator[tuple[str, Observed]]:
        if id(value) in self.seen:
            return
        if type(value) in _CONTAINERS and not value:  # Each module of PyTorch has a dozen.
            if depth:
                self.seen[id(value)] = value
                yield place, Observed(name, (0, _plain_contents(value, ())))
            return
        if (state := _generator_state(value)) is not None:
            yield place, Observed(_generator_name(value, name), state, draws=True)
            return
        if (summary := _summary(value)) is not None:
            yield place, Observed(name, summary)
            return
        if not depth or _is_opaque(value):
            return
        self.seen[id(value)] = value
        if any(map(is_clock, held := _held_by_compiled_code(value))):
            self.wrapped_clock = f"through {name}"
        items = _items(value)
        if items is not None:
            yield place, Observed(name, (len(items), _plain_contents(value, items)))
        for number, item in enumerate(list(islice(items or (), _MOST_ITEMS))):
            yield from self.values(f"{place}[{number}]", name, item, depth - 1)
        for key, item in (_enclosed(value) or {"": held}).items():
            yield from self.values(f"{place}({key})", key or name, item, depth - 1)
        # A library's module is followed only for its generators, as in `np.random.rand`.
        library = has_type(value, ModuleType) and is_library(vars(value).get("__name__"))
        for key, item in stored_attributes(value, self._names).items():
            found = self.values(f"{place}.{key}", f"{name}.{key}", item, depth - 1)
            if not library or has_type(item, ModuleType, MethodType, BuiltinMethodType):
                yield from found


def stored_attributes(value: object, names: set[str]) -> dict[str, object]:
    """The attributes with these `names`, read without running any code of the value's own."""
    kind = value if has_type(value, type) else type(value)
    stored: dict[str, Any] = {}
    for base in reversed(kind.__mro__):  # type: ignore[attr-defined]
        stored.update(vars(base))
    if kind is not value:
        with suppress(AttributeError):
            owner: Any = threading.local if has_type(value, threading.local) else object
            stored.update(owner.__getattribute__(value, "__dict__"))
    found = {}
    # PyTorch's own code names what its objects keep, such as a scheduler's count.
    theirs = kind is not value and kind.__module__.startswith("torch.optim")
    keys = vars(value) if theirs else names.intersection(stored) - {"__dict__"}
    for key in sorted(keys):
        found[key] = stored[key]
        if type(stored[key]) is MemberDescriptorType and kind is not value:  # a slot
            with suppress(AttributeError):
                found[key] = stored[key].__get__(value)
    return found


def has_type(value: object, *kinds: type) -> bool:
    """`isinstance`, but without asking a proxy for its class."""
    return issubclass(type(value), kinds)


def is_library(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES


def _is_opaque(value: object) -> bool:
    """Whether a value belongs to a library, and so is not looked into."""
    if has_type(value, type, FunctionType):
        return is_library(value.__module__)
    return has_type(value, Aliased, Tape, logging.Logger)


def _items(value: Any) -> Any:
    if has_type(value, dict):
        return dict.values(value)
    if has_type(value, UserDict, UserList, ChainMap):
        return _items(vars(value).get("maps" if has_type(value, ChainMap) else "data"))
    if has_type(value, queue.Queue):
        return _items(vars(value).get("queue"))
    if has_type(value, ContextVar):
        return [value.get(None)]
    return value if has_type(value, list, tuple, set, deque) else None


def _plain_contents(container: Any, items: Any) -> int:
    """A hash of a container's keys and plain items, so that a change shows wherever it is."""
    keys = (
        list(islice(dict.keys(container), _LONGEST_CONTAINER)) if has_type(container, dict) else []
    )
    every = (*keys, *islice(items, _LONGEST_CONTAINER))
    return hash(tuple(each for each in every if type(each) in _PLAIN))


def _held_by_compiled_code(value: Any) -> list[object]:
    """What a wrapper, an iterator or a stream of the standard library keeps out of sight."""
    kind = type(value)
    if kind is _CACHED or kind.__module__ == "itertools":  # Neither can be pickled.
        return gc.get_referents(value)
    is_standard = kind.__module__ in sys.stdlib_module_names
    if has_type(value, partial) or (is_standard and hasattr(kind, "__next__")):
        with suppress(TypeError, ValueError):  # as for a file, or a closed stream
            _, arguments, *state = value.__reduce_ex__(4)
            return [*arguments, *state]
    return []


def _enclosed(value: Any) -> Mapping[str, object]:
    """What a function or an iterator keeps between its calls."""
    if has_type(value, MethodType, BuiltinMethodType, MethodWrapperType):
        return {"": None if has_type(value.__self__, ModuleType) else value.__self__}
    if has_type(value, staticmethod, classmethod):
        return {"": value.__func__}
    if has_type(value, GeneratorType):
        return {"": value.gi_yieldfrom, **value.gi_frame.f_locals} if value.gi_frame else {}
    if not has_type(value, FunctionType):
        return {}
    variables = {"": [value.__defaults__, value.__kwdefaults__]}
    for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
        with suppress(ValueError):  # The variable has no value yet.
            variables[name] = cell.cell_contents
    return variables


def _summary(value: Any) -> object:
    """Plain data that changes if the value does, or None for a value that only holds others."""
    torch = sys.modules.get("torch")
    if torch and has_type(value, torch.nn.Parameter):
        return 0 if value.is_inference() else value._version
    if torch and type(value) is torch.Tensor and value.layout is torch.strided and value.is_cpu:
        dense = value.detach().clone(memory_format=torch.contiguous_format).view(-1)
        value = dense.view(torch.uint8).numpy()
    if has_type(value, np.ndarray):
        return zlib.crc32(np.asarray(value).tobytes()) if value.nbytes < _LARGEST_ARRAY else 0
    if has_type(value, bytes, bytearray, array.array):
        return zlib.crc32(value)
    if has_type(value, Number, str, np.generic, count):
        return repr(value)
    if has_type(value, queue.SimpleQueue):
        return value.qsize()
    if has_type(value, np.flatiter):
        return value.index
    if has_type(value, repeat):
        return length_hint(value)
    if type(value).__module__ == "builtins" and hasattr(type(value), "__length_hint__"):
        return value.__length_hint__()
    return None


def _generator_state(value: Any) -> object:
    torch = sys.modules.get("torch")
    if has_type(value, random.Random) and not has_type(value, random.SystemRandom):
        return value.getstate()
    if has_type(value, np.random.Generator):
        return str(value.bit_generator.state)
    if has_type(value, np.random.RandomState):
        return str(value.get_state(legacy=False))
    if torch and has_type(value, torch.Generator):
        return value.get_state().numpy().tobytes()
    return None


def _generator_name(generator: object, path: str) -> str:
    if generator is getattr(random.random, "__self__", None):
        return "Python's random module"
    if generator is getattr(np.random.random, "__self__", None):
        return "np.random"
    return path.rpartition(".")[2]


def is_clock(function: Any) -> bool:
    if not has_type(function, BuiltinMethodType):
        return False
    owner, name = function.__self__, function.__name__
    if has_type(owner, type):
        return issubclass(owner, datetime.date) and name in ("now", "utcnow", "today")
    is_of_a_clock = has_type(owner, ModuleType) and owner.__name__ in _CLOCK_MODULES
    return function is os.times or (is_of_a_clock and function is not time.sleep)
