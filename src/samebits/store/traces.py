"""Ranks' timelines in the store. They are no part of the run, and may be deleted at any time."""

import re
from collections.abc import Iterator

import msgspec

from samebits.errors import Damaged
from samebits.store.backends.files import THREADS, Store
from samebits.system.timeline import Recording

_FOLDER = re.compile(r"gen-[0-9]{6,}-step-([0-9]{9,})")


class RankTrace(msgspec.Struct, frozen=True):
    """One rank's step. A generation's start counts as the step that it loads.

    `epoch` is the Unix time at which the host's monotonic clock was zero.
    """

    generation: int
    step: int
    start: bool
    host: int
    host_name: str
    rank: int
    epoch: float
    recording: Recording
    stage: int | None = None  # its host's, in a layout with pipeline stages


def write_trace(store: Store, trace: RankTrace) -> None:
    name = f"traces/gen-{trace.generation:06d}-step-{trace.step:09d}/rank-{trace.rank:05d}.json"
    store.replace(name, msgspec.json.encode(trace))


class Traces:
    """The stored traces of steps `first` to `last`, by generation, step and rank.

    Each pass reads them again, a few at a time: one step of a large job is gigabytes of objects.
    """

    def __init__(self, store: Store, first: int, last: int | None) -> None:
        self._store = store
        self._names = [
            f"traces/{found[0]}/{name}"
            for found in map(_FOLDER.fullmatch, store.list("traces"))
            if found and first <= int(found[1]) and (last is None or int(found[1]) <= last)
            for name in store.files(f"traces/{found[0]}")
            if name.startswith("rank-")
        ]

    def __len__(self) -> int:
        return len(self._names)

    def __iter__(self) -> Iterator[RankTrace]:
        for at in range(0, len(self._names), THREADS):
            yield from self._store.each(self._read, self._names[at : at + THREADS])

    def _read(self, name: str) -> RankTrace:
        store = self._store
        try:
            return msgspec.json.decode(store.read(name) or b"", type=RankTrace)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Damaged(
                f"{store.path(name)} is not a trace: {error}. Delete it: the run doesn't need it."
            ) from None
