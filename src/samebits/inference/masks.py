"""A graph that was traced without a mask can't follow one, so the mask must hide nothing."""

import numpy as np
from numpy.typing import NDArray

from samebits.data import Dataset
from samebits.errors import Refused
from samebits.graph.graph import Graph

# Each kind of mask, and the fields of a graph for which it has a known meaning.
OF_TOKENS: dict[str, tuple[str, ...]] = {"attention_mask": ("input_ids", "inputs")}
_EVERY = OF_TOKENS | {"mask": ("targets",)}
_AT_ONCE = 256  # rows


def require_masks_followed(
    graph: Graph,
    data: Dataset,
    rows: NDArray[np.int64],
    kinds: dict[str, tuple[str, ...]] = _EVERY,
) -> None:
    unread = data.fields.keys() - graph.fields.keys()
    for name in (name for name in kinds if name in unread and graph.fields.keys() & kinds[name]):
        parts = (rows[at : at + _AT_ONCE] for at in range(0, len(rows), _AT_ONCE))
        if not all(data.read(part)[name].all() for part in parts):
            raise Refused(
                f"The model doesn't follow the batch's {name}, since it trained without one, so "
                "prompts and padding would count too. Give it a dataset of whole rows."
            )
