"""Reads the objects of a JSON Lines file, or of one JSON array, in constant memory."""

import io
import json
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple, TextIO

from samebits.data.bucket import File
from samebits.errors import Refused
from samebits.text import printable

MAX_RECORD = 64 << 20
_READ = 1 << 16
_BLOCK = 1 << 17  # characters of lines that are passed on together
_SPACE = re.compile(r"\s*")
_OPENING = re.compile(r'\s*(\[\s*)?\{\s*"[^"\n]*"\s*:')
# Python's decoder takes the NaN and lone surrogates that Python's encoder writes. As a float,
# no number is too long.
_DECODER = json.JSONDecoder(parse_int=lambda digits: (int if len(digits) < 600 else float)(digits))
_FORMS = "A file has one whole object a line, or one array of objects."

Record = dict[str, object]
# The words that say where a record is, and the record or what is wrong with it.
Found = tuple[str, Record | Refused]


def looks_like_json(start: str) -> bool:
    """Whether a file that starts so holds JSON objects."""
    return bool(_OPENING.match(start))


class Lines(NamedTuple):
    """Whole lines, still to be decoded. For short ones that is most of the work of reading."""

    path: str  # A bucket's file would take its folder's listing to each worker.
    first: int  # the number of the first
    text: str

    def records(self) -> Iterator[Found]:
        for number, line in enumerate(io.StringIO(self.text), self.first):
            if text := _content(line):
                where = f"{self.path}, line {number},"
                yield _as_record(where, _decoded(text, where))


def records(file: TextIO, path: File) -> Iterator[Found | Lines]:
    """An array's objects, or the lines. Bytes that aren't UTF-8 must come as surrogates."""
    number = 1
    while (text := file.readline(MAX_RECORD + 1)) and not _content(text):
        number += 1
    if (start := _content(text)).startswith("["):
        yield from (_as_record(*item) for item in _Array(file, path, start[1:]).items())
        return
    while text:
        last = text.rfind("\n", 0, -1) + 1  # Only this line can be longer than a block.
        if len(text) - last > MAX_RECORD:
            yield Lines(str(path), number, text[:last])
            number += text.count("\n", 0, last)
            limit = f"the limit of {MAX_RECORD >> 20} Mi characters"
            raise Refused(f"{path}, line {number}, is over {limit}.")
        yield Lines(str(path), number, text)
        number += text.count("\n")
        text = file.read(min(_BLOCK, MAX_RECORD)) + file.readline(MAX_RECORD + 1)


def no_field(where: str, name: str, names: Iterable[str]) -> Refused:
    fields = printable(", ".join(list(names)[:20])) or "none"
    return Refused(f"{where} has no field {name!r}. Its fields: {fields}. Choose with --field.")


def text_in(record: Record, name: str, where: str) -> str:
    """A field's text. Null is an empty one."""
    if name not in record:
        raise no_field(where, name, record)
    if (value := record[name]) is None:
        return ""
    if not isinstance(value, str):
        kinds = {dict: "an object", list: "an array", bool: "a boolean", bytes: "bytes"}
        kind = kinds.get(type(value), "a number")
        raise Refused(f"{where} has {kind} in its field {name!r}, which must be a string.")
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise Refused(
            f"{where} has the lone surrogate {value[error.start]!a} in its field {name!r}, "
            "which is not a character. Remove it."
        ) from None
    return value


def _content(line: str) -> str:
    """Files that were joined with cat keep a byte order mark where each one began."""
    return line.removeprefix("\ufeff").lstrip()


def _as_record(where: str, value: object) -> Found:
    if isinstance(value, dict | Refused):
        return where, value
    return where, Refused(f"{where} is not a JSON object. {_FORMS}")


def _decoded(line: str, where: str) -> object:
    try:
        line.encode()
        return _DECODER.decode(line)
    except UnicodeEncodeError as error:
        around = line[max(error.start - 20, 0) : error.end + 20].encode(errors="surrogateescape")
        return Refused(f"{where} is not UTF-8 text, near {around!r}. Save it as UTF-8.")
    except (ValueError, RecursionError) as error:
        return _invalid(where, error)


def _invalid(where: str, error: Exception | str) -> Refused:
    return Refused(f"{where} is not valid JSON ({getattr(error, 'msg', error)}). {_FORMS}")


class _Array:
    """An array whose opening bracket has been read, with `text` after it."""

    def __init__(self, file: TextIO, path: File, text: str) -> None:
        self._file, self._path = file, path
        self._text, self._at = text, 0

    def items(self) -> Iterator[tuple[str, object]]:
        number = 0
        while (mark := self._next_character()) != "]":
            where = f"{self._path}, item {(number := number + 1)},"
            if number > 1:
                if mark != ",":
                    raise _invalid(where, "Expecting ',' or ']'")
                self._at += 1
                self._next_character()
            yield where, self._value(where)
        self._at += 1
        if self._next_character():
            raise _invalid(f"{self._path}, after its array,", "Extra data")

    def _value(self, where: str) -> object:
        while True:
            try:
                value, self._at = _DECODER.raw_decode(self._text, self._at)
                return value
            except (ValueError, RecursionError) as error:
                if len(self._text) - self._at > MAX_RECORD:
                    limit = f"or it is over the limit of {MAX_RECORD >> 20} Mi characters"
                    raise _invalid(where, f"{getattr(error, 'msg', error)}, {limit}") from None
                if not self._read_more():
                    raise _invalid(where, error) from None

    def _next_character(self) -> str:
        """Skips white space. At the end of the file there is no character."""
        while True:
            self._at = space.end() if (space := _SPACE.match(self._text, self._at)) else self._at
            if self._at < len(self._text) or not self._read_more():
                return self._text[self._at : self._at + 1]

    def _read_more(self) -> bool:
        """Doubles what is held, so that a long item is decoded only a few times."""
        rest = self._text[self._at :]
        more = self._file.read(max(_READ, len(rest)))
        self._text, self._at = rest + more, 0
        return bool(more)
