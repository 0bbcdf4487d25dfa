"""The run log: entries numbered from 0, each chained to the one before, never changed."""

import os
import shlex
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import filterfalse

import msgspec

from samebits.errors import Damaged, Refused, Unavailable
from samebits.results.record import StepRecord
from samebits.sources import Sources
from samebits.spec import Spec
from samebits.store.backends.files import Store, open_store
from samebits.store.checkpoints.folders import list_folders
from samebits.store.checkpoints.links import claim_checkpoints, note_mount, note_own_folder
from samebits.store.checkpoints.manifests import MANIFEST, PENDING
from samebits.store.checkpoints.self_description import SelfDescription
from samebits.store.log.appending import (
    claim_slot,
    head_is_stored,
    record_for,
    settled_entry,
    with_advice_on_damage,
)
from samebits.store.log.description import read_sources, read_spec, spec_after, write_by_hash
from samebits.store.log.enclosures import copies_of, files_named_in
from samebits.store.log.entries import (
    Amended,
    Entry,
    Generation,
    Remark,
    Retired,
    Rewound,
    RunState,
    Saved,
    Start,
    Steps,
)
from samebits.store.log.parts import Checkpoint, Descent, Parent
from samebits.store.log.records import (
    STATE_EVERY,
    Flaw,
    Record,
    election_slots,
    entry_name,
    follow,
    has_entry,
    last_index,
    parse,
    parse_or_read_again,
    read_ahead,
    read_record,
    scan,
)
from samebits.store.log.steps import backwards_with_lost_rewinds, committed, logged_steps
from samebits.store.restores.intents import Outcome
from samebits.store.restores.marks import is_pending
from samebits.store.restores.missing_entries import missing_entries, set_aside
from samebits.store.restores.void_notes import (
    finish_intent_after,
    finish_intents,
    notes_after_entry,
    notes_before_entry,
)

_LIST_EVERY = 16  # entries


class NoCheckpoint(Refused):
    """The run keeps none: it has yet to save, or all that it had were voided."""


class RunLog:
    """One reader's and writer's view of a log. Not safe across threads.

    `state` is the fold of the entries seen so far, and `head` the hash of the last of them. With
    `entries`, it has seen only that many.
    """

    def __init__(self, store: Store, entries: int | None = None) -> None:
        self.store = store
        self._writer = store.new_writer()
        self._written = ""  # the hash of the last entry that this writer made durable
        self._deletes = True
        self._copies: dict[str, bytes] = {}  # of the files that the last save enclosed
        self._states_until = 0  # the slot before which every entry carries its state
        if entries is None:
            self._read_tail()
        else:
            self._read_through(entries - 1)

    @classmethod
    def open(cls, url: str | os.PathLike[str], timeout: float = Store.timeout) -> "RunLog":
        """The log of a run that must exist."""
        store = open_store(url)
        store.timeout = timeout
        log = cls(store)
        if not log.state.entries:
            raise no_run(log.store)
        return log

    def refresh(self) -> list[Entry]:
        """Reads and folds the entries that others have appended, and returns them."""
        new = []
        with with_advice_on_damage(self.store):
            while (data := self.store.appeared(entry_name(self.state.entries))) is not None:
                record = parse_or_read_again(self.store, self.state.entries, data)
                self._accept(record)
                new.append(record.entry)
        return new

    def append(self, entry: Entry) -> bool:
        """Puts `entry` in the next slot. False means that the log has changed: `refresh`.

        If this raises `Unavailable`, the entry may be stored. Appending it again is safe.
        """
        wrote_the_head, head_file = self.head == self._written, self._head_file()
        if not head_is_stored(self.store, self.state, self.head, durable=wrote_the_head):
            self._read_tail()
            return False
        if isinstance(entry, Start | Generation | Retired | Remark):
            claim_checkpoints(self.store)
        if isinstance(entry, Generation):
            note_own_folder(self.store, entry.number)
        if isinstance(entry, Start | Generation):
            note_mount(self.store)
        due = isinstance(entry, Steps) and self.state.entries % _LIST_EVERY == 0
        if due or isinstance(entry, Generation | Saved):
            self._require_whole()
        if not wrote_the_head:
            finish_intent_after(self.store, self.head)
        ours = record_for(
            self.store, self.state, self.head, self._writer, entry, self._states_until
        )
        voided, intent = notes_before_entry(self.store, ours)
        record = claim_slot(self.store, ours)
        if record is None:
            if intent:
                finish_intents(self.store, Outcome.OVERTAKEN)
            return False
        if self._head_file() != head_file and self._was_swapped():
            if has_entry(self.store, record.index, record.hash):
                set_aside(self.store, record)
            self._read_tail()
            return False
        match entry:
            case Saved(checkpoint=saved) | Start(origin=Checkpoint() as saved):
                self._unmark(f"{saved.folder}/{PENDING}")
        self._accept(record)
        self._written = record.hash
        if isinstance(entry, Rewound | Amended):
            notes_after_entry(self.store, self.state, voided, intent)
        return True

    def _head_file(self) -> tuple[int, int] | None:
        """What tells the file of the last entry from a copy of it, if the store is a directory."""
        with suppress(OSError):
            status = os.stat(self.store.path(entry_name(self.state.entries - 1)))
            return status.st_ino, status.st_ctime_ns
        return None

    def _was_swapped(self) -> bool:
        """Whether a folder was renamed into the run's place since the look at the last entry."""
        store = self.store
        if head_is_stored(store, self.state, self.head, durable=True):
            return False
        return store.appeared(entry_name(self.state.entries + 1)) is None

    def _unmark(self, name: str) -> None:
        """A store that can't delete can still train, and only one save waits to find that out."""
        if self._deletes:
            try:
                self.store.with_patience(0).delete(name)
            except (Refused, Unavailable):
                self._deletes = False
        if not self._deletes:
            self.store.replace(name, b"")

    def _require_whole(self) -> None:
        if missing := missing_entries(self.store, self.state):
            with with_advice_on_damage(self.store):
                name = self.store.path(entry_name(missing[0]))
                raise Damaged(f"The log entry {name} is missing.")

    def self_description(self) -> SelfDescription:
        """What a checkpoint that is saved now says of the run."""
        self._copies = copies_of(self.store, files_named_in(self.state), self._copies)
        return SelfDescription(self.head, self.state, self._copies)

    def pass_harmless(self, head: str) -> bool:
        """Folds the entry after `head`, if it is no fence: a prune, a remark or an amendment.

        False means that it is one, or that this view of the log no longer ends at `head`.
        """
        index = self.state.entries
        if self.head != head or (data := settled_entry(self.store, index)) is None:
            return False
        with with_advice_on_damage(self.store):
            record = parse(self.store, index, data)
            pruned = isinstance(record.entry, Retired) and not record.entry.damage
            if harmless := pruned or isinstance(record.entry, Amended | Remark):
                self._accept(record)
        return harmless

    def start(
        self,
        spec: bytes,
        sources: Sources | None = None,
        parent: Parent | None = None,
        origin: Checkpoint | None = None,
        descent: Descent | None = None,
        doubted: tuple[str, ...] = (),
        probation: tuple[str, ...] = (),
        chain: tuple[Checkpoint, ...] = (),
    ) -> bool:
        """Starts the run. False means that it has a start already, which `state` now shows."""
        # Listed first: a run that starts meanwhile has a log before it has a checkpoint.
        orphans = not self.state.entries and not origin and self._has_checkpoint_files()
        self.refresh()
        if self.state.entries:
            return False
        if orphans:
            raise Damaged(
                f"{self.store.url} has checkpoints but no log. Restore its log folder from the "
                f"newest backup, or run `samebits recover {shlex.quote(self.store.url)}`, which "
                "begins a new log from the newest checkpoint. Or use another place."
            )
        hint = (
            write_by_hash(self.store, "sources", msgspec.json.encode(sources)) if sources else None
        )
        spec_hash = write_by_hash(self.store, "specs", spec)
        machines = doubted or msgspec.UNSET, probation or msgspec.UNSET
        start = Start(spec_hash, hint, parent, origin, descent, *machines, chain or msgspec.UNSET)
        if self.append(start):
            return True
        self.refresh()
        return False

    def _has_checkpoint_files(self) -> bool:
        """A failed fork, or a job whose folder was deleted under it, leaves only failed saves."""
        store = self.store
        return any(
            MANIFEST in store.files(folder.name) and not is_pending(store, folder.name)
            for folder in list_folders(store)
        )

    def spec(self) -> bytes:
        """The spec that the run began with, which names it."""
        if self.state.start is None:
            raise no_run(self.store)
        return read_spec(self.store, self.state.start)

    def spec_after(self, amendments: Sequence[Amended]) -> Spec:
        if self.state.start is None:
            raise no_run(self.store)
        return spec_after(self.store, self.state.start, amendments)

    def sources(self, amendments: Sequence[Amended] = ()) -> Sources:
        """Where the data and starting weights were at the start, or after `amendments`: a hint."""
        if amendments:
            return read_sources(self.store, amendments[-1])
        return read_sources(self.store, self.state.start) if self.state.start else Sources()

    def checkpoint(self, step: int | None = None) -> Checkpoint:
        """The kept checkpoint of `step`, or the last one."""
        found = [c for c in self.state.checkpoints if step in (None, c.step)]
        if found:
            return found[-1]
        if not self.state.checkpoints:
            raise NoCheckpoint(
                f"The run in {self.store.url} has no checkpoint yet. "
                "Try again once it has saved one."
            )
        kept = ", ".join(map(str, sorted({c.step for c in self.state.checkpoints})))
        raise Refused(f"{self.store.url} has no checkpoint of step {step}. It has steps {kept}.")

    def history(self, after: int = 0) -> Iterator[Record]:
        """Every entry up to `head`, checked from the first, but for those given up as lost.

        With `after`, it may begin at any entry before those of the steps after that one.
        """
        first = self.slot_before(after) if after > self.state.first_step else 0
        with with_advice_on_damage(self.store):
            for found in scan(self.store, self.state.entries, self.state.lost, first, packed=True):
                if isinstance(found, Flaw):
                    raise Damaged(found.problem)
                yield found

    def extend_history(self, known: list[Record]) -> None:
        """Makes an earlier reading of `history` current. If it can, it reads only what is new."""
        state = self.state
        if known and known[-1].index < state.entries:
            last, *rest = scan(self.store, state.entries, state.lost, known[-1].index)
            new = [each for each in rest if isinstance(each, Record)]
            has_skipped = any(state.is_lost(each.index) for each in known)
            if last == known[-1] and new == rest and not has_skipped:
                known += new
                return
        known[:] = list(self.history())

    def slot_before(self, step: int, floor: int = 0) -> int:
        """`floor`, or a later slot whose entry carries a state with no step after `step`."""

        def is_past(index: int) -> bool:
            with suppress(Damaged):
                return not (state := read_record(self.store, index).state) or state.step > step
            return True

        slots = range(floor - floor % STATE_EVERY + STATE_EVERY, self.state.entries, STATE_EVERY)
        return max(slots[: bisect_left(slots, True, key=is_past)], default=floor)

    def steps(self) -> list[StepRecord]:
        """Each committed step once, in order, as it was first recorded."""
        return committed(self.history())

    def steps_after(self, step: int, only: Collection[int] = ()) -> dict[int, StepRecord]:
        """The committed steps after `step`, or `only` some of them, read from the tail."""
        records = self.newest_first()
        if self.state.lost:
            records = backwards_with_lost_rewinds(records)
        return logged_steps((record.entry for record in records), step, self.state.step, only)

    def digest_of(self, step: int) -> str | None:
        """The digest of a committed step, unless its record is lost."""
        record = self.steps_after(step - 1).get(step)
        return record.digest if record else None

    def newest_first(self) -> Iterator[Record]:
        return self.records(range(self.state.entries - 1, -1, -1))

    def generations(self) -> Iterator[Record]:
        """The entries that began them, the newest first."""
        return self.records(election_slots(self.store, self.state))

    def records(self, slots: Iterable[int]) -> Iterator[Record]:
        """The entries in some slots, but for lost ones. Hashes are checked, the chain is not."""
        kept = filterfalse(self.state.is_lost, slots)
        with with_advice_on_damage(self.store):
            yield from _intact(self.store, kept)

    def _read_through(self, last: int) -> None:
        self.state = RunState()
        self.head = ""
        with with_advice_on_damage(self.store):
            tail: list[Record] = []
            for record in _intact(self.store, range(last, -1, -1)):
                if record.state:
                    self.state, self.head = record.state, record.hash
                    break
                tail.append(record)
            for record in reversed(tail):
                self._accept(record)

    def _read_tail(self) -> None:
        self._read_through(last_index(self.store))

    def _accept(self, record: Record) -> None:
        self.state = follow(self.store, self.state, self.head, record)
        self.head = record.hash
        if isinstance(record.entry, Amended):  # Lost steps are redone, but this must not be lost.
            self._states_until = record.index + STATE_EVERY


def _intact(store: Store, slots: Iterable[int]) -> Iterator[Record]:
    for _, found in read_ahead(store, slots):
        if isinstance(found, Damaged):
            raise found
        yield found


def no_run(store: Store) -> Refused:
    return Refused(f"There is no run in {store.url}. Give the place that you passed to --run.")
