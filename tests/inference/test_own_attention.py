import numpy as np
import pytest

import samebits
from tests import needs
from tests.jobs import without


@pytest.mark.slow
@pytest.mark.parametrize("is_earlier", [False, True])
def test_a_registered_attention_function_generates_no_further_than_its_rows(tmp_path, is_earlier):
    torch, transformers = needs.module("torch"), needs.module("transformers")

    def local(module, q, k, v, mask, **rest):
        apart = torch.arange(q.shape[2])[:, None] - torch.arange(q.shape[2])
        seen = (apart >= 0) & (apart < 6)
        return torch.nn.functional.scaled_dot_product_attention(q, k, v, seen).transpose(1, 2), None

    transformers.AttentionInterface.register("local", local)
    sizes = {"hidden_size": 8, "intermediate_size": 8, "num_attention_heads": 2, "vocab_size": 9}
    config = transformers.LlamaConfig(**sizes, num_hidden_layers=1, attn_implementation="local")
    model, weights = samebits.from_torch(transformers.LlamaForCausalLM(config))
    tokens = np.random.default_rng(0).integers(3, 9, (4, 5))
    data = {"inputs": tokens[:, :-1], "targets": tokens[:, 1:]}
    job = samebits.Job(model, data, samebits.Train(1, 4), weights=weights)
    if is_earlier:
        job.sources = without(job.sources, "own_code", "unfed_arguments")
    samebits.train_reference(job, tmp_path)
    assert samebits.generate(tmp_path, [[3] * 3], max_tokens=1, ranks=1)
    with pytest.raises(samebits.Refused):
        samebits.generate(tmp_path, [[3] * 9], max_tokens=1, ranks=1)
