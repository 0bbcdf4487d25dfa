"""Finds counters and random generators that a model's forward pass changes each time.

A first pass shows which code runs. Whatever that code can reach by the names that it uses is then
compared before and after a second pass. So a cache passes, and so does another thread's state.
"""

import dis
import gc
import logging
import os
import random
import re
import sys
import threading
import time
import traceback
import zlib
from collections import ChainMap, UserDict, UserList, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import partial
from itertools import count, islice, repeat
from operator import eq, length_hint
from types import (
    BuiltinMethodType,
    CodeType,
    FrameType,
    FunctionType,
    GeneratorType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, NamedTuple

import numpy as np

from samebits.nn import clocks
from samebits.nn.tape import Tape
from samebits.nn.traced import Aliased

_DRAWN_ONCE = (
    "The model drew random numbers from {} in forward. forward is recorded once, so every step "
    "would get the same draw. Use dropout, or put the noise in the dataset, seeded with the row's "
    "index. If one draw for the whole run is what you want, make it in __init__."
)
_COUNTED_ONCE = (
    "{} changes each time that forward runs. But forward is recorded once, so every step would "
    "see its first value. Put what depends on the step in the dataset, and report what you log "
    "as metrics."
)
_LIBRARIES = frozenset({"samebits", "torch", "numpy", *sys.stdlib_module_names})
_PROGRESS_BARS = frozenset({"tqdm", "rich"})
_DRAWING = ("update", "refresh", "display", "console", "__bool__")  # None gives a bar's count.
_TORCH_DRAWS = re.compile(
    r"(rand|randn|randint|randperm|random|normal|uniform|bernoulli|multinomial|poisson|"
    r"exponential|r?sample)(_|_like)?"
)
_SEEDING = (random.Random.seed.__code__, random.Random.setstate.__code__)
_DEEPEST, _MOST_ITEMS, _MOST_VALUES = 10, 1000, 20_000  # of a container, and behind one name
_LEAST_PAUSE = 0.1  # seconds, in which another thread's changes show
_LARGEST_ARRAY = 1 << 26


class _Value(NamedTuple):
    name: str  # for a message
    summary: object  # plain data that changes if the value does
    draws: bool = False
    is_length: bool = False


class _Walk(NamedTuple):
    state: dict[str, _Value]  # by place
    reached: list[object]  # whatever holds other values


class Watch:
    """Watches the `parts` of a model, by their names in messages.

    A list that grows is a counter if a `len` of the code's changes, or always with `any_growth`.
    """

    def __init__(self, parts: list[tuple[str, object]], any_growth: bool) -> None:
        self._parts, self._any_growth = parts, any_growth
        self._packages = _LIBRARIES | {_package(type(part).__module__) for _, part in parts}
        self._called: FrameType | None = None  # the outermost call into another package
        self._code: dict[CodeType, dict[str, Any]] = {}  # the user's, with its globals
        self._unseeded: set[object] = set()  # generators that the system has seeded
        self._clock_readers: set[CodeType] = set()

    @property
    def ran_users_code(self) -> bool:
        return bool(self._code)

    @contextmanager
    def first_pass(self) -> Iterator[None]:
        if sys.getprofile() is not None:  # A thread has one profiler, and the user's stays.
            self._guess_code()
            yield
            return
        with without_collections():  # whose callbacks and finalizers would count as the model's
            sys.setprofile(self._notice)
            try:
                yield
            finally:
                sys.setprofile(None)

    def _notice(self, frame: FrameType, event: str, called: object) -> None:
        if event == "return" and frame is self._called:
            self._called = None
            package = _package(frame.f_globals.get("__name__"))
            only_draws = package in _PROGRESS_BARS and frame.f_code.co_name in _DRAWING
            if called is not None and not only_draws:
                self._packages |= {package}  # The model may use the result, so it is part of it.
        elif event == "call":
            if self._called is None and self._is_others(frame.f_globals):
                self._called = frame
            self._note(frame.f_code, frame.f_globals)
            if (
                frame.f_globals is vars(random)
                and frame.f_code in _SEEDING
                and self._is_models_call(frame)
            ):
                self._unseeded.discard(generator := frame.f_locals["self"])
                if frame.f_locals.get("a", "a state") is None:
                    self._unseeded.add(generator)
        elif called is os.urandom and self._is_models_call(frame):
            self._unseeded.add(called)
        elif event == "c_call" and frame.f_code in self._code and clocks.reads_a_clock(called):
            self._clock_readers.add(frame.f_code)

    def _is_models_call(self, frame: FrameType) -> bool:
        """A library may seed generators of its own, as when it is first imported."""
        frames = [each for each, _ in traceback.walk_stack(frame)]
        if any(each.f_code.co_filename == "<frozen importlib._bootstrap>" for each in frames):
            return False
        callers = (x.f_globals for x in frames if not _is_library(x.f_globals.get("__name__")))
        return not self._is_others(next(callers, {}))

    def _is_others(self, variables: Mapping[str, Any]) -> bool:
        """Whether these are the globals of an installed package that the model isn't made of."""
        installed = "-packages" in str(variables.get("__file__"))
        return installed and _package(variables.get("__name__")) not in self._packages

    def _is_unread_bar(self, variables: Mapping[str, Any]) -> bool:
        """A progress bar's counters are the model's only if other code names them or asks it."""
        return _package(variables.get("__name__")) in _PROGRESS_BARS - self._packages

    def _note(self, code: CodeType, variables: dict[str, Any]) -> None:
        if not _is_library(variables.get("__name__")):
            self._code[code] = variables

    def _guess_code(self) -> None:
        for _, part in self._parts:
            for function in (*vars(type(part)).values(), *vars(part).values()):
                if isinstance(function, FunctionType):
                    self._note(function.__code__, function.__globals__)

    def flaw(self, another_pass: Callable[[], object]) -> str | None:
        """Why one pass can't stand for every step, if it can't.

        The model's own state changes in each pass, and never between them.
        """
        if self._unseeded:
            return _DRAWN_ONCE.format("a generator without a seed")
        lengths: list[list[int]] = []

        def measured_pass() -> None:
            lengths.append(self._lengths_in(another_pass))

        if not (changed := self._changed_by(measured_pass)):
            return None
        start = time.monotonic()
        again = self._changed_by(measured_pass)
        if lengths[0] == lengths[1] and not self._any_growth:
            names = {name for code in self._code for name in _names_after_len(code)}
            again = {
                place: value
                for place, value in again.items()
                if not value.is_length or value.name.rpartition(".")[2] in names
            }
        pause = 2 * (time.monotonic() - start) + _LEAST_PAUSE
        anyway = self._changed_by(partial(time.sleep, pause))
        for place, value in changed.items():
            if place in again and place not in anyway:
                return (_DRAWN_ONCE if value.draws else _COUNTED_ONCE).format(value.name)
        return None

    def _lengths_in(self, another_pass: Callable[[], object]) -> list[int]:
        """What each `len` gives to the model's code."""
        lengths, thread = [], threading.get_ident()

        def noting(sized: Any) -> int:
            if threading.get_ident() == thread and sys._getframe(1).f_code in self._code:
                lengths.append(len(sized))
            return len(sized)

        with ExitStack() as undo:
            for code, variables in () if self._any_growth else self._code.items():
                if (
                    "len" in code.co_names
                    and "len" not in variables
                    and not self._is_others(variables)
                ):
                    undo.callback(variables.pop, "len")
                    variables["len"] = noting
            another_pass()
        return lengths

    def clock_flaw(
        self, outcome: Callable[[], Any], same: Callable[[Any, Any], bool] = eq
    ) -> str | None:
        """Says so if the `outcome` of a pass would be another at a later time."""
        code = {each: x for each, x in self._code.items() if not self._is_others(x)}
        unseen = sys.getprofile() is not None and bool(code)  # Then any of it may read one.
        if self._clock_readers.isdisjoint(code) and not unseen:
            return None
        now = outcome()
        return clocks.flaw(code, self._walk().reached, lambda: same(now, outcome()))

    def _changed_by(self, action: Callable[[], object]) -> dict[str, _Value]:
        before = self._walk().state
        action()
        after = self._walk().state
        return {
            place: value
            for place, value in before.items()
            if after.get(place, value).summary != value.summary
        }

    def _walk(self) -> _Walk:
        readers = [code for code, held in self._code.items() if not self._is_unread_bar(held)]
        names = {name for code in readers for name in (code.co_name, *code.co_names)}
        walker = _Walker(names, self._any_growth or "len" in names, self._is_others)
        walker.seen.update((id(part), part) for _, part in self._parts)
        state: dict[str, _Value] = {}
        for place, name, value in self._roots(names):
            state.update(islice(walker.values(place, name, value, _DEEPEST), _MOST_VALUES))
        return _Walk(state, list(walker.seen.values()))

    def _roots(self, names: set[str]) -> Iterator[tuple[str, str, object]]:
        for number, (owner, part) in enumerate(self._parts):
            attributes = dict(vars(part))
            for kind in ("_buffers", "_parameters"):  # where PyTorch keeps some attributes
                attributes |= attributes.pop(kind, {})
            for name, value in attributes.items():
                yield f"{number}.{name}", f"{owner}.{name}", value
            yield f"{number}:class", type(part).__name__, type(part)
        for number, (code, variables) in enumerate(self._code.items()):
            for instruction in () if self._is_others(variables) else dis.get_instructions(code):
                name = instruction.argval
                if instruction.opname in ("LOAD_GLOBAL", "STORE_GLOBAL"):
                    yield f"{number}:{name}", name, variables.get(name)
                elif instruction.opname == "IMPORT_NAME":
                    yield f"{number}:import {name}", name, sys.modules.get(name)
        if (torch := sys.modules.get("torch")) and any(map(_TORCH_DRAWS.fullmatch, names)):
            yield "torch", "torch", torch.default_generator
        if "environ" in names:
            yield "environ", "os.environ", sorted(os.environ.items())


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

    def __init__(
        self, names: set[str], lengths: bool, is_others: Callable[[dict[str, Any]], bool]
    ) -> None:
        self._names, self._lengths, self._is_others = names, lengths, is_others
        self.seen: dict[int, object] = {}  # It keeps them alive, so that no id comes again.

    def values(
        self, place: str, name: str, value: object, depth: int
    ) -> Iterator[tuple[str, _Value]]:
        if (state := _generator_state(value)) is not None:
            yield place, _Value(_generator_name(value, name), state, draws=True)
            return
        if (summary := _summary(value)) is not None:
            yield place, _Value(name, summary)
            return
        if not depth or id(value) in self.seen or _is_opaque(value):
            return
        if self._is_others(_globals_of(value)):
            return
        self.seen[id(value)] = value
        items = _items(value)
        if self._lengths and items is not None:
            yield place, _Value(name, len(items), is_length=True)
        for number, item in enumerate(list(islice(items or (), _MOST_ITEMS))):
            yield from self.values(f"{place}[{number}]", name, item, depth - 1)
        for key, item in _enclosed(value).items():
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


def _names_after_len(code: CodeType) -> Iterator[str]:
    """On the same line, as in `len(self.history[100:])`, which changes only in later steps."""
    line = None
    for instruction in dis.get_instructions(code):
        if instruction.positions and isinstance(instruction.argval, str):
            if instruction.argval == "len":
                line = instruction.positions.lineno
            elif instruction.positions.lineno == line:
                yield instruction.argval


def _is(value: object, *kinds: type) -> bool:
    """Unlike `isinstance`, it doesn't ask a proxy for its class."""
    return issubclass(type(value), kinds)


def _is_library(module: object) -> bool:
    return _package(module) in _LIBRARIES


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _is_opaque(value: object) -> bool:
    """Whether what it holds is a library's own business."""
    if _is(value, type, FunctionType):
        return _is_library(value.__module__)
    return _is(value, Aliased, Tape, logging.Logger)


def _globals_of(value: Any) -> dict[str, Any]:
    """Of a module, or of the one that defines a class or a function."""
    if _is(value, type, FunctionType):
        value = sys.modules.get(value.__module__)
    return vars(value) if _is(value, ModuleType) else {}


def _items(value: Any) -> Any:
    if _is(value, dict):
        return dict.values(value)
    if _is(value, UserDict, UserList, ChainMap):
        return _items(vars(value).get("maps" if _is(value, ChainMap) else "data"))
    if _is(value, ContextVar):
        return [value.get(None)]
    return value if _is(value, list, tuple, set, deque) else None


def _enclosed(value: Any) -> Mapping[str, object]:
    """What a function or an iterator keeps between its calls."""
    if _is(value, MethodType, BuiltinMethodType):
        return {"": None if _is(value.__self__, ModuleType) else value.__self__}
    if _is(value, partial):
        return {"": [value.func, value.args, value.keywords]}
    if _is(value, staticmethod, classmethod):
        return {"": value.__func__}
    if _is(value, GeneratorType):
        return dict(value.gi_frame.f_locals) if value.gi_frame else {}
    if _is(value, map, filter, zip, enumerate) or type(value).__module__ == "itertools":
        return {"": gc.get_referents(value)}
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
    if _is(value, int, float, str, bytearray, np.generic, count):
        return repr(value)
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
