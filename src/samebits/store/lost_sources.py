"""Finds a lost file of `sources/` in the one that a new run of the same config wrote.

Each release records what the one before did, and a few more keys. So an older run's file is the
new one without some of them, and the hash in its name shows which.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain, combinations, product
from typing import Any

import msgspec
from blake3 import blake3

from samebits.store.files import Store

_FROM_THE_CONFIG = ("model", "data")
_ADDED_INSIDE = ("tokenizer_", "fresh")  # how the keys begin that a run adds to those two
_MOST_KEYS = 12
_MOST_RULES = 16


def rebuilt_sources(store: Store, hash: str) -> bytes | None:
    for name in store.files("sources"):
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            newer = msgspec.json.decode(store.read(f"sources/{name}") or b"", type=dict)
            for older in map(msgspec.json.encode, _older_forms(newer)):
                if blake3(older).hexdigest() == hash:
                    return older
    return None


def _older_forms(sources: dict[str, Any]) -> Iterator[dict[str, Any]]:
    added = [key for key in sources if key not in _FROM_THE_CONFIG]
    tables = [key for key in _FROM_THE_CONFIG if isinstance(sources.get(key), dict)]
    encoded = {key: msgspec.Raw(msgspec.json.encode(value)) for key, value in sources.items()}
    for chosen in product(*(list(_older_tables(sources[key])) for key in tables)):
        yield from _without_some(encoded | dict(zip(tables, chosen, strict=True)), added)


def _older_tables(table: dict[str, Any]) -> Iterator[dict[str, Any]]:
    for older in _without_some(table, [key for key in table if key.startswith(_ADDED_INSIDE)]):
        yield older
        rules = older.get("tokenizer_rules")
        if isinstance(rules, int) and rules <= _MOST_RULES:
            yield from (older | {"tokenizer_rules": earlier} for earlier in range(1, rules))


def _without_some(table: dict[str, Any], keys: Sequence[str]) -> Iterator[dict[str, Any]]:
    keys = keys[-_MOST_KEYS:]
    for gone in chain.from_iterable(combinations(keys, n) for n in range(len(keys) + 1)):
        yield {key: value for key, value in table.items() if key not in gone}
