"""The config of a published model, as if its `config.json` had the user's keys."""

import copy
import re
from contextlib import suppress
from typing import Any

from samebits.config import Table
from samebits.errors import Refused
from samebits.interop.hf.settings import (
    EARLIER_ROPE_KEYS,
    ROPE,
    by_layer_type,
    earlier_rope_keys,
    without_lost_layers,
)

_UNSCALED = re.compile("rope_theta|partial_rotary_factor|section|interleaved")


def with_keys(published: Any, written: Table, keys: Table) -> Any:
    """A new config, from the `written` JSON that gave the `published` one, and from `keys`.

    transformers derives settings from others as it builds a config, and never afterwards.
    """
    merged = _merged(published, written, keys, "model")
    try:
        return _built(published, merged)
    except Exception as error:  # Its validators raise errors of several libraries.
        reason = " ".join(str(error).split())
        raise Refused(f"transformers refuses the model with {', '.join(keys)}: {reason}") from None


def _built(like: Any, written: Table) -> Any:
    return type(like).from_dict(copy.deepcopy(written))


def _merged(published: Any, written: Table, keys: Table, where: str) -> Table:
    if not keys:
        return written
    own = {published.attribute_map.get(key, key): value for key, value in keys.items()}
    if isinstance(own.get(ROPE), dict):
        own = _in_one_table(own, where)
    merged = _without_derived(published, written, own, where)
    for key, value in own.items():
        if not (key in merged or key in written or _has_setting(published, key)):
            raise Refused(f"{where}.{key} is no setting of {type(published).__name__}.")
        part = getattr(published, key, None) if key in published.sub_configs else None
        if part is not None and isinstance(value, dict):
            value = _merged(part, written.get(key) or part.to_dict(), value, f"{where}.{key}")
        elif key == ROPE and isinstance(value, dict):
            value = _merged_rope(getattr(published, ROPE, None) or {}, value, f"{where}.{key}")
        merged[key] = value
    return without_lost_layers(merged) | {k: x for k, x in own.items() if isinstance(x, list)}


def _in_one_table(keys: Table, where: str) -> Table:
    """Beside `rope_parameters`, transformers would ignore the keys of its earlier releases."""
    moved = {key: keys[key] for key in ("rope_theta", "partial_rotary_factor") if key in keys}
    if "rope_scaling" in keys:
        has_type = {"rope_type", "type"} & keys[ROPE].keys()
        moved |= keys["rope_scaling"] or ({} if has_type else {"rope_type": "default"})
    others = (EARLIER_ROPE_KEYS & keys.keys()) - {*moved, "rope_scaling"}
    if twice := others or {key for key in moved if keys[ROPE].get(key, moved[key]) != moved[key]}:
        raise Refused(f"{where}.{ROPE} conflicts with {min(twice)} beside it. Give only the table.")
    rest = {key: x for key, x in keys.items() if key not in ("rope_theta", "rope_scaling")}
    return rest | {ROPE: moved | keys[ROPE]}


def _merged_rope(published: Table, keys: Table, where: str) -> Table:
    """Another type, or a whole table with its type and base, drops the published scaling."""
    tables = by_layer_type(published)
    if tables and by_layer_type(keys).keys() & tables.keys() != keys.keys():
        raise Refused(
            f"This model has a table in {where} for each type of layer: {', '.join(tables)}. "
            f"Put your keys in those, as in {where}.{min(tables)}."
        )
    if tables:
        own = {kind: _merged_rope(tables[kind], x, f"{where}.{kind}") for kind, x in keys.items()}
        return published | own
    kind = keys.get("rope_type", keys.get("type", published.get("rope_type", "default")))
    if kind != published.get("rope_type") or {"rope_type", "rope_theta"} <= keys.keys():
        published = {key: x for key, x in published.items() if _UNSCALED.search(key)}
    added = keys.keys() - {*published, "rope_type", "type"}
    unread = [key for key in added if kind == "default" and not _UNSCALED.search(key)]
    if unread := unread or list(by_layer_type(keys)):
        raise Refused(f"{where}.{min(unread)} has no effect with rope_type = {kind!r}.")
    return published | keys | {"rope_type": kind}


def _has_setting(config: Any, key: str) -> bool:
    return hasattr(config, key) or (key.endswith("implementation") and hasattr(config, f"_{key}"))


def _without_derived(published: Any, written: Table, keys: Table, where: str) -> Table:
    """`written`, less what transformers saved beside the `keys` and would take in their place."""
    aliases = {alias for alias, key in published.attribute_map.items() if key in keys}
    kept = {key: value for key, value in written.items() if key not in aliases}
    for key in [key for key in kept if key.endswith("layer_types")]:
        rest = {other: value for other, value in kept.items() if other != key}
        if _gives_the_same(published, rest, key):
            kept = rest
    if "num_labels" in keys and keys["num_labels"] != published.num_labels:
        kept = {key: value for key, value in kept.items() if key not in ("id2label", "label2id")}
    if ROPE in keys:
        kept.pop("rope_scaling", None)
    elif (asked := EARLIER_ROPE_KEYS & keys.keys()) and getattr(published, ROPE, None):
        earlier = earlier_rope_keys(published.to_dict())
        kept = earlier | {key: value for key, value in kept.items() if key != ROPE}
        new = {key: keys[key] for key in asked if keys[key] != kept.get(key)}
        is_ignored = new and _gives_the_same(published, kept | new, ROPE)
        if is_ignored or not _gives_the_same(published, kept, ROPE):
            raise Refused(f"This model has no {min(asked)} of its own. Set {where}.{ROPE}.")
    return kept


def _gives_the_same(published: Any, written: Table, key: str) -> bool:
    with suppress(Exception):
        return bool(getattr(_built(published, written), key) == getattr(published, key))
    return False
