"""Continue a tiny Llama with samebits' own arithmetic: small.py FOLDER SWEEP...

FOLDER is `pack.py`'s. The first call trains the model on the bytes of Python's library, and keeps
it there. Runs then continue it on the prose. A SWEEP is as in `probe.py`. For AdamW with the
delay, first remove the refusal in `Spec.__post_init__`.
"""

import itertools
import json
import lzma
import sys
import time
from pathlib import Path

import numpy as np

import samebits
from samebits.arithmetic import kernels
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference

SEQ, HELD_OUT_ROWS = 64, 1024
MODEL = LlamaConfig(dim=64, layers=3, heads=2, ffn=192, vocab=256)


def rows_of(texts, count=None):
    tokens = np.frombuffer("\0".join(texts).encode(), np.uint8).astype(np.int32)
    tokens = tokens[: len(tokens) // (SEQ + 1) * (SEQ + 1)].reshape(-1, SEQ + 1)
    tokens = tokens[:: len(tokens) // count][:count] if count else tokens
    mask = np.ones((len(tokens), SEQ), bool)
    return samebits.Arrays(inputs=tokens[:, :-1], targets=tokens[:, 1:], mask=mask)


def run(data, weights, lr, steps, rows, delay=0, integer=0, seed=0, warmup=0.1, muon=0, beta1=0.9):
    sums = "integer" if delay or integer else "fp32"
    job = samebits.Job(
        Llama(MODEL),
        data,
        samebits.Train(steps, rows, seed, leaf_rows=min(rows, 16), gradients=sums, delay=delay),
        optimizer=samebits.Optimizer("muon" if muon else "adamw", lr, beta1),
        schedule=samebits.Schedule(warmup=round(steps * warmup)),
        weights=weights,
    )
    reference = Reference(job)
    norms = [reference.step().grad_norm for _ in range(steps)]
    return reference, np.median(norms)


folder, *sweeps = sys.argv[1:]
kernels.configure(None, 1)
saved, began = Path(folder, "small.npz"), time.time()
if not saved.exists():
    code = [x.read_text() for x in sorted(Path(json.__file__).parents[1].glob("*.py"))]
    trained, _ = run(rows_of(code), None, 5e-3, 1500, 32)
    np.savez(saved, **{name: state[0] for name, state in trained.arrays.items()})
by_rows = ("out.weight", "down.weight")  # which are stored transposed
start = {name: x.T if name.endswith(by_rows) else x for name, x in np.load(saved).items()}
texts = json.loads(lzma.decompress(Path(folder, "prose.xz").read_bytes()))
train, held_out = rows_of(texts["train"]), rows_of(texts["held-out"], HELD_OUT_ROWS)
print("from", run(train, start, 0.0, 1, 16)[0].evaluate(held_out, HELD_OUT_ROWS), flush=True)
for sweep in sweeps:
    names, values = zip(*(part.split("=") for part in sweep.split("/")), strict=True)
    for chosen in itertools.product(*(json.loads(f"[{x}]") for x in values)):
        keys = dict(zip(names, chosen, strict=True))
        reference, norm = run(train, start, **keys)
        loss = reference.evaluate(held_out, HELD_OUT_ROWS)["loss"]
        label = " ".join(f"{name}={value}" for name, value in keys.items())
        print(label, f"{loss:.5f} norm {norm:.2f}, {time.time() - began:.0f} s", flush=True)
