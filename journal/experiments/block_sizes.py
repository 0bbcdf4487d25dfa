"""Times a forward and backward pass with other block sizes in the product, on many cores at once.

    python journal/experiments/block_sizes.py ISA PRECISION CORES SECONDS VARIANT...

A variant is CHUNK_WORDS,RIGHT_WORDS/1024,LEFT_WORDS/1024,BAND. Every process takes the variants in
turn on the same buffers, so that noise falls on all alike. Prints GFLOP/s a core.
"""

import importlib.util
import multiprocessing
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from samebits import config, nn
from samebits.arithmetic import kernels
from samebits.models.llama import Llama, LlamaConfig

ROOT = Path(__file__).parents[2]
MODELS = {
    "S": (LlamaConfig(256, 4, 8, 768, 4096), 256, 2),
    "M, 2 layers": (LlamaConfig(768, 2, 12, 2048, 6400, kv_heads=4), 512, 1),
}


def build(folder, variant):
    shutil.copytree(ROOT / "src", folder / "src")
    shutil.copy(ROOT / "meson.build", folder)
    chunk, right, left, band = map(int, variant.split(","))
    sizes = {"CHUNK_WORDS": chunk, "RIGHT_WORDS": right << 10, "LEFT_WORDS": left << 10}
    for path in (folder / "src/native").glob("*.h"):
        for name, size in (sizes | {"BAND": band}).items():
            path.write_text(re.sub(rf"\b{name} = [^,]+", f"{name} = {size}", path.read_text()))
    subprocess.run("meson setup b && ninja -C b", shell=True, cwd=folder, capture_output=True)
    return folder / "b/_native.abi3.so"


def measure(core, paths, model, isa, precision, seconds):
    os.sched_setaffinity(0, {core})
    binders, turn = [], [0]
    for path in paths:
        module = importlib.util.module_from_spec(
            importlib.util.spec_from_file_location("_native", path)
        )
        module.configure(module.instruction_sets().index(isa), 1)
        binders.append(module.bind)

    def bind(*job):
        calls = [binder(*job) for binder in binders]
        return lambda: calls[turn[0]]()

    kernels._native = SimpleNamespace(bind=bind)
    shape, length, rows = MODELS[model]
    rng = np.random.default_rng(0)
    tokens = rng.integers(0, shape.vocab, (rows, length), np.int32)
    batch = {"inputs": tokens, "targets": tokens, "mask": tokens >= 0}
    fields = {name: nn.Field((length,), str(x.dtype)) for name, x in batch.items()}
    graph = nn.trace(Llama(shape), fields, config.Train(1, rows, precision=precision))
    grads = {p.name: rng.standard_normal(p.shape, np.float32) / 50 for p in graph.parameters}
    weights = {
        p.name: (kernels.to_bf16 if p.downcast else np.copy)(grads[p.name])
        for p in graph.parameters
    }
    sink = SimpleNamespace(
        dense=lambda use, writer: writer(grads[graph.uses[use].parameter], ())(), sparse=slice
    )
    program, times, losses = nn.Program(graph, rows, nn.Alone(), weights), [], set()
    while len(times) < 3 * len(paths) or sum(times) < seconds:
        for turn[0] in range(len(paths)):
            start = time.perf_counter()
            losses.add(program.run(batch, 1, 0, sink))
            times.append(time.perf_counter() - start)
    if len(losses) > 1:
        raise RuntimeError("the variants give different bits")
    return graph.flops * rows / np.median(np.reshape(times, (-1, len(paths)))[1:], 0) / 1e9


if __name__ == "__main__":
    isa, precision, cores, seconds, *variants = sys.argv[1:]
    cores = sorted(os.sched_getaffinity(0))[: int(cores)]
    with tempfile.TemporaryDirectory() as top, multiprocessing.Pool(len(cores)) as pool:
        paths = pool.starmap(build, [(Path(top, v), v) for v in variants])
        for model in MODELS:
            jobs = [(core, paths, model, isa, precision, float(seconds)) for core in cores]
            rates = np.mean(pool.starmap(measure, jobs, 1), 0)
            print(model, *(f"{v}: {r:.1f}" for v, r in zip(variants, rates, strict=True)), sep="  ")
