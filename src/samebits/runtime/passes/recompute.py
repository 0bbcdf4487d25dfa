"""Computes values again in the backward pass, so that they needn't be kept until then."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from samebits.arithmetic import kernels
from samebits.calls.builder import Call
from samebits.calls.views import Buffer, View

# Backward keeps these kernels' inputs anyway, and they cost little beside the product that follows.
_CHEAP = (kernels.norm, kernels.activation)


def cheap_results(calls: Sequence[Call]) -> list[Call]:
    """Weight gradients read the results of norms and activations from a second call."""
    makers = {x.args[0].buffer: x for x in calls if x.function in _CHEAP}
    recomputed: dict[Buffer, Buffer] = {}
    activations: dict[tuple[object, ...], int] = {}  # by its inputs, where each is recomputed
    result: list[Call] = []
    # A call that ranks divide goes after the last such call, so that nobody has to wait for it.
    early: dict[int, list[Call]] = defaultdict(list)
    divided = 0
    for call in calls:
        if call.weight_gradient:
            for view in call.views():
                if maker := makers.pop(view.buffer, None):
                    out, *inputs = maker.args
                    recomputed[out.buffer] = buffer = replace(out.buffer)
                    again = replace(maker, args=(out._replace(buffer=buffer), *inputs))
                    if maker.function is kernels.activation and not maker.divisible:
                        activations[tuple(inputs)] = len(result)
                    (early[divided] if maker.divisible else result).append(again)
            call = call.mapped(lambda x: x._replace(buffer=recomputed.get(x.buffer, x.buffer)))
        elif call.function is kernels.activation_backward and not call.divisible:
            at = activations.pop(call.args[2:5], None)
            last = result[-1]
            rounds = last.rounding and not last.divisible
            if at is not None and rounds and not _writes(result[at:], last.args[1]):
                early[at - 1].append(result.pop())  # The gradient can be rounded that early.
            if at is not None and not _writes(result[at:], call.args[1]):
                # Its gradient is ready by then, and this kernel gives the forward result too.
                result[at] = replace(call, options={"out": result[at].args[0]})
                continue
        if call.divisible:
            divided = len(result)
        result.append(call)
    return [each for index, call in enumerate(result) for each in (call, *early[index])]


def _writes(calls: Sequence[Call], x: View) -> bool:
    return any(view.writes and view.buffer is x.buffer for call in calls for view in call.views())
