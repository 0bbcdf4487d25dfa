"""Ranks' timelines in the store. They are no part of the run, and may be deleted at any time."""

import re

import msgspec

from samebits.errors import Damaged
from samebits.store.files import Store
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


def write_trace(store: Store, trace: RankTrace) -> None:
    name = f"traces/gen-{trace.generation:06d}-step-{trace.step:09d}/rank-{trace.rank:05d}.json"
    store.replace(name, msgspec.json.encode(trace))


def read_traces(store: Store, first: int, last: int | None) -> list[RankTrace]:
    """Those of steps `first` to `last`, by generation, step and rank."""

    def read(name: str) -> RankTrace:
        try:
            return msgspec.json.decode(store.read(name) or b"", type=RankTrace)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise Damaged(
                f"{store.path(name)} is not a trace: {error}. Delete it: the run doesn't need it."
            ) from None

    names = [
        f"traces/{found[0]}/{name}"
        for found in map(_FOLDER.fullmatch, store.list("traces"))
        if found and first <= int(found[1]) and (last is None or int(found[1]) <= last)
        for name in store.files(f"traces/{found[0]}")
        if name.startswith("rank-")
    ]
    return list(store.each(read, names))
