"""The layout as a pure function of the spec, the hosts and the user's wishes."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic import tree
from samebits.config import LayoutWishes
from samebits.errors import Refused
from samebits.graph.graph import Graph
from samebits.layout.assignment import BatchAssignment
from samebits.layout.costs import CostModel, least_traffic
from samebits.layout.layout import HostShape, Layout
from samebits.spec import Spec
from samebits.zero.buckets import dense_sizes

# A rough model of a step. It only ranks layouts, so ratios matter and absolute values don't.
CORE_FLOPS = 1e11  # in float32, and twice that in bfloat16
# Without layout.link_gbit, on the fast side: a slow link is a guess, and what it buys a sure cost.
LINK_BYTES = 3e9
PASS_SECONDS_AN_ELEMENT = 0.6e-9  # reading and packing a weight twice, and adding its gradient
MERGE_SECONDS_AN_ELEMENT = 0.6e-9  # handing a replica's gradient to its owner
PASS_SECONDS_A_USE = 20e-6  # calls and waits around one layer
# Each doubling of a TP group adds this over the root of the model's width: for narrower products,
# traffic between cores, and waiting for the slowest member in every layer.
COST_OF_DOUBLING_TP = 1.4
COST_OF_SPANNING_HOSTS = 3.0
COST_OF_RECOMPUTING = 4 / 3
# Less work than this for each weight of a pass, and waking a thread costs more than it gains.
FLOPS_A_THREAD = 2e7
THREAD_SCALING = 0.82  # a rank's speed grows as this power of its threads
# Among layouts this close in speed, 1% of the speed is given up for 10% less memory.
TIE = 1.03
WORTH_OF_MEMORY = 0.1
# This share of a host's memory is left for the estimate's errors, which would get a rank killed.
HEADROOM = 0.05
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
    if not total:
        raise Refused("A job needs at least one rank.")
    attempts = [wishes, replace(wishes, tp=None, micro_batch=None, recompute=None)][: 1 + resizing]
    tried: list[_Fit] = []
    for attempt in attempts:
        for ties in _ranked(spec, hosts, attempt, resizing):
            tried += [_fit(spec, layout, seconds, hosts) for layout, seconds in ties]
            if fitting := [fit for fit in tried if fit.room >= 0]:
                return min(fitting, key=lambda fit: fit.cost).layout
    best = max(tried, key=lambda fit: fit.room)
    has = _usable(hosts[best.host])
    raise Refused(
        f"The job doesn't fit in memory. Even as {best.layout.describe()}, host {best.host} needs "
        f"{(has - best.room) / 2**30:.2f} GiB and can use {has / 2**30:.2f} GiB. Add hosts or "
        "memory, use shorter sequences or a smaller model, or leave [layout] to samebits."
    )


class _Fit(NamedTuple):
    layout: Layout
    host: int  # the one with least room
    room: int  # the bytes that it has left, negative if the layout doesn't fit
    cost: float


def _fit(spec: Spec, layout: Layout, seconds: float, hosts: Sequence[HostShape]) -> _Fit:
    """Memory that is left over becomes spare levels, for taking over a slow host's leaves."""
    estimates = CostModel(spec, layout)
    used = [host for host, ranks in enumerate(layout.ranks) if ranks]
    room = {host: _usable(hosts[host]) - estimates.memory(host).total for host in used}
    spare = min(room[host] // max(1, estimates.level_bytes(host)) for host in used)
    spare = max(0, min(spare, SPARE_LEVELS)) if len(used) > 1 else 0
    tightest = min(room, key=room.__getitem__)
    # Between hosts, no speed is traded: a smaller pass hides less of a link of unknown speed.
    needed = _usable(hosts[tightest]) - room[tightest]
    cost = seconds * (needed**WORTH_OF_MEMORY if len(used) == 1 else 1)
    return _Fit(replace(layout, spare_levels=spare), tightest, room[tightest], cost)


def _usable(host: HostShape) -> int:
    return int(host.memory * (1 - HEADROOM))


def _ranked(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, resizing: bool
) -> Iterator[list[tuple[Layout, float]]]:
    """Layouts that grant the wishes, in groups that tie for speed, fastest first.

    Those that leave out a host come last, and so at the start do those that leave out any rank.
    """
    total = sum(host.ranks for host in hosts)
    ranked = [
        (0 in layout.ranks if resizing else layout.size < total, seconds, layout)
        for layout, seconds in _candidates(spec, hosts, wishes)
    ]
    ranked.sort(key=lambda each: each[:2])
    while ranked:
        leaves_out, fastest, _ = ranked[0]
        ties = [(each[2], each[1]) for each in ranked if each[:2] <= (leaves_out, fastest * TIE)]
        del ranked[: len(ties)]
        yield ties


def _candidates(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes
) -> Iterator[tuple[Layout, float]]:
    graph = spec.graph
    link = LINK_BYTES if wishes.link_gbit is None else wishes.link_gbit * 1e9 / 8
    for tp in graph.degrees if wishes.tp is None else (wishes.tp,):
        for ranks in _placements(hosts, tp, wished=wishes.tp is not None):
            shape = Layout(ranks, tp, (1,) * len(hosts), 1, isa=wishes.isa)
            busiest = max(BatchAssignment(shape, graph.leaves).subtrees, key=_leaves)
            for micro_batch in _micro_batches(busiest, wishes):
                threads = tuple(
                    wishes.threads or _threads(graph, tp, micro_batch, used and host.cores // used)
                    for host, used in zip(hosts, ranks, strict=True)
                )
                for recompute in (False, True) if wishes.recompute is None else (wishes.recompute,):
                    layout = replace(
                        shape, threads=threads, micro_batch=micro_batch, recompute=recompute
                    )
                    yield layout, _seconds(spec, layout, hosts, busiest, link)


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


def _micro_batches(busiest: list[tree.Span], wishes: LayoutWishes) -> list[int]:
    """The sizes of the subtrees on the way down from the largest that a replica has."""
    sizes = [max(node.size for node in busiest)]
    if wishes.micro_batch is not None:
        return [min(sizes[0], wishes.micro_batch)]
    while sizes[-1] > 1:
        sizes.append(-(-sizes[-1] // 2))
    return sizes


def _threads(graph: Graph, tp: int, micro_batch: int, cores: int) -> int:
    flops = graph.flops * graph.leaf_rows * micro_batch / tp / max(1, len(graph.uses))
    return max(1, min(cores, int(flops / FLOPS_A_THREAD)))


def _seconds(
    spec: Spec, layout: Layout, hosts: Sequence[HostShape], busiest: list[tree.Span], link: float
) -> float:
    """The modelled time of a step, which is its `busiest` replica's. `link` is in bytes/s."""
    graph, tp = spec.graph, layout.tp
    passes = sum(len(tree.split(node, layout.micro_batch)) for node in busiest)
    seconds = _leaves(busiest) * max(1, graph.flops) * graph.leaf_rows / tp / CORE_FLOPS
    seconds /= 2 if graph.precision == "bf16" else 1
    width = max(math.prod(info.shape[1:]) for info in graph.parameters)
    seconds *= 1 + COST_OF_DOUBLING_TP * math.log2(tp) / math.sqrt(width)
    elements = sum(dense_sizes(graph, tp))
    seconds += passes * (elements * PASS_SECONDS_AN_ELEMENT + len(graph.uses) * PASS_SECONDS_A_USE)
    seconds += elements * MERGE_SECONDS_AN_ELEMENT * (layout.replicas > 1)
    seconds *= COST_OF_RECOMPUTING if layout.recompute else 1
    seconds *= 1 if all(map(layout.all_share_on, range(len(hosts)))) else COST_OF_SPANNING_HOSTS
    cores = [
        min(threads, max(1, host.cores // used))
        for threads, host, used in zip(layout.threads, hosts, layout.ranks, strict=True)
        if used
    ]
    seconds /= math.pow(min(cores), THREAD_SCALING)
    # Transfers hide behind one pass only: the last backward, and the next step's first forward.
    # They are capped, or on a link that is the limit every layout would tie.
    transfer = least_traffic(spec, len(cores)) / link
    return seconds + max(0, min(transfer, seconds) - seconds / passes)


def _leaves(nodes: list[tree.Span]) -> int:
    return sum(node.size for node in nodes)
