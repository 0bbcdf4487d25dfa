"""What a dataset was cut from, by which a fork knows the same data in other rows."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from os.path import isfile

from blake3 import blake3
from msgspec import Struct

from samebits.data.bucket import REQUESTS, SCHEME, File, opened, size_of
from samebits.data.dataset import Dataset, Rows
from samebits.data.formats import find_anywhere, open_tokens
from samebits.data.mixture import Mixture
from samebits.data.tokens import Tokens
from samebits.errors import Refused

Samples = tuple[str, ...]  # hashes of a file's start and end
_SAMPLE = 1 << 18  # bytes: more than a prompt that two sets of chats may both begin with


class Corpus(Struct, frozen=True):
    """The files that a dataset was cut from, in rows of `seq`, without the last `held_out` rows."""

    data: str  # the dataset's fingerprint
    files: tuple[str, ...]  # or, for data in memory, the fingerprint of all of it
    seq: int
    held_out: int
    samples: tuple[Samples, ...] = ()  # for each file


def corpora_of(dataset: Dataset, fingerprint: str) -> list[Corpus]:
    """One for each source of a dataset that has been sealed."""
    if isinstance(dataset, Mixture):
        return [_corpus(dataset.sources[share.name], share.data) for share in dataset.shares]
    return [_corpus(dataset, fingerprint)]


def _corpus(dataset: Dataset, fingerprint: str) -> Corpus:
    whole = dataset.whole if isinstance(dataset, Rows) else dataset
    held_out = len(whole) - len(dataset)
    if isinstance(whole, Tokens):
        files, seq = tuple(map(str, whole.paths)), whole.fields["inputs"].shape[0]
        return Corpus(fingerprint, files, seq, held_out)
    return Corpus(fingerprint, (whole.seal() if held_out else fingerprint,), 1, held_out)


def samples_of(names: Sequence[str]) -> dict[str, Samples]:
    """For each name that is a file's. Two files that have a sample in common hold the same data."""
    names = [name for name in dict.fromkeys(names) if name.startswith(SCHEME) or isfile(name)]
    files = find_anywhere(names) if names else []
    with ThreadPoolExecutor(REQUESTS) as pool:
        return dict(zip(map(str, files), pool.map(_samples, files), strict=True))


def _samples(path: File) -> Samples:
    """A small file has samples of three lengths, so that a longer or shorter copy shares one."""
    try:
        path, header, _ = open_tokens(path, "uint8").extent
    except Refused:  # It is text.
        header = 0
    with opened(path) as file:
        size = size_of(file) - header
        file.seek(header)
        start = file.read(min(size, _SAMPLE))
        file.seek(header + size - len(start))
        end = file.read(len(start))
    lengths = sorted({min(2 ** size.bit_length() // part, _SAMPLE) for part in (2, 4, 8)})
    parts = [part for length in lengths for part in (start[:length], end[len(end) - length :])]
    # One token over and over is padding, which any file may have.
    return tuple(blake3(part).hexdigest(8) for part in parts if part[8:] != part[:-8])
