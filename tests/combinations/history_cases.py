"""Seeded jobs that add experts, hybrids, feeds, increments and `int8-full` to those of cases.py."""

import random
from functools import partial

import numpy as np

import samebits
from samebits import nn
from tests.combinations.cases import DELAY, INTEGER, Case

_EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 16}


class Hybrid(nn.Module):
    """The delta rule, attention and experts. The seed chooses its output layer and its loss."""

    def __init__(self, dim, vocab, seed):
        rng = random.Random(seed)
        self.cap, self.z_loss, self.smoothing = (rng.choice([0, x]) for x in (5, 0.01, 0.1))
        self.embed, self.norm = nn.Embedding(vocab, dim), nn.RMSNorm(dim)
        self.query, self.key, self.value = (nn.ColumnLinear(dim, 40) for _ in range(3))
        self.decay, self.beta = nn.ColumnLinear(dim, 4), nn.ColumnLinear(dim, 4)
        self.conv = nn.CausalConv(40, 3)
        self.mixed, self.attended = nn.RowLinear(40, dim), nn.RowLinear(40, dim)
        self.router = nn.Router(dim, experts=4, choices=2)
        self.experts = nn.Experts(dim, hidden=10, count=4)
        self.head = rng.choice([None, nn.ColumnLinear(dim, vocab, padded=True)])

    def logits(self, inputs, documents):
        x = self.embed(inputs)
        y = self.norm(x)
        q, k, v = self.query(y), self.key(y), nn.silu(self.conv(self.value(y), documents))
        gates = -nn.softplus(self.decay(y)), self.beta(y).sigmoid()
        x = x + self.mixed(nn.gated_delta_rule(q, k, v, *gates, documents=documents))
        y = self.norm(x)
        q, k, v = self.query(y), self.key(y), self.value(y)
        x = x + self.attended(nn.attention(q, k, v, 4, documents=documents))
        y = self.norm(x)
        routing = self.router(y)
        x = self.norm(x + self.experts(y, routing.chosen, routing.weights))
        logits = self.head(x) if self.head else nn.linear(x, self.embed.weight)
        return nn.tanh(logits / self.cap) * self.cap if self.cap else logits

    def forward(self, batch):
        logits, mask = self.logits(batch["inputs"], batch.get("documents")), batch.get("mask")
        if "reward" in batch:
            loss = nn.cross_entropy(logits, batch["targets"], mask)
            nn.metric("off_policy", (-loss.values != batch["log_probs"]).float(), mask)
            return nn.Loss(loss.values * batch["reward"], mask)
        loss = nn.cross_entropy(logits, batch["targets"], mask, label_smoothing=self.smoothing)
        if self.z_loss:
            return loss + nn.Loss(self.z_loss * logits.logsumexp(-1) ** 2, mask)
        return loss


def _rows(length, samples):
    """Padded rows of samples, each a prompt, an answer and the answer's log-probabilities."""
    tokens = np.zeros((len(samples), length + 1), int)
    mask, log_probs = np.zeros((len(samples), length), bool), np.zeros((len(samples), length))
    for row, (prompt, answer, numbers) in enumerate(samples):
        targets = slice(len(prompt) - 1, len(prompt + answer) - 1)
        tokens[row, : targets.stop + 1] = prompt + answer
        mask[row, targets] = True
        log_probs[row, targets] = numbers
    shifted = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:], "mask": mask}
    return shifted | {"log_probs": log_probs, "reward": tokens[:, 3:4] % 2 - 0.3}


def _sampled(length, model, step, count):
    prompts = [[2 + row, step][: 1 + row % 2] for row in range(count)]
    most = random.Random(step).randint(3, length - 1)
    found = model.generate(prompts, max_tokens=most, temperature=1.0, seed=step)
    return _rows(length, [(each.prompt, each.tokens, each.log_probs) for each in found])


class HistoryCase(Case):
    lengths = 5, 17, 64, 70, 131

    def __init__(self, seed, folder, pytorch):
        super().__init__(seed, folder, pytorch)
        self.seed, self.is_fed = seed, self.kind == "own" and self.pick(False, True)
        if self.rng.random() < 0.75:
            self.fixed = self.pick(INTEGER, DELAY)
            self.keys |= {"checkpoint.sums": True, "checkpoint.every": self.pick(3, 5)}
        self.fixed = self.fixed | {"train.steps": 40}
        if "model.experts" in self.keys:
            self.keys.pop("lora.layers", None)  # which name those of an MLP
        if self.scripted:
            self.keys.pop("optimizer.groups", None)  # which name numbered layers
        if self.is_fed:  # Its rows have other fields than held-out ones, and sampling no dropout.
            self.keys = {key: value for key, value in self.keys.items() if "held_out" not in key}
            self.keys.pop("lora.dropout", None)

    def layout(self, degrees, settings):
        layout = super().layout(degrees, settings)
        if self.seq > max(Case.lengths):
            layout["overrides"].pop("layout.isa", None)  # The plain kernels would take minutes.
        return layout

    def _kinds(self, pytorch):
        return ["llama", "llama", "gpt2", "own", "own", "own"] + ["imported"] * 6 * pytorch

    def _model(self):
        keys = super()._model()
        if self.kind == "gpt2":
            keys["model.positions"] = max(self.lengths)
        if self.kind != "llama":
            return keys
        experts = {"count": self.pick(2, 4, 6), "choices": self.pick(1, 2), "ffn": self.pick(7, 40)}
        experts |= self.some({"shared_ffn": 12, "balancing_loss": 0.01, "bias_rate": 0.01})
        return keys | self.some({"model.experts": experts}, 0.7)

    def _imported(self, _):
        from tests.interop.pytorch.hybrids import FAMILIES, made

        sparse = FAMILIES["qwen3_5"][1] | _EXPERTS | {"shared_expert_intermediate_size": 16}
        kind, settings = self.pick(*FAMILIES.values(), ("qwen3_5_moe_text", sparse))
        made(kind, settings | {"vocab_size": self.vocab}).save_pretrained(self.folder / "base")
        return self.folder / "base"

    def _precision(self):
        return super()._precision() | self.some({"train.precision": "int8-full"}, 0.6)

    def _script(self, dim, data):
        if self.is_fed:
            example = _rows(self.seq, [([2], [3, 4, 5], [0.0] * 3)] * 2)
            data = samebits.Feed(partial(_sampled, self.seq), example)
        return Hybrid(dim, self.vocab, self.seed), None, data
