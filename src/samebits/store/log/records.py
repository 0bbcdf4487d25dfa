"""How an entry is stored: numbered, hashed, chained to the one before, and found again."""

import glob
import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from samebits.compat.old_states import as_older_releases
from samebits.errors import Damaged, Unavailable
from samebits.store.backends.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.hashed import decode_hashed
from samebits.store.log.entries import ELECTIONS_KEPT, Entry, Generation, Members, RunState, Steps
from samebits.store.log.parts import Illegal, Lost, Number
from samebits.store.log.rules import fold
from samebits.system import pages

FOLDER_ENTRIES = 1000
STATE_EVERY = 64
PACKS = "log-packs"
MOST_DAMAGED = 1000  # A row of missing entries counts once.
MOST_MISSING = 10**7  # in a row: a month of training writes about as many


class Record(Struct, frozen=True, omit_defaults=True):
    """An entry in its slot. `state`, where present, is the fold up to and including it.

    `time` is the writer's clock, for people only. `hash` is filled in on reading.
    `files` has copies of those that the entry adds to `specs/` and `sources/`.
    """

    index: Number
    previous: str
    time: Annotated[float, Meta(ge=0, lt=2**37)]
    writer: str
    entry: Entry
    state: RunState | None = None
    hash: str = ""
    files: dict[str, bytes] = {}


class Flaw(Struct, frozen=True):
    """An entry that can't be believed, and the hash of the intact one just before it, if any.

    `count` entries that are missing in a row are one flaw. One that is `intact` by itself doesn't
    fit the entries before it.
    """

    index: int
    previous: str
    problem: str
    count: int = 1
    intact: bool = False


def entry_name(index: int) -> str:
    return f"log/{index // FOLDER_ENTRIES:06d}/{index:09d}.json"


def has_log(folder: Path) -> bool:
    """Whether a run has begun in a folder, which may hold other things too."""
    return any(glob.iglob(f"{glob.escape(str(folder))}/log/{'[0-9]' * 6}/{'[0-9]' * 9}.json"))


def last_index(store: Store) -> int:
    """The highest slot that is taken, or -1. It is never below one that was taken before the call.

    Listings come first: a search alone would take a deleted entry for the end of the log, and the
    next writer would start a second history in the gap. But a listing can be stale, so the slots
    after it are asked for by name, in doubling strides that outrun any writer.
    """

    def is_free(index: int) -> bool:
        return store.appeared(entry_name(index)) is None

    taken, stride = _last_listed(store), 1
    while not is_free(taken + stride):
        taken += stride
        stride *= 2
    return taken + bisect_left(range(taken + 1, taken + stride), True, key=is_free)


def _last_listed(store: Store) -> int:
    for folder in reversed(_folders(store)):
        if taken := taken_in(store, folder):
            return taken[-1]
    return -1


def _folders(store: Store) -> list[str]:
    return [folder for folder in store.list("log") if re.fullmatch(r"[0-9]{6}", folder)]


def taken_in(store: Store, folder: str) -> list[int]:
    names = (re.fullmatch(r"([0-9]{9})\.json", name) for name in store.files(f"log/{folder}"))
    indices = [int(found[1]) for found in names if found]
    return [index for index in indices if index // FOLDER_ENTRIES == int(folder)]


def _empty_from(store: Store, first: int) -> int:
    """How many slots are empty from `first` on, before one that is taken."""
    for folder in _folders(store):
        if int(folder) >= first // FOLDER_ENTRIES:
            for index in taken_in(store, folder):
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


def parse_or_read_again(store: Store, index: int, data: bytes | None) -> Record:
    """One garbled answer is no damage. A missing file has been asked for twice already."""
    if data is not None:
        with suppress(Damaged):
            return parse(store, index, data)
        data = store.read(entry_name(index))
    return parse(store, index, data)


def read_record(store: Store, index: int) -> Record:
    return parse_or_read_again(store, index, store.read(entry_name(index)))


def has_entry(store: Store, index: int, hash: str) -> bool:
    """Whether the log has an intact entry with this hash in that slot."""
    with suppress(Damaged):
        return read_record(store, index).hash == hash
    return False


def head_of(store: Store, state: RunState) -> str | None:
    """The hash of the entry that led to `state`, unless the store now holds another log."""
    index = state.entries - 1
    if (data := store.read(entry_name(index))) is None:
        return None
    last = parse_or_read_again(store, index, data)
    if last.state is None and isinstance(steps := last.entry, Steps):
        leads = steps.generation == state.generation and steps.records[-1].step == state.position
    else:
        leads = last.state == state
    return last.hash if leads else None


def election_slots(store: Store, state: RunState) -> Iterator[int]:
    """The slots of all generation entries, the newest first. It reads one entry in a hundred."""
    slots = state.elections
    yield from reversed(slots)
    while len(slots) == ELECTIONS_KEPT:
        oldest = slots[0]
        earlier = (slot for slot in range(oldest, -1, -1) if not state.is_lost(slot))
        slots = _first_state(store, earlier).elections
        if not (older := [slot for slot in slots if slot < oldest]):
            return
        yield from reversed(older)


def _first_state(store: Store, slots: Iterable[int]) -> RunState:
    for slot in slots:
        with suppress(Damaged):
            if state := read_record(store, slot).state:
                return state
    return RunState()


def follow(store: Store, state: RunState, head: str, record: Record) -> RunState:
    """The state after `record`, which must follow the entry whose hash is `head`."""
    where = _where(store, record.index)
    if record.previous != head:
        raise Damaged(f"{where} doesn't follow the entry before it: one of the two was replaced.")
    try:
        state = fold(state, record.entry)
    except Illegal as error:
        raise Damaged(f"{where} breaks the rules of the log: {error}.") from None
    if record.state is None or record.state == state:
        return state
    if record.state not in as_older_releases(state):
        raise Damaged(f"{where} holds a state that the entries before it don't add up to.")
    return record.state


def scan(
    store: Store, entries: int, lost: Iterable[Lost] = (), first: int = 0, packed: bool = False
) -> Iterator[Record | Flaw]:
    """Every entry but the `lost` ones, checked, from slot `first`. It may read `packed` copies.

    After a gap the fold starts again at the next entry that carries its state.
    """
    state, head = (None, None) if first else (RunState(), "")
    damaged = 0
    gaps = {gap.index: gap.count for gap in lost}
    for index, count, found in _read_all(store, range(first, entries), gaps, packed):
        try:
            if index in gaps:
                state = head = None
                continue
            if isinstance(found, Damaged):
                raise found
            if state is not None and head is not None:
                found = _with_shared_authors(found, state)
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
            yield Flaw(index, head or "", str(error), count, isinstance(found, Record))
            state = head = None


def _with_shared_authors(record: Record, before: RunState) -> Record:
    """An equal record. Each generation's entry repeats up to a thousand of the last one's."""
    entry = record.entry
    if not (isinstance(entry, Generation | Members) and entry.authors and before.current):
        return record
    known = {stay: stay for stay in before.current.authors}
    authors = tuple(known.get(stay, stay) for stay in entry.authors)
    return replace(record, entry=replace(entry, authors=authors))


def _read_all(
    store: Store, slots: range, gaps: Mapping[int, int], packed: bool
) -> Iterator[tuple[int, int, Record | Damaged]]:
    """Each slot, how many slots it stands for, and what it holds. A gap is passed in one stride."""
    at, read = slots.start, _read_packed if packed else read_ahead
    while at < slots.stop:
        for index, found in read(store, range(at, slots.stop)):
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
            if count > 1:
                break


def read_ahead(store: Store, slots: Iterable[int]) -> Iterator[tuple[int, Record | Damaged]]:
    """What each slot holds, in order. Parsing would gain nothing from the threads."""

    def fetch(index: int) -> tuple[int, bytes | Damaged | None]:
        try:
            return index, store.read(entry_name(index))
        except Damaged as error:
            return index, error

    for index, data in store.ahead(fetch, slots):
        try:
            yield (
                index,
                data if isinstance(data, Damaged) else parse_or_read_again(store, index, data),
            )
        except Damaged as error:
            yield index, error


def pack_folders(store: Store, entries: int) -> None:
    """Copies each full folder of entries into one file, a line each, which is read far faster."""
    full = range(entries // FOLDER_ENTRIES)
    packs = set(store.files(PACKS)) if full else set()
    for folder in full:
        if f"{folder:06d}" not in packs:
            with suppress(Unavailable):  # A bucket says so of a rotten entry too.
                store.create(f"{PACKS}/{folder:06d}", [_pack_of(store, folder)])


def _pack_of(store: Store, folder: int) -> memoryview:
    """A folder's entries in a row, or nothing if one is damaged or they are too large."""
    # A mapping goes back to the system, where the heap would keep each larger pack's memory.
    pack, size = pages.zeros(MAX_DOCUMENT_BYTES).data, 0
    try:
        for entry in filter(None, store.ahead(store.read, map(entry_name, slots_of(folder)))):
            if size + len(entry) > len(pack):
                return pack[:0]
            pack[size : size + len(entry)] = entry
            size += len(entry)
    except Damaged:
        return pack[:0]
    return pack[:size]


def _read_packed(store: Store, slots: range) -> Iterator[tuple[int, Record | Damaged]]:
    """`read_ahead`, from the packs that are sound, and otherwise from the entries themselves."""

    def fetch(folder: int) -> tuple[bytes | None, bytes | None]:
        with suppress(Damaged):
            if pack := store.read(f"{PACKS}/{folder:06d}"):
                return pack, store.read(entry_name(slots_of(folder)[-1]))
        return None, None

    at = slots.start
    folders = range(at // FOLDER_ENTRIES, slots.stop // FOLDER_ENTRIES)
    for folder, (pack, last) in zip(folders, store.ahead(fetch, folders), strict=True):
        if pack and last and (records := _unpacked(store, folder, pack, last)):
            yield from read_ahead(store, range(at, records[0].index))
            yield from ((record.index, record) for record in records if record.index >= at)
            at = records[-1].index + 1
    yield from read_ahead(store, range(at, slots.stop))


def _unpacked(store: Store, folder: int, pack: bytes, last: bytes) -> list[Record]:
    """A pack counts only if its chain of hashes ends in the folder's own `last` entry."""
    slots, lines = slots_of(folder), pack.splitlines(keepends=True)
    if len(lines) == len(slots) and lines[-1] == last:
        with suppress(Damaged):
            records = [parse(store, *each) for each in zip(slots, lines, strict=True)]
            if all(earlier.hash == later.previous for earlier, later in pairwise(records)):
                return records
    return []


def slots_of(folder: int) -> range:
    return range(folder * FOLDER_ENTRIES, (folder + 1) * FOLDER_ENTRIES)


def _where(store: Store, index: int) -> str:
    return f"Log entry {index} ({store.path(entry_name(index))})"
