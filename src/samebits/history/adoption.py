"""Logs the state with which a recovered run goes on from the checkpoint that was chosen."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from samebits.errors import Damaged, Unavailable
from samebits.history.candidates import Brought, Candidate, Candidates
from samebits.store.checkpoints.chains import with_needed
from samebits.store.checkpoints.folders import (
    last_generation,
    saved_past_the_log,
)
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.retention import kept_for_good
from samebits.store.checkpoints.shards import batches
from samebits.store.log.entries import Amended, Entry, Pinned, Rewound, RunState
from samebits.store.log.histories import last_same_step
from samebits.store.log.parts import Checkpoint
from samebits.store.log.rules import fold
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import doubts
from samebits.store.restores.lost_amendments import has_had
from samebits.trust.faults import Fault

_MOST_RECORD_BYTES = 48 << 20  # of the rewound steps that one entry takes back


class Goal(NamedTuple):
    """The `chosen` one of the `candidates`, or None for the start. The user may have `named` it.

    `witness` is the run's newest state, if the log lacks its amendments.
    """

    candidates: Candidates
    chosen: Candidate | None
    named: bool
    witness: RunState | None

    @property
    def checkpoint(self) -> Checkpoint | None:
        return self.chosen.checkpoint if self.chosen else None

    @property
    def brought(self) -> Brought | None:
        return self.candidates.brought

    @property
    def step(self) -> int:
        return self.chosen.checkpoint.step if self.chosen else 0


def _amendments_for(log: RunLog, goal: Goal, history: RunState) -> tuple[Amended, ...]:
    """The run's newest amendments that give the steps up to the goal's the specs of `history`."""
    store, state, witness = log.store, log.state, goal.witness
    newer = [witness] if witness and (goal.brought or not goal.named) else []
    newer += [state] if has_had(store, state, history) else []
    for each in newer:
        if last_same_step(each.all_amendments, history.all_amendments) >= goal.step:
            return each.all_amendments
    return history.all_amendments


def keep_the_log(log: RunLog, goal: Goal) -> list[str]:
    """Goes on from a checkpoint of the log's own history, and passes over any later ones."""
    store, state, saved = log.store, log.state, goal.step
    amendments = _amendments_for(log, goal, state)
    broken = _broken(state, goal)
    is_same = goal.checkpoint == state.latest and amendments == state.all_amendments
    declines = goal.named and goal.candidates.newer_than(saved)
    needs_repair = broken or _taken_back(log, goal, state.step) or any(doubts(store, state))
    goes_back = any(each.step > saved and each not in broken for each in state.checkpoints)
    if brought := goal.brought:  # The run may have lost the rows of its later steps.
        goes_back = state.step > brought.state.step or saved < max(state.saved, brought.state.saved)
        lacking = set(goal.candidates.restored()).difference(state.checkpoints)
        is_same = is_same and not (goes_back or lacking)
    if is_same and not (declines or needs_repair):
        return []
    same = last_same_step(state.all_amendments, amendments)
    last = saved if goes_back else min(state.step, same)
    entry = Rewound(last, f"Recovered at step {saved}.", settles=True)
    changes = [f"Gave up the steps after {last}."] if last < state.step else []
    if later := [each.step for each, _ in saved_past_the_log(store, state)]:
        changes.append(f"Passed over what was saved after the log's end, up to step {max(later)}.")
    return changes + _adopt(log, entry, replace(fold(state, entry), amendments=amendments), goal)


def take_up(log: RunLog, goal: Goal, chosen: Candidate, lost: Sequence[Fault]) -> list[str]:
    """Goes on from a checkpoint that the log doesn't lead to, with the history that it is of."""
    store, state, checkpoint = log.store, log.state, chosen.checkpoint
    partings = chosen.last_common_step(log), checkpoint.step, *(each.kept for each in lost)
    common = max(state.first_step, min(partings))
    if common == checkpoint.step and log.digest_of(common) not in (None, checkpoint.digest):
        raise Damaged(
            f"The checkpoint {store.path(checkpoint.folder)} has another digest than the log has "
            f"for step {common}, so one of the two is wrong. Choose an earlier one with --step."
        )
    reason = f"Recovered from the checkpoint of step {checkpoint.step}."
    entry = Rewound(common, reason, settles=True)
    own = fold(state, entry)
    if chosen.described:
        new = fold(chosen.described, Rewound(checkpoint.step, settles=True))
        new = _with_checkpoints_of_both(own, _with_retention_of_both(own, new, chosen), goal)
        new = replace(new, start=own.start)
    elif common < checkpoint.step:
        new = fold(replace(state, voided=(), damaged=()), replace(entry, found=checkpoint))
        new = replace(new, voided=own.voided, damaged=own.damaged)
    else:
        new = own
    new = replace(new, amendments=_amendments_for(log, goal, chosen.described or state))
    records = tuple(chosen.rewound_steps(log, common))
    sizes = [len(msgspec.json.encode(each)) for each in records]
    *earlier, last = [records[part] for part in batches(sizes, _MOST_RECORD_BYTES)] or [()]
    unrecorded = records[0].step - 1 if records else checkpoint.step
    changes = _adopt(log, replace(entry, found=checkpoint, records=last or UNSET), new, goal)
    for part in earlier:  # These give up no step.
        more = Rewound(log.state.step, reason, settles=True, records=part, reopens_voids=False)
        append_alone(log, more)
    if common < unrecorded:
        changes.append(f"The log has no record of steps {common + 1} to {unrecorded}.")
    if records:
        changes.append(f"Took back the rewound steps up to {checkpoint.step}.")
    return changes or [reason]


def _with_retention_of_both(own: RunState, new: RunState, chosen: Candidate) -> RunState:
    """`new`, keeping for good all that either state does. The later one's settings hold."""
    earlier, later = (new, own) if chosen.last_kept else (own, new)
    if not (new.current and later.current and earlier.retention and later.retention):
        return new
    pinned = {*later.retention.pinned, *earlier.retention.pinned}
    if earlier.retention.keep_every != later.retention.keep_every:
        pinned.update(each.step for each in kept_for_good(earlier))
    retention = replace(later.retention, pinned=tuple(sorted(pinned)))
    current = replace(new.current, retention=retention, settings=later.current.settings)
    return replace(new, current=current)


def _with_checkpoints_of_both(own: RunState, new: RunState, goal: Goal) -> RunState:
    """`new`, with the log's checkpoints too. Its own may have been deleted since, or yet arrive."""
    whole = tuple(filter(goal.candidates.is_whole, new.checkpoints))
    awaited = sorted(kept_for_good(new).difference(whole), key=_in_order)
    return replace(
        new,
        checkpoints=own.checkpoints + whole,
        voided=own.voided + new.voided,
        damaged=(*own.damaged, *new.damaged, *awaited),
    )


def _broken(state: RunState, goal: Goal) -> set[Checkpoint]:
    return {each for each in state.checkpoints if not goal.candidates.is_whole(each)}


def _taken_back(log: RunLog, goal: Goal, through: int) -> list[Checkpoint]:
    """The mended checkpoints up to a step, and the voided ones that led to the goal."""
    chain = goal.chosen.manifest.chain if goal.chosen else ()
    voided = [each for each in chain if each in log.state.voided]
    last = min(through, goal.step)
    return goal.candidates.mended(last) + _undone(log, goal, last) + voided


def _undone(log: RunLog, goal: Goal, through: int) -> list[Checkpoint]:
    """The voided checkpoints up to a step that the goal's history had kept for good."""
    then = goal.chosen.described if goal.chosen and goal.chosen.last_kept else None
    lasting = kept_for_good(then).intersection(log.state.voided) if then else set()
    saved_again = {each.step for each in log.state.full_checkpoints}
    found = (c for c in lasting if c.step < goal.step and c.step not in saved_again)
    whole = {c for c in found if c.step <= through and goal.candidates.is_whole(c)}
    return sorted(whole.union(goal.candidates.left_voided(through)), key=_in_order)


def _adopt(log: RunLog, entry: Rewound, new: RunState, goal: Goal) -> list[str]:
    """Appends `entry` with the `new` state, in which the run resumes from the goal."""
    store, old, latest = log.store, log.state, goal.checkpoint
    broken, taken_back = _broken(new, goal), _taken_back(log, goal, entry.step)
    restored = goal.candidates.restored()
    kept = sorted({*new.checkpoints, *taken_back, *restored} - broken - {latest}, key=_in_order)
    kept += [latest] if latest else []
    voided = [c for c in dict.fromkeys(new.voided) if c not in kept]
    damaged = [c for c in (*new.damaged, *new.checkpoints) if c not in kept and c not in voided]
    mended = [each for each in kept if each in old.damaged]
    undone = [
        each
        for each in _undone(log, goal, goal.step)
        if each in kept and each not in new.checkpoints
    ]
    # A later generation has dropped any pin that one of them had.
    unpinned = (
        c.step for c in mended + undone if not c.is_increment and c.generation < old.generation
    )
    chosen = [latest.step] if latest and latest not in new.checkpoints else []
    back = sorted({c.step for c in restored if c not in old.checkpoints} - {goal.step})
    lasting = kept_for_good(goal.brought.state) if goal.brought else set()
    chosen += [each.step for each in restored if each in lasting and each.step in back]
    kept = list(dict.fromkeys(map(goal.candidates.name_of, reversed(kept))))[::-1]
    outdated = last_generation(store)
    new = replace(
        fold(new, Pinned((*unpinned, *chosen))),
        checkpoints=tuple(kept),
        voided=tuple(each for each in voided if each not in kept),
        damaged=tuple(dict.fromkeys(damaged)),
        generation=max(new.generation, old.generation, outdated),
        outdated=outdated,
    )
    parts: list[Checkpoint] = []
    for each in kept:  # The log may never have known the checkpoints that an increment is built on.
        with suppress(Damaged):
            parts += read_manifest(store, each).chain if each.is_increment else ()
    entry = replace(entry, outdated=outdated if goal.named else 0)
    append_alone(log, replace(entry, adopted=with_needed(new, parts)))
    changes = [*_amendments_in_words(old, new), *_checkpoints_in_words(broken, mended, undone)]
    if back := sorted(set(back).difference(each.step for each in mended + undone)):
        changes.append(f"Restored the checkpoints of steps {', '.join(map(str, back))} too.")
    return changes


def _amendments_in_words(old: RunState, new: RunState) -> Iterator[str]:
    ours, theirs = old.all_amendments, new.all_amendments
    yield from (f"Took up: {each.describe()}" for each in theirs if each not in ours)
    yield from (f"Dropped: {each.describe()}" for each in ours if each not in theirs)


def _checkpoints_in_words(
    broken: set[Checkpoint], mended: list[Checkpoint], undone: list[Checkpoint]
) -> Iterator[str]:
    for words, found in (
        ("Set aside the missing or damaged", broken),
        ("Took back the mended", mended),
        ("Took back an undone rewind's", undone),
    ):
        if steps := sorted({each.step for each in found}):
            yield f"{words} checkpoints of steps {', '.join(map(str, steps))}."


def _in_order(checkpoint: Checkpoint) -> tuple[int, int, bool]:
    return *checkpoint.place, not checkpoint.is_increment


def append_alone(log: RunLog, entry: Entry) -> None:
    if not log.append(entry):
        raise Unavailable(f"Something is writing to {log.store.url}. Stop it, and recover again.")
