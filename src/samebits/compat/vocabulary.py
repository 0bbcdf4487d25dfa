"""How the runs with `tokenizer_rules = 2` read a tokenizer's files. Their tokens depend on it.

Never correct this file: newer runs ask transformers, in `built.py`.
"""

from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
import numpy as np

from samebits.config import Table
from samebits.data import hub

GENERIC = "PreTrainedTokenizerFast"  # the class that takes tokenizer.json as it is
ROLES = ("bos", "eos", "unk", "sep", "pad", "cls", "mask")
_LISTS = ("extra_special_tokens", "additional_special_tokens")
_FLAGS = ("single_word", "lstrip", "rstrip", "normalized", "special")
_END_OF_TEXT = "<|endoftext|>"
_UNLESS_NAMED = {"gpt2": "GPT2Tokenizer", "qwen3": "Qwen2Tokenizer"}  # by model_type
_DEFAULTS = {
    "GPT2Tokenizer": dict.fromkeys(("bos_token", "eos_token", "unk_token"), _END_OF_TEXT),
    "Qwen2Tokenizer": dict.fromkeys(("eos_token", "unk_token", "pad_token"), _END_OF_TEXT),
    "LlamaTokenizer": {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"},
}
_QWEN2_WORDS = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+"
)
_SPACE = "\u2581"


def content(token: object) -> str | None:
    """The text of a token that a settings file names, as a string or as a table."""
    text = token.get("content") if isinstance(token, dict) else token
    return text if isinstance(text, str) else None


def complete(tokenizer: Any, settings: Mapping[str, Table]) -> Table:
    """Makes `tokenizer` what `AutoTokenizer` would be, and returns its keys, such as `eos_token`.

    `settings` are the JSON files beside `tokenizer.json`, by name.
    """
    keys = dict(settings.get("tokenizer_config.json", {}))
    listed = keys.get("added_tokens_decoder")
    if listed is None:
        keys |= settings.get("special_tokens_map.json", {})
    kind = _class_of(tokenizer, keys, settings.get("config.json", {}))
    keys = _DEFAULTS.get(kind, {}) | keys
    if kind in _DEFAULTS:
        _rebuild(tokenizer, kind, keys)
    special = list(_special_tokens(keys))
    library = hub.extra("tokenizers")
    if listed is None:
        known = tokenizer.get_added_tokens_decoder()
        names = set(map(content, special))
        listed = {
            id: {"content": text, "special": text in names, "normalized": text not in names}
            for text, id in settings.get("added_tokens.json", {}).items()
            if id not in known
        }

    def add(token: Table) -> None:
        flags = {flag: token[flag] for flag in _FLAGS if flag in token}
        tokenizer.add_tokens([library.AddedToken(token["content"], **flags)])

    for id in sorted(listed, key=int):
        add(listed[id])
    added = {token.content for token in tokenizer.get_added_tokens_decoder().values()}
    for token in special:
        if content(token) not in added:
            add((token if isinstance(token, dict) else {"content": token}) | {"special": True})
    tokenizer.encode_special_tokens = bool(keys.get("split_special_tokens"))
    return keys


def behaviour(tokenizer: Any) -> object:
    """A value that is equal for two tokenizers only if they give every text the same tokens.

    Splits whose Unigram scores tie are the exception.
    """

    def essence(value: Any) -> Any:
        if isinstance(value, dict):
            return {k: essence(v) for k, v in value.items() if v and k != "trim_offsets"}
        return [essence(item) for item in value] if isinstance(value, list) else value

    parts = msgspec.json.decode(tokenizer.to_str())
    words = [parts["model"].pop(key, None) for key in ("vocab", "merges")]
    if parts["model"]["type"] == "Unigram":  # No file can say how a score's last bit is read.
        words[0] = [(piece, np.float32(score)) for piece, score in words[0]]
    steps = [parts[key] for key in ("added_tokens", "normalizer", "pre_tokenizer", "model")]
    return words, essence(steps)


def _special_tokens(keys: Table) -> Iterator[Any]:
    """In the order in which transformers gives ids to those that have none."""
    named = [f"{role}_token" for role in ROLES]
    named += [key for key in keys if key.endswith("_token") and key not in named]
    extra: Any = next(filter(None, map(keys.get, _LISTS)), [])
    tokens = [*map(keys.get, named), *(extra.values() if isinstance(extra, dict) else extra)]
    return filter(content, tokens)


def _class_of(tokenizer: Any, keys: Table, model: Table) -> str:
    if type(tokenizer.model).__name__ != "BPE" or model.get("model_type") == "mistral":
        return GENERIC
    if model.get("model_type") == "qwen2":  # whatever class the files name
        return "Qwen2Tokenizer"
    named = keys.get("tokenizer_class") or model.get("tokenizer_class")
    if not named:
        return _UNLESS_NAMED.get(str(model.get("model_type")), GENERIC)
    kind = str(named).removesuffix("Fast")
    by_bytes = "ByteLevel" in f"{tokenizer.pre_tokenizer} {tokenizer.decoder}"
    return GENERIC if kind == "LlamaTokenizer" and by_bytes else kind


def _rebuild(tokenizer: Any, kind: str, keys: Table) -> None:
    library = hub.extra("tokenizers")
    splits, decoders = library.pre_tokenizers, library.decoders
    llama, model = kind == "LlamaTokenizer", tokenizer.model
    model.dropout, model.unk_token, model.ignore_merges = None, None, False
    model.fuse_unk = model.byte_fallback = llama
    space = llama if keys.get("add_prefix_space") is None else bool(keys["add_prefix_space"])
    tokenizer.normalizer, tokenizer.decoder = None, decoders.ByteLevel()
    if llama:
        scheme = ("always" if keys.get("legacy") else "first") if space else "never"
        tokenizer.pre_tokenizer = splits.Metaspace(_SPACE, prepend_scheme=scheme, split=False)
        steps = [decoders.Replace(_SPACE, " "), decoders.ByteFallback(), decoders.Fuse()]
        tokenizer.decoder = decoders.Sequence(steps + [decoders.Strip(" ", left=1)] * space)
    elif kind == "Qwen2Tokenizer":
        tokenizer.normalizer = library.normalizers.NFC()
        words = splits.Split(library.Regex(_QWEN2_WORDS), behavior="isolated")
        as_bytes = splits.ByteLevel(add_prefix_space=space, use_regex=False)
        tokenizer.pre_tokenizer = splits.Sequence([words, as_bytes])
    else:
        tokenizer.pre_tokenizer = splits.ByteLevel(add_prefix_space=space)
