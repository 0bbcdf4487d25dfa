"""How fourth_rules/ was made, once, by the release after 0.3.0. Don't make it again.

Its text is long enough to be cut, and its tokenizer has tokens that span spaces. run.txt has all of
its steps: a copy of the run went on.
"""

import json
import shutil
import socket
import tempfile
from pathlib import Path

import samebits
from tests import needs
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
SAVED = 2
CONFIG = """\
model = {kind = "llama", dim = 4, layers = 1, heads = 1, ffn = 4, vocab = 32}
data = {kind = "text", files = "long.txt", tokenizer = "tokenizer", seq = 8}
train = {steps = 4, batch = 2}
"""


def write_inputs(home):
    words = ["one", "two", "ten", "net", "now"]
    (home / "long.txt").write_text(" ".join(words[n * n % 7 % 5] for n in range(12_000)))
    (home / "job.toml").write_text(CONFIG)


def make():
    socket.gethostname = lambda: "host"
    library = needs.module("tokenizers")
    with tempfile.TemporaryDirectory() as folder:
        write_inputs(home := Path(folder))
        tokenizer = library.Tokenizer(library.models.BPE())
        trainer = library.trainers.BpeTrainer(vocab_size=20, special_tokens=["<end>"])
        tokenizer.train_from_iterator([(home / "long.txt").read_text()], trainer)
        (home / "tokenizer").mkdir()
        tokenizer.save(str(home / "tokenizer/tokenizer.json"))
        (home / "tokenizer/tokenizer_config.json").write_text(json.dumps({"eos_token": "<end>"}))
        samebits.train_reference(home / "job.toml", home / "run", until=SAVED)
        for name in "run", "tokenizer":
            shutil.copytree(home / name, STORED / name)
        samebits.train_reference(home / "job.toml", home / "run")
        (STORED / "run.txt").write_text(steps_of(home / "run"))


if __name__ == "__main__":
    make()
