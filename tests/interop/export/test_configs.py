"""An export's `config.json` is one that transformers takes, with the published context length."""

import json
import shutil

import numpy as np
import pytest

import samebits
from tests import needs
from tests.frozen.starting_weights import STORED
from tests.models.folders import edit_config, loaded

REST = '[data]\nkind = "zipf"\nseq = 4\n[train]\nsteps = 1\nbatch = 2\n'


def test_llama_3s_scaling_leaves_the_published_context_length(tmp_path):
    base = shutil.copytree(STORED / "base", tmp_path / "base")
    scaling = {"rope_type": "llama3", "factor": 32.0, "original_max_position_embeddings": 8192}
    scaling |= {"low_freq_factor": 1.0, "high_freq_factor": 4.0}
    edit_config(base, rope_scaling=scaling, max_position_embeddings=131072)
    (tmp_path / "job.toml").write_text(f'[model]\npretrained = "base"\n{REST}')
    samebits.export(tmp_path / "job.toml", tmp_path / "out")
    keys = json.loads((tmp_path / "out/config.json").read_text())
    assert keys["max_position_embeddings"] == 131072


@pytest.mark.slow
@pytest.mark.parametrize("bias", ["false", "true"])
def test_a_width_need_not_be_a_multiple_of_the_heads(tmp_path, bias):
    sizes = "dim = 16\nlayers = 5\nheads = 3\nhead_dim = 4\nffn = 12\nvocab = 11\ninit_std = 0.3"
    (tmp_path / "job.toml").write_text(
        f'[model]\nkind = "llama"\n{sizes}\nqkv_bias = {bias}\n{REST}'
    )
    samebits.export(tmp_path / "job.toml", tmp_path / "out")
    tokens = np.arange(4)[None]
    theirs = loaded(tmp_path / "out")(needs.module("torch").tensor(tokens)).logits.detach()
    ours = samebits.predict(tmp_path / "out", {"inputs": tokens}, ranks=1)
    np.testing.assert_allclose(ours, theirs, atol=1e-4)
