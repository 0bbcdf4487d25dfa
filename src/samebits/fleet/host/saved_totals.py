"""Totals that owners leave in the store for an heir, before senders give up their frames.

Without them, one silent loss has nearly every finished leaf computed again. They are a cache: a
file that is missing, old or damaged costs only those leaves. See journal/fleet-disk.md.
"""

import threading
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec import DecodeError, Struct, msgpack

from samebits.errors import SamebitsError
from samebits.fleet import coding
from samebits.fleet.host.totals import ChangedFrame, Total
from samebits.fleet.transfers import Frame, Term
from samebits.store.backends.files import Store
from samebits.store.log.endings import SAVED_TOTALS

LEAVES_A_HOST = 0.5  # whose frames earn a total another save. That bounds the store's traffic.
_MOST_BYTES = 1 << 40


class _File(Struct, frozen=True, array_like=True):
    """The `frame` names its try and its terms, and has the checksum of the `code`."""

    frame: bytes
    checksum: bytes
    code: memoryview


@dataclass
class Risk:
    """What decides when a total is saved. It has had so many `frames`, and so many `saves`."""

    saved: frozenset[Term] = frozenset()
    given_up: set[Term] = field(default_factory=set)  # and not saved
    frames: int = 0
    saves: int = 0

    def note_given_up(self, term: Term) -> None:
        self.given_up |= {term} - self.saved

    def note_saved(self, terms: frozenset[Term]) -> None:
        self.saved = terms
        self.given_up -= terms

    def is_due(self, hosts: int, uses: int) -> bool:
        earned = self.frames / (max(LEAVES_A_HOST * hosts, 1) * max(uses, 1))
        return bool(self.given_up) and self.saves <= earned


class SavedTotals:
    """Its calls block. A shard has one file for each of the two open steps."""

    def __init__(self, store: Store) -> None:
        self._store = store.with_patience(0)
        self._reading = threading.Lock()  # A host may have memory for only one file.

    def write(self, total: Total) -> None:
        frame, code = total.as_frame()
        header = msgpack.encode(frame)
        data = msgpack.encode(_File(header, coding.checksum(header), memoryview(code)))
        del code
        with suppress(SamebitsError):
            self._store.replace(_name(total), data)

    def add_to(self, totals: Iterable[Total]) -> None:
        for total in totals:
            if self._exists(total):
                with self._reading, suppress(ChangedFrame):
                    self._add_to(total)

    def _exists(self, total: Total) -> bool:
        with suppress(SamebitsError):
            return bool(self._store.size(_name(total)))
        return False

    def _add_to(self, total: Total) -> None:
        if found := self._read(total):
            total.add(*found, "the store")

    def _read(self, total: Total) -> tuple[Frame, memoryview] | None:
        try:
            file = msgpack.decode(self._store.read(_name(total), _MOST_BYTES) or b"", type=_File)
            if coding.checksum(file.frame) != file.checksum:
                return None
            frame = msgpack.decode(file.frame, type=Frame)
        except (SamebitsError, DecodeError):
            return None
        is_ours = (frame.id, frame.shard) == (total.id, total.shard.number)
        return (frame, file.code) if is_ours else None


def _name(total: Total) -> str:
    return f"{SAVED_TOTALS}/{total.shard.number:05}-{total.id.step % 2}"
