"""TensorBoard scalars from committed steps.

TensorBoard follows only a folder's last file. So all writers, on any host, take turns to add to
that one file, and each adds only the steps that it doesn't show yet.
"""

import fcntl
import math
import re
import struct
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any, Self

from samebits.errors import Refused, SamebitsError
from samebits.results.record import StepRecord
from samebits.store.log.run_log import RunLog
from samebits.userfiles import disk_path

_RETRY_SECONDS = 1.0
_CLOSE_SECONDS = 3.0
_MOST_PENDING = 100_000
_NAME = re.compile(r"events\.out\.tfevents\.(\d{10})\..*\.\d{19}")
_TELLING = ("train/loss", "train/grad_norm", "train/lr")  # the same whenever a step is redone
_HEADER = struct.Struct("<QI")  # an event's size, and the checksum of that
_CHECKSUM = struct.Struct("<I")

Scalars = dict[str, float]


@dataclass(eq=False, frozen=True)
class Call:
    """The call of `train` or `join` whose step a callback is being given, and its run's address."""

    run: str = ""


CALL: ContextVar[Call | None] = ContextVar("call", default=None)


@dataclass(frozen=True)
class _Fill:
    """Steps that were read from the log of a `run`, whose job may have written later ones."""

    run: str
    records: Sequence[StepRecord]


class TensorBoard:
    """A callback for `on_step`. Close it, or use it in a `with` block.

    When a step comes again, after a recovery, a resume or a rewind, TensorBoard is told to drop
    what it had from that step on. So its curves show one history. Hosts may share the folder.
    If it can't be written, `warn` is told, and training goes on.
    """

    def __init__(
        self, folder: str | PathLike[str], *, warn: Callable[[str], object] = warnings.warn
    ) -> None:
        self._folder, self._warn = disk_path(folder).absolute(), warn
        self._files = _EventFiles(self._folder)
        # Steps, voids by their last step, and None before a step that can't be late.
        self._pending: deque[StepRecord | _Fill | int | None] = deque(maxlen=_MOST_PENDING)
        self._call: Call | None = None
        self._tried = -math.inf
        self._failing = False
        self._try_to_write()

    def __call__(self, record: StepRecord) -> None:
        # Only a job's host can be late. Any other caller has each step's last word.
        if (call := CALL.get()) is None or call is not self._call:
            self._call = call
            self._pending.append(None)
        self._pending.append(record)
        if not self._failing or time.monotonic() >= self._tried + _RETRY_SECONDS:
            self._try_to_write()

    def void(self, step: int) -> None:
        """Drop the steps after `step` now. It matters if the job stops before they come again."""
        self._pending.append(step)
        self._try_to_write()

    def fill(self, run: str, records: Sequence[StepRecord] = ()) -> None:
        """Add steps from a run's log, and drop those that it has given up. All others stay."""
        self._pending.append(_Fill(run, records))
        self._try_to_write()

    def close(self) -> None:
        deadline = time.monotonic() + _CLOSE_SECONDS
        self._try_to_write()
        while self._pending and not self._failing and time.monotonic() < deadline:
            time.sleep(0.02)
            self._try_to_write()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _try_to_write(self) -> None:
        self._tried = time.monotonic()
        try:
            self._write()
            self._failing = False
        except OSError as error:
            if not self._failing:
                self._warn(f"Can't write scalars to {self._folder}: {error.strerror}.")
            self._failing = True

    def _write(self) -> None:
        """Write what is pending, unless it is another writer's turn."""
        self._folder.mkdir(parents=True, exist_ok=True)
        with (self._folder / ".lock").open("ab") as lock:
            with suppress(OSError):  # Some file systems have no locks.
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    return
            while self._pending:
                if (first := self._pending[0]) is None:
                    self._files.is_current = True
                elif isinstance(first, int):
                    self._files.add(first + 1, {})
                elif isinstance(first, _Fill):
                    self._drop_given_up(first.run, math.inf)
                    self._files.merge(first.records)
                else:
                    if self._call and self._call.run and not self._files.goes_on_to(first.step):
                        self._drop_given_up(self._call.run, first.step)
                    self._files.add(first.step, first.scalars(), first.time or None)
                self._pending.popleft()
            self._files.put_back()

    def _drop_given_up(self, run: str, before: float) -> None:
        """Drops the steps that were rewound or voided while no writer was there to hear of it."""
        if not (shown := self._files.steps_before(before)):
            return
        try:
            log, count = RunLog.open(run), 1
            while True:
                latest = shown[-count:]
                logged = log.steps_after(latest[0] - 1)
                stale = [n for n in latest if n in logged and not self._files.shows(logged[n])]
                stale += [n for n in latest if n > log.state.step]
                if stale[:1] != latest[:1] or count >= len(shown):
                    break
                count *= 8
        except SamebitsError as error:
            raise OSError(0, f"its steps can't be compared with the run's. {error}") from None
        if stale:
            self._files.drop_from(stale[0], before)


class _EventFiles:
    """A folder's event files, and the history that TensorBoard shows for them."""

    def __init__(self, folder: Path) -> None:
        try:
            from google.protobuf.message import DecodeError  # type: ignore[import-untyped]
            from tensorboardX.proto import event_pb2
            from tensorboardX.record_writer import masked_crc32c
        except ImportError:
            raise Refused(
                "TensorBoard scalars need tensorboardX. Run: pip install 'samebits[tensorboard]'"
            ) from None
        self._folder, self._crc, self._torn = folder, masked_crc32c, DecodeError
        self._event, self._summary = event_pb2.Event, type(event_pb2.Event().summary)
        self._start = {"status": event_pb2.SessionLog.START}
        self._shown: dict[int, bytes] = {}  # summaries, in the order of their steps
        self._last, self._read = "", 0  # the last file, and how many of its bytes are whole events
        self._dropped: set[int] = set()  # hashes of the steps that were shown, and are no longer
        self._own: tuple[int, bytes] | None = None  # this writer's last step, and its summary
        self.is_current = False  # The next step is, as a new call of `train` has read the log anew.
        self._lifted: dict[int, bytes] = {}  # later steps, taken away while a gap is filled

    def add(self, step: int, scalars: Scalars, when: float | None = None) -> None:
        """With no `scalars`, this only drops what is shown from `step` on."""
        whole, summary = self._catch_up(), self._encode(scalars).SerializeToString()
        # A step that is redone takes another time, so an equal one is another host's copy.
        if self._shown.get(step) != summary and not self._is_late(step, summary):
            if scalars and self._own and step > self._own[0] and step not in self._shown:
                if step < self._last_step():  # A host that joined has written before this one.
                    self._lifted |= {at: each for at, each in self._shown.items() if at > step}
            else:
                self._lifted = {}
            self._add(step, scalars, whole, when)
        self._own = (step, summary) if scalars else None
        self.is_current = False

    def merge(self, records: Iterable[StepRecord]) -> None:
        """Shows these steps among the others. One that only took another time stays as it is."""
        self._catch_up()
        new = {each.step: each for each in records if not self._has_results_of(each)}
        first = min(new, default=math.inf)
        kept = {step: each for step, each in self._shown.items() if step > first}
        for step in sorted({*new, *kept}):
            if record := new.get(step):
                self._add(step, record.scalars(), self._catch_up(), record.time or None)
            else:
                self._add(step, self._decode(kept[step]), self._catch_up())

    def _has_results_of(self, record: StepRecord) -> bool:
        def results(summary: bytes) -> Scalars:
            return {
                tag: x for tag, x in self._decode(summary).items() if not tag.startswith("speed/")
            }

        ours = self._encode(record.scalars()).SerializeToString()
        return results(self._shown.get(record.step, b"")) == results(ours)

    def goes_on_to(self, step: int) -> bool:
        """Whether this writer's present call has added the step before."""
        return not self.is_current and self._own is not None and self._own[0] == step - 1

    def steps_before(self, step: float) -> list[int]:
        self._catch_up()
        return [each for each in self._shown if each < step]

    def shows(self, record: StepRecord) -> bool:
        """Whether the step's training figures are shown as `record` has them."""
        values = self._summary.FromString(self._shown[record.step]).value
        theirs = {value.tag: value.SerializeToString() for value in values}
        ours = self._encode({tag: x for tag, x in record.scalars().items() if tag in _TELLING})
        return all(theirs.get(value.tag) == value.SerializeToString() for value in ours.value)

    def drop_from(self, step: int, before: float) -> None:
        self._lifted |= {at: each for at, each in self._shown.items() if at >= before}
        self._add(step, {}, self._catch_up())
        self.put_back()
        self._own = None

    def put_back(self) -> None:
        """Shows again the steps after a gap that has been filled."""
        for step in sorted(self._lifted):
            whole = self._catch_up()
            if step > self._last_step():
                self._add(step, self._decode(self._lifted[step]), whole)
        self._lifted = {}

    def _is_late(self, step: int, summary: bytes) -> bool:
        """Whether it is of a history that the job has left, as from a host that was paused.

        A writer whose own steps haven't gone back has no reason to replace another's.
        """
        if self.is_current:
            return False
        if self._own is None or (summary and step != self._own[0] + 1):
            return hash((step, summary)) in self._dropped
        in_line = not self._shown or self._shown.get(self._own[0]) == self._own[1]
        # While a job redoes its steps, `fill` may bring back their first tries.
        is_taken = step in self._shown and hash((step, self._shown[step])) not in self._dropped
        return not in_line or (bool(summary) and is_taken)

    def _add(self, step: int, scalars: Scalars, whole: bool, when: float | None = None) -> None:
        summary = self._encode(scalars)
        events = [*self._restart(step, scalars)] if step <= self._last_step() else []
        if scalars:
            events.append(self._event(wall_time=when or time.time(), step=step, summary=summary))
        if whole:
            with suppress(PermissionError):  # It is another user's file.
                self._append(self._last, events)
                return
        # Files are read in the order of their names, whatever this host's clock says.
        seconds = max(int(time.time()), int(self._last.split(".")[3]) + 1 if self._last else 0)
        # TensorBoard takes a folder's first start marker for no restart.
        head = [
            self._event(wall_time=time.time(), file_version="brain.Event:2"),
            self._event(wall_time=time.time(), step=step, session_log=self._start),
        ]
        self._append(f"events.out.tfevents.{seconds}.samebits.{time.time_ns()}", head + events)

    def _restart(self, step: int, scalars: Scalars) -> Iterator[Any]:
        """Events that drop all from `step` on.

        One of TensorBoard's two readers obeys a start marker. The other cuts a curve only where
        that curve goes back. So the restart reaches back to a point of each curve that `scalars`
        lacks, and a curve that has none is cut by a NaN.
        """
        lacking: set[str] = set()
        first, now = step, time.time()
        for earlier, summary in reversed(self._shown.items()):
            tags = {value.tag for value in self._summary.FromString(summary).value}
            if earlier >= step:
                lacking |= tags - scalars.keys()
            elif not lacking:
                break
            elif lacking & tags:
                first, lacking = earlier, lacking - tags
        if lacking:
            cuts = self._encode(dict.fromkeys(sorted(lacking), math.nan))
            yield self._event(wall_time=now, step=step, summary=cuts)
        yield self._event(wall_time=now, step=first, session_log=self._start)
        for earlier in range(first, step):
            if again := self._shown.get(earlier):
                yield self._event(
                    wall_time=now, step=earlier, summary=self._summary.FromString(again)
                )

    def _catch_up(self) -> bool:
        """Read what is new. Returns whether there is a last file, that ends with a whole event."""
        names = sorted(path.name for path in self._folder.iterdir() if _NAME.fullmatch(path.name))
        if self._last not in names:  # The user may clear the folder at any time.
            self._shown, self._last, self._read = {}, "", 0
            self._dropped.clear()
        whole = False
        for name in names:
            if name > self._last:
                self._last, self._read = name, 0
            if name == self._last:
                whole = self._read_last()
        return whole

    def _read_last(self) -> bool:
        with (self._folder / self._last).open("rb") as file:
            file.seek(self._read)
            while len(header := file.read(_HEADER.size)) == _HEADER.size:
                size, checksum = _HEADER.unpack(header)
                if checksum != self._crc(header[:8]):
                    return False
                data = file.read(size + _CHECKSUM.size)
                if len(data) < size + _CHECKSUM.size:
                    return False
                try:  # Its checksum, in Python, would take seconds for a long run.
                    self._show(self._event.FromString(data[:size]))
                except self._torn:
                    return False
                self._read = file.tell()
        return not header and self._read > 0

    def _show(self, event: Any) -> None:
        if event.HasField("session_log") or event.HasField("summary"):
            while self._last_step() >= max(event.step, 0):
                self._dropped.add(hash(self._shown.popitem()))
        if event.HasField("summary"):
            self._shown[event.step] = event.summary.SerializeToString()

    def _last_step(self) -> int:
        return next(reversed(self._shown), -1)

    def _encode(self, scalars: Scalars) -> Any:
        return self._summary(value=[{"tag": tag, "simple_value": x} for tag, x in scalars.items()])

    def _decode(self, summary: bytes) -> Scalars:
        return {each.tag: each.simple_value for each in self._summary.FromString(summary).value}

    def _append(self, name: str, events: list[Any]) -> None:
        with (self._folder / name).open("ab") as file:
            for data in (event.SerializeToString() for event in events):
                header = _HEADER.pack(len(data), self._crc(struct.pack("<Q", len(data))))
                file.write(header + data + _CHECKSUM.pack(self._crc(data)))
