"""How own_layers/ was made, once, by release 0.4.0. Don't make it again, nor edit `Scaled`.

imported  LoRA on a Llama of transformers with a linear layer of the user's own
fresh     a published model with a layer replaced

NAME.txt has all of a run's steps: a copy of it went on.
"""

import shutil
import socket
from pathlib import Path

import numpy as np

import samebits
from samebits import Job, LoRA, Train
from tests import needs
from tests.frozen import replaced_layer
from tests.frozen.later_runs import steps_of
from tests.frozen.unlike_config import DATA

torch, transformers = needs.module("torch"), needs.module("transformers")
STORED = Path(__file__).with_suffix("")
MADE_IN = Path("/tmp/own-layers")
BASE = STORED.with_name("replaced_layer") / "base"


class Scaled(torch.nn.Linear):
    def forward(self, x):
        return super().forward(x) * 2


def imported(layer=Scaled):
    sizes = {"hidden_size": 4, "intermediate_size": 4, "num_hidden_layers": 1}
    config = transformers.LlamaConfig(**sizes, num_attention_heads=1, vocab_size=7)
    module = transformers.LlamaForCausalLM(config)
    module.model.layers[0].mlp.up_proj = layer(4, 4, bias=False)
    for p in module.parameters():
        p.data = torch.tensor((np.arange(p.numel()) * 5 % 13 - 6) / 8).float().view_as(p)
    model, weights = samebits.from_torch(module)
    return Job(model, DATA, Train(4, 2), weights=weights, lora=LoRA(2, layers=("up_proj",)))


def freeze():
    socket.gethostname = lambda: "host"
    base = shutil.copytree(BASE, MADE_IN / "base")
    for name, job in {"imported": imported(), "fresh": replaced_layer.job_of(base)}.items():
        samebits.train_reference(job, MADE_IN / name, until=2)
        shutil.copytree(MADE_IN / name, STORED / name, ignore=shutil.ignore_patterns("cluster"))
        samebits.train_reference(job, MADE_IN / name)
        (STORED / f"{name}.txt").write_text(steps_of(MADE_IN / name))
    shutil.rmtree(MADE_IN)


if __name__ == "__main__":
    freeze()
