"""The keys of a `config.json` that transformers has in several forms, or ties to other keys."""

from samebits.config import Table

POSITIONS = "max_position_embeddings"
ROPE = "rope_parameters"
TIED = "tie_word_embeddings"
_TYPE = "rope_type"
_THETA, _PART = "rope_theta", "partial_rotary_factor"
# Where transformers 4 has the base for full and for sliding attention, if a family has two.
_TWO_BASES = {
    "gemma3": (_THETA, "rope_local_base_freq"),
    "modernbert": ("global_rope_theta", "local_rope_theta"),
    "olmo3": (_THETA, _THETA),
}
_LAYER_TYPES = ("full_attention", "sliding_attention")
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


def with_positions(text: Table, length: int) -> Table:
    """A text model's settings with a context of at least `length`, if it then computes the same.

    Learned positions have a row for each, and dynamic rotary scaling begins at the stated length.
    """
    stated, rope = text.get(POSITIONS), text.get(ROPE)
    if type(stated) is not int or stated >= length or not rope:
        return text
    tables = by_layer_type(rope)
    if any(each.get(_TYPE) == "dynamic" for each in (rope, *tables.values())):
        return text
    factors = {kind: _with_factor(each, stated) for kind, each in tables.items()}
    return text | {POSITIONS: length, ROPE: _with_factor(rope, stated) | factors}


def by_layer_type(rope: Table) -> dict[str, Table]:
    """The tables in `rope_parameters`, if it has one for each type of layer."""
    return {kind: each for kind, each in rope.items() if isinstance(each, dict)}


def _with_factor(rope: Table, positions: int) -> Table:
    """States the factor that transformers would derive from the context length."""
    if rope.get(_TYPE) not in ("yarn", "longrope") or rope.get("factor") is not None:
        return rope
    return rope | {"factor": positions / rope[f"original_{POSITIONS}"]}


def earlier_keys(config: Table) -> Table:
    """The keys with which transformers 4 reads a config rightly, or else fails to load it."""
    keys, family = earlier_rope_keys(config), str(config.get("model_type"))
    if not keys and config.get(ROPE):  # It would take its default bases in silence.
        keys = dict.fromkeys(_two_bases(family))
    if family.startswith("qwen3_") and "num_local_experts" in config:
        keys["num_experts"] = config["num_local_experts"]
    return keys


def _two_bases(family: str) -> tuple[str, ...]:
    return next((x for start, x in _TWO_BASES.items() if family.startswith(start)), ())


def earlier_rope_keys(config: Table) -> Table:
    """`rope_parameters` under the keys that transformers 4, and servers after it, read instead."""
    rope, family = config.get(ROPE) or {}, str(config.get("model_type"))
    if _THETA in rope:
        keys = _as_separate_keys(rope)
        return {_NEOX.get(k, k): x for k, x in keys.items()} if "gpt_neox" in family else keys
    # Other families with settings for each type of layer came after transformers 4.
    names = _two_bases(family)
    full, sliding = (_as_separate_keys(rope.get(kind) or {}) for kind in _LAYER_TYPES)
    if not names or _THETA not in full or sliding.keys() != {_THETA}:
        return {}
    if family.startswith("modernbert") and "rope_scaling" in full:  # It would apply to both.
        return {}
    if names[0] == names[1] and full[_THETA] != sliding[_THETA]:
        return {}
    return {names[0]: full.pop(_THETA), names[1]: sliding[_THETA], **full}


def _as_separate_keys(rope: Table) -> Table:
    keys = {key: rope[key] for key in (_THETA, _PART) if key in rope}
    scaling = {key: value for key, value in rope.items() if key not in keys}
    return keys if scaling in ({}, {"rope_type": "default"}) else keys | {"rope_scaling": scaling}


def without_lost_layers(config: Table) -> Table:
    """`config` with its lists of layers' types cut to `num_hidden_layers`."""
    count = config.get("num_hidden_layers")
    lists = (key for key in config if key.endswith("layer_types") and type(config[key]) is list)
    return config | {key: config[key][:count] for key in lists if type(count) is int}
