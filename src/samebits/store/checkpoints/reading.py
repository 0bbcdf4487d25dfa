"""Reading the checkpoints of a run that is training, and so deleting its older ones.

A reader writes nothing, so it can't hold a checkpoint in place. It finds out afterwards: the log
retires a checkpoint before any file is deleted, so it tells a deletion from damage.
"""

import os
import warnings
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeVar

from samebits.compat.old_endings import with_dropped_endings
from samebits.errors import Damaged, Refused, SamebitsError, Unavailable
from samebits.store.backends.files import Store, open_store
from samebits.store.checkpoints.folders import checkpoint_in
from samebits.store.checkpoints.manifests import MANIFEST, manifest_name
from samebits.store.evidence.ancestors import unproven_origins
from samebits.store.evidence.findings import doubt_from_a_finding
from samebits.store.log.entries import RunState
from samebits.store.log.parts import FOLDER_NAME, Checkpoint
from samebits.store.log.run_log import RunLog
from samebits.store.log.settling import open_settled, settled_log
from samebits.store.restores.agreement import pending_rewind, require_not_voided
from samebits.trust.unproven import why_unproven

Result = TypeVar("Result")

ATTEMPTS = 20


def open_named(name: str | os.PathLike[str], step: int | None) -> tuple[RunLog, Checkpoint | None]:
    """The run that `name` is or is in, and the checkpoint if `name` is the folder of one.

    That is for those that no step selects, so that nobody reads them by accident: voided and
    unproven ones, and those that the log doesn't name, as after a restore.
    """
    run, inside, folder = os.fspath(name).rstrip("/").rpartition("checkpoints/")
    if not (inside and FOLDER_NAME.fullmatch(folder)):
        return open_settled(open_store(name)), None
    log = open_settled(open_store(run or "."))
    found = [each for each in log.state.voided if each.folder == inside + folder]
    kept = next((each for each in log.state.checkpoints if each.folder == inside + folder), None)
    doubt = verdict_on(log.store, log.state, kept.step).doubt if kept else None
    if (kept and not doubt) or step is not None:
        raise Refused(
            f"Name the run, {log.store.url}, and a step. Only a voided or unproven checkpoint, or "
            "one that the log doesn't keep, is named by its folder, and then with no step."
        )
    if kept:
        warnings.warn(f"This checkpoint of step {kept.step} is unproven: {doubt}", stacklevel=3)
        return log, kept
    if not found:
        return log, _unnamed(log.store, inside + folder)
    if log.store.size(manifest_name(found[0])) is None:
        raise Refused(f"The voided checkpoint {name} has been deleted.")
    warnings.warn(
        f"This checkpoint of step {found[0].step} was voided. It is not the run's state at that "
        "step, and may hold a wrong result.",
        stacklevel=3,
    )
    return log, found[0]


def _unnamed(store: Store, folder: str) -> Checkpoint:
    if store.size(f"{folder}/{MANIFEST}") is None:
        raise Refused(f"There is no checkpoint in {store.path(folder)}.")
    checkpoint, _ = checkpoint_in(store, folder)
    warnings.warn(
        f"The log doesn't keep this checkpoint of step {checkpoint.step}, and so can't vouch for "
        "it. If the run was amended in entries that are lost, those changes are not known.",
        stacklevel=4,
    )
    return checkpoint


def when_kept(log: RunLog, voided: Checkpoint) -> tuple[str, RunState]:
    """A head and a state of the log from when it kept a checkpoint that is now `voided`."""
    for record in log.history():
        if record.state and voided in record.state.checkpoints:
            return record.hash, record.state
    return log.head, log.state


def was_retired(store: Store, checkpoint: Checkpoint) -> bool:
    """Whether the log, as it is now, allows the checkpoint's files to be missing."""
    try:
        return checkpoint not in RunLog(store).state.stored
    except Damaged:
        return False


class Verdict(NamedTuple):
    """Why a state is `unproven`, and why a run that it began from is `unknown` today.

    A run needs no parent that is gone or in another store, so readers then say that they can't
    tell, and go on. If the parent is there but can't be read, the state counts as unproven.
    """

    unproven: tuple[str, ...]
    unknown: str | None

    @property
    def doubt(self) -> str | None:
        return next(iter(self.unproven), None)


def verdict_on(
    store: Store, state: RunState, step: int, *, accepted: bool = False, moved: Sequence[str] = ()
) -> Verdict:
    """The verdict on a run's state after `step`, which every reader gives.

    A fork that was made from a named folder answers for its parent only if the `accepted` count.
    """
    own = why_unproven(with_dropped_endings(store, state), step) or pending_rewind(store, step)
    own = own or doubt_from_a_finding(store, state, step)
    unproven = [own] if own else []
    try:
        objections = unproven_origins(store, state, accepted=accepted, moved=moved)
        unproven.extend(each.describe() for each in objections)
    except SamebitsError as error:  # A run is whole without the one that it began from.
        unknown = (
            f"Can't tell whether {store.url} is proven. Its parent was not checked for wrong "
            f"results: {error} If that run still exists, give its place to `verify --parent`."
        )
        if not (unproven or isinstance(error, Refused)):
            unproven.append(f"its parent may hold evidence that can't be read. {error}")
        return Verdict(tuple(unproven), unknown)
    return Verdict(tuple(unproven), None)


def require_proven(log: RunLog, checkpoint: Checkpoint) -> Verdict:
    verdict = verdict_on(log.store, log.state, checkpoint.step)
    if verdict.doubt:
        raise Refused(
            f"Step {checkpoint.step} of {log.store.url} is unproven: {verdict.doubt} Training the "
            "run with that evidence rechecks its steps, and `samebits replay` checks any. To use "
            "this one anyway, name its folder in place of the run: "
            f"{log.store.path(checkpoint.folder)}"
        )
    return verdict


def require_proven_start(store: Store) -> Verdict:
    """For a reader of step 0, which has the weights of any run that this one began from."""
    verdict = verdict_on(store, settled_log(store).state, 0)
    if verdict.doubt:
        raise Refused(f"Step 0 of {store.url} is unproven: {verdict.doubt}")
    return verdict


def require_still_proven(store: Store, checkpoint: Checkpoint) -> None:
    """For a reader that has gone on reading since `read_whole`, just before it answers."""
    log = settled_log(store)
    if _is_voided(log, checkpoint):
        raise Refused(
            f"Step {checkpoint.step} of {store.url} was voided or rewound while it was being read. "
            "Try again, for the run as it is now."
        )
    require_proven(log, checkpoint)


def warn_if_unknown(verdict: Verdict) -> None:
    if verdict.unknown:
        warnings.warn(verdict.unknown, stacklevel=4)


def _is_voided(log: RunLog, checkpoint: Checkpoint) -> bool:
    """A checkpoint that was retired first is not listed as voided, so its digest must tell."""
    state = log.state
    if checkpoint in state.checkpoints or not state.voided:
        return False
    if checkpoint in state.voided or checkpoint.step > state.step:
        return True
    return log.digest_of(checkpoint.step) not in (None, checkpoint.digest)


def read_whole(
    log: RunLog, step: int | None, read: Callable[[RunLog, Checkpoint], Result]
) -> Result:
    """`read` of the checkpoint of `step`, or the last. It starts again if that is retired
    or voided meanwhile.

    It refuses one that is unproven. `read` also gets the view of the log that named the checkpoint.
    """
    for _ in range(ATTEMPTS):
        checkpoint = log.checkpoint(step)
        try:
            require_not_voided(log.store, log.state, checkpoint)
            require_proven(log, checkpoint)
            result = read(log, checkpoint)
        except Damaged:
            log = settled_log(log.store)
            if checkpoint in log.state.stored and checkpoint not in log.state.voided:
                raise
        else:
            log = settled_log(log.store)
            if not _is_voided(log, checkpoint):
                warn_if_unknown(require_proven(log, checkpoint))
                return result
    raise Unavailable(
        f"The run in {log.store.url} replaced its checkpoints {ATTEMPTS} times faster than one "
        "could be read. Nothing is damaged. Name one that checkpoint.keep_every keeps, read from "
        "nearer the store, or raise checkpoint.keep."
    )
