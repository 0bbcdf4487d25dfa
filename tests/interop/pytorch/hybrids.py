"""Small transformers models with recurrent layers or latent attention, with random weights."""

from tests import needs

torch, transformers = needs.module("torch"), needs.module("transformers")

VOCAB = 50
_SIZES = {"vocab_size": VOCAB, "hidden_size": 32, "intermediate_size": 48, "num_hidden_layers": 2}
_HEADS = {"num_attention_heads": 4, "num_key_value_heads": 2}
_DELTA = {
    "layer_types": ["linear_attention", "full_attention"],
    "linear_num_key_heads": 4,
    "linear_num_value_heads": 8,
    "linear_key_head_dim": 6,
    "linear_value_head_dim": 10,
}
_LATENT = {
    "num_attention_heads": 4,
    "num_key_value_heads": 4,
    "q_lora_rank": 12,
    "kv_lora_rank": 20,
    "qk_rope_head_dim": 8,
    "qk_nope_head_dim": 12,
    "v_head_dim": 10,
    "first_k_dense_replace": 2,
}
_YARN = {
    "rope_type": "yarn",
    "rope_theta": 1e4,
    "factor": 4.0,
    "original_max_position_embeddings": 64,
}
FAMILIES = {
    "qwen3_5": ("qwen3_5_text", _HEADS | _DELTA | {"head_dim": 32}),
    "qwen3_next": ("qwen3_next", _HEADS | _DELTA | {"head_dim": 32, "mlp_only_layers": [0, 1]}),
    "lfm2": ("lfm2", _HEADS | {"layer_types": ["conv", "full_attention"], "conv_bias": True}),
    "deepseek_v3": ("deepseek_v3", _LATENT),
    "deepseek_v3_yarn": (
        "deepseek_v3",
        _LATENT
        | {"rope_interleave": False, "q_lora_rank": None, "rope_parameters": _YARN}
        | {"max_position_embeddings": 256},
    ),
}


def made(kind, settings):
    """With weights that are large enough for every layer to matter."""
    torch.manual_seed(0)
    tokens = {"pad_token_id": None, "bos_token_id": 1, "eos_token_id": 2}
    config = transformers.AutoConfig.for_model(kind, **_SIZES | tokens | settings)
    module = transformers.AutoModelForCausalLM.from_config(config)
    with torch.no_grad():
        for name, parameter in module.named_parameters():
            parameter += 0.15 * torch.randn_like(parameter) - 4 * name.endswith("A_log")
    return module
