"""Operations that carry a state of a fixed size along a row, and empty it at each document."""

from collections.abc import Sequence

from samebits.graph.nodes import Node, Type
from samebits.graph.ops.base import Op, require, require_dtype


class Recurrence(Op):
    """An operation that carries a state from token to token.

    Its float32 inputs may be followed by the documents, as attention takes them.
    """

    operands: int  # how many inputs come before the documents

    def decoded(self, node: Node, types: Sequence[Type]) -> tuple[int, ...]:
        return node.inputs[: self.operands]

    def is_local(self, node: Node, types: Sequence[Type], result: Type) -> bool:
        return True  # decoding keeps each sequence's state

    def _require_documents(self, node: Node, types: Sequence[Type]) -> None:
        first, documents = types[0], types[self.operands :]
        require(len(documents) < 2, f"{node.op} takes one set of documents at most.")
        for each in documents:
            require(
                (each.dtype, each.batch, each.shape) == ("int32", first.batch, first.shape[:2]),
                f"The documents of {node.op} must be integers from the batch, of the shape "
                f"[batch, length], here {first.shape[:2]}, not {each.dtype} of shape {each.shape}.",
            )


class CausalConv(Recurrence):
    """Inputs: [batch, length, channels], and a weight of [channels, taps]. TP splits channels."""

    operands = 2

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        x, weight, *documents = types
        splits = x.even_split == 2 or weight.even_split == 0
        return [2 if splits else None, 0 if splits else None, *(None for _ in documents)]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        x, weight = types[: self.operands]
        require_dtype("The inputs of causal_conv", "float32", x, weight)
        require(not x.padded and not weight.padded, "causal_conv takes no padded input.")
        require(
            x.batch and len(x.shape) == 3,
            f"causal_conv takes a tensor of shape [batch, length, channels], not {x.shape}.",
        )
        require(
            not weight.batch and len(weight.shape) == 2 and weight.shape[0] == x.shape[2],
            f"The weight of causal_conv must have the shape [channels, taps] with {x.shape[2]} "
            f"channels, not {weight.shape}, and must not come from the batch.",
        )
        self._require_documents(node, types)
        return Type(x.shape, "float32", x.batch, x.split)

    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        return 6 * result.size * types[1].shape[1]

    def carried(self, node: Node, types: Sequence[Type]) -> int:
        return types[1].size


class DeltaRule(Recurrence):
    """Inputs: queries, keys, values, log-decays and betas, each as [batch, length, columns].

    The last two have a column for each value head. Ints: the key heads, by which TP splits it.
    """

    operands = 5

    def place(self, node: Node, types: Sequence[Type]) -> Sequence[int | None]:
        split = 2 if any(x.even_split == 2 for x in types[: self.operands]) else None
        return [split if at < self.operands else None for at in range(len(types))]

    def infer(self, node: Node, types: Sequence[Type]) -> Type:
        q, k, v, log_decay, beta = operands = types[: self.operands]
        (key_heads,) = node.ints
        require_dtype("The inputs of the delta rule", "float32", *operands)
        require(
            all(x.batch and len(x.shape) == 3 and not x.padded for x in operands)
            and all(x.shape[:2] == q.shape[:2] for x in operands)
            and (q.shape, log_decay.shape) == (k.shape, beta.shape),
            "The delta rule takes queries and keys of shape [batch, length, key_heads * key_dim], "
            "values of [batch, length, heads * value_dim], and log-decays and betas of "
            f"[batch, length, heads], not {', '.join(str(x.shape) for x in operands)}.",
        )
        heads = beta.shape[2]
        require(v.shape[2] % heads == 0, f"{v.shape[2]} value columns are not {heads} equal heads.")
        require(
            key_heads > 0 and k.shape[2] % key_heads == 0 and heads % key_heads == 0,
            f"The delta rule's {key_heads} key heads must divide its {k.shape[2]} key columns and "
            f"its {heads} value heads.",
        )
        self._require_documents(node, types)
        return Type(v.shape, "float32", v.batch, v.split)

    def flops(self, node: Node, types: Sequence[Type], result: Type) -> int:
        """Each token takes four passes over the state, with four operations on each element."""
        return 32 * result.size * (types[1].shape[2] // node.ints[0])

    def must_divide(self, node: Node, result: Type) -> tuple[int, str] | None:
        return node.ints[0], "key heads"

    def carried(self, node: Node, types: Sequence[Type]) -> int:
        return types[1].shape[2] // node.ints[0] * types[2].shape[2]
