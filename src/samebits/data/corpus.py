"""What a dataset was cut from, by which a fork knows the same data in other rows."""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain, pairwise
from os import SEEK_END
from os.path import getsize, isfile
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from samebits.data.bucket import REQUESTS, SCHEME, File, opened, size_of
from samebits.data.dataset import Dataset, Rows
from samebits.data.formats import find_anywhere, open_tokens
from samebits.data.mixture import Mixture
from samebits.data.text.documents import unpacked
from samebits.data.tokens import InMemoryTokens, Tokens
from samebits.errors import Refused

Samples = tuple[str, ...]  # hashes of a file's start and end
_SAMPLE = 1 << 18  # bytes: more than a prompt that two sets of chats may both begin with
_SHORT = 1 << 17  # bytes: a longer file's samples are longer than a licence
_WIDTHS = (1, 2, 4, 8)  # of a token, in bytes
_TEXT_WIDTH = 4  # in which a text's tokens are sampled, so that they match no text's bytes


class Corpus(Struct, frozen=True):
    """The files that a dataset was cut from, in rows of `seq`, without the last `held_out` rows."""

    data: str  # the dataset's fingerprint
    files: tuple[str, ...]  # or, for data in memory, the fingerprint of all of it
    seq: int
    held_out: int
    samples: tuple[Samples, ...] = ()  # for each file


def corpora_of(dataset: Dataset, fingerprint: str) -> list[Corpus]:
    """The corpus of each source of a sealed dataset."""
    if isinstance(dataset, Mixture):
        return [_corpus(dataset.sources[share.name], share.data) for share in dataset.shares]
    return [_corpus(dataset, fingerprint)]


def _corpus(dataset: Dataset, fingerprint: str) -> Corpus:
    whole = dataset.whole if isinstance(dataset, Rows) else dataset
    from_the_start = isinstance(dataset, Rows) and not dataset.span.lo
    while from_the_start and isinstance(whole, Rows) and not whole.span.lo:  # a three-way split
        whole = whole.whole
    held_out = len(whole) - len(dataset)
    if of_files := last_rows(whole, held_out):
        return replace(of_files, data=fingerprint)
    return Corpus(fingerprint, (whole.seal() if held_out else fingerprint,), 1, held_out)


def last_rows(whole: Dataset, held_out: int) -> Corpus | None:
    """The corpus of token files of which so many rows are held out. It has no fingerprint."""
    if not isinstance(whole, Tokens):
        return None
    return Corpus("", tuple(map(str, whole.paths)), whole.fields["inputs"].shape[0], held_out)


def samples_of(names: Sequence[str], retyped: bool = False) -> dict[str, Samples]:
    """The samples of each named file. Two files that have one in common hold the same data.

    With `retyped`, they are also those of its tokens in every other width. A compressed file's are
    those of its text, and with `retyped` of its own bytes too, which release 0.3.0 recorded.
    """
    names = [name for name in dict.fromkeys(names) if name.startswith(SCHEME) or isfile(name)]
    files = find_anywhere(names) if names else []
    with ThreadPoolExecutor(REQUESTS) as pool:
        found = pool.map(partial(_samples, retyped=retyped), files)
        return dict(zip(map(str, files), found, strict=True))


def token_samples_of(dataset: Dataset, retyped: bool = False) -> dict[str, Samples]:
    """The samples of the tokens of each source that was made of text, by its fingerprint.

    If it has several files, each also has its own, by that fingerprint, a space and its path.
    """
    found, widths = {}, _WIDTHS if retyped else (_TEXT_WIDTH,)
    for source in dataset.sources.values() if isinstance(dataset, Mixture) else [dataset]:
        whole = source.whole if isinstance(source, Rows) else source
        if not isinstance(whole, InMemoryTokens) or not (files := whole.tokens_by_file()):
            continue
        fingerprint = source.seal()
        parts = {fingerprint: whole.tokens}
        if len(files) > 1:
            parts |= {f"{fingerprint} {file}": files[file] for file in files}
        for name, tokens in parts.items():
            ends = np.stack([tokens[:_SAMPLE], tokens[-_SAMPLE:]])
            by_width = [_in_widths(ends, len(tokens), [width]) for width in widths]
            if len(tokens) * _TEXT_WIDTH < _SHORT:  # It counts only whole, as in `marks_of`.
                by_width = [("".join(each[-2:]),) for each in by_width if each]
            found[name] = tuple(chain(*by_width))
    return found


def marks_of(samples: Mapping[str, Samples]) -> set[str]:
    """What shows, among the `marks_in` another file's samples, that it has these files' data.

    Any sample does. But short texts may share a licence, so one counts only whole. Other short
    files count only with both their ends, if all of them are a small part of these.
    """
    marks: set[str] = set()
    sizes = {name: getsize(name) for name in samples if isfile(name)}
    eighth = sum(sizes.values()) // 8
    short = {name: size for name, size in sizes.items() if size < min(_SHORT, eighth)}
    are_few = sum(short.values()) < eighth
    for name, own in samples.items():
        if text := _short_text(name):
            own = ("".join(_hashes(text, text, len(text))[-2:]),)
        elif are_few and name in short:
            own = tuple(map("".join, pairwise(own))) or own
        marks.update(marks_in(own))
    return marks


def marks_in(samples: Samples) -> set[str]:
    """Each sample, and each with the next. A short file's last two cover all of it."""
    return {*samples, *map("".join, pairwise(samples))}


def _short_text(name: str) -> bytes | None:
    if name.startswith(SCHEME):  # A bucket has only tokens.
        return None
    path = Path(name)
    with suppress(Refused, UnicodeDecodeError), opened(path) as file, unpacked(file, path) as plain:
        text = plain.read(_SHORT)
        if len(text) < _SHORT and "\0" not in text.decode():
            return text
    return None


def with_those_of_its_text(name: str, recorded: Samples) -> Samples:
    """Adds the samples of a compressed file's text, where release 0.3.0 recorded its bytes'."""
    with suppress(Refused, OSError), opened(Path(name)) as file:
        size = size_of(file)
        if _hashes(*_ends(file, 0, size, _SAMPLE), size) == recorded:
            return recorded + _unpacked_samples(Path(name))
    return recorded


def _samples(path: File, retyped: bool) -> Samples:
    widths: Sequence[int] = ()
    try:
        array = open_tokens(path, "uint8")
        path, header, _ = array.extent
        # A file with no header doesn't say its type, and a wrong guess only matches nothing.
        widths = _WIDTHS if array.dtype.itemsize == 1 else (array.dtype.itemsize,)
    except Refused:  # It is text.
        header = 0
    of_text = _unpacked_samples(path)
    if of_text and not retyped:
        return of_text
    with opened(path) as file:
        size = size_of(file) - header
        start, end = _ends(file, header, size, _SAMPLE * (max(_WIDTHS) if retyped else 1))
    found = of_text + _hashes(start, end, size)
    for old in widths if retyped else ():
        if size % old == 0:
            ends = np.frombuffer(start + end, f"<u{old}").reshape(2, len(start) // old)
            found += _in_widths(ends, size // old, [new for new in _WIDTHS if new != old])
    return found


def _in_widths(ends: NDArray[Any], count: int, widths: Sequence[int]) -> Samples:
    """The samples of `count` tokens with these `ends`, in each of the `widths` that they fit."""
    found: Samples = ()
    for width in widths:
        if int(ends.max(initial=0)) < 256**width:
            first, last = ends.astype(f"<u{width}")
            found += _hashes(first.tobytes(), last.tobytes(), count * width)
    return found


def _unpacked_samples(path: File) -> Samples:
    """The samples of a compressed file's text. Empty if it is no such file, or is cut."""
    with suppress(Refused), opened(path) as file, unpacked(file, path) as text:
        if text is not file:
            size = text.seek(0, SEEK_END)
            return _hashes(*_ends(text, 0, size, _SAMPLE), size)
    return ()


def _ends(file: BinaryIO, header: int, size: int, most: int) -> tuple[bytes, bytes]:
    file.seek(header)
    start = file.read(min(size, most))
    file.seek(header + size - len(start))
    return start, file.read(len(start))


def _hashes(start: bytes, end: bytes, size: int) -> Samples:
    """Samples a file's ends. A small one gets three lengths, so that a cut copy shares one."""
    lengths = sorted({min(2 ** size.bit_length() // part, _SAMPLE) for part in (2, 4, 8)})
    parts = [part for length in lengths for part in (start[:length], end[len(end) - length :])]
    # One token over and over is padding, which any file may have.
    return tuple(blake3(part).hexdigest(8) for part in parts if part[8:] != part[:-8])
