"""What `AutoTokenizer` builds from a tokenizer's files, in a form that a run can keep.

It is kept as its differences from `tokenizer.json`, which are seldom more than a few lines. With
them a run gets the same tokens under any release of transformers, and doesn't import it.
"""

import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from samebits.config import Table
from samebits.data import auto_tokenizer, hub
from samebits.userfiles import opened


class Built(msgspec.Struct, frozen=True):
    """`files` is the hash of what it was built from. `keys` name its special tokens."""

    files: str
    parts: Table = {}
    model: Table = {}
    keys: Table = {}

    def applied(self, backend: Any) -> Any:
        """The tokenizer that transformers makes of `backend`, which is that of `tokenizer.json`."""
        parts = msgspec.json.decode(backend.to_str()) | self.parts
        parts["model"] |= self.model
        made = hub.extra("tokenizers").Tokenizer.from_str(msgspec.json.encode(parts).decode())
        made.encode_special_tokens = bool(self.keys.get("split_special_tokens"))
        return made


def hash_of(path: Path, settings: Mapping[str, Table]) -> str:
    """That of a `tokenizer.json` and its settings."""
    with opened(path) as file:
        return blake3(file.read() + msgspec.json.encode(settings, order="sorted")).hexdigest()


def build(path: Path, backend: Any, settings: Mapping[str, Table], kept: str | None) -> Built:
    """For the `backend` read from `path`. What a run has `kept` stands, if it is of these files."""
    files = hash_of(path, settings)
    if kept and (earlier := msgspec.json.decode(kept, type=Built)).files == files:
        return earlier
    if not settings:
        return Built(files)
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
    texts = path.read_bytes(), backend.to_str(), answer["backend"]
    written, before, after = map(msgspec.json.decode, texts)
    # The library reads some of a Unigram vocabulary's scores one bit off, which is no change.
    model = _changes(written["model"], _changes(before.pop("model"), after.pop("model")))
    return Built(files, _changes(before, after), model, answer["keys"])


def _changes(before: Table, after: Table) -> Table:
    return {key: value for key, value in after.items() if before.get(key) != value}
