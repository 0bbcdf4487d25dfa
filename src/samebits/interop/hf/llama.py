"""Llama, Qwen2, Qwen3, Mistral and SmolLM3 in Hugging Face's terms."""

import re
from typing import Any

import msgspec

from samebits.config import Table
from samebits.errors import Refused
from samebits.interop.hf.common import ConfigJson, Place
from samebits.models.llama import ExpertsConfig, LlamaConfig, RopeScaling, Yarn

FAMILIES = {
    "llama": "Llama",
    "qwen2": "Qwen2",
    "qwen3": "Qwen3",
    "mistral": "Mistral",
    "smollm3": "SmolLM3",
}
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
    "attention.query_norm": "self_attn.q_norm",
    "attention.key_norm": "self_attn.k_norm",
    "mlp_norm": "post_attention_layernorm",
    "mlp.gate": "mlp.gate_proj",
    "mlp.up": "mlp.up_proj",
    "mlp.down": "mlp.down_proj",
}
_SPARSE = re.compile(r"blocks\.(\d+)\.mlp\.((?:router|experts|shared)\..*)")
_OF_EXPERTS = {
    "router.scores.weight": "gate.weight",
    "experts.gate_up": "experts.gate_up_proj",
    "experts.down": "experts.down_proj",
}
# Ours can be written as these, but they are read through `from_torch`.
_SPARSE_FAMILIES = {"qwen3_moe": "Qwen3Moe", "mixtral": "Mixtral"}
SAVED_EXPERTS = {
    "qwen3_moe": ("mlp", "gate_proj", "up_proj", "down_proj"),
    "mixtral": ("block_sparse_moe", "w1", "w3", "w2"),
}
_SCALINGS: dict[str, tuple[str, type[msgspec.Struct]]] = {
    "llama3": ("rope_scaling", RopeScaling),
    "yarn": ("yarn", Yarn),
}
_RENAMED = {"original_positions": "original_max_position_embeddings"}
_SMOLLM3_PAD = 128_004
_MOST_LAYERS = 10_000
_FULL, _SLIDING = "full_attention", "sliding_attention"


def place(name: str) -> Place:
    if sparse := _SPARSE.fullmatch(name):
        return Place(f"model.layers.{sparse[1]}.mlp.{_OF_EXPERTS.get(sparse[2], sparse[2])}")
    module, _, kind = name.rpartition(".")
    if not module.startswith("blocks."):
        return Place(f"{_MODULES[module]}.{kind}")
    _, layer, module = module.split(".", 2)
    by_inputs = module in ("attention.out", "mlp.down")
    return Place(f"model.layers.{layer}.{_MODULES[module]}.{kind}", transposed=by_inputs)


def read(settings: ConfigJson, model_type: str) -> Table:
    """Our `[model]` table for a `config.json`."""
    settings.only("hidden_act", "silu", "swish")
    settings.only("attention_dropout", 0.0)
    settings.only("partial_rotary_factor", 1.0)
    for switch in ("mlp_bias", "rope_interleaved", "use_mrope"):
        settings.only(switch, False)
    biases = (False,) if model_type == "mistral" else (False, True)
    biased = settings.only("attention_bias", *biases)
    settings.skip("is_llama_config", "pretraining_tp")
    layers = _count(settings, "num_hidden_layers")
    without_rope = _read_layers_without_rope(settings, layers) if model_type == "smollm3" else []
    vocab = settings.take("vocab_size")
    return {
        "kind": "llama",
        "dim": settings.take("hidden_size"),
        "layers": layers,
        "heads": settings.take("num_attention_heads"),
        "kv_heads": settings.take("num_key_value_heads", None),
        "head_dim": settings.take("head_dim", 128 if model_type == "qwen3" else None),
        "ffn": settings.take("intermediate_size"),
        "vocab": vocab,
        "pad_token": _read_pad_token(settings, model_type, vocab),
        "tied": settings.take("tie_word_embeddings", model_type == "smollm3"),
        "qkv_bias": biased or model_type == "qwen2",
        "norm_eps": settings.take("rms_norm_eps", 1e-6),
        "init_std": settings.take("initializer_range", 0.02),
        "qk_norm": model_type == "qwen3",
        "layers_without_rope": without_rope,
        **_read_window(settings, model_type, layers, without_rope),
        **_read_rotary(settings, 2e6 if model_type == "smollm3" else 1e4),
    }


def _count(settings: ConfigJson, key: str, default: object = ...) -> int:
    count = settings.take(key, default)
    if type(count) is not int or not 0 <= count <= _MOST_LAYERS:
        raise settings.refusal(key, count, f"It must be a whole number up to {_MOST_LAYERS}.")
    return count


def _read_pad_token(settings: ConfigJson, model_type: str, vocab: object) -> int | None:
    """The padding token, or None if it is outside the vocabulary. It may count from the end."""
    usual = _SMOLLM3_PAD if model_type == "smollm3" and "pad_token_id" not in settings else None
    token = settings.take("pad_token_id", usual)
    known = type(token) is int and type(vocab) is int and -vocab <= token < vocab
    return token % vocab if known else None


def _by_layer(settings: ConfigJson, key: str, default: list[Any], *supported: object) -> list[Any]:
    values = settings.take(key, default)
    for value in values if isinstance(values, list) else [values]:
        if value not in supported:
            raise settings.refusal(key, value, f"Supported: {', '.join(map(repr, supported))}.")
    if not isinstance(values, list) or len(values) < len(default):
        raise settings.refusal(key, values, f"It needs a value for each of {len(default)} layers.")
    return values[: len(default)]


def _read_layers_without_rope(settings: ConfigJson, layers: int) -> list[int]:
    every = _count(settings, "no_rope_layer_interval", 4) or layers + 1
    default = [(layer + 1) % every > 0 for layer in range(layers)]
    turns = _by_layer(settings, "no_rope_layers", default, 0, 1)  # in spite of its name, 1 has it
    return [layer for layer in range(layers) if not turns[layer]]


def _read_window(
    settings: ConfigJson, model_type: str, layers: int, without_rope: list[int]
) -> Table:
    window, sliding = None, range(layers)
    if model_type == "llama":
        settings.only("use_sliding_window", False)
    else:
        # Null means no window, but a key that is left out means the family's own.
        usual = None if "sliding_window" in settings or model_type == "smollm3" else 4096
        window = settings.take("sliding_window", usual)
    if model_type not in ("llama", "mistral"):
        sliding = range(_count(settings, "max_window_layers", 28), layers)
        window = window if settings.only("use_sliding_window", False, True) else None
    chosen = without_rope if model_type == "smollm3" else sliding
    default = [_SLIDING if window and layer in chosen else _FULL for layer in range(layers)]
    mixed = window and model_type != "mistral"
    supported = [_FULL, _SLIDING] if mixed else default[:1]
    kinds = _by_layer(settings, "layer_types", default, *supported)
    if _SLIDING not in kinds:
        return {}
    full = [layer for layer, kind in enumerate(kinds) if kind == _FULL]
    return {"window": window, "layers_without_window": full}


def _read_rotary(settings: ConfigJson, theta: float) -> Table:
    table: Table = {"rope_theta": settings.take("rope_theta", theta)}
    # transformers 5 keeps in rope_parameters what earlier releases kept in the other two keys.
    for rope in (settings.within("rope_parameters"), settings.within("rope_scaling")):
        table["rope_theta"] = rope.take("rope_theta", table["rope_theta"])
        rope.only("partial_rotary_factor", 1.0)
        kinds = [rope.only(key, "default", *_SCALINGS) for key in ("rope_type", "type")]
        for kind in _SCALINGS.keys() & kinds:
            key, section = _SCALINGS[kind]
            table[key] = {
                field.name: rope.take(
                    _RENAMED.get(field.name, field.name), ... if field.required else field.default
                )
                for field in msgspec.structs.fields(section)
            }
        rope.finish()
    return table


def zero_biases(config: LlamaConfig) -> dict[str, tuple[int, ...]]:
    """The shapes of what a `llama` with `attention_bias` has, and ours lacks. They must be zero."""
    layers = range(config.layers if config.qkv_bias else 0)
    return {f"model.layers.{layer}.self_attn.o_proj.bias": (config.dim,) for layer in layers}


def sparse_family(config: LlamaConfig) -> str | None:
    """The `model_type` that has these experts and options, if there are experts and one does."""
    experts = config.experts
    if not experts or experts.shared_ffn or experts.bias_rate:
        return None
    if config.qkv_bias or config.window or config.layers_without_rope:
        return None
    if config.qk_norm:
        return "qwen3_moe"
    return "mixtral" if experts.normalize and not experts.dense_layers else None


def saved_names(layers: int, family: str) -> dict[str, list[str]]:
    """The tensors of a published file for each fused one. "{}" stands for an expert's number."""
    block, gate, up, down = SAVED_EXPERTS[family]
    names = {}
    for layer in range(layers):
        ours, theirs = (f"{PREFIX}layers.{layer}.{name}." for name in ("mlp", block))
        each = theirs + "experts.{}."
        names[f"{ours}gate.weight"] = [f"{theirs}gate.weight"]
        names[f"{ours}experts.gate_up_proj"] = [f"{each}{gate}.weight", f"{each}{up}.weight"]
        names[f"{ours}experts.down_proj"] = [f"{each}{down}.weight"]
    return names


def _write_experts(experts: ExpertsConfig | None, model_type: str) -> Table:
    if experts is None:
        return {}
    keys: Table = {"num_experts_per_tok": experts.choices, "sliding_window": None}
    if model_type == "mixtral":
        return keys | {"num_local_experts": experts.count, "intermediate_size": experts.ffn}
    return keys | {
        "num_experts": experts.count,
        "moe_intermediate_size": experts.ffn,
        "norm_topk_prob": experts.normalize,
        "mlp_only_layers": list(experts.dense_layers),
    }


def family_of(config: LlamaConfig, published: str | None) -> str:
    """The `model_type` that has these options. `published` is the one that the weights had."""
    if family := sparse_family(config):
        return family
    if config.qk_norm and config.layers_without_rope:
        raise Refused(
            "No model of transformers has both model.qk_norm and model.layers_without_rope, so "
            "this one can't be exported for it."
        )
    if config.qk_norm:
        return "qwen3"
    if config.layers_without_rope:
        return "smollm3"
    if config.qkv_bias:
        return "qwen2"
    if config.window and config.layers_without_window:
        return "smollm3"
    return "llama" if _suits_llama(config) and published != "mistral" else "mistral"


def _suits_llama(config: LlamaConfig) -> bool:
    """transformers' Llama has no window, and a width that is a multiple of its heads."""
    return not config.window and config.dim % config.heads == 0


def _write_layers(config: LlamaConfig, model_type: str) -> Table:
    if model_type == "mistral":
        return {"sliding_window": config.window}
    layers = range(config.layers)
    keys: Table = {}
    if model_type == "smollm3":
        keys["no_rope_layers"] = [int(i not in config.layers_without_rope) for i in layers]
    if config.window:
        kinds = [_FULL if i in config.layers_without_window else _SLIDING for i in layers]
        keys |= {"use_sliding_window": True, "sliding_window": config.window, "layer_types": kinds}
    return keys


def context_length(config: LlamaConfig, seq: int, published: int) -> int:
    """The longest of its rows, the model that it began as, and what its rotary scaling is for."""
    positions = max(seq, published)
    for kind, (key, _) in _SCALINGS.items():
        section = getattr(config, key)
        # Llama 3's factor is no ratio of lengths. YaRN's is, and transformers 4 relies on it.
        if section and (kind == "yarn" or published <= section.original_positions):
            positions = max(positions, int(section.factor * section.original_positions))
    return positions


def write(config: LlamaConfig, seq: int, model_type: str, published: int = 0) -> Table:
    """The `config.json` for one of our models, in the form that transformers 4 and 5 both read.

    `published` is the context length of the model that it began as.
    """
    if model_type == "llama" and not _suits_llama(config):
        model_type = "smollm3"  # in place of a qwen2, for its tokenizer's sake
    scaling = None
    for kind, (key, _) in _SCALINGS.items():
        if section := getattr(config, key):
            values = msgspec.structs.asdict(section).items()
            scaling = {_RENAMED.get(name, name): x for name, x in values if x is not None}
            scaling["rope_type"] = kind
    return {
        "architectures": [f"{(FAMILIES | _SPARSE_FAMILIES)[model_type]}ForCausalLM"],
        "model_type": model_type,
        **({"attention_bias": True} if config.qkv_bias and model_type != "qwen2" else {}),
        **_write_layers(config, model_type),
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
        "max_position_embeddings": context_length(config, seq, published),
        **_write_experts(config.experts, model_type),
    }
