"""The boundaries of documents that Megatron's indexes list, in the place of a file of flags."""

from collections.abc import Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.data.chunks import Memo, fingerprint_of
from samebits.data.dataset import Indices
from samebits.data.formats import ArrayFile, document_offsets


class IndexedDocuments:
    """Holds the place of each document's first token, among the files' tokens end to end."""

    def __init__(self, arrays: Sequence[ArrayFile]) -> None:
        found, before = [], 0
        for array in arrays:
            found.append(document_offsets(array) + before)
            before += array.shape[0]
        self._places = np.concatenate(found).astype("<i8")

    def seal(self, memo: Memo | None) -> str:
        return fingerprint_of("places", blake3(self._places.view(np.uint8).data).hexdigest())

    def rows(self, starts: Indices, width: int) -> NDArray[np.int32]:
        """1 for each of `width` tokens from each start that is a document's first."""
        rows = np.zeros((len(starts), width), np.int32)
        for row, start in zip(rows, starts.tolist(), strict=True):
            low, high = np.searchsorted(self._places, (start, start + width))
            row[self._places[low:high] - start] = 1
        return rows
