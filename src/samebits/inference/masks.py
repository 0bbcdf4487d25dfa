"""A graph that was traced without a mask can't follow one that it is given later."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from samebits.data.dataset import Batch, Dataset
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.graph.ops.attention import Settings
from samebits.job.padding import counts_padding, is_padded_at_the_end
from samebits.trained_model.model import Trained

_AT_ONCE = 256  # rows
_UNFOLLOWED = (
    "The model doesn't follow the batch's {}, so prompts and padding would count too. Give it a "
    "dataset of whole rows."
)


def lacks_attention_mask(trained: Trained) -> bool:
    """Whether it is a published model, for which that field has a meaning, and reads none."""
    sources = trained.sources
    plain = "transformers" in sources and not sources.keys() & {"own_code", "unlike_config"}
    return bool(plain or trained.table) and "attention_mask" not in trained.graph.fields


def require_no_padding(
    graph: Graph, data: Dataset, rows: NDArray[np.int64], scored: bool = True
) -> None:
    """In a causal model no token sees the padding at a row's end, which must not be `scored`."""
    attentions = [Settings(*node.ints).causal for node in graph.nodes if node.op == "attention"]
    causal = all(attentions) if attentions else "inputs" in graph.fields
    for batch in _batches(data, rows) if "attention_mask" in data.fields else ():
        unseen = causal and is_padded_at_the_end(batch) and not (scored and counts_padding(batch))
        if not (unseen or batch["attention_mask"].all()):
            raise Refused(_UNFOLLOWED.format("attention_mask"))


def require_within_mask(graph: Graph, data: Dataset, rows: NDArray[np.int64], counted: int) -> None:
    """A model that reads no mask may still leave out the same targets, as those of -100."""
    unread = "mask" in data.fields.keys() - graph.fields.keys() and "targets" in graph.fields
    if unread and counted > sum(np.count_nonzero(x["mask"]) for x in _batches(data, rows)):
        raise Refused(_UNFOLLOWED.format("mask"))


def _batches(data: Dataset, rows: NDArray[np.int64]) -> Iterator[Batch]:
    return (data.read(rows[at : at + _AT_ONCE]) for at in range(0, len(rows), _AT_ONCE))
