"""What a run can go on from once a checkpoint that its log keeps has turned out damaged."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec import Struct

from samebits.errors import Damaged
from samebits.store.checkpoints.folders import checkpoint_in, saved_past_the_log, unkept_folders
from samebits.store.checkpoints.frozen import damaged_frozen_shards
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log.entries import Retired, RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.store.restores.marks import is_voided


class Spares(Struct, frozen=True):
    """Checkpoints that the log doesn't keep, but that have their files and their step's digest.

    `too_late` is the step of the first that leaves the job no step to take. It is not `proven`.
    If some were saved `past_the_log`, only `recover` can take them up.
    A run that `lacks_its_start` has frozen shards that its starting weights didn't rebuild.
    """

    proven: tuple[Checkpoint, ...] = ()
    too_late: int = 0
    past_the_log: bool = False
    lacks_its_start: bool = False


def find_spares(log: RunLog, before: int = 2**48) -> Spares:
    """The spare checkpoints, which the log doesn't keep, but which a job could resume from.

    Only one `before` a job's last step leaves it a step to take and to save.
    """
    store, state = log.store, log.state
    found = list(state.damaged) if state.lost else []  # Skipping entries set them aside unread.
    for folder in unkept_folders(store, state):
        with suppress(Damaged):
            found.append(checkpoint_in(store, folder.name)[0])
    found = [c for c in found if not c.is_increment]  # The log wouldn't keep what it is built on.
    found = sorted(
        (c for c in found if state.first_step < c.step <= state.step), key=lambda c: c.step
    )
    logged = log.steps_after(found[0].step - 1) if found else {}
    same = (c for c in found if c.step in logged and logged[c.step].digest == c.digest)
    files = FileCheck(store, Depth.HEADERS)
    proven = [c for c in same if not is_voided(store, state, c) and files.is_whole(c)]
    return Spares(
        tuple(c for c in proven if c.step < before),
        next((c.step for c in proven if before <= c.step < state.step), 0),
        bool(saved_past_the_log(store, state)),
        has_one_chain(state) and _has_damaged_frozen_shards(log),
    )


def _has_damaged_frozen_shards(log: RunLog) -> bool:
    bases = (*log.state.full_checkpoints, *log.state.needed)
    manifests = []
    for base in (each for each in bases if not each.is_increment):
        with suppress(Damaged):
            manifests.append(read_manifest(log.store, base))
    return bool(damaged_frozen_shards(log.store, manifests))


def set_aside_for_rechecks(log: RunLog) -> tuple[Checkpoint, ...]:
    """The run's own full checkpoints that were set aside as damaged. A user may have mended one."""
    found = [c for c in log.state.damaged if not c.is_increment and c.step <= log.state.step]
    logged = log.steps_after(min(c.step for c in found) - 1) if found else {}
    return tuple(c for c in found if c.step in logged and logged[c.step].digest == c.digest)


def has_lost_all(state: RunState) -> bool:
    """Whether damage has left the log no checkpoint. A spare then saves time."""
    return bool(state.damaged and state.step and not state.checkpoints)


def best_first(state: RunState, spares: Spares) -> list[Checkpoint]:
    """The checkpoints to resume from. A spare comes before the kept ones of earlier steps."""
    order = list(reversed(state.checkpoints))
    for spare in spares.proven:
        if spare not in state.checkpoints and spare.step <= state.step:
            place = next((i for i, c in enumerate(order) if c.step < spare.step), len(order))
            order.insert(place, spare)
    return order


def has_one_chain(state: RunState) -> bool:
    return len({each.base or each.place for each in state.checkpoints}) == 1


def starting_over(
    damaged: Mapping[Checkpoint, str], state: RunState, spares: Spares
) -> Retired | None:
    """The entry after which a run whose kept checkpoints are all `damaged` redoes its steps.

    That is for a run that has only one chain, which one file can break. To lose several takes a
    failing store or machine, and the user then chooses between a backup and the run's start.
    """
    if not has_one_chain(state) or state.origin or spares.lacks_its_start:
        return None
    if spares.too_late or spares.past_the_log:  # Those save more time.
        return None
    return Retired(state.checkpoints, " ".join(dict.fromkeys(damaged.values())))


def none_whole(problems: Iterable[str], state: RunState, spares: Spares) -> Damaged:
    if step := spares.too_late:
        return Damaged(
            f"No checkpoint that the log keeps is whole. {' '.join(problems)} The run can go on "
            f"from an earlier one, of step {step}: train with --until {step + 1} or later."
        )
    again = (
        "fork its parent again" if state.origin else "start over with `samebits rewind RUN --to 0`"
    )
    return Damaged(
        f"No whole checkpoint is left among those that the log keeps. {' '.join(problems)} A host "
        "may misread, so first run `samebits verify RUN` on another machine, and go on there if "
        f"that passes. If not, the files are damaged. Restore one from a copy, or {again}. "
        "After a restore, `samebits recover RUN` finds any other."
    )
