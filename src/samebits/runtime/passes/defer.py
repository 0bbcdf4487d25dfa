"""Fills the time in which ranks that share memory would wait, with their weight gradients."""

from collections.abc import Sequence

from samebits.runtime.builder import Call


def weight_gradients(calls: Sequence[Call]) -> list[Call]:
    """With each one deferred until just before the next call that must wait for other ranks."""
    result: list[Call] = []
    deferred: list[Call] = []
    for call in calls:
        if call.weight_gradient:
            deferred.append(call)
            continue
        if call.divisible and any(x.buffer.shared and not x.writes for x in call.views()):
            result += deferred
            deferred = []
        result.append(call)
    return result + deferred
