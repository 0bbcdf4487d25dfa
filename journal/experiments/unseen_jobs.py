"""Writes jobs that nothing was tuned to, for `time_a_release.py`. Every release can read them.

    python journal/experiments/unseen_jobs.py FOLDER

Tokens follow Zipf's law. In `ragged`, a row's length is log-normal, and the rest of it is masked.
"""

import sys
from pathlib import Path

import numpy as np

ROWS = 2048
LLAMA = 'kind = "llama"\ndim = {}\nlayers = {}\nheads = {}\nkv_heads = {}\nffn = {}'
GPT2 = 'kind = "gpt2"\ndim = 640\nlayers = 7\nheads = 10\npositions = 448'
JOBS = {  # the model, its vocabulary, a row's tokens, and the batch
    "tiny": (LLAMA.format(96, 2, 4, 2, 272), 600, 80, 12),
    "packed": (LLAMA.format(384, 5, 6, 2, 1088), 7000, 320, 48),
    "ragged": (GPT2, 20011, 448, 28),
    "wide": (LLAMA.format(1280, 3, 20, 4, 3456), 12000, 4608, 8),
}

folder = Path(sys.argv[1])
folder.mkdir(exist_ok=True)
random = np.random.default_rng(70)
for name, (model, vocab, seq, batch) in JOBS.items():
    tokens = (random.zipf(1.2, ROWS * seq + 1) - 1) % vocab
    np.save(folder / f"{name}.npy", tokens.astype(np.uint16))
    data = f'kind = "tokens"\nseq = {seq}\nfiles = "{name}.npy"'
    if name == "ragged":
        lengths = random.lognormal(np.log(seq / 3), 0.8, (ROWS, 1))
        np.save(folder / "mask.npy", np.append(0, np.arange(seq) < lengths).astype(np.uint8))
        data += '\nmask = "mask.npy"'
    tables = f"[model]\n{model}\nvocab = {vocab}", f"[data]\n{data}", "[train]\nsteps = 1000"
    (folder / f"{name}.toml").write_text("\n".join(tables) + f"\nbatch = {batch}\n")
