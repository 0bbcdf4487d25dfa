"""What a clock gives while a model's code runs as if it were later.

A reading holds the true time, and only computes and compares as the later one. So one that the
code logs is right, and so is one that it keeps, as a limit on the rate of its logging does.
"""

import calendar
import copy
import dis
import operator
import sys
import threading
import time
from collections.abc import Callable, Container
from datetime import date, datetime, timedelta
from datetime import time as time_of_day
from functools import cache, partial
from types import CodeType
from typing import Any

_KINDS = (float, int, str, date, datetime, time_of_day, timedelta, time.struct_time)
# The methods that give another form of the same time, or a deadline, which the code may keep.
_TIMES = "__add__ __radd__ date time timestamp replace astimezone"
_NUMBERS = """__sub__ __rsub__ __mul__ __rmul__ __truediv__ __floordiv__ __mod__ __abs__ __floor__
    __ceil__ __round__ __getitem__ total_seconds toordinal weekday isoweekday"""
_COMPARISONS = "__lt__ __le__ __gt__ __ge__ __eq__ __ne__ __bool__"
_CASTS = "__int__ __float__"
_WRITERS = "strftime isoformat ctime __str__ __format__"
_EDITS = "__getitem__ __add__ __str__ replace lower upper strip lstrip rstrip split partition"
_SEARCHES = "__contains__ startswith endswith"
_PARTS = """year month day hour minute second days seconds
    tm_year tm_mon tm_mday tm_hour tm_min tm_sec tm_wday tm_yday"""
# Unlike an int's own methods, these take a float too.
_OPERATORS: dict[str, Any] = vars(operator) | {
    "__int__": int,
    "__float__": float,
    "__radd__": operator.add,
    "__rmul__": operator.mul,
    "__rsub__": lambda x, other: other - x,
}


class Shift:
    """How many `seconds` later it is, for `code` in this thread."""

    def __init__(self, code: Container[CodeType]) -> None:
        self._code = code
        self._thread = threading.get_ident()
        self.seconds = 0
        self.compared = False  # whether the code compared something that depends on the shift

    def applies(self) -> bool:
        """To the caller of the function that asks."""
        if not self.seconds or threading.get_ident() != self._thread:
            return False
        return sys._getframe(2).f_code in self._code

    def reading(self, now: Any) -> Any:
        return _reading(self, now, lambda: _after(now, self.seconds))


class StandIn(type):
    """A subclass that passes for its base, also in tables by class such as SQLite's and YAML's."""

    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, cls.__mro__[1])

    def __call__(cls, *args: Any, **kwargs: Any) -> Any:
        return cls.__mro__[1](*args, **kwargs)

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__mro__[1]

    def __hash__(cls) -> int:
        return hash(cls.__mro__[1])


def _after(now: Any, seconds: int) -> Any:
    if isinstance(now, time.struct_time):
        return time.gmtime(calendar.timegm(now) + seconds)
    if isinstance(now, date):
        return now + timedelta(seconds=seconds)
    return now + seconds * (10**9 if isinstance(now, int) else 1)


def _reading(shift: Shift, held: Any, later: Callable[[], Any] | None) -> Any:
    """Without `later` it holds what was computed from the later time, and notes comparisons."""
    if type(held) in (list, tuple) and later:  # the pieces of a text
        pieces = (_reading(shift, x, partial(_piece, later, at)) for at, x in enumerate(held))
        return type(held)(pieces)
    if not shift.seconds or is_reading(held) or type(held) not in _KINDS:
        return held
    kind = _reading_class(type(held))  # type: ignore[arg-type]
    arguments = (held,) if isinstance(held, float | int | str | tuple) else held.__reduce_ex__(4)[1]
    reading = kind.__new__(kind, *arguments)
    vars(reading).update(_shift=shift, _held=held, _later=later)
    return reading


def _piece(pieces: Callable[[], Any], at: int) -> Any:
    return pieces()[at]


def is_reading(value: object) -> bool:
    return type(type(value)) is StandIn


def _held(x: Any) -> Any:
    return x._held if is_reading(x) else x


def _moves(x: Any) -> bool:
    return bool(is_reading(x) and x._later and x._shift.seconds)


def _later(x: Any) -> Any:
    return x._later() if _moves(x) else _held(x)


def converted(function: Any, x: Any, *others: Any, **options: Any) -> Any:
    """A function of the reading `x`, which holds the true time if that does."""

    def later() -> Any:
        return function(*map(_later, (x, *others)), **options)

    held = function(*map(_held, (x, *others)), **options)
    return _reading(x._shift, held, later if any(map(_moves, (x, *others))) else None)


def _computed(function: Any, x: Any, *others: Any) -> Any:
    result = _plain(function, x, *others)
    return result if _cancels(x, *others) else _reading(x._shift, result, None)


def _compared(function: Any, x: Any, *others: Any) -> Any:
    x._shift.compared |= not _cancels(x, *others)
    return _plain(function, x, *others)


def _plain(function: Any, *operands: Any) -> Any:
    return function(*map(_later, operands))


def _cancels(x: Any, other: Any = None) -> bool:
    """As the shift does between the two readings of a timer."""
    return _moves(x) and _moves(other)


def _hash(x: Any) -> int:
    x._shift.compared |= not _moves(x)  # as when an hour is looked up in a set
    return hash(x._held)


def _method(name: str, apply: Any) -> Callable[..., Any]:
    def by_name(x: Any, *args: Any, **kwargs: Any) -> Any:
        return getattr(x, name)(*args, **kwargs)

    function = _OPERATORS.get(name, by_name)
    return lambda *args, **kwargs: apply(function, *args, **kwargs)


def _text_method(name: str, apply: Any) -> Callable[..., Any]:
    shifted, plain = _method(name, apply), _method(name, operator.call)

    def method(x: Any, *args: Any, **kwargs: Any) -> Any:
        if x._shift.applies():
            return shifted(x, *args, **kwargs)
        return plain(*map(_held, (x, *args)), **kwargs)  # A library is writing it out.

    return method


def _callers_instruction() -> str:
    """Of the caller of the function that asks."""
    caller = sys._getframe(2)
    return dis.opname[caller.f_code.co_code[caller.f_lasti]]


def _text_hash(x: Any) -> int:
    """`in` looks for the later text. A key is stored as the true one, which it will be again."""
    if x._shift.applies() and _callers_instruction() == "CONTAINS_OP":
        return int(_compared(hash, x))
    return hash(x._held)


def _text_equals(x: Any, other: Any) -> Any:
    if x._shift.applies() and _callers_instruction() in ("CONTAINS_OP", "COMPARE_OP"):
        return _compared(operator.eq, x, other)
    return x._held == _held(other)


def _text_members() -> dict[str, Any]:
    members = {name: _text_method(name, converted) for name in _EDITS.split()}
    for name in f"{_COMPARISONS} {_SEARCHES} {_CASTS}".split():
        members[name] = _text_method(name, _compared)
    del members["__bool__"]
    return members | {"__hash__": _text_hash, "__eq__": _text_equals}


def _part(name: str) -> property:
    def get(x: Any) -> Any:
        if not x._shift.applies():  # A library is writing it out.
            return getattr(x._held, name)
        return _reading(x._shift, getattr(_later(x), name), None)

    return property(get)


@cache
def _reading_class(kind: type) -> Any:
    groups = {_TIMES: converted, _NUMBERS: _computed, _COMPARISONS: _compared, _CASTS: _plain}
    members: dict[str, Any] = {name: _part(name) for name in _PARTS.split()}
    for names, apply in groups.items():
        members |= {name: _method(name, apply) for name in names.split()}
    members = {name: member for name, member in members.items() if hasattr(kind, name)}
    members |= {
        "__hash__": _hash,
        "__getattr__": lambda x, name: getattr(vars(x)["_held"], name),
        "__repr__": lambda x: repr(x._held),
        "__reduce_ex__": lambda x, _: (copy.copy, (x._held,)),
    }
    if kind in (date, datetime, time_of_day):
        members |= {x: _text_method(x, converted) for x in _WRITERS.split() if hasattr(kind, x)}
    elif kind is str:
        members = {x: members[x] for x in ("__repr__", "__reduce_ex__")} | _text_members()
    return StandIn(kind.__name__, (tuple if kind is time.struct_time else kind,), members)
