"""The checks of a new run that `plan` makes too, since they read no weights."""

from samebits.config import Evaluation
from samebits.job.definition import Job
from samebits.job.padding import require_plain_rows


def require_startable(job: Job, evaluation: Evaluation | None) -> None:
    job.require_fit_for_a_new_run()
    job.require_targets(evaluation=evaluation)
    require_plain_rows(job)
