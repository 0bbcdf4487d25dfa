"""Times each kernel on one core, at the shapes of models S and M and at some awkward ones.

    python -m benchmarks.kernels [--isa avx2] [--precision bf16] [--only attention]

Products include their packing. Every result is compared with another instruction set's.
"""

import os
import statistics
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import click
import numpy as np

from benchmarks.peak import peak
from samebits.arithmetic import kernels
from samebits.arithmetic.kernels import Array, Call
from samebits.arithmetic.precision import Format


class Shape(NamedTuple):
    sequences: int
    length: int
    dim: int
    heads: int
    kv_heads: int
    ffn: int
    vocab: int
    grain: int


SHAPES = {
    "S": Shape(4, 256, 256, 8, 8, 768, 4096, 8),
    "M": Shape(2, 512, 768, 12, 4, 2048, 32000, 4),
    "odd": Shape(3, 203, 378, 9, 3, 1005, 5001, 3),
    "long": Shape(1, 2048, 2048, 16, 4, 5632, 8192, 16),
}


class Case(NamedTuple):
    out: Array
    call: Call
    flops: int = 0


def values(*shape: int, bf16: bool = False) -> Array:
    x = np.random.default_rng(shape).standard_normal(shape, np.float32)
    x = kernels.to_bf16(x) if bf16 else x
    memory = np.empty(x.nbytes + 64, np.uint8)
    aligned = memory[-memory.ctypes.data % 64 :][: x.nbytes].view(x.dtype).reshape(shape)
    aligned[...] = x
    return aligned


def product(m: int, n: int, k: int, form: str, leaves: int, operands: Format) -> Case:
    bf16 = operands is not Format.FP32
    a = values(m, k, bf16=bf16) if form[0] == "N" else values(k, m, bf16=bf16).T
    b = values(k, n, bf16=bf16) if form[1] == "N" else values(n, k, bf16=bf16).T
    out = values(m, n)
    return Case(out, kernels.matmul.bind(out, a, b, leaves, operands=operands), 2 * m * n * k)


def attention(s: Shape, backward: bool, bf16: bool) -> Case:
    width = s.dim // s.heads
    q, dout, *_ = values(2, s.sequences, s.length, s.heads, width, bf16=bf16)
    k, v = values(2, s.sequences, s.length, s.kv_heads, width, bf16=bf16)
    out, rest = values(3, *q.shape), (q, k, v, 0.125, s.heads // s.kv_heads, 0, Format(bf16))
    flops = 2 * q.size * s.length  # of the unmasked half, and not counting what is recomputed
    if backward:
        return Case(
            out, kernels.attention_backward.bind(out[0], out[1], out[2], dout, *rest), 2 * flops
        )
    return Case(out, kernels.attention.bind(out[0], *rest), flops)


def along_rows(name: str, s: Shape, bf16: bool) -> Case:
    rows = s.sequences * s.length
    width = s.ffn if "swiglu" in name else s.vocab if "entropy" in name else s.dim
    x, y = values(2, rows, width)
    out, second = values(2, rows, width, bf16=bf16)
    index = np.arange(rows, dtype=np.int32)
    match name:
        case "swiglu":
            return Case(out, kernels.activation.bind(out, x, "silu", y))
        case "swiglu backward":
            return Case(out, kernels.activation_backward.bind(out, y, x, "silu", y, second))
        case "norm":
            return Case(out, kernels.norm.bind(out, x, y[0], 1e-5))
        case "norm backward":
            return Case(out, kernels.norm_backward.bind(out, values(*x.shape), y, x, y[0], 1e-5))
        case "cross-entropy":
            stats = values(s.grain, rows, 3)
            return Case(x, kernels.cross_entropy_leaves.bind(stats, x, index, 0, width))
    factors = values(s.grain, rows)
    return Case(out, kernels.cross_entropy_backward.bind(out, x, factors, index, factors[0], 0))


def cases(operands: Format) -> Iterator[tuple[str, Callable[[], Case]]]:
    bf16 = operands is not Format.FP32
    for model, s in SHAPES.items():
        rows = s.sequences * s.length
        for layer, width in (("square", s.dim), ("mlp", s.ffn), ("head", s.vocab)):
            for name, *sizes in (
                ("forward", rows, width, s.dim, "NT", 1),
                ("input gradient", rows, s.dim, width, "NN", s.grain),
                ("weight gradient", width, s.dim, rows, "TN", s.sequences),
            ):
                yield f"{model} {layer} {name}", partial(product, *sizes, operands)
        yield f"{model} attention", partial(attention, s, False, bf16)
        yield f"{model} attention backward", partial(attention, s, True, bf16)
        for name in ("swiglu", "norm", "cross-entropy"):
            for full in (name, f"{name} backward"):
                yield f"{model} {full}", partial(along_rows, full, s, bf16)
    for rows in (1, 4, 16):
        yield f"decode {rows} head", partial(product, rows, 49152, 576, "NT", 1, operands)
        yield f"decode {rows} down", partial(product, rows, 576, 49152, "NN", 3, operands)


def seconds(call: Call) -> list[float]:
    times: list[float] = []
    while len(times) < 3 or sum(times) < 0.15:
        start = time.perf_counter()
        call()
        times.append(time.perf_counter() - start)
    return times


@click.command(help=__doc__)
@click.option("--isa", type=click.Choice(kernels.instruction_sets()))
@click.option("--precision", type=click.Choice(["fp32", "bf16", "int8"]), default="fp32")
@click.option("--only", multiple=True, help="Only the cases whose names contain this.")
def main(isa: str | None, precision: str, only: tuple[str, ...]) -> None:
    isa = isa or kernels.instruction_set()
    other = next((name for name in kernels.instruction_sets() if name != isa), isa)
    core = min(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {core})
    limit = float("nan")
    if isa.startswith("avx"):
        best = "fp32" if precision == "bf16" and isa != "avx512bf16" else precision
        limit = max(peak([core], best, isa) for _ in range(5))
    click.echo(f"{isa}, {precision}: the instruction peak is {limit:.0f} GFLOP/s")
    click.echo(f"{'':28} {'median ms':>10} {'best ms':>9} {'GFLOP/s':>8} {'of peak':>8}")
    for name, make in cases(Format[precision.upper()]):
        if only and not any(part in name for part in only):
            continue
        results = set()
        for chosen in (other, isa):
            kernels.configure(chosen)
            case = make()
            case.call()
            results.add(case.out.tobytes())
        if len(results) > 1:
            raise click.ClickException(f"{name}: {isa} and {other} give different bits")
        times = seconds(case.call)
        median = statistics.median(times)
        rate = case.flops / median / 1e9
        share = f" {rate:8.1f} {rate / limit:8.0%}" if rate else ""
        click.echo(f"{name:28} {median * 1e3:10.3f} {min(times) * 1e3:9.3f}{share}")


if __name__ == "__main__":
    main()
