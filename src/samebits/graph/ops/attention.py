"""Attention with grouped queries, rotary positions, documents, padding and windows."""

from collections.abc import Sequence
from typing import NamedTuple, TypeVar

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import Op, require, require_dtype

Value = TypeVar("Value")
LEAST_PENALTY = 1e4  # A score that is lowered by less may well get some weight.


class Settings(NamedTuple):
    """An attention node's ints. A `window` of 0 is none, and is not stored."""

    heads: int
    causal: int
    window: int = 0


def learning_inputs(types: Sequence[Type]) -> int:
    """How many inputs come before the `optional_inputs`: 3, or with sinks 4."""
    return 4 if types[3:] and len(types[3].shape) == 3 and types[3].dtype == "float32" else 3


def optional_inputs(
    types: Sequence[Type], inputs: Sequence[Value]
) -> tuple[Value | None, Value | None, Value | None]:
    """The rotary frequencies, the documents and the mask, which their dtypes tell apart."""
    given = {types[at].dtype: inputs[at] for at in range(learning_inputs(types), len(types))}
    return given.get("float32"), given.get("int32"), given.get("bool")


class Attention(Op):
    """Inputs: queries, keys and values as [batch, length, columns]; any sinks, which are
    unscaled scores of [batch, length, heads]; then `optional_inputs`.

    Ints: `Settings`. Floats: the scale of the scores, the dropout rate, and for a finite mask
    its penalty: see graph/finite_masks.py.
    """

    def constants(self, types: Sequence[Type]) -> Sequence[int]:
        optional = range(learning_inputs(types), len(types))
        return [at for at in optional if types[at].dtype == "float32"]

    def decoded(self, node: Node, types: Sequence[Type]) -> tuple[int, ...]:
        read = (*range(learning_inputs(types)), *self.constants(types))
        return tuple(node.inputs[at] for at in read)

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        split = 2 if types[0].even_split == 2 else None
        return [split if at < learning_inputs(types) else None for at in range(len(types))]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        q, k, v, *sinks = types[: learning_inputs(types)]
        rest = types[learning_inputs(types) :]
        scale, rate, *penalty = node.floats
        heads, _, window = Settings(*node.ints)
        rotary = [x for x in rest if x.dtype == "float32"]
        require_dtype("The inputs of attention", "float32", q, k, v)
        require(
            all(x.batch and len(x.shape) == 3 and not x.padded for x in (q, k, v))
            and q.shape[:2] == k.shape[:2] == v.shape[:2],
            "attention takes queries, keys and values of shape [batch, length, heads * head_dim], "
            f"all of one length, not {q.shape}, {k.shape} and {v.shape}.",
        )
        require(
            heads > 0 and q.shape[2] % heads == 0,
            f"{q.shape[2]} query columns are not {heads} equal heads.",
        )
        require(
            all(x.batch and x.shape == (*q.shape[:2], heads) and not x.padded for x in sinks),
            f"attention needs a sink for each query and head, not {sinks and sinks[0].shape}.",
        )
        dim = q.shape[2] // heads
        require(
            k.shape[2] % dim == 0 and heads % (k.shape[2] // dim) == 0,
            f"{k.shape[2]} key columns must be whole heads of {dim}, in a number that divides "
            f"the {heads} query heads.",
        )
        kv_heads = k.shape[2] // dim
        require(
            v.shape[2] % kv_heads == 0,
            f"{v.shape[2]} value columns are not {kv_heads} equal heads, one for each key head.",
        )
        require(
            len({x.dtype for x in rest}) == len(rest),
            "attention takes one set of rotary frequencies, of documents and of masks at most.",
        )
        for name, x in zip(("documents", "mask"), optional_inputs(types, types)[1:], strict=True):
            require(
                x is None or (x.batch == q.batch and x.shape == q.shape[:2]),
                f"The {name} of attention must come from the batch and have the shape "
                f"[batch, length], here {q.shape[:2]}, not {x and x.shape}.",
            )
        require(window >= 0, f"The window of attention can't be {window}.")
        require(scale > 0, f"The scale of attention must be above 0, not {scale}.")
        require(
            len(penalty) < 2 and all(x >= LEAST_PENALTY for x in penalty),
            f"A mask's penalty must be at least {LEAST_PENALTY:g}, not {penalty and penalty[0]}.",
        )
        require(0 <= rate < 1, f"A dropout rate must be at least 0 and under 1, not {rate}.")
        require(
            all(dim % 2 == 0 and x.shape == (dim // 2,) for x in rotary),
            f"Rotary positions need an even head size and half as many frequencies. Heads have "
            f"{dim} columns, and the frequencies have shape {rotary and rotary[0].shape}.",
        )
        return Type((*q.shape[:2], v.shape[2] // kv_heads * heads), "float32", q.batch, q.split)

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return bool(node.ints[1])  # a causal one finds the earlier positions in its cache

    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        """Documents and padding are not known yet, so what they save is not counted."""
        (_, causal, window), length = Settings(*node.ints), result.shape[1]
        unseen = max(length - window, 0) ** 2 // length if window else 0
        return (3 if causal else 6) * (types[0].size + result.size) * (length - unseen)

    def must_divide(self, node: Node, result: Type) -> tuple[int, str] | None:
        return node.ints[0], "query heads"

    def ranks_differ(self, node: Node, types: Sequence[Type], tp_size: int) -> bool:
        """Some ranks' queries may use more key/value heads than others' do."""
        kv_heads = node.ints[0] * types[1].size // types[0].size
        return bool(kv_heads % tp_size and tp_size % kv_heads)

    def cached(self, node: Node, types: Sequence[Type]) -> int:
        lengths = 8 * node.ints[0] if node.floats[2:] else 0  # the room of two float64s a head
        return types[1].shape[-1] + types[2].shape[-1] + lengths
