"""Times the int8 products of real steps on one core, with their leaves and their packed operands.

    python -m benchmarks.products [--isa avx2] [--only 9B] [BUILD_OF_THE_C_MODULE ...]

Builds take turns, and must give the same bits. A cell has the median, the worst and the best rate
in GOP/s, by CPU time. Quantizing is included for each operand that a step doesn't pack beforehand.
"""

import importlib.util
import statistics
import time
from types import ModuleType
from typing import NamedTuple
from unittest import mock

import click
import numpy as np

from benchmarks.kernels import values
from samebits.arithmetic import _native, kernels, panels
from samebits.arithmetic.kernels import Array, Call
from samebits.arithmetic.oracle import Rounding
from samebits.arithmetic.precision import Format


class Product(NamedTuple):
    rows: int
    columns: int
    depths: tuple[int, ...]  # of each pair
    leaves: int
    transposed: str  # which of A and B
    packed: str
    result: str = "float32"  # or "bfloat16", or "integers" for sums


PRODUCTS = {
    "2B up": Product(2048, 1792, (2560,), 1, "B", "A", "bfloat16"),
    "2B down": Product(2048, 2560, (1792,), 4, "B", "A"),
    "2B dx of gate and up": Product(2048, 2560, (1792, 1792), 4, "", "A"),
    "2B dx of Q, K and V": Product(2048, 2560, (640, 160, 160), 4, "", "A"),
    "2B dx without TP": Product(1024, 2560, (7168, 7168), 16, "", "A"),
    "2B dw": Product(1792, 2560, (2048,), 1, "A", "B"),
    "2B dw into sums": Product(1792, 2560, (2048,), 1, "A", "B", "integers"),
    "2B one token": Product(1, 7168, (2560,), 1, "B", "B"),
    "M up": Product(2048, 2048, (768,), 1, "B", "AB", "bfloat16"),
    "M dx": Product(2048, 768, (2048, 2048), 4, "", "B"),
    "1.1B down": Product(512, 2048, (5632,), 16, "B", "B"),
    "1.1B dx of Q, K and V": Product(512, 2048, (2048, 256, 256), 16, "", "B"),
    "1.1B frozen up": Product(512, 5632, (2048,), 1, "B", "A", "bfloat16"),
    "1.1B frozen dx": Product(512, 2048, (5632, 5632), 16, "", "A"),
    "1.1B adapter dw": Product(5632, 16, (512,), 1, "A", ""),
    "1.1B adapter dx": Product(512, 16, (5632,), 16, "", ""),
    "1.1B 32 tokens": Product(32, 5632, (2048,), 1, "B", "B"),
    "9B up": Product(2048, 3584, (4096,), 1, "B", "A", "bfloat16"),
    "9B attention's output": Product(2048, 4096, (1024,), 2, "B", ""),
    "S dx": Product(1024, 256, (768, 768), 8, "", "B"),
    "odd up": Product(609, 1005, (378,), 1, "B", ""),
    "odd dx": Product(609, 378, (1005, 1005), 3, "", ""),
}


def operand(rows: int, columns: int, transposed: bool) -> Array:
    return values(columns, rows, bf16=True).T if transposed else values(rows, columns, bf16=True)


def packed(lines: list[Array], right: bool, leaves: int) -> Array:
    depths = [x.shape[1] for x in lines]
    out = values(*panels.shape(len(lines[0]), depths, leaves, Format.INT8))
    kernels.pack(out, lines, right, leaves, Format.INT8)
    return out


def bound(x: Product, out: Array, a: list[Array], b: list[Array]) -> Call:
    left = packed(a, False, x.leaves) if "A" in x.packed else None
    right = packed([each.T for each in b], True, x.leaves) if "B" in x.packed else None
    if x.result != "integers":
        return kernels.matmul.bind(out, a, b, x.leaves, (), Format.INT8, Format.FP32, left, right)
    quanta, offset = np.ones(x.rows, np.float32), np.zeros(1, np.float32)
    rounding = Rounding(np.zeros(x.rows, np.int32), quanta, offset, 1 << 14, False)
    sums = out.view(np.int32)
    return kernels.matmul_rounded.bind(sums, *a, *b, rounding, x.leaves, Format.INT8, left, right)


def rates(x: Product, builds: list[ModuleType], rounds: int) -> list[list[float]]:
    a = [operand(x.rows, depth, "A" in x.transposed) for depth in x.depths]
    b = [operand(depth, x.columns, "B" in x.transposed) for depth in x.depths]
    out = values(x.rows, x.columns, bf16=x.result == "bfloat16")
    calls, results = [], set()
    for build in builds:
        with mock.patch.object(kernels, "_native", build):
            calls.append(bound(x, out, a, b))
        out[...] = 0
        calls[-1]()
        results.add(out.tobytes())
    if len(results) > 1:
        raise click.ClickException(f"The builds give different bits for {x}.")
    found: list[list[float]] = [[] for _ in builds]
    for _ in range(rounds):
        for call, own in zip(calls, found, strict=True):
            began = time.thread_time()
            call()
            own.append(2e-9 * out.size * sum(x.depths) / (time.thread_time() - began))
    return found


def loaded(path: str, isa: str) -> ModuleType:
    spec = importlib.util.spec_from_file_location("_native", path)
    if spec is None:
        raise click.ClickException(f"{path} is not a build of the C module.")
    build = importlib.util.module_from_spec(spec)
    build.configure(build.instruction_sets().index(isa), 1)
    return build


@click.command(help=__doc__)
@click.argument("paths", nargs=-1, type=click.Path(exists=True, dir_okay=False))
@click.option("--isa", type=click.Choice(kernels.instruction_sets()))
@click.option("--only", default="", help="Only the products whose names contain this.")
@click.option("--rounds", default=9)
def main(paths: tuple[str, ...], isa: str | None, only: str, rounds: int) -> None:
    isa = isa or kernels.instruction_set()
    builds = [loaded(path, isa) for path in paths or [_native.__file__]]
    medians = []
    for name, product in PRODUCTS.items():
        if only in name:
            found = rates(product, builds, rounds)
            medians.append([statistics.median(x) for x in found])
            cells = (f"{statistics.median(x):.0f} ({min(x):.0f}-{max(x):.0f})" for x in found)
            click.echo(f"{name:24}" + "".join(f"{cell:>19}" for cell in cells))
    means = (f"{statistics.geometric_mean(x):19.0f}" for x in zip(*medians, strict=True))
    click.echo(f"{'geometric mean, ' + isa:24}" + "".join(means))


if __name__ == "__main__":
    main()
