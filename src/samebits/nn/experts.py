"""Routed experts: a router that chooses some for each token, and the experts themselves."""

import math
from collections.abc import Callable
from typing import NamedTuple

from samebits.graph.nodes import Init
from samebits.graph.ops.base import require
from samebits.nn import tape
from samebits.nn.balancing import Options, to_be_balanced
from samebits.nn.functional import swiglu
from samebits.nn.indexing import take_along_dim, topk
from samebits.nn.modules import Linear, Module
from samebits.nn.parameter import Parameter, uniform
from samebits.nn.tensor import Operand, Tensor, as_tensor, record, where

_LEAST_TOTAL = 2.0**-24  # of the chosen probabilities, for a router to divide by it


def expert_linear(
    x: Operand,
    weight: Tensor,
    chosen: Operand,
    experts: int,
    *,
    summed: bool = False,
    parts: int = 1,
    interleaved: int = 1,
) -> Tensor:
    """A linear layer in which each token goes through the experts that it has `chosen`.

    `weight` is split, and holds each expert's [outputs, inputs] in turn. `chosen` is integers of
    shape [..., choices], and `x` is [..., inputs], or [..., choices, inputs]. The result is
    [..., choices, outputs], or if `summed`, [..., outputs]. Where each expert's rows fuse several
    layers, such as a gate and an up projection, `parts` tells Muon how many. If their rows take
    turns, `interleaved` does.
    """
    ints = (experts, summed, parts) + ((interleaved,) if interleaved != 1 else ())
    return record("expert_linear", as_tensor(x).float(), weight, chosen, ints=ints)


class Routing(NamedTuple):
    """What a router decides for each token."""

    chosen: Tensor  # [..., choices]: the experts, best first
    weights: Tensor  # [..., choices]: what each one's result is multiplied by
    probabilities: Tensor  # [..., experts]


class Router(Module):
    """Chooses each token's `choices` most probable experts. A tie goes to the lower number.

    The weights are their probabilities, which with `normalize` are scaled to add up to 1.

    `balancing_loss` is the coefficient of a term that evens out each row's loads. With a
    `bias_rate`, a bias that only the choice sees moves by that much in each step, towards the
    experts that the whole batch gave too few tokens.
    """

    def __init__(
        self,
        dim: int,
        experts: int,
        choices: int,
        *,
        normalize: bool = True,
        balancing_loss: float = 0.0,
        bias_rate: float = 0.0,
        init: Init | float | None = None,
    ) -> None:
        require(0 < choices <= experts, f"A token can't choose {choices} of {experts} experts.")
        require(
            min(balancing_loss, bias_rate) >= 0,
            f"balancing_loss and bias_rate can't be negative: {balancing_loss}, {bias_rate}.",
        )
        self.scores = Linear(dim, experts, bias=False, init=init)
        self.bias = Parameter((1, experts)) if bias_rate else None
        self.balancing_loss, self.bias_rate = balancing_loss, bias_rate
        self.choices, self.normalize = choices, normalize

    def forward(self, x: Tensor, counted: Tensor | None = None) -> Routing:
        """Only the `counted` tokens are a load. By default, they are those that the loss reads."""
        scores = self.scores(x)
        probabilities = scores.softmax(-1)
        biased = probabilities if self.bias is None else probabilities + self.bias.detach()[0]
        chosen = topk(biased, self.choices)[1]
        weights = take_along_dim(probabilities, chosen, -1)
        if self.normalize:
            weights = self._normalized(weights, scores, chosen)
        learning = (each.type.learns for each in (probabilities, self.bias) if each is not None)
        if x.type.batch and any(learning):  # A teacher's router stays out of the log.
            options = Options(self.balancing_loss, self.bias, self.bias_rate)
            weights = to_be_balanced(weights, chosen, probabilities, counted, options)
        return Routing(chosen, weights, probabilities)

    def _normalized(self, weights: Tensor, scores: Tensor, chosen: Tensor) -> Tensor:
        total = weights.sum(-1, keepdim=True)
        if self.bias is None or tape.current().rules == 1:
            return weights / total
        # A bias can choose experts whose probabilities are all too small for a float32.
        among_the_chosen = take_along_dim(scores, chosen, -1).softmax(-1)
        return where(total < _LEAST_TOTAL, among_the_chosen, weights / total.clamp(_LEAST_TOTAL))


class Experts(Module):
    """`count` gated MLPs of width `hidden`. A token's result is a weighted sum of some of them.

    `gate_up` has each expert's gate and then its up projection, and `down` its last layer.
    """

    def __init__(
        self,
        dim: int,
        hidden: int,
        count: int,
        *,
        gating: Callable[[Tensor, Tensor], Tensor] = swiglu,
        init: Init | float | None = None,
    ) -> None:
        require(
            min(dim, hidden, count) > 0,
            f"Experts needs a dim, hidden and count above 0, not {dim}, {hidden} and {count}.",
        )
        first, last = (uniform(1 / math.sqrt(n)) if init is None else init for n in (dim, hidden))
        self.gate_up = Parameter((count * 2 * hidden, dim), first, split=True)
        self.down = Parameter((count * dim, hidden), last, split=True)
        self.count, self.gating = count, gating

    def forward(self, x: Tensor, chosen: Tensor, weights: Tensor) -> Tensor:
        """`x` is [..., dim]. `chosen` and `weights` are [..., choices], as a `Router` gives."""
        require(
            weights.shape == chosen.shape,
            f"Choices of shape {chosen.shape} need weights of that shape, not {weights.shape}.",
        )
        gate, up = expert_linear(x, self.gate_up, chosen, self.count, parts=2).chunk(2, -1)
        # Weighting before the last layer spares backward from keeping each expert's whole result.
        hidden = self.gating(gate, up) * weights.unsqueeze(-1)
        return expert_linear(hidden, self.down, chosen, self.count, summed=True)
