"""How long `plan` expects a step to take. journal/cost-model.md compares it with real runs."""

import heapq
import math
import random
from collections.abc import Callable
from functools import partial
from statistics import NormalDist, fmean
from typing import NamedTuple

from samebits.layout.assignment import BatchAssignment
from samebits.layout.balancing import fastest
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.layout.timing import CORE_SECONDS_A_BYTE, Speeds, Traffic, step_seconds
from samebits.planning.costs import COST_OF_RECOMPUTING, CostModel, leaf_seconds
from samebits.planning.pipeline_steps import Pace, Pipeline, Simulation
from samebits.planning.segment_costs import matrix_flops, node_flops
from samebits.runtime.crossing import frame_bytes
from samebits.runtime.recomputed_blocks import computed_twice

DRAWS = 8  # of the hosts' speeds, for the mean step
# Fitted on 16 hosts. Muon's products, with the update, over their arithmetic at training's rate:
COST_OF_MUON = 2
BUSY = 0.96  # the part of the time in which hosts with a delay have work
# Fitted on 64 hosts. The slowest one's leaf grows as their number to this power, times the jitter.
STRAGGLING = 2.5
COST_OF_A_HOP = 3  # between stages, over its time on an idle link. Fitted on 64 hosts.
MOST_SIMULATED = 12  # leaves for each replica. They fill the stages, so further ones add alike.


class StepSeconds(NamedTuple):
    compute: float  # on the busiest replica, or with a delay on the average one
    link: float  # on the busiest host
    total: float
    muon: float  # what orthogonalizing adds to the step


def expected_step(
    costs: CostModel, speeds: Speeds, jitter: float, cores: int, leaves: int
) -> StepSeconds:
    """For hosts that have `speeds` when alone, and so many `cores`.

    `jitter` is the standard deviation of a pace from step to step, as a fraction.
    """
    if costs.layout.stages:
        return _in_stages(costs, speeds, jitter, cores, leaves)
    spec, layout, traffic = costs.spec, costs.layout, costs.links[0]
    # A pass waits for each of its collectives, so nothing hides those that cross the link.
    tp_byte = speeds.byte + CORE_SECONDS_A_BYTE / cores
    alone = (pace + costs.tp_traffic(host) * tp_byte for host, pace in enumerate(speeds.paces))
    network = (traffic.weights + traffic.gradient) * CORE_SECONDS_A_BYTE / cores
    more = network * min(1, layout.replicas / leaves)
    beside = speeds._replace(paces=tuple(pace + more for pace in alone))

    if spec.graph.integer_sums:
        counts, gradients = _claimed(layout, leaves, beside), 1
        passes = _mean(partial(_claimed_seconds, layout, counts, traffic), beside, jitter)
    else:
        assignment = fastest(BatchAssignment.even(layout, leaves), traffic, beside)
        counts = list(map(assignment.leaves_of, range(layout.replicas)))
        gradients = max(len(assignment.shipped_by(host, 0)) for host in costs.hosts)
        passes = _mean(partial(step_seconds, assignment, traffic), beside, jitter)
    for_tp = max(map(costs.tp_traffic, costs.hosts)) * leaves / layout.replicas
    link = (traffic.weights + gradients * traffic.gradient + for_tp) * speeds.byte

    # Nothing hides the matrices' way to their homes, the products, or the way back.
    products = [_muon_seconds(costs, host, speeds) for host in costs.hosts]
    ways = 2 * max(max(costs.matrix_traffic(host)) for host in costs.hosts) * speeds.byte
    muon = max(products) + ways
    if not spec.train.delay:
        paces = _by_replica(layout, speeds)
        compute = max(count * pace for count, pace in zip(counts, paces, strict=True))
        return StepSeconds(compute, link, passes + muon, muon)

    # Nobody waits, unless the link is full, or a whole step takes longer than two steps' work.
    busy = _flowing(layout, leaves, beside) + fmean(products)
    late = fmean(speeds.paces) * (len(costs.hosts) ** (STRAGGLING * jitter) - 1)
    total = max(busy / BUSY, link + ways, (passes + late + muon) / 2)
    return StepSeconds(_flowing(layout, leaves, speeds), link, total, fmean(products))


def _in_stages(
    costs: CostModel, speeds: Speeds, jitter: float, cores: int, leaves: int
) -> StepSeconds:
    """`speeds` are those of hosts that had the whole model."""
    spec, layout, delay = costs.spec, costs.layout, costs.spec.train.delay
    products = {host: _muon_seconds(costs, host, speeds) for host in costs.hosts}
    paces: list[dict[int, Pace]] = []
    compute = 0.0
    for stage in costs.stages:
        forward, backward = _shares_of_a_leaf(costs, stage)
        rate = sum(layout.ranks[host] / layout.tp / speeds.paces[host] for host in stage.hosts)
        compute = max(compute, leaves * (forward + backward) / rate)
        paces.append({})
        for replica in layout.replicas_in(stage.number):
            host = layout.host_of(replica * layout.tp)
            # The network takes the same cores, and with a delay so does the last step's update.
            beside = costs.traffic(host) * CORE_SECONDS_A_BYTE / cores + delay * products[host]
            more = beside * min(1, len(stage.ranks) / layout.tp / leaves) / 2
            alone = speeds.paces[host]
            paces[-1][replica] = Pace(forward * alone + more, backward * alone + more)

    ways = 2 * max(max(costs.matrix_traffic(host)) for host in costs.hosts) * speeds.byte
    muon = max(products.values()) + ways
    tails = max(link.last_bucket + link.first_weights for link in costs.links) * speeds.byte
    cuts = (stage.segment.start for stage in costs.stages[1:])
    hops = [frame_bytes(spec.graph, cut.values) * speeds.byte * COST_OF_A_HOP for cut in cuts]
    pipeline = Pipeline(paces, [stage.slots for stage in costs.stages], hops, tails + muon, delay)

    def simulated(count: int) -> float:
        return Simulation(pipeline, count, jitter).step_seconds()

    some = min(leaves, MOST_SIMULATED * layout.replicas)
    total = simulated(some)
    if some < leaves:
        total += (leaves - some) * (total - simulated(some // 2)) / (some - some // 2)
    link = max(map(costs.traffic, costs.hosts)) * speeds.byte
    total = max(total, link, compute)
    return StepSeconds(compute, link, total, fmean(products.values()) if delay else muon)


def _shares_of_a_leaf(costs: CostModel, stage: Stage) -> Pace:
    """The parts of a whole model's pass that a stage's two halves take."""
    graph = costs.spec.graph
    whole = sum(node_flops(graph, index) for each in costs.stages for index in each.segment.nodes)
    own = {index: node_flops(graph, index) / whole for index in stage.segment.nodes}
    again = sum(own[index] for index in computed_twice(graph, stage.segment, stage.recompute))
    forward = COST_OF_RECOMPUTING - 1
    return Pace(forward * sum(own.values()), (1 - forward) * sum(own.values()) + forward * again)


def _by_replica(layout: Layout, speeds: Speeds) -> list[float]:
    return [max(speeds.paces[host] for host in hosts) for hosts in layout.replica_hosts()]


def _flowing(layout: Layout, leaves: int, speeds: Speeds) -> float:
    """The leaves over the replicas' summed rates."""
    return leaves / sum(1 / pace for pace in _by_replica(layout, speeds))


def _claimed(layout: Layout, leaves: int, speeds: Speeds) -> list[int]:
    """How many leaves each replica takes, if each goes to the one that would finish it first."""
    paces, counts = _by_replica(layout, speeds), [0] * layout.replicas
    ends = sorted((pace, replica) for replica, pace in enumerate(paces))
    for _ in range(leaves):
        end, replica = ends[0]
        counts[replica] += 1
        heapq.heapreplace(ends, (end + paces[replica], replica))
    return counts


def _claimed_seconds(layout: Layout, counts: list[int], traffic: Traffic, speeds: Speeds) -> float:
    return max(
        count * pace + traffic.waits(pace, pace, 1, speeds.byte)
        for count, pace in zip(counts, _by_replica(layout, speeds), strict=True)
        if count
    )


def _muon_seconds(costs: CostModel, host: int, speeds: Speeds) -> float:
    flops = sum(matrix_flops(costs.spec.graph, matrix.shape) for matrix in costs.homes[host])
    leaves = flops / costs.layout.ranks[host] / leaf_seconds(costs.spec.graph, costs.layout, 1)
    return leaves * speeds.paces[host] * COST_OF_MUON


def _mean(seconds: Callable[[Speeds], float], speeds: Speeds, jitter: float) -> float:
    """It is longer than with steady speeds, since some host or other is late in each step."""
    hosts, chance = len(speeds.paces), random.Random(0)
    spread = [NormalDist().inv_cdf((at + 0.5) / hosts) * jitter for at in range(hosts)]

    def draw() -> float:
        pairs = zip(speeds.paces, chance.sample(spread, hosts), strict=True)
        return seconds(speeds._replace(paces=tuple(pace * math.exp(by) for pace, by in pairs)))

    return fmean(draw() for _ in range(DRAWS if jitter else 1))
