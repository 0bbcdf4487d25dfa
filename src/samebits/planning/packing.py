"""What packed documents save. Attention skips the pairs of tokens in different documents."""

import math

import numpy as np
from msgspec.structs import replace

from samebits.data import Dataset
from samebits.graph.nodes import Node
from samebits.graph.ops.attention import Settings, optional_inputs
from samebits.spec import Spec

_SAMPLED_ROWS = 64


def as_packed(spec: Spec, data: Dataset) -> Spec:
    """Only for prices: `spec` with a window that leaves as many pairs as the documents do."""
    if "documents" not in data.fields or spec.fed:
        return spec
    rows = np.unique(np.linspace(0, len(data) - 1, _SAMPLED_ROWS, dtype=np.int64))
    documents = data.read(rows)["documents"].reshape(len(rows), -1)
    sizes = np.concatenate([np.unique(row, return_counts=True)[1] for row in documents])
    share = float(np.square(sizes / documents.shape[1]).sum()) / len(rows)  # of all pairs
    graph = spec.graph

    def packed(node: Node) -> Node:
        types = [graph.types[at] for at in node.inputs]
        if node.op != "attention" or optional_inputs(types, node.inputs)[1] is None:
            return node
        heads, causal, own = Settings(*node.ints)
        window = math.ceil(types[0].shape[1] * (1 - math.sqrt(max(1 - share, 0))))
        return replace(node, ints=(heads, causal, min(window, own or window))) if causal else node

    return replace(spec, graph=replace(graph, nodes=tuple(map(packed, graph.nodes))))
