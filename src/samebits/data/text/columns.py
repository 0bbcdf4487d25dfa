"""Reads some columns of a Parquet or Arrow file, a batch of rows at a time."""

import json
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

from samebits.data import hub
from samebits.data.bucket import File
from samebits.data.text.json_records import Found, no_field
from samebits.data.text.token_lists import beside_tokens
from samebits.errors import Refused
from samebits.userfiles import opened

SUFFIXES = (".parquet", ".arrow", ".feather")
_ROWS = 256


def rows(
    file: BinaryIO, path: File, needed: Sequence[str], optional: Sequence[str], new: bool
) -> Iterator[Found]:
    """Each row, with the `needed` columns and those `optional` ones that the file has.

    A `new` stream must end with its end mark, and with nothing after that. Only in a `new` file
    are values of the JSON type decoded, since a stored run may have trained on their source.
    """
    arrow, number = hub.extra("pyarrow"), 0

    def chosen(schema: Any) -> list[str]:
        names = schema.names
        for name in needed:
            if name not in names:
                raise no_field(str(path), name, names)
        main = schema.field(names.index(needed[0]))
        held = getattr(main.type, "value_type", None)
        if new and held and arrow.types.is_dictionary(held):
            held = held.value_type
        of_tokens = list(beside_tokens(tuple(names), needed[0], new))
        beside = of_tokens if held and arrow.types.is_integer(held) else optional
        if new and _is_json(main):  # Its values may be of any kind.
            beside = (*of_tokens, *optional)
        return [name for name in names if name in (*needed, *beside)]

    batches: Iterator[Any]
    try:
        if path.suffix.lower() == ".parquet":
            reader = hub.extra("pyarrow.parquet").ParquetFile
            table = reader(
                file, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
            )
            names = chosen(table.schema_arrow)
            batches = table.iter_batches(_ROWS, columns=names, use_threads=False)
        else:
            table, whole = _opened_arrow(file)
            names = chosen(table.schema)
            batches = map(table.get_batch, range(table.num_record_batches)) if whole else table
            if new and not whole:
                batches = _to_the_end_mark(batches, file, path)
        for batch in batches:
            batch = _validated(batch.select(names), arrow)
            for first in range(0, len(batch), _ROWS):
                for record in _records(batch.slice(first, _ROWS), new):
                    where = f"{path}, row {(number := number + 1)},"
                    yield where, record or Refused(f"{where} is not UTF-8 text.")
    except (arrow.ArrowException, OSError, json.JSONDecodeError, UnicodeDecodeError) as error:
        raise Refused(f"{path} is damaged, or is not Parquet or Arrow: {error}".strip()) from None


def _to_the_end_mark(batches: Iterator[Any], file: BinaryIO, path: File) -> Iterator[Any]:
    """pyarrow takes the end of a file for the end of its stream, and stops at a first end mark."""
    read = file.tell()
    for batch in batches:
        read = file.tell()
        yield batch
    if file.tell() == read:
        raise Refused(f"{path} is cut short: its Arrow stream has no end. Write or copy it again.")
    if file.read(1):
        raise Refused(f"{path} goes on after its Arrow stream. Keep each stream in its own file.")


def has_json_type(path: Path, name: str) -> bool:
    """Whether a file that `rows` has read has the JSON type in this column."""
    if path.suffix.lower() not in SUFFIXES:
        return False
    with opened(path) as file:
        if path.suffix.lower() == ".parquet":
            schema = hub.extra("pyarrow.parquet").ParquetFile(file).schema_arrow
        else:
            schema = _opened_arrow(file)[0].schema
    return _is_json(schema.field(name))


def _opened_arrow(file: BinaryIO) -> tuple[Any, bool]:
    """A reader, and whether the file has a footer, as Feather has. `datasets` saves streams."""
    ipc = hub.extra("pyarrow").ipc
    has_footer = file.read(6) == b"ARROW1"
    file.seek(0)
    return (ipc.open_file(file) if has_footer else ipc.open_stream(file)), has_footer


def _validated(batch: Any, arrow: Any) -> Any:
    """pyarrow follows a file's offsets unchecked. Text that isn't UTF-8 only makes its row bad."""
    batch.validate()
    for column in batch.columns:
        try:
            column.validate(full=True)
        except arrow.ArrowInvalid:
            column.view(_as_bytes(column.type, arrow)).validate(full=True)
    return batch


def _as_bytes(kind: Any, arrow: Any) -> Any:
    """A type of the same layout, with bytes in place of strings."""
    if arrow.types.is_struct(kind):
        return arrow.struct([each.with_type(_as_bytes(each.type, arrow)) for each in kind])
    if arrow.types.is_list(kind):
        return arrow.list_(_as_bytes(kind.value_type, arrow))
    if arrow.types.is_large_list(kind):
        return arrow.large_list(_as_bytes(kind.value_type, arrow))
    if arrow.types.is_large_string(kind):
        return arrow.large_binary()
    return arrow.binary() if arrow.types.is_string(kind) else kind


def _records(batch: Any, decodes: bool) -> list[dict[str, object] | None]:
    """The rows of a batch, with None for one whose strings can't be decoded."""
    fields = {each.name: each if decodes else None for each in batch.schema}
    try:
        return [
            {name: _plain(row[name], fields[name]) for name in row} for row in batch.to_pylist()
        ]
    except UnicodeDecodeError:
        if len(batch) == 1:
            return [None]
        return [row for at in range(len(batch)) for row in _records(batch.slice(at, 1), decodes)]


def _is_json(field: Any) -> bool:
    """pyarrow before release 19 leaves the type's name among a field's metadata."""
    named = (field.metadata or {}).get(b"ARROW:extension:name") == b"arrow.json"
    return named or getattr(field.type, "extension_name", None) == "arrow.json"


def _plain(value: Any, field: Any) -> Any:
    """The value as JSON would have it. A struct has the keys of all other rows too, as nulls."""
    if isinstance(value, str):
        return json.loads(value) if field and _is_json(field) else value
    if isinstance(value, bytes):
        return value.decode()
    if isinstance(value, list) and value and isinstance(value[0], int):  # tokens, too many to visit
        return value
    kind = field and getattr(field.type, "storage_type", field.type)
    if isinstance(value, dict):
        fields = {each.name: each for each in kind} if field else {}
        return {key: _plain(x, fields.get(key)) for key, x in value.items() if x is not None}
    if isinstance(value, list) and value and isinstance(value[0], tuple):  # a map
        return {_plain(key, None): _plain(x, field and kind.item_field) for key, x in value}
    if isinstance(value, list):
        return [_plain(item, field and kind.value_field) for item in value]
    return value
