"""Refuses a forward pass that reads a clock, draws random numbers or keeps changing state.

A profiler shows which code a first pass runs, and which clocks it reads. Whatever that code can
reach by the names that it uses is then compared before and after later passes. So a cache passes,
and so does another thread's state.
"""

import array
import datetime
import gc
import logging
import os
import queue
import random
import re
import sys
import threading
import time
import traceback
import zlib
from collections import ChainMap, OrderedDict, UserDict, UserList, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from itertools import count, islice, repeat
from numbers import Number
from operator import length_hint
from types import (
    BuiltinMethodType,
    CodeType,
    FrameType,
    FunctionType,
    GeneratorType,
    MemberDescriptorType,
    MethodType,
    MethodWrapperType,
    ModuleType,
)
from typing import Any, NamedTuple, TypeVar

import numpy as np

from samebits.errors import Refused
from samebits.nn.tape import Tape
from samebits.nn.traced import Aliased

_DRAWN_ONCE = (
    "The model drew random numbers from {} in forward. forward is recorded once, so every step "
    "would get the same draw. Use dropout, or put the noise in the dataset, seeded with the row's "
    "index. If one draw for the whole run is what you want, make it in __init__."
)
_COUNTED_ONCE = (
    "{} changes each time that forward runs. But forward is recorded once, so every step would "
    "see its first value. Put what depends on the step in the dataset. Report what you log with "
    "nn.metric, or in a PyTorch module's `metrics`."
)
_TIMED_ONCE = (
    "forward reads a clock {}. But forward is recorded once, and never runs in a step, so remove "
    "that line. The run's log has each step's time. Put what depends on the step in the dataset. "
    "Report other values with nn.metric, or in a PyTorch module's `metrics`."
)
_LIBRARIES = frozenset({"samebits", "torch", "numpy", *sys.stdlib_module_names})
# What runs inside these, or inside `print`, reaches the model only through what they return.
_UNWATCHED = re.compile(r"logging|warnings|(_frozen_importlib|importlib\._bootstrap)(_external)?")
_CLOCK_MODULES = ("time", "resource")
_TORCH_DRAWS = re.compile(
    r"(rand|randn|randint|randperm|random|normal|uniform|bernoulli|multinomial|poisson|"
    r"exponential|r?sample)(_|_like)?"
)
_SEEDING = (random.Random.seed.__code__, random.Random.setstate.__code__)
_DEEPEST, _MOST_ITEMS, _MOST_VALUES = 10, 1000, 20_000  # of a container, and behind one name
_LEAST_PAUSE = 0.1  # seconds, in which another thread's changes show
_LARGEST_ARRAY, _LONGEST_CONTAINER = 1 << 26, 1 << 20
_PLAIN = (bool, int, float, str, bytes, type(None))
_CONTAINERS = (dict, OrderedDict, list, set, tuple)
_CACHED = type(cache(len))

_Result = TypeVar("_Result")
_Code = Mapping[CodeType, dict[str, Any]]  # each function's code, with its globals


class _Value(NamedTuple):
    name: str  # for a message
    summary: object  # plain data that changes if the value does
    draws: bool = False


class Watch:
    """Watches the forward passes of a model, whose `parts` come with their names for messages."""

    def __init__(self, parts: list[tuple[str, object]]) -> None:
        self._parts = parts
        self._code: dict[CodeType, dict[str, Any]] = {}  # all that ran outside the libraries
        self._unwatched: FrameType | None = None  # whose call of `_UNWATCHED` code is under way
        self._unwatched_clock = False  # whether that call has read one
        self._unseeded: set[object] = set()  # generators that the system has seeded
        self._clock: str | None = None  # where the model first read one

    @property
    def ran_users_code(self) -> bool:
        return bool(self._code)

    def run(self, one_pass: Callable[[], _Result]) -> _Result:
        """Runs a pass under this watch's profiler. The caller's own profiler pauses meanwhile."""
        callers: Any = sys.getprofile()
        with without_collections():  # whose callbacks and finalizers would count as the model's
            sys.setprofile(self._notice)
            try:
                return one_pass()
            finally:
                if callers is None or callable(callers):
                    sys.setprofile(callers)
                else:  # It is cProfile's.
                    callers.enable()

    def _notice(self, frame: FrameType, event: str, called: Any) -> None:
        if self._unwatched:
            if frame is self._unwatched and event in ("return", "c_return", "c_exception"):
                is_print = not _UNWATCHED.fullmatch(_module_of(frame))
                if is_print or event == "return":
                    self._unwatched = None
                if event == "return" and self._unwatched_clock and _can_hold_the_time(called):
                    self._clock = self._clock or _place_in_the_model(frame)
            elif event == "c_call" and _is_clock(called):
                self._unwatched_clock = True
        elif event == "call":
            self._unwatched_clock = False
            self._notice_call(frame)
        elif event == "c_call":
            if called is print:
                self._unwatched = frame
            elif called is os.urandom:
                self._unseeded.add(called)
            elif _is_clock(called):
                self._clock = self._clock or _place_in_the_model(frame)

    def _notice_call(self, frame: FrameType) -> None:
        module = _module_of(frame)
        if _UNWATCHED.fullmatch(module):
            self._unwatched = frame
        elif not _is_library(module) and not module.startswith("namedtuple_"):
            self._code[frame.f_code] = frame.f_globals
        elif frame.f_globals is vars(random) and frame.f_code in _SEEDING:
            self._unseeded.discard(generator := frame.f_locals["self"])
            if frame.f_locals.get("a", "a state") is None:
                self._unseeded.add(generator)

    def require_pure(self, another_pass: Callable[[], object]) -> None:
        """Refuses the model unless the pass that was `run` can stand for every step.

        The model's own state changes in each later pass, and never between them.
        """
        watched = partial(self.run, another_pass)
        changed = self._changed_by(watched)
        if self._clock:
            raise Refused(_TIMED_ONCE.format(self._clock))
        if self._unseeded:
            raise Refused(_DRAWN_ONCE.format("a generator without a seed"))
        if not changed:
            return
        start = time.monotonic()
        again = self._changed_by(watched)
        if again.keys().isdisjoint(changed):
            return
        pause = 2 * (time.monotonic() - start) + _LEAST_PAUSE
        anyway = self._changed_by(partial(time.sleep, pause))
        for place, value in changed.items():
            if place in again and place not in anyway:
                raise Refused((_DRAWN_ONCE if value.draws else _COUNTED_ONCE).format(value.name))

    def _changed_by(self, action: Callable[[], object]) -> dict[str, _Value]:
        code = dict(self._code)
        before = self._state(code)
        action()
        after = self._state(code)
        return {
            place: value
            for place, value in before.items()
            if after.get(place, value).summary != value.summary
        }

    def _state(self, code: _Code) -> dict[str, _Value]:
        """Every value that the code can reach, by its place."""
        names = {name for each in code for name in (each.co_name, *each.co_names)}
        names.update(x for each in code for x in each.co_consts if type(x) is str)  # for getattr
        walker = _Walker(names)
        walker.seen.update((id(part), part) for _, part in self._parts)
        state: dict[str, _Value] = {}
        for place, name, value in self._roots(code, names):
            state.update(islice(walker.values(place, name, value, _DEEPEST), _MOST_VALUES))
        self._clock = self._clock or walker.wrapped_clock
        return state

    def _roots(self, code: _Code, names: set[str]) -> Iterator[tuple[str, str, object]]:
        for number, (owner, part) in enumerate(self._parts):
            attributes = dict(vars(part))
            for kind in ("_buffers", "_parameters"):  # where PyTorch keeps some attributes
                attributes |= attributes.pop(kind, {})
            for name, value in attributes.items():
                yield f"{number}.{name}", f"{owner}.{name}", value
            yield f"{number}:class", type(part).__name__, type(part)
        for number, (each, variables) in enumerate(code.items()):
            for name in each.co_names:  # It may be a global, or a module that the code imports.
                yield f"{number}:{name}", name, variables.get(name, sys.modules.get(name))
        if (torch := sys.modules.get("torch")) and any(map(_TORCH_DRAWS.fullmatch, names)):
            yield "torch", "torch", torch.default_generator
        if "environ" in names:
            yield "environ", "os.environ", sorted(os.environ.items())


def _is_clock(function: Any) -> bool:
    if not _is(function, BuiltinMethodType):
        return False
    owner, name = function.__self__, function.__name__
    if _is(owner, type):
        return issubclass(owner, datetime.date) and name in ("now", "utcnow", "today")
    is_of_a_clock = _is(owner, ModuleType) and owner.__name__ in _CLOCK_MODULES
    return function is os.times or (is_of_a_clock and function is not time.sleep)


def _can_hold_the_time(result: object) -> bool:
    return result is not None and not _is(result, ModuleType)


def _place_in_the_model(frame: FrameType) -> str | None:
    """The line that calls the standard library here. None if it is PyTorch's, NumPy's or ours."""
    for caller, line in traceback.walk_stack(frame):
        module = _module_of(caller)
        if module.partition(".")[0] not in sys.stdlib_module_names:
            return None if _is_library(module) else f"at {caller.f_code.co_filename}:{line}"
    return None


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


@contextmanager
def without_collections() -> Iterator[None]:
    collecting = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if collecting:
            gc.enable()


class _Walker:
    """Follows containers, enclosed variables, and the attributes that have one of the `names`."""

    def __init__(self, names: set[str]) -> None:
        self._names = names
        self.wrapped_clock: str | None = None  # A profiler misses the calls of compiled code.
        self.seen: dict[int, object] = {}  # It keeps them alive, so that no id comes again.

    def values(
        self, place: str, name: str, value: object, depth: int
    ) -> Iterator[tuple[str, _Value]]:
        if id(value) in self.seen:
            return
        if type(value) in _CONTAINERS and not value:  # Each module of PyTorch has a dozen.
            if depth:
                self.seen[id(value)] = value
                yield place, _Value(name, (0, _plain_contents(value, ())))
            return
        if (state := _generator_state(value)) is not None:
            yield place, _Value(_generator_name(value, name), state, draws=True)
            return
        if (summary := _summary(value)) is not None:
            yield place, _Value(name, summary)
            return
        if not depth or _is_opaque(value):
            return
        self.seen[id(value)] = value
        if any(map(_is_clock, held := _held_by_compiled_code(value))):
            self.wrapped_clock = f"through {name}"
        items = _items(value)
        if items is not None:
            yield place, _Value(name, (len(items), _plain_contents(value, items)))
        for number, item in enumerate(list(islice(items or (), _MOST_ITEMS))):
            yield from self.values(f"{place}[{number}]", name, item, depth - 1)
        for key, item in (_enclosed(value) or {"": held}).items():
            yield from self.values(f"{place}({key})", key or name, item, depth - 1)
        # A library's module is followed only for its generators, as in `np.random.rand`.
        library = _is(value, ModuleType) and _is_library(vars(value).get("__name__"))
        for key, item in stored_attributes(value, self._names).items():
            found = self.values(f"{place}.{key}", f"{name}.{key}", item, depth - 1)
            if not library or _is(item, ModuleType, MethodType, BuiltinMethodType):
                yield from found


def stored_attributes(value: object, names: set[str]) -> dict[str, object]:
    """They are read where they are stored, so that no code of the value's own runs."""
    kind = value if _is(value, type) else type(value)
    stored: dict[str, Any] = {}
    for base in reversed(kind.__mro__):  # type: ignore[attr-defined]
        stored.update(vars(base))
    if kind is not value:
        with suppress(AttributeError):
            owner: Any = threading.local if _is(value, threading.local) else object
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


def _is(value: object, *kinds: type) -> bool:
    """Unlike `isinstance`, it doesn't ask a proxy for its class."""
    return issubclass(type(value), kinds)


def _is_library(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES


def _is_opaque(value: object) -> bool:
    """Whether what it holds is a library's own business."""
    if _is(value, type, FunctionType):
        return _is_library(value.__module__)
    return _is(value, Aliased, Tape, logging.Logger)


def _items(value: Any) -> Any:
    if _is(value, dict):
        return dict.values(value)
    if _is(value, UserDict, UserList, ChainMap):
        return _items(vars(value).get("maps" if _is(value, ChainMap) else "data"))
    if _is(value, queue.Queue):
        return _items(vars(value).get("queue"))
    if _is(value, ContextVar):
        return [value.get(None)]
    return value if _is(value, list, tuple, set, deque) else None


def _plain_contents(container: Any, items: Any) -> int:
    """A hash of a container's keys and plain items, so that a change shows wherever it is."""
    keys = list(islice(dict.keys(container), _LONGEST_CONTAINER)) if _is(container, dict) else []
    every = (*keys, *islice(items, _LONGEST_CONTAINER))
    return hash(tuple(each for each in every if type(each) in _PLAIN))


def _held_by_compiled_code(value: Any) -> list[object]:
    """What a wrapper, an iterator or a stream of the standard library keeps out of sight."""
    kind = type(value)
    if kind is _CACHED or kind.__module__ == "itertools":  # Neither can be pickled.
        return gc.get_referents(value)
    is_standard = kind.__module__ in sys.stdlib_module_names
    if _is(value, partial) or (is_standard and hasattr(kind, "__next__")):
        with suppress(TypeError, ValueError):  # as for a file, or a closed stream
            _, arguments, *state = value.__reduce_ex__(4)
            return [*arguments, *state]
    return []


def _enclosed(value: Any) -> Mapping[str, object]:
    """What a function or an iterator keeps between its calls."""
    if _is(value, MethodType, BuiltinMethodType, MethodWrapperType):
        return {"": None if _is(value.__self__, ModuleType) else value.__self__}
    if _is(value, staticmethod, classmethod):
        return {"": value.__func__}
    if _is(value, GeneratorType):
        return {"": value.gi_yieldfrom, **value.gi_frame.f_locals} if value.gi_frame else {}
    if not _is(value, FunctionType):
        return {}
    variables = {"": [value.__defaults__, value.__kwdefaults__]}
    for name, cell in zip(value.__code__.co_freevars, value.__closure__ or (), strict=True):
        with suppress(ValueError):  # The variable has no value yet.
            variables[name] = cell.cell_contents
    return variables


def _summary(value: Any) -> object:
    """None for a value that only holds others."""
    torch = sys.modules.get("torch")
    if torch and _is(value, torch.nn.Parameter):
        return 0 if value.is_inference() else value._version
    if torch and type(value) is torch.Tensor and value.layout is torch.strided and value.is_cpu:
        dense = value.detach().clone(memory_format=torch.contiguous_format).view(-1)
        value = dense.view(torch.uint8).numpy()
    if _is(value, np.ndarray):
        return zlib.crc32(np.asarray(value).tobytes()) if value.nbytes < _LARGEST_ARRAY else 0
    if _is(value, bytes, bytearray, array.array):
        return zlib.crc32(value)
    if _is(value, Number, str, np.generic, count):
        return repr(value)
    if _is(value, queue.SimpleQueue):
        return value.qsize()
    if _is(value, np.flatiter):
        return value.index
    if _is(value, repeat):
        return length_hint(value)
    if type(value).__module__ == "builtins" and hasattr(type(value), "__length_hint__"):
        return value.__length_hint__()
    return None


def _generator_state(value: Any) -> object:
    torch = sys.modules.get("torch")
    if _is(value, random.Random) and not _is(value, random.SystemRandom):
        return value.getstate()
    if _is(value, np.random.Generator):
        return str(value.bit_generator.state)
    if _is(value, np.random.RandomState):
        return str(value.get_state(legacy=False))
    if torch and _is(value, torch.Generator):
        return value.get_state().numpy().tobytes()
    return None


def _generator_name(generator: object, path: str) -> str:
    if generator is getattr(random.random, "__self__", None):
        return "Python's random module"
    if generator is getattr(np.random.random, "__self__", None):
        return "np.random"
    return path.rpartition(".")[2]
