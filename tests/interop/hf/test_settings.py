"""The keys that an export adds for transformers 4 change nothing for transformers 5."""

import json

import pytest

from samebits.interop.hf.settings import earlier_rope_keys
from tests import needs

YARN = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 512}


@pytest.mark.parametrize("scaling", [{}, YARN])
@pytest.mark.parametrize(
    "kind", ["phi", "gpt_neox", "gemma3_text", "olmo3", "gemma4_text", "modernbert"]
)
def test_both_forms_give_the_same_rotary_settings(kind, scaling):
    config = needs.module("transformers").AutoConfig.for_model(kind)
    rope = config.rope_parameters
    rope.get("full_attention", rope).update(scaling)
    keys = json.loads(config.to_json_string())
    earlier = earlier_rope_keys(keys)
    assert bool(earlier) == (kind != "gemma4_text" and (kind, scaling) != ("modernbert", YARN))
    assert type(config).from_dict(keys | earlier).rope_parameters == rope
