"""Integer sums with and without `uncapped_sums`, on a small Llama and the bytes of a text.

    python journal/experiments/uncapped_sums.py TEXT JOB train|burst|drop

`train` counts the steps that saturate, and the bits of the coded sums. The others multiply the loss
from step 31 on, and print each step's error against the float32 gradient of the same weights.
"""

import sys

import numpy as np
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.arithmetic import _native
from samebits.arithmetic.tree import Span
from samebits.models import LoRA
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.integer_sums import IntegerSums
from samebits.reference.trainer import Reference
from samebits.store.checkpoints.sums import most_code_bytes

SEQ, SHOCK = 32, 31
JOBS = {  # the optimizer, its rate, the delay, the leaves, LoRA's rank and the steps
    "adamw": ("adamw", 3e-3, 0, 16, 0, 1000),
    "muon": ("muon", 3e-3, 1, 16, 0, 1000),
    "hot": ("adamw", 1e-1, 0, 16, 0, 1000),
    "two_leaves": ("adamw", 3e-3, 0, 2, 0, 3000),
    "many_leaves": ("muon", 3e-3, 1, 256, 0, 100),
    "lora": ("adamw", 3e-3, 0, 16, 4, 500),
}


class Scaled(nn.Module):
    def __init__(self):
        self.model = Llama(LlamaConfig(vocab=1024, dim=64, layers=2, heads=4, kv_heads=4, ffn=128))

    def forward(self, batch):
        loss = self.model(batch)
        return nn.Loss(loss.values * batch["scale"])


def job_of(text, name, factor, uncapped, gradients="integer"):
    kind, lr, delay, leaves, rank, steps = JOBS[name]
    tokens = np.fromfile(text, np.uint8).astype(np.int32)
    rows = tokens[: len(tokens) // (SEQ + 1) * (SEQ + 1)].reshape(-1, SEQ + 1)
    data = {"inputs": rows[:, :-1], "targets": rows[:, 1:], "scale": np.ones((len(rows), SEQ))}
    train = samebits.Train(steps, leaves, gradients=gradients, delay=delay * (gradients != "fp32"))
    rest = samebits.Optimizer(kind, lr=lr), samebits.Schedule(warmup=20)
    lora = LoRA(rank=rank) if rank else None
    spec = samebits.Job(Scaled(), data, train, *rest, lora=lora).spec
    later = Span(spec.rows(SHOCK).lo, spec.rows(SHOCK + 12).hi)
    data["scale"][spec.order(rows, later)] = factor
    job = samebits.Job(Scaled(), data, train, *rest, lora=lora)
    return job.with_spec(replace(job.spec, uncapped_sums=uncapped))


def train(job):
    bits, into_gradients = [], IntegerSums.into_gradients

    def counting(sums):
        values = np.concatenate([each.ravel() for each in sums._sums.values()])
        room = np.empty(most_code_bytes(len(values)), np.uint8)
        bits.append(8 * _native.encode_integers(values, room) / len(values))
        return into_gradients(sums)

    IntegerSums.into_gradients = counting
    trainer = Reference(job)
    records = [trainer.step() for _ in range(job.spec.train.steps)]
    IntegerSums.into_gradients = into_gradients
    flagged = [each.step for each in records if each.metrics]
    loss = np.mean([each.loss for each in records[-len(records) // 10 :]])
    later = np.mean(bits[20:])
    return f"saturated {flagged}, loss {loss:.4f}, bits {bits[0]:.1f} first, {later:.2f} after 20"


def errors(job, in_floats):
    trainer, exact, found = Reference(job), Reference(in_floats), []
    for step in range(1, SHOCK + 12):
        if step >= SHOCK - 1:
            for name, weights in trainer.weights_read.items():
                exact.arrays[name][0][:] = weights
            ours, theirs = (each.gradients(step)[2] for each in (trainer, exact))
            error = sum(np.sum(np.float64(ours[name] - theirs[name]) ** 2) for name in ours)
            size = sum(np.sum(np.float64(each) ** 2) for each in theirs.values())
            found.append(f"{np.sqrt(error / size):.3g}")
        trainer.step()
    return " ".join(found)


text, name, what = sys.argv[1:]
for factor in {"train": [1], "burst": [1e3, 1e8], "drop": [1e-2, 1e-3, 1e-5, 1e-8]}[what]:
    for uncapped in False, True:
        job = job_of(text, name, factor, uncapped)
        if what == "train":
            result = train(job)
        else:
            result = errors(job, job_of(text, name, factor, False, "fp32"))
        print(name, factor, "new" if uncapped else "old", result, flush=True)
