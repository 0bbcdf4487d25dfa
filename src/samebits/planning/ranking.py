"""A quick estimate of a step that only ranks layouts: ratios matter, and absolute values don't."""

import math
from collections.abc import Sequence

from samebits.arithmetic import tree
from samebits.arithmetic.precision import PRECISIONS, Format
from samebits.graph.graph import Graph
from samebits.layout.assignment import leaves_in
from samebits.layout.layout import HostShape, Layout
from samebits.layout.timing import Speeds
from samebits.planning.costs import CostModel, leaf_seconds, least_traffic, slowdown
from samebits.planning.steps import expected_step
from samebits.spec import Spec
from samebits.zero.buckets import dense_sizes, local_shape

CORE_FLOPS = 1e11  # in float32
SPEEDUP = {Format.FP32: 1, Format.BF16: 2, Format.INT8: 3}  # of a step, by its linear layers
# Without layout.link_gbit, on the fast side: a slow link is a guess, and what it buys a sure cost.
LINK_BYTES = 3e9
PASS_SECONDS_AN_ELEMENT = 0.6e-9  # reading and packing a weight twice, and adding its gradient
MERGE_SECONDS_AN_ELEMENT = 0.6e-9  # handing a replica's gradient to its owner
# On one host, each further pass takes every replica's weights and gradient over one memory bus.
BUS_SECONDS_AN_ELEMENT = 0.13e-9
CACHED_ELEMENTS = 1 << 23
WAVE_SECONDS = 10e-3  # handing over each further gradient, and the replicas' waits for each other
PASS_SECONDS_A_USE = 20e-6  # calls and waits around one layer
# Each doubling of a TP group adds this over the model's width: for narrower products, traffic
# between cores, and waiting for the slowest rank in calls that are too small to steal from.
COST_OF_DOUBLING_TP = 32
COST_OF_SPANNING_HOSTS = 3.0
JITTER = 0.1


def usual_core_flops(graph: Graph) -> float:
    return CORE_FLOPS * SPEEDUP[PRECISIONS[graph.precision].linear]


def rough_seconds(
    spec: Spec,
    layout: Layout,
    hosts: Sequence[HostShape],
    busiest: list[tree.Span],
    link_gbit: float | None,
) -> float:
    """The `busiest` replica's step, without a `CostModel`, so that every layout can be ranked.

    It adds the overheads that tell layouts apart, which a rate measured over whole steps includes.
    """
    graph, tp = spec.graph, layout.tp
    passes = sum(len(tree.split(node, layout.micro_batch)) for node in busiest)
    seconds = leaves_in(busiest) * leaf_seconds(graph, layout, usual_core_flops(graph))
    width = max(math.prod(info.shape[1:]) for info in graph.parameters)
    seconds *= 1 + COST_OF_DOUBLING_TP * math.log2(tp) / width
    elements = sum(dense_sizes(graph, tp))
    read = elements + sum(math.prod(local_shape(info, tp)) for info in graph.frozen_matrices)
    seconds += passes * (read * PASS_SECONDS_AN_ELEMENT + len(graph.uses) * PASS_SECONDS_A_USE)
    seconds += elements * MERGE_SECONDS_AN_ELEMENT * (layout.replicas > 1)
    if layout.replicas > 1 and layout.on_one_host:
        bus = max(0, elements - CACHED_ELEMENTS) * layout.size * BUS_SECONDS_AN_ELEMENT
        seconds += (passes - 1) * (bus + WAVE_SECONDS * layout.waves)
    seconds *= 1 if all(map(layout.groups_fit_on, range(len(hosts)))) else COST_OF_SPANNING_HOSTS
    cores = [
        min(threads, max(1, host.cores // used))
        for threads, host, used in zip(layout.threads, hosts, layout.ranks, strict=True)
        if used
    ]
    seconds *= slowdown(layout, min(cores))
    # Transfers hide behind one pass only: the last backward, and the next step's first forward.
    # They are capped, or on a link that is the limit every layout would tie.
    transfer = least_traffic(spec, len(cores)) / link_bytes(link_gbit)
    return seconds + max(0, min(transfer, seconds) - seconds / passes)


def simulated_seconds(costs: CostModel, link_gbit: float | None) -> float:
    """The step that `plan` expects of usual cores. `rough_seconds` doesn't cover stages."""
    graph, layout = costs.spec.graph, costs.layout
    leaf = leaf_seconds(graph, layout, usual_core_flops(graph))
    paces = tuple(leaf * slowdown(layout, threads) for threads in layout.threads)
    speeds = Speeds(paces, 1 / link_bytes(link_gbit))
    cores = max(layout.ranks) * max(layout.threads)
    return expected_step(costs, speeds, JITTER, cores, graph.leaves).total


def link_bytes(link_gbit: float | None) -> float:
    return LINK_BYTES if link_gbit is None else link_gbit * 1e9 / 8
