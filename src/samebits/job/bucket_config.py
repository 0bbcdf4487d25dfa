"""A config that is in a bucket. As on a disk, its relative paths begin at its own folder."""

import os
from pathlib import Path

from samebits import config
from samebits.config import Table
from samebits.data import bucket
from samebits.data.bucket import Remote
from samebits.data.downloads import on_disk
from samebits.data.text.tokenizer import BYTES

_PATHS = ("files", "mask", "held_out", "held_out_mask", "weights")
_PATHS_OR_NAMES = ("pretrained", "tokenizer")


def read_config(path: str | os.PathLike[str], overrides: config.Overrides) -> tuple[Table, Path]:
    """The tables of a config, and the folder on this disk from which paths in them begin."""
    file, copy = bucket.file_at(path), on_disk(path)
    tables = config.read_tables(copy, overrides)
    if isinstance(file, Path):
        return tables, copy.absolute().parent
    return _with_addresses(tables, file.parent), copy  # in which nothing can be found


def _with_addresses(table: Table, folder: Remote) -> Table:
    def placed(key: str, value: object) -> object:
        if isinstance(value, dict):
            return _with_addresses(value, folder)
        if isinstance(value, list):
            return [placed(key, each) for each in value]
        if not isinstance(value, str) or value.startswith(("/", "~")) or "://" in value:
            return value
        there = folder / value
        may_be_one = key in _PATHS_OR_NAMES and value != BYTES
        is_path = may_be_one and (value.startswith(".") or there.is_dir() or there.exists())
        return str(there) if is_path or key in _PATHS else value

    return {key: placed(key, value) for key, value in table.items()}
