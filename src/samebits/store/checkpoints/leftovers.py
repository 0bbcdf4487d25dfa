"""Finds the files that are named by their bytes, and that a failed generation wrote in vain.

A later generation may write the same bytes, and rely on the file that is there. So a file counts
only if it is older than the last checkpoint, and no generation has begun since it was listed.
"""

import os
from itertools import groupby

from samebits.errors import Damaged
from samebits.store import fed_rows
from samebits.store.backends.files import Store
from samebits.store.checkpoints.folders import checkpoint_in, list_folders
from samebits.store.checkpoints.manifests import MANIFEST
from samebits.store.checkpoints.shards import FROZEN_FOLDER
from samebits.store.log.entries import RunState
from samebits.store.log.run_log import RunLog


def find_leftovers(store: Store, state: RunState) -> list[str]:
    """The frozen shards and fed rows that nothing needs. Raises `Damaged` if it can't tell."""
    if state.latest is None:
        return []
    found = [*_frozen_shards(store, state), *(_rows(store, state) if state.fed else ())]
    if not (found and (saved := store.details(state.latest.folder).get(MANIFEST))):
        return []
    older = {
        f"{folder}/{name}"
        for folder in set(map(os.path.dirname, found))
        for name, each in store.details(folder).items()
        if each.changed_at < saved.changed_at
    }
    is_current = RunLog(store).state.generation == state.generation
    return sorted(older.intersection(found)) if is_current else []


def _frozen_shards(store: Store, state: RunState) -> set[str]:
    """Those that no folder's manifest names, whether or not the log keeps that folder."""
    unused = {f"{FROZEN_FOLDER}/{name}" for name in store.files(FROZEN_FOLDER)}
    there = {f.name for f in (list_folders(store) if unused else ()) if not f.is_increment}
    # One that is missing may yet be mended from a backup.
    logged = {c.folder for c in (*state.checkpoints, *state.damaged) if not c.is_increment}
    for folder in sorted(there | logged, reverse=True):
        if not unused:
            break
        try:
            unused -= {shard.name for shard in checkpoint_in(store, folder)[1].shards}
        except Damaged:
            if folder in logged or MANIFEST in store.files(folder):
                raise
    return unused


def _rows(store: Store, state: RunState) -> list[str]:
    """Those of saved steps for which the log has other rows.

    Any that could lead to a checkpoint of another history stay, for its forks and for an undo.
    """
    kept = {each.folder for each in (*state.checkpoints, *state.needed)}
    others = [each.step for each in list_folders(store) if each.name not in kept]
    floor = max([*others, *(each.step for each in (*state.voided, *state.damaged))], default=0)
    by_step = groupby(filter(fed_rows.step_of, fed_rows.list_files(store)), fed_rows.step_of)
    tries = ((step, list(names)) for step, names in by_step if floor < step <= state.saved)
    if not (redone := {step: names for step, names in tries if len(names) > 1}):
        return []
    logged = RunLog(store, state.entries).steps_after(min(redone) - 1, only=redone)
    used = {step: fed_rows.file_name(step, each.fed) for step, each in logged.items() if each.fed}
    return [name for step in used for name in redone[step] if name != used[step]]
