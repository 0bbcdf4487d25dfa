"""The sections "expert_linear" and "Balancing experts" of docs/canonical-order/operations.md."""

import numpy as np

from samebits.arithmetic.floats import F32, Array
from samebits.graph.ops.experts import Settings, by_choice
from samebits.reference.plain.primitives import matrix, product
from samebits.reference.plain.rule import Context, Gradient, Result, indices


def expert_linear(c: Context, x: Array, weight: Array, chosen: Array) -> Result:
    experts, summed, *_ = Settings(*c.node.ints)
    chosen = matrix(indices(c, chosen, experts))
    matrices, format = np.split(weight, experts), c.precision.linear
    routes = [np.flatnonzero(chosen == expert) for expert in range(experts)]
    tokens = [each // chosen.shape[1] for each in routes]
    x_rows = routes if by_choice(c.input_types) else tokens
    y_rows = tokens if summed else routes

    def forward() -> Array:
        y = np.zeros(c.shape, F32)
        for w, reads, writes in zip(matrices, x_rows, y_rows, strict=True):
            np.add.at(matrix(y), writes, product(matrix(x)[reads], w.T, format))
        return y

    def backward(dy: Array) -> list[Gradient]:
        dx, dweight = np.zeros(x.shape, F32), []
        for w, reads, writes in zip(matrices, x_rows, y_rows, strict=True):
            np.add.at(matrix(dx), reads, product(matrix(dy)[writes], w, format))
            dweight.append(product(matrix(dy)[writes].T, matrix(x)[reads], format))
        return [dx, np.concatenate(dweight), None]

    return forward(), backward


def count(c: Context, chosen: Array, mask: Array | None = None) -> Result:
    rows, classes = c.shape
    hits = indices(c, chosen, classes)[..., None] == np.arange(classes)
    hits = hits if mask is None else hits & mask[..., None, None]
    return hits.reshape(rows, -1, classes).sum(1).astype(F32), None


def add_gradient(c: Context, x: Array, target: Array, gradient: Array) -> Result:
    return x, lambda dy: [dy, gradient, None]
