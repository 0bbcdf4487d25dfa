"""Intents: copies of log entries that are stored beside the checkpoints before they are logged.

Voids, rewinds, amendments, failed self-tests and disputes have them. So wherever its writer dies,
no log from a backup can forget such an entry. An intent is deleted once another entry has won its
slot, a note, a mark or a checkpoint has taken its place, or the steps that it doubts are proven.
"""

from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, auto

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.backends.files import Store, read_twice
from samebits.store.checkpoints.folders import Folder, last_generation
from samebits.store.hashed import decode_hashed, encode_hashed
from samebits.store.log.entries import Amended, Entry, Redone, Rewound, SelfTestFailed
from samebits.store.log.records import Record, entry_name, read_record

INTENT_PREFIX = "checkpoints/intent-"
_BESIDE_THE_LOG = "intent-"


class Intent(Struct, frozen=True):
    """The `record` for the log, and the `folders` to mark and `notes` to write after it.

    Of two that set amendments, the later has the higher `order`, whichever logs they were for:
    the last generation that had a folder by then, and a count. One that a recovery has `superseded`
    counts for nothing, and only waits for a sweep.
    One is `beside_the_log` if the disk of the checkpoints couldn't take it.
    """

    record: Record
    folders: tuple[Folder, ...]
    notes: tuple[bytes, ...]
    order: tuple[int, int] = (0, 0)
    took_effect: bool = False
    superseded: bool = False
    beside_the_log: bool = False

    @property
    def name(self) -> str:
        return intent_name(self.record.previous, self.beside_the_log)


class Outcome(Enum):
    """What the log in the store says of an intent."""

    PENDING = auto()  # The log ends just before its slot.
    LOGGED = auto()
    OVERTAKEN = auto()  # Another entry won the slot, so it never took effect.
    LOST = auto()  # The log no longer leads to its slot, so it may have taken effect.


def evidence_in(entry: Entry) -> SelfTestFailed | Redone | None:
    """The entry, if it tells of a failed self-test or a disputed step."""
    if isinstance(entry, Redone):
        return entry if entry.disputed else None
    return entry if isinstance(entry, SelfTestFailed) else None


def sets_amendments(entry: Entry) -> bool:
    """Whether it is an amendment, or a recovery that may have chosen between histories."""
    if isinstance(entry, Rewound) and entry.adopted:
        return bool(entry.outdated or entry.found or entry.adopted.amendments)
    return isinstance(entry, Amended)


def intent_name(head: str, beside_the_log: bool = False) -> str:
    """The name of the one intent that can follow the entry whose hash is `head`."""
    return f"{_BESIDE_THE_LOG if beside_the_log else INTENT_PREFIX}{head}.json"


def intent_names(store: Store) -> list[str]:
    names = [f"checkpoints/{name}" for name in store.files("checkpoints")]
    names += () if store.backend.remote else store.files("")
    return [name for name in names if name.startswith((INTENT_PREFIX, _BESIDE_THE_LOG))]


def is_taken(store: Store, index: int) -> bool:
    """Whether a slot of the log has an entry that will last."""
    slot, successor = entry_name(index), entry_name(index + 1)
    return store.size(slot) is not None and store.settled(slot, successor) is not None


def claim_intent(store: Store, intent: Intent) -> Intent:
    """Makes an intent durable, unless its slot is taken. Returns it, or an earlier one."""
    data, _ = encode_hashed(intent)

    def attempt() -> bytes | None:
        store.create(intent.name, [data])
        found = store.settled(intent.name)
        # Once the slot is taken, any writer may delete it.
        if found is None and not is_taken(store, intent.record.index):
            raise OSError("It was written, but can't be read")
        return found

    if store.retry("write", intent.name, attempt) not in (None, data):
        if first := read_intent(store, intent.name):
            return first
        store.replace(intent.name, data)
        store.settled(intent.name)
    return intent


def delete_intent(store: Store, intent: Intent) -> None:
    """Deletes its file, once all files before it are durable. Some stores can only empty it."""
    store.settled(intent.name)
    try:
        store.with_patience(0).delete(intent.name)
    except (Refused, Unavailable):
        store.replace(intent.name, b"")


def supersede_intent(store: Store, intent: Intent) -> None:
    """`delete_intent` for a recovery, which deletes nothing. Its amendment stays legible."""
    store.settled(intent.name)
    store.replace(intent.name, encode_hashed(replace(intent, superseded=True))[0])
    store.settled(intent.name)


def close_intent(store: Store, intent: Intent) -> None:
    """For an intent whose notes and marks are written. They must never be written again.

    One that sets amendments stays without them, in place of all earlier such intents.
    `lost_amendments` says when it may go.
    """
    if not sets_amendments(intent.record.entry):
        delete_intent(store, intent)
        return
    earlier = [each for each in _choices_of_history(store) if each.order < intent.order]
    files = {name: x for each in (*earlier, intent) for name, x in each.record.files.items()}
    record = replace(intent.record, files=files)
    closed = replace(intent, record=record, folders=(), notes=(), took_effect=True)
    # Another writer may have closed it since, or a later one may have taken its place.
    if closed != intent and store.size(intent.name) and read_intent(store, intent.name) != closed:
        store.replace(intent.name, encode_hashed(closed)[0])
        store.settled(intent.name)
    give_up = supersede_intent if isinstance(intent.record.entry, Rewound) else delete_intent
    for each in earlier:
        if not each.folders:
            give_up(store, each)


def next_order(store: Store) -> tuple[int, int]:
    generation, count = max((each.order for each in _choices_of_history(store)), default=(0, 0))
    return max(generation, last_generation(store)), count + 1


def _choices_of_history(store: Store) -> list[Intent]:
    """The intents that set amendments, whatever became of them."""
    intents = (read_intent(store, name) for name in intent_names(store))
    return [each for each in intents if each and sets_amendments(each.record.entry)]


def read_intent(store: Store, name: str) -> Intent | None:
    """The intent in a file, unless that is missing, empty, damaged or superseded."""
    intent = _stored_intent(store, name)
    return None if intent and intent.superseded else intent


def superseded_intents(store: Store) -> list[Intent]:
    intents = (_stored_intent(store, name) for name in intent_names(store))
    return [each for each in intents if each and each.superseded]


def _stored_intent(store: Store, name: str) -> Intent | None:
    @read_twice
    def read() -> Intent | None:
        data = store.appeared(name)
        return decode_hashed(data, Intent, store.path(name))[0] if data else None

    with suppress(Damaged):
        if (intent := read()) and intent.name == name:
            return intent
    return None


def read_intents(store: Store, *outcomes: Outcome) -> Iterator[Intent]:
    """The store's intents that have one of these outcomes, in the order of their slots."""
    intents = [read_intent(store, name) for name in intent_names(store)]
    for intent in sorted(filter(None, intents), key=lambda each: each.record.index):
        if outcome_of(store, intent) in outcomes:
            yield intent


def outcome_of(store: Store, intent: Intent) -> Outcome:
    ours = intent.record
    with suppress(Damaged):
        if store.size(entry_name(ours.index)) is None:
            if read_record(store, ours.index - 1).hash == ours.previous:
                return Outcome.PENDING
        elif (found := read_record(store, ours.index)).previous == ours.previous:
            is_same = msgspec.json.encode(found.entry) == msgspec.json.encode(ours.entry)
            if is_same or not intent.took_effect:
                return Outcome.LOGGED if is_same else Outcome.OVERTAKEN
    return Outcome.LOST
