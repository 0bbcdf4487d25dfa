"""Runs hash this script, so never edit it. Its arguments are a folder, a step and names."""

import sys

import numpy as np

import samebits
from samebits import Job, LoRA, Optimizer, Train, nn
from samebits.arithmetic import random
from samebits.models.llama import ExpertsConfig, Llama, LlamaConfig

STEPS = 8


def uniform(name, *shape):
    return random.uniform(0, name, 0, 0, int(np.prod(shape))).reshape(shape)


def tokens():
    ids = np.int32(uniform("ids", 12, 9) * 11)
    return {"inputs": ids[:, :-1], "targets": ids[:, 1:], "mask": uniform("mask", 12, 8) < 0.6}


class Rewarded(nn.Module):
    def __init__(self):
        self.layer, self.head = nn.Linear(6, 6), nn.Linear(6, 1)

    def forward(self, batch):
        return (self.head(self.layer(self.layer(batch["x"]).tanh())) * batch["reward"]).mean()


def sums():
    """A layer that is used twice, a small input, and steps without a gradient."""
    x = (uniform("x", 32, 6) - 0.5) * np.float32([1, 1, 1, 1, 1, 2**-10])
    data = {"x": x, "reward": np.float32(uniform("reward", 32, 1) < 0.2)}
    return Job(Rewarded(), data, Train(STEPS, 4, gradients="integer"))


class Padded(nn.Module):
    def __init__(self):
        self.first, self.head = nn.Linear(4, 8), nn.Linear(8, 3)

    def forward(self, batch):
        logits = self.head(nn.layer_norm(self.first(batch["x"]))) + np.float32([-45, 0, 0])
        return nn.Loss(
            -logits.softmax(-1)[..., 0].clamp(1e-30).log() + logits[..., 1], batch["mask"]
        )


def padded():
    """Raw padding in int8, and a probability under exp(-38)."""
    mask = uniform("mask", 8, 32) < 0.7
    data = {"x": np.where(mask[..., None], uniform("x", 8, 32, 4), -999), "mask": mask}
    return Job(Padded(), data, Train(STEPS, 4, precision="int8"))


class ByRow(Llama):
    def forward(self, batch):
        losses = nn.cross_entropy(self.logits(batch["inputs"]), batch["targets"], batch["mask"])
        return losses.values.sum(1).mean()


def sparse_model(kind):
    experts = ExpertsConfig(4, 2, 4, dense_layers=(0,), balancing_loss=0.1, bias_rate=0.01)
    return kind(LlamaConfig(8, 2, 2, 4, 11, experts=experts, init_std=0.3))


def balanced():
    return Job(sparse_model(ByRow), tokens(), Train(STEPS, 4))


def adapters():
    lora = LoRA(2, layers=("gate", "up", "down"))
    return Job(sparse_model(Llama), tokens(), Train(STEPS, 4), lora=lora)


class TiedHead(nn.Module):
    def __init__(self):
        self.embed, self.up, self.down = nn.Embedding(11, 8), nn.Linear(8, 8), nn.Linear(8, 8)
        self.head_bias = nn.Parameter((2, 4), 0.5)

    def forward(self, batch):
        x = self.embed(batch["inputs"])
        x = x + self.down(nn.gelu(self.up(x))) + self.head_bias.flatten()
        return nn.cross_entropy(x @ self.embed.weight.T, batch["targets"], batch["mask"])


def roles():
    train = Train(STEPS, 4, gradients="integer", delay=1)
    return Job(TiedHead(), tokens(), train, Optimizer("muon"))


JOBS = {job.__name__: job for job in (sums, padded, balanced, adapters, roles)}

if __name__ == "__main__":
    folder, until, *names = sys.argv[1:]
    for name in names:
        samebits.train_reference(JOBS[name](), f"{folder}/{name}", until=int(until))
