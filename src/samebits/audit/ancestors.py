"""A fork's ancestors."""

from collections.abc import Iterator, Sequence

from samebits.audit.status import Run
from samebits.audit.stretches import open_parent
from samebits.errors import SamebitsError
from samebits.store.evidence.ancestors import is_in_the_same_store
from samebits.store.log.entries import RunState
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import last_good_state


def ancestors_of(log: RunLog, parents: Sequence[Run]) -> Iterator[tuple[RunLog, RunState]]:
    """A fork's readable ancestors, nearest first, each with its state when it was forked."""
    while (start := log.state.start) and start.parent and start.origin:
        if not (parents or is_in_the_same_store(start.parent.url, log.store.url)):
            return
        try:
            log, history = open_parent(start.parent, start.origin.digest, parents)
        except SamebitsError:
            return
        yield log, last_good_state(history)
        parents = parents[1:]
