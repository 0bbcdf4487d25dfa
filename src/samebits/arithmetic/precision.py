"""What each value of `train.precision` means. Sums, and all that isn't a product, are float32."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Any

import numpy as np


class Format(IntEnum):
    """What a kernel turns a product's operands into. The numbers are those that the C takes."""

    FP32 = 0
    BF16 = 1
    INT8 = 2  # rounded to bfloat16, and then rotated and quantized in blocks

    @property
    def dtype(self) -> np.dtype[Any]:
        """The smallest type in which an operand can be kept without changing the product."""
        return np.dtype(np.float32 if self is Format.FP32 else np.uint16)


@dataclass(frozen=True, slots=True)
class Precision:
    linear: Format  # the products of linear layers, forward and backward
    output: Format  # instead, those of output layers: see `Graph.linear_format`
    matmul: Format  # the products that a model writes with `@`
    attention: Format  # the products of attention's forward pass, and so the key/value cache
    attention_backward: Format
    weights: Format  # the working copies of linear layers' and embeddings' matrices
    # The kinds of norm and of activation that round their inputs to bfloat16
    rounds_inputs_of: frozenset[str] = frozenset()
    muon: Format = Format.BF16  # the products that orthogonalize a matrix


_BF16 = Precision(Format.BF16, Format.BF16, Format.BF16, Format.BF16, Format.BF16, Format.BF16)
_INT8_FULL = replace(
    _BF16,
    linear=Format.INT8,
    output=Format.INT8,
    attention_backward=Format.INT8,
    # The other activations are what losses, gates and clamps are written with.
    rounds_inputs_of=frozenset({"rms", "layer", "silu", "gelu", "gelu_tanh"}),
)
PRECISIONS: Mapping[str, Precision] = {
    "fp32": Precision(Format.FP32, Format.FP32, Format.FP32, Format.FP32, Format.FP32, Format.FP32),
    "bf16": _BF16,
    "int8": replace(_BF16, linear=Format.INT8),
    "int8-full": _INT8_FULL,
    "int8-max": replace(_INT8_FULL, attention=Format.INT8, muon=Format.INT8),
}
