"""The update of a few blocks that are in cache, by part, in ns a value: best and median of 300.

    python journal/experiments/update_parts.py

The job has integer sums, and with Muon the delay, and the rows are those of the 2B model.
"""

import time
from functools import partial

import numpy as np
from blake3 import blake3

from samebits import Job, Optimizer, Train
from samebits.arithmetic import kernels
from samebits.graph.blocks import Block
from samebits.models.llama import Llama, LlamaConfig
from samebits.optim import optimizer
from samebits.results import digest

ROWS, DIM = 48, 2560


def timed(name, work):
    times = []
    for _ in range(300):
        began = time.thread_time()
        work()
        times.append(1e9 * (time.thread_time() - began) / ROWS / DIM)
    print(f"{name:28} {min(times):.2f} {np.median(times):.2f}")


def parts(kind):
    model = Llama(LlamaConfig(dim=DIM, layers=1, heads=32, ffn=256, vocab=256))
    tokens = np.zeros((8, 32), np.int32)
    train = Train(9, 8, precision="int8-full", gradients="integer", delay=int(kind == "muon"))
    spec = Job(model, {"inputs": tokens, "targets": tokens}, train, Optimizer(kind=kind)).spec
    info = next(x for x in spec.graph.parameters if x.name in spec.graph.hidden_matrices)
    random = np.random.default_rng(0)
    arrays = [random.random(x, np.float32) for x in optimizer.state_shapes(spec, info, ROWS)]
    gradient = random.standard_normal((ROWS, DIM), np.float32)
    sizes = {"uses": {info.name: 1}, "terms": {info.name: 1.0}}
    decision = optimizer.Decision(3, 1.0, 1.0, True, 0.01, 1.0, **sizes)
    direction = kernels.to_bf16(gradient) if kind == "muon" else None
    update = partial(optimizer.update, spec, info, decision, arrays, gradient, direction)
    print(kind)
    timed("update", update)
    moments = arrays[1 : 2 if kind == "muon" else 3]
    timed(
        "  of which quanta",
        partial(
            optimizer._advance_quanta, spec, info.name, decision, arrays[-1], gradient, moments
        ),
    )
    if kind == "muon":
        timed(
            "direction",
            partial(optimizer.direction, spec, decision, direction, arrays[1], gradient),
        )
        timed(
            "momentum alone",
            partial(optimizer.direction, spec, decision, None, arrays[1], gradient),
        )
    blocks = [
        (Block(i, info.name, i, 0, 6), [x[i : i + 6] for x in arrays]) for i in range(0, ROWS, 6)
    ]
    timed("digest", lambda: digest.add(digest.of_block(*x) for x in blocks))
    whole = b"".join(x.tobytes() for x in arrays)
    timed("BLAKE3 of as many bytes", lambda: blake3(whole).digest())


parts("adamw")
parts("muon")
