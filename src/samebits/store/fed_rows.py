"""The rows that a feed gave a run. Each step has one file, which is named by its hash.

A file is durable before any pass reads it, and counts for nothing until the step's record in the
log has its hash. It also has the hash of the step before, so a lost record loses no rows.
"""

import re
import shlex
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from samebits.data.chunks import Memo
from samebits.data.dataset import Batch, Dataset, Indices
from samebits.errors import Damaged, Refused, Unavailable
from samebits.results.record import StepRecord
from samebits.spec import Spec
from samebits.store.backends.files import Store, read_twice
from samebits.store.log.entries import Rewound, RowsLost, RunState
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Gap, spans_in_words
from samebits.trust.spans import between

FOLDER = "rows"
_STEPS_A_FOLDER = 1000
_MOST_BYTES = 1 << 40
_STEPS_IN_MEMORY = 2  # with a delay, the passes of two steps are under way


class RowsFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A step's rows, as MessagePack. The spec has each field's type and shape.

    `previous` is the hash of the last step's file, or empty if the run has none.
    """

    step: int
    previous: str
    fields: dict[str, bytes]


def file_name(step: int, hash: str) -> str:
    return f"{FOLDER}/{step // _STEPS_A_FOLDER:06d}/{step:09d}-{hash}.msgpack"


def step_of(name: str) -> int:
    """The step whose rows a file has, or 0 if it is something else."""
    found = re.search(r"/([0-9]+)-[0-9a-f]{64}\.msgpack\Z", name)
    return int(found[1]) if found else 0


def list_files(store: Store) -> Iterator[str]:
    """All of them, in the order of their steps."""
    for group in store.list(FOLDER):
        yield from (f"{FOLDER}/{group}/{name}" for name in store.files(f"{FOLDER}/{group}"))


def has_its_hash(name: str, data: bytes) -> bool:
    return name.endswith(f"-{blake3(data).hexdigest()}.msgpack")


@read_twice
def read_file(store: Store, step: int, hash: str) -> RowsFile:
    name = file_name(step, hash)
    data = store.read(name, _MOST_BYTES)
    if data is None or not has_its_hash(name, data):
        raise Damaged(
            f"{store.path(name)}, which has the rows of step {step}, is "
            f"{'missing' if data is None else 'damaged'}. Copy that file from a backup. Training "
            "needs it only to redo that step, and can go on without it after `samebits rewind "
            f"{shlex.quote(store.url)} --to {step - 1}`."
        )
    try:
        return msgspec.msgpack.decode(data, type=RowsFile)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{store.path(name)} is malformed: {error}.") from None


class LoggedRows(NamedTuple):
    """The `hashes` that a log has, by step. It has committed the steps up to `last`."""

    hashes: dict[int, str]
    first: int  # the run's own, which for a fork follows its parent's
    last: int

    @staticmethod
    def of(records: Iterable[StepRecord], state: RunState) -> "LoggedRows":
        hashes = dict([state.fed]) if state.fed else {}
        hashes |= {record.step: record.fed for record in records if record.fed}
        return LoggedRows(hashes, state.first_step + 1, state.step)

    @staticmethod
    def for_generation(store: Store, generation: int, step: int) -> "LoggedRows":
        """The logged rows that a generation needs to go on from the state after `step`."""
        log = RunLog(store)
        if log.state.generation < generation:  # It may lack steps that are committed.
            raise Unavailable(f"This host doesn't see the newest log entries in {store.url} yet.")
        return LoggedRows.of(log.steps_after(max(step - 1, 0)).values(), log.state)

    def hash_of(self, store: Store, step: int) -> str | None:
        """The hash of a step's rows, or None if it has none yet.

        If the step's record is lost, the next step's file has that hash.
        """
        if step > self.last:  # The state may have the hash of a step that was voided.
            return None
        if step in self.hashes:
            return self.hashes[step]
        later = min((known for known in self.hashes if known > step), default=step)
        while later > step and (previous := read_file(store, later, self.hashes[later]).previous):
            later -= 1
            self.hashes[later] = previous
        if step not in self.hashes:
            raise Damaged(f"The log of {store.url} no longer says which rows step {step} had.")
        return self.hashes[step]

    def problems(self, store: Store) -> Iterator[tuple[int | None, str]]:
        """Reads the file of every committed step, and says what is wrong with each.

        A problem comes with its step if that step's rows are lost.
        """
        for step in range(self.last, self.first - 1, -1):
            try:
                previous = read_file(store, step, self.hash_of(store, step) or "").previous
            except Damaged as error:
                yield step, str(error)
                continue
            if previous and self.hashes.setdefault(step - 1, previous) != previous:
                text = f"The rows of step {step} follow other rows than the log has for {step - 1}."
                yield None, text


def given_up_rows(records: Iterable[Record], through: int) -> tuple[Gap, ...]:
    """The steps up to one whose lost rows `recover` has given up."""
    steps: tuple[Gap, ...] = ()
    for record in records:
        match record.entry:
            case RowsLost(lost):
                steps = lost
            case Rewound(step=last):
                steps = between(steps, 0, last)
    return between(steps, 0, through)


def lost_rows_in_words(steps: Iterable[Gap]) -> str:
    spans = spans_in_words([(each.first, each.last) for each in steps])
    return f"The rows of {spans} were lost, and were given up. No replay can redo them."


def last_common_step(log: RunLog, other: RunState, most: int) -> int:
    """The last step up to `most` through which the log and an `other` state of its run had the
    same rows. They part where a rewind, or a lost end of the log, has called the feed anew."""
    if not other.fed:
        return most
    ours, theirs = LoggedRows.of(log.steps(), log.state), LoggedRows.of((), other)
    with suppress(Damaged):
        for step in range(min(most, ours.last, theirs.last), ours.first - 1, -1):
            if ours.hash_of(log.store, step) == theirs.hash_of(log.store, step):
                return step
    both = set(log.state.checkpoints).intersection(other.checkpoints)
    return max((each.step for each in both if each.step <= most), default=ours.first - 1)


class FedRows(Dataset):
    """A fed run's rows under one spec, numbered by their positions in the sample order.

    `read_log` is called once at most, and only if a step's hash wasn't given to `use`.
    """

    is_fed = True

    def __init__(self, store: Store, spec: Spec, read_log: Callable[[], LoggedRows]) -> None:
        self.store, self.fields = store, spec.fed
        self._spec, self._read_log = spec, read_log
        self._used: dict[int, str] = {}
        self._batches: dict[int, Batch] = {}

    def __len__(self) -> int:
        return self._spec.rows(self._spec.train.steps).hi

    def seal(self, memo: Memo | None = None) -> str:
        return self._spec.data

    def read(self, indices: Indices) -> Batch:
        """The rows must all be of one step."""
        rows_of = self._spec.rows
        step = bisect_right(range(2**48), int(indices[0]), lo=1, key=lambda at: rows_of(at).hi)
        return {name: x[indices - rows_of(step).lo] for name, x in self.batch(step).items()}

    def batch(self, step: int) -> Batch:
        if (batch := self._batches.get(step)) is None:
            batch = self._read(step)
            # A new dict, since another thread may be reading the old one.
            self._batches = dict([*self._batches.items(), (step, batch)][-_STEPS_IN_MEMORY:])
        return batch

    def hash_of(self, step: int) -> str | None:
        return self._used.get(step) or self._logged.hash_of(self.store, step)

    def use(self, step: int, hash: str) -> None:
        """Take the file with this hash for the rows of a step."""
        self._used[step] = hash

    def provide(self, step: int, make: Callable[[int], Batch] | None) -> str | None:
        """The hash of a step's durable rows: the log's, or else those that `make` returns now."""
        if (logged := self.hash_of(step)) or not make:
            return logged
        return self._write(step, self._encode(step, make(step)))

    @cached_property
    def _logged(self) -> LoggedRows:
        return self._read_log()

    def _encode(self, step: int, batch: Batch) -> bytes:
        previous = None
        if step > self._logged.first:
            with suppress(Damaged):  # A run that was recovered without its rows can still go on.
                previous = self.hash_of(step - 1)
        fields = {name: batch[name].tobytes() for name in sorted(batch)}
        return msgspec.msgpack.encode(RowsFile(step, previous or "", fields))

    def _write(self, step: int, data: bytes) -> str:
        store, hash = self.store, blake3(data).hexdigest()
        name = file_name(step, hash)
        if not store.create(name, [data]) and not store.holds(name, data):
            store.delete(name)
            store.create(name, [data])
        if store.settled(name) is None:
            raise Unavailable(f"The store has lost {store.path(name)}, which it had just taken.")
        self.use(step, hash)
        return hash

    def _read(self, step: int) -> Batch:
        if (hash := self.hash_of(step)) is None:
            raise Refused(
                f"Step {step} has no rows yet. A feed makes the rows of {self.store.url} as it "
                f"trains, and the last committed step is {self._logged.last}."
            )
        stored, count = read_file(self.store, step, hash), self._spec.rows(step).size
        try:
            return {
                name: np.frombuffer(stored.fields[name], x.dtype).reshape(count, *x.shape)
                for name, x in self.fields.items()
            }
        except (KeyError, ValueError):
            path = self.store.path(file_name(step, hash))
            raise Damaged(f"{path} doesn't hold {count} rows with the run's fields.") from None
