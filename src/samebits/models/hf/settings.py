"""The keys of a `config.json` that transformers has in several forms, or ties to other keys."""

from samebits.config import Table

POSITIONS = "max_position_embeddings"
ROPE = "rope_parameters"
TIED = "tie_word_embeddings"
_THETA, _PART = "rope_theta", "partial_rotary_factor"
# Where transformers 4 has the base for full and for sliding attention, if a family has two.
_TWO_BASES = {
    "gemma3": (_THETA, "rope_local_base_freq"),
    "modernbert": ("global_rope_theta", "local_rope_theta"),
}
_NEOX = {_THETA: "rotary_emb_base", _PART: "rotary_pct"}
EARLIER_ROPE_KEYS = frozenset({"rope_scaling", *_NEOX, *_NEOX.values()}).union(*_TWO_BASES.values())


def text_settings(config: Table) -> Table:
    """The settings of a multimodal model's text model, or else all of them."""
    text = config.get("text_config")
    return text if isinstance(text, dict) else config


def positions_in(config: Table) -> int:
    """The context length that a config states, or 0."""
    text = text_settings(config)
    length = text.get(POSITIONS, text.get("n_positions"))
    return length if type(length) is int else 0


def earlier_rope_keys(config: Table) -> Table:
    """`rope_parameters` under the keys that transformers 4, and servers after it, read instead."""
    if not (rope := config.get(ROPE)):
        return {}
    family = str(config.get("model_type"))
    full = dict(rope.get("full_attention") or rope)
    if _THETA not in full:
        return {}
    keys = {key: full.pop(key) for key in (_THETA, _PART) if key in full}
    keys["rope_scaling"] = None if full in ({}, {"rope_type": "default"}) else full
    if family.startswith("gpt_neox"):
        return {_NEOX.get(key, key): value for key, value in keys.items()}
    for start, (of_full, of_sliding) in _TWO_BASES.items():
        if family.startswith(start) and (sliding := rope.get("sliding_attention")):
            keys[of_full] = keys.pop(_THETA)
            keys[of_sliding] = sliding[_THETA]
    return keys


def without_lost_layers(config: Table) -> Table:
    """`config` with its lists of layers' types cut to `num_hidden_layers`."""
    count = config.get("num_hidden_layers")
    lists = (key for key in config if key.endswith("layer_types") and type(config[key]) is list)
    return config | {key: config[key][:count] for key in lists if type(count) is int}
