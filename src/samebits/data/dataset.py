"""What a dataset is, and the order in which its rows are trained on."""

from abc import ABC, abstractmethod
from collections.abc import Container, Mapping, Sequence
from functools import lru_cache
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from samebits.arithmetic import random
from samebits.arithmetic.tree import Span
from samebits.data.bucket import File
from samebits.data.chunks import Memo, fingerprint_of
from samebits.errors import Refused
from samebits.graph.nodes import Field

if TYPE_CHECKING:
    from samebits.data.shares import Share

Batch = dict[str, NDArray[Any]]
Indices = NDArray[np.int64]
# In a run's sources: the fingerprints of the datasets that are still read `as_the_callers`.
SHARED_SHUFFLE = "data"
_WINDOW = 2048


class Targets(NamedTuple):
    """A range of a file's tokens. A file of records has other tokens for each `field`."""

    file: File
    start: int
    stop: int
    field: str | None = None


class Dataset(ABC):
    """Numbered rows that never change. Each has the same named fields."""

    fields: Mapping[str, Field]
    paths: Sequence[File] = ()  # of the token files that it reads
    masks: Sequence[tuple[File, File]] = ()  # each of those that has a mask, with it
    remote = False  # whether a read waits for a bucket, so that `prefetch` helps
    is_callers = False  # whether `as_the_callers` made it
    is_fed = False  # whether its rows are made as the run goes: see `Feed`

    @abstractmethod
    def __len__(self) -> int: ...

    @abstractmethod
    def read(self, indices: Indices) -> Batch:
        """New arrays that hold these rows, one array for each field."""

    @abstractmethod
    def seal(self, memo: Memo | None = None) -> str:
        """Fixes the content and returns its fingerprint. `read` then refuses anything else."""

    def prefetch(self, indices: Indices) -> None:  # noqa: B027
        """Starts to fetch rows that will soon be read."""

    def as_the_callers(self) -> "Dataset":
        """This dataset as release 0.3.0 read it, for the runs that it stored.

        That was with its caller's threads and mode, under any mask, and with documents that end at
        start tokens too.

        It is this very dataset if that can make no difference.
        """
        return self

    def known_as(self, known: Container[str], memo: Memo | None) -> "Dataset":
        """The same rows, of a whole dataset with a `known` fingerprint, if it can have one.

        Arrays have one in memory, and another when they are mapped.
        """
        return self

    def sample_of_stated(self) -> str | None:
        """A hash of some rows, then a short one of each, if a class only states its fingerprint."""
        return None

    def origin(self, row: int) -> tuple[str | None, int]:
        """The name of a row's source, or None outside a mixture, and its number there."""
        return None, row

    def position(self, row: int) -> tuple[str, int] | None:
        """The file in which a row of tokens begins, and how many tokens come before it there."""
        return None

    def targets(self, start: int, stop: int) -> list[Targets]:
        """Where the tokens that these rows predict come from, if from files."""
        return []

    @property
    def shares(self) -> "tuple[Share, ...]":
        """A mixture's sources and their weights. They have fingerprints once it is sealed."""
        return ()


class Rows(Dataset):
    """A range of another dataset's rows."""

    def __init__(self, whole: Dataset, span: Span) -> None:
        self.fields, self.remote = whole.fields, whole.remote
        self.paths, self.masks = whole.paths, whole.masks
        self.whole, self.is_callers = whole, whole.is_callers
        self.span = span

    def __len__(self) -> int:
        return self.span.size

    def read(self, indices: Indices) -> Batch:
        return self.whole.read(indices + self.span.lo)

    def prefetch(self, indices: Indices) -> None:
        self.whole.prefetch(indices + self.span.lo)

    def as_the_callers(self) -> Dataset:
        whole = self.whole.as_the_callers()
        return self if whole is self.whole else Rows(whole, self.span)

    def known_as(self, known: Container[str], memo: Memo | None) -> Dataset:
        whole = self.whole.known_as(known, memo)
        return self if whole is self.whole else Rows(whole, self.span)

    def sample_of_stated(self) -> str | None:
        return self.whole.sample_of_stated()

    def position(self, row: int) -> tuple[str, int] | None:
        return self.whole.position(row + self.span.lo)

    def targets(self, start: int, stop: int) -> list[Targets]:
        return self.whole.targets(start + self.span.lo, stop + self.span.lo)

    def seal(self, memo: Memo | None = None) -> str:
        return fingerprint_of("rows", *self.span, self.whole.seal(memo))


def split_off(dataset: Dataset, rows: int) -> tuple[Dataset, Dataset]:
    """`dataset` without its last `rows` rows, and those rows."""
    if dataset.shares:
        raise Refused("Rows can't be held out of a mixture. Hold them out of its sources.")
    total = len(dataset)
    if not 0 < rows < total:
        raise Refused(f"Can't hold out {rows} rows of {total}: both parts need at least one.")
    return Rows(dataset, Span(0, total - rows)), Rows(dataset, Span(total - rows, total))


def sample_order(rows: int, seed: int, positions: Span, shuffle: str = SHARED_SHUFFLE) -> Indices:
    """Which of `rows` rows stand at these positions of the endless, shuffled sample sequence."""
    parts, at = [], positions.lo
    while at < positions.hi:
        epoch, place = divmod(at, rows)
        window, skip = divmod(place, _WINDOW)
        order = _permuted(rows, seed, shuffle, epoch, window)
        parts.append(order[skip : skip + positions.hi - at])
        at += len(parts[-1])
    return np.concatenate(parts)


@lru_cache(maxsize=256)
def _permuted(rows: int, seed: int, shuffle: str, epoch: int, window: int) -> Indices:
    """One window of an epoch's order. A whole window costs little more than one place."""
    places = np.arange(window * _WINDOW, min((window + 1) * _WINDOW, rows))
    return random.permute(seed, shuffle, epoch, rows, places)
