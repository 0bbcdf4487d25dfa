"""An import of a release that didn't record its code does only what it did in training."""

import numpy as np
import pytest

import samebits
from tests import needs
from tests.jobs import without


@pytest.mark.slow
@pytest.mark.parametrize("is_recorded", [True, False])
def test_it_generates_no_further_than_its_rows(tmp_path, is_recorded):
    needs.module("torch")
    transformers = needs.module("transformers")
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 9}
    module = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, num_hidden_layers=1))
    model, weights = samebits.from_torch(module)
    tokens = np.random.default_rng(0).integers(3, 9, (4, 5))
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    if not is_recorded:
        job.sources = without(job.sources, "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    assert samebits.generate(tmp_path, [[3] * 3], max_tokens=1, ranks=1)
    if is_recorded:
        assert samebits.generate(tmp_path, [[3] * 9], max_tokens=1, ranks=1)
    else:
        with pytest.raises(samebits.Refused, match=r"\b4\b"):
            samebits.generate(tmp_path, [[3] * 9], max_tokens=1, ranks=1)
