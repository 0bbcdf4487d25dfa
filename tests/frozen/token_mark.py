"""How token_mark/ was made, once. Don't make it again.

Its run names no tokenizer, and has the mark that `prepare` gave its file of bytes.
"""

import socket
import tempfile
from pathlib import Path

import samebits

STORED = Path(__file__).with_suffix("")
JOB = """
model = {kind = "llama", dim = 4, layers = 1, heads = 1, ffn = 4, vocab = 256}
data = {files = "a.npy", seq = 4}
train = {steps = 2, batch = 2}
"""


def config(folder):
    (folder / "a.txt").write_text("The type of each byte is known.\n")
    samebits.prepare(folder / "a.txt", folder / "a.npy")
    (folder / "job.toml").write_text(JOB)
    return folder / "job.toml"


if __name__ == "__main__":
    socket.gethostname = lambda: "host"
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        samebits.train_reference(config(Path(folder)), STORED / "run", until=1)
