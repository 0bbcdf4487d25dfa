"""Keeps a script's job on the published model that its run began with."""

import copy
import warnings
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from samebits import models
from samebits.config import Table
from samebits.errors import Refused
from samebits.job.definition import Job, Recorded
from samebits.models.arrays import FromArrays, kept_in_the_run


def at_the_runs_commit(job: Job, recorded: Recorded) -> Job:
    """`job`, with its published weights found as the run first found them."""
    if job.weights is None or "pretrained" not in (own := job.weights.origin):
        return job
    if "weights" in own or not (earlier := recorded().model):
        return job
    origin, job = models.as_recorded(own, earlier), copy.copy(job)
    job.moved_branch = _moved_branch(own, earlier)
    if job.moved_branch and _is_as_published(job) and (pinned := _with_published(job, origin)):
        job._spec = replace(job.draft, graph=pinned.graph, model=pinned.draft.model)
        job.other_batches, job.unchecked = pinned.other_batches, pinned.unchecked
        job.weights, job.moved_branch = pinned.weights, None
        job.sources, job._sealed = job.sources | pinned.sources, False
    elif origin != own and not kept_in_the_run(job.sources):
        weights = models.from_table(origin, Path())[1]
        job.weights = weights and weights.fitted(job.graph.parameters)
        job.sources, job._sealed = replace(job.sources, model=origin), False
    return job


def _moved_branch(own: Table, recorded: Table) -> str | None:
    """Advice for a script that got another commit of a published model than its run began with."""
    commits: dict[str, str] = {}
    for table in (recorded, *recorded.get("beside", ())):
        commits |= table.get("commits", {})
    for table in (own, *own.get("beside", ())):
        for key, commit in table.get("commits", {}).items():
            if commits.get(key, commit) != commit:
                return (
                    f"This job is not the run's, and {key} has moved on the hub since the run "
                    f'began. Pass revision="{commits[key]}" to samebits.pretrained.'
                )
    return None


def _is_as_published(job: Job) -> bool:
    """Whether the script has changed nothing in the model that `pretrained` gave it."""
    if job.weights is None or not (plain := _with_published(job, job.weights.origin)):
        return False
    if isinstance(plain.weights, FromArrays) and plain.weights.seal() != job.weights.seal():
        return False
    return plain.graph == job.graph


def _with_published(job: Job, origin: Table) -> Job | None:
    spec = job.draft
    with suppress(Refused), warnings.catch_warnings(action="ignore"):
        model, weights = models.from_table(origin, Path())
        return Job(model, job.data, spec.train, spec.optimizer, weights=weights, lora=spec.lora)
    return None
