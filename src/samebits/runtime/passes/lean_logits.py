"""Differentiates a large output layer without ever holding its logits' whole gradient.

The layer's input gradient is a sum over the vocabulary, so each chunk of tokens gives its own rows
at once. The weight's gradient is one chain through all tokens, so chunks can't be added up.
Backward computes the logits again instead, for a part of the vocabulary at a time. That is a
third more work for the layer, unless it is frozen. See journal/selective-recomputation.md.
"""

from collections.abc import Mapping

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder, Call, call
from samebits.calls.row_blocks import in_row_blocks
from samebits.calls.site import DenseGradient, Gradient
from samebits.calls.views import View
from samebits.graph.graph import Graph
from samebits.tensor_parallel.cross_entropy import SoftmaxRows
from samebits.tensor_parallel.linear import joint_product

# Fewer take too little memory to be worth the work. The rows' length has no say, so that a shorter
# pass always fits in a longer one's memory.
_LEAST_CLASSES = 1 << 16
_BLOCK_CLASSES = 512
# The softmax's kernel subtracts each row's largest logit. A block gets that of its whole leaf of
# the grain from so many columns before its own, which fill a cache line.
_MARGIN = 16


def large_output_layers(graph: Graph) -> list[int]:
    """The nodes that suit this: split, with no bias, and the only readers of their inputs."""
    found = []
    for index in (node.inputs[0] for node in graph.nodes if node.op == "cross_entropy"):
        while graph.nodes[index].op == "reshape":
            index = graph.nodes[index].inputs[0]
        node = graph.nodes[index]
        if (
            (node.op, len(node.inputs)) == ("linear", 2)
            and graph.types[index].split is not None
            and graph.types[index].shape[-1] >= _LEAST_CLASSES
            and (index in graph.output_layers or graph.layer_format(index) is not Format.INT8)
            and sum(other.inputs.count(node.inputs[0]) for other in graph.nodes) == 1
        ):
            found.append(index)
    return found


def layer_of(
    graph: Graph, logits: View, values: Mapping[int, View], recompute: float
) -> int | None:
    """The large output layer that made these `logits`, if memory is short enough for its cost.

    A frozen one takes about a tenth more time, and a trained one a third.
    """
    for index in large_output_layers(graph):
        is_trained = graph.types[graph.nodes[index].inputs[1]].learns
        pays = recompute >= 1 if is_trained else recompute > 0
        if pays and index in values and values[index].buffer is logits.buffer:
            return index
    return None


class LeanOutputLayer:
    """For the layer whose call is `product`. `weights` are those of the `targets`' losses."""

    def __init__(
        self, b: Builder, label: str, product: Call, classes: int, targets: View, weights: View
    ) -> None:
        self._b, self._label, self._format = b, label, product.options["operands"]
        self._classes, self._targets, self._weights = classes, targets, weights
        self._x, self._matrix = product.args[1], product.args[2].T
        self._dx = b.new(self._x.shape)
        self._tops, self._factors = (b.new((b.share, targets.size)) for _ in range(2))

    def take(self, start: int, dlogits: View, softmax: SoftmaxRows, factors: View) -> None:
        """Keeps what backward needs of a chunk of tokens, from token `start` on."""
        b, stop = self._b, start + dlogits.shape[0]
        b.call(np.copyto, self._tops.cut(1, start, stop).written, b.own(softmax.stats, 0).at(2, 0))
        b.call(np.copyto, self._factors.cut(1, start, stop).written, factors)
        exact_peaks = self._format is Format.INT8
        dx = joint_product(b, self._label, [(dlogits, self._matrix)], self._format, exact_peaks)
        with b.in_common():
            b.rowwise(np.copyto, self._dx.cut(0, start, stop).written, dx)

    def gradients(self, dy: View) -> list[Gradient]:
        """The layer's backward pass. It reads only the shape of `dy`, which has no values."""
        b, tokens = self._b, self._targets.size
        width = self._matrix.shape[0] // b.share
        size = min(width, _BLOCK_CLASSES)
        exps, dlogits = b.new((tokens, _MARGIN + size)), b.new((tokens, size), self._format.dtype)
        stats = b.new((1, tokens, 3))
        blocks = []
        for leaf in range(b.share):
            for start in range(0, width, size):
                count = min(size, width - start)
                scratch = exps.cut(1, 0, _MARGIN + count), dlogits.cut(1, 0, count), stats
                blocks.append(self._block(leaf, leaf * width + start, *scratch))
        return [self._dx.reshape(*dy.shape[:-1], -1), DenseGradient(call(in_row_blocks, blocks))]

    def _block(self, leaf: int, start: int, exps: View, dlogits: View, stats: View) -> list[Call]:
        """The calls for the weight's gradient from this rank's row `start` on.

        No view is marked as written, since only the call that makes them all uses this scratch.
        """
        b, format, count = self._b, self._format, dlogits.shape[1]
        x, matrix = self._x.operand(format), self._matrix.cut(0, start, start + count)
        first = b.tp_rank * self._matrix.shape[0] + start
        own, factors = exps.cut(1, _MARGIN, _MARGIN + count), self._factors.cut(0, leaf, leaf + 1)
        targets, weights = self._targets, self._weights
        return [
            call(np.copyto, exps.cut(1, 0, _MARGIN), self._tops.at(0, leaf).insert(1)),
            call(kernels.matmul, own, x, matrix.T.operand(format), operands=format),
            call(
                kernels.cross_entropy_leaves, stats, exps, targets, first - _MARGIN, self._classes
            ),
            call(kernels.cross_entropy_backward, dlogits, own, factors, targets, weights, first),
            call(kernels.matmul, dlogits.T.operand(format), x, leaves=b.leaves, operands=format),
        ]
