"""The vocabulary-parallel cross-entropy, over a last axis that may be split and padded.

The logits stay where they are. Ranks all-gather three numbers for each target and grain leaf.
"""

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.runtime.builder import Builder, Call
from samebits.runtime.site import Gradient, Lowered, Site
from samebits.runtime.views import View
from samebits.tensor_parallel.collectives import all_gather
from samebits.tensor_parallel.embedding import check_ids

# With fewer rows in a piece, packing the weight again for each one starts to cost time.
_PIECE_ROWS = 256
_PIECE_LOGITS = 1 << 21


def _checked_targets(targets: Array, classes: int, out: Array) -> None:
    check_ids(targets, classes, "The targets of cross_entropy")
    out[...] = targets


def cross_entropy(b: Builder, site: Site) -> Lowered:
    shape, classes = site.inputs[0].shape, site.types[0].shape[-1]
    logits, targets = b.rows(site.inputs[0]), b.packed(site.inputs[1]).reshape(-1)
    targets = b.map(_checked_targets, targets, classes, dtype=np.int32)
    losses, product = b.new(targets.shape), _product_of(b, logits)
    if site.gradient is not None and product is not None:
        dlogits = _in_pieces(b, site, product, targets, losses, site.gradient.reshape(-1))
        return losses.reshape(*shape[:-1]), lambda _: [dlogits.reshape(*shape), None]
    rows = _Rows(b, site, b.copy(logits), targets)  # the copy stays only if others read them
    rows.finish(losses, b.fixed(np.ones(targets.size, np.float32)))

    def backward(dy: View) -> list[Gradient]:
        dlogits = b.new(logits.shape) if b.bf16 else rows.exps
        rows.differentiate(dlogits, b.new(targets.shape), b.packed(dy).reshape(-1))
        return [dlogits.reshape(*shape), None]

    return losses.reshape(*shape[:-1]), backward


class _Rows:
    """The softmax of some rows of logits, which it overwrites with their exponentials."""

    def __init__(self, b: Builder, site: Site, logits: View, targets: View) -> None:
        self.b, self.exps, self.targets = b, logits, targets
        self.split, classes = site.types[0].split is not None, site.types[0].shape[-1]
        self.first = b.tp_rank * logits.shape[1] if self.split else 0
        stats = b.new((b.share if self.split else 1, targets.size, 3))
        outputs = stats.written, logits.written
        b.call(kernels.cross_entropy_leaves, *outputs, targets, self.first, classes)
        self.stats = all_gather(b, site.label, stats, 0) if self.split else stats

    def finish(self, losses: View, weights: View) -> View:
        """Writes the weighted losses. Returns what turns the exponentials into their gradient."""
        factors = self.b.new(self.stats.shape[:2])
        self.b.call(kernels.cross_entropy, losses.written, factors.written, self.stats, weights)
        return self.b.own(factors, 0) if self.split else factors

    def differentiate(self, dlogits: View, losses: View, weights: View) -> None:
        inputs = self.exps, self.finish(losses, weights), self.targets, weights, self.first
        self.b.call(kernels.cross_entropy_backward, dlogits.result, *inputs)


def _product_of(b: Builder, logits: View) -> Call | None:
    """The call of the linear layer that made the logits, if one did."""
    for call in reversed(b.calls):
        if call.function is kernels.matmul and call.args[0].buffer is logits.buffer:
            plain = isinstance(call.args[1], View) and call.args[0].shape == logits.shape
            return call if plain and logits.whole else None
    return None


def _in_pieces(
    b: Builder, site: Site, product: Call, targets: View, losses: View, mask: View
) -> View:
    """The output layer, the masked losses and the logits' gradient, a piece of rows at a time.

    This takes the place of `product`. In bf16, only one piece's float32 logits exist at once.
    """
    logits, x, weight = product.args
    count, width = logits.shape
    dlogits, size = b.new(logits.shape), max(_PIECE_ROWS, _PIECE_LOGITS // width)
    for start in range(0, count, size):
        rows = 0, start, min(start + size, count)
        piece = b.new((rows[2] - start, width)) if b.bf16 else dlogits.cut(*rows)
        b.call(kernels.matmul, piece.written, x.cut(*rows).operand, weight, **product.options)
        softmax = _Rows(b, site, piece, targets.cut(*rows))
        softmax.differentiate(dlogits.cut(*rows), losses.cut(*rows), mask.cut(*rows))
    return dlogits
