"""The `[data]` table of a config."""

from collections.abc import Mapping
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Any, Literal

import numpy as np

from samebits.config import Count, Section, Seed, Table, Whole, convert
from samebits.data import hub
from samebits.data.dataset import Dataset, split_off
from samebits.data.encoding import pieces
from samebits.data.formats import find, require_apart
from samebits.data.tokenizer import BYTES, RULES, Named, Rules, load_tokenizer
from samebits.data.tokens import InMemoryTokens, Tokens, Zipf
from samebits.errors import Refused, SamebitsError

MAX_TEXT = 64 << 20
TokenType = Literal["uint8", "uint16", "uint32", "int16", "int32", "int64"]
Patterns = str | tuple[str, ...]
_PATH_KEYS = ("files", "mask", "held_out", "held_out_mask")


class _Tokenized(Section, frozen=True, kw_only=True):
    """`commits` has the hub's commit for each NAME@REVISION. A run records it at its start."""

    tokenizer_revision: str | None = None
    tokenizer_rules: Rules = RULES
    commits: dict[str, str] = {}  # noqa: RUF012

    def named(self, tokenizer: str) -> Named:
        revision = hub.pinned(tokenizer, self.tokenizer_revision, self.commits)
        return Named(tokenizer, revision, self.tokenizer_rules)


class PydocTable(_Tokenized, frozen=True):
    kind: str
    seq: Count
    held_out: Whole = 0
    tokenizer: str = BYTES


class ZipfTable(Section, frozen=True):
    kind: str
    seq: Count
    seed: Seed = 0
    held_out: Whole = 0


class TextTable(_Tokenized, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    field: str | None = None
    held_out: Whole | Patterns = 0
    tokenizer: str = BYTES


class TokensTable(_Tokenized, frozen=True):
    kind: str
    seq: Count
    files: Patterns
    dtype: TokenType | None = None
    mask: Patterns | None = None
    held_out: Whole | Patterns = 0
    held_out_mask: Patterns | None = None
    tokenizer: str | None = None
    documents: bool | Whole = False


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
            train = _pydoc(data, vocab)
        case ZipfTable():
            train = Zipf(seq=data.seq, vocab=vocab, seed=data.seed)
        case TextTable():
            train = _text(data.files, data, vocab)
            if not isinstance(data.held_out, int):
                require_apart(find(data.files), find(data.held_out))
                return train, _text(data.held_out, data, vocab)
        case TokensTable():
            common: dict[str, Any] = {"seq": data.seq, "vocab": vocab, "dtype": data.dtype}
            common["documents"] = data.documents
            train = Tokens(data.files, mask=data.mask, **common)
            if not isinstance(data.held_out, int):
                held_out = Tokens(data.held_out, mask=data.held_out_mask, **common)
                require_apart(train.paths, held_out.paths)
                return train, held_out
            if data.held_out_mask is not None:
                raise Refused("data.held_out_mask needs data.held_out to name token files.")
    rows = data.held_out
    return split_off(train, rows) if rows and isinstance(rows, int) else (train, None)


def resolve(table: Table, base: Path, tokenizer: str | None = None) -> Table:
    """`table` with each pattern replaced by the absolute paths that it matches.

    `tokenizer` is the pretrained model's, and is used unless the table names another.
    """
    data = _checked(table)
    resolved = dict(table) | {"kind": data.kind}
    for key in _PATH_KEYS:
        if isinstance(patterns := getattr(data, key, None), str | tuple):
            resolved[key] = [str(path) for path in find(patterns, base)]
    if (name := table.get("tokenizer", tokenizer)) and not isinstance(data, ZipfTable):
        resolved["tokenizer"] = name if name == BYTES else hub.resolve(name, base)
    return resolved


def pin(table: Table, model: Table, recorded: Table) -> Table:
    """A resolved `table` that gives the same tokens for good, whatever the hub or a release does.

    `model` is the resolved `[model]` table, and `recorded` the data table of the run to go on with.
    """
    name = table.get("tokenizer", BYTES)
    if name == BYTES:
        return table
    table = {"tokenizer_rules": recorded.get("tokenizer_rules", RULES)} | table
    commits = recorded.get("commits", {}) | table.get("commits", {})
    if name == model.get("pretrained") and table["tokenizer_rules"] > 1:
        commits = model.get("commits", {}) | commits
        if "revision" in model:
            table = {"tokenizer_revision": model["revision"]} | table
    # Training on token files doesn't need their tokenizer, so it may be out of reach.
    with suppress(SamebitsError) if table["kind"] == "tokens" else nullcontext():
        commits = hub.pin(name, table.get("tokenizer_revision"), commits)
    return table | {"commits": commits} if commits else table


def tokenizer_of(sources: Table) -> Named | None:
    """The tokenizer of a run with these `[model]` and `[data]` tables, if they name one."""
    data, model = sources.get("data", {}), sources.get("model", {})
    default = BYTES if data.get("kind") in ("text", "pydoc") else model.get("pretrained")
    if not (name := data.get("tokenizer", default)):
        return None
    inherited = model.get("revision") if name == model.get("pretrained") else None
    commits = model.get("commits", {}) | data.get("commits", {})
    revision = hub.pinned(name, data.get("tokenizer_revision", inherited), commits)
    return Named(name, revision, data.get("tokenizer_rules", RULES))


def _checked(table: Table) -> _Table:
    kind = table.get("kind", "tokens" if "files" in table else None)
    if not isinstance(kind, str) or kind not in _KINDS:
        given = "The config needs data.kind" if kind is None else f"data.kind can't be {kind!r}"
        raise Refused(f"{given}. The kinds are {', '.join(_KINDS)}.")
    return convert(table | {"kind": kind}, _KINDS[kind], "data")


def _pydoc(data: PydocTable, vocab: int) -> Dataset:
    from pydoc_data.topics import topics

    text = "".join(topics[name] for name in sorted(topics))
    (tokens,) = load_tokenizer(*data.named(data.tokenizer)).encode([text], [False])
    return InMemoryTokens(tokens, "Python's documentation", seq=data.seq, vocab=vocab)


def _text(patterns: Patterns, data: TextTable, vocab: int) -> Dataset:
    paths = find(patterns)
    name = str(paths[0]) + (f" and {len(paths) - 1} more" if paths[1:] else "")
    too_large = Refused(
        f'The text in {name} is over the limit for kind = "text", {MAX_TEXT >> 20} Mi bytes or '
        "tokens. Turn it into a token file with samebits prepare."
    )
    if sum(path.stat().st_size for path in paths) > MAX_TEXT:
        raise too_large
    parts, count = [np.empty(0, np.uint8)], 0
    for piece in pieces(paths, load_tokenizer(*data.named(data.tokenizer)), data.field):
        if piece.chat:
            raise Refused(f"{name} holds chats. Run samebits prepare on it, for their loss mask.")
        parts.append(piece.tokens)
        if (count := count + len(piece.tokens)) > MAX_TEXT:
            raise too_large
    return InMemoryTokens(np.concatenate(parts), name, seq=data.seq, vocab=vocab)
