"""A recorded `[data]` table, source by source, and where a user says that its files are now."""

from collections.abc import Iterator, Sequence
from itertools import islice, product
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

from samebits.config import Table
from samebits.data.corpus import samples_of
from samebits.data.dataset import Dataset
from samebits.data.formats import find_anywhere
from samebits.data.masks import find_masks
from samebits.data.mixture import Mixture, checked_weights
from samebits.data.table import from_record
from samebits.errors import Refused

Named = tuple[str, str]  # a key, and one of the files that it names, or "" for any other value
_PATHS = ("files", "mask")
_MOST_GUESSES = 8  # at which of the named files are a source's


class RecordedSource(NamedTuple):
    """One source of a mixture's `table`, or with no `name`, all of another table's data.

    `samples` has those of the run's files, by the paths that they had.
    """

    table: Table
    name: str | None
    samples: Table

    @property
    def own(self) -> Table:
        return self.table if self.name is None else self.table["sources"][self.name]

    def open(self, vocab: int) -> Dataset:
        """This source's training rows. No other source's files need exist, nor held-out ones."""
        if self.name is None:
            return from_record(self.table, vocab, held_out=False)[0]
        alone = self.table | {"sources": {self.name: self.own | {"weight": 1}}}
        return sources_of(from_record(alone, vocab, held_out=False)[0])[self.name]

    def advice(self) -> str:
        """The options that say where its files are."""
        prefix = "data." if self.name is None else f"data.sources.{self.name}."
        options = f"--set {prefix}files=PATH"
        if self.own.get("mask"):
            options += f", and for masks with --set {prefix}mask=PATH"
        if self.own.get("kind") in ("text", "pydoc") and self.table.get("tokenizer"):
            options += ", and for the tokenizer with --set data.tokenizer=FOLDER"
        return options

    def as_named(self, keys: Table) -> Iterator[tuple["RecordedSource", set[Named]]]:
        """Each way to read it with some of these keys of `[data]`, and what that uses of them.

        A run may have had several tables, and a key or a file may be meant for another one.
        """
        choices = [[*self._choices(key, keys), None] for key in keys]
        for chosen in product(*choices):
            source, used = self, set()
            for key, choice in zip(keys, chosen, strict=True):
                if choice is not None:
                    source = source._with(key, choice[0])
                    used |= named_by(key, choice[0])
            if used:
                yield source, used

    def _choices(self, key: str, keys: Table) -> Iterator[tuple[Any]]:
        name, setting = addressed(key)
        if name != self.name and (name is not None or setting in _PATHS):
            return
        if setting == "weight":  # No fingerprint shows it.
            given = checked_weights(str(name), keys[key])
            if name is not None and given == checked_weights(name, self.own["weight"]):
                yield (keys[key],)
        elif setting in _PATHS:
            yield from ((files,) for files in self._guesses(self.own.get(setting), keys[key]))
        else:
            yield (keys[key],)

    def _guesses(self, recorded: Sequence[str] | None, named: list[str]) -> list[list[str]]:
        """Which of the `named` files may be the `recorded` ones: all, or the most alike."""
        if not recorded or len(named) < len(recorded):
            return [named]
        found = samples_of(named) if len(named) > 1 else {}
        by_samples: dict[tuple[str, ...], list[str]] = {}
        by_name: dict[str, list[str]] = {}
        for file in named:
            by_samples.setdefault(found.get(file, ()), []).append(file)
            by_name.setdefault(PurePosixPath(file).name, []).append(file)

        def most_alike(file: str) -> list[str]:
            alike = by_samples.get(tuple(self.samples.get(file, ())), [])
            namesakes = by_name.get(PurePosixPath(file).name, [])
            both = [each for each in namesakes if each in alike]
            return list(dict.fromkeys([*both, *alike, *namesakes])) or named

        picked = islice(product(*map(most_alike, recorded)), _MOST_GUESSES)
        whole = [tuple(named)] if len(named) == len(recorded) else []
        together = islice(_moved_together(recorded, most_alike(recorded[0]), named), _MOST_GUESSES)
        every = (*whole, *together, *picked)
        guesses = [each for each in every if len(set(each)) == len(set(recorded))]
        return [list(each) for each in dict.fromkeys([*guesses, tuple(named)])]

    def value_of(self, key: str) -> Any:
        name, setting = addressed(key)
        return (self.table if name is None else self.own)[setting]

    def _with(self, key: str, value: Any) -> "RecordedSource":
        name, setting = addressed(key)
        if name is None:
            return self._replace(table=self.table | {setting: value})
        return self._replace(table=self.table | {"sources": {name: self.own | {setting: value}}})


class Move(NamedTuple):
    """Paths that began with `old` now begin with `new`."""

    old: str
    new: str

    @staticmethod
    def of(was: str, now: str) -> "Move":
        while was and was[-1:] == now[-1:]:
            was, now = was[:-1], now[:-1]
        return Move(was, now)

    def applied(self, path: str) -> str:
        return self.new + path.removeprefix(self.old) if path.startswith(self.old) else path


def _moved_together(
    recorded: Sequence[str], firsts: list[str], named: list[str]
) -> Iterator[tuple[str, ...]]:
    """The `recorded` files among the `named`, if all moved as the first did to one of `firsts`."""
    present = set(named)
    moves = (Move.of(recorded[0], first) for first in firsts)
    for move in sorted(moves, key=lambda each: len(each.old)):
        if all(move.applied(file) in present for file in recorded):
            yield tuple(map(move.applied, recorded))


def sources_of(dataset: Dataset) -> dict[str | None, Dataset]:
    """A mixture's sources by name. Any other dataset is its own one source, and has no name."""
    return dict(dataset.sources.items()) if isinstance(dataset, Mixture) else {None: dataset}


def with_files_listed(keys: Table) -> Table:
    """Keys of `[data]`, with each pattern replaced by the absolute paths that it matches."""
    listed = dict(keys)
    for key in sorted(keys):  # files before their masks
        if (setting := addressed(key)[1]) not in _PATHS:
            continue
        patterns = keys[key] if isinstance(keys[key], list | tuple) else [keys[key]]
        if not all(isinstance(each, str | Path) for each in patterns):
            raise Refused(f"Bad value for data.{key}: it takes a path, or a list of them.")
        tokens = listed.get(key.removesuffix("mask") + "files") if setting == "mask" else None
        files = find_masks(patterns, find_anywhere(tokens)) if tokens else find_anywhere(patterns)
        listed[key] = list(map(str, files))
    return listed


def names_files(key: str) -> bool:
    """Whether a key of `[data]` has training files or their masks."""
    return addressed(key)[1] in _PATHS


def names_held_out_files(key: str, value: Any) -> bool:
    """Whether a key names held-out files, which unlike a count of rows leave training alone."""
    return key in ("held_out", "held_out_mask") and not isinstance(value, int)


def named_by(key: str, value: Any) -> set[Named]:
    return {(key, file) for file in value} if names_files(key) else {(key, "")}


def addressed(key: str) -> tuple[str | None, str]:
    """The source that a key of `[data]` is for, whose name may have dots, and the key within it."""
    if not key.startswith("sources."):
        return None, key
    name, _, setting = key.removeprefix("sources.").rpartition(".")
    return name, setting
