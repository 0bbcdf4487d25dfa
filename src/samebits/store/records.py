"""How an entry is stored: numbered, hashed, chained to the one before, and found again."""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from samebits.errors import Damaged
from samebits.store.entries import Entry, Illegal, Lost, Number, RunState, fold
from samebits.store.faults import Checks
from samebits.store.files import Store
from samebits.store.hashed import decode_hashed

FOLDER_ENTRIES = 1000
MOST_DAMAGED = 1000  # A row of missing entries counts once.
MOST_MISSING = 10**7  # in a row: a month of training writes about as many
_READ_AHEAD = 256


class Record(Struct, frozen=True, omit_defaults=True):
    """An entry in its slot. `state`, where present, is the fold up to and including it.

    `time` is the writer's clock, for people only. `hash` is filled in on reading.
    """

    index: Number
    previous: str
    time: Annotated[float, Meta(ge=0, lt=2**37)]
    writer: str
    entry: Entry
    state: RunState | None = None
    hash: str = ""


class Flaw(Struct, frozen=True):
    """An entry that can't be believed, and the hash of the intact one just before it, if any.

    `count` entries that are missing in a row are one flaw.
    """

    index: int
    previous: str
    problem: str
    count: int = 1


def entry_name(index: int) -> str:
    return f"log/{index // FOLDER_ENTRIES:06d}/{index:09d}.json"


def has_log(folder: Path) -> bool:
    """Whether a run has begun in a folder, which may hold other things too."""
    return os.path.exists(folder / entry_name(0))


def last_index(store: Store) -> int:
    """The highest slot that is taken, or -1.

    It takes two short listings. A search by halving would take a deleted entry for the end of the
    log, and the next writer would then start a second history in the gap.
    """
    for folder in reversed(_folders(store)):
        if taken := _taken_in(store, folder):
            return taken[-1]
    return -1


def _folders(store: Store) -> list[str]:
    return [folder for folder in store.list("log") if re.fullmatch(r"[0-9]{6}", folder)]


def _taken_in(store: Store, folder: str) -> list[int]:
    names = (re.fullmatch(r"([0-9]{9})\.json", name) for name in store.files(f"log/{folder}"))
    indices = [int(found[1]) for found in names if found]
    return [index for index in indices if index // FOLDER_ENTRIES == int(folder)]


def _empty_from(store: Store, first: int) -> int:
    """How many slots are empty from `first` on, before one that is taken."""
    for folder in _folders(store):
        if int(folder) >= first // FOLDER_ENTRIES:
            for index in _taken_in(store, folder):
                if index >= first:
                    return index - first
    return 0


def parse(store: Store, index: int, data: bytes | None) -> Record:
    where = _where(store, index)
    record, hash = decode_hashed(data, Record, where)
    if record.index != index or (record.state and record.state.entries != index + 1):
        raise Damaged(f"{where} holds another entry, number {record.index}.")
    if record.state and not record.state.start:
        raise Damaged(f"{where} holds a state with no start.")
    return replace(record, hash=hash)


def read_record(store: Store, index: int) -> Record:
    return parse(store, index, store.read(entry_name(index)))


def follow(store: Store, state: RunState, head: str, record: Record) -> RunState:
    """The state after `record`, which must follow the entry whose hash is `head`."""
    where = _where(store, record.index)
    if record.previous != head:
        raise Damaged(f"{where} doesn't follow the entry before it: one of the two was replaced.")
    try:
        state = fold(state, record.entry)
    except Illegal as error:
        raise Damaged(f"{where} breaks the rules of the log: {error}.") from None
    if record.state not in (None, state) and record.state not in _as_older_releases(state):
        raise Damaged(f"{where} holds a state that the entries before it don't add up to.")
    return record.state or state


def _as_older_releases(state: RunState) -> Iterator[RunState]:
    """The state as samebits 0.2.0 and 0.1.0 wrote it, each without the keys that came later."""
    yield replace(state, checks=replace(state.checks, since={}, gaps=(), turns={}))
    if current := state.current:
        hosts = tuple(replace(host, hostname="") for host in current.hosts)
        current = replace(current, hosts=hosts, retention=None, quarantined=(), streaks=())
    yield replace(state, current=current, damaged=(), checks=Checks())


def scan(store: Store, entries: int, lost: Iterable[Lost] = ()) -> Iterator[Record | Flaw]:
    """Every entry but the `lost` ones, checked, from the first.

    After a gap the fold starts again at the next entry that carries its state.
    """
    state: RunState | None = RunState()
    head: str | None = ""
    damaged = 0
    gaps = {gap.index: gap.count for gap in lost}
    for index, count, found in _read_all(store, entries, gaps):
        try:
            if index in gaps:
                state = head = None
                continue
            if isinstance(found, Damaged):
                raise found
            if state is not None and head is not None:
                state = follow(store, state, head, found)
            elif head not in (None, found.previous):
                raise Damaged(f"{_where(store, index)} doesn't follow the entry before it.")
            else:
                state = found.state
            head = found.hash
            # The folded state shares its parts with the one before, so a long log stays small.
            yield replace(found, state=state) if found.state else found
        except Damaged as error:
            if (damaged := damaged + 1) > MOST_DAMAGED:
                raise Damaged(f"{error} Over {MOST_DAMAGED} entries are damaged.") from None
            yield Flaw(index, head or "", str(error), count)
            state = head = None


def _read_all(
    store: Store, entries: int, gaps: Mapping[int, int]
) -> Iterator[tuple[int, int, Record | Damaged]]:
    """Each slot, how many slots it stands for, and what it holds. A gap is passed in one stride."""

    def read(index: int) -> Record | Damaged:
        try:
            return read_record(store, index)
        except Damaged as error:
            return error

    at = 0
    while at < entries:
        slots = range(at, min(at + _READ_AHEAD, entries))
        for index, found in zip(slots, store.each(read, slots), strict=True):
            if index < at:
                continue
            count = gaps.get(index, 1)
            if index not in gaps and isinstance(found, Damaged):
                count = max(1, _empty_from(store, index))
                if count > MOST_MISSING:
                    stray = store.path(entry_name(index + count))
                    raise Damaged(f"{found} The next, {stray}, is too far on to be this run's.")
                if count > 1:
                    found = Damaged(f"{found} So are the {count - 1:,} after it.")
            yield index, count, found
            at = index + count


def _where(store: Store, index: int) -> str:
    return f"Log entry {index} ({store.path(entry_name(index))})"
