"""Works out this host's terms: what its release, its code and its user have fixed."""

from collections.abc import Collection

import samebits
from samebits.cluster.protocol.messages import Terms
from samebits.cluster.protocol.terms import PROTOCOL, TIMEOUT, flatten, short_hash
from samebits.config import Settings
from samebits.graph import blocks
from samebits.graph.graph import Graph
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.zero import buckets, partition


def terms_of(job: Job, settings: Settings, named: Collection[str], inherits: bool = False) -> Terms:
    """A setting was given if the user `named` its key, or if it isn't at its default.

    A host that `inherits` has such values from the log, and was given only those that are named.
    """
    values, defaults = flatten(settings), flatten(Settings())
    facts = {
        "samebits release": samebits.__version__,
        "held-out data (fingerprint)": job.held_out_fingerprint,
        **{
            f"held-out set {name} (fingerprint)": job.sources.held_out_sets[name]
            for name in job.held_out_sets
        },
        TIMEOUT: f"{values[TIMEOUT]:g}",
        **_ownership(job.graph),
    }
    if samples := job.sources.row_samples:
        facts["rows of the dataset, which may depend on OMP_NUM_THREADS"] = short_hash(samples)
    given = {
        key: value
        for key, value in values.items()
        if value is not None and (key in named or value != defaults[key])
    }
    inherited = {key: given.pop(key) for key in list(given) if inherits and key not in named}
    return Terms(PROTOCOL, facts, given, inherited)


def _ownership(graph: Graph) -> dict[str, str]:
    """The rule that gives blocks to ranks, as its constants and its result for an uneven layout.

    Each rank works out the owners for itself, and the real layout isn't known yet. The result shows
    a change in the rule's code, and the constants one that this layout happens to hide.
    """
    tp = min((degree for degree in graph.degrees if degree > 1), default=1)
    layout = Layout((2 * tp, tp), tp, (1, 1), 1, seats=(0, 1))
    owners = partition.Partition(graph, layout, buckets.Buckets(graph, layout))
    pieces = [
        (piece.owner, piece.blocks[0].id, len(piece.blocks))
        for runs in owners.runs
        for run in runs.values()
        for piece in run.values()
    ]
    constants = {
        f"shard ownership ({name})": str(value)
        for module in (blocks, buckets, partition)
        for name, value in vars(module).items()
        if name.isupper() and isinstance(value, int)
    }
    return {"shard ownership (fingerprint)": short_hash(pieces), **constants}
