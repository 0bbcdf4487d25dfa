"""Tokens' log-probabilities from whole rows of logits, in the order of training's cross-entropy."""

import numpy as np
from numpy.typing import ArrayLike

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph
from samebits.runtime.decoding import logits_node


def softmax_leaves(graph: Graph) -> int:
    """Into how many leaves training's softmax cuts the vocabulary of the graph's output."""
    logits = logits_node(graph)
    trained = (node.inputs[0] for node in graph.nodes if node.op == "cross_entropy")
    same = [index for index in trained if _source(graph, index) == _source(graph, logits)]
    if same:
        logits = min(same, key=lambda index: index != graph.output)
    return 1 if graph.types[logits].split is None else graph.grain


def _source(graph: Graph, index: int) -> int:
    while graph.nodes[index].op in ("reshape", "slice", "gather", "split"):
        index = graph.nodes[index].inputs[0]
    return index


def log_probs(logits: Array, tokens: ArrayLike, leaves: int) -> Array:
    """Minus the cross-entropy of each row of `logits` against its token. It may overwrite them."""
    rows, vocab = logits.shape
    if vocab % leaves:
        logits = np.pad(logits, ((0, 0), (0, -vocab % leaves)))
    stats = np.empty((leaves, rows, 3), np.float32)
    kernels.cross_entropy_leaves(stats, logits, np.asarray(tokens, np.int32), 0, vocab)
    losses = np.empty(rows, np.float32)
    factors = np.empty((leaves, rows), np.float32)
    kernels.cross_entropy(losses, factors, stats, np.ones(rows, np.float32))
    return 0 - losses
