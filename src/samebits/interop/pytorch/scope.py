"""What the rules of a translation share: the values so far, and the model's inputs."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

from samebits import nn
from samebits.errors import Refused
from samebits.graph.ops.base import require
from samebits.interop.pytorch import values
from samebits.interop.pytorch.calls import MIXES_ROWS, Call
from samebits.interop.pytorch.losses import BatchTotal
from samebits.interop.pytorch.values import Value


class Scope:
    def __init__(
        self,
        batch: Mapping[str, nn.Tensor],
        parameters: Mapping[str, nn.Parameter],
        splits: Mapping[str, str],
        balancing_loss: float,
        bias_rate: float,
    ) -> None:
        self.balancing_loss = balancing_loss
        self.bias_rate = bias_rate
        self.batch, self.parameters, self.splits = batch, parameters, splits
        self.made: dict[Call, Value | BatchTotal] = {}
        self.tokens: nn.Tensor | None = None  # what the first embedding looked up
        # A transformers model is captured on one document, and its layers get these from us.
        self.documents: nn.Tensor | None = None

    def __getitem__(self, call: Call) -> Value:
        if call.op == "constant":
            return values.constant(call)
        value = self.made.get(call)
        if not isinstance(value, Value):
            raise Refused(MIXES_ROWS)
        return value

    def with_rows(self, x: nn.Tensor) -> nn.Tensor:
        """A tensor whose rows were all alike, with the batch's rows."""
        if x.type.batch:
            return x
        field = self.tokens if self.tokens is not None else self.batch[min(self.batch)]
        first = field.reshape(field.shape[0], -1)[:, :1]
        return x.expand_as(first.reshape(-1, *[1] * (x.ndim - 1)))

    def together(self, tensors: Sequence[nn.Tensor]) -> list[nn.Tensor]:
        some = any(x.type.batch for x in tensors)
        return [self.with_rows(x) if some else x for x in tensors]

    def by_position(self, x: nn.Tensor, others: Sequence[nn.Tensor]) -> nn.Tensor:
        """A table with a row for each position is looked up, so that the model can generate."""
        if self.tokens is None or x.type.batch or x.type.learns or x.ndim < 3:
            return x
        length = self.tokens.shape[1]
        beside = any(each.type.batch and each.shape[1] == length for each in others)
        if x.shape[1] != length or length in x.shape[2:-1] or not beside:
            return x
        index = nn.positions(self.tokens, self.documents)
        index = index.reshape(*self.tokens.shape, *[1] * (x.ndim - 2))
        return nn.take_along_dim(x, index, 1)

    def each(self, call: Call, rule: Callable[[Call], Any]) -> tuple[nn.Tensor, list[int], int]:
        """Applies a rule to broadcast arguments. Gives the result, its order and its `outer`."""
        keys = [key for key, value in call.args.items() if isinstance(value, Call)]
        operands, order, outer = values.common(call, [self[call[key]] for key in keys])
        tensors = [each.laid(order) for each in operands]
        tensors = [self.by_position(x, tensors) for x in tensors]
        result = rule(replace(call, args=call.args | dict(zip(keys, tensors, strict=True))))
        return result, order, outer

    def scalar(self, value: Any) -> Any:
        """An operand of a total: another total, a number, or a tensor of one element."""
        if not isinstance(value, Call):
            return value
        require(math.prod(value.shape) == 1, MIXES_ROWS)
        if value.op == "constant":
            return value["value"].item()
        made = self.made[value]
        return made.tensor if isinstance(made, Value) else made
