"""Resolves the `[data]` table of a config, and makes its datasets."""

from collections.abc import Container, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from samebits.arithmetic.tree import Span
from samebits.config import Table
from samebits.data import bucket, document_starts, hub
from samebits.data.bucket import File
from samebits.data.dataset import Dataset, Rows, Targets, split_off
from samebits.data.formats import find, find_anywhere, require_apart
from samebits.data.masks import find_masks
from samebits.data.mixture import InTurns, Mixture
from samebits.data.table_kinds import (
    KINDS,
    MixtureTable,
    Patterns,
    PydocTable,
    TextTable,
    TokenizerKeys,
    TokensTable,
    ZipfTable,
    typed_table,
)
from samebits.data.text import columns
from samebits.data.text.documents import Passage, has_field, passages
from samebits.data.text.encoding import pieces
from samebits.data.text.tokenizer import BYTES, RULES, Tokenizer, TokenizerName, load_tokenizer
from samebits.data.tokens import InMemoryTokens, Tokens, Zipf, end_token
from samebits.errors import Refused, SamebitsError
from samebits.sources import Sources

MAX_TEXT = 64 << 20
_MASK_NEEDS_FILES = "data.held_out_mask needs data.held_out to name token files."
_MASK_KEYS = {"files": "mask", "held_out": "held_out_mask"}


_INHERITED = (
    *("seq", "dtype", "documents", "allow_overlap", "tokenizer"),
    *TokenizerKeys.__struct_fields__,
)
_FOR_ALL_SOURCES = {
    "seq",
    "sources",
    "held_out_mask",
    "allow_overlap",
    "tokenizer",
    *TokenizerKeys.__struct_fields__,
}


@bucket.shared_listings()
def from_table(table: Table, base: Path, vocab: int) -> tuple[Dataset, Dataset | None]:
    """The training set and the held-out set, if there is one. Paths are relative to `base`."""
    return _datasets(resolve(table, base), vocab, new=True)


@bucket.shared_listings()
def from_record(table: Table, vocab: int, held_out: bool = True) -> tuple[Dataset, Dataset | None]:
    """`from_table` for the table that a run recorded. The caller compares the fingerprints.

    The checks that guard a new run against mistakes are left out, since the release that began
    this one may not have had them. Without `held_out`, held-out files need not exist.
    """
    if not held_out and not isinstance(table.get("held_out", 0), int):
        table = {key: value for key, value in table.items() if not key.startswith("held_out")}
    return _datasets(resolve(table, Path()), vocab, new=False)


def held_out_files(table: Table, vocab: int) -> Dataset:
    """The held-out files that a recorded table names. Its training files need not exist."""
    data = typed_table(table)
    if isinstance(data.held_out, int):
        raise Refused("data.held_out names no files.")
    if isinstance(data, MixtureTable):
        return _held_out_files(data.held_out, data, vocab, new=False)
    own = {key: value for key, value in table.items() if not key.startswith("held_out")}
    own["files"] = data.held_out
    if isinstance(data, TokensTable):
        own["mask"] = data.held_out_mask
    return from_record(own, vocab)[0]


def with_held_out_files(table: Table, keys: Table, base: Path) -> Table:
    """A recorded table with other `held_out` or `held_out_mask`. No training file need exist."""
    table = table | keys
    if isinstance(patterns := typed_table(table).held_out, int):
        raise Refused(_MASK_NEEDS_FILES)
    files = find_anywhere(patterns, base)
    table["held_out"] = list(map(str, files))
    if masks := table.get("held_out_mask"):
        table["held_out_mask"] = list(map(str, find_masks(masks, files, base)))
    elif masks is not None:
        table["held_out_mask"] = None
    return table


def held_out_rows(training: Dataset) -> Dataset | None:
    """The last rows of its files, which a table's training set leaves out, if there are any."""
    if isinstance(training, Mixture):
        rows = {name: held_out_rows(source) for name, source in training.sources.items()}
        kept = {name: each for name, each in rows.items() if each is not None}
        return InTurns(kept) if kept else None
    if isinstance(training, Rows) and len(training) < len(training.whole):
        return Rows(training.whole, Span(len(training), len(training.whole)))
    return None


def _datasets(table: Table, vocab: int, new: bool) -> tuple[Dataset, Dataset | None]:
    data = typed_table(table)
    train: Dataset
    match data:
        case MixtureTable():
            return _mixture(data, vocab, new)
        case PydocTable():
            train = _pydoc(data, vocab)
        case ZipfTable():
            train = Zipf(seq=data.seq, vocab=vocab, seed=data.seed)
        case TextTable():
            if not new and data.field is None:  # It is plain text, whatever it looks like.
                data = replace(data, field="")
            train = _text(data.files, data, vocab, new)
            if not isinstance(data.held_out, int):
                if new:
                    require_apart(find(data.files), find(data.held_out))
                return train, _text(data.held_out, data, vocab, new)
        case TokensTable():
            common: dict[str, Any] = {"seq": data.seq, "vocab": vocab, "dtype": data.dtype}
            common["documents"] = data.documents
            train = _tokens(data.files, data, mask=data.mask, **common)
            if not isinstance(data.held_out, int):
                held_out = _tokens(data.held_out, data, mask=data.held_out_mask, **common)
                if new:
                    require_apart(train.paths, held_out.paths)
                return train, held_out
            if data.held_out_mask is not None:
                raise Refused(_MASK_NEEDS_FILES)
    rows = data.held_out
    return split_off(train, rows) if rows and isinstance(rows, int) else (train, None)


def _mixture(data: MixtureTable, vocab: int, new: bool) -> tuple[Dataset, Dataset | None]:
    sources: Table = {}
    kept: dict[str, Dataset] = {}
    common = {key: value for key, value in asdict(data).items() if key not in ("kind", "sources")}
    for name, own in sorted(data.sources.items()):
        keys = KINDS[own["kind"]].__struct_fields__
        table = {key: value for key, value in common.items() if key in keys and value is not None}
        if not isinstance(data.held_out, int):
            del table["held_out"]
            table.pop("held_out_mask", None)
        table |= {key: value for key, value in own.items() if key != "weight"}
        with _in_source(name):
            train, held_out = _datasets(resolve(table, Path()), vocab, new)
        sources[name] = train, own["weight"]
        if held_out is not None:
            kept[name] = held_out
    if isinstance(data.held_out, int):
        return Mixture(**sources), InTurns(kept) if kept else None
    held_out = _held_out_files(data.held_out, data, vocab, new)
    for name, (train, _) in sources.items() if new else ():
        with _in_source(name):
            require_apart(train.paths, held_out.paths)
    return Mixture(**sources), held_out


def _held_out_files(files: Patterns, data: MixtureTable, vocab: int, new: bool) -> Tokens:
    """A mixture's held-out files, read as `[data]` says, or else as its token sources all are."""
    sources = [own for _, own in sorted(data.sources.items()) if own["kind"] == "tokens"]
    if not sources:
        raise Refused("A mixture's held_out can name token files only if a source has some too.")
    dtype, documents = data.dtype, data.documents
    dtypes = [own.get("dtype") for own in sources]
    if dtype is None and (not new or len(set(dtypes)) == 1):
        dtype = dtypes[0]
    if documents is False:
        documents = sources[0].get("documents", False)
        if new and len({repr(own.get("documents", False)) for own in sources}) > 1:
            raise Refused(
                "The sources end their documents in different ways. Set data.documents to the "
                "way of the held-out files."
            )
    keys: dict[str, Any] = {"dtype": dtype, "documents": documents, "mask": data.held_out_mask}
    return _tokens(files, data, seq=data.seq, vocab=vocab, **keys)


def _tokens(files: Patterns, data: TokensTable | MixtureTable, **keys: Any) -> Tokens:
    tokens = Tokens(files, allow_overlap=data.allow_overlap, **keys)
    return tokens if data.tokenizer_starts else tokens.as_the_callers()


def _resolved_source(name: str, own: object, data: MixtureTable, base: Path) -> Table:
    with _in_source(name):
        if not isinstance(own, dict) or "weight" not in own:
            raise Refused("It must be a table with a weight.")
        if whole := own.keys() & _FOR_ALL_SOURCES:
            raise Refused(f"Its {min(whole)} belongs in [data], for all sources.")
        if "held_out" in own and not all(
            isinstance(x, int) for x in (own["held_out"], data.held_out)
        ):
            raise Refused("Its held_out must be a number of rows, and so must any in [data].")
        table = {key: value for key, value in own.items() if key != "weight"} | {"seq": data.seq}
        resolved = resolve(table, base)
    return {key: value for key, value in (own | resolved).items() if key != "seq"}


@contextmanager
def _in_source(name: str) -> Iterator[None]:
    try:
        yield
    except Refused as problem:
        raise Refused(f"In data.sources.{name}: {problem}") from None


def tokenizes(table: Table) -> bool:
    """Whether a resolved table has text, whose tokens are made at each start."""
    tables = table.get("sources", {}).values() or [table]
    return any(own.get("kind") in ("text", "pydoc") for own in tables)


def has_earlier_rules(table: Table) -> bool:
    """Whether a resolved table's text is tokenized as by a release that could do it wrongly."""
    return tokenizes(table) and table.get("tokenizer_rules", RULES) < RULES


def named_sets(
    tables: Table,
    training: Table,
    base: Path,
    vocab: int,
    recorded: Table | None = None,
    kept: Container[str] = (),
) -> tuple[dict[str, Dataset], Table]:
    """The `[held_out.NAME]` tables, whose rows are made as those of the `training` table are.

    Returns their datasets, and the tables from which `from_record` makes those again. A set's
    own tokenizer is pinned as in the run's `recorded` tables. Those that are `kept` from the run's
    record are read as they were.
    """
    sets, resolved = {}, {}
    for name, own in tables.items():
        if not isinstance(own, dict):
            raise Refused(f"held_out.{name} must be a table, such as [held_out.web] with files.")
        try:
            if "held_out" in own:
                raise Refused("All of it is held out, so it takes no held_out key.")
            keys = typed_table({"seq": training["seq"]} | own).__struct_fields__
            table = {key: training[key] for key in _INHERITED if key in keys and key in training}
            table = resolve(table | own, base)
            takes_one = table["kind"] == "text" and "field" not in own and name not in kept
            if takes_one and (field := trained_field(training, find(table["files"]))):
                table["field"] = field
            if tokenizes(table) and table.get("tokenizer") != training.get("tokenizer"):
                table = pin(table, {}, (recorded or {}).get(name, table))
            resolved[name] = table
            require_apart(files_of(training), files_of(table))
            sets[name] = _datasets(resolve(table, base), vocab, new=name not in kept)[0]
        except Refused as problem:
            raise Refused(f"In held_out.{name}: {problem}") from None
    return sets, resolved


def trained_field(training: Table, paths: Sequence[File]) -> str | None:
    """The field that a table trains on, if it isn't the default and other text files have it."""
    tables = training.get("sources", {}).values() or [training]
    fields = {own.get("field") or "text" for own in tables if own.get("kind") == "text"}
    if fields <= {"text"}:
        return None
    found = [name for name in sorted(fields) if any(has_field(path, name) for path in paths)]
    if len(found) > 1:
        raise Refused(
            f"The run trains on the fields {' and '.join(found)}, and {paths[0]} or a file with it "
            "has each. Name the field to score."
        )
    return found[0] if found and found != ["text"] else None


@bucket.shared_listings()
def files_of(table: Table) -> list[File]:
    """The files of a resolved table and its sources. No bucket is asked whether it has them."""
    tables = [table, *table.get("sources", {}).values()]
    files: list[File] = []
    for name in (name for own in tables for name in own.get("files", ())):
        if name.startswith(bucket.SCHEME):
            files.append(bucket.named(name))
        elif Path(name).exists():
            files.append(Path(name))
    return files


def as_a_mixture(table: Table) -> Table:
    """What stays in `[data]`, for all sources, when a table's own data becomes one of them."""
    common = {key: table[key] for key in table if key in MixtureTable.__struct_fields__}
    return common | {"kind": "mixture"}


@bucket.shared_listings()
def resolve(table: Table, base: Path, tokenizer: str | None = None) -> Table:
    """`table` with each pattern replaced by the absolute paths that it matches.

    `tokenizer` is the pretrained model's, and is used unless the table names another.
    """
    data = typed_table(table)
    resolved = dict(table) | {"kind": data.kind}
    for key, mask_key in _MASK_KEYS.items():
        files = []
        if isinstance(patterns := getattr(data, key, None), str | tuple):
            files = find_anywhere(patterns, base)
            resolved[key] = list(map(str, files))
        if (masks := getattr(data, mask_key, None)) == ():  # TOML has no other way to unset it.
            resolved[mask_key] = None
        elif masks is not None:
            resolved[mask_key] = list(map(str, find_masks(masks, files, base)))
    if isinstance(data, MixtureTable):
        sources = data.sources.items()
        resolved["sources"] = {n: _resolved_source(n, own, data, base) for n, own in sources}
    if (name := table.get("tokenizer", tokenizer)) and not isinstance(data, ZipfTable):
        resolved["tokenizer"] = name if name == BYTES else hub.resolve(name, base, data.commits)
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
    try:
        commits = hub.pin(name, table.get("tokenizer_revision"), commits)
    except SamebitsError as error:
        if tokenizes(table):
            raise
        # Training on token files doesn't read their tokenizer. But a branch can move, so a new
        # run must learn which commit it stands for.
        if recorded.get("tokenizer") != name and not Path(name).is_absolute():
            raise type(error)(
                f"{error}\nA new run records its tokenizer's commit. To start without the hub, set "
                "data.tokenizer_revision to that commit's full hash, or leave out data.tokenizer."
            ) from None
    table = table | {"commits": commits} if commits else table
    if not tokenizes(table) or table["tokenizer_rules"] < 3:
        return table
    revision = hub.pinned(name, table.get("tokenizer_revision"), commits)
    loaded = load_tokenizer(name, revision, kept=recorded.get("tokenizer_built"))
    return table | {"tokenizer_built": loaded.built}


def tokenizer_of(sources: Sources) -> TokenizerName | None:
    """The tokenizer of a run with these `[model]` and `[data]` tables, if they name one."""
    data, model = sources.data, sources.model
    if sources.tokenizer and "tokenizer" not in data and not tokenizes(data):
        return TokenizerName(**sources.tokenizer)  # inherited, with the weights
    default = BYTES if tokenizes(data) else model.get("pretrained")
    if not (name := data.get("tokenizer", default)):
        return None
    inherited = model.get("revision") if name == model.get("pretrained") else None
    commits = model.get("commits", {}) | data.get("commits", {})
    revision = hub.pinned(name, data.get("tokenizer_revision", inherited), commits)
    rules = data.get("tokenizer_rules", RULES)
    return TokenizerName(name, revision, rules, data.get("tokenizer_built"))


def _pydoc(data: PydocTable, vocab: int) -> Dataset:
    from pydoc_data.topics import topics

    text = "".join(topics[name] for name in sorted(topics))
    (tokens,) = load_tokenizer(*data.named(data.tokenizer)).encode([text], [False])
    return InMemoryTokens(tokens, "Python's documentation", seq=data.seq, vocab=vocab)


def _is_stored_otherwise(
    path: Path, tokenizer: Tokenizer, field: str, parts: Sequence[NDArray[Any]]
) -> bool:
    """Whether a replay would find other tokens in a table of them, since it reads fewer masks."""
    first = next(passages([path], field), None) if path.is_file() else None
    if not (isinstance(first, Passage) and first.given):
        return False
    try:
        stored = [piece.tokens for piece in pieces([path], tokenizer, field, new=False)]
    except Refused:
        return True
    return not (stored and np.array_equal(np.concatenate(stored), np.concatenate(parts)))


def _text(patterns: Patterns, data: TextTable, vocab: int, new: bool) -> Dataset:
    paths = find(patterns)
    name = str(paths[0]) + (f" and {len(paths) - 1} more" if paths[1:] else "")
    too_large = Refused(
        f'The text in {name} is over the limit for kind = "text", {MAX_TEXT >> 20} Mi bytes or '
        "tokens. Turn it into a token file with samebits prepare."
    )
    if sum(path.stat().st_size for path in paths) > MAX_TEXT:
        raise too_large
    parts, count, starts = [np.empty(0, np.uint8)], 0, []
    tokenizer = load_tokenizer(*data.named(data.tokenizer))
    files = []
    for path in paths:
        before, first = count, len(parts)
        for piece in pieces([path], tokenizer, data.field, apart=data.documents is True, new=new):
            if piece.chat:
                raise Refused(
                    f"{path} holds chats or labels. Run samebits prepare on it, for their mask."
                )
            parts.append(piece.tokens)
            if (count := count + len(piece.tokens)) > MAX_TEXT:
                raise too_large
            if piece.ends:
                starts.append(count)
        if new and columns.has_json_type(path, data.field or "text"):
            # A run's record doesn't say whether its release decoded such values.
            raise Refused(f"{path} has its text in a column of JSON. Run samebits prepare on it.")
        if new and data.field and _is_stored_otherwise(path, tokenizer, data.field, parts[first:]):
            raise Refused(f"{path} has masks beside its tokens. Run samebits prepare on it.")
        files.append(Targets(path, 0, count - before, data.field or "text"))
    tokens, firsts = np.concatenate(parts), None
    has_starts = False
    if (end := end_token(data.documents, vocab)) is not None:
        firsts = np.append(False, tokens[:-1] == end)
        if has_starts := data.tokenizer_starts and document_starts.has_start_tokens(tokens, end):
            firsts[1:] &= ~document_starts.starts_in(tokens[None], end)[0]
    elif data.documents:
        firsts = np.isin(np.arange(count), starts)
    dataset = InMemoryTokens(tokens, name, seq=data.seq, vocab=vocab, firsts=firsts, files=files)
    dataset.end, dataset.has_starts, dataset.allow_overlap = end, has_starts, data.allow_overlap
    return dataset
