"""Stores as bfloat16 whatever every reader would round to it anyway."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.precision import Format
from samebits.calls.builder import Accesses, Call, accesses
from samebits.calls.views import View


def operands(calls: Sequence[Call]) -> None:
    for buffer, each in accesses(calls).items():
        if buffer.dtype == np.float32 and all(view.format != Format.FP32 for _, view in each):
            buffer.dtype = Format.BF16.dtype


def without_needless_rounding(calls: Sequence[Call]) -> list[Call]:
    """Drops each rounded copy of what is stored as bfloat16. Its readers get the source itself."""
    uses, kept = accesses(calls), []
    for index, call in enumerate(calls):
        if call.rounding and _can_share(index, uses, *call.args):
            copy, source = (view.buffer.root for view in call.args)
            copy.same_as = source
            uses[source] += uses.pop(copy)
        else:
            kept.append(call)
    return kept


def _can_share(index: int, uses: Accesses, copy: View, x: View) -> bool:
    source = x.buffer.root
    if not x.whole or source.outside is not None or source.dtype != copy.buffer.dtype:
        return False
    of_source, of_copy = (
        [view for at, view in uses[buffer] if at > index] for buffer in (source, copy.buffer)
    )
    is_only_read = not any(view.writes for view in of_source + of_copy)
    return is_only_read or not (of_source or source.shared)
