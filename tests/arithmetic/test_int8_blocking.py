"""Products in int8 with several blocks, chunks and threads, or with one row."""

import numpy as np
import pytest

from samebits.arithmetic import kernels, panels
from samebits.arithmetic.precision import Format
from tests.arithmetic import cases

# Rows, columns, leaves, and each pair's slice.
SHAPES = [
    (2100, 70, 2, (2700,)),  # more rows than share one packing of B, and several chunks
    (97, 300, 4, (1500, 0, 40)),  # sums that wait between chunks, on several levels
    (49, 33, 16, (1, 130, 16)),
    (17, 1100, 3, (65, 64)),
    (70, 40, 150, (33,)),  # more stretches than a chunk has
]


def product(shape, packed, sums):
    rows, columns, leaves, slices = shape
    rng = np.random.default_rng(rows)
    depths = [leaves * size for size in slices]
    a = [rng.standard_normal((rows, depth), np.float32) for depth in depths]
    b = [rng.standard_normal((depth, columns), np.float32) for depth in depths]
    out, addend = rng.standard_normal((2, rows, columns), np.float32)
    both = [None, None]
    for right in packed:
        lines = [x.T for x in b] if right else a
        both[right] = np.empty(panels.shape(len(lines[0]), depths, leaves, Format.INT8), np.float32)
        both[right][...] = np.nan
        kernels.pack(both[right], lines, right, leaves, Format.INT8)
    kernels.matmul(out, a, b, leaves, [addend], Format.INT8, sums, *both)
    return out.tobytes()


@pytest.mark.slow
@pytest.mark.parametrize("shape", SHAPES, ids=str)
@pytest.mark.parametrize("sums", [Format.FP32, Format.BF16], ids=["fp32", "bf16"])
def test_no_instruction_set_or_packing_changes_a_bit(shape, sums):
    kernels.configure("numpy")
    expected = product(shape, (), sums)
    for isa in set(kernels.instruction_sets()) - {"plain"}:
        for threads, packed in [(1, ()), (1, (0,)), (3, (0,)), (1, (1,)), (2, (0, 1))]:
            kernels.configure(isa, threads)
            assert product(shape, packed, sums) == expected, (isa, threads, packed)


@pytest.mark.parametrize("special", [cases.AWKWARD, cases.NON_FINITE], ids=["awkward", "infinite"])
def test_a_lone_row_is_quantized_as_the_definition_says(special):
    def lone_row(draw):
        rows, depth = draw.choice(1, 1, 1, 33), 31 + draw.size(270)
        a, b = draw.array(rows, depth), draw.rng.standard_normal((depth, 3), np.float32)
        return draw.f32(rows, 3), a, b, 1, (), Format.INT8

    def results():
        return [cases.run(kernels, "matmul", seed, lone_row, special=special) for seed in range(60)]

    kernels.configure("numpy")
    expected = results()
    for isa in kernels.instruction_sets():
        kernels.configure(isa)
        assert results() == expected, isa
