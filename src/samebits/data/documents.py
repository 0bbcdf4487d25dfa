"""Reads text files and JSON Lines as a stream of passages, in constant memory."""

import gzip
import io
import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, TextIO

import msgspec

from samebits.data.chunks import opened
from samebits.errors import Refused

MAX_LINE = 64 << 20
_PASSAGE = 1 << 16
_JSON_LINES = (".jsonl", ".ndjson", ".json")


class Passage(NamedTuple):
    """Part of a document. A long text file is cut into many; a JSON line is one."""

    prompt: str
    text: str
    first: bool
    last: bool
    bytes_read: int  # of this file, so far


def passages(path: Path, field: str = "text", prompt_field: str | None = None) -> Iterator[Passage]:
    """The text of a file, with any byte order mark removed and line ends as line feeds."""
    packed = path.suffix.lower() == ".gz"
    suffix = (path.with_suffix("") if packed else path).suffix.lower()
    with opened(path) as file:
        text = io.TextIOWrapper(gzip.GzipFile(fileobj=file) if packed else file, "utf-8-sig")
        if suffix in _JSON_LINES:
            found = _json_lines(text, path, field, prompt_field)
        elif prompt_field is None:
            found = _plain(text, path)
        else:
            raise Refused(f"{path} is plain text, which has no fields. Prompts need JSON Lines.")
        try:
            for parts in found:
                yield Passage(*parts, file.tell() if file.seekable() else 0)
        except UnicodeDecodeError as error:
            around = error.object[max(error.start - 20, 0) : error.end + 20]
            raise Refused(f"{path} is not UTF-8 text, near {around!r}. Save it as UTF-8.") from None
        except (EOFError, zlib.error) as error:
            raise Refused(f"{path} is a damaged gzip file: {error}.") from None


def _plain(file: TextIO, path: os.PathLike[str]) -> Iterator[tuple[str, str, bool, bool]]:
    held, first = "", True
    while more := file.read(_PASSAGE):
        if "\0" in more:
            raise Refused(f"{path} has NUL characters, so it is not UTF-8 text. Save it as UTF-8.")
        if held and (cut := _cut(more, force=len(held) > MAX_LINE)):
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


def _json_lines(
    file: TextIO, path: Path, field: str, prompt_field: str | None
) -> Iterator[tuple[str, str, bool, bool]]:
    for number, line in enumerate(iter(lambda: file.readline(MAX_LINE + 1), ""), 1):
        where = f"{path}, line {number},"
        if len(line) > MAX_LINE:
            raise Refused(f"{where} is over the limit of {MAX_LINE >> 20} Mi characters.")
        if line.isspace():
            continue
        try:
            # Files that were joined with cat keep a byte order mark where each one began.
            record = msgspec.json.decode(line.removeprefix("\ufeff"))
        except (msgspec.DecodeError, RecursionError) as error:
            raise Refused(
                f"{where} is not valid JSON ({error}). JSON Lines has one whole object a line."
            ) from None
        if not isinstance(record, dict):
            raise Refused(f"{where} is not a JSON object. JSON Lines has one whole object a line.")
        prompt = _field(record, prompt_field, where) if prompt_field else ""
        if text := _field(record, field, where):
            yield prompt, text, True, True


def _field(record: dict[str, object], name: str, where: str) -> str:
    if name not in record:
        fields = ", ".join(list(record)[:20]) or "none"
        raise Refused(f"{where} has no field {name!r}. Its fields: {fields}. Choose with --field.")
    value = record[name]
    if not isinstance(value, str):
        shown = msgspec.json.encode(value).decode()[:60]
        raise Refused(f"{where} has {shown} in its field {name!r}, which must be a string.")
    return value
