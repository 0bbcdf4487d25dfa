"""`Feed`: training rows that a user's function makes, one step at a time."""

import copy
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from samebits.data.arrays import Arrays, describe_fields
from samebits.data.chunks import Memo, fingerprint_of
from samebits.data.dataset import Batch, Dataset, Indices
from samebits.errors import Refused
from samebits.graph.nodes import Field

FeedFunction = Callable[[Any, int, int], Mapping[str, ArrayLike]]


class Signalled(Exception):
    """A stop signal came before the rows were made. It may have killed a reward's checker."""


class FeedInterrupted(BaseException):
    """Raised inside a call of the function, once nobody wants its rows."""


class FeedCalls:
    """This process's calls of feeds.

    One that fails may leave a checker's answer unread, which any function could then get. So no
    call follows it.
    """

    has_failed = False

    @classmethod
    def interruption(cls) -> FeedInterrupted:
        """To be raised in the user's code. The call has failed even if that catches it."""
        cls.has_failed = True
        return FeedInterrupted()

    @classmethod
    def require_none_failed(cls) -> None:
        if cls.has_failed:
            raise Refused(
                "A feed's function has raised or was interrupted in this process, so a checker may "
                "now answer the wrong questions. Start the script, or the notebook's kernel, again."
            )


class Feed(Dataset):
    """A job's data, if `function(model, step, count)` returns each step's `count` rows.

    `model` is a `LoadedModel` with the weights that the step reads. The run stores the rows, so
    a committed step never needs the function again. `example` is a dict of arrays with a few such
    rows. The model is traced and checked on those, and they are never trained on.
    """

    is_fed = True

    def __init__(self, function: FeedFunction | None, example: Mapping[str, ArrayLike]) -> None:
        if function is not None and not callable(function):
            raise Refused(
                f"A Feed takes a function and then example rows, but its first argument is a "
                f"{type(function).__name__}."
            )
        self.function = function
        self._example = _as_arrays(example, "A Feed's example rows")
        self.fields = self._example.fields

    @classmethod
    def without_function(cls, fields: Mapping[str, Field]) -> "Feed":
        """The feed of a stored run, for a caller that has only the store."""
        return cls(None, {name: np.zeros((1, *x.shape), x.dtype) for name, x in fields.items()})

    def example_only(self) -> "Feed":
        """This feed for processes that never call its function."""
        feed = copy.copy(self)
        feed.function = None
        return feed

    def __len__(self) -> int:
        return len(self._example)

    def read(self, indices: Indices) -> Batch:
        """The example rows, over and over. A run's own rows are its `FedRows`."""
        return self._example.read(indices % len(self))

    def seal(self, memo: Memo | None = None) -> str:
        """A fingerprint of the fields alone, so that a run may go on with another function."""
        return fingerprint_of("feed", describe_fields(self.fields))

    def checked(self, returned: object, step: int, count: int) -> Batch:
        """A copy of what the function `returned` for a step, if that is `count` rows that fit."""
        subject = f"The rows that the feed's function returned for step {step}"
        rows = _as_arrays(returned, subject)
        if rows.fields != self.fields:
            raise Refused(
                f"{subject} have {describe_fields(rows.fields)}, but its example has "
                f"{describe_fields(self.fields)}. Pad rows to one shape, and mask the padding."
            )
        if len(rows) != count:
            raise Refused(
                f"{subject} number {len(rows)}, but that step takes {count}. Return as many as "
                "the function's third argument says. To leave a row out, mask it."
            )
        return rows.read(np.arange(count))


def _as_arrays(rows: object, subject: str) -> Arrays:
    if not isinstance(rows, Mapping) or not all(isinstance(name, str) for name in rows):
        raise Refused(f"{subject} must be a dict of arrays by name, not {rows!r:.60}.")
    try:
        return Arrays(**rows)
    except Refused as problem:
        raise Refused(f"{subject} can't be used. {problem}") from None
