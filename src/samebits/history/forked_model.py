"""A fork's model is its parent's, although the checkpoint that it copies has only parameters."""

from samebits.errors import Refused
from samebits.job import Job
from samebits.models.arrays import FromArrays
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.starting import stored_weights
from samebits.text import first_few


def require_the_parents_tensors(store: Store, parent: Spec, step: int, job: Job) -> None:
    """Refuses an import whose buffers, or tensors that no loss reads, aren't its parent's.

    They are part of the job's own graph and starting weights, with which it later resumes the fork.
    """
    if not job.sources.captured_with or not isinstance(job.weights, FromArrays):
        return
    if job.spec.weights == parent.weights or not (kept := stored_weights(store, parent.weights)):
        return
    ours, theirs = job.weights.index.rest, kept.index.rest
    if other := sorted(name for name in ours.keys() & theirs.keys() if ours[name] != theirs[name]):
        raise Refused(
            f"The fork would lose its parent's {first_few(other, 3)}, since its module has other "
            f'values. Set model.weights = "{store.url}", or give Job the weights '
            f'samebits.state_dict("{store.url}", {step}). To change a buffer on purpose, register '
            "it with persistent=False."
        )
