"""Imports that 0.5.0 took, and that later fixes refuse."""

import numpy as np
import pytest

import samebits
from tests import needs

torch, transformers = needs.module("torch"), needs.module("transformers")
pytestmark = pytest.mark.xfail(strict=True, raises=samebits.Refused, reason="a known issue")


def olmo(**keys):
    torch.manual_seed(0)
    sizes = {"vocab_size": 50, "hidden_size": 32, "intermediate_size": 16, "eos_token_id": 1}
    sizes |= {"num_hidden_layers": 1, "num_attention_heads": 4, "initializer_range": 0.2}
    return transformers.Olmo2ForCausalLM(transformers.Olmo2Config(**sizes, **keys))


def test_an_export_keeps_a_yarn_factor_that_follows_from_the_context_length(tmp_path):
    rope = {"rope_type": "yarn", "factor": None, "original_max_position_embeddings": 4}
    module = olmo(max_position_embeddings=8, rope_parameters=rope | {"rope_theta": 1e4})
    model, weights = samebits.from_torch(module)
    ids = np.random.default_rng(0).integers(3, 40, (4, 13))
    data = {"inputs": ids[:, :-1], "targets": ids[:, 1:]}
    job = samebits.Job(model, data, samebits.Train(steps=1, batch=4), weights=weights)
    samebits.train_reference(job, tmp_path / "run")
    samebits.export(tmp_path / "run", tmp_path / "out")


def test_a_tie_that_an_earlier_run_ignored_is_refused_only_for_a_new_run(tmp_path):
    olmo().save_pretrained(tmp_path)
    samebits.pretrained(tmp_path, tie_word_embeddings=True)
