"""Times forward.c beside today's kernels, on a processor with AMX. With `real`, measures errors.

    python journal/experiments/next_precision/forward.py FOLDER [real]

Times are the best and the median of runs in turn, by CPU time. Errors are against float64, on the
queries, keys and values of SmolLM2-135M, which `real` downloads.
"""

import ctypes
import os
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format

HERE = Path(__file__).parent
FLAGS = """-O3 -shared -fPIC -fvisibility=hidden -ffp-contract=off -fno-strict-aliasing -fno-math-errno
-mavx2 -mfma -mbmi2 -mprfchw -mavx512f -mavx512bw -mavx512dq -mavx512vl -mavx512vnni"""
SETS = {"amx": ["-mavx512bf16"], "avx512vnni": []}


def built(isa):
    path, source = Path(sys.argv[1]) / f"forward-{isa}.so", HERE / "forward.c"
    if not path.exists() or path.stat().st_mtime < source.stat().st_mtime:
        native = f"-I{HERE.parents[2]}/src/native"
        line = ["gcc", *FLAGS.split(), *SETS[isa], f"-DISA_{isa}", native, source, "-o", path]
        subprocess.run(line, check=True)
    return ctypes.CDLL(str(path))


def aligned(x):
    memory = np.empty(x.nbytes + 64, np.uint8)
    out = memory[-memory.ctypes.data % 64 :][: x.nbytes].view(x.dtype).reshape(x.shape)
    out[...] = x
    return out


def prototype(isa, name, out, q, k, v):
    places = [ctypes.c_void_p(x.ctypes.data) for x in (out, q, k, v)]
    sizes = *map(ctypes.c_long, q.shape), ctypes.c_float(q.shape[1] ** -0.5)
    getattr(BUILDS[isa], f"run_{name}")(*places, *sizes)


def today(isa, out, q, k, v):
    kernels.configure(isa)
    heads = [x[None, :, None] for x in (out, q, k, v)]
    kernels.attention(*heads, q.shape[1] ** -0.5, 1, 0, Format.BF16)


def product(isa, operands, out, a, b, _):
    kernels.configure(isa)
    kernels.matmul(out, a, b.T, operands=operands)


def in_turn(title, sides, shape, rounds, figure):
    x = np.random.default_rng(0).standard_normal((3, *shape), np.float32)
    arrays, out = list(map(aligned, kernels.to_bf16(x))), aligned(x[0])
    times, results = {name: [] for name in sides}, {}
    for _ in range(rounds):
        for name, run in sides.items():
            began = time.thread_time()
            run(out, *arrays)
            times[name].append(time.thread_time() - began)
            assert results.setdefault(name.split()[0], out.tobytes()) == out.tobytes(), name
    cells = (f"{name} {figure(min(t)):.2f} / {figure(np.median(t)):.2f}" for name, t in times.items())
    print(title, *cells, sep="\n    ", flush=True)


def real_heads():
    import torch
    import transformers

    name, found = "HuggingFaceTB/SmolLM2-135M", []
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype="float32")
    text = (HERE.parents[2] / "docs/architecture.md").read_text()
    tokens = transformers.AutoTokenizer.from_pretrained(name)(text, return_tensors="pt").input_ids
    attend = torch.nn.functional.scaled_dot_product_attention

    def keep(q, k, v, **options):
        found.extend([x[0, h * len(x[0]) // 3].numpy() for x in (q, k, v)] for h in range(3))
        return attend(q, k, v, **options)

    torch.nn.functional.scaled_dot_product_attention = keep
    with torch.no_grad():
        model.model(tokens[:, :1024])
    return found


def errors():
    found = {}
    for head in real_heads():
        q, k, v = (x.astype(np.float64) for x in head)
        scores = np.where(np.tri(len(q), dtype=bool), q @ k.T * q.shape[1] ** -0.5, -np.inf)
        p = np.exp(scores - scores.max(1, keepdims=True))
        exact = p / p.sum(1, keepdims=True) @ v
        arrays, out = [aligned(kernels.to_bf16(np.ascontiguousarray(x))) for x in head], aligned(head[0])
        for name in "today amx", "split amx", "int8 amx":
            FORWARD[name](out, *arrays)
            found.setdefault(name, []).append(np.linalg.norm(out - exact) / np.linalg.norm(exact))
    for name, x in found.items():
        print(f"{name}: median {np.median(x):.2%}, worst {max(x):.2%}, of {len(x)} heads")


BUILDS = {isa: built(isa) for isa in SETS}
FORWARD = {f"today {isa}": partial(today, isa) for isa in SETS} | {
    f"{name} {isa}": partial(prototype, isa, f"{name}_forward") for name in ("split", "int8") for isa in SETS
}
PRODUCTS = {"today avx512vnni": partial(product, "avx512vnni", Format.BF16)}
PRODUCTS |= {f"split {isa}": partial(prototype, isa, "split_product") for isa in SETS}
PRODUCTS |= {f"int8 {isa}": partial(product, isa, Format.INT8) for isa in (*SETS, "avx2")}
PRODUCTS |= {"today avx2": partial(product, "avx2", Format.BF16)}

if "real" in sys.argv:
    errors()
else:
    for tokens, size in (512, 64), (2048, 64), (2048, 128), (8192, 128):
        title = f"ns a score: {tokens} tokens, heads of {size}"
        in_turn(title, FORWARD, (tokens, size), 3 + 40_000 // tokens, lambda t: 2e9 * t / tokens**2)
    in_turn("GOP/s: 1,792 cubed", PRODUCTS, (1792, 1792), 7, lambda t: 2e-9 * 1792**3 / t)
