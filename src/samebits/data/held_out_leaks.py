"""Finds held-out rows that are trained on, by their files and places.

`shared_tokens` finds them by their content.
"""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import product

import numpy as np

from samebits.arithmetic.tree import Span
from samebits.data.corpus import Corpus, Samples, samples_of
from samebits.data.dataset import Dataset, Rows, Targets
from samebits.data.formats import identity
from samebits.data.mixture import Joined, Mixture
from samebits.data.shares import with_a_weight
from samebits.errors import Refused

_SAMPLED = 64  # rows that show whether two datasets have the same


def trained_held_out_rows(training: Dataset, held_out: Iterable[Dataset]) -> str | None:
    """A refusal's text, if the training data reaches a held-out row through the same file."""
    kept: dict[object, list[Targets]] = defaultdict(list)
    for each in (found for dataset in held_out for found in dataset.targets(0, len(dataset))):
        kept[identity(each.file), each.field].append(each)
    for trained in training.targets(0, len(training)) if kept else ():
        for each in kept.get((identity(trained.file), trained.field), ()):
            if max(each.start, trained.start) < min(each.stop, trained.stop):
                return (
                    f"The held-out rows of {each.file} would be trained on, since the training "
                    "data reaches that file another way too. Name each file once, in one source, "
                    "or hold out a file of its own."
                )
    return None


def files_read(dataset: Dataset) -> list[str]:
    """The token files and text files that a dataset's rows were cut from."""
    targets = [each for whole, _ in ranges_of(dataset) for each in whole.targets(0, len(whole))]
    return sorted({*map(str, dataset.paths), *(str(each.file) for each in targets)})


def require_split_off(training: Dataset, held_out: Dataset, is_named: bool) -> None:
    """Refuses a part that `hold_out` took from a dataset beside its whole, or an overlapping part.

    A script may score the very dataset that it trains on, since that is no slip. A named set may
    also be a source of its mixture, but for the part that `hold_out` keeps out. Any set may be a
    source that never has a weight.
    """
    kept, sources = list(ranges_of(held_out)), list(ranges_of(training))
    if isinstance(training, Mixture):
        names = with_a_weight(training.shares)
        sources = [part for name in names for part in ranges_of(training.sources[name])]
    is_all = all(any(_share_rows(part, source) for part in kept) for source in sources)
    for (whole, rows), (trained, own) in product(kept, sources):
        is_meant = rows == own and (is_all or (is_named and rows.lo == 0))
        if not is_meant and _share_rows((whole, rows), (trained, own)):
            raise Refused(
                "The held-out rows would be trained on, since the training data has rows of the "
                "same dataset. Train on the first of the two that hold_out returns, and hold out "
                "the second. To score a whole source of a mixture, name it in held_out_sets."
            )


def _share_rows(first: tuple[Dataset, Span], second: tuple[Dataset, Span]) -> bool:
    (whole, rows), (other, own) = first, second
    if len(whole) != len(other) or max(rows.lo, own.lo) >= min(rows.hi, own.hi):
        return False
    if whole is other or whole.paths or other.paths:  # Files are compared by their tokens.
        return whole is other
    spread = np.linspace(max(rows.lo, own.lo), min(rows.hi, own.hi) - 1, _SAMPLED)
    indices = np.unique(
        np.append(spread, np.linspace(0, len(whole) - 1, _SAMPLED)).astype(np.int64)
    )
    ours, theirs = whole.read(indices), other.read(indices)
    return all(ours[name].tobytes() == theirs[name].tobytes() for name in ours)


def require_other_rows(
    trained: Sequence[Corpus], current: Iterable[Corpus], held_out: Iterable[Dataset]
) -> None:
    """Refuses rows in memory that were `trained` on, but for those of the `current` data."""
    own = {corpus.files for corpus in current}
    for whole, rows in (part for each in held_out for part in ranges_of(each)):
        if whole.paths or (files := (whole.seal(),)) in own:
            continue
        for corpus in (each for each in trained if each.files == files):
            part = trained_part(whole, corpus)
            if max(rows.lo, part.lo) < min(rows.hi, part.hi):
                raise Refused("The run has trained on the new held-out rows. Hold out other data.")


def trained_part(whole: Dataset, corpus: Corpus) -> Span:
    """The rows of `whole` that `corpus` has, if it is one of the two parts from `hold_out`."""
    second = Span(corpus.held_out, len(whole))
    is_second = Rows(whole, second).seal() == corpus.data
    return second if is_second else Span(0, len(whole) - corpus.held_out)


def ranges_of(dataset: Dataset) -> Iterator[tuple[Dataset, Span]]:
    """The whole datasets that `dataset` is made of, each with the rows that it takes."""
    if isinstance(dataset, Joined):
        for source in dataset.sources.values():
            yield from ranges_of(source)
        return
    first, whole = 0, dataset
    while isinstance(whole, Rows):
        first, whole = first + whole.span.lo, whole.whole
    yield whole, Span(first, first + len(dataset))


def require_no_copies(
    training: Dataset, samples: Mapping[str, Samples], held_out: Iterable[Dataset], files: list[str]
) -> None:
    """Refuses held-out rows, or whole `files`, that a training file holds under another name.

    `samples` are those of the training files. A copy has them all, unlike one that begins alike.
    """
    rows = [found for dataset in held_out for found in dataset.targets(0, len(dataset))]
    kept = [(str(each.file), each.start, each.stop, each.field) for each in rows]
    kept += [(file, 0, sys.maxsize, None) for file in files]
    found = samples_of([file for file, *_ in kept], retyped=True)
    own = {file: set(each) for file, each in found.items()}
    for trained in training.targets(0, len(training)) if kept else ():
        wanted = set(samples.get(str(trained.file), ()))
        for file, start, stop, field in kept:
            is_copy = wanted and wanted <= own.get(file, set()) and field in (None, trained.field)
            if is_copy and max(start, trained.start) < min(stop, trained.stop):
                raise Refused(
                    f"The held-out rows of {file} would be trained on, since the training file "
                    f"{trained.file} is a copy of it. Leave that out, or hold out other data."
                )
