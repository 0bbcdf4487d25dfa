"""What a dataset was cut from, by which a fork knows the same data in other rows."""

from msgspec import Struct

from samebits.data.dataset import Dataset, Rows
from samebits.data.mixture import Mixture
from samebits.data.tokens import Tokens


class Corpus(Struct, frozen=True):
    """The files that a dataset was cut from, in rows of `seq`, without the last `held_out` rows."""

    data: str  # the dataset's fingerprint
    files: tuple[str, ...]  # or, for data in memory, the fingerprint of all of it
    seq: int
    held_out: int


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
