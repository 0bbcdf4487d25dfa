"""Llama and Qwen2 in Hugging Face's terms."""

from samebits.config import Table
from samebits.models.hf.common import Place, Settings
from samebits.models.llama import LlamaConfig

PREFIX = "model."
DERIVED = ("rotary_emb.inv_freq",)

_MODULES = {
    "embed": "model.embed_tokens",
    "norm": "model.norm",
    "head": "lm_head",
    "attention_norm": "input_layernorm",
    "attention.query": "self_attn.q_proj",
    "attention.key": "self_attn.k_proj",
    "attention.value": "self_attn.v_proj",
    "attention.out": "self_attn.o_proj",
    "mlp_norm": "post_attention_layernorm",
    "mlp.gate": "mlp.gate_proj",
    "mlp.up": "mlp.up_proj",
    "mlp.down": "mlp.down_proj",
}
_SCALING = {
    "factor": "factor",
    "low_freq_factor": "low_freq_factor",
    "high_freq_factor": "high_freq_factor",
    "original_positions": "original_max_position_embeddings",
}


def place(name: str) -> Place:
    module, _, kind = name.rpartition(".")
    if not module.startswith("blocks."):
        return Place(f"{_MODULES[module]}.{kind}")
    _, layer, module = module.split(".", 2)
    by_inputs = module in ("attention.out", "mlp.down")
    return Place(f"model.layers.{layer}.{_MODULES[module]}.{kind}", transposed=by_inputs)


def read(settings: Settings, model_type: str) -> Table:
    """Our `[model]` table for a `config.json`."""
    settings.only("hidden_act", "silu", "swish")
    settings.only("attention_dropout", 0.0)
    settings.only("partial_rotary_factor", 1.0)
    for switch in ("mlp_bias", "rope_interleaved", "use_sliding_window"):
        settings.only(switch, False)
    settings.only("use_mrope", False)
    biased = settings.only("attention_bias", False, True)
    for layer_type in settings.take("layer_types", ()):
        if layer_type != "full_attention":
            raise settings.refusal("layer_types", layer_type, "Supported: 'full_attention'.")
    settings.skip("is_llama_config", "pretraining_tp")
    if model_type == "qwen2":
        settings.skip("sliding_window", "max_window_layers")  # without use_sliding_window, unused
    return {
        "kind": "llama",
        "dim": settings.take("hidden_size"),
        "layers": settings.take("num_hidden_layers"),
        "heads": settings.take("num_attention_heads"),
        "kv_heads": settings.take("num_key_value_heads", None),
        "head_dim": settings.take("head_dim", None),
        "ffn": settings.take("intermediate_size"),
        "vocab": settings.take("vocab_size"),
        "tied": settings.take("tie_word_embeddings", False),
        "qkv_bias": biased or model_type == "qwen2",
        "norm_eps": settings.take("rms_norm_eps", 1e-6),
        "init_std": settings.take("initializer_range", 0.02),
        **_read_rotary(settings),
    }


def _read_rotary(settings: Settings) -> Table:
    table: Table = {"rope_theta": settings.take("rope_theta", 10000.0)}
    # transformers 5 keeps in rope_parameters what earlier releases kept in the other two keys.
    for rope in (settings.within("rope_parameters"), settings.within("rope_scaling")):
        table["rope_theta"] = rope.take("rope_theta", table["rope_theta"])
        rope.only("partial_rotary_factor", 1.0)
        if "llama3" in [rope.only(key, "default", "llama3") for key in ("rope_type", "type")]:
            table["rope_scaling"] = {ours: rope.take(theirs) for ours, theirs in _SCALING.items()}
        rope.finish()
    return table


def zero_biases(config: LlamaConfig) -> dict[str, tuple[int, ...]]:
    """The shapes of what a `llama` with `attention_bias` has, and ours lacks. They must be zero."""
    layers = range(config.layers if config.qkv_bias else 0)
    return {f"model.layers.{layer}.self_attn.o_proj.bias": (config.dim,) for layer in layers}


def write(config: LlamaConfig, seq: int, model_type: str) -> Table:
    """The `config.json` for one of our models, in the form that transformers 4 and 5 both read."""
    scaling, positions = None, seq
    if config.rope_scaling:
        scaling = {theirs: getattr(config.rope_scaling, ours) for ours, theirs in _SCALING.items()}
        scaling["rope_type"] = "llama3"
        positions = max(seq, int(scaling["factor"] * config.rope_scaling.original_positions))
    return {
        "architectures": ["Qwen2ForCausalLM" if model_type == "qwen2" else "LlamaForCausalLM"],
        "model_type": model_type,
        **({"attention_bias": True} if config.qkv_bias and model_type == "llama" else {}),
        "hidden_size": config.dim,
        "num_hidden_layers": config.layers,
        "num_attention_heads": config.heads,
        "num_key_value_heads": config.kv_heads or config.heads,
        "head_dim": config.head_dim or config.dim // config.heads,
        "intermediate_size": config.ffn,
        "vocab_size": config.vocab,
        "tie_word_embeddings": config.tied,
        "hidden_act": "silu",
        "rms_norm_eps": config.norm_eps,
        "initializer_range": config.init_std,
        "rope_theta": config.rope_theta,
        "rope_scaling": scaling,
        "max_position_embeddings": positions,
    }
