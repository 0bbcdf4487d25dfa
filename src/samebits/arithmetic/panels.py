"""The size of a product's operand once `kernels.pack` has converted it. See native/matmul.h."""

from collections.abc import Sequence

from samebits.arithmetic import int8
from samebits.arithmetic.machine import ORACLE, instruction_set
from samebits.arithmetic.precision import Format

LINES = 32  # of the operand, in one row of its panels
_SPARE_WORDS = 18  # packing writes a little past a line's end


def available(right: bool, operands: Format) -> bool:
    """AVX2's tile for floats has six rows, which don't divide `LINES`."""
    divides = right or operands is Format.INT8 or instruction_set() not in ("avx2", "avxvnni")
    return divides and instruction_set() != ORACLE


def shape(lines: int, depths: Sequence[int], leaves: int, operands: Format) -> tuple[int, int]:
    """In float32, for arrays of `lines` lines and these `depths`, on the chosen instruction set."""
    words = leaves * sum(_words(depth // leaves, operands) for depth in depths)
    return -(-lines // LINES), LINES * (words + _SPARE_WORDS)


def most_floats(lines: int, depth: int) -> int:
    """The size of the panels of one array of floats, on the instruction set that needs most."""
    return -(-lines // LINES) * LINES * (depth + _SPARE_WORDS)


def _words(depth: int, operands: Format) -> int:
    if operands is Format.INT8:
        group = 8 if instruction_set() in ("avx2", "avx512") else 4  # the words of 16 values
        return 2 * -(-depth // int8.BLOCK) + group * -(-depth // 16)
    paired = operands is Format.BF16 and instruction_set() == "avx512bf16"
    return -(-depth // 2) if paired else depth
