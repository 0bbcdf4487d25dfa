"""Runs a model's code with its clocks put forward, to find a branch on the time."""

import builtins
import datetime
import dis
import time
import timeit
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from types import BuiltinFunctionType, CodeType, FunctionType, SimpleNamespace
from typing import Any

from samebits.nn.readings import Shift, StandIn, converted, is_reading

_BRANCHES_ON_TIME = (
    "forward reads a clock, and does something else at another time. But forward is recorded "
    "once, so every step would do what it does now. Put what changes in the dataset."
)
_HOUR, _DAY = 3600, 24 * 3600
_SHIFTS = (
    366 * _DAY + 83_567,  # with most of a day for `timedelta.seconds`
    *(2**power for power in range(3, 25)),
    *(turn * (15 * _DAY + _HOUR) for turn in range(1, 24)),  # every hour, weekday and month
)
_SECONDS = ("time", "monotonic", "perf_counter", "process_time", "thread_time", "clock_gettime")
# These may be given a time, as this argument.
_CALENDARS = {
    "localtime": 0,
    "gmtime": 0,
    "fromtimestamp": 0,
    "ctime": 0,
    "asctime": 0,
    "strftime": 1,
}
_NAMES = {*_SECONDS, *(f"{name}_ns" for name in _SECONDS), *_CALENDARS, "now", "utcnow", "today"}
_time, _localtime = time.time, time.localtime
_Date, _DateTime = datetime.date, datetime.datetime
Code = Mapping[CodeType, dict[str, Any]]  # with its globals


def reads_a_clock(function: Any) -> bool:
    """For a built-in function."""
    owners = (time, _Date, _DateTime)
    return any(function.__self__ is each for each in owners) and function.__name__ in _NAMES


def flaw(code: Code, holders: Iterable[object], is_as_now: Callable[[], bool]) -> str | None:
    """`is_as_now` runs the code, which may keep clocks in the `holders`."""
    failed = False
    with _with_stand_ins(code, holders) as shift:
        for seconds in _SHIFTS:
            shift.seconds = seconds
            shift.compared = False
            try:
                if not is_as_now():
                    return _BRANCHES_ON_TIME
            except (Exception, SystemExit) as error:
                if _is_deliberate(error, code):
                    return f"{_BRANCHES_ON_TIME} At a later time, it ended with {error!r}."
                failed = True  # as a library does that takes no subclass of float
            if not shift.compared:
                break
    # One whole pass finishes what the failed one left half written.
    return _BRANCHES_ON_TIME if failed and not is_as_now() else None


def _is_deliberate(error: BaseException, code: Code) -> bool:
    """Whether the code exits or raises it itself, as at a deadline."""
    last: Any = error.__traceback__
    while last.tb_next:
        last = last.tb_next
    raiser = last.tb_frame.f_code
    raises = raiser in code and dis.opname[raiser.co_code[last.tb_lasti]] == "RAISE_VARARGS"
    return raises or isinstance(error, SystemExit)


@contextmanager
def _with_stand_ins(code: Code, holders: Iterable[object]) -> Iterator[Shift]:
    shift = Shift(code)
    names = {name for each in code for name in each.co_names}
    with ExitStack() as undo:
        undo.callback(setattr, shift, "seconds", 0)
        undo.callback(setattr, builtins, "__import__", builtins.__import__)
        builtins.__import__ = _importing(shift, builtins.__import__)
        places = [x for holder in (time, timeit, *holders) for x in _places(holder, names)]
        places += [x for each, held in code.items() for x in _entries(held, each.co_names)]
        for put, value in places:
            if any(map(_is_a_clock, value if type(value) is tuple else [value])):
                undo.callback(put, value)
                put(_stand_in(shift, value))
        yield shift


_Place = tuple[Callable[[Any], None], Any]  # what sets it, and its value


def _entries(held: dict[Any, Any], keys: Iterable[Any]) -> list[_Place]:
    return [(partial(held.__setitem__, key), held[key]) for key in keys if key in held]


def _places(holder: Any, names: set[str]) -> Iterator[_Place]:
    """Other code keeps the module `datetime` as it is, since it may ask for a date's class."""
    if type(holder) is FunctionType:
        yield partial(setattr, holder, "__defaults__"), holder.__defaults__
        for cell in holder.__closure__ or ():
            with suppress(ValueError):  # The variable has no value yet.
                yield partial(setattr, cell, "cell_contents"), cell.cell_contents
    elif type(holder) is dict:
        yield from _entries(holder, [k for k, x in list(holder.items()) if _is_a_clock(x)])
    elif issubclass(type(holder), type):
        for name in names.intersection(vars(holder)):
            yield partial(type.__setattr__, holder, name), vars(holder)[name]
        for base in holder.__bases__:
            yield from _places(base, names)
    elif holder is not datetime:
        with suppress(AttributeError):
            yield from _entries(object.__getattribute__(holder, "__dict__"), names)
        yield from _places(type(holder), names)


def _is_a_clock(value: Any) -> bool:
    if type(value) is staticmethod:
        return _is_a_clock(value.__func__)
    if type(value) is BuiltinFunctionType:
        return reads_a_clock(value)
    return value is datetime or value is _Date or value is _DateTime


def _importing(shift: Shift, plain: Any) -> Any:
    def imported(*args: Any, **kwargs: Any) -> Any:
        module = plain(*args, **kwargs)
        return _stand_in(shift, module) if module is datetime and shift.applies() else module

    return imported


def _stand_in(shift: Shift, clock: Any) -> Any:
    if type(clock) is tuple:
        return tuple(_stand_in(shift, x) if _is_a_clock(x) else x for x in clock)
    if clock is datetime or isinstance(clock, type):
        members = {name: getattr(clock, name) for name in dir(clock)}
        own = {name: _stand_in(shift, x) for name, x in members.items() if _is_a_clock(x)}
        if isinstance(clock, type):
            return StandIn(clock.__name__, (clock,), own)
        return SimpleNamespace(**members | own)

    def read(*args: Any, **kwargs: Any) -> Any:
        if not shift.applies():
            return clock(*args, **kwargs)
        at = _CALENDARS.get(clock.__name__)
        if clock.__name__ in ("ctime", "asctime", "strftime") and len(args) == at:
            args = (*args, shift.reading(_time() if clock.__name__ == "ctime" else _localtime()))
        if at is None or not (args or kwargs):
            return shift.reading(clock(*args, **kwargs))
        if len(args) > at and is_reading(args[at]):
            return converted(partial(clock, *args[:at]), *args[at:], **kwargs)
        return clock(*args, **kwargs)

    return staticmethod(read)  # In a class it gets no `self`, like the built-in function.
