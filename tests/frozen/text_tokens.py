"""How text_tokens/ was made, once. Don't make it again.

Its run has recorded samples of the tokens of a text, which is gone. `prepare` made a.npy of it.
The run `several` had that text between two others.
"""

import json
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import samebits

STORED = Path(__file__).with_suffix("")
CONFIG = """\
model = {kind = "llama", vocab = 256, dim = 4, ffn = 4, layers = 1, heads = 2}
train = {steps = 4, batch = 2}
data.seq = 8
"""


def make():
    socket.gethostname = lambda: "host"
    STORED.mkdir()
    (STORED / "job.toml").write_text(CONFIG)
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        text, tokens = Path(folder, "a.jsonl"), Path(folder, "a.npy")
        text.write_text(json.dumps({"text": " ".join(str(number**2) for number in range(100))}))
        prepare = [sys.executable, "-m", "samebits", "prepare", text, "--out", tokens]
        subprocess.run(prepare, check=True)
        shutil.copy(tokens, STORED)
        keys = {"data.kind": "text", "data.files": str(text)}
        samebits.train_reference(STORED / "job.toml", STORED / "run", until=2, overrides=keys)


def make_several():
    socket.gethostname = lambda: "host"
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        for power in 1, 2, 3:
            text = " ".join(str(number**power) for number in range(100))
            Path(folder, f"{power}.jsonl").write_text(json.dumps({"text": text}))
        keys = {"data.kind": "text", "data.files": f"{folder}/*.jsonl"}
        samebits.train_reference(STORED / "job.toml", STORED / "several", until=2, overrides=keys)


if __name__ == "__main__":
    make()
    make_several()
