"""A config's patterns stand for the files that its run recorded, whatever else they match by now.

Otherwise one more shard in a folder would turn away every host that replaces another.
"""

import copy
import warnings
from collections.abc import Iterator, Sequence
from pathlib import Path, PurePosixPath

from samebits.config import Table
from samebits.data.formats import find_anywhere, listed
from samebits.data.recorded import Move
from samebits.errors import Refused
from samebits.text import count, first_few

Key = tuple[str, ...]  # not dotted, since a source's name may have dots


def with_the_runs_files(
    tables: Table, recorded: Sequence[Table], known: set[str], base: Path
) -> Table:
    """A config's `tables`, with patterns replaced by the files of the first record that fits them.

    Only keys that a record has are touched. The caller still compares the fingerprints.
    It warns of other matches, unless they are `known` from other steps.
    """
    for record in recorded:
        lists = {key: _files(record, key) for key in _keys(tables)}
        found = {key: _among(tables, key, files, base) for key, files in lists.items() if files}
        if not any(each is None for each in found.values()):
            return _with_lists(tables, {key: each for key, each in found.items() if each}, known)
    return tables


def _with_lists(
    tables: Table, found: dict[Key, tuple[list[str], list[str]]], known: set[str]
) -> Table:
    tables = copy.deepcopy(tables)
    for key, (files, others) in found.items():
        if others:
            _at(tables, key[:-1])[key[-1]] = files
        if key[-1].endswith("mask") or not (others := [x for x in others if x not in known]):
            continue
        name, is_trained_on = ".".join(key), key[0] == "data" and key[-1] == "files"
        advice = f" To train on more, use samebits amend --set {name}=..." if is_trained_on else ""
        warnings.warn(
            f"{name} matches {count(len(others), 'file')} that the run doesn't have. Left out: "
            f"{first_few(others, 3)}.{advice}",
            stacklevel=2,
        )
    return tables


def _keys(tables: Table, prefix: Key = ()) -> Iterator[Key]:
    """The keys that name files."""
    for name, value in tables.items():
        if isinstance(value, dict):
            yield from _keys(value, (*prefix, name))
        elif name in ("files", "mask", "held_out", "held_out_mask") and _names_files(value):
            yield (*prefix, name)


def _names_files(value: object) -> bool:
    names = value if isinstance(value, list | tuple) else [value]
    return all(isinstance(name, str | Path) for name in names)


def _at(tables: Table, key: Key) -> Table:
    for name in key:
        tables = tables.get(name, {})
    return tables


def _files(record: Table, key: Key) -> list[str]:
    files = _at(record, key[:-1]).get(key[-1])
    return files if isinstance(files, list) else []


def _among(
    tables: Table, key: Key, recorded: list[str], base: Path
) -> tuple[list[str], list[str]] | None:
    """The `recorded` files where the patterns find them, and the other files that those match.

    None if they name other data: they lack a file, or one of them finds none of the run's.
    """
    patterns = _at(tables, key[:-1])[key[-1]]
    try:
        each = [[*map(str, find_anywhere(x, base, with_tables=True))] for x in listed(patterns)]
    except Refused:
        return None
    matched = [file for files in each for file in files]
    namesakes = (x for x in matched if PurePosixPath(x).name == PurePosixPath(recorded[0]).name)
    for move in sorted((Move.of(recorded[0], x) for x in namesakes), key=lambda x: len(x.old)):
        files = [*map(move.applied, recorded)]
        own = set(files)
        kept = [file for file in matched if file in own]
        if sorted(kept) == sorted(files) and all(own.intersection(found) for found in each):
            # A pattern's order says nothing of which mask is whose.
            ordered = files if key[-1].endswith("mask") else kept
            return ordered, [file for file in matched if file not in own]
    return None
