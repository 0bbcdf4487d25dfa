"""The largest rate times curvature at which momentum settles in a quadratic bowl.

The curvature is that after AdamW's division by `sqrt(v)`, which is taken as constant. Polynomials
are in the delay operator, with the constant first.
"""

import numpy as np
from numpy.polynomial import polynomial


def edge(beta, read):
    """`read` has the factors of the latest weights in those that a step's passes read."""
    for sharpness in np.geomspace(0.01, 1000, 2000):
        feedback = sharpness * (1 - beta) * np.array([0, *read])
        loop = polynomial.polyadd(polynomial.polymul([1, -1], [1, -beta]), feedback)
        if np.abs(np.roots(loop)).max() > 1:
            return sharpness
    return np.inf


READS = {
    "no delay": [1],
    "stale weights": [0, 1],
    "the forecast": [0, 2, -1],
    "half as far again": [0, 2.5, -1.5],
    "twice as far": [0, 3, -2],
    "a parabola": [0, 3, -3, 1],
}
for name, read in READS.items():
    print(name, *(f"{beta}: {edge(beta, read):.2f}" for beta in (0, 0.5, 0.8, 0.9, 0.95)), sep="\t")
