"""Which checkpoints to keep, and which files may be deleted. Pure functions of the log's state."""

from samebits.config import Checkpoints
from samebits.store.entries import Checkpoint, RunState


def save_due(step: int, policy: Checkpoints) -> bool:
    """Whether `step` must be saved, whatever the clock says. `keep_every` bounds a replay."""
    return any(step % every == 0 for every in (policy.every, policy.keep_every) if every)


def to_retire(state: RunState, policy: Checkpoints) -> tuple[Checkpoint, ...]:
    """The kept checkpoints that `policy` no longer needs.

    These stay: the last `keep` in log order, a fork's origin, and the earliest of each later
    period of `keep_every` steps. The first period needs none, as it replays from the start.
    """
    earliest: dict[int, Checkpoint] = {}
    if policy.keep_every:
        # Of two with one step the later wins, since the earlier was passed over at a resume.
        for checkpoint in sorted(state.checkpoints, key=lambda c: -c.step):
            earliest[checkpoint.step // policy.keep_every] = checkpoint
        earliest.pop(state.first_step // policy.keep_every, None)
    needed = {*state.checkpoints[-policy.keep :], *earliest.values(), state.origin}
    return tuple(c for c in state.checkpoints if c not in needed)


def is_garbage(state: RunState, step: int, generation: int) -> bool:
    """Whether the files that `generation` wrote for `step` are not committed and never can be.

    Once true, this stays true, so a writer with a stale `state` can do no harm.
    """
    if any((c.step, c.generation) == (step, generation) for c in state.checkpoints + state.voided):
        return False
    overtaken = any(c.generation == generation and c.step > step for c in state.checkpoints)
    return generation < state.generation or overtaken
