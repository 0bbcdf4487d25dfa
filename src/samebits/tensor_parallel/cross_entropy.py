"""The vocabulary-parallel cross-entropy, over a last axis that may be split and padded.

The logits stay where they are. Ranks all-gather three numbers for each target and grain leaf.
"""

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder
from samebits.calls.site import Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.tensor_parallel.collectives import all_gather
from samebits.tensor_parallel.embedding import check_ids


def _copy_targets(targets: Array, classes: int, out: Array) -> None:
    check_ids(targets, classes, "The targets of cross_entropy")
    out[...] = targets


def checked_targets(b: Builder, site: Site) -> View:
    targets = b.packed(site.inputs[1]).reshape(-1)
    return b.map(_copy_targets, targets, site.types[0].shape[-1], dtype=np.int32)


def cross_entropy(b: Builder, site: Site) -> Lowered:
    shape = site.inputs[0].shape
    logits = b.rows(site.inputs[0])
    targets = checked_targets(b, site)
    losses = b.new(targets.shape)
    rows = SoftmaxRows(b, site, b.copy(logits), targets)  # the copy stays only if others read them
    rows.finish(losses, b.fixed(np.ones(targets.size, np.float32)))

    def backward(dy: View) -> list[Gradient]:
        # In place, unless the output layer takes a smaller format that it can be stored in.
        dlogits = rows.exps if b.precision.linear is Format.FP32 else b.new(logits.shape)
        rows.differentiate(dlogits, b.new(targets.shape), b.packed(dy).reshape(-1))
        return [dlogits.reshape(*shape), None]

    return losses.reshape(*shape[:-1]), backward


class SoftmaxRows:
    """The softmax of some rows of logits, which it overwrites with their exponentials."""

    def __init__(self, b: Builder, site: Site, logits: View, targets: View) -> None:
        self.b, self.exps, self.targets = b, logits, targets
        self.split = site.types[0].split is not None
        classes = site.types[0].shape[-1]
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

    def differentiate(self, dlogits: View, losses: View, weights: View) -> View:
        """Calls `finish`, and writes the logits' gradient too."""
        factors = self.finish(losses, weights)
        inputs = self.exps, factors, self.targets, weights, self.first
        self.b.call(kernels.cross_entropy_backward, dlogits.result, *inputs)
        return factors
