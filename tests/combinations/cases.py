"""Seeded jobs that combine every feature of the spec, and layouts to run them in."""

import json
import random

import numpy as np

import samebits
from samebits import nn
from samebits.job import load
from tests import needs
from tests.models import folders

STEPS = 8
INTEGER = {"train.gradients": "integer", "cluster.spot_checks": 1}
DELAY = INTEGER | {"train.delay": 1, "optimizer.kind": "muon"}
END = 1  # the token that ends a document
_SMALL = {"hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 4, "vocab_size": 409}
_GATED = _SMALL | {"intermediate_size": 48, "num_key_value_heads": 2, "pad_token_id": 0}
IMPORTED = {
    "gemma3_text": _GATED | {"head_dim": 8, "sliding_window": 4},
    "phi3": _GATED | {"eos_token_id": 0},
    "olmo2": _GATED | {"eos_token_id": 0},
    "gpt_neox": _SMALL | {"intermediate_size": 48},
    "opt": _SMALL | {"ffn_dim": 48, "word_embed_proj_dim": 32},
}


class Routed(nn.Module):
    """A user's model: two losses, metrics, shared and frozen weights, and layers of odd sizes."""

    def __init__(self, dim, vocab):
        self.embed, self.gate = nn.Embedding(vocab, dim), nn.Linear(dim, 3)
        self.ups = nn.ModuleList([nn.ColumnLinear(dim, 72) for _ in range(3)])
        self.downs = nn.ModuleList([nn.RowLinear(72, dim) for _ in range(3)])
        self.norm, self.head = nn.LayerNorm(dim), nn.ColumnLinear(dim, vocab - vocab % 8)
        self.ups[1].weight.requires_grad = False

    def forward(self, batch):
        x = first = self.embed(batch["inputs"])
        gates = nn.softmax(self.gate(x), -1)
        for layer in (0, 1, 2, 0):
            x = x + self.downs[layer](nn.dropout(nn.gelu(self.ups[layer](self.norm(x))), 0.1))
            if layer:
                nn.metric(f"size{layer}", (x * x).mean(-1))
        x = x * nn.topk(gates, 1)[0] + first
        logits = self.head(x)
        loss = nn.cross_entropy(logits, batch["targets"].clamp(0, 15), batch["mask"])
        nn.metric("gate", gates.amax(-1))
        return loss + nn.Loss(0.01 * (gates * gates).sum(-1), batch["mask"])


def _from_torch(dim, vocab):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.embed, self.head = torch.nn.Embedding(vocab, dim), torch.nn.Linear(dim, vocab)
            layer = torch.nn.TransformerEncoderLayer(dim, 2, 72, batch_first=True)
            self.body = torch.nn.TransformerEncoder(layer, 2, enable_nested_tensor=False)

        def forward(self, inputs, targets):
            x = self.body(first := self.embed(inputs))
            logits = self.head(x)
            loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), targets.flatten())
            right = (logits.argmax(-1) == targets).float()
            return {"loss": loss, "metrics": {"right": right.mean(), "size": first.abs().mean()}}

    torch.manual_seed(0)
    return samebits.from_torch(Module())


class Case:
    """A config as dotted keys, and its files in `folder`. `fixed` keys aren't left to chance."""

    lengths = 5, 9, 17, 31

    def __init__(self, seed, folder, pytorch, fixed=None, in_stages=False):
        self.in_stages = in_stages
        self.rng, self.folder, self.fixed = random.Random(seed), folder, fixed or {}
        self.numbers = np.random.default_rng(seed)
        self.kind = self.rng.choice(self._kinds(pytorch))
        self.scripted = self.kind in ("own", "module")
        self.vocab = 409 if self.kind in ("published", "imported") else self.pick(61, 96, 259)
        self.keys = self._model() | self._data() | self._recipe() | self._lora()
        self.keys |= {"eval.every": 2, "eval.norms_every": self.pick(1, 3), "eval.batches": 99}
        self.keys |= {"checkpoint.every": 2, "checkpoint.keep": 99, "cluster.timeout": 120}

    def pick(self, *choices):
        return self.rng.choice(choices)

    def some(self, keys, chance=0.4):
        return {key: value for key, value in keys.items() if self.rng.random() < chance}

    def _kinds(self, pytorch):
        return ["llama", "llama", "gpt2", "own"] + ["published", "imported", "module"] * 2 * pytorch

    def _model(self):
        if self.kind == "published":
            family = self.pick(*folders.FAMILIES)
            keys = {"pretrained": str(folders.saved(self.folder / "base", family))}
            keys |= self.some({"vocab": 420, "dropout": 0.1}, 0.3)
        elif self.kind == "imported":
            keys = {"pretrained": str(self._imported(self.pick(*IMPORTED)))}
        else:
            heads = self.pick(2, 4, 6)
            keys = {"kind": "gpt2" if self.kind == "gpt2" else "llama", "vocab": self.vocab}
            keys |= {
                "dim": heads * self.pick(6, 8, 34),
                "heads": heads,
                "tied": self.pick(0, 1) > 0,
            }
            keys |= {"layers": self.pick(1, 2, 3), "ffn": heads * self.pick(7, 12, 35)}
            keys |= self.some({"dropout": 0.1})
        if self.kind == "gpt2":
            keys |= {"positions": 40} | self.some({"attention_dropout": 0.2})
        elif self.kind == "llama":
            keys |= self.some({"kv_heads": 2, "head_dim": 10, "layers_without_rope": [0]})
            keys |= self.pick({}, {"qk_norm": True}, {"qkv_bias": True})
            keys |= self.pick({}, {"window": 3}, {"window": 5, "layers_without_window": [0]})
            keys |= self.some({"yarn": {"factor": 2.0, "original_positions": 16}}, 0.2)
        return {f"model.{key}": value for key, value in keys.items()}

    def _imported(self, family):
        torch, transformers = needs.module("torch"), needs.module("transformers")
        torch.manual_seed(0)
        config = transformers.AutoConfig.for_model(family, **IMPORTED[family])
        transformers.AutoModelForCausalLM.from_config(config).save_pretrained(self.folder / "base")
        return self.folder / "base"

    def _tokens(self, name, rows, masked=False):
        tokens = self.numbers.integers(2, self.vocab, rows * self.seq + 1)
        tokens[self.numbers.random(len(tokens)) < 0.15] = END
        if tokens[0] == END:  # Otherwise it would look like a token that starts texts.
            tokens[-1] = END
        np.save(self.folder / f"{name}.npy", tokens)
        if not masked:
            return {"files": f"{name}.npy"}
        np.save(self.folder / f"{name}-mask.npy", self.numbers.random(len(tokens)) < 0.6)
        return {"files": f"{name}.npy", "mask": f"{name}-mask.npy"}

    def _data(self):
        self.seq, masked = self.pick(*self.lengths), self.rng.random() < 0.3
        keys = {"data.seq": self.seq, "data.held_out": self.pick(1, 3, 7)}
        masked = masked and self.kind != "module"  # whose loss reads no mask, and no documents
        keys |= self.some(
            {"data.documents": END}, 0 if self.kind in ("imported", "module") else 0.4
        )
        if self.rng.random() < 0.5:
            weights = {"a": 0.7, "b": [[1, 0.2], [4, 0], [7, 2]], "c": [[3, 0.5]]}
            for rows, (name, weight) in zip((11, 40, 23), weights.items(), strict=True):
                source = self._tokens(name, rows, masked) | {"weight": weight}
                keys |= {f"data.sources.{name}.{key}": value for key, value in source.items()}
        else:
            keys |= {f"data.{key}": value for key, value in self._tokens("a", 37, masked).items()}
        for name, rows in self.some({"web": 2, "code": 13}).items():
            table = self._tokens(name, rows, masked)
            keys |= {f"held_out.{name}.{key}": value for key, value in table.items()}
        return keys

    def _batch(self):
        leaf, leaves = self.pick(1, 1, 2, 3), self.pick(1, 3, 4, 7, 10)
        ramp = [
            [last, leaf * self.rng.randint(1, leaves)] for last in self.pick((), (3,), (1, 4, 6))
        ]
        return {"train.leaf_rows": leaf, "train.batch": leaf * leaves, "train.ramp": ramp}

    def _precision(self):
        return {
            "train.precision": self.pick("fp32", "bf16", "int8"),
            "train.gradients": self.pick("fp32", "bf16"),
            "train.skip": sorted(self.rng.sample(range(1, STEPS + 1), self.pick(0, 1, 3))),
        }

    def _recipe(self):
        keys = {"train.steps": STEPS, "train.max_tp": self.pick(2, 6, 16), "optimizer.lr": 0.01}
        keys["optimizer.kind"] = self.pick("adamw", "muon", "muon", "sgd")
        groups = [{"match": "*.0.*", "lr": 0.003}, {"match": "*weight", "weight_decay": 0.3}]
        keys |= self.some({"optimizer.groups": groups, "optimizer.clip": 0})
        keys |= self.some({"train.non_finite": "skip"})
        wsd = {"kind": "wsd", "warmup": 2, "decay": 3}
        keys["schedule"] = self.pick({}, wsd, {"kind": "piecewise", "points": [[1, 0], [5, 1]]})
        return keys | self._batch() | self._precision()

    def _lora(self):
        if self.rng.random() < 0.6:
            return {}
        keys = {"lora.rank": self.pick(1, 3, 8)} | self.some({"lora.dropout": 0.1})
        if self.kind == "llama":
            keys |= self.some({"lora.layers": self.pick(["query"], ["down"], ["up", "value"])})
            keys |= self.some({"lora.train": ["embed"]})
        return keys

    def forked(self):
        """Other values for keys that a fork may change."""
        changed = self._batch() | self._precision() | {"train.steps": STEPS + 1}
        return changed | {key: 0.1 for key in self.keys if key.endswith("a.weight")}

    def job(self, changed=None):
        """The config's path, or for a user's model a Job; and the settings that it then lacks."""
        keys = self.keys | (changed or {}) | self.fixed
        path = self.folder / f"job{bool(changed):d}.toml"
        path.write_text("".join(f"{key} = {_toml(value)}\n" for key, value in keys.items()))
        if not self.scripted:
            return path, {}
        job, _ = load(path)
        spec, sections = job.draft, ("eval", "checkpoint", "cluster")
        model, weights, data = self._script(keys["model.dim"], job.data)
        return samebits.Job(
            model,
            data,
            spec.train,
            spec.optimizer,
            spec.schedule,
            weights=weights,
            lora=spec.lora,
            held_out=job.held_out,
            held_out_sets=job.held_out_sets,
        ), {key: value for key, value in keys.items() if key.startswith(sections)}

    def _script(self, dim, data):
        """A user's model, its starting weights and its data."""
        if self.kind == "own":
            return Routed(dim, self.vocab), None, data
        return *_from_torch(dim, self.vocab), data

    def ranks(self, degrees, most=6):
        tp = self.pick(*(each for each in degrees if each <= most))
        return {
            "tp": tp,
            "ranks": tp * self.rng.randint(1, most // tp),
            "threads": self.pick(1, 1, 2),
        }

    def layout(self, degrees, settings):
        """Keywords of `train`. A TP group may lie across hosts, and hosts may be unequal."""
        ranks = self.ranks(degrees)
        wishes = {"layout.recompute": True, "layout.micro_batch": self.pick(1, 2, 3)}
        wishes |= {"layout.link_gbit": 0.1, "layout.isa": "plain", "trace.first": 5}
        hosts = min(ranks["ranks"], self.pick(1, 2, 2, 3, 4))
        if self.in_stages:
            tp, hosts = self.pick(*(each for each in degrees if each <= 2)), self.pick(2, 3, 4)
            ranks |= {"tp": tp, "ranks": tp * hosts}
            settings = settings | {"layout.stages": self.rng.randint(2, hosts)}
        return ranks | {"hosts": hosts, "overrides": settings | self.some(wishes)}


def _toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_toml(each)}" for key, each in value.items()) + "}"
    return f"[{', '.join(map(_toml, value))}]" if isinstance(value, list) else json.dumps(value)
