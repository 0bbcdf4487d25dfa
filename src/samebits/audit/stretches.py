"""Which steps a replay computes, in which run, and from which checkpoints."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import pairwise
from math import inf
from typing import NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from samebits.audit.status import Run
from samebits.errors import Damaged, Refused
from samebits.results.record import StepRecord
from samebits.store.checkpoints.manifests import manifest_name
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.log.entries import Amended, Generation, Rewound, RunState, Steps
from samebits.store.log.parts import Checkpoint, Parent
from samebits.store.log.records import Record
from samebits.store.log.run_log import RunLog
from samebits.store.log.steps import committed, with_lost_rewinds
from samebits.store.log.survey import last_good_state


class NoParent(Refused):
    def __init__(self, problem: str) -> None:
        super().__init__(f"{problem} Give its place with --parent.")
        self.problem = problem


class Stretch(NamedTuple):
    """Consecutive steps of a replay, which lie in one run of a line of forks, and have one spec."""

    log: RunLog
    steps: dict[int, StepRecord]
    first: int
    last: int
    amendments: tuple[Amended, ...] = ()
    parents: Sequence[Run] = ()  # where its run's ancestors are, if they have moved
    then: RunState | None = None  # the state that `steps` are of, if the run may have left it
    generations: Mapping[int, Generation] = {}  # by step, the one that committed its record

    @property
    def floor(self) -> int:
        """The step after which its run, or its spec, begins."""
        amended = self.amendments[-1].after if self.amendments else None
        return max(amended or 0, self.log.state.first_step)

    def digest_of(self, step: int) -> str | None:
        """The digest in a step's record, or if that was lost, in its checkpoint."""
        if step in self.steps:
            return self.steps[step].digest
        state = self.then or self.log.state
        saved = [c.digest for c in (state.origin, *state.checkpoints) if c and c.step == step]
        return saved[-1] if saved else None

    def require_digest(self, step: int) -> str:
        if (digest := self.digest_of(step)) is None:
            raise Refused(f"The record of step {step} was lost. Replay up to a later step.")
        return digest

    def checkpoints(self) -> list[Checkpoint]:
        """The run's checkpoints that hold a state of this history, the voided ones first."""
        state, size = self.log.state, self.log.store.size
        # The user may have deleted a voided checkpoint, which is no damage.
        voided = [c for c in state.voided if c in state.stored]
        voided = [c for c in voided if size(manifest_name(c)) is not None]
        return [c for c in (*voided, *state.checkpoints) if c.digest == self.digest_of(c.step)]

    def starts(self, also: Iterable[Checkpoint] = ()) -> list[Checkpoint]:
        """The checkpoints from which this stretch's spec leads to its first step, best first.

        It considers `also` some that the run may no longer list.
        """
        ours = [c for c in also if c.digest == self.digest_of(c.step)]
        known = dict.fromkeys([*ours, *self.checkpoints()])
        usable = [c for c in known if self.floor <= c.step < self.first]
        return sorted(usable, key=lambda checkpoint: checkpoint.step)[::-1]

    def before(self) -> "Stretch":
        """The step at its `floor`, which has an earlier spec or lies in the parent."""
        step, state = self.floor, self.log.state
        if step == state.first_step:
            return next(stretches_of(self.log, [], step, step, self.parents))
        earlier = tuple(each for each in self.amendments if (each.after or 0) < step)
        return self._replace(first=step, last=step, amendments=earlier)

    def between_checkpoints(self) -> list["Stretch"]:
        """Cut by the log alone, at the head of `steps`, so that a sample can be drawn again."""
        state = self.then or self.log.state
        kept = kept_for_good(state) if state.live else state.checkpoints
        cuts = {c.step for c in kept if self.first <= c.step < self.last} & self.steps.keys()
        ends = pairwise([self.first - 1, *sorted(cuts), self.last])
        return [self._replace(first=before + 1, last=last) for before, last in ends]


def sample_of(stretches: Sequence[Stretch], count: int, seed: str) -> list[Stretch]:
    """The stretches whose `SEED:LAST_STEP` has the lowest hash, so anyone can check the choice.

    One whose last digest was lost goes on through the next.
    """
    drawn = sorted(stretches, key=lambda s: blake3(f"{seed}:{s.last}".encode()).digest())
    ends = {stretch.last for stretch in drawn[:count]}
    for stretch, following in pairwise(stretches):
        if stretch.last in ends and stretch.digest_of(stretch.last) is None:
            ends.add(following.last)
    return [stretch for stretch in stretches if stretch.last in ends]


def go_back(log: RunLog, records: list[Record], head: str, last: int | None) -> list[Record]:
    """Sets `log` to what it was at `head`, and returns its history up to there.

    Refused if a step up to `last`, by default the last that it had, is no longer that one.
    """
    hashes = [record.hash for record in records]
    if head not in hashes:
        raise Refused(
            f"The replay in this scratch store began at head {head}, which is not in the log of "
            f"{log.store.url}. It is of another run, or the log was changed. Use a new --scratch."
        )
    if head == log.head:
        return records
    count = hashes.index(head) + 1
    then = last_good_state(records[:count])
    last = last or then.step
    since = (each for each in with_lost_rewinds(records) if each.index > records[count - 1].index)
    if (kept := min(map(_last_kept, since), default=inf)) < min(last, then.step):
        change = f"{log.store.url} has gone back to step {kept}"
    elif _specs_of(log.state, last) != _specs_of(then, last):
        change = f"Step {last} of {log.store.url} has been amended"
    else:
        log.state, log.head = then, head
        return records[:count]
    raise Refused(f"{change} since the replay in this scratch store began. Use a new --scratch.")


def _specs_of(state: RunState, step: int) -> list[tuple[int | None, str]]:
    return [(each.after, each.spec) for each in state.amendments_before(step)]


def _last_kept(record: Record) -> float:
    """The last of the steps before an entry that it leaves in the run."""
    if isinstance(record.entry, Rewound):
        return record.entry.step
    return record.state.step if record.state else inf


def forget_passing_checkpoints(log: RunLog) -> None:
    """A run that is training soon deletes its latest checkpoints, so no plan can rest on them."""
    if log.state.live:
        lasting = kept_for_good(log.state)
        kept = tuple(checkpoint for checkpoint in log.state.checkpoints if checkpoint in lasting)
        log.state = replace(log.state, checkpoints=kept)


def stretches_of(
    log: RunLog, records: list[Record], first: int, last: int, parents: Sequence[Run]
) -> Iterator[Stretch]:
    start, origin = log.state.start, log.state.origin
    if start and start.parent and origin and first <= origin.step:
        parent, history = open_parent(start.parent, origin.digest, parents)
        yield from stretches_of(parent, history, first, min(last, origin.step), parents[1:])
    if last > log.state.first_step:
        steps = {record.step: record for record in committed(records)}
        state, first = last_good_state(records), max(first, log.state.first_step + 1)
        generations = _generations_of(steps, records)
        while first <= last:
            end = min(last, state.boundary(first - 1) or last)
            amendments = state.amendments_before(first)
            yield Stretch(log, steps, first, end, amendments, parents, state, generations)
            first = end + 1


def _generations_of(steps: dict[int, StepRecord], records: list[Record]) -> dict[int, Generation]:
    """By step. A restored step has none, nor has one whose generation's entry was lost."""
    found: dict[int, Generation] = {}
    current = None
    for entry in (record.entry for record in records):
        if isinstance(entry, Generation):
            current = entry
        elif isinstance(entry, Steps) and current and current.number == entry.generation:
            found |= {each.step: current for each in entry.records if steps.get(each.step) is each}
    return found


def require_parents(log: RunLog, parents: Sequence[Run]) -> None:
    """Each must be the parent of the one before, even if none of its steps is asked for."""
    for place in parents:
        start, origin = log.state.start, log.state.origin
        if not (start and start.parent and origin):
            raise Refused(f"{log.store.url} is no fork, so leave out --parent {place}.")
        log, _ = open_parent(start.parent, origin.digest, [place])


def open_parent(parent: Parent, digest: str, moved: Sequence[Run]) -> tuple[RunLog, list[Record]]:
    """A fork's parent, and its history as it was then, whatever was rewound since."""
    try:
        log = RunLog.open(moved[0] if moved else parent.url)
    except Refused:
        raise NoParent(
            f"Steps up to {parent.step} are in the parent run, and there is none in "
            f"{moved[0] if moved else parent.url}."
        ) from None
    history = _history_at(log, parent.head)
    if not history and log.state.start and log.state.start.spec == parent.spec:
        history = history_with(log, parent.step, digest)  # The log has lost the fork's head.
    if not history:
        raise Refused(f"{log.store.url} is not the parent run, or its log has been changed.")
    # A checkpoint that an older log took up has no record of its step.
    digests = {each.step: each.digest for each in last_good_state(history).checkpoints}
    digests |= {record.step: record.digest for record in committed(history)}
    if log.state.origin:
        digests[log.state.origin.step] = log.state.origin.digest
    # A fork of a folder that the log doesn't name has no digest to be compared with.
    if digests.get(parent.step, digest) != digest:
        raise Damaged(f"The fork doesn't start from step {parent.step} of {log.store.url}.")
    return log, history


def _history_at(log: RunLog, head: str) -> list[Record]:
    """The entries up to a head, or none if the log doesn't have it."""
    history: list[Record] = []
    for record in log.history():
        if record.previous == head:  # The head's own entry was damaged, and skipped.
            return history
        history.append(record)
        if record.hash == head:
            return history
    return []


def history_with(log: RunLog, step: int, digest: str) -> list[Record]:
    """The entries up to the first that has this state, or none."""
    history: list[Record] = []
    for record in log.history():
        history.append(record)
        steps = record.entry.records if isinstance(record.entry, Steps) else ()
        states = [(each.step, each.digest) for each in steps]
        if record.state:
            states += [(each.step, each.digest) for each in record.state.checkpoints]
        if (step, digest) in states:
            return history
    return []
