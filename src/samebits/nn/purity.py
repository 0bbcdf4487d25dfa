"""Refuses a forward pass that reads a clock, draws random numbers or keeps changing state.

A profiler shows which code a first pass runs, and which clocks it reads. Whatever that code can
reach by the names that it uses is then compared before and after later passes. So a cache passes,
and so does another thread's state.
"""

import gc
import os
import random
import re
import sys
import time
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from itertools import islice
from types import CodeType, FrameType, ModuleType
from typing import Any, TypeVar

from samebits.errors import Refused
from samebits.nn.reachable_state import Observed, StateWalker, has_type, is_clock, is_library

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
_OPENED_ONCE = (
    "forward opens a file {}. But forward is recorded once, and never runs in a step, so it would "
    "miss every change. Read the file in __init__, or put what changes in the dataset."
)
_LOADING = ("numpy.lib._npyio_impl", "torch.serialization")
_LOADERS = ("load", "loadtxt", "genfromtxt")
# What runs inside these, or inside `print`, reaches the model only through what they return.
_UNWATCHED = re.compile(r"logging|warnings|(_frozen_importlib|importlib\._bootstrap)(_external)?")
_TORCH_DRAWS = re.compile(
    r"(rand|randn|randint|randperm|random|normal|uniform|bernoulli|multinomial|poisson|"
    r"exponential|r?sample)(_|_like)?"
)
_SEEDING = (random.Random.seed.__code__, random.Random.setstate.__code__)
_DEEPEST = 10  # references that are followed from a name
_MOST_VALUES = 20_000  # behind one name
_LEAST_PAUSE = 0.1  # seconds, in which another thread's changes show

_Result = TypeVar("_Result")
_Code = Mapping[CodeType, dict[str, Any]]  # each function's code, with its globals


class Watch:
    """Watches the forward passes of a model, whose `parts` come with their names for messages."""

    def __init__(self, parts: list[tuple[str, object]]) -> None:
        self._parts = parts
        self._code: dict[CodeType, dict[str, Any]] = {}  # all that ran outside the libraries
        self._unwatched: FrameType | None = None  # whose call of `_UNWATCHED` code is under way
        self._unwatched_clock = False  # whether that call has read one
        self._unseeded: set[object] = set()  # generators that the system has seeded
        self._clock: str | None = None  # where the model first read one
        self._numpys_clock: str | None = None
        self._file: str | None = None  # where its last pass first opened one

    @property
    def ran_users_code(self) -> bool:
        return bool(self._code)

    def run(self, one_pass: Callable[[], _Result]) -> _Result:
        """Runs a pass under this watch's profiler. The caller's own profiler pauses meanwhile."""
        callers: Any = sys.getprofile()
        self._file = None  # An earlier pass may have filled a cache.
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
            elif event == "c_call" and is_clock(called):
                self._unwatched_clock = True
        elif event == "call":
            self._unwatched_clock = False
            self._notice_call(frame)
        elif event == "c_call":
            if called is print:
                self._unwatched = frame
            elif called is os.urandom:
                self._unseeded.add(called)
            elif is_clock(called):
                self._clock = self._clock or _place_in_the_model(frame)
            elif called is open or called is os.open:
                self._file = self._file or _place_in_the_model(frame)

    def _notice_call(self, frame: FrameType) -> None:
        module = _module_of(frame)
        if _UNWATCHED.fullmatch(module):
            self._unwatched = frame
        elif not is_library(module) and not module.startswith("namedtuple_"):
            self._code[frame.f_code] = frame.f_globals
            if _reads_numpys_clock(frame.f_code):
                self._numpys_clock = self._numpys_clock or _place_in_the_model(frame)
        elif module in _LOADING and frame.f_code.co_name in _LOADERS and frame.f_back:
            self._file = self._file or _place_in_the_model(frame.f_back)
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
        if changed:
            self._require_no_lasting_change(watched, changed)
        self._require_no_outside_reads()

    def _require_no_outside_reads(self) -> None:
        if self._numpys_clock:
            raise Refused(_TIMED_ONCE.format(self._numpys_clock))
        if self._file:
            raise Refused(_OPENED_ONCE.format(self._file))

    def _require_no_lasting_change(
        self, watched: Callable[[], object], changed: dict[str, Observed]
    ) -> None:
        start = time.monotonic()
        again = self._changed_by(watched)
        if again.keys().isdisjoint(changed):
            return
        pause = 2 * (time.monotonic() - start) + _LEAST_PAUSE
        anyway = self._changed_by(partial(time.sleep, pause))
        for place, value in changed.items():
            if place in again and place not in anyway:
                raise Refused((_DRAWN_ONCE if value.draws else _COUNTED_ONCE).format(value.name))

    def _changed_by(self, action: Callable[[], object]) -> dict[str, Observed]:
        code = dict(self._code)
        before = self._state(code)
        action()
        after = self._state(code)
        return {
            place: value
            for place, value in before.items()
            if after.get(place, value).summary != value.summary
        }

    def _state(self, code: _Code) -> dict[str, Observed]:
        """Every value that the code can reach, by its place."""
        names = {name for each in code for name in (each.co_name, *each.co_names)}
        names.update(x for each in code for x in each.co_consts if type(x) is str)  # for getattr
        walker = StateWalker(names)
        walker.seen.update((id(part), part) for _, part in self._parts)
        state: dict[str, Observed] = {}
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


def _reads_numpys_clock(code: CodeType) -> bool:
    """A profiler doesn't see that call, so this goes by the words that it takes."""
    return "datetime64" in code.co_names and any(x in code.co_consts for x in ("now", "today"))


def _can_hold_the_time(result: object) -> bool:
    return result is not None and not has_type(result, ModuleType)


def _place_in_the_model(frame: FrameType) -> str | None:
    """The line that calls the standard library here. None if it is PyTorch's, NumPy's or ours."""
    for caller, line in traceback.walk_stack(frame):
        module = _module_of(caller)
        if module.partition(".")[0] not in sys.stdlib_module_names:
            return None if is_library(module) else f"at {caller.f_code.co_filename}:{line}"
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
