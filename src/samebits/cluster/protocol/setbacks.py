"""Counts the generations that were lost in a row, so that a job saves early, and at last ends.

The counts are in each generation's entry, since the losses may take the leader too.
"""

from collections.abc import Sequence

from samebits.cluster.protocol import messages as m
from samebits.errors import Unavailable
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint, Setbacks

BEFORE_EARLY_SAVES = 3
FEWEST_LOST = 10  # before a job ends, however long each lasted


def setbacks_after(
    state: RunState, checkpoint: Checkpoint | None, pongs: Sequence[m.Pong], was_lost: bool
) -> Setbacks:
    """For the generation that is to begin at `checkpoint`.

    The last one `was_lost` unless its ranks failed, which the failure policy counts.
    """
    last = state.current
    if last is None or checkpoint != last.checkpoint:
        return Setbacks()
    before = last.setbacks or Setbacks()
    has_trained = state.position > (checkpoint.step if checkpoint else 0)
    unsaved = before.unsaved + has_trained
    # A recheck's progress is an entry, and no step.
    has_got_on = not has_trained and state.entries > max(state.elections, default=0) + 1
    is_new_attempt = not state.live or not any(pong.veteran for pong in pongs)
    if has_got_on or is_new_attempt:
        return Setbacks(unsaved)
    if not was_lost or (has_trained and not needs_early_saves(before)):
        return Setbacks(unsaved, before.lost, before.seconds)
    seconds = max((p.ran.seconds for p in pongs if p.ran.generation == last.number), default=0.0)
    return Setbacks(unsaved, before.lost + 1, round(before.seconds + seconds, 3))


def needs_early_saves(setbacks: Setbacks) -> bool:
    return max(setbacks.unsaved, setbacks.lost) >= BEFORE_EARLY_SAVES


def failure_after(setbacks: Setbacks, watchdog: float, cause: str) -> m.Failure | None:
    """Why the job ends, if another generation would most likely be lost too."""
    if setbacks.lost < FEWEST_LOST or setbacks.seconds <= watchdog:
        return None
    return m.Failure(
        f"Hosts or links were lost in {setbacks.lost} generations, which ran for"
        f" {setbacks.seconds:.0f} s in all and saved no step. The last time, {cause}. Nothing saved"
        " is lost: run the same command on steadier hosts, or raise cluster.watchdog to try for"
        " longer.",
        Unavailable.exit_code,
    )
