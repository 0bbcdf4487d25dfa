"""How an entry is stored: numbered, sealed, chained to the one before, and found again."""

import re
from collections.abc import Iterator
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from samebits.errors import Damaged
from samebits.store.entries import Entry, Illegal, Number, RunState, fold
from samebits.store.files import Store
from samebits.store.sealed import unseal

FOLDER_ENTRIES = 1000
MOST_DAMAGED = 1000
_READ_AHEAD = 256


class Record(Struct, frozen=True, omit_defaults=True):
    """An entry in its slot. `state`, where present, is the fold up to and including it.

    `time` is the writer's clock, for people only. `hash` is filled in on reading, from the seal.
    """

    index: Number
    previous: str
    time: Annotated[float, Meta(ge=0, lt=2**37)]
    writer: str
    entry: Entry
    state: RunState | None = None
    hash: str = ""


class Flaw(Struct, frozen=True):
    """An entry that can't be believed, and the hash of the intact one just before it, if any."""

    index: int
    previous: str
    problem: str


def entry_name(index: int) -> str:
    return f"log/{index // FOLDER_ENTRIES:06d}/{index:09d}.json"


def last_index(store: Store) -> int:
    """The highest slot that is taken, or -1.

    It takes two short listings. A search by halving would take a deleted entry for the end of the
    log, and the next writer would then start a second history in the gap.
    """
    for folder in reversed(store.list("log")):
        if re.fullmatch(r"[0-9]{6}", folder):
            for name in reversed(store.files(f"log/{folder}")):
                found = re.fullmatch(r"([0-9]{9})\.json", name)
                if found and entry_name(int(found[1])) == f"log/{folder}/{name}":
                    return int(found[1])
    return -1


def parse(store: Store, index: int, data: bytes | None) -> Record:
    where = _where(store, index)
    record, hash = unseal(data, Record, where)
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
    if record.state not in (None, state) and record.state != _without_retention(state):
        raise Damaged(f"{where} holds a state that the entries before it don't add up to.")
    return record.state or state


def _without_retention(state: RunState) -> RunState:
    """The state as samebits 0.1.0 writes it, which ignores these keys and may write at any time."""
    current = state.current and replace(state.current, retention=None)
    return replace(state, current=current, damaged=())


def scan(store: Store, entries: int, lost: frozenset[int]) -> Iterator[Record | Flaw]:
    """Every entry but the `lost` ones, checked, from the first.

    After a gap the fold starts again at the next entry that carries its state.
    """
    state: RunState | None = RunState()
    head: str | None = ""
    damaged = 0
    for index, found in enumerate(_read_all(store, entries)):
        try:
            if index in lost:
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
            yield Flaw(index, head or "", str(error))
            state = head = None


def _read_all(store: Store, entries: int) -> Iterator[Record | Damaged]:
    def read(index: int) -> Record | Damaged:
        try:
            return read_record(store, index)
        except Damaged as error:
            return error

    for first in range(0, entries, _READ_AHEAD):
        yield from store.each(read, range(first, min(first + _READ_AHEAD, entries)))


def _where(store: Store, index: int) -> str:
    return f"Log entry {index} ({store.path(entry_name(index))})"
