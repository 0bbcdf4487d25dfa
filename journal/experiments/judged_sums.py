"""How often ordinary jobs compute a step twice, with and without `judged_sums`.

    python journal/experiments/judged_sums.py TEXT JOB

It also prints the worst error of any parameter's gradient against the float64 sum of its terms.
"""

import sys

import numpy as np
from msgspec.structs import replace

import samebits
from samebits.models import LoRA, pretrained
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.reference.integer_sums import IntegerSums
from samebits.reference.trainer import Reference

JOBS = {  # the optimizer, the delay, the leaves, LoRA's rank and the steps
    "adamw": ("adamw", 0, 16, 0, 300),
    "two_leaves": ("adamw", 0, 2, 0, 600),
    "muon": ("muon", 1, 16, 0, 300),
    "lora": ("adamw", 0, 16, 4, 200),
    "experts": ("adamw", 0, 16, 0, 200),
    "published_lora": ("adamw", 0, 8, 8, 40),
}


def job_of(text, name):
    kind, delay, leaves, rank, steps = JOBS[name]
    experts = ExpertsConfig(32, 2, 32, balancing_loss=0.01) if name == "experts" else None
    model, weights = Llama(LlamaConfig(64, 2, 4, 128, 256, qkv_bias=True, experts=experts)), None
    tokens, rate = np.fromfile(text, np.uint8).astype(np.int32), 3e-3
    if name == "published_lora":
        from tokenizers import Tokenizer

        source, rate = "HuggingFaceTB/SmolLM2-135M-Instruct", 2e-4
        model, weights = pretrained(source)
        tokens = np.int32(Tokenizer.from_pretrained(source).encode(open(text).read()).ids)  # noqa: SIM115
    rows = tokens[: len(tokens) // 33 * 33].reshape(-1, 33)
    data = {"inputs": rows[:, :-1], "targets": rows[:, 1:]}
    train = samebits.Train(steps, leaves, gradients="integer", delay=delay)
    rest = samebits.Optimizer(kind, lr=rate), samebits.Schedule(warmup=20)
    lora = LoRA(rank=rank) if rank else None
    return samebits.Job(model, data, train, *rest, weights=weights, lora=lora)


def add(sums, leaf, use, gradient, real=IntegerSums.add):
    exact, name = vars(sums).setdefault("exact", {}), sums._graph.uses[use].parameter
    exact[name] = exact.get(name, 0) + gradient.astype(float)
    real(sums, leaf, use, gradient)


def into_gradients(sums, real=IntegerSums.into_gradients):
    found, norm = real(sums), np.linalg.norm
    worst.append(max(norm(found[k] - x) / norm(x) for k, x in sums.exact.items() if x.any()))
    return found


IntegerSums.add, IntegerSums.into_gradients = add, into_gradients
for judged in True, False:
    job, worst = job_of(*sys.argv[1:]), []
    trainer = Reference(job.with_spec(replace(job.spec, judged_sums=judged)))
    records = [trainer.step() for _ in range(job.spec.train.steps)]
    retried = [each.step for each in records if any("retried/" in key for key in each.metrics)]
    loss = np.mean([each.loss for each in records[-len(records) // 10 :]])
    print(sys.argv[2], judged, f"retried {retried}, worst {max(worst):.2f}, loss {loss:.4f}")
    sys.stdout.flush()
