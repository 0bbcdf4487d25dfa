"""The files that go beside exported weights, so that transformers runs them as trained."""

import tempfile
from pathlib import Path
from typing import NamedTuple

import msgspec

from samebits.compat import vocabulary
from samebits.config import Table
from samebits.data import hub
from samebits.data.bucket import exists
from samebits.data.links import require_inside
from samebits.data.text.tokenizer import (
    BYTES,
    RULES,
    PublishedTokenizer,
    TokenizerName,
    as_list,
    find_tokenizer,
    settings_beside,
)
from samebits.errors import Refused, unless_absent
from samebits.interop.hf.common import SPECIAL_TOKENS
from samebits.userfiles import address, expanded, opened

CONFIG = "config.json"
ADAPTER_CONFIG, ADAPTER_WEIGHTS = "adapter_config.json", "adapter_model.safetensors"
PROVENANCE = "samebits.json"
PROCESSOR_FILES = (
    "preprocessor_config.json",
    "processor_config.json",
    "video_preprocessor_config.json",
)
_GENERATION = "generation_config.json"
_DECODER_TOKENS = ("decoder_start_token_id", "forced_bos_token_id", "forced_eos_token_id")
_TOKENIZER_CONFIG = "tokenizer_config.json"
# What a folder can hold that transformers, or a server, would take for part of the model.
OF_A_MODEL = (
    *(CONFIG, *hub.TOKENIZER_FILES, "tekken.json", ADAPTER_CONFIG, PROVENANCE),
    *("vocab.txt", "spiece.model", "sentencepiece.bpe.model", "spm.model", "bpe.codes"),
    *("source.spm", "target.spm", "target_vocab.json", "tiktoken.model", "tokenizer.model.v*"),
    *("model.safetensors", "model.safetensors.index.json", "model-*-of-*.safetensors"),
    *("pytorch_model.bin", "pytorch_model.bin.index.json", "pytorch_model-*-of-*.bin"),
    *(ADAPTER_WEIGHTS, "adapter_model.bin"),
)


class TokenizerFiles(NamedTuple):
    """A tokenizer's files by name, the ids for `config.json`, and the `model_type` they suit."""

    files: dict[str, bytes]
    ids: Table
    model_type: str


def model_files(folder: Path) -> list[Path]:
    """The files in `folder` that hold or describe a model, `config.json` first."""
    return [path for pattern in OF_A_MODEL for path in folder.glob(pattern) if not path.is_dir()]


def encoded(keys: Table) -> bytes:
    return msgspec.json.format(msgspec.json.encode(keys, order="sorted"))


def tokenizer_files(named: TokenizerName, model_type: str, vocab: int) -> TokenizerFiles:
    """Files from which `AutoTokenizer` gives the tokens of `named`, beside a `model_type`.

    transformers gives every `qwen2` Qwen's way to split text, whatever its files say. So with any
    other tokenizer, the model must be called a `llama`.
    """
    portable = "llama" if model_type == "qwen2" else model_type
    if named.source == BYTES:
        return TokenizerFiles(_byte_tokenizer(), {}, portable)
    found = find_tokenizer(named.source, named.revision)
    settings = settings_beside(found)
    ours = PublishedTokenizer(found, settings, named.rules, named.kept)
    beside = [
        path for pattern in hub.TOKENIZER_FILES for path in sorted(found.parent.glob(pattern))
    ]
    is_named = expanded(named.source).is_file()  # The user chose that file, wherever it leads.
    require_inside(found.parent, [path for path in beside if not (is_named and path == found)])
    files = {path.relative_to(found.parent).as_posix(): _content(path) for path in beside}
    files["tokenizer.json"] = _content(found)
    wanted = vocabulary.behaviour(ours.backend), ours.start
    for candidate in dict.fromkeys((model_type, portable)):
        theirs = _as_loaded(files, candidate)
        if (vocabulary.behaviour(theirs.backend), theirs.start) == wanted:
            if ours.end is not None and theirs.id_of(theirs.keys.get("eos_token")) != ours.end:
                keys = settings.get(_TOKENIZER_CONFIG, {}) | _end_key(ours)
                files[_TOKENIZER_CONFIG] = encoded(keys)
            break
    else:
        files = {name: data for name, data in files.items() if "chat_template" in name}
        files |= _spelled_out(ours)
        theirs = _as_loaded(files, candidate)
        if (vocabulary.behaviour(theirs.backend), theirs.start) != wanted:
            raise Refused(f"transformers splits text in another way for every {candidate}.")
    ids, generation = _special_tokens(ours, settings, vocab)
    if generation is not None:
        files[_GENERATION] = encoded(generation)
    return TokenizerFiles(files, ids, candidate)


def processor_files(folder: Path) -> dict[str, bytes]:
    paths = [folder / name for name in PROCESSOR_FILES if exists(folder / name)]
    require_inside(folder, paths)
    return {path.name: _content(path) for path in paths}


def _special_tokens(
    ours: PublishedTokenizer, settings: Table, vocab: int
) -> tuple[Table, Table | None]:
    """The special tokens' ids for `config.json`, and any `generation_config.json` that agrees."""
    ids = {key: settings.get(CONFIG, {}).get(key) for key in SPECIAL_TOKENS}
    generation = settings.get(_GENERATION)
    for role in ("bos_token", "pad_token"):
        # transformers can't load a model whose padding token has no row.
        if (token := ours.id_of(ours.keys.get(role))) is not None and token < vocab:
            ids[f"{role}_id"] = token
            generation = generation and generation | {f"{role}_id": token}
    if ours.end is not None:
        ends = [ours.end, *sorted(ours.stops - {ours.end})]
        if ours.end not in as_list(ids["eos_token_id"]):
            ids["eos_token_id"] = ours.end
        if generation is None:
            generation = {key: id for key, id in ids.items() if id is not None}
        if set(as_list(generation.get("eos_token_id"))) != ours.stops:
            generation = generation | {"eos_token_id": ends if ends[1:] else ours.end}
    return ids, generation


def with_decoder_tokens(files: dict[str, bytes], config: Table) -> dict[str, bytes]:
    """Beside a `generation_config.json`, transformers no longer takes these from `config`."""
    own = {key: config[key] for key in _DECODER_TOKENS if config.get(key) is not None}
    if not own or _GENERATION not in files:
        return files
    return files | {_GENERATION: encoded(msgspec.json.decode(files[_GENERATION]) | own)}


def with_given_tokens(files: dict[str, bytes], given: Table) -> dict[str, bytes]:
    """Generation takes the user's special tokens. It still ends at the tokenizer's own, too."""
    if not given or _GENERATION not in files:
        return files
    keys = msgspec.json.decode(files[_GENERATION])
    every = dict.fromkeys(id for x in (given, keys) for id in as_list(x.get("eos_token_id")))
    ends = [id for id in every if id is not None]
    return files | {_GENERATION: encoded(keys | given | {"eos_token_id": ends or None})}


def _as_loaded(files: dict[str, bytes], model_type: str) -> PublishedTokenizer:
    """What `AutoTokenizer` makes of these files beside a model of that type."""
    with tempfile.TemporaryDirectory(prefix="samebits-") as folder:
        for name, content in (files | {CONFIG: encoded({"model_type": model_type})}).items():
            if "chat_template" not in name:
                Path(folder, name).write_bytes(content)
        path = Path(folder, "tokenizer.json")
        return PublishedTokenizer(path, settings_beside(path), RULES)


def _end_key(tokenizer: PublishedTokenizer) -> Table:
    """The `eos_token` key, if that token is special already. Naming it would make it so."""
    token = tokenizer.backend.get_added_tokens_decoder().get(tokenizer.end)
    return {} if token is None else {"eos_token": token.content}


def _spelled_out(tokenizer: PublishedTokenizer) -> dict[str, bytes]:
    """A `tokenizer.json` that says everything, and settings that add nothing to it."""
    added = {token.content for token in tokenizer.backend.get_added_tokens_decoder().values()}
    kept = ("chat_template", "model_max_length", "padding_side", "split_special_tokens")
    keys = {
        key: value
        for key, value in tokenizer.keys.items()
        if key in kept or (key.endswith("_token") and vocabulary.content(value) in added)
    }
    keys |= _end_key(tokenizer) | {"tokenizer_class": vocabulary.GENERIC}
    return {"tokenizer.json": tokenizer.backend.to_str().encode(), _TOKENIZER_CONFIG: encoded(keys)}


def _content(path: Path) -> bytes:
    with opened(path) as file:
        return file.read()


def is_byte_tokenizer(source: str) -> bool:
    """Whether it is `bytes`, or an export of a run that had that."""
    if source == BYTES:
        return True
    path = Path(source, "tokenizer.json")
    if address(source):
        with unless_absent():
            path = hub.fetch(source, [path.name]) / path.name
    return path.is_file() and _content(path) == _byte_tokenizer()[path.name]


def _byte_tokenizer() -> dict[str, bytes]:
    """A tokenizer with no words, so that every character falls back to its bytes."""
    vocab = {f"<0x{byte:02X}>": byte for byte in range(256)}
    tokenizer = {
        "version": "1.0",
        "added_tokens": [],
        "model": {"type": "BPE", "vocab": vocab, "merges": [], "byte_fallback": True},
        "decoder": {"type": "Sequence", "decoders": [{"type": "ByteFallback"}, {"type": "Fuse"}]},
    }
    config = {"tokenizer_class": vocabulary.GENERIC}
    files = {"tokenizer.json": tokenizer, _TOKENIZER_CONFIG: config}
    return {name: msgspec.json.encode(content) for name, content in files.items()}
