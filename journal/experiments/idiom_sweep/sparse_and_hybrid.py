"""Imports a tiny model of each causal family with experts or hybrid layers, and tries it out.

For each it makes the check against PyTorch, decodes with a cache, and adds LoRA.
"""

import inspect
import re
import sys
import warnings

import numpy as np
import torch
import transformers
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

import samebits
from samebits.calls.group import Alone
from samebits.reference.imports import require_as_in_pytorch
from samebits.reference.trainer import Reference
from tests.runtime.slots import Slots

OF_INTEREST = re.compile(r"class \w*(Expert|Mo[eE]|Mamba|Delta|Recurrent|Lightning)|Conv1d|kv_lora")
SIZES = {
    r"vocab_size(_per_layer_input)?": 50,
    r"hidden_size|d_model|n_embd": 32,
    r"num_hidden_layers|n_layers|num_layers": 4,
    r"\w*(intermediate_size|ffn_hidden_size|intermediate_size_mlp|ffn_dim)": 16,
    r"(\w+_)?num_(attention|key_value|key|value)_heads|n_heads|index_n_heads|linear_num_heads": 4,
    r"(mamba_n|mamba_num|num)_heads": 8,
    r"qk_(no|ro)pe_head_dim": 4,
    r"\w*head_dim|mamba_d_head|kv_channels|\w*(d_state|state_size)|hidden_size_per_layer_input": 8,
    r"\w*lora_rank": 16,
    r"(moe_)?num_(local_)?experts|n_routed_experts": 8,
    r"num_experts_per_tok(en)?|moe_topk|moe_k|top_k_experts|n_group": 2,
    r"topk_group|first_k_dense_replace|bos_token_id|eos_token_id|pad_token_id": 1,
}
OWN = {
    "dots1": {"n_shared_experts": 1},
    "hunyuan_v1_moe": {"head_dim": 8},
    "kolibri1_1": {"head_dim": 16},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2},
    "mimo_v2_flash": {"num_key_value_heads": 2},
    "falcon_h1": {"mamba_d_ssm": 64},
    "zaya": {"num_experts_per_tok": 1},
}


def tiny(kind):
    default = transformers.AutoConfig.for_model(kind).get_text_config()
    keys = {}
    for key, value in default.to_dict().items():
        size = next((x for pattern, x in SIZES.items() if re.fullmatch(pattern, key)), None)
        if size and (type(value) is int or (value is None and re.search("expert|group", key))):
            keys[key] = size
    if "qk_rope_head_dim" in keys:
        keys = {key: x for key, x in keys.items() if key not in ("head_dim", "qk_head_dim")}
    config = type(default)(**keys | OWN.get(kind, {}))
    config.use_cache = False
    with torch.device("meta"):
        if transformers.AutoModelForCausalLM.from_config(config).num_parameters() > 3e7:
            raise ValueError("still too large")
    torch.manual_seed(0)
    module = transformers.AutoModelForCausalLM.from_config(config).float().train()
    with torch.no_grad():
        for parameter in module.parameters():
            parameter += 0.1 * torch.randn_like(parameter)
    return module


def stages(kind):
    ids = np.random.default_rng(0).integers(3, 50, (2, 13))
    data = {"inputs": ids[:, :-1], "targets": ids[:, 1:]}
    yield "build"
    module = tiny(kind)
    theirs = module.eval()(input_ids=torch.tensor(data["inputs"])).logits[:, -1].detach()
    yield "import"
    model, weights = samebits.from_torch(module.train())
    job = samebits.Job(model, data, samebits.Train(1, 2), weights=weights)
    yield "check"
    require_as_in_pytorch(job)
    yield "lora"
    lora = samebits.LoRA(rank=2)
    Reference(samebits.Job(model, data, samebits.Train(1, 2), weights=weights, lora=lora)).step()
    yield "generate"
    values = {x.name: job.initial_rows(x, 0, x.shape[0]) for x in job.graph.parameters}
    decoder = Slots(job.graph, Alone(), values, 2, 12)
    decoder.extend(ids[:, :11])
    np.testing.assert_allclose(decoder.extend(ids[:, 11:12]), theirs, atol=1e-3)


def kinds():
    for kind, name in MODEL_FOR_CAUSAL_LM_MAPPING_NAMES.items():
        model = getattr(transformers, name, None)
        if model and OF_INTEREST.search(inspect.getsource(inspect.getmodule(model))):
            yield kind


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity_error()
    for kind in sys.argv[1:] or kinds():
        reached = []
        try:
            reached.extend(stages(kind))
            print(f"{kind}: works", flush=True)
        except Exception as error:
            reason = re.sub(r"/\S*/", "", " ".join(str(error).split()))[:300]
            print(f"{kind}: can't {reached[-1]}: {type(error).__name__}: {reason}", flush=True)
