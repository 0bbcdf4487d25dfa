"""Records a module's captured calls through nn, which gives the graph its loss and metrics."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from samebits import nn
from samebits.errors import Refused
from samebits.interop.pytorch import losses, recurrences, rotary
from samebits.interop.pytorch.calls import (
    MIXES_ROWS,
    Call,
    behind,
    in_order,
    with_gradient,
)
from samebits.interop.pytorch.elementwise import ELEMENTWISE, LOSSES
from samebits.interop.pytorch.folding import fold, numbers_rows
from samebits.interop.pytorch.layers import LAYERS
from samebits.interop.pytorch.losses import BatchTotal
from samebits.interop.pytorch.moves import MOVES
from samebits.interop.pytorch.scope import Scope
from samebits.interop.pytorch.values import Value
from samebits.models.places import SourceRows
from samebits.nn import tape
from samebits.nn.metrics import metric_of_terms

_RULES = {**MOVES, **LAYERS, **recurrences.RECURRENCES, "features": rotary.features}
KNOWN = {*_RULES, *ELEMENTWISE, *LOSSES, "input", "parameter", "constant", "arange"}
_RANDOM = ("rand", "bernoulli", "normal", "uniform", "multinomial")


class Translation:
    """One trace of the `calls`, whose last is the loss. `metrics` has the last call of each."""

    def __init__(
        self,
        calls: list[Call],
        metrics: Mapping[str, Call],
        places: Mapping[str, SourceRows],
    ) -> None:
        self._calls, self._metrics, self._places = calls, metrics, places
        # The loss function and its operand that `predict` returns, if laid out as in PyTorch.
        self.predicted: tuple[Call, int] | None = None
        self.needs_weight = False  # whether a batch without weight would lose a penalty

    def loss(self, scope: Scope, integer_sums: bool) -> nn.Loss:
        on = tape.current()
        output, (predicting, choice) = None, self._predicting(scope)
        for call in self._calls:
            if call.op != "constant" and not numbers_rows(call):
                on.layer = call.layer
                with call.read_whole():
                    if output is None and call in predicting:
                        output = self._mark_output(scope, call)
                    scope.made[call] = self._translated(scope, call)
        on.layer = ""
        if scope.balancing_loss and not on.routers:
            raise Refused("balancing_loss is set, but the module trains no router of experts.")
        total = scope.made.get(self._calls[-1])
        if not isinstance(total, BatchTotal) or total.is_count:
            raise Refused("The module's loss must be a mean or a sum over the rows of the batch.")
        loss = total.whole()
        terms = losses.summands(self._calls[-1], detached=False)
        is_guarded = any(getattr(scope.made.get(x), "guard", None) for x, _ in terms)
        # Integers can't hold a gradient of so little weight.
        if on.rules > 1 and not integer_sums and len(terms) > 1 and is_guarded:
            loss = losses.with_lasting_penalty(loss, [(scope.scalar(x), by) for x, by in terms])
        if losses.has_guarded_mean_and_penalty(self._calls, scope.made):
            self.needs_weight = integer_sums or not losses.keeps_a_weight(loss)
        for name, root in self._metrics.items():
            self._report(scope, name, root)
        on.output, on.choice, on.predictions = output, choice, []
        return loss

    def _predicting(self, scope: Scope) -> tuple[list[Call], str]:
        """The loss functions of which the first gives the graph its output, and the choice.

        If possible they are not a frozen reference's or a distillation's.
        """
        functions = [call for call in self._calls if call.op in (*LOSSES, "cross_entropy_loss")]
        thawed, reached = tape.current().thawed, with_gradient(self._calls[-1])
        training = thawed or {name for name, x in scope.parameters.items() if x.requires_grad}

        def trains(function: Call) -> bool:
            sources = with_gradient(function) if function in reached else ()
            return any(call.op == "parameter" and call["name"] in training for call in sources)

        trained = list(filter(trains, functions))
        operands = {behind(x[0], "reshape", "permute", "cast") for x in trained or functions}
        first = [x for x in trained if _softens(trained[0], x)] or trained or functions
        return first, tape.SEVERAL if len(operands) > 1 else tape.ONLY

    def _mark_output(self, scope: Scope, call: Call) -> int | None:
        """Marks what the model gives to a loss function: rows first, then PyTorch's axes."""
        operands = [scope.made.get(call[at]) for at in range(2)]
        learns = [isinstance(x, Value) and x.tensor.type.learns for x in operands]
        at = 1 if learns == [False, True] else 0
        operand, value = call[at], operands[at]
        if not isinstance(value, Value) or not value.tensor.type.batch:
            return None
        axes = list(value.axes)
        as_in_pytorch, same_axes = True, ("cast", "log_softmax")
        if call.op == "cross_entropy_loss" and len(axes) > 2:  # Its classes were moved last.
            if scope.tokens is not None and behind(operand[0], *same_axes).op == "permute":
                as_in_pytorch = False  # A language model generates from [rows, length, classes].
            else:
                axes.insert(1, axes.pop())
        axes = [axis for axis in axes if axis != value.batch or value.shape[axis] > 1]
        marked = nn.output(value.laid(axes))
        order = tuple(axis for axis in axes if value.shape[axis] > 1)
        scope.made[operand] = replace(value, tensor=marked, order=order)
        if as_in_pytorch and (value.batch, value.outer) == (0, 1):
            self.predicted = call, at
        return tape.current().output

    def _report(self, scope: Scope, name: str, root: Call) -> None:
        """Means over different elements can't be added row by row, so the log adds them."""
        fold(root)
        terms = losses.summands(root)
        means = [self._metric(scope, name, x) if isinstance(x, Call) else x for x, _ in terms]
        if len(terms) > 1 and any(map(losses.counts_some, means)):
            metric_of_terms(name, [x * factor for x, (_, factor) in zip(means, terms, strict=True)])
        else:
            nn.metric(name, self._metric(scope, name, root))

    def _metric(self, scope: Scope, name: str, root: Call) -> Any:
        """Translates a metric. That follows the whole loss, so it can't change the loss's nodes."""
        for call in in_order(root):
            if call in scope.made or call.op == "constant" or numbers_rows(call):
                continue
            require_known(call)
            if call.op in ("dense", "embedding") or (
                call.op == "parameter" and call["name"] not in scope.parameters
            ):
                raise call.refusal(f"The metric {name} may read only layers that the loss reads.")
            with call.read_whole(f"In the metric {name}: "):
                source = scope.made.get(call[0]) if call.op == "detach" else None
                if isinstance(source, BatchTotal):
                    scope.made[call] = source
                else:
                    scope.made[call] = self._translated(scope, call)
        found = scope.scalar(root)
        if isinstance(found, BatchTotal) and found.is_count:
            raise Refused(f"The metric {name} must be a mean or a sum over the rows of the batch.")
        return found.whole() if isinstance(found, BatchTotal) else found

    def _translated(self, scope: Scope, call: Call) -> Value | BatchTotal:
        axes = range(len(call.shape))
        tape.current().unrounded = call.unrounded
        if call.op == "input":
            return Value.of(scope.batch[call["name"]], axes, call)
        if call.op == "parameter":
            place = self._places[call["name"]]
            turned = (0, 2, 1) if place.experts else axes[::-1]
            return Value.of(
                scope.parameters[call["name"]], turned if place.transposed else axes, call
            )
        if any(isinstance(scope.made.get(each), BatchTotal) for each in call.inputs()):
            x, y = (*call.args.values(), None)[:2]
            return losses.combined(call, scope.scalar(x), scope.scalar(y))
        if call.op in _RULES:
            return _RULES[call.op](scope, call)
        if call.op in ELEMENTWISE:
            tensor, order, outer = scope.each(call, ELEMENTWISE[call.op])
            return Value.of(tensor, order, call, outer)
        whole = max(call[0], call[1], key=lambda operand: operand.size)
        spread = replace(call, shape=whole.shape, batch=whole.batch)
        each = scope.each(spread, LOSSES[call.op])
        return losses.finished(call, *each)


def _softens(first: Call, other: Call) -> bool:
    """Whether a loss function takes the logits of an `other` with labels in another form."""
    labelled = [x.op == "cross_entropy_loss" and x[1].dtype != "float32" for x in (first, other)]
    if labelled != [False, True] or other[0].shape[1] not in first[0].shape[1:]:
        return False
    same_logits = "reshape", "permute", "cast", "slice", "log_softmax"
    soft, logits = (behind(x[0], *same_logits) for x in (first, other))
    between = set(in_order(soft)).difference(in_order(logits))
    return bool(between) and logits in in_order(soft) and all(x.op != "dense" for x in between)


def require_known(call: Call) -> None:
    if call["flaw"] == "mixed" or (call.op == "arange" and not numbers_rows(call)):
        raise call.refusal(MIXES_ROWS)
    if call["flaw"]:
        raise call.refusal(
            "Its result is complex, or has a shape that depends on the data. Every shape must be "
            "known before the run: use torch.where or a mask."
        )
    if not call.size and call.op != "constant":
        raise call.refusal("Its result is empty. Leave out the code for a part of size 0.")
    if call.op.startswith(_RANDOM):
        raise call.refusal("Only dropout draws in a model. Put the noise in the dataset.")
    if call.op not in KNOWN:
        raise call.refusal("samebits has no such operation. Write it with other operations.")
