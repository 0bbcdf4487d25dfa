"""The layout as a pure function of the spec, the hosts and the user's wishes."""

import math
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from samebits import nn
from samebits.arithmetic import tree
from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.parallel.estimates import Estimates
from samebits.parallel.layout import HostShape, Layout
from samebits.parallel.shares import Shares
from samebits.spec import Spec

# A rough model of a step. It only ranks layouts, so ratios matter and absolute values don't.
CORE_FLOPS = 1e11
PASS_SECONDS_AN_ELEMENT = 4e-9  # reading and packing a weight twice, and adding its gradient
PASS_SECONDS_A_USE = 40e-6  # calls and waits around one layer
COST_OF_A_TP_RANK = 0.03
COST_OF_SPANNING_HOSTS = 3.0
COST_OF_RECOMPUTING = 4 / 3
# Less work than this for each weight of a pass, and waking a thread costs more than it gains.
FLOPS_A_THREAD = 2e7
# A micro-batch grows until the fixed cost of a pass is this small a part of it.
PASS_OVERHEAD = 0.04
SPARE_LEVELS = 3


def choose_layout(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, *, resizing: bool = False
) -> Layout:
    """The fastest layout that fits in every host's memory.

    A wish for a TP degree that can't work is refused, unless the job is `resizing`: a running job
    must go on with whichever hosts are left.
    """
    total = sum(host.ranks for host in hosts)
    if wishes.tp is not None:
        spec.graph.check_degree(wishes.tp)
        if total % wishes.tp and not resizing:
            works = ", ".join(str(tp) for tp in spec.graph.degrees if total % tp == 0)
            raise Refused(
                f"{total} ranks can't form groups of {wishes.tp} for tensor parallelism. "
                f"Use a multiple of {wishes.tp} ranks, or a degree that works here: {works}."
            )
    attempts = [wishes, LayoutWishes(threads=wishes.threads, isa=wishes.isa)][: 1 + resizing]
    smallest: tuple[int, int, int, Layout] | None = None
    for attempt in attempts:
        for layout in _candidates(spec, hosts, attempt, resizing):
            estimates = Estimates(spec, layout)
            used = [host for host, ranks in enumerate(layout.ranks) if ranks]
            room = {host: hosts[host].memory - estimates.memory(host).total for host in used}
            tightest = min(room, key=room.__getitem__)
            if room[tightest] >= 0:
                spare = min(room[host] // max(1, estimates.level_bytes(host)) for host in used)
                return replace(layout, spare_levels=min(spare, SPARE_LEVELS) * (len(used) > 1))
            if smallest is None or -room[tightest] < smallest[0]:
                smallest = -room[tightest], hosts[tightest].memory, tightest, layout
    if smallest is None:
        raise Refused("A job needs at least one rank.")
    short, memory, host, layout = smallest
    raise Refused(
        f"The job doesn't fit in memory. Even as {layout.describe()}, host {host} needs "
        f"{(memory + short) / 2**30:.2f} GiB and has {memory / 2**30:.2f} GiB. Add hosts or "
        "memory, use shorter sequences or a smaller model, or leave [layout] to samebits."
    )


def _candidates(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, resizing: bool
) -> Iterator[Layout]:
    """Layouts that grant the wishes, fastest first.

    Those that leave out a host come last, and so at the start do those that leave out any rank.
    """
    graph = spec.graph
    ranked = []
    for tp in graph.degrees if wishes.tp is None else (wishes.tp,):
        for ranks in _placements(hosts, tp, wished=wishes.tp is not None):
            shape = Layout(ranks, tp, (1,) * len(hosts), 1, isa=wishes.isa)
            leaves_out = 0 in ranks if resizing else sum(ranks) < sum(host.ranks for host in hosts)
            busiest = max(Shares(shape, graph.leaves).subtrees, key=_leaves)
            for micro_batch in _micro_batches(graph, tp, busiest, wishes):
                threads = tuple(
                    wishes.threads or _threads(graph, tp, micro_batch, host.cores // max(1, used))
                    for host, used in zip(hosts, ranks, strict=True)
                )
                for recompute in (False, True) if wishes.recompute is None else (wishes.recompute,):
                    layout = replace(
                        shape, threads=threads, micro_batch=micro_batch, recompute=recompute
                    )
                    ranked.append(((leaves_out, _seconds(graph, layout, hosts, busiest)), layout))
    ranked.sort(key=lambda each: each[0])
    return (layout for _, layout in ranked)


def _placements(hosts: Sequence[HostShape], tp: int, wished: bool) -> list[tuple[int, ...]]:
    """Ranks to use on each host: whole groups inside hosts, or as many groups as there can be."""
    inside = tuple(host.ranks - host.ranks % tp for host in hosts)
    spanning = [host.ranks for host in hosts]
    left_over = sum(spanning) % tp
    if wished and not left_over:
        return [tuple(spanning)]
    for host in reversed(range(len(hosts))):
        dropped = min(left_over, spanning[host])
        spanning[host] -= dropped
        left_over -= dropped
    return [ranks for ranks in dict.fromkeys((inside, tuple(spanning))) if sum(ranks)]


def _micro_batches(
    graph: nn.Graph, tp: int, busiest: list[tree.Span], wishes: LayoutWishes
) -> list[int]:
    """Sizes to try: the first that makes a pass efficient, and those below it that save memory."""
    sizes = [max(node.size for node in busiest)]
    if wishes.micro_batch is not None:
        return [min(sizes[0], max(1, wishes.micro_batch // graph.leaf_rows))]
    while sizes[-1] > 1:
        sizes.append(-(-sizes[-1] // 2))
    enough = _pass_seconds(graph, tp) / PASS_OVERHEAD / _leaf_seconds(graph, tp)
    while len(sizes) > 1 and sizes[1] >= enough:
        del sizes[0]
    return sizes


def _threads(graph: nn.Graph, tp: int, micro_batch: int, cores: int) -> int:
    flops = graph.flops * graph.leaf_rows * micro_batch / tp / max(1, len(graph.uses))
    return max(1, min(cores, int(flops / FLOPS_A_THREAD)))


def _seconds(
    graph: nn.Graph, layout: Layout, hosts: Sequence[HostShape], busiest: list[tree.Span]
) -> float:
    tp = layout.tp
    passes = sum(len(tree.split(node, layout.micro_batch)) for node in busiest)
    seconds = _leaves(busiest) * _leaf_seconds(graph, tp) + passes * _pass_seconds(graph, tp)
    seconds *= 1 + COST_OF_A_TP_RANK * (tp - 1)
    seconds *= COST_OF_RECOMPUTING if layout.recompute else 1
    seconds *= COST_OF_SPANNING_HOSTS if any(ranks % tp for ranks in layout.ranks) else 1
    return seconds / min(
        min(threads, max(1, host.cores // host.ranks))
        for threads, host, used in zip(layout.threads, hosts, layout.ranks, strict=True)
        if used
    )


def _leaf_seconds(graph: nn.Graph, tp: int) -> float:
    return max(1, graph.flops) * graph.leaf_rows / tp / CORE_FLOPS


def _pass_seconds(graph: nn.Graph, tp: int) -> float:
    dense = {use.parameter for use in graph.uses if not use.sparse}
    elements = sum(
        math.prod(info.shape) / (tp if info.split else 1)
        for info in graph.parameters
        if info.name in dense
    )
    return elements * PASS_SECONDS_AN_ELEMENT + len(graph.uses) * PASS_SECONDS_A_USE


def _leaves(nodes: list[tree.Span]) -> int:
    return sum(node.size for node in nodes)
