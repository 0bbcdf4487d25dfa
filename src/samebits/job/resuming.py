"""A job as a stored run, or a fork of one, would have it."""

from msgspec.structs import replace

from samebits.compat.old_graphs import has_only_newer_rules
from samebits.errors import Refused
from samebits.job.definition import Job
from samebits.spec import Spec, differences
from samebits.store.log.run_log import RunLog

# The keys of a spec that a new run gets by default.
_RULES = (
    "use_offsets",
    "median_quanta",
    "unbiased_sums",
    "carried_shares",
    "separate_shuffles",
    "uncapped_sums",
    "needs_weight",
    "judged_sums",
    "own_floors",
)
_WAY_ON = (
    "If you edited the model, undo that, or fork the run. After an upgrade, the same code may be "
    "traced differently, and samebits can't tell that from an edit. The run keeps its bits if "
    "you go on from the run alone: leave the config out of the command, or in Python train "
    "samebits.stored_job(run, data)."
)


def resuming(job: Job, stored: Spec, log: RunLog) -> Job:
    """`job` at the run's place in the data, with its rules. The caller compares the specs.

    Another graph is taken for the `stored` one only where no code of the user's can be the cause.
    """
    if (
        has_only_newer_rules(job, stored.graph)
        or _is_the_same_built_in(job, stored, log)
        or _was_mended_by_the_fork(job, stored, log)
    ):
        job = job.with_spec(replace(job.spec, graph=stored.graph))
    if job.moved_branch and not _has_the_model(job.spec, stored) and job.spec.train == stored.train:
        raise Refused(job.moved_branch)
    placed = replace(job.spec, start=stored.start, amends=stored.amends)
    return job.with_spec(with_the_rules_of(stored, placed))


def with_the_rules_of(stored: Spec, spec: Spec) -> Spec:
    return replace(spec, **{key: getattr(stored, key) for key in _RULES})


def _is_the_same_built_in(job: Job, stored: Spec, log: RunLog) -> bool:
    """Whether two configs, the job's and the run's, ask for the same trace of a built-in model."""
    own = job.spec
    if own.graph == stored.graph or not job.sources.data or own.model is None:
        return False
    ours, theirs = (
        (spec.model, spec.train, spec.lora, spec.data, spec.graph.parameters, spec.graph.fields)
        for spec in (own, stored)
    )
    return ours == theirs and bool(log.sources().data)


def _was_mended_by_the_fork(job: Job, stored: Spec, log: RunLog) -> bool:
    """Whether `job` has a parent's stored graph, which its fork has under newer rules."""
    is_earlier = log.state.origin is not None and job.graph.rules < stored.graph.rules
    return is_earlier and job.graph.with_rules(stored.graph.rules) == stored.graph


def _has_the_model(own: Spec, stored: Spec) -> bool:
    return (own.weights, own.model, own.graph) == (stored.weights, stored.model, stored.graph)


def require_same_model(stored: Spec, own: Spec) -> None:
    """Refuses a spec that differs only in what an upgrade can change, and names the way on."""
    as_stored = replace(own, graph=stored.graph, model=stored.model, weights=stored.weights)
    if own != stored and as_stored == stored:
        if own.graph != stored.graph:
            what = "another graph"
        else:
            what = "another model" if own.model != stored.model else "other starting weights"
        found = "; ".join(differences(stored, own))
        raise Refused(f"The run has {what} than this job: {found}. {_WAY_ON}")
