"""GRPO: SmolLM2-135M learns from its own samples to name the larger of two numbers.

Run it with a folder for the run, and any number of ranks: python examples/grpo.py runs/grpo 2
"""

import re
import sys

import numpy as np

import samebits
from samebits import nn
from samebits.arithmetic import random

GROUP = 8  # samples of each question
SEQ = 24  # tokens in a row, padding included


class GRPO(nn.Module):
    def __init__(self, lm):
        self.lm = lm

    def forward(self, batch):
        mask = batch["mask"]
        log_probs = -nn.cross_entropy(
            self.lm.logits(batch["inputs"]), batch["targets"], mask
        ).values
        nn.metric("reward", batch["reward"])
        nn.metric("sampler_gap", (log_probs - batch["log_probs"]).abs(), mask)
        # Each batch is trained on once, by the weights that sampled it. So GRPO's ratio of
        # probabilities is exactly 1, nothing is ever clipped, and this has the same gradient.
        return nn.Loss(-log_probs * batch["advantage"], mask)


def empty_rows(count):
    return {
        "inputs": np.zeros((count, SEQ), int),
        "targets": np.zeros((count, SEQ), int),
        "mask": np.zeros((count, SEQ), bool),
        "log_probs": np.zeros((count, SEQ)),
        "reward": np.zeros((count, 1)),
        "advantage": np.zeros((count, 1)),
    }


def is_right(text, pair):
    """Whether the first number in the answer is the larger one."""
    return re.findall(r"\d+", text)[:1] == [str(max(pair))]


def rollouts(model, step, count):
    numbers = 10 + 90 * random.uniform(0, "questions", step, 0, 2 * count // GROUP)
    pairs = numbers.astype(int).reshape(-1, 2).repeat(GROUP, axis=0)
    prompts = [f"Which is larger, {a} or {b}?\nAnswer:" for a, b in pairs]
    samples = model.generate(prompts, max_tokens=6, temperature=1.0, stop="\n", seed=step)
    rows = empty_rows(count)
    for row, (sample, pair) in enumerate(zip(samples, pairs, strict=True)):
        tokens = sample.prompt + sample.sampled
        answer = slice(len(sample.prompt) - 1, len(tokens) - 1)
        rows["inputs"][row, : answer.stop] = tokens[:-1]
        rows["targets"][row, : answer.stop] = tokens[1:]
        rows["mask"][row, answer] = True
        rows["log_probs"][row, answer] = sample.log_probs
        rows["reward"][row] = is_right(sample.text, pair)
    groups = rows["reward"].reshape(-1, GROUP)
    spread = groups.std(axis=1, keepdims=True) + 1e-6
    rows["advantage"] = ((groups - groups.mean(axis=1, keepdims=True)) / spread).reshape(-1, 1)
    return rows


def show(record):
    reward, gap = (record.metrics[f"train/{name}"] for name in ("reward", "sampler_gap"))
    print(f"step {record.step}  reward {reward:.2f}  sampler gap {gap}  {record.digest[:16]}")


lm, weights = samebits.pretrained("HuggingFaceTB/SmolLM2-135M")
example = empty_rows(2) | {"mask": np.ones((2, SEQ), bool)}
job = samebits.Job(
    GRPO(lm),
    samebits.Feed(rollouts, example),
    samebits.Train(steps=40, batch=8 * GROUP, leaf_rows=GROUP, precision="bf16"),
    samebits.Optimizer(lr=1e-5, weight_decay=0.0),
    samebits.Schedule(kind="constant"),
    weights=weights,
)

if __name__ == "__main__":
    samebits.train(job, sys.argv[1], ranks=int(sys.argv[2]), on_step=show)
