"""How unlike_config/ was made, once, by the release after 0.3.0. Don't make it again.

Its module is a Llama of transformers whose head has a bias, which its config doesn't describe.
run.txt has all of its steps: a copy of the run went on.
"""

import shutil
import socket
import tempfile
from pathlib import Path

import numpy as np

import samebits
from tests import needs
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
SAVED = 2
_IDS = np.arange(20).reshape(4, 5) * 3 % 7
DATA = {"inputs": _IDS[:, :-1], "targets": _IDS[:, 1:]}


def make():
    socket.gethostname = lambda: "host"
    torch, transformers = needs.module("torch"), needs.module("transformers")
    torch.manual_seed(0)
    sizes = {"hidden_size": 4, "intermediate_size": 4, "num_hidden_layers": 1}
    config = transformers.LlamaConfig(**sizes, num_attention_heads=1, vocab_size=7)
    module = transformers.LlamaForCausalLM(config)
    module.lm_head = torch.nn.Linear(4, 7)
    model, weights = samebits.from_torch(module)
    job = samebits.Job(model, DATA, samebits.Train(4, 2), weights=weights)
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder) / "run"
        samebits.train_reference(job, run, until=SAVED)
        shutil.copytree(run, STORED / "run", ignore=shutil.ignore_patterns("cluster"))
        samebits.train_reference(job, run)
        (STORED / "run.txt").write_text(steps_of(run))


if __name__ == "__main__":
    make()
