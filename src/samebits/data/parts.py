"""The parts that `prepare --part` makes of a corpus. Each says what it is a part of."""

import glob
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from samebits.data.bucket import File, length_of
from samebits.data.formats import ArrayFile
from samebits.errors import Refused
from samebits.text import count, first_few

MOST_PARTS = 99_999
_NAME = re.compile(r"(.*)-(\d{5})-of-(\d{5})")
_NOTE = re.compile(rb"(\d+)_of_(\d+)_(\w+)")


class Part(NamedTuple):
    """`whole` is a hash of all parts' inputs and options. Earlier releases noted none."""

    number: int
    of: int
    whole: str = ""

    def share(self, inputs: list[File]) -> list[File]:
        return inputs[
            len(inputs) * (self.number - 1) // self.of : len(inputs) * self.number // self.of
        ]

    def named(self, out: File) -> File:
        """The parts' names sort as their inputs do."""
        return out.with_name(f"{out.stem}-{self.number:05}-of-{self.of:05}{out.suffix}")

    def note(self) -> bytes:
        return f"{self.number}_of_{self.of}_{self.whole}".encode()


def checked(number: int, parts: int, inputs: Sequence[File]) -> Part:
    if not 1 <= number <= parts <= MOST_PARTS:
        raise Refused(f"--part is I/N, with 1 <= I <= N <= {MOST_PARTS}, not {number}/{parts}.")
    if parts > len(inputs):
        raise Refused(f"{count(len(inputs), 'file')} can't make {parts} parts. Ask for fewer.")
    return Part(number, parts)


def hash_of_whole(inputs: Iterable[File], *options: object) -> str:
    """Folders are left out, since each machine may have the inputs in another."""
    files = [(path.name, length_of(path)) for path in inputs]
    return blake3(ascii((files, options)).encode()).hexdigest(8)


def pattern_of(path: str) -> str:
    """Matches this file of every part, and nothing of another corpus."""
    return re.sub(r"(.*)-\d{5}(-of-\d{5})", r"\1-?????\2", glob.escape(path))


def absent_parts(arrays: Sequence[ArrayFile]) -> dict[File, list[int]]:
    """The numbers of the parts that don't exist, by a file of their corpus.

    A part that lies beside the others but isn't among the `arrays` was left out on purpose.
    """
    sets: dict[tuple[int, str | File | None], dict[int, File]] = defaultdict(dict)
    for array in arrays:
        if part := _part_in(array):
            path = array.extent.path
            sets[part.of, part.whole or _undivided(path)][part.number] = path
    absent = {}
    for (of, _), files in sets.items():
        path = next(iter(files.values()))
        numbers = [number for number in range(1, of + 1) if number not in files]
        for home in {path, path.resolve() if isinstance(path, Path) else path}:
            if numbers and (out := _undivided(home)):
                if 0 in files or Part(0, of).named(out).exists():  # Another tool counts from 0.
                    numbers = []
                numbers = [x for x in numbers if not Part(x, of).named(out).exists()]
        if numbers:
            absent[path] = numbers
    return absent


def require_whole_sets(
    arrays: Sequence[ArrayFile],
    absent: dict[File, list[int]],
    spared: Collection[File],
    every: Iterable[ArrayFile],
) -> None:
    """Refuses parts that would repeat or drop documents, unless a run has those files already.

    `every` file of the job counts, since a part may be held out or be another source.
    """
    firsts: dict[File, tuple[File, tuple[int, str] | None]] = {}
    for array in arrays:
        path, part = array.extent.path, _part_in(array)
        division = (part.of, part.whole) if part else None
        first, its = firsts.setdefault(_undivided(path) or path, (path, division))
        if division != its and not (path in spared and first in spared):
            raise Refused(
                f"{first} and {path} are not parts of one whole: they were prepared from other "
                "files, with other options, or in another number of parts. Together they would "
                "repeat or drop documents. Delete the outdated files, and prepare what then lacks."
            )
    had = _numbers_by_file(every) if absent else {}
    for path, others in absent.items():
        if path not in spared and (numbers := [x for x in others if x not in had[path]]):
            raise Refused(
                f"{path} is one of several parts, and these are missing: "
                f"{first_few(list(map(str, numbers)), 5)}. Wait for them, or run `samebits prepare "
                "--part` for each. To use only some texts, prepare those without --part, and under "
                "a name that is not a part's."
            )


def _numbers_by_file(arrays: Iterable[ArrayFile]) -> dict[File, set[int]]:
    """For each part, the numbers of its corpus that are among the `arrays`, in any folder."""
    sets: dict[tuple[int, str], dict[File, int]] = defaultdict(dict)
    for array in arrays:
        if part := _part_in(array):
            path = array.extent.path
            sets[part.of, part.whole or (_undivided(path) or path).name][path] = part.number
    found: dict[File, set[int]] = {}
    for files in sets.values():
        numbers = set(files.values())
        # If a number comes twice, these may be two corpora of one name.
        found |= dict.fromkeys(files, numbers if len(numbers) == len(files) else set[int]())
    return found


def _part_in(array: ArrayFile) -> Part | None:
    if noted := _NOTE.fullmatch(array.part or b""):
        return Part(int(noted[1]), min(int(noted[2]), MOST_PARTS), noted[3].decode())
    path = array.extent.path
    if path.suffix == ".npy" and (named := _NAME.fullmatch(path.stem)):
        return Part(int(named[2]), int(named[3]))
    return None


def _undivided(path: File) -> File | None:
    """The output that a part's name was made from."""
    named = _NAME.fullmatch(path.stem)
    return path.with_name(named[1] + path.suffix) if named and named[1] else None
