"""A layer of transformers that can't be imported is refused by its own name."""

import pytest

from samebits import Refused
from tests.interop.pytorch.modules import small
from tests.interop.pytorch.peers import job_of
from tests.interop.pytorch.test_experts import LATENT, labelled

DENSE = LATENT | {"v_head_dim": 8, "num_key_value_heads": 4, "first_k_dense_replace": 2}
DYNAMIC = {"rope_parameters": {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 1e4}}


@pytest.mark.parametrize(
    ("kind", "keys", "words"),
    [
        ("deepseek_v2", DENSE, r"DeepseekV2RotaryEmbedding, the layer model\.rotary_emb.*complex"),
        ("deepseek_v32", DENSE | {"index_n_heads": 2}, r"DeepseekV32\w+, the layer model"),
        ("llama4_text", {"intermediate_size_mlp": 8, "num_key_value_heads": 2}, "Llama4TextRotary"),
        ("granite", DYNAMIC, r"GraniteRotaryEmbedding, .* torch\.export can't capture"),
    ],
)
def test_the_refusal_begins_with_the_layers_class(kind, keys, words):
    with pytest.raises(Refused, match=f"^samebits doesn't support transformers' {words}"):
        job_of(small(kind, **keys), labelled())


def test_a_layer_is_not_blamed_for_the_users_hook():
    module = small("granite")
    module.model.norm.register_forward_hook(lambda _, __, x: x.cummax(1)[0])
    with pytest.raises(Refused, match=r"^Can't import cummax at .*test_unsupported"):
        job_of(module, labelled())
