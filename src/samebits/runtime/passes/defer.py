"""Fills the time in which ranks that share memory would wait, with their weight gradients."""

from collections.abc import Sequence

from samebits.arithmetic import kernels
from samebits.calls.builder import Call


def weight_gradients(calls: Sequence[Call]) -> list[Call]:
    """Defers each weight gradient until just before the next call that waits for other ranks.

    What packs an operand for one waits with it, so that the panels take no memory meanwhile.
    """
    read_sooner = {
        x.buffer for call in calls if not call.weight_gradient for x in call.views() if not x.writes
    }
    result: list[Call] = []
    deferred: list[Call] = []
    sums: list[Call] = []  # over other ranks' rows, which a rank's next own product waits for too
    for call in calls:
        packs = call.function is kernels.pack and not call.divisible
        adds = call.function is kernels.column_sums and call.divisible
        if adds and call.args[0].buffer not in read_sooner:
            sums.append(call)
            continue
        if call.weight_gradient or (packs and call.args[0].buffer not in read_sooner):
            deferred.append(call)
            continue
        waits = call.divisible and any(x.buffer.shared and not x.writes for x in call.views())
        if waits or call.last_reader:
            result += sums + deferred
            sums, deferred = [], []
        result.append(call)
        if call.function is kernels.matmul and not call.divisible:
            result += sums
            sums = []
    return result + sums + deferred
