"""Times forward.c beside today's kernels, on a processor with AMX. With `real`, measures errors.

    python journal/experiments/next_precision/forward.py FOLDER [real]

Times are the best and the median of runs in turn, by CPU time. Errors are against float64, on the
queries, keys and values of SmolLM2-135M, which `real` downloads, and whose loss it shows.
"""

import ctypes
import itertools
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
FLAGS = """-O3 -shared -fPIC -fvisibility=hidden -ffp-contract=off -fno-strict-aliasing
-fno-math-errno -mavx2 -mfma -mbmi2 -mprfchw -mavx512f -mavx512bw -mavx512dq -mavx512vl
-mavx512vnni"""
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
    cells = (
        f"{name} {figure(min(t)):.2f} / {figure(np.median(t)):.2f}" for name, t in times.items()
    )
    print(title, *cells, sep="\n    ", flush=True)


def loss_with(attention):
    """SmolLM2's loss on 4 rows of this project's prose, with that attention."""
    import torch
    import transformers

    name = "HuggingFaceTB/SmolLM2-135M"
    model = transformers.AutoModelForCausalLM.from_pretrained(name, dtype="float32")
    text = "".join(
        x.read_text() for x in sorted((HERE.parents[2] / "docs/guides").glob("*.md"))[:6]
    )
    tokens = transformers.AutoTokenizer.from_pretrained(name)(text, return_tensors="pt").input_ids

    def attend(q, k, v, **_):
        q, k, v = (x[0].numpy() for x in (q, k, v))
        group = len(q) // len(k)
        heads = [attention(q[h], k[h // group], v[h // group]) for h in range(len(q))]
        return torch.from_numpy(np.stack(heads))[None]

    torch.set_num_threads(1)
    torch.nn.functional.scaled_dot_product_attention = attend
    with torch.no_grad():
        return [float(model(row, labels=row).loss) for row in tokens[:, :4096].split(1024, 1)]


def errors(name):
    found = []

    def attention(*head):
        arrays = [aligned(kernels.to_bf16(np.ascontiguousarray(x))) for x in head]
        FORWARD[name](out := aligned(head[0]), *arrays)
        if next(calls) % 12 == 0:
            q, k, v = (x.astype(np.float64) for x in head)
            scores = np.where(np.tri(len(q), dtype=bool), q @ k.T * q.shape[1] ** -0.5, -np.inf)
            p = np.exp(scores - scores.max(1, keepdims=True))
            exact = p / p.sum(1, keepdims=True) @ v
            found.append(np.linalg.norm(out - exact) / np.linalg.norm(exact))
        return out

    calls = itertools.count()
    losses = np.round(loss_with(attention), 4)
    print(
        f"{name}: median {np.median(found):.2%}, worst {max(found):.2%}; losses {losses}",
        flush=True,
    )


BUILDS = {isa: built(isa) for isa in SETS}
FORWARD = {f"today {isa}": partial(today, isa) for isa in SETS} | {
    f"{name} {isa}": partial(prototype, isa, f"{name}_forward")
    for name in ("split", "int8")
    for isa in SETS
}
PRODUCTS = {"today avx512vnni": partial(product, "avx512vnni", Format.BF16)}
PRODUCTS |= {f"split {isa}": partial(prototype, isa, "split_product") for isa in SETS}
PRODUCTS |= {f"int8 {isa}": partial(product, isa, Format.INT8) for isa in (*SETS, "avx2")}
PRODUCTS |= {"today avx2": partial(product, "avx2", Format.BF16)}

if "real" in sys.argv:
    for side in "today amx", "split amx", "int8 amx":
        errors(side)
else:
    for tokens, size in (512, 64), (2048, 64), (2048, 128), (8192, 128):
        title = f"ns a score: {tokens} tokens, heads of {size}"
        in_turn(
            title, FORWARD, (tokens, size), 3 + 40_000 // tokens, lambda t, n=tokens: 2e9 * t / n**2
        )
    in_turn("GOP/s: 1,792 cubed", PRODUCTS, (1792, 1792), 7, lambda t: 2e-9 * 1792**3 / t)
