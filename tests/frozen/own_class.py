"""How own_class/ was made, once, by release 0.4.0. Don't make it again.

Its module is a subclass of transformers' Llama with another activation. run.txt has its steps.
"""

import shutil
import socket
from pathlib import Path

import samebits
from tests import needs
from tests.frozen.later_runs import steps_of
from tests.frozen.unlike_config import DATA

STORED = Path(__file__).with_suffix("")


def freeze():
    socket.gethostname = lambda: "host"
    torch, transformers = needs.module("torch"), needs.module("transformers")

    class WithRelu(transformers.LlamaForCausalLM):
        def __init__(self, config):
            super().__init__(config)
            self.model.layers[0].mlp.act_fn = torch.nn.ReLU()

    torch.manual_seed(0)
    sizes = {"hidden_size": 4, "intermediate_size": 4, "num_hidden_layers": 1}
    config = transformers.LlamaConfig(**sizes, num_attention_heads=1, vocab_size=7)
    model, weights = samebits.from_torch(WithRelu(config))
    job = samebits.Job(model, DATA, samebits.Train(2, 2), weights=weights)
    samebits.train_reference(job, STORED / "run")
    shutil.rmtree(STORED / "run/cluster")
    (STORED / "run.txt").write_text(steps_of(STORED / "run"))


if __name__ == "__main__":
    freeze()
