"""The size of a product's operand once `kernels.pack` has converted it. See native/matmul.h."""

from collections.abc import Sequence

from samebits.arithmetic import int8
from samebits.arithmetic.precision import Format

LINES = 32  # of the operand, in one row of its panels
_SPARE_WORDS = 18  # packing writes a little past a line's end
_NEEDS_MOST = "avx2"


def shape(
    lines: int, depths: Sequence[int], leaves: int, operands: Format, isa: str = _NEEDS_MOST
) -> tuple[int, int]:
    """In float32, for arrays of `lines` lines and these `depths`.

    Without an `isa` it has room for any, so that a program takes the same memory on every host.
    """
    words = leaves * sum(_words(depth // leaves, operands, isa) for depth in depths)
    return -(-lines // LINES), LINES * (words + _SPARE_WORDS)


def _words(depth: int, operands: Format, isa: str) -> int:
    if operands is Format.INT8:
        group = 8 if isa in ("avx2", "avx512") else 4  # the words of 16 values
        return 2 * -(-depth // int8.BLOCK) + group * -(-depth // 16)
    paired = operands is Format.BF16 and isa == "avx512bf16"
    return -(-depth // 2) if paired else depth
