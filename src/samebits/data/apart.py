"""Whether a held-out row has a token that is trained on, however the data was put together."""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import product

from samebits.arithmetic.tree import Span
from samebits.data.corpus import Corpus, Samples, samples_of
from samebits.data.dataset import Dataset, Rows, Targets
from samebits.data.formats import identity
from samebits.data.mixture import Joined
from samebits.errors import Refused


def trained_held_out_rows(training: Dataset, held_out: Iterable[Dataset]) -> str | None:
    """Why a held-out loss would be a training loss, if it would."""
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
    """Those that its rows were cut from, of tokens or of text."""
    targets = [each for whole, _ in _ranges(dataset) for each in whole.targets(0, len(whole))]
    return sorted({*map(str, dataset.paths), *(str(each.file) for each in targets)})


def require_split_off(training: Dataset, held_out: Iterable[Dataset]) -> None:
    """Refuses rows that `hold_out` took from a dataset, if the training data still has them."""
    kept = [part for each in held_out for part in _ranges(each) if part[1].size < len(part[0])]
    for (whole, rows), (trained, own) in product(kept, _ranges(training)):
        if len(whole) != len(trained) or max(rows.lo, own.lo) >= min(rows.hi, own.hi):
            continue
        has_files = whole.paths or trained.paths  # They are compared without reading them whole.
        if whole is trained or (not has_files and whole.seal() == trained.seal()):
            raise Refused(
                "The held-out rows would be trained on, since the training data is the dataset "
                "that they were taken from. Train on the first of the two that hold_out returns."
            )


def require_other_rows(
    trained: Sequence[Corpus], current: Iterable[Corpus], held_out: Iterable[Dataset]
) -> None:
    """Refuses rows in memory that were `trained` on, but for those of the `current` data."""
    own = {corpus.files for corpus in current}
    for whole, rows in (part for each in held_out for part in _ranges(each)):
        if whole.paths or (files := (whole.seal(),)) in own:
            continue
        for corpus in (each for each in trained if each.files == files):
            first = Rows(whole, Span(0, len(whole) - corpus.held_out))
            if rows.lo < len(first) and (not corpus.held_out or first.seal() == corpus.data):
                raise Refused("The run has trained on the new held-out rows. Hold out other data.")


def _ranges(dataset: Dataset) -> Iterator[tuple[Dataset, Span]]:
    """The whole datasets that it is made of, each with the rows that it has of them."""
    if isinstance(dataset, Joined):
        for source in dataset.sources.values():
            yield from _ranges(source)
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
