"""The steps by which a writer puts an entry in the log's next slot."""

import shlex
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import msgspec

from samebits.errors import Damaged, Refused, Rejected
from samebits.store.backends.files import MAX_DOCUMENT_BYTES, Store
from samebits.store.hashed import encode_hashed
from samebits.store.log.enclosures import copies_of, files_named_by, files_named_in
from samebits.store.log.entries import (
    Entry,
    RunState,
    Steps,
)
from samebits.store.log.records import (
    STATE_EVERY,
    Record,
    entry_name,
    parse,
    parse_or_read_again,
)
from samebits.store.log.rules import fold
from samebits.trust.evidence import with_rechecks


def head_is_stored(store: Store, state: RunState, head: str, durable: bool = False) -> bool:
    """Whether the last entry is still there. Unless it is known to be `durable`, this makes it so.

    A store may forget an entry whose writer died, and a folder may be restored or deleted under its
    writer. To go on would then leave a gap.
    """
    if not head:
        return True
    index = state.entries - 1
    data = store.read(entry_name(index)) if durable else settled_entry(store, index)
    with with_advice_on_damage(store):
        return data is not None and parse_or_read_again(store, index, data).hash == head


def settled_entry(store: Store, index: int) -> bytes | None:
    return store.settled(entry_name(index), successor=entry_name(index + 1))


def is_marked(store: Store, index: int) -> bool | None:
    """Whether a log entry is settled, or None if the credentials can't read the marks."""
    if index < 0 or not store.backend.remote:
        return True
    name = entry_name(index)

    def ask() -> bool | None:
        with suppress(Rejected):
            return store.backend.is_settled(name)
        return None

    return store.retry("read", name, ask)


def record_for(
    store: Store, state: RunState, head: str, writer: str, entry: Entry, states_until: int = 0
) -> Record:
    index = state.entries
    entry = with_rechecks(entry, state)
    after = fold(state, entry)
    is_bare = isinstance(entry, Steps) and index % STATE_EVERY and index >= states_until
    carried = None if is_bare else after
    files = copies_of(store, files_named_by(entry) - files_named_in(state), {}) if index else {}
    return Record(index, head, store.stamp(), writer, entry, carried, files=files)


def claim_slot(store: Store, proposed: Record) -> Record | None:
    """Tries to store a record. Returns the one in its slot, if that has its writer and entry."""
    index = proposed.index
    data, _ = encode_hashed(proposed)
    if len(data) > MAX_DOCUMENT_BYTES:
        raise Refused(f"A log entry would have {len(data):,} bytes, and the limit is 64 MiB.")
    ours = parse(store, index, data)  # Never store what can't be read back.
    # What a directory has just created is durable, and needs no reading back.
    created = not store.backend.remote and store.create(entry_name(index), [data])
    found = data if created else store.claim(entry_name(index), data, entry_name(index + 1))
    if found == data:
        return ours
    with with_advice_on_damage(store):
        record = parse(store, index, found)
    same = msgspec.json.encode(record.entry) == msgspec.json.encode(ours.entry)
    return record if same and record.writer == ours.writer else None


@contextmanager
def with_advice_on_damage(store: Store) -> Iterator[None]:
    try:
        yield
    except Damaged as error:
        raise Damaged(
            f"{error} Restore it from a copy, or go on without it: "
            f"samebits rewind {shlex.quote(store.url)} --skip-damaged"
        ) from None
