"""The matrices that Muon orthogonalizes: a layer's whole weight, or each expert's part of one."""

from typing import NamedTuple

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.graph.graph import Graph
from samebits.graph.nodes import ParameterInfo, Shape


class Matrix(NamedTuple):
    """The rows of a parameter from `start` on. They may be of several `interleaved` layers."""

    parameter: str
    start: int
    shape: Shape
    interleaved: int = 1

    def layers(self, values: Array) -> list[Array]:
        """Views of its `values`, each of which is orthogonalized alone."""
        return [values[first :: self.interleaved] for first in range(self.interleaved)]

    @property
    def rows(self) -> slice:
        return slice(self.start, self.start + self.shape[0])

    @property
    def name(self) -> str:
        return f"{self.parameter}[{self.start}:]"


def count(graph: Graph, info: ParameterInfo) -> int:
    settings = graph.expert_weights.get(info.name)
    return settings.experts * settings.parts if settings else 1


def _interleaved(graph: Graph, info: ParameterInfo) -> int:
    settings = graph.expert_weights.get(info.name)
    return settings.interleaved if settings else 1


def longer_side(graph: Graph, info: ParameterInfo) -> int:
    """The longer side of each of a parameter's matrices, without padding."""
    return max(info.rows // count(graph, info) // _interleaved(graph, info), info.shape[1])


def matrices_of(graph: Graph, info: ParameterInfo) -> list[Matrix]:
    rows, columns = info.shape
    each = rows // count(graph, info)
    layers = _interleaved(graph, info)
    return [Matrix(info.name, start, (each, columns), layers) for start in range(0, rows, each)]


def layers_in(graph: Graph, info: ParameterInfo, values: Array) -> list[Array]:
    """Views of all that is orthogonalized alone, in the `values` of any whole matrices."""
    first = matrices_of(graph, info)[0]
    each = np.split(values, len(values) // first.shape[0])
    return [layer for matrix in each for layer in first.layers(matrix)]
