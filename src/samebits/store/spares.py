"""What a run can go on from once a checkpoint that its log keeps has turned out damaged."""

import shlex
from collections.abc import Iterable

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.entries import Checkpoint, RunState
from samebits.store.folders import has_all_files, is_marked_wrong, is_voided, unkept_checkpoints
from samebits.store.log import RunLog


class Spares(Struct, frozen=True):
    """Checkpoints that have their files, though the log has retired or voided them, or lacks them.

    The `proven` ones have the digest that the log has for their step, or led to one that the log
    took up. `later` is the path of the newest one past the log's last step, for which nothing
    vouches. `too_late` is the step of the first proven one that leaves the job no step to take.
    """

    proven: tuple[Checkpoint, ...] = ()
    later: str = ""
    too_late: int = 0


def find_spares(log: RunLog, before: int = 2**48) -> Spares:
    """Only one `before` a job's last step leaves it a step to take and to save."""
    state = log.state
    unkept = unkept_checkpoints(log.store, state)
    found = [c for c in unkept if not is_marked_wrong(log.store, c.folder)]
    if state.lost:  # Skipping entries set aside those that lacked a file, which may be back.
        found += (c for c in state.damaged if has_all_files(log.store, c))
    rewound = (c for c in state.voided if c in state.stored and c.step <= state.step)
    found += (c for c in rewound if has_all_files(log.store, c))
    found.sort(key=lambda checkpoint: checkpoint.step)
    within = [c for c in found if state.first_step < c.step <= state.step]
    logged = log.steps_after(within[0].step - 1) if within else {}

    def is_proven(spare: Checkpoint) -> bool:
        if spare.step in logged:
            return logged[spare.step].digest == spare.digest
        kept = (c for c in state.checkpoints if c.step > spare.step)
        led_there = any(c.generation == spare.generation for c in kept)
        return led_there and not state.lost and not is_voided(log.store, spare.folder)

    proven = list(filter(is_proven, within))
    later = [c for c in found if c.step > state.step and not is_voided(log.store, c.folder)]
    return Spares(
        tuple(c for c in proven if c.step < before),
        log.store.path(later[-1].folder) if later else "",
        next((c.step for c in proven if before <= c.step < state.step), 0),
    )


def has_lost_all(state: RunState) -> bool:
    """Whether skipping damaged entries has left the log no checkpoint. A spare then saves time."""
    return bool(state.damaged and state.step and not state.checkpoints)


def best_first(state: RunState, spares: Spares) -> list[Checkpoint]:
    """The checkpoints to resume from. A spare comes before the kept ones of earlier steps."""
    order = list(reversed(state.checkpoints))
    for spare in spares.proven:
        if spare not in state.checkpoints and spare.step <= state.step:
            place = next((i for i, c in enumerate(order) if c.step < spare.step), len(order))
            order.insert(place, spare)
    return order


def none_whole(problems: Iterable[str], state: RunState, spares: Spares) -> Damaged:
    if step := spares.too_late:
        return Damaged(
            f"No checkpoint that the log keeps is whole. {' '.join(problems)} The run can go on "
            f"from an earlier one, of step {step}: train with --until {step + 1} or later."
        )
    again = (
        "fork its parent again" if state.origin else "start over with `samebits rewind RUN --to 0`"
    )
    text = f"No whole checkpoint is left. {' '.join(problems)} Restore one from a copy, or {again}."
    if spares.later:
        text += (
            " The log ends before a checkpoint that is still there, so it may be from an older "
            "backup. Restore a newer log, or go on from that checkpoint in a new run: "
            f"`samebits fork {shlex.quote(spares.later)} CONFIG --run NEW`."
        )
    return Damaged(text)
