"""Several datasets as one, each with a weight."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from samebits.config import NonNegative, Section, convert
from samebits.data.arrays import Source, as_dataset
from samebits.data.chunks import Memo, fingerprint_of, memo_for
from samebits.data.dataset import Batch, Dataset, Indices, Targets
from samebits.data.shares import Share, Weights
from samebits.errors import Refused


class _Weighted(Section, frozen=True):
    weight: NonNegative | Weights


class Joined(Dataset):
    """Datasets end to end, in the order of their names."""

    def __init__(self, sources: dict[str, Dataset]) -> None:
        self.sources = dict(sorted(sources.items()))
        self._names = list(self.sources)
        self.fields = self.sources[self._names[0]].fields
        for name, source in self.sources.items():
            if source.fields != self.fields:
                raise Refused(
                    f"The source {name} has the fields {dict(source.fields)}, but "
                    f"{self._names[0]} has {dict(self.fields)}. All must have the same."
                )
        self.paths = [path for source in sources.values() for path in source.paths]
        self.masks = [pair for source in sources.values() for pair in source.masks]
        self.remote = any(source.remote for source in sources.values())
        self._starts = np.array([0, *accumulate(map(len, self.sources.values()))])

    def __len__(self) -> int:
        return int(self._starts[-1])

    def read(self, indices: Indices) -> Batch:
        self.prefetch(indices)
        batch = {
            name: np.empty((len(indices), *field.shape), field.dtype)
            for name, field in self.fields.items()
        }
        for source, places, rows in self._by_source(indices):
            for name, values in source.read(rows).items():
                batch[name][places] = values
        return batch

    def prefetch(self, indices: Indices) -> None:
        if self.remote:
            for source, _, rows in self._by_source(indices):
                source.prefetch(rows)

    def seal(self, memo: Memo | None = None) -> str:
        self._sealed = {n: s.seal(memo_for(memo, n)) for n, s in self.sources.items()}
        return fingerprint_of("mixture", *self._sealed.values())

    def origin(self, row: int) -> tuple[str, int]:
        (owner,), (own,) = self._located(np.array([row]))
        return self._names[owner], int(own)

    def position(self, row: int) -> tuple[str, int] | None:
        name, own = self.origin(row)
        return self.sources[name].position(own)

    def targets(self, start: int, stop: int) -> list[Targets]:
        """The targets of all of the mixture's rows, since its sources may be interleaved."""
        return [each for own in self.sources.values() for each in own.targets(0, len(own))]

    def _located(self, indices: Indices) -> tuple[Indices, Indices]:
        owners = np.searchsorted(self._starts, indices, "right") - 1
        return owners, indices - self._starts[owners]

    def _by_source(self, indices: Indices) -> Iterator[tuple[Dataset, Indices, Indices]]:
        owners, rows = self._located(indices)
        for owner in np.unique(owners).tolist():
            places = np.flatnonzero(owners == owner)
            yield self.sources[self._names[owner]], places, rows[places]


class InTurns(Joined):
    """A row of each dataset in turn, so that the first rows of a held-out set show them all."""

    def as_the_callers(self) -> Dataset:
        sources = {name: source.as_the_callers() for name, source in self.sources.items()}
        if sources == self.sources:
            return self
        callers = InTurns(sources)
        callers.is_callers = True
        return callers

    def _located(self, indices: Indices) -> tuple[Indices, Indices]:
        sizes = np.diff(self._starts)
        owners, rows = np.empty_like(indices), np.empty_like(indices)
        first = 0
        for low, high in pairwise([0, *np.unique(sizes).tolist()]):
            left = np.flatnonzero(sizes >= high)  # those that have rows from low to high
            here = (first <= indices) & (indices < first + (high - low) * len(left))
            turn, place = np.divmod(indices[here] - first, len(left))
            owners[here], rows[here] = left[place], low + turn
            first += (high - low) * len(left)
        return owners, rows


class Mixture(Joined):
    """Named sources, each a pair of a dataset and its weight. Rows are drawn in their ratio.

    A weight is a number, or pairs of a step and the weight from that step on.
    """

    def __init__(self, /, **sources: tuple[Source, float | Sequence[tuple[int, float]]]) -> None:
        if not sources:
            raise Refused("A mixture needs at least one source.")
        for name, pair in sources.items():
            if not isinstance(pair, tuple | list) or len(pair) != 2:
                raise Refused(f"The source {name} must be a pair: a dataset and its weight.")
            if isinstance(pair[0], Mixture):
                raise Refused(f"The source {name} is a mixture. List its sources with the others.")
        super().__init__({name: as_dataset(source) for name, (source, _) in sources.items()})
        self._weights = {
            name: checked_weights(name, weight) for name, (_, weight) in sources.items()
        }
        self._sealed: dict[str, str] = {}
        require_a_weight(self.shares)

    @property
    def shares(self) -> tuple[Share, ...]:
        return tuple(
            Share(name, self._weights[name], len(source), self._sealed.get(name, ""))
            for name, source in self.sources.items()
        )

    def seal(self, memo: Memo | None = None) -> str:
        found = super().seal(memo)
        names: dict[str, str] = {}
        for name, fingerprint in self._sealed.items():
            if (same := names.setdefault(fingerprint, name)) != name:
                raise Refused(f"The sources {same} and {name} hold the same rows. Keep one.")
        return found


def to_score(source: Source) -> Dataset:
    """A dataset whose first rows may be scored for all. A mixture's are all of one source."""
    return InTurns(source.sources) if isinstance(source, Mixture) else as_dataset(source)


def require_a_weight(shares: tuple[Share, ...]) -> None:
    for step in sorted({1} | {step for share in shares for step, _ in share.weights}):
        if not any(share.weight(step) for share in shares):
            raise Refused(f"Every source has the weight 0 at step {step}. Give one a weight.")


def checked_weights(name: str, given: Any) -> Weights:
    weight = convert({"weight": given}, _Weighted, f"data.sources.{name}").weight
    weights = weight if isinstance(weight, tuple) else ((1, weight),)
    if not weights or any(a[0] >= b[0] for a, b in pairwise(weights)):
        raise Refused(
            f"data.sources.{name}.weight must be a number, or [step, weight] pairs whose steps "
            f"rise, not {given}."
        )
    return weights
