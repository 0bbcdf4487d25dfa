"""Runs a model's code as if a year had passed, to find a branch on the time.

A reading holds the true time, and only computes and compares as the later one. So a reading that
the code keeps, as a limit on the rate of its logging does, is right again afterwards.
"""

import builtins
import datetime
import math
import operator
import sys
import threading
import time
import timeit
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from types import CodeType, SimpleNamespace
from typing import Any

BRANCHES_ON_TIME = (
    "forward reads a clock, and does something else once enough time has passed. But forward is "
    "recorded once, so every step would do what it does now. Put what changes in the dataset."
)
CANT_BE_SHIFTED = (
    "{} reads a clock in a way that hides whether it branches on the time, which a run would never "
    "see pass. Remove that, or call the clock by its module, as in time.time()."
)
_AHEAD = 366 * 24 * 3600 + 83_567  # seconds, with most of a day for `timedelta.seconds`
_SECONDS = ("time", "monotonic", "perf_counter", "process_time", "thread_time", "clock_gettime")
_NAMES = [name for each in _SECONDS for name in (each, f"{each}_ns") if hasattr(time, name)]
_DATES = ("now", "utcnow", "today")
_OPERATORS = ("lt", "le", "gt", "ge", "sub", "mul", "truediv", "floordiv", "mod")
_Date, _DateTime = datetime.date, datetime.datetime
Code = Mapping[CodeType, dict[str, Any]]  # with its globals


def reads_a_clock(function: Any) -> bool:
    """For a built-in function."""
    if function.__self__ is time:
        return function.__name__ in _NAMES
    is_date = function.__self__ is _DateTime or function.__self__ is _Date
    return is_date and function.__name__ in _DATES


def _globals(code: Code) -> Iterator[tuple[dict[str, Any], str]]:
    for each, variables in code.items():
        yield from ((variables, name) for name in each.co_names if name in variables)


def _is_a_clock(value: object) -> bool:
    clocks = (datetime, _Date, _DateTime, *(getattr(time, name) for name in _NAMES))
    return any(value is each for each in clocks)


@contextmanager
def a_year_later(code: Code) -> Iterator[None]:
    """Only for `code`, and only in this thread."""
    shift = _Shift(code)
    places = list(_globals(code))
    places += [(vars(time), name) for name in _NAMES] + [(vars(timeit), "default_timer")]
    clocks = [(held, name, held[name]) for held, name in places if _is_a_clock(held[name])]
    with ExitStack() as undo:
        undo.callback(shift.end)
        undo.callback(setattr, builtins, "__import__", builtins.__import__)
        builtins.__import__ = shift.importing(builtins.__import__)
        for held, name, clock in clocks:
            undo.callback(held.__setitem__, name, clock)
            held[name] = shift.stand_in(clock)
        yield


class _StandIn(type):
    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, cls.__mro__[1])


class _Shift:
    def __init__(self, code: Code) -> None:
        self._code = code
        self._thread: int | None = threading.get_ident()
        self._readings = {
            float: self._reading_class(float, _AHEAD, _as_number),
            int: self._reading_class(int, _AHEAD * 10**9, _as_number),
            _DateTime: self._reading_class(_DateTime, datetime.timedelta(0, _AHEAD), _as_datetime),
            _Date: self._reading_class(_Date, datetime.timedelta(0, _AHEAD), _as_date),
        }

    def end(self) -> None:
        self._thread = None

    def _applies(self) -> bool:
        """To the caller of the function that asks."""
        return threading.get_ident() == self._thread and sys._getframe(2).f_code in self._code

    def importing(self, plain: Any) -> Any:
        """Other code keeps the module `datetime` as it is, since it may ask for a date's class."""

        def imported(*args: Any, **kwargs: Any) -> Any:
            module = plain(*args, **kwargs)
            return self.stand_in(module) if module is datetime and self._applies() else module

        return imported

    def stand_in(self, clock: Any) -> Any:
        if clock is datetime:
            classes = {kind.__name__: self.stand_in(kind) for kind in (_Date, _DateTime)}
            return SimpleNamespace(**vars(datetime) | classes)
        if isinstance(clock, type):
            names = (name for name in _DATES if hasattr(clock, name))
            methods = {name: staticmethod(self.stand_in(getattr(clock, name))) for name in names}
            return _StandIn(clock.__name__, (clock,), methods)

        def read(*args: Any, **kwargs: Any) -> Any:
            now = clock(*args, **kwargs)
            if not self._applies():
                return now
            return self._readings[type(now)](now)

        return read

    def _reading_class(self, kind: Any, ahead: Any, convert: Any) -> Callable[[Any], Any]:
        """Gives what makes a reading of a true time."""

        def later(x: Any) -> Any:
            if type(x) is not reading:
                return x
            return convert(kind, x) + ahead if self._thread else convert(kind, x)

        def shifted(function: Any) -> Any:
            return lambda *operands: function(*map(later, operands))

        def add(x: Any, other: Any) -> Any:  # as for a deadline, which the code may keep
            total = convert(kind, x) + other
            return convert(reading, total) if type(total) is kind else total

        methods = {f"__{name}__": shifted(getattr(operator, name)) for name in _OPERATORS}
        methods |= {
            "__rsub__": shifted(lambda x, other: other - x),
            "__rmul__": shifted(operator.mul),
            "__int__": shifted(int),
            "__float__": shifted(float),
            "__floor__": shifted(math.floor),
            "__ceil__": shifted(math.ceil),
            "date": shifted(_DateTime.date),
            "__round__": shifted(round),
            "timestamp": shifted(_DateTime.timestamp),
            "__add__": add,
            "__radd__": add,
            "__reduce_ex__": lambda x, _: (convert, (kind, convert(kind, x))),
        }
        reading = type(kind.__name__, (kind,), methods)
        return partial(convert, reading)


def _as_number(kind: Any, x: Any) -> Any:
    return kind(x.real)


def _as_date(kind: Any, x: Any) -> Any:
    return kind.fromordinal(x.toordinal())


def _as_datetime(kind: Any, x: Any) -> Any:
    return kind.combine(_DateTime.date(x), x.timetz())
