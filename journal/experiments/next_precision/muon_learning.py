"""Whether Muon learns as well with its products in int8. Prints each run's held-out loss.

    python journal/experiments/next_precision/muon_learning.py FOLDER TASK OPERANDS:SEED...

OPERANDS is BF16 or INT8. Each run uses a copy of the source in which Muon has those, and one core.
The text is this Python's own library, as bytes. Passes are in int8-full on both sides.
"""

import os
import random
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np

import samebits

TASKS = {  # dim, layers, ffn, seq, batch, steps
    "wide": (256, 3, 768, 256, 8, 800),
    "long": (128, 2, 384, 128, 8, 10_000),
}
CONFIG = """
[model]
kind = "llama"
dim = {0}
layers = {1}
heads = 4
ffn = {2}
vocab = 256
[data]
kind = "tokens"
seq = {3}
files = "train.npy"
held_out = "held.npy"
[train]
batch = {4}
leaf_rows = {4}
steps = {5}
max_tp = 1
precision = "int8-full"
[optimizer]
kind = "muon"
lr = 3e-3
[schedule]
warmup = 50
"""


def write_corpus(folder):
    library = Path(sysconfig.get_path("stdlib"))
    files = sorted(x for x in library.rglob("*.py") if "site-packages" not in x.parts)
    random.Random(0).shuffle(files)
    for name, own, most in ("held", files[:60], 1 << 18), ("train", files[60:], None):
        text = b"".join(x.read_bytes()[:50_000] for x in own)[:most]
        np.save(folder / f"{name}.npy", np.frombuffer(text, np.uint8).astype(np.uint16))


def source_with(folder, operands):
    copy = folder / operands / "samebits"
    if not copy.exists():
        shutil.copytree(Path(samebits.__file__).parent, copy)
        for name in "muon.py", "newton_schulz.py":
            path = copy / "optim" / name
            path.write_text(path.read_text().replace("Format.BF16", f"Format.{operands}"))
    return copy.parent


if __name__ == "__main__":
    folder, task = Path(sys.argv[1]).resolve(), sys.argv[2]
    folder.mkdir(exist_ok=True)
    if not (folder / "train.npy").exists():
        write_corpus(folder)
    (folder / f"{task}.toml").write_text(CONFIG.format(*TASKS[task]))
    for run in sys.argv[3:]:
        operands, seed = run.split(":")
        name = f"{task}-{operands}-{seed}"
        line = f"-m samebits train {task}.toml --run {name} --ranks 1 --set train.seed={seed}"
        environment = os.environ | {"PYTHONPATH": str(source_with(folder, operands))}
        with open(folder / f"{name}.log", "w") as log:
            subprocess.run(
                [sys.executable, *line.split()], cwd=folder, env=environment, stdout=log, stderr=log
            )
        lines = (folder / f"{name}.log").read_text().splitlines()
        print(name, *[x for x in lines if "held" in x][-1:], flush=True)
