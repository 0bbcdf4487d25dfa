"""Reading the checkpoints of a run that is training, and so deleting its older ones.

A reader writes nothing, so it can't hold a checkpoint in place. It finds out afterwards: the log
retires a checkpoint before any file is deleted, so it tells a deletion from damage.
"""

from collections.abc import Callable
from typing import TypeVar

from samebits.errors import Damaged, Unavailable
from samebits.store.entries import Checkpoint
from samebits.store.files import Store
from samebits.store.log import RunLog

Result = TypeVar("Result")

ATTEMPTS = 20


def was_retired(store: Store, checkpoint: Checkpoint) -> bool:
    """Whether the log, as it is now, allows the checkpoint's files to be missing."""
    try:
        return checkpoint not in RunLog(store).state.stored
    except Damaged:
        return False


def read_whole(
    log: RunLog, step: int | None, read: Callable[[RunLog, Checkpoint], Result]
) -> Result:
    """`read` of the checkpoint of `step`, or the last. If that is retired, it starts again.

    `read` also gets the view of the log that named the checkpoint.
    """
    for _ in range(ATTEMPTS):
        checkpoint = log.checkpoint(step)
        try:
            return read(log, checkpoint)
        except Damaged:
            log = RunLog(log.store)
            if checkpoint in log.state.stored:
                raise
    raise Unavailable(
        f"The run in {log.store.url} replaced its checkpoints {ATTEMPTS} times faster than one "
        "could be read. Nothing is damaged. Name one that checkpoint.keep_every keeps, read from "
        "nearer the store, or raise checkpoint.keep."
    )
