"""The memory that a feed's function takes to generate. The function's own can't be known."""

from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.errors import Refused
from samebits.runtime.decoder import LONGEST_PIECE
from samebits.runtime.decoding import SLOTS, cache_bytes, decoded_path, prefix_bytes
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec

_LIVE_ARRAYS = 4  # of the widest kind in a pass, and of the logits


def sampler_bytes(spec: Spec) -> int:
    """For a sample as long as each row of a batch. With a delay, each working copy has a model."""
    graph = spec.graph
    if not spec.fed:
        return 0
    try:
        tokens, *inner, logits = (graph.types[node] for node in decoded_path(graph))
    except Refused:  # The model can't generate.
        return 0
    rows, sequence = spec.train.batch, cache_bytes(graph, tokens.shape[1])
    kept = min(rows * sequence, prefix_bytes(copy_bytes(graph.parameters)))
    if PRECISIONS[graph.precision].linear is Format.INT8:
        kept += sum(info.real_size for info in graph.parameters if info.downcast)
    widest = max((each.size // tokens.size for each in inner if each.batch), default=0)
    kept += 4 * _LIVE_ARRAYS * widest * LONGEST_PIECE
    running = sequence + 4 * _LIVE_ARRAYS * logits.shape[-1]
    return min(rows, SLOTS) * running + (1 + spec.train.delay) * kept
