"""How a working copy's rows of one shard can get to another version. A hash names each version."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from samebits.system.spool import Bytes, Spooled


@dataclass(eq=False)
class Fetched:
    """The difference from the `old` version to the `new`, or without an old one, the whole rows."""

    old: bytes | None
    new: bytes
    payload: Bytes | Spooled
    source: str  # the host that gave it

    def read(self) -> Bytes:
        return self.payload.read() if isinstance(self.payload, Spooled) else self.payload


class Route(NamedTuple):
    """From the rows of copy `start`, each of the `moves` is applied, or undone if it says False."""

    start: int
    moves: tuple[tuple[Fetched, bool], ...] = ()


def routes(
    copy: int, held: Sequence[bytes | None], fetched: Iterable[Fetched]
) -> dict[bytes, Route]:
    """A shortest route to each version that `copy` can reach, if the copies have those `held`."""
    found: dict[bytes, Route] = {}
    for start in sorted(range(len(held)), key=lambda each: each != copy):
        if version := held[start]:
            found.setdefault(version, Route(start))
    for each in fetched:
        if each.old is None:
            found.setdefault(each.new, Route(copy, ((each, True),)))
    reached = list(found)
    for version in reached:
        route = found[version]
        for each in fetched:
            for begin, end, is_forward in (each.old, each.new, True), (each.new, each.old, False):
                if begin == version and end and end not in found:
                    found[end] = Route(route.start, (*route.moves, (each, is_forward)))
                    reached.append(end)
    return found
