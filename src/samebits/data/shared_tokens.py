"""Finds held-out tokens in the training files by their content, wherever they lie."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.arithmetic.tree import Span
from samebits.data.bucket import REQUESTS, File
from samebits.data.chunks import fingerprint_of
from samebits.data.dataset import Dataset
from samebits.data.held_out_leaks import ranges_of
from samebits.data.memo import Memo, work_together
from samebits.data.passages import Matches, PassageIndex, Passages, window_for, without_overlaps
from samebits.data.tokens import InMemoryTokens, Tokens
from samebits.errors import Refused

_OPENING, _COMPARED = 64, 1 << 16  # tokens by which files are paired, and that are read at a time
_MOST_FILES = 16  # of a held-out set's first files, and of its longest, that are compared
_FEW_SHARED = 1 << 10  # tokens that may lead a set
_MOST_SHARED = 1 << 16  # tokens: more than any licence has
_INDEXED = 1 << 22  # held-out tokens that are looked for anywhere in the training files
_SEARCHED = 1 << 20  # training tokens that a thread reads at a time
_LEAST_PART, _MOST_PARTS = 1 << 26, 256  # tokens that a host claims at a time, and such parts
_THREADS = 4
_NEARLY_ALL = 0.9
_MOST_MATCHES = 16  # places in the training data with which a held-out file is compared
_EDGE = 8  # A text that was cut ends in other tokens.


def require_other_tokens(
    training: Dataset,
    held_out: Sequence[Dataset],
    memo: Memo | None = None,
    searched: Iterable[Dataset] = (),
) -> None:
    """Refuses held-out files that have training files' tokens until one of the two ends.

    Such are any slice of a file, and a text with other line ends, which no sample of bytes shows.
    So it does a file most of whose passages are anywhere in the training files. That search reads
    them whole, but for the sources that were `searched` for these sets. Hosts share it by `memo`.

    A few files may hold nothing but a licence. So the tokens must be many, or most of a source's
    held-out ones, or most of its first ones, which are those that training scores.
    """
    for backwards in (False, True) if held_out else ():
        by_opening: dict[bytes, list[_File]] = defaultdict(list)
        for file in (each for part in ranges_of(training) for each in _files(*part, backwards)):
            by_opening[file.opening].append(file)
        for files in _compared_files(held_out, backwards):
            counts = {
                file: _counted(file, [(x, 0) for x in by_opening.get(file.opening, ())], backwards)
                for file in files
            }
            _require_few_shared(counts, "ends with" if backwards else "begins with")
    sources = _compared_files(held_out, backwards=False)
    known = [part for each in searched for part in ranges_of(each)]
    parts = [part for part in ranges_of(training) if part not in known]
    inner = _inner_counts(parts, [file for files in sources for file in files], memo)
    for files in sources:
        _require_few_shared({file: inner.get(file, []) for file in files}, "holds")


def _compared_files(held_out: Iterable[Dataset], backwards: bool) -> list[list["_File"]]:
    """The first and the longest files of each source."""
    compared = []
    for part in (each for dataset in held_out for each in ranges_of(dataset)):
        files = [each for each in _files(*part, backwards) if not each.dataset.allow_overlap]
        longest = sorted(files, key=lambda file: -file.span.size)[:_MOST_FILES]
        compared.append(list(dict.fromkeys([*files[:_MOST_FILES], *longest])))
    return compared


def _inner_counts(
    parts: Iterable[tuple[Dataset, Span]], files: Sequence["_File"], memo: Memo | None
) -> "_Counts":
    """Looks for the passages at the start of each of `files` in all tokens of these `parts`."""
    files = [file for file in files if file.span.size >= _OPENING]
    sources = [list(_files(*part, backwards=False)) for part in parts] if files else []
    sources = [each for each in sources if each and len({x.name for x in (*each, *files)}) > 1]
    if not sources:
        return {}
    most = max(_INDEXED // len(files), _COMPARED)
    lasts = {each[-1].last for each in sources}
    alike: dict[object, dict[_File, Passages]] = defaultdict(dict)
    for file in files:
        passages = file.passages(min(file.span.size, most), lasts)
        alike[passages.window, passages.end][file] = passages
    found = (_found_in(sources, each, most, memo) for each in alike.values())
    return {file: counts for each in found for file, counts in each.items()}


def _found_in(
    sources: Iterable[Sequence["_File"]],
    wanted: Mapping["_File", Passages],
    most: int,
    memo: Memo | None,
) -> "_Counts":
    """The `wanted` passages are those of at `most` so many tokens of each file."""
    files, index = list(wanted), PassageIndex(list(wanted.values()))
    found = np.zeros(len(index.probes), np.bool_)
    matches: dict[int, Counter[tuple[_File, int]]] = defaultdict(Counter)
    for trained in sources:
        for result in _Search(index, files, trained).results(memo):
            found |= np.unpackbits(result["found"], count=len(found)).view(np.bool_)
            for number, (probes, other, shift) in enumerate(result["best"].tolist()):
                if probes:
                    matches[number][trained[other], shift] += probes
    counts = {}
    for number, places in matches.items():
        file, best = files[number], dict(places.most_common(_MOST_MATCHES))
        counts[file] = _counted(file, best, backwards=False)
        own = found[index.files == number]
        is_scattered = 2 * (own.sum() - max(best.values())) > len(own)  # One may be a licence.
        size = min(file.span.size, most)
        is_long = own.mean() * size > max(_MOST_SHARED, size / 2)
        if is_scattered or is_long or (size > _FEW_SHARED and own.mean() > _NEARLY_ALL):
            counts[file].append((next(iter(best))[0].name, size))
    return counts


class _Search:
    """Looks for the passages of held-out `files` in one source's `trained` files.

    The result of a part has a bit for each probe. For each file, it also has the most probes
    that one training file holds at one shift, that file's number, and the shift.
    """

    def __init__(
        self, index: PassageIndex, files: Sequence["_File"], trained: Sequence["_File"]
    ) -> None:
        self._index, self._trained = index, trained
        numbers = {file.name: number for number, file in enumerate(trained)}
        self._itself = np.array([numbers.get(file.name, -1) for file in files])
        self._origins = np.array([file.first for file in files]) - index.offsets[:-1]
        found = "found", "u1", (len(index.probes) // 8 + 1,)
        self._result = np.dtype([found, ("best", "<i8", (len(files), 3))])

    def results(self, memo: Memo | None) -> NDArray[np.void]:
        index, trained = self._index, self._trained
        places = [
            (number, start)
            for number, file in enumerate(trained)
            for start in range(file.first, file.span.hi, _SEARCHED)
        ]
        parts = min(sum(file.span.size for file in trained) // _LEAST_PART, _MOST_PARTS)
        if memo is None or parts < 2:
            return np.frombuffer(self._search(places), self._result)
        arrays = index.tokens, index.probes, *index.limits, self._origins, self._itself
        wanted = (blake3(each.tobytes()).hexdigest() for each in arrays)
        key = fingerprint_of(trained[0].dataset.seal(), *(x.span for x in trained), *wanted)[:32]
        sizes = [self._result.itemsize] * parts
        joined = work_together(memo, key, sizes, lambda part: self._search(places[part::parts]))
        return np.frombuffer(joined, self._result)

    def _search(self, places: Sequence[tuple[int, int]]) -> bytes:
        index, result = self._index, np.zeros((), self._result)
        found = np.zeros(len(index.probes), np.bool_)
        stretches: dict[tuple[int, int, int], set[int]] = defaultdict(set)
        with ThreadPoolExecutor(REQUESTS if self._trained[0].dataset.remote else _THREADS) as pool:
            for other, matches in pool.map(self._find, places):
                found |= index.covered(matches)
                files = index.file_of(matches.starts)
                lows, highs = np.searchsorted(index.probes, [matches.starts, matches.stops])
                shifts = matches.shifts - self._origins[files]
                by_length = np.argsort(lows - highs)
                for each in by_length[np.unique(files[by_length], return_index=True)[1]]:
                    stretches[files[each], other, shifts[each]].update(
                        range(lows[each], highs[each])
                    )
        for (file, other, shift), probes in stretches.items():
            if len(probes) > result["best"][file, 0]:
                result["best"][file] = len(probes), other, shift
        result["found"] = np.packbits(np.append(found, False))
        return result.tobytes()

    def _find(self, place: tuple[int, int]) -> tuple[int, Matches]:
        number, start = place
        file = self._trained[number]
        stop = min(start + _SEARCHED + 2 * self._index.reach, file.span.hi)
        matches = self._index.find(file.read(start, stop, backwards=False)[0])
        matches = matches.where(self._itself[self._index.file_of(matches.starts)] != number)
        return number, matches._replace(shifts=matches.shifts + start)


def _counted(
    file: "_File", others: Iterable[tuple["_File", int]], backwards: bool
) -> list[tuple[File, int]]:
    return [
        (other.name, _shared_tokens(file, other, shift, backwards))
        for other, shift in others
        if other.name != file.name
    ]


def _require_few_shared(by_file: "_Counts", how: str) -> None:
    shared = total = 0
    leaks = []
    for number, (file, counts) in enumerate(by_file.items(), 1):
        leaks += [(file.name, name) for name, count in counts if count]
        count = max((count for _, count in counts), default=0)
        shared += count
        leads = 2 * shared > total + (count if how == "begins with" else file.span.size)
        total += file.span.size
        is_most = 2 * shared > total and number == len(by_file)
        if is_most or shared > (_FEW_SHARED if leads else _MOST_SHARED):
            name, source = leaks[0]
            raise Refused(
                f"The held-out rows of {name} would be trained on, since the training file "
                f"{source} {how} the same tokens. Take them out of that file, or hold out other "
                "data. If it is meant, set allow_overlap = true for the held-out data."
            )


class _File(NamedTuple):
    """A file of `length` tokens. `span` has those in use, counted from the end where it opens."""

    dataset: Tokens | InMemoryTokens
    name: File
    length: int
    span: Span
    opening: bytes

    @property
    def first(self) -> int:
        """The first input, which comes before the first target."""
        return max(self.span.lo - 1, 0)

    @property
    def last(self) -> int:
        return int(self.read(0, 1, backwards=True)[0, 0])

    def passages(self, size: int, lasts: Container[int]) -> Passages:
        """A token that ends both this file and training data, as `lasts` do, ends documents."""
        tokens = self.read(self.first, self.span.lo + size, backwards=False)[0]
        targets = self.dataset.are_targets((self.name, self.first), len(tokens))
        width = self.dataset.stride
        is_table = width > self.dataset.fields["inputs"].shape[0]
        window = window_for(tokens, width if is_table else None)
        firsts = self.dataset.are_firsts((self.name, self.first), len(tokens))
        if is_table:
            kept = without_overlaps(tokens, width, window)
            tokens, targets, firsts = tokens[kept], targets[kept], firsts[kept]
        end = self.dataset.end
        if end is None and not self.dataset.masks and self.last in lasts:  # A chat's ends a turn.
            end = self.last
        if end is not None:
            firsts = np.append(self.first == 0, tokens == end)
        return Passages(tokens, targets, width, window, np.flatnonzero(firsts), end)

    def read(self, start: int, stop: int, backwards: bool) -> NDArray[np.int32]:
        first = self.length - stop if backwards else start
        return self.dataset.stretches([(self.name, first)], stop - start)


# For each held-out file, the training files that may have its tokens, and how many.
_Counts = Mapping[_File, list[tuple[File, int]]]


def _files(whole: Dataset, rows: Span, backwards: bool) -> Iterator[_File]:
    """The token files that these rows of a dataset use."""
    if not isinstance(whole, Tokens | InMemoryTokens):
        return
    # Any row may end in padding.
    width = max(_OPENING, whole.fields["inputs"].shape[0]) if backwards else _OPENING
    # A stream's last tokens may fill no row.
    lengths = {each.file: each.stop for each in whole.targets(0, len(whole) + 1)}
    files = [each for each in whole.targets(*rows) if lengths[each.file] >= width + _EDGE]
    places = [(x.file, lengths[x.file] - width if backwards else 0) for x in files]
    for each, opening in zip(files, whole.stretches(places, width), strict=True):
        length = lengths[each.file]
        span = Span(each.start, each.stop)
        if backwards:
            span = Span(length - span.hi, length - span.lo)
        yield _File(whole, each.file, length, span, opening.tobytes())


def _shared_tokens(first: _File, second: _File, shift: int, backwards: bool) -> int:
    """How many tokens both files use, if they agree in all of them. Else 0.

    A token of the first file lies `shift` places later in the second.
    """
    start = max(first.span.lo, second.span.lo - shift)
    stop = min(first.span.hi, second.span.hi - shift)
    begin = max(start, _EDGE + max(-shift, 0)) if shift else start
    end = min(stop, min(first.length, second.length - shift) - _EDGE)
    if begin >= end:
        return 0
    for low, high in pairwise([*range(begin, end, _COMPARED), end]):
        theirs = second.read(low + shift, high + shift, backwards)
        if not np.array_equal(first.read(low, high, backwards), theirs):
            return 0
    return stop - start
