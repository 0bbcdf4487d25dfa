"""A run's data opens as it was recorded, even if a new run would be refused such data."""

import json

import numpy as np
import pytest

import samebits
from samebits.data import Tokens
from samebits.data.table import from_table
from samebits.models.llama import Llama, LlamaConfig
from samebits.sources import Sources


def text(path, line):
    path.write_text("".join(line(n) + "\n" for n in range(100)))
    table = {"kind": "text", "files": [str(path)], "seq": 8}
    return table, from_table(table | {"field": ""}, path.parent, 256)[0], None


def overlap(folder):
    files = [str(folder / f"{name}.npy") for name in "ab"]
    for seed, file in enumerate(files):
        np.save(file, np.random.default_rng(seed).integers(0, 256, 200, np.uint16))
    table = {"kind": "tokens", "files": files, "held_out": files[1:], "seq": 8}
    return table, *(Tokens(each, seq=8, vocab=256) for each in (files, files[1:]))


DATA = {
    "csv": lambda folder: text(folder / "rows.csv", "{},some words".format),
    "json": lambda folder: text(folder / "rows.txt", lambda n: json.dumps({"text": f"row {n}"})),
    "overlap": overlap,
}


@pytest.mark.slow
@pytest.mark.parametrize("name", DATA)
def test_eval_and_replay_open_what_release_010_took(tmp_path, name):
    table, data, held_out = DATA[name](tmp_path)
    with pytest.raises(samebits.Refused):
        from_table(table, tmp_path, 256)
    model, run = Llama(LlamaConfig(8, 1, 2, 8, 256)), tmp_path / "run"
    job = samebits.Job(model, data, samebits.Train(2, 2), sources=Sources(data=table))
    samebits.train(job, run, ranks=1)
    expected = samebits.evaluate(run, held_out or data, ranks=1)
    assert samebits.evaluate(run, ranks=1).loss == expected.loss
    assert samebits.replay(run, ranks=1).ok
