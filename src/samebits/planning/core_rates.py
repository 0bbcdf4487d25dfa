"""What a core usually sustains over a whole training step. See journal/core-rates.md."""

from samebits.arithmetic import kernels

_PRECISIONS = ("fp32", "bf16", "int8", "int8-full", "int8-max")
# In GFLOP/s. The first two sets' int8 rates, and the first one's bf16, are from whole steps.
# The rest are scaled from those by the speed of one product.
_GFLOPS = {
    "amx": (110, 115, 250, 330, 330),
    "avx512bf16": (110, 170, 270, 290, 290),
    "avx512vnni": (110, 115, 180, 220, 220),
    "avx512": (110, 115, 125, 135, 135),
    "avxvnni": (60, 60, 145, 155, 155),
    "avx2": (60, 60, 70, 75, 75),
}


def usual_gflops(precision: str, isa: str | None) -> float:
    """By default for this machine's instruction set. One that was never timed counts as AVX2."""
    rates = _GFLOPS.get(isa or kernels.instruction_sets()[0], _GFLOPS["avx2"])
    return float(rates[_PRECISIONS.index(precision)])
