"""Folds additions into the kernels before them, and drops copies."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic import kernels
from samebits.calls.builder import Accesses, Call, accesses
from samebits.calls.views import Buffer, View
from samebits.tensor_parallel.collectives import exchange_sums


def additions_and_copies(calls: Sequence[Call]) -> list[Call]:
    """Drops the additions that an earlier call can do, and copies of what is not read again."""
    uses, kept = accesses(calls), []
    for index, call in enumerate(calls):
        source = None
        if call.fusable:
            source = _add_earlier(calls, uses, *call.args)
        elif call.function is np.copyto and not call.divisible:
            source = _spare_source(index, uses, *call.args)
        if source is None:
            kept.append(call)
            continue
        out = call.args[0].buffer
        uses[source] = [each for each in uses[source] + uses[out] if each[0] != index]
        out.same_as = source
    return kept


def _spare_source(index: int, uses: Accesses, out: View, x: View | float) -> Buffer | None:
    if not (isinstance(x, View) and x.whole and out.whole and x.buffer.outside is None):
        return None
    last_read = uses[x.buffer.root][-1][0] == index and not x.buffer.root.shared
    return x.buffer.root if last_read and uses[out.buffer][0][0] == index else None


def _add_earlier(
    calls: Sequence[Call], uses: Accesses, out: View, terms: Sequence[View]
) -> Buffer | None:
    """Has the call that makes the later term add the earlier one. Returns its buffer if it can."""
    if any(term.buffer.outside is not None for term in terms):
        return None

    def made(term: View) -> int:
        return max(index for index, view in uses[term.buffer.root] if view.writes)

    earlier, later = sorted(terms, key=made)
    maker, buffer = calls[made(later)], later.buffer.root
    target = maker.args[0]
    if len(uses[buffer]) != 2 or not later.whole or made(earlier) == made(later):
        return None
    if maker.function in (kernels.matmul, exchange_sums) and target.whole:
        addends = maker.options.get("addends", [])
        maker.options["addends"] = [*addends, earlier.reshape(*target.shape)]
    elif maker.function is kernels.norm_backward and "addend" not in maker.options:
        maker.options["addend"] = earlier.reshape(*target.shape)
    else:
        return None
    return buffer
