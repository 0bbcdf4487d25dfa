"""What `AutoTokenizer` builds from a tokenizer's files, in a form that a run can keep.

It is kept as its differences from `tokenizer.json`, which are seldom more than a few lines. With
them a run gets the same tokens under any release of transformers, and doesn't import it.
"""

import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import msgspec
from blake3 import blake3
from msgspec import UNSET, UnsetType

from samebits.config import Table
from samebits.data import hub
from samebits.data.text import auto_tokenizer, tokenizer_cache

Scores = Literal["written", "read"]


class Built(msgspec.Struct, frozen=True):
    """`files` is the hash of what it was built from. `keys` name its special tokens.

    `scores` says whether transformers has a Unigram model's as they are written, or as the library
    reads them. Their last bits break ties between splits.
    """

    files: str
    parts: Table = {}
    model: Table = {}
    keys: Table = {}
    scores: Scores | UnsetType = UNSET

    def applied(self, content: bytes, backend: Any) -> Any:
        """The tokenizer that transformers makes of `backend`, which is that of `tokenizer.json`."""
        parts = msgspec.json.decode(backend.to_str()) | self.parts
        parts["model"] |= self.model
        made = hub.extra("tokenizers").Tokenizer.from_str(msgspec.json.encode(parts).decode())
        model = parts["model"]
        if self.scores is not UNSET and model["type"] == "Unigram":
            if self.scores == "written" and "vocab" not in self.model:
                model["vocab"] = msgspec.json.decode(content)["model"]["vocab"]
            vocab = [(piece, float(score)) for piece, score in model["vocab"]]
            unigram = hub.extra("tokenizers").models.Unigram
            made.model = unigram(vocab, model["unk_id"], model["byte_fallback"])
        made.encode_special_tokens = bool(self.keys.get("split_special_tokens"))
        return made


def hash_of(content: bytes, settings: Mapping[str, Table]) -> str:
    """The hash of a `tokenizer.json` and its settings."""
    return blake3(content + msgspec.json.encode(settings, order="sorted")).hexdigest()


def build(
    path: Path,
    content: bytes,
    backend: Any,
    settings: Mapping[str, Table],
    kept: str | None,
    exact: bool,
) -> Built:
    """What transformers builds from `backend`, or what a run has `kept` for the same files.

    Unless it is `exact`, a Unigram model's scores may be a bit off.
    """
    files = hash_of(content, settings)
    if kept and (earlier := msgspec.json.decode(kept, type=Built)).files == files:
        return earlier
    if not settings:
        return Built(files, scores="read" if exact else UNSET)

    def ask() -> bytes:
        return msgspec.json.encode(_asked(path, content, backend, settings, exact))

    answer = tokenizer_cache.cached(path.parent, f"{path.name} {files} {exact}", ask)
    return msgspec.json.decode(answer, type=Built)


def _asked(
    path: Path, content: bytes, backend: Any, settings: Mapping[str, Table], exact: bool
) -> Built:
    if path.name == "tokenizer.json":
        answer = auto_tokenizer.ask(*hub.name_of(path.parent))
    else:
        with tempfile.TemporaryDirectory(prefix="samebits-") as folder:
            Path(folder, "tokenizer.json").symlink_to(path.absolute())
            for name in settings:
                Path(folder, name).symlink_to(path.with_name(name).absolute())
            answer = auto_tokenizer.ask(folder, None)
    if "error" in answer:
        raise ValueError(answer["error"])
    texts = content, backend.to_str(), answer["backend"]
    written, before, after = map(msgspec.json.decode, texts)
    read, theirs = before.pop("model"), after.pop("model")
    # The library reads some of a Unigram vocabulary's scores one bit off, which `scores` records.
    model = _changes(written["model"], _changes(read, theirs))
    scores: Scores = "read" if theirs.get("vocab") == read.get("vocab") else "written"
    files = hash_of(content, settings)
    return Built(files, _changes(before, after), model, answer["keys"], scores if exact else UNSET)


def _changes(before: Table, after: Table) -> Table:
    return {key: value for key, value in after.items() if before.get(key) != value}
