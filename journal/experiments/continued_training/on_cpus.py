"""Continue SmolLM2-135M with samebits' own arithmetic: on_cpus.py FOLDER THREADS RUN...

FOLDER is `pack.py`'s, for its prose. A RUN is KIND,GRADIENTS,DELAY,LR,SEED. All are in
`int8-full`. For AdamW with the delay, first remove the refusal in `Spec.__post_init__`.
"""

import json
import lzma
import sys
import time
from pathlib import Path

import numpy as np
from transformers import AutoTokenizer

import samebits
from samebits.arithmetic import kernels
from samebits.reference.trainer import Reference

NAME = "HuggingFaceTB/SmolLM2-135M"
STEPS, ROWS, SEQ, HELD_OUT_BATCHES = 60, 4, 256, 8

folder, threads, *runs = sys.argv[1:]
kernels.configure(None, int(threads))
texts = json.loads(lzma.decompress(Path(folder, "prose.xz").read_bytes()))
tokenizer = AutoTokenizer.from_pretrained(NAME)


def rows(part):
    tokens = [x for ids in tokenizer(texts[part]).input_ids for x in [*ids, 0]]
    tokens = np.array(tokens[: len(tokens) // (SEQ + 1) * (SEQ + 1)]).reshape(-1, SEQ + 1)
    if part == "held-out":  # from all of its documents
        tokens = tokens[:: len(tokens) // (ROWS * HELD_OUT_BATCHES)]
    mask = np.ones((len(tokens), SEQ), bool)
    return samebits.Arrays(inputs=tokens[:, :-1], targets=tokens[:, 1:], mask=mask)


train, held_out = rows("train"), rows("held-out")
for run in runs:
    kind, sums, delay, lr, seed = run.split(",")
    keys = {"delay": int(delay), "gradients": sums}
    model, weights = samebits.pretrained(NAME)
    job = samebits.Job(
        model,
        train,
        samebits.Train(STEPS, ROWS, int(seed), "int8-full", leaf_rows=ROWS, **keys),
        optimizer=samebits.Optimizer(kind, float(lr)),
        schedule=samebits.Schedule(warmup=STEPS // 10),
        weights=weights,
    )
    reference, began = Reference(job), time.time()
    if run == runs[0]:
        print("from", reference.evaluate(held_out, HELD_OUT_BATCHES), flush=True)
    for _ in range(STEPS):
        print(reference.step().loss, round(time.time() - began), file=sys.stderr, flush=True)
    print(run, reference.evaluate(held_out, HELD_OUT_BATCHES), flush=True)
    del reference
