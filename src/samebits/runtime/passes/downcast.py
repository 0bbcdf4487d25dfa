"""Stores as bfloat16 whatever every reader would round to it anyway."""

from collections.abc import Sequence

import numpy as np

from samebits.arithmetic.precision import Format
from samebits.calls.builder import Call, accesses


def operands(calls: Sequence[Call]) -> None:
    for buffer, each in accesses(calls).items():
        if buffer.dtype == np.float32 and all(view.format != Format.FP32 for _, view in each):
            buffer.dtype = Format.BF16.dtype
