"""Attention with grouped queries and rotary positions."""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import Op, require, require_dtype


class Attention(Op):
    """Inputs: queries, keys and values as [batch, length, columns]; then rotary frequencies.

    Ints: query heads, and 1 if causal. Floats: the scale of the scores, and the dropout rate.
    """

    constants = (3,)

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        split = 2 if types[0].even_split == 2 else None
        return [split, split, split, None][: len(types)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        (q, k, v, *rotary), (heads, _), (scale, rate) = types, node.ints, node.floats
        require_dtype("The inputs of attention", "float32", *types)
        require(
            all(x.batch and len(x.shape) == 3 and not x.padded for x in (q, k, v))
            and q.shape[:2] == k.shape[:2]
            and k.shape == v.shape,
            "attention takes queries, keys and values of shape [batch, length, heads * head_dim], "
            f"all of one length, not {q.shape}, {k.shape} and {v.shape}.",
        )
        require(
            heads > 0 and q.shape[2] % heads == 0,
            f"{q.shape[2]} query columns are not {heads} equal heads.",
        )
        dim = q.shape[2] // heads
        require(
            k.shape[2] % dim == 0 and heads % (k.shape[2] // dim) == 0,
            f"{k.shape[2]} key columns must be whole heads of {dim}, in a number that divides "
            f"the {heads} query heads.",
        )
        require(len(rotary) <= 1, "attention takes one set of rotary frequencies at most.")
        require(scale > 0, f"The scale of attention must be above 0, not {scale}.")
        require(0 <= rate < 1, f"A dropout rate must be at least 0 and under 1, not {rate}.")
        require(
            all(dim % 2 == 0 and x.shape == (dim // 2,) for x in rotary),
            f"Rotary positions need an even head size and half as many frequencies. Heads have "
            f"{dim} columns, and the frequencies have shape {rotary and rotary[0].shape}.",
        )
        return Type(q.shape, "float32", q.batch, q.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return bool(node.ints[1])  # a causal one finds the earlier positions in its cache

    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        return (6 if node.ints[1] else 12) * result.size * result.shape[1]

    def must_divide(self, node: Node, result: Type) -> tuple[int, str] | None:
        return node.ints[0], "query heads"

    def ranks_differ(self, node: Node, types: Sequence[Type], tp_size: int) -> bool:
        """Some ranks' queries may use more key/value heads than others' do."""
        kv_heads = node.ints[0] * types[1].size // types[0].size
        return bool(kv_heads % tp_size and tp_size % kv_heads)

    def cached(self, node: Node, types: Sequence[Type]) -> int:
        return 2 * types[1].shape[-1]
