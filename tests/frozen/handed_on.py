"""A run with its base model's `generation`, and its adapter. Format 5 ran this, for handed_on/."""

import shutil
import tempfile
from pathlib import Path

import numpy as np

import samebits
from samebits.models.llama import Llama, LlamaConfig
from tests.data.tokenizers import byte_level

STORED = Path(__file__).with_suffix("")
_IDS = np.arange(18).reshape(2, 9) % 8
ROWS = {"inputs": _IDS[:, :-1], "targets": _IDS[:, 1:]}


def write(home):
    model = Llama(LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=8))
    short, train = {name: x[:, :4] for name, x in ROWS.items()}, samebits.Train(1, 2)
    samebits.train_reference(samebits.Job(model, short, train), home / "first")
    samebits.export(home / "first", base := home / "base")
    byte_level(base)
    (base / "generation_config.json").write_text('{"eos_token_id": 0, "top_k": 3}')
    model, weights = samebits.pretrained(base, vocab=9)
    job = samebits.Job(model, ROWS, train, weights=weights, lora=samebits.LoRA(rank=1))
    samebits.train_reference(job, home / "run")
    samebits.export(home / "run", home / "adapter", adapter=True)
    for name in ("run", "adapter"):
        shutil.copytree(home / name, STORED / name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        write(Path(folder))
