"""Measures how evenly a router spreads its tokens over the experts, and pushes it to even them."""

from samebits.nn.functional import gather
from samebits.nn.metrics import metric
from samebits.nn.parameter import Parameter
from samebits.nn.tensor import Tensor, record


class Loads:
    """How many routes each expert got in each row, from the tokens that are `counted`.

    The methods that take a tensor return it unchanged, with an effect on backward attached. So the
    logged loss stays the model's own, and the effect needs nothing from later layers.
    """

    def __init__(self, chosen: Tensor, experts: int, counted: Tensor | None) -> None:
        self._counted = counted
        mask = [] if counted is None else [counted]
        self._counts = record("count", chosen, *mask, ints=(experts,))
        routes = self._counts.sum(1, keepdim=True)
        self._has_routes = routes > 0
        self._loads = self._counts * experts / routes.clamp(1)  # 1 for all, if they are even

    def log(self) -> None:
        metric("busiest_expert", self._loads.amax(1, keepdim=True), self._has_routes)
        metric("idle_experts", self._counts == 0, self._has_routes)

    def with_loss(self, x: Tensor, probabilities: Tensor, coefficient: float) -> Tensor:
        """Returns `x`, and adds the balancing loss's gradient to the `probabilities`.

        It is as if each counted token's loss had its probabilities times its row's loads added.
        """
        rows, experts = self._counts.shape
        probabilities = gather(probabilities).reshape(rows, -1, experts)
        loads = self._loads.unsqueeze(1)
        counted = None if self._counted is None else self._counted.reshape(rows, -1)
        metric("balancing_loss", (probabilities * loads).sum(2), counted)
        gradient = loads * coefficient
        if counted is None:
            gradient = gradient.expand_as(probabilities)
        else:
            gradient = gradient * counted.unsqueeze(2).float()
        return record("add_gradient", x, probabilities, gradient)

    def with_counts_for(self, x: Tensor, bias: Parameter, rate: float) -> Tensor:
        """The counts become the gradient of `bias`, so that a step adds them over the batch."""
        by_row = bias.expand_as(self._counts)
        return record("add_gradient", x, by_row, self._counts, floats=(rate,))
