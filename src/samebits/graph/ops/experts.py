"""The linear layer of routed experts, in which each token goes through the matrices it chose."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import Op, require, require_dtype, require_inner_axis


class Settings(NamedTuple):
    """An `expert_linear` node's ints."""

    experts: int
    summed: int  # 1 if a token's results are added up
    parts: int  # the layers that are fused in each expert's rows, which Muon takes one by one
    interleaved: int = 1  # the same, for layers whose rows take turns. A 1 is not stored.


def by_choice(types: Sequence[Type]) -> bool:
    """Whether the input has a row for each of a token's choices, and not one for the token."""
    return len(types[0].shape) > len(types[2].shape)


class ExpertLinear(Op):
    """Inputs: `x`, the weight as [experts * outputs, inputs], and the choices as [..., choices].

    `x` is [..., inputs] or [..., choices, inputs]. The result is [..., choices, outputs], or
    [..., outputs] if it is summed. Only the weight is split: each rank has whole experts.
    """

    weight = 1

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        return [None, types[1].split, None]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (x, weight, chosen), (experts, summed, parts, interleaved) = types, Settings(*node.ints)
        parts *= max(interleaved, 0)
        require_dtype("The input of experts", "float32", x)
        require_dtype("The chosen experts", "int32", chosen)
        require(
            weight.parameter and len(weight.shape) == 2 and weight.even_split == 0,
            "The weight of experts must be an nn.Parameter of shape [experts * outputs, inputs], "
            "with split=True and no padding.",
        )
        rows, inputs = weight.shape
        require(
            min(experts, parts) > 0 and rows % (experts * parts) == 0,
            f"The {rows} rows of {weight.parameter} are not {experts} equal experts"
            + (f" of {parts} equal parts." if parts != 1 else "."),
        )
        require_inner_axis("Choosing experts along", chosen, len(chosen.shape) - 1)
        by_token, each = (*chosen.shape[:-1], inputs), (*chosen.shape, inputs)
        require(
            x.shape in (by_token, each) and x.batch == chosen.batch,
            f"With choices of shape {chosen.shape}, the experts of {weight.parameter} take a "
            f"tensor of shape {by_token} or {each}, not {x.shape}. Both must come from the batch.",
        )
        tokens = chosen.shape[:-1] if summed else chosen.shape
        return Type((*tokens, rows // experts), "float32", x.batch)

    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        return 6 * types[2].size * math.prod(types[1].shape) // Settings(*node.ints).experts

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return len(types[2].shape) > 2
