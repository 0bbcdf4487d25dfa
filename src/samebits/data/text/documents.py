"""Reads text, JSON Lines, Parquet and Arrow files as a stream of passages, in constant memory."""

import gzip
import io
import sys
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TextIO, cast

import msgspec

from samebits.data import hub
from samebits.data.bucket import File, length_of
from samebits.data.downloads import opened_whole
from samebits.data.signatures import other_than_text
from samebits.data.text import columns
from samebits.data.text.json_records import Found, Lines, looks_like_json, records, text_in
from samebits.data.text.messages import BESIDE, Chat, chat_in
from samebits.data.text.token_lists import TokenList, require_unquoted, tokens_in
from samebits.errors import Refused

_HEAD = 1024  # bytes that show a file's format
_HOLE = "\0" * 512  # a sector that was never written
_PASSAGE = 1 << 14
_LONGEST_PASSAGE = 1 << 20
_JSON_LINES = (".jsonl", ".ndjson", ".json")
_TABLES = (".csv", ".tsv", ".xlsx")
_COMPRESSED = (".gz", ".zst", ".zstd")
_AS_PLAIN_TEXT = 'To take a text file as it is, pass --field "", or set data.field = "".'


def is_text(path: File) -> bool:
    """Whether the file's name says that it holds text and not tokens."""
    return _suffix(path) in (".txt", ".md", *_JSON_LINES, *columns.SUFFIXES)


def require_no_table(path: File, advice: str = "") -> None:
    if _suffix(path) in _TABLES:
        raise Refused(
            f"{path} is a table, which samebits doesn't read. Save it as JSON Lines, as pandas "
            f'does with to_json(path, orient="records", lines=True). {advice}'.strip()
        )


def _suffix(path: File) -> str:
    return Path(path.stem if path.suffix.lower() in _COMPRESSED else path.name).suffix.lower()


class Passage(msgspec.Struct, gc=False):
    """Part of a document. A long text file is cut into many; a JSON line or a row is one."""

    text: str | Chat
    prompt: str = ""
    first: bool = True
    last: bool = True
    where: str = ""
    bytes_read: int = 0  # of all files, so far
    before: str = ""  # the end of the passage before it, on which its first tokens may depend
    given: TokenList | None = None  # in the place of a text


class Undecoded(msgspec.Struct, gc=False):
    """Lines of JSON, which any process can turn into passages."""

    lines: Lines
    field: str | None
    prompt: str | None
    new: bool
    bytes_read: int = 0


Part = Passage | Undecoded | Refused


def decoded(parts: Iterable[Part]) -> Iterator[Passage | Refused]:
    for part in parts:
        if not isinstance(part, Undecoded):
            yield part
            continue
        for found in decoded(_fields(part.lines.records(), part.field, part.prompt, part.new)):
            if isinstance(found, Passage):
                found.bytes_read = part.bytes_read
            yield found


def passages(
    paths: Iterable[File], field: str | None = None, prompt: str | None = None
) -> Iterator[Passage | Refused]:
    """Every document in order, or what is wrong with its line. With a field named, a file is JSON
    unless it is Parquet or Arrow. An empty `field` says that JSON or CSV is meant as plain text.
    """
    return decoded(parts_of(paths, field, prompt))


def has_field(path: File, field: str) -> bool:
    """Whether a file's first document can be read from this field. A pipe is not looked into."""
    with suppress(Refused):
        return not path.is_file() or isinstance(next(passages([path], field), None), Passage)
    return False


def parts_of(
    paths: Iterable[File], field: str | None, prompt: str | None, new: bool = True
) -> Iterator[Part]:
    """What `passages` gives, but with JSON Lines left `Undecoded`.

    Only `new` files must show that they are whole, since a stored run may have read a cut one.
    """
    before = 0
    for path in paths:
        if field != "":
            require_no_table(path, "" if field else _AS_PLAIN_TEXT)
        with opened_whole(path) as file:
            seekable, at = file.seekable(), before
            for number, found in enumerate(_passages(file, path, field, prompt, new)):
                if seekable and (number % 16 == 0 or isinstance(found, Undecoded)):
                    at = before + file.tell()  # It is a system call.
                if not isinstance(found, Refused):
                    found.bytes_read = at
                yield found
        before += length_of(path)


def _passages(
    file: BinaryIO, path: File, field: str | None, prompt: str | None, new: bool
) -> Iterator[Part]:
    """The text of a file, with any byte order mark removed and line ends as line feeds."""
    if path.suffix.lower() in columns.SUFFIXES:
        needed = [field or "text", *filter(None, [prompt])]
        yield from _fields(columns.rows(file, path, needed, BESIDE, new), field, prompt, new)
        return
    if new and path.suffix.lower() in _COMPRESSED and not cast(io.BufferedReader, file).peek(1):
        raise Refused(f"{path} has no bytes, unlike any whole archive. Copy it again.")
    with unpacked(file, path) as plain:
        if new and (what := other_than_text(cast(io.BufferedReader, plain).peek(_HEAD))):
            raise Refused(f"{path} is {what}.")
        if field or prompt or _suffix(path) in _JSON_LINES:
            text = io.TextIOWrapper(plain, "utf-8-sig", "surrogateescape")
            yield from _fields(_undamaged(records(text, path)), field, prompt, new)
            return
        try:
            text = io.TextIOWrapper(plain, "utf-8-sig")
            yield from _plain(text, path, meant=field is not None)
        except UnicodeDecodeError as error:
            around = error.object[max(error.start - 20, 0) : error.end + 20]
            raise Refused(f"{path} is not UTF-8 text, near {around!r}. Save it as UTF-8.") from None


def _undamaged(found: Iterable[Found | Lines]) -> Iterator[Found | Lines]:
    """Refuses a file with a hole or with no JSON object, whose bad lines can't be counted."""
    has_one, first_problem = False, None
    for each in found:
        if isinstance(each, Lines) and _HOLE in each.text:
            raise Refused(f"{each.path} has a hole of NUL bytes, so it is damaged. Copy it again.")
        for _, record in () if has_one else each.records() if isinstance(each, Lines) else [each]:
            if has_one := isinstance(record, dict):
                break
            first_problem = first_problem or record
        yield each
    if first_problem and not has_one:
        raise Refused(f"{first_problem} The file has no JSON object. Mend it, or leave it out.")


@contextmanager
def unpacked(file: BinaryIO, path: File) -> Iterator[BinaryIO]:
    if path.suffix.lower() not in _COMPRESSED:
        yield file
        return
    if path.suffix.lower() == ".gz":
        kind, damage, plain = "gzip", zlib.error, gzip.GzipFile(fileobj=file)
    else:
        zstd = hub.extra("compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd")
        longest = {zstd.DecompressionParameter.window_log_max: 31}  # as `zstd --long=31` writes
        kind, damage, plain = "zstd", zstd.ZstdError, zstd.ZstdFile(file, options=longest)
    try:
        yield plain  # type: ignore[misc]
    except (EOFError, damage) as error:
        raise Refused(f"{path} is a damaged {kind} file: {error}.") from None


def _plain(file: TextIO, path: File, meant: bool) -> Iterator[Passage]:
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
            yield Passage(held + more[:cut], first=first, last=False, where=str(path))
            held, first = more[cut:], False
        else:
            held += more
    if held:
        yield Passage(held, first=first, where=str(path))


def _cut(text: str, force: bool) -> int:
    """A place where tokenizers that split on words would start a new token anyway, or 0."""
    at = text.find(" ", 1)
    while 0 < at < len(text) - 1:
        if text[at - 1].isalpha() and text[at + 1].isalpha():
            return at
        at = text.find(" ", at + 1)
    return len(text) // 2 if force else 0


def _fields(
    found: Iterable[Found | Lines], field: str | None, prompt_field: str | None, new: bool
) -> Iterator[Part]:
    for each in found:
        if isinstance(each, Lines):
            yield Undecoded(each, field, prompt_field, new)
            continue
        where, record = each
        if isinstance(record, Refused):
            yield record
            continue
        try:
            if field and (chat := chat_in(record, field, prompt_field, where)):
                if chat.messages or chat.context:
                    yield Passage(chat, where=where)
                continue
            if field and new:
                require_unquoted(record, field, where)
            if field and (given := tokens_in(record, field, where, new)):
                if prompt_field:
                    raise Refused(f"{where} has tokens, which take labels and no --prompt-field.")
                if len(given.tokens):
                    yield Passage("", where=where, given=given)
                continue
            prompt = text_in(record, prompt_field, where) if prompt_field else ""
            if text := text_in(record, field or "text", where):
                yield Passage(text, prompt, where=where)
        except Refused as problem:
            yield problem
