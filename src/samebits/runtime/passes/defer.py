"""Fills the time in which ranks that share memory would wait, with their weight gradients."""

from collections.abc import Sequence

from samebits.arithmetic import kernels
from samebits.calls.builder import Call


def weight_gradients(calls: Sequence[Call]) -> list[Call]:
    """With each one deferred until just before the next call that must wait for other ranks.

    What packs an operand for one waits with it, so that the panels take no memory meanwhile.
    """
    read_sooner = {
        x.buffer for call in calls if not call.weight_gradient for x in call.views() if not x.writes
    }
    result: list[Call] = []
    deferred: list[Call] = []
    for call in calls:
        packs = call.function is kernels.pack and not call.divisible
        if call.weight_gradient or (packs and call.args[0].buffer not in read_sooner):
            deferred.append(call)
            continue
        if call.divisible and any(x.buffer.shared and not x.writes for x in call.views()):
            result += deferred
            deferred = []
        result.append(call)
    return result + deferred
