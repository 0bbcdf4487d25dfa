"""A replay on many hosts. Each stretch is an ordinary run in a scratch store of the auditor's.

So the hosts meet, save and recover as they do in training. The audited run is only read.
A scratch run borrows the state that it starts from, and saves its last only if that is asked for.
"""

import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, nullcontext
from dataclasses import dataclass, field
from functools import partial
from typing import get_args

import msgspec
from msgspec import Struct

from samebits import __version__, config
from samebits.audit.activity import Activity, condition_of
from samebits.audit.inputs import Mismatch
from samebits.audit.shared_starts import checkpoint_of
from samebits.cluster.events import Event, Notice, Saved, Started
from samebits.cluster.host.launch import Stopped, run_hosts
from samebits.errors import Damaged, Diverged, Refused, SamebitsError, Unavailable
from samebits.job import Job
from samebits.results.record import StepRecord, redo_difference
from samebits.store import Store, open_store
from samebits.store.backends.borrowing import BorrowingStore
from samebits.store.checkpoints.chains import chain_of
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import manifest_name
from samebits.store.checkpoints.shards import FROZEN_FOLDER
from samebits.store.log.entries import Generation, Members
from samebits.store.log.lease import read_lease
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.store.scratch import require_apart
from samebits.system import local_disk, machine
from samebits.training.local import Start

_REQUEST = "replay.json"
MOST_TRIES = 5  # of a stretch: on all cores, and then on each half in turn, with one spoiled
_LOOK_SECONDS = 1.0
_FOLLOWS = (
    "The checkpoint that the other hosts began from has been deleted. This host follows their "
    "steps, and joins them once they have saved their whole state."
)


class Request(Struct, frozen=True):
    """What a replay was asked for, and the run's head when its first host began."""

    head: str
    spec: str
    first: int | None
    last: int | None
    sample: int | None
    seed: str | None
    is_down: bool = False  # whether its job had died, and so deletes no checkpoint
    isa: str | None = None  # only if it replaces the kernels
    release: str = "unknown"  # until `agree_on_head`, and if the stored request lacks it


def agree_on_head(scratch: Store, ours: Request, runs: Iterable[str]) -> Request:
    """The first host's request, by whose head all read a growing run. `runs` stay untouched."""
    require_apart(scratch, runs)
    ours = msgspec.structs.replace(ours, release=__version__)
    try:
        first = msgspec.json.decode(
            scratch.claim(_REQUEST, msgspec.json.encode(ours)), type=Request
        )
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise Refused(f"{scratch.path(_REQUEST)} isn't a replay's. Use a new --scratch.") from None
    for name in ("spec", "first", "last", "sample", "seed", "isa", "release"):
        if (theirs := getattr(first, name)) != getattr(ours, name):
            raise Refused(
                f"{scratch.url} is in use for another replay, with {name}={theirs} and not "
                f"{getattr(ours, name)}. Give every host the same line, or use a new --scratch."
            )
    return first


def differs(step: int | None) -> Notice:
    return Notice(f"Step {step} differs. Computing it again, on half of the cores.")


def are_alike(one: StepRecord, other: StepRecord) -> bool:
    """Whether two of a replay's own tries of a step had the same results."""
    results = [(each.eval_loss, each.metrics, each.worst) for each in (one, other)]
    return not redo_difference(one, other) and results[0] == results[1]


@dataclass
class _Tries:
    """The last step that has matched the log, and the digests that didn't on the other cores."""

    done: int
    results: set[str] = field(default_factory=set)


@dataclass
class _Unconfirmed(Exception):
    """A step differs from the log, with a digest that no earlier try got."""

    digest: str


@dataclass
class _StepChecker:
    """Gives a scratch run's steps to `compare` in order, which raises `Mismatch` for a wrong one.

    A try goes on past a difference until sweeps have followed it, as they may void it.
    """

    store: Store
    tried: _Tries
    settings: config.Settings
    compare: Callable[[StepRecord], None]
    on_event: Callable[[Started | Notice], None] | None
    difference: _Unconfirmed | None = None  # that no sweep has followed yet
    told: list[Event] = field(default_factory=list)  # in this generation

    def hear(self, event: Event) -> None:
        if isinstance(event, StepRecord):
            if event.step == self.tried.done + 1:
                self._check(event)
            elif event.step > self.tried.done and not self.difference:
                self.catch_up()
        elif isinstance(event, Notice) or (isinstance(event, Saved) and self.difference):
            self.catch_up()  # A host that waits for others may be in a try that they have left.
        elif isinstance(event, Started):
            self.told.clear()
        if isinstance(event, Started | Notice) and event not in self.told:
            self.told.append(event)
            if self.on_event:
                self.on_event(event)
        elif isinstance(event, Notice) and (gone := _lost_state(RunLog(self.store))):
            raise gone  # This host still waits for others, who will go elsewhere.

    def catch_up(self) -> RunLog:
        """Checks the steps that other hosts have logged while this one was away."""
        log = RunLog(self.store)
        self.difference = None
        for record in log.steps_after(self.tried.done).values():
            self._check(record)
            if self.difference and log.state.checks.cleared >= record.step:
                raise self.difference
            if self.difference:
                break
        return log

    def _check(self, record: StepRecord) -> None:
        try:
            self.compare(record)
        except Mismatch:
            if record.digest in self.tried.results:
                raise
            self.difference = _Unconfirmed(record.digest)
            if not self.settings.cluster.spot_checks:
                raise self.difference from None
        else:
            self.tried.done = record.step
            self.difference = None


@dataclass
class Hosts:
    """This machine's agents. Without a `scratch` they are alone, and use a temporary folder.

    `on_done` gets the log of each scratch run that has matched, while its files still exist.
    Only for it is the last step saved.
    """

    ranks: list[int]
    settings: config.Settings
    scratch: Store | None
    address: str | None
    on_event: Callable[[Started | Notice], None] | None
    on_done: Callable[[RunLog], None] | None = None
    processors: set[str] = field(default_factory=set)

    def compute(
        self, job: Job, last: int, start: Start, on_step: Callable[[StepRecord], None]
    ) -> set[int]:
        """Reports each step once and in order, whichever hosts computed it.

        One of these hosts may have a core that is wrong, and in the same way each time. So a
        difference is held against the run only if two scratch runs with no core in common get it.
        It returns the steps that one of those halves of the cores found equal, and the other not.
        """
        first = start[1].step + 1 if start else 1
        # A fork and its parent have no step in common, so the steps name a stretch.
        name = f"steps-{first}-to-{last}" + "-saved" * bool(self.on_done)
        tried = _Tries(first - 1)
        matched: dict[int, StepRecord] = {}

        def report(record: StepRecord) -> None:
            on_step(record)
            matched[record.step] = record

        with ExitStack() as stack:
            scratch = self.scratch or open_store(stack.enter_context(local_disk.temporary_folder()))
            # A try that met a damaged checkpoint stays there, and another of that step needs room.
            origin = start and checkpoint_of(scratch, last, *start)
            began = RunLog(open_store(scratch.path(name))).state.origin
            if origin and began and began != origin:
                name += f"-from-{origin.manifest[:16]}"
            compute_in = partial(self._compute_in, job, start, origin)
            halves = machine.halves() or [machine.cores()] * 2
            results: list[set[str]] = [set(), set()]  # by half
            differed: list[tuple[int | None, int]] = []  # the half, or None for all, and the step
            for number in range(1, MOST_TRIES + 1):
                half = number % 2
                tried.results = results[1 - half]
                url = scratch.path(name + f"-try-{number}" * (number > 1))
                try:
                    with machine.confined_to(halves[half]) if number > 1 else nullcontext():
                        compute_in(url, last, report, tried)
                except _Unconfirmed as found:
                    differed.append((half if number > 1 else None, tried.done + 1))
                    if number > 1:
                        results[half].add(found.digest)
                    if self.on_event:
                        self.on_event(differs(tried.done + 1))
                    continue
                undecided = {step for cores, step in differed if cores is not None}
                if undecided or not differed:
                    return undecided
                with machine.confined_to(halves[1 - half]):
                    url = scratch.path(f"{name}-try-{number + 1}")
                    return self._differences(partial(compute_in, url), matched, differed[0][1])
        raise Diverged(
            f"The replay's own hosts don't agree with each other: {MOST_TRIES} tries differed from "
            "the log in different ways. That says nothing about the run. Use other machines."
        )

    def _differences(
        self, compute: Callable[..., None], matched: dict[int, StepRecord], last: int
    ) -> set[int]:
        """The first step up to `last` that comes out otherwise than it has, if one does."""
        again: list[StepRecord] = []
        self.on_done = None  # It has had the last step's state.
        compute(last, again.append, _Tries(min(matched) - 1))
        known = (record for record in again if record.step <= last)
        return set([x.step for x in known if not are_alike(x, matched[x.step])][:1])

    def _compute_in(
        self,
        job: Job,
        start: Start,
        origin: Checkpoint | None,
        url: str,
        last: int,
        on_step: Callable[[StepRecord], None],
        tried: _Tries,
    ) -> None:
        store = open_store(url)
        borrowed = [start[1].folder, *(part.folder for part in start[1].chain)] if start else []
        if start:
            borrowed.append(FROZEN_FOLDER)
            store = BorrowingStore(store.url, start[0], *borrowed)
        try:
            if start:
                RunLog(store).start(job.spec.encode(), origin=origin, chain=start[1].chain)
            self._train(store, job, tried, last, on_step)
            if self.on_done:
                self.on_done(RunLog(store))
        except Damaged as error:
            if start and origin and any(folder in str(error) for folder in borrowed):
                where = open_store(start[0]).path(origin.folder)
                raise Damaged(f"The checkpoint {where} is missing or damaged.") from None
            if start and origin:  # A digest that doesn't match names no file.
                CheckpointReader(open_store(start[0]), job.spec, origin).check()
            raise SamebitsError(f"The replay's own files are damaged. Delete {url}.") from error
        except Diverged as error:
            raise Diverged(
                "The replay's own hosts don't agree with each other, which says nothing about the "
                f"run. They found, in their scratch run {url}: {error}"
            ) from None

    def _train(
        self,
        store: Store,
        job: Job,
        tried: _Tries,
        last: int,
        on_step: Callable[[StepRecord], None],
    ) -> None:
        checker = _StepChecker(store, tried, self.settings, on_step, self.on_event)
        try:
            if self._has_work(checker, last):
                run_hosts(
                    job,
                    self.settings,
                    store,
                    self.ranks,
                    until=last,
                    address=self.address,
                    joining=self.scratch is not None,
                    repeats_notices=True,
                    digest_only=not self.on_done,
                    on_event=checker.hear,
                )
                checker.catch_up()
            if checker.difference:
                raise checker.difference
        except Stopped:
            raise Unavailable(
                f"The replay was stopped at step {tried.done}. Run it again."
            ) from None
        finally:
            for record in RunLog(store).history():
                if isinstance(record.entry, Generation | Members):
                    self.processors |= {host.machine for host in record.entry.hosts}
        if tried.done < last:
            raise Unavailable(f"{store.url} has no record of step {tried.done + 1}. Run it again.")

    def _has_work(self, checker: _StepChecker, last: int) -> bool:
        """Whether steps are left, once this host can load the state for them.

        Until then it only follows the log, since to join would cost the others their steps.
        """
        has_told = False
        while True:
            log = checker.catch_up()
            if (log.state.saved if self.on_done else log.state.step) >= last:
                return False
            if not (gone := _lost_state(log)):
                return True
            condition, _ = condition_of(log, read_lease(log.store), time.time())
            if not log.state.under_way or condition not in get_args(Activity):
                raise gone
            if self.on_event and not has_told:
                self.on_event(Notice(_FOLLOWS))
            has_told = True
            time.sleep(_LOOK_SECONDS)


def _lost_state(log: RunLog) -> Damaged | None:
    """The error if a scratch run has no full save of its own, and the borrowed one is deleted."""
    origin = log.state.origin
    if origin is None or any(each != origin for each in log.state.full_checkpoints):
        return None
    if all(log.store.size(manifest_name(part)) for part in (origin, *chain_of(log.state, origin))):
        return None
    return Damaged(f"{origin.folder} has been deleted.")
