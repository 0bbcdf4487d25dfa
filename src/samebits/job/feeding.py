"""A job whose data is a `Feed`: where it reads its rows, and what it can't do."""

import copy
from collections.abc import Callable, Iterable

from samebits.data import Feed
from samebits.errors import Refused
from samebits.job.definition import Job
from samebits.store import Store
from samebits.store.fed_rows import FedRows, LoggedRows
from samebits.store.log.run_log import RunLog

NO_WHOLE_MODEL = (
    "A feed's function needs all the weights on one host. So a fed run can't have pipeline stages, "
    "and some host needs at least layout.tp ranks. Leave out layout.stages, lower layout.tp, or "
    "use hosts with the memory for the whole model."
)


def with_fed_rows(job: Job, store: Store, read_log: Callable[[], LoggedRows]) -> Job:
    """`job`, reading the rows in `store` if it has a feed. A replay's job keeps its own rows."""
    if not isinstance(job.data, Feed):
        return job
    job = copy.copy(job)
    job.data = FedRows(store, job.spec, read_log)
    return job


def require_a_whole_model(job: Job, held_by_host: Iterable[bool]) -> None:
    """Refuses to train with a feed if no host has all weights. A replay needs no such host."""
    if isinstance(job.data, Feed) and not any(held_by_host):
        raise Refused(NO_WHOLE_MODEL)


def require_a_function(job: Job, store: Store, until: int | None) -> None:
    """Refuses to go past the committed steps, if neither this job nor another host can feed."""
    if job.feeder or not job.spec.fed:
        return
    state = RunLog(store).state
    steps = state.length(job.spec.train.steps)
    if min(until or steps, steps) > state.step:
        raise Refused(
            f"{store.url} has rows only up to step {state.step}, and later ones come from its "
            "feed's function. Run the script that has it. Without that, you can train with "
            f"--until {state.step}, or join a host that runs the script."
        )
