"""Cross-entropy over a last axis that may be split and padded."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.nn.builder import Builder
from samebits.nn.group import Array
from samebits.nn.nodes import Node, Type
from samebits.nn.ops.base import (
    Gradient,
    Lowered,
    Op,
    Site,
    require,
    require_dtype,
    require_inner_axis,
)
from samebits.nn.ops.products import check_ids
from samebits.nn.views import View


def _checked_targets(targets: Array, classes: int, out: Array) -> None:
    check_ids(targets, classes, "The targets of cross_entropy")
    out[...] = targets


class CrossEntropy(Op):
    """-log softmax(logits)[target], for each target."""

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        logits, _ = types
        return [logits.split if logits.split == len(logits.shape) - 1 else None, None]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        logits, targets = types
        require_dtype("Logits", "float32", logits)
        require_dtype("The targets of cross_entropy", "int32", targets)
        require(
            (logits.shape[:-1], logits.batch) == (targets.shape, targets.batch),
            f"Logits of shape {logits.shape} need targets of shape {logits.shape[:-1]} from the "
            f"batch, not {targets.shape}. Classes are on the last axis.",
        )
        require_inner_axis("A softmax over", logits, len(logits.shape) - 1)
        return Type(targets.shape, "float32", targets.batch)

    def lower(self, b: Builder, site: Site) -> Lowered:
        split, classes = site.types[0].split is not None, site.types[0].shape[-1]
        exps = b.copy(b.rows(site.inputs[0]))  # overwritten, so the copy stays if others read it
        targets = b.map(_checked_targets, b.packed(site.inputs[1]).reshape(-1), classes, dtype="i4")
        count, width = exps.shape
        first = b.member * width if split else 0
        stats = b.new((b.share if split else 1, count, 3))
        b.call(kernels.cross_entropy_leaves, stats.written, exps.written, targets, first, classes)
        if split:
            stats = b.gathered(site.label, stats, 0)

        def finish(weights: View) -> tuple[View, View]:
            losses, factors = b.new((count,)), b.new(stats.shape[:2])
            b.call(kernels.cross_entropy, losses.written, factors.written, stats, weights)
            return losses, b.own(factors, 0) if split else factors

        def backward(dy: View) -> list[Gradient]:
            weights = b.packed(dy).reshape(-1)
            out = b.new(exps.shape) if b.bf16 else exps
            factors = finish(weights)[1]
            b.call(
                kernels.cross_entropy_backward, out.result, exps, factors, targets, weights, first
            )
            return [out.reshape(*site.inputs[0].shape), None]

        losses, _ = finish(b.fixed(np.ones(count, np.float32)))
        return losses.reshape(*b.shape(site.type)), backward
