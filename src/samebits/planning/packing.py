"""What a job's rows save. Passes skip the padding, and attention the pairs across documents."""

import math
from collections.abc import Sequence
from statistics import fmean

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.data import Dataset
from samebits.graph.graph import Graph
from samebits.graph.nodes import Node, padded_size
from samebits.graph.ops.attention import Settings, optional_inputs
from samebits.graph.padding import skippable
from samebits.graph.shortening import Extent, shortened
from samebits.spec import Spec

_SAMPLED_ROWS = 64


def as_computed(spec: Spec, data: Dataset, in_stages: bool = False) -> Spec:
    """Only for prices: `spec` with rows and a window that take as much work as those of `data`.

    Pipeline stages compute all padding.
    """
    graph = spec.graph
    padding = skippable(graph) if "mask" in data.fields and not in_stages else None
    if spec.fed or not (padding or "documents" in data.fields):
        return spec
    rows = np.unique(np.linspace(0, len(data) - 1, _SAMPLED_ROWS, dtype=np.int64))
    data.prefetch(rows)
    batch = data.read(rows)
    stops: Sequence[int | None] = [None] * len(rows)
    if padding and batch["mask"].shape == (len(rows), padding.length):
        stops = found = _stops(batch["mask"], graph.leaf_rows)
        stop = padded_size(math.ceil(fmean(found)), padding.unit)
        if stop < padding.length:
            graph = shortened(graph, padding, Extent(stop))
    if "documents" in batch:
        documents = [row.ravel()[:x] for row, x in zip(batch["documents"], stops, strict=True)]
        graph = _with_a_window(graph, documents)
    return replace(spec, graph=graph)


def _stops(masks: Array, leaf_rows: int) -> list[int]:
    """How much of each row is computed. A leaf's last target decides for all of its rows."""
    lengths = (masks.astype(bool) * np.arange(1, masks.shape[1] + 1)).max(axis=1, initial=1)
    return [int(lengths[at - at % leaf_rows :][:leaf_rows].max()) for at in range(len(lengths))]


def _with_a_window(graph: Graph, documents: list[Array]) -> Graph:
    """One that leaves as many pairs of tokens as these rows' documents do."""
    sizes = np.concatenate([np.unique(row, return_counts=True)[1] for row in documents])
    pairs = float(np.square(sizes).sum()) / len(documents)

    def packed(node: Node) -> Node:
        types = [graph.types[at] for at in node.inputs]
        if node.op != "attention" or optional_inputs(types, node.inputs)[1] is None:
            return node
        heads, causal, own = Settings(*node.ints)
        length = types[0].shape[1]
        window = math.ceil(length - math.sqrt(max(length**2 - pairs, 0)))
        return replace(node, ints=(heads, causal, min(window, own or window))) if causal else node

    return replace(graph, nodes=tuple(map(packed, graph.nodes)))
