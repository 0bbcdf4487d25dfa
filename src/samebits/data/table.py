"""The `[data]` table of a config."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

from samebits.config import Count, Section, Seed, Table, Whole, convert
from samebits.data.dataset import Dataset, split_off
from samebits.data.documents import passages
from samebits.data.formats import find
from samebits.data.tokens import Text, Tokens, Zipf
from samebits.errors import Refused

MAX_TEXT_BYTES = 64 << 20
TokenType = Literal["uint8", "uint16", "uint32", "int16", "int32", "int64"]
Patterns = str | tuple[str, ...]
_PATH_KEYS = ("files", "mask", "held_out", "held_out_mask")


class PydocTable(Section, frozen=True):
    kind: str
    seq: Count
    held_out: Whole = 0


class ZipfTable(Section, frozen=True):
    kind: str
    seq: Count
    seed: Seed = 0
    held_out: Whole = 0


class TextTable(Section, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    held_out: Whole | Patterns = 0


class TokensTable(Section, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    dtype: TokenType | None = None
    mask: Patterns | None = None
    held_out: Whole | Patterns = 0
    held_out_mask: Patterns | None = None
    tokenizer: str | None = None


_Table = PydocTable | ZipfTable | TextTable | TokensTable
_KINDS: Mapping[str, type[_Table]] = {
    "tokens": TokensTable,
    "text": TextTable,
    "pydoc": PydocTable,
    "zipf": ZipfTable,
}


def from_table(table: Table, base: Path, vocab: int) -> tuple[Dataset, Dataset | None]:
    """The training set and the held-out set, if there is one. Paths are relative to `base`."""
    data = _checked(resolve(table, base))
    train: Dataset
    match data:
        case PydocTable():
            train = Text(_pydoc(), "Python's documentation", seq=data.seq, vocab=vocab)
        case ZipfTable():
            train = Zipf(seq=data.seq, vocab=vocab, seed=data.seed)
        case TextTable():
            train = _text(data.files, data.seq, vocab)
            if not isinstance(data.held_out, int):
                return train, _text(data.held_out, data.seq, vocab)
        case TokensTable():
            common: dict[str, Any] = {"seq": data.seq, "vocab": vocab, "dtype": data.dtype}
            train = Tokens(data.files, mask=data.mask, **common)
            if not isinstance(data.held_out, int):
                return train, Tokens(data.held_out, mask=data.held_out_mask, **common)
            if data.held_out_mask is not None:
                raise Refused("data.held_out_mask needs data.held_out to name token files.")
    return split_off(train, data.held_out) if data.held_out else (train, None)


def resolve(table: Table, base: Path) -> Table:
    """`table` with each pattern replaced by the absolute paths that it matches."""
    data = _checked(table)
    resolved = dict(table) | {"kind": data.kind}
    for key in _PATH_KEYS:
        if isinstance(patterns := getattr(data, key, None), str | tuple):
            resolved[key] = [str(path) for path in find(patterns, base)]
    if isinstance(data, TokensTable) and data.tokenizer:
        local = base / os.path.expanduser(data.tokenizer)
        resolved["tokenizer"] = str(local.absolute()) if local.exists() else data.tokenizer
    return resolved


def _checked(table: Table) -> _Table:
    kind = table.get("kind", "tokens" if "files" in table else None)
    if not isinstance(kind, str) or kind not in _KINDS:
        given = "The config needs data.kind" if kind is None else f"data.kind can't be {kind!r}"
        raise Refused(f"{given}. The kinds are {', '.join(_KINDS)}.")
    return convert(table | {"kind": kind}, _KINDS[kind], "data")


def _pydoc() -> bytes:
    from pydoc_data.topics import topics

    return "".join(topics[name] for name in sorted(topics)).encode()


def _text(patterns: Patterns, seq: int, vocab: int) -> Text:
    paths = find(patterns)
    text = bytearray()
    for path in paths:
        for passage in passages(path):
            text += passage.text.encode()
            if passage.last and not text.endswith(b"\n"):
                text += b"\n"
            if len(text) > MAX_TEXT_BYTES:
                raise Refused(
                    f"{path} takes the text over {MAX_TEXT_BYTES >> 20} MiB, the limit for kind = "
                    '"text". Turn it into a token file with samebits prepare.'
                )
    name = str(paths[0]) + (f" and {len(paths) - 1} more" if paths[1:] else "")
    return Text(bytes(text), name, seq=seq, vocab=vocab)
