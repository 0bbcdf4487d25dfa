"""Reads text files and JSON Lines as a stream of tokens, in constant memory."""

import gzip
import io
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TextIO

import numpy as np
from numpy.typing import NDArray

from samebits.data.json_records import looks_like_json, records, text_in
from samebits.data.tokenizer import Tokenizer
from samebits.errors import Refused
from samebits.userfiles import opened

_PASSAGE = 1 << 14
_LONGEST_PASSAGE = 1 << 20
_GROUP = 1 << 21  # characters that the tokenizer's threads share
_JSON_LINES = (".jsonl", ".ndjson", ".json")
_TABLES = (".csv", ".tsv", ".parquet", ".arrow", ".feather", ".xlsx")
_AS_PLAIN_TEXT = 'To take a text file as it is, pass --field "", or set data.field = "".'


def is_text(path: Path) -> bool:
    """Whether the file's name says that it holds text and not tokens."""
    return _suffix(path) in (".txt", ".md", *_JSON_LINES)


def require_no_table(path: Path, advice: str = "") -> None:
    if _suffix(path) in _TABLES:
        raise Refused(
            f"{path} is a table, which samebits doesn't read. Save it as JSON Lines, as pandas "
            f'does with to_json(path, orient="records", lines=True). {advice}'.strip()
        )


def _suffix(path: Path) -> str:
    return Path(path.name.lower().removesuffix(".gz")).suffix


class Passage(NamedTuple):
    """Part of a document. A long text file is cut into many; a JSON line is one."""

    prompt: str
    text: str
    first: bool
    last: bool
    bytes_read: int


class Piece(NamedTuple):
    """A passage's tokens, with those that start or end its document."""

    tokens: NDArray[Any]
    prompt: int  # how many of them come before the first target
    last: bool
    bytes_read: int  # of all files, so far


def pieces(
    paths: Iterable[Path], tokenizer: Tokenizer, field: str | None = None, prompt: str | None = None
) -> Iterator[Piece]:
    """The tokens of every document, in order. With a field named, every file is JSON.

    An empty `field` says that a file which looks like a table or JSON is meant as plain text.
    """
    for group in _groups(paths, field, prompt):
        closings = [tokenizer.closing(p.text) if p.last else ("", ()) for p in group]
        # A prompt and its answer are one text, since a token can depend on what is beside it.
        texts = [p.prompt + p.text + more for p, (more, _) in zip(group, closings, strict=True)]
        bodies = tokenizer.encode(texts, [not p.first for p in group])
        prompts = [p.prompt for p in group if p.prompt]
        heads = iter(tokenizer.encode(prompts, [False] * len(prompts)))
        for passage, body, (_, end) in zip(group, bodies, closings, strict=True):
            start = tokenizer.opening(body) if passage.first else ()
            masked = len(start) + (_shared(next(heads), body) if passage.prompt else 0)
            if start or end:
                body = np.concatenate([np.array(start, np.uint32), body, np.array(end, np.uint32)])
            yield Piece(body, masked, passage.last, passage.bytes_read)


def _shared(prompt: NDArray[Any], whole: NDArray[Any]) -> int:
    """How many tokens are the prompt's alone. One that reaches into the answer is a target."""
    count = min(len(prompt), len(whole))
    return int(np.argmax(np.append(prompt[:count] != whole[:count], True)))


def _groups(
    paths: Iterable[Path], field: str | None, prompt: str | None
) -> Iterator[list[Passage]]:
    group: list[Passage] = []
    size = before = 0
    for path in paths:
        for passage in _passages(path, field, prompt, before):
            group.append(passage)
            size += len(passage.text) + len(passage.prompt) + 64
            if size >= _GROUP:
                yield group
                group, size = [], 0
        before += path.stat().st_size
    yield group


def _passages(
    path: Path, field: str | None, prompt_field: str | None, before: int
) -> Iterator[Passage]:
    """The text of a file, with any byte order mark removed and line ends as line feeds."""
    if field is None:
        require_no_table(path, _AS_PLAIN_TEXT)
    elif field:
        require_no_table(path)
    gzipped = path.suffix.lower() == ".gz"
    with opened(path) as file:
        text = io.TextIOWrapper(gzip.GzipFile(fileobj=file) if gzipped else file, "utf-8-sig")
        if field or prompt_field or _suffix(path) in _JSON_LINES:
            found = _json(text, path, field or "text", prompt_field)
        else:
            found = _plain(text, path, meant=field is not None)
        seekable = file.seekable()
        try:
            for parts in found:
                yield Passage(*parts, before + (file.tell() if seekable else 0))
        except UnicodeDecodeError as error:
            around = error.object[max(error.start - 20, 0) : error.end + 20]
            raise Refused(f"{path} is not UTF-8 text, near {around!r}. Save it as UTF-8.") from None
        except (EOFError, zlib.error) as error:
            raise Refused(f"{path} is a damaged gzip file: {error}.") from None


def _plain(file: TextIO, path: Path, meant: bool) -> Iterator[tuple[str, str, bool, bool]]:
    held, first = "", True
    while more := file.read(_PASSAGE):
        if "\0" in more:
            raise Refused(
                f"{path} has a NUL character, as binary and UTF-16 files do. "
                "Save it as UTF-8 text with no NULs."
            )
        if not (meant or held) and looks_like_json(more):
            raise Refused(
                f"{path} holds JSON, but its name doesn't say so. Name the field that has the "
                f"text, with --field or data.field. {_AS_PLAIN_TEXT}"
            )
        if held and (cut := _cut(more, force=len(held) > _LONGEST_PASSAGE)):
            yield "", held + more[:cut], first, False
            held, first = more[cut:], False
        else:
            held += more
    if held:
        yield "", held, first, True


def _cut(text: str, force: bool) -> int:
    """A place where tokenizers that split on words would start a new token anyway, or 0."""
    at = text.find(" ", 1)
    while 0 < at < len(text) - 1:
        if text[at - 1].isalpha() and text[at + 1].isalpha():
            return at
        at = text.find(" ", at + 1)
    return len(text) // 2 if force else 0


def _json(
    file: TextIO, path: Path, field: str, prompt_field: str | None
) -> Iterator[tuple[str, str, bool, bool]]:
    for where, record in records(file, path):
        prompt = text_in(record, prompt_field, where) if prompt_field else ""
        if text := text_in(record, field, where):
            yield prompt, text, True, True
