"""Editions of tracing, by which a model's code is still recognised in a run that it began.

A release that changes the nodes which a function traces to numbers that change with a new edition,
and keeps the old formula behind `before`. A stored graph is the model's own if the model traces to
exactly that graph in the edition that began the run, which then goes on with it and keeps its bits.
"""

from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from typing import TypeVar

from samebits.errors import Refused

LATEST = 2

Traced = TypeVar("Traced")


@dataclass
class _Tracing:
    edition: int
    changed: int = 1  # the last edition, up to this one, that changed something which was traced


_TRACING: ContextVar[_Tracing] = ContextVar("edition")


def before(edition: int) -> bool:
    """Whether to trace as releases did before the change that `edition` made."""
    tracing = _TRACING.get(_Tracing(LATEST))
    if tracing.edition < edition:
        return True
    tracing.changed = max(tracing.changed, edition)
    return False


def require_since(edition: int, condition: object, message: str) -> None:
    """A refusal that is new in `edition`, of code that a stored run may have."""
    if not condition and not before(edition):
        raise Refused(message)


def in_each(trace: Callable[[], Traced]) -> tuple[dict[int, Traced], Refused | None]:
    """What `trace` gives in each edition that accepts it, and why the latest doesn't, if so.

    It runs again only if it may differ. What no edition accepts is refused at once.
    """
    found: dict[int, Traced] = {}
    refusal = None

    def attempt(tracing: _Tracing) -> None:
        token = _TRACING.set(tracing)
        try:
            traced = trace()
        finally:
            _TRACING.reset(token)
        found.update(dict.fromkeys(range(tracing.changed, tracing.edition + 1), traced))

    try:
        attempt(tracing := _Tracing(LATEST))
    except Refused as error:
        refusal = error
    while tracing.changed > 1:
        # A user's code may raise anything when it runs again. That must not bar a new run.
        with suppress(Exception):
            attempt(tracing := _Tracing(tracing.changed - 1))
    if refusal and not found:
        raise refusal
    return found, refusal
