"""How several_sources/ was made, once, by release 0.4.0. Don't make it again.

distilled  two published models on packed rows, with a tokenizer and a chat template on disk
tied       starting weights that have a tied matrix under both of its names
continued  LoRA from an adapter that holds a layer whole

NAME.export is each run's export, with its hashes in samebits.json.
"""

import os
import shutil
import socket
from pathlib import Path

import numpy as np

import samebits
from samebits import Job, LoRA, Tokens, Train
from samebits.data.text.tokenizer import BYTES, TokenizerName
from samebits.interop.hf.folder import tokenizer_files
from tests.frozen import starting_weights

STORED = Path(__file__).with_suffix("")
MADE_IN = Path("/tmp/several-sources")
NAMES = ("distilled", "tied", "continued")


def data_of(folder):
    return Tokens(folder / "tokens.npy", seq=5, vocab=11, documents=0)


def freeze():
    socket.gethostname = lambda: "node-a"
    for name in ("base", "other"):
        shutil.copytree(starting_weights.STORED / name, MADE_IN / name)
    os.chdir(MADE_IN)
    for name, content in tokenizer_files(TokenizerName(BYTES), "llama", 256).files.items():
        Path("base", name).write_bytes(content)
    Path("base/chat_template.jinja").write_text("{{ messages[0].content }}")
    np.save("tokens.npy", np.arange(41, dtype=np.int32) * 3 % 11)
    data, train = data_of(MADE_IN), Train(2, 2)

    def train_as(name, model, **options):
        samebits.train(Job(model, data, train, **options), name, ranks=1)
        shutil.rmtree(MADE_IN / name / "cluster", ignore_errors=True)
        samebits.export(name, f"{name}.export", adapter="lora" in options)

    student, weights = samebits.pretrained("base")
    model = starting_weights.Distillation(student, samebits.pretrained("other")[0])
    train_as("distilled", model, weights=weights)
    arrays = samebits.state_dict(starting_weights.STORED / "tied")
    train_as("tied", samebits.pretrained("other")[0], weights=arrays)
    model, weights = samebits.pretrained("other")
    train_as("first", model, weights=weights, lora=LoRA(2, layers=("query",), train=("up",)))
    train_as("continued", model, weights="first.export", lora=LoRA(2, layers=("query", "up")))
    shutil.copytree(MADE_IN, STORED, ignore=shutil.ignore_patterns("first*", "other"))


if __name__ == "__main__":
    freeze()
