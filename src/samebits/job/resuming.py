"""A job as a stored run, or a fork of one, would have it."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from samebits.arithmetic.floats import Array
from samebits.arithmetic.machine import using_threads
from samebits.arithmetic.tree import Span
from samebits.config import Table
from samebits.data.table import has_earlier_rules
from samebits.errors import Refused
from samebits.graph.graph import NEWEST_RULES, Graph
from samebits.job import comparison
from samebits.job.definition import Job
from samebits.job.script import SCRIPT, is_only_upgraded
from samebits.models.arrays import FromArrays
from samebits.models.lora import adapted, with_adapters
from samebits.models.trained.model import Trained
from samebits.runtime.weights import copy_bytes
from samebits.spec import Spec, differences
from samebits.store.log.run_log import RunLog
from samebits.store.starting import stored_weights
from samebits.system import machine

_TOLERANCE = 3e-3  # of each gradient
# The keys of a spec that a new run gets by default.
_RULES = ("use_offsets", "median_quanta", "unbiased_sums", "carried_shares")
_FEW_CHANGES = 4  # of a mixture's weights, which leave each source within a few rows of its share
_BALANCED = "train/balancing_loss"
_LOADS = {_BALANCED, "train/busiest_expert", "train/idle_experts"}
_WAY_ON = (
    "If you edited the model, undo that, or fork the run. After an upgrade, the same code may be "
    "traced differently, and samebits can't tell that from an edit here. The run keeps its bits if "
    "you go on from the run alone: leave the config out of the command, or in Python train "
    "samebits.stored_job(run, data)."
)


def resuming(job: Job, stored: Spec, log: RunLog) -> Job:
    """`job` at the run's place in the data, with its rules. The caller compares the specs.

    It takes the `stored` graph if only an upgrade has given it another. A config's hash proves
    that. A script can also change a library, so its two graphs must compute the same too.
    """
    if has_only_newer_rules(job, stored.graph):
        job = job.with_spec(replace(job.spec, graph=stored.graph))
    job = _with_earlier_weights(job, stored)
    if not _has_the_model(job.spec, stored) and is_only_upgraded(log.sources(), job.sources):
        as_stored = _with_the_stored_graph(job, stored, log)
        is_fifth = log.sources()[SCRIPT]["versions"].get("samebits") == "0.5.0"
        if "data" in job.sources or _compute_the_same(job, as_stored, is_fifth):
            job = as_stored
    if job.moved_branch and not _has_the_model(job.spec, stored) and job.spec.train == stored.train:
        raise Refused(job.moved_branch)
    rules = {key: getattr(stored, key) for key in _RULES}
    return job.with_spec(replace(job.spec, start=stored.start, amends=stored.amends, **rules))


def has_only_newer_rules(job: Job, stored: Graph) -> bool:
    """Whether a job's model traces to another graph than the `stored` one for that cause alone."""
    is_earlier = job.graph != stored and stored.rules == 1
    return is_earlier and by_the_first_rules(job, stored).graph == stored


def by_the_first_rules(job: Job, stored: Graph | None = None) -> Job:
    """`job` with its model traced by a graph's first rules, if it has one that can be.

    It adapts the layers that a `stored` graph does, since LoRA's patterns then meant others.
    """
    if job.other_batches is None:
        return job
    try:
        graph = job.other_batches.by_the_first_rules
    except Refused:
        return job
    if lora := job.spec.lora:
        trained = [info.name for info in job.graph.parameters if info.trainable]
        graph = with_adapters(graph, lora, adapted(stored or job.graph), trained)
    return job.with_spec(replace(job.spec, graph=graph))


def _with_earlier_weights(job: Job, stored: Spec) -> Job:
    """Up to 0.5.0, an import's new layers had the seed 0, and its module supplied no buffers."""
    weights = job.weights
    if job.spec.weights == stored.weights or not isinstance(weights, FromArrays):
        return job
    if not (weights.seed or weights.supplied):
        return job
    if (earlier := weights.with_seed(0).without(weights.supplied)).seal() != stored.weights:
        return job
    job = job.with_spec(replace(job.spec, weights=stored.weights))
    job.weights = earlier
    return job


def _has_the_model(own: Spec, stored: Spec) -> bool:
    return (own.weights, own.model, own.graph) == (stored.weights, stored.model, stored.graph)


def _with_the_stored_graph(job: Job, stored: Spec, log: RunLog) -> Job:
    """The starting weights stay the job's own, but are laid out as that graph has them."""
    spec, weights = replace(job.spec, graph=stored.graph, model=stored.model), job.weights
    if isinstance(weights, FromArrays) and spec.weights != stored.weights:
        kept = stored_weights(log.store, stored.weights)
        if kept and kept.index.shapes == weights.index.shapes:
            weights = weights.placed_at(kept.index.places).fitted(stored.graph.parameters)
            spec = replace(spec, weights=weights.seal())
    job = job.with_spec(spec)
    job.weights = weights
    return job


def _compute_the_same(own: Job, stored: Job, is_fifth: bool) -> bool:
    """Whether a few rows give one loss, output and gradient, within rounding, before step 1."""
    if own.graph == stored.graph:
        return True
    if 2 * copy_bytes(comparison.in_float32(own.graph).parameters) > machine.available_memory():
        return False
    rows = comparison.most_rows(own.graph)
    order = own.spec.order(own.data, Span(0, comparison.ROWS_SEARCHED + rows))
    batch = comparison.rows_with_a_target(own.graph, own.data.read, order, rows)
    first, second = (_results(job, batch) for job in (own, stored))
    if is_fifth:
        names = _as_in_the_fifth_release(own.spec, first, second)
        first, second = ({x: each[x] for x in each if x in names} for each in (first, second))
    shapes = [{name: x.shape for name, x in each.items()} for each in (first, second)]
    if shapes[0] != shapes[1] or not np.isfinite(first["loss"]):
        return False
    return comparison.difference(_TOLERANCE, first, second, first) is None


def _as_in_the_fifth_release(
    spec: Spec, first: comparison.Results, second: comparison.Results
) -> set[str]:
    """The results that can be compared. 0.5.0 balanced other tokens, and adapted other layers."""
    names = first.keys() | second.keys()
    gradients = {name for name in names if name.startswith(comparison.GRADIENT)}
    if any(node.op == "add_gradient" for node in spec.graph.nodes) or _BALANCED in names:
        return names - gradients - _LOADS
    unshared = gradients & (first.keys() ^ second.keys()) if spec.lora else set()
    return names - unshared - _LOADS


def _results(job: Job, batch: Mapping[str, Array]) -> comparison.Results:
    weights = Trained.at_start("", job.spec, job.sources, job.weights).weights
    graph = comparison.in_float32(job.graph)
    with using_threads(machine.core_count()):
        found = comparison.results_of(graph, lambda x: weights.read(x.name, 0, x.rows), batch, True)
    for name in found:
        if name.startswith(comparison.GRADIENT):  # An upgrade may store a weight transposed.
            both_sides = comparison.sketch(found[name].T)
            found[name] = both_sides + both_sides.T
    return {name: x for name, x in found.items() if not name.startswith(comparison.CHOICES)}


def forking(job: Job, parent: Spec) -> Job:
    """`job` with its parent's rules, if those decided what has Muon's moments, or adapters."""
    ours, theirs = job.draft.lora, parent.lora
    has_its_patterns = ours and theirs and ours.layers == theirs.layers and parent.graph.rules == 1
    if has_its_patterns and adapted(job.graph) != adapted(parent.graph):
        return by_the_first_rules(job, parent.graph)
    earlier = job.graph.with_rules(min(job.graph.rules, parent.graph.rules))
    if parent.optimizer.kind == "muon" and earlier.hidden_matrices != job.graph.hidden_matrices:
        return job.with_spec(replace(job.spec, graph=earlier))
    return job


def kept_flaws(stored: Spec, retraced: Graph, sources: Table) -> str | None:
    """What to tell the user of a run that keeps arithmetic which a later release has mended."""
    graph, mended = stored.graph, stored.graph.with_rules(NEWEST_RULES)
    trained = [{x.name for x in each.parameters if x.trainable} for each in (graph, retraced)]
    balances = any(node.op == "add_gradient" for node in retraced.nodes)
    changes = {step for share in stored.mixture for step, _ in share.weights}
    exposed = {
        "integer sums that can be biased": graph.integer_sums and not stored.unbiased_sums,
        "a softmax that gives 0 under 3e-17, or layers' earlier roles": mended.rules > graph.rules,
        "an earlier form of its routers": balances and retraced.nodes != graph.nodes,
        "LoRA on other layers than its patterns now mean": stored.lora and trained[0] != trained[1],
        "a way to tokenize, which a fork leaves by data.tokenizer_rules = 4": has_earlier_rules(
            sources.get("data", {})
        ),
        "a mixture that can lose a row of a source at each change of its weights": (
            len(changes) > _FEW_CHANGES and not stored.carried_shares
        ),
    }
    if not (flaws := [flaw for flaw, applies in exposed.items() if applies]):
        return None
    return (
        f"For its bits' sake, this run keeps what has since been mended: {'; '.join(flaws)}. "
        "For the mended forms, fork it, or start a new run from its weights. Only a new run can "
        "change which layers have Muon or adapters."
    )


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
