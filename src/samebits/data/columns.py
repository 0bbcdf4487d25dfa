"""Reads some columns of a Parquet or Arrow file, a batch of rows at a time."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, BinaryIO

from samebits.data import hub
from samebits.data.json_records import Found, no_field
from samebits.errors import Refused

SUFFIXES = (".parquet", ".arrow", ".feather")
_ROWS = 256


def rows(
    file: BinaryIO, path: Path, needed: Sequence[str], optional: Sequence[str], new: bool
) -> Iterator[Found]:
    """Each row, with the `needed` columns and those `optional` ones that the file has.

    A `new` stream must end with its end mark, and with nothing after that.
    """
    arrow, number = hub.extra("pyarrow"), 0

    def chosen(names: list[str]) -> list[str]:
        for name in needed:
            if name not in names:
                raise no_field(str(path), name, names)
        return [name for name in names if name in (*needed, *optional)]

    batches: Iterator[Any]
    try:
        if path.suffix.lower() == ".parquet":
            reader = hub.extra("pyarrow.parquet").ParquetFile
            table = reader(
                file, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
            )
            names = chosen(table.schema_arrow.names)
            batches = table.iter_batches(_ROWS, columns=names, use_threads=False)
        else:
            # Feather has a footer, and the files that `datasets` saves are streams.
            whole = file.read(6) == b"ARROW1"
            file.seek(0)
            table = arrow.ipc.open_file(file) if whole else arrow.ipc.open_stream(file)
            names = chosen(table.schema.names)
            batches = map(table.get_batch, range(table.num_record_batches)) if whole else table
            if new and not whole:
                batches = _to_the_end_mark(batches, file, path)
        for batch in batches:
            for first in range(0, len(batch), _ROWS):
                for record in _records(batch.select(names).slice(first, _ROWS)):
                    where = f"{path}, row {(number := number + 1)},"
                    yield where, record or Refused(f"{where} is not UTF-8 text.")
    except (arrow.ArrowException, OSError) as error:
        raise Refused(f"{path} is damaged, or is not Parquet or Arrow: {error}".strip()) from None


def _to_the_end_mark(batches: Iterator[Any], file: BinaryIO, path: Path) -> Iterator[Any]:
    """pyarrow takes the end of a file for the end of its stream, and stops at a first end mark."""
    read = file.tell()
    for batch in batches:
        read = file.tell()
        yield batch
    if file.tell() == read:
        raise Refused(f"{path} is cut short: its Arrow stream has no end. Write or copy it again.")
    if file.read(1):
        raise Refused(f"{path} goes on after its Arrow stream. Keep each stream in its own file.")


def _records(batch: Any) -> list[dict[str, object] | None]:
    """The rows of a batch, with None for one whose strings can't be decoded."""
    try:
        return [{name: _plain(row[name]) for name in row} for row in batch.to_pylist()]
    except UnicodeDecodeError:
        if len(batch) == 1:
            return [None]
        return [row for at in range(len(batch)) for row in _records(batch.slice(at, 1))]


def _plain(value: Any) -> Any:
    """The value as JSON would have it. A struct has the keys of all other rows too, as nulls."""
    if isinstance(value, bytes):
        return value.decode()
    if isinstance(value, dict):
        return {key: _plain(item) for key, item in value.items() if item is not None}
    if isinstance(value, list) and value and isinstance(value[0], tuple):  # a map
        return {_plain(key): _plain(item) for key, item in value}
    if isinstance(value, list):
        return [_plain(item) for item in value]
    return value
