"""The plain interpreter's answer to `harness.run`."""

import numpy as np

from samebits.arithmetic import tree
from samebits.arithmetic.tree import Span
from samebits.reference.plain.interpreter import Interpreter
from tests.nn import harness


def run(graph, weights, batch):
    interpreter, leaves = Interpreter(graph, weights, seed=7), {}
    for at in range(graph.leaves):
        first = at * graph.leaf_rows
        rows = {name: x[first : first + graph.leaf_rows] for name, x in batch.items()}
        uses = {}
        loss, count = interpreter.gradients(rows, 1, first, uses.__setitem__)
        leaves[Span(at, at + 1)] = [loss, count, *uses.values()]
    root = Span(0, graph.leaves)
    loss, count, *uses = tree.fold(root, leaves, lambda a, b: list(map(np.add, a, b)))
    gradients = {}
    for use, gradient in zip(graph.uses, uses, strict=True):
        gradients[use.parameter] = gradients.get(use.parameter, 0) + gradient
    return harness.Result(loss, count, gradients)
