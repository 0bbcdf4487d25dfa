"""When to save, which checkpoints to keep, and which files may be deleted. No I/O."""

import math
from bisect import bisect_left

from msgspec import UNSET
from msgspec.structs import replace

from samebits.config import Checkpoints
from samebits.store.log.entries import RunState, settled
from samebits.store.log.parts import Checkpoint, Retention
from samebits.trust.unproven import unproven_steps

SHORTEST_INTERVAL = 1.0
PRICE_OF_WRITING = 0.1  # seconds of training for each second: it takes cores, links and money
NEGLIGIBLE_LOSS = 0.0025  # of the time, to redone steps
LONGEST_UPTIME = 86_400.0  # however long a run has been lucky, it expects a failure a day
STREAKS_KEPT = 8
MOST_FALLBACKS = 2
MOST_FOR_ABSENT = 2  # further ones, for machines that left before a sweep had followed them


def retention_of(state: RunState) -> Retention:
    """The run's retention, or that of a new run."""
    return state.retention or Retention(keep=3, keep_every=1000)


def retention_for(state: RunState, wishes: Checkpoints, until: int) -> Retention:
    """What the next generation records: the run's own retention, but for what its hosts' `wishes`
    set for good, and what amendments set for as long as they are in force.

    A new `keep_every` is for new checkpoints. What the old one kept is pinned, and so is `until`.
    """
    old = retention_of(state)
    keep, every = old.unamended or (old.keep, old.keep_every)
    own = wishes.keep or keep, every if wishes.keep_every is None else wishes.keep_every
    amended = {key: value for key, value in state.settings.items() if value is not None}
    keep = amended.get("checkpoint.keep", own[0])
    every = amended.get("checkpoint.keep_every", own[1])
    kept = {checkpoint.step for checkpoint in kept_for_good(state)}
    if state.retention and every == old.keep_every:
        kept &= _pinned(state)
    pinned = tuple(sorted({*kept, until}))
    return Retention(keep, every, pinned, UNSET if own == (keep, every) else own)


def _pinned(state: RunState) -> set[int]:
    """The steps whose checkpoints are pinned.

    A checkpoint that the last generation revived counts, as lost entries may have pinned it.
    """
    steps = set(retention_of(state).pinned)
    if (current := state.current) and current.revived and current.checkpoint:
        steps.add(current.checkpoint.step)
    return steps


def in_force(wishes: Checkpoints, retention: Retention) -> Checkpoints:
    """`wishes`, with nothing about retention left open."""
    return replace(wishes, keep=retention.keep, keep_every=retention.keep_every)


def save_due(step: int, policy: Checkpoints) -> bool:
    """Whether `step` must be saved, whatever the clock says. `keep_every` bounds a replay."""
    return any(step % every == 0 for every in (policy.every, policy.keep_every) if every)


def save_interval(write: float, stall: float, uptime: float) -> float:
    """Seconds between saves, in a run that trains for `uptime` seconds between failures.

    A save takes `write` seconds, and holds training up for `stall`. Young's interval balances that
    cost against the steps that a failure loses. A cheap save is still a paid one, so none is made
    to avoid a loss that is negligible already.
    """
    uptime = min(uptime, LONGEST_UPTIME)
    young = math.sqrt(2 * (stall + PRICE_OF_WRITING * write) * uptime)
    return max(SHORTEST_INTERVAL, young, 2 * NEGLIGIBLE_LOSS * uptime)


def streaks_after(state: RunState) -> tuple[int, ...]:
    """What the next generation records: the steps trained between the latest failures.

    The last streak is still going on. A failure is the end of a generation that had steps unsaved.
    """
    if (last := state.current) is None:
        return ()
    began = last.checkpoint.step if last.checkpoint else 0
    *closed, going = last.streaks or (0,)
    streaks = [*closed, going + max(0, state.position - began)]
    if state.position > state.saved:
        streaks.append(0)
    return tuple(streaks[-STREAKS_KEPT:])


def kept_for_good(state: RunState) -> set[Checkpoint]:
    """The checkpoints that no later save retires.

    They are a fork's origin, those at amendments, the pinned ones, and the earliest of each later
    period of `keep_every` steps. The first period needs none, as it replays from the start. If the
    log records no retention, any checkpoint may have been kept on purpose.
    """
    if (retention := state.retention) is None:
        return set(state.checkpoints)
    # Of two with one step the later wins, since the earlier was passed over at a resume.
    # A full one wins over an increment, which would keep its whole chain.
    by_step = {each.step: each for each in (*state.checkpoints, *state.full_checkpoints)}
    earliest: dict[int, Checkpoint] = {}
    if every := retention.keep_every:
        earliest = {step // every: by_step[step] for step in sorted(by_step, reverse=True)}
        earliest.pop(state.first_step // every, None)
    pinned = (by_step[step] for step in _pinned(state) if step in by_step)
    origin = (c for c in state.checkpoints if c == state.origin)
    return {*earliest.values(), *pinned, *origin, *state.boundaries}


def is_owed_a_full_save(state: RunState, checkpoint: Checkpoint | None) -> bool:
    """Whether it is an increment that would be kept for good, and its whole chain with it.

    A replay only borrows its origin, so that takes no room.
    """
    if checkpoint is None or not checkpoint.is_increment or checkpoint == state.origin:
        return False
    return checkpoint in kept_for_good(settled(state))


def fallbacks(state: RunState) -> set[Checkpoint]:
    """The last full checkpoint before the last cleared step, to recheck that from, and the next.

    Without the second, every checkpoint might be retired before a sweep had followed it. Until the
    first sweep, a run can go back to its start.

    A machine that has been away answers for earlier steps. The earliest such marks keep their own
    checkpoints, which serve the later ones too.
    """
    checks = state.checks
    by_step = sorted(state.full_checkpoints, key=lambda checkpoint: checkpoint.step)
    steps = [checkpoint.step for checkpoint in by_step]

    def for_absent(marks: dict[str, int], before: int) -> set[Checkpoint]:
        places = {bisect_left(steps, mark) for mark in marks.values()}
        earliest = sorted(each for each in places if 0 < each < before)[:MOST_FOR_ABSENT]
        return {by_step[each - 1] for each in earliest}

    if checks.cleared <= state.first_step:
        return for_absent(checks.earlier, len(steps))
    place = bisect_left(steps, checks.cleared)
    return {*by_step[max(place - 1, 0) : place + 1], *for_absent(checks.marks(), place)}


def to_retire(state: RunState, finished: bool = False) -> tuple[Checkpoint, ...]:
    """The checkpoints that are not kept for good, to go back to, or as one of the last `keep`.

    Increments and interim saves don't count among those. They stay until the next full save.
    The base of a broken chain may be damaged, so an older checkpoint stays beside it.
    """
    lasting, full = kept_for_good(state), state.full_checkpoints
    first_unproven = min(unproven_steps(state), default=0)
    if first_unproven or not finished:
        lasting |= fallbacks(state)
    lasting.update([each for each in full if each.step < first_unproven][-1:])  # for the recheck
    counted, keep = [each for each in full if not each.interim], retention_of(state).keep
    trusted = [each for each in counted if each.place not in (state.broken_bases or ())]
    lasting.update(counted[-keep:], trusted[-keep:])
    older = state.checkpoints[: state.checkpoints.index(full[-1])] if full else ()
    return tuple(each for each in older if each not in lasting)


def is_garbage(state: RunState, step: int, generation: int, is_increment: bool = False) -> bool:
    """Whether the files that `generation` wrote for `step` are not committed and never can be.

    Once true, this stays true, so a writer with a stale `state` can do no harm.
    """
    rechecked = (state.rechecked,) if state.rechecked else ()
    name = (step, generation), is_increment
    if any((c.place, c.is_increment) == name for c in state.with_files + rechecked):
        return False
    is_set_aside = any((step, generation) in fault.set_aside for fault in state.checks.faults)
    if is_set_aside and any((c.place, c.is_increment) == name for c in state.voided):
        return False
    # Increments are committed while a full save is under way, but never after their full twin.
    saved = (state.checkpoints if is_increment else state.full_checkpoints) + rechecked
    first = step if is_increment else step + 1
    overtaken = any(c.generation == generation and c.step >= first for c in saved)
    return generation < state.generation or overtaken or state.checks.discarded(step, generation)
