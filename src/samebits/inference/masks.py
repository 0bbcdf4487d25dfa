"""A graph that was traced without a mask can't follow one that it is given later."""

import numpy as np
from numpy.typing import NDArray

from samebits.data import Dataset
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.trained_model.model import Trained

_AT_ONCE = 256  # rows
_UNFOLLOWED = (
    "The model doesn't follow the batch's {}, so prompts and padding would count too. Give it a "
    "dataset of whole rows."
)


def lacks_attention_mask(trained: Trained) -> bool:
    """A model of transformers' own reads one whenever its training data has it."""
    sources = trained.sources
    plain = "transformers" in sources and not sources.keys() & {"own_code", "unlike_config"}
    return plain and "attention_mask" not in trained.graph.fields


def require_no_padding(data: Dataset, rows: NDArray[np.int64]) -> None:
    if "attention_mask" in data.fields:
        whole = len(rows) * np.prod(data.fields["attention_mask"].shape)
        if _kept(data, "attention_mask", rows) < whole:
            raise Refused(_UNFOLLOWED.format("attention_mask"))


def require_within_mask(graph: Graph, data: Dataset, rows: NDArray[np.int64], counted: int) -> None:
    """A model that reads no mask may still leave out the same targets, as those of -100."""
    unread = "mask" in data.fields.keys() - graph.fields.keys() and "targets" in graph.fields
    if unread and counted > _kept(data, "mask", rows):
        raise Refused(_UNFOLLOWED.format("mask"))


def _kept(data: Dataset, name: str, rows: NDArray[np.int64]) -> int:
    parts = (rows[at : at + _AT_ONCE] for at in range(0, len(rows), _AT_ONCE))
    return sum(int(np.count_nonzero(data.read(part)[name])) for part in parts)
