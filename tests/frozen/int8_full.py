"""How int8_full/ was made, once, by the release after 0.4.0. Don't make it again.

It has specs in the precision `int8-full`, and a line for each step.
"""

from functools import partial
from pathlib import Path

import numpy as np

from samebits import Job, LoRA, Optimizer, Train
from samebits.arithmetic import random
from samebits.models.gpt2 import GPT2, GPT2Config
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig
from samebits.reference.trainer import Reference
from tests.frozen.test_arithmetic1 import line

STORED, STEPS, VOCAB = Path(__file__).with_suffix(""), 8, 301
NAMES = ("experts", "gpt2", "lora")


def rows():
    """A row, and half of the vocabulary, each have one whole block of int8 and a ragged one."""
    tokens, draws = random.uniform(3, "rows", 0, 0, 2 * 12 * 170).reshape(2, 12, 170)
    tokens = np.int32(tokens * tokens * VOCAB)
    return {"inputs": tokens, "targets": np.roll(tokens, 1, 1), "mask": draws < 0.9}


def job(name):
    train = partial(Train, STEPS, 2, precision="int8-full", max_tp=2)
    if name == "gpt2":
        return Job(GPT2(GPT2Config(32, 1, 2, VOCAB, 170)), rows(), train(), Optimizer(lr=0.01))
    if name == "lora":
        model = Llama(LlamaConfig(32, 1, 2, 64, VOCAB, kv_heads=1, qk_norm=True, init_std=0.1))
        lora = LoRA(rank=4, layers=("query", "gate", "head"))
        return Job(model, rows(), train(gradients="bf16"), Optimizer(lr=0.01), lora=lora)
    experts = ExpertsConfig(4, 2, 32, shared_ffn=16, balancing_loss=0.01)
    model = Llama(LlamaConfig(32, 1, 2, 16, VOCAB, experts=experts, init_std=0.1))
    return Job(model, rows(), train(gradients="integer", delay=1), Optimizer("muon", lr=0.01))


def steps_of(reference):
    return "".join(f"{line(reference.step())}\n" for _ in range(STEPS))


if __name__ == "__main__":
    STORED.mkdir()
    for name in NAMES:
        (STORED / f"{name}.json").write_bytes(job(name).spec.encode())
        (STORED / f"{name}.txt").write_text(steps_of(Reference(job(name))))
