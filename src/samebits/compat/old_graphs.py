"""Jobs that resume or fork a run whose graph or arithmetic a later release has mended."""

from msgspec.structs import replace

from samebits.data.table import has_earlier_rules
from samebits.errors import Refused
from samebits.graph.graph import NEWEST_RULES, Graph
from samebits.job.definition import Job
from samebits.models.lora import adapted, with_adapters
from samebits.sources import Sources
from samebits.spec import Spec

_FEW_CHANGES = 4  # of a mixture's weights, which leave each source within a few rows of its share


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


def forking(job: Job, parent: Spec) -> Job:
    """`job` with the newest rules, whether it was traced now or has a stored spec.

    Its graph has its parent's, if those decided what has Muon's moments, or adapters.
    """
    if job.other_batches is None and needs_a_new_trace(job.spec, job.sources):
        raise Refused(
            "An earlier release traced this stored job's model, and a fork needs a new trace. "
            "Give `fork` the script's own Job, or the run's config."
        )
    spec = replace(job.spec, graph=job.graph.with_rules(NEWEST_RULES))
    job = job.with_spec(spec.with_the_newest_sums().with_the_newest_order())
    ours, theirs = job.draft.lora, parent.lora
    has_its_patterns = ours and theirs and ours.layers == theirs.layers and parent.graph.rules == 1
    if has_its_patterns and adapted(job.graph) != adapted(parent.graph):
        return by_the_first_rules(job, parent.graph)
    earlier = job.graph.with_rules(min(job.graph.rules, parent.graph.rules))
    if parent.optimizer.kind == "muon" and earlier.hidden_matrices != job.graph.hidden_matrices:
        return job.with_spec(replace(job.spec, graph=earlier))
    return job


def needs_a_new_trace(stored: Spec, sources: Sources) -> bool:
    """Whether routers or an imported loss may have been mended, which no stored graph can be."""
    graph = stored.graph
    has_first_rules = graph.with_rules(NEWEST_RULES).rules > graph.rules
    if sources.captured_with:
        return has_first_rules or (graph.integer_sums and not stored.uncapped_sums)
    return has_first_rules and any(node.op == "add_gradient" for node in graph.nodes)


def kept_flaws(stored: Spec, retraced: Graph, sources: Sources) -> str | None:
    """What to tell the user of a run that keeps arithmetic which a later release has mended."""
    graph, mended = stored.graph, stored.graph.with_rules(NEWEST_RULES)
    trained = [{x.name for x in each.parameters if x.trainable} for each in (graph, retraced)]
    balances = any(node.op == "add_gradient" for node in retraced.nodes)
    changes = {step for share in stored.mixture for step, _ in share.weights}
    exposed = {
        "integer sums that can be biased": graph.integer_sums and not stored.unbiased_sums,
        "integer sums that cap a burst": graph.integer_sums and not stored.uncapped_sums,
        "integer sums that can be noise": graph.integer_sums and not stored.judged_sums,
        "integer sums that can lose a tiny row": (
            stored.with_the_newest_sums().own_floors and not stored.own_floors
        ),
        "a softmax that gives 0 under 3e-17, or layers' earlier roles": mended.rules > graph.rules,
        "an earlier form of its routers": balances and retraced.nodes != graph.nodes,
        "LoRA on other layers than its patterns now mean": stored.lora and trained[0] != trained[1],
        "a way to tokenize, which a fork leaves by data.tokenizer_rules = 4": has_earlier_rules(
            sources.data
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
