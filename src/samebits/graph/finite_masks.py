"""Checks that a finite attention mask hides its keys, as the kernel takes it to.

No score is larger than the scale times the lengths of its query and its key. So the longest of
each in a sequence bound all its scores, at a cost that is linear in the sequence's length.
"""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.errors import Refused
from samebits.graph.nodes import Node

# Of the mask's penalty. Two scores then differ by under 90% of it, and the rest is at least 1,000.
_LARGEST_SCORE = 0.45


def squared_lengths(q: Array, k: Array, group: int = 1, first: int = 0) -> Array:
    """[sequences, tokens, query heads, 2], for each query and for the key head that it uses."""
    queries, keys = (np.square(x, dtype=np.float64).sum(-1) for x in (q, k))
    return np.stack([queries, keys[..., (first + np.arange(q.shape[2])) // group]], -1)


def require_hidden(node: Node, lengths: Array) -> None:
    """`lengths` are the `squared_lengths` of whole sequences."""
    scale, _, penalty = node.floats
    bounds = scale * np.sqrt(lengths.max(1).prod(-1))
    # What isn't finite makes the loss so, and the spec says what happens then.
    bound = bounds.max(where=np.isfinite(bounds), initial=0)
    if bound > _LARGEST_SCORE * penalty:
        raise Refused(
            f"In {node.layer or 'the model'}: attention's scores may reach {bound:.3g}, so a mask "
            f"of {-penalty:g} may no longer hide a key, though samebits' kernel always would. "
            "Mask with minus infinity, and fork the run or start from its weights."
        )
