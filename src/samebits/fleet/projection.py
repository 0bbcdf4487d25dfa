"""How long `plan` expects the fleet's step to take. journal/planning-a-fleet.md has the fit."""

import math
from collections.abc import Sequence
from statistics import fmean

from samebits.fleet import parcels
from samebits.fleet.shape import Shape
from samebits.graph.cuts import whole
from samebits.layout.timing import CORE_SECONDS_A_BYTE
from samebits.optim import matrices, newton_schulz, optimizer
from samebits.optim.state_shards import shards_of
from samebits.planning.costs import COST_OF_RECOMPUTING, THREAD_SCALING
from samebits.planning.segment_costs import node_flops
from samebits.planning.steps import StepSeconds
from samebits.runtime.recomputed_blocks import computed_twice
from samebits.spec import Spec

# Fitted on real runs of the 2B model on about 12 hosts, and of the 9B model on 30.
FRAME_BYTES = 0.45  # of each value of a leaf's gradient
DIFFERENCE_BYTES = 0.2  # of each weight's change in a step
COST_OF_MUON = 2.7  # its products, with the update, over their arithmetic at training's rate
WAITING = 2.5  # what the work on the traffic costs a step, over its own time on all cores
# Fitted on small models on one machine. A host process does these on one core, however many it has.
SECONDS_A_MESSAGE = 1e-3  # for a shard's frame, or the difference of its weights
SECONDS_A_MATRIX = 4e-3  # of Muon's, beside its arithmetic
SECONDS_A_COMMIT = 0.15
WATCHING_CORES = 0.07  # that reports and spot checks take all the time

BYTES_A_DOUBLING = 1 / 16  # of a parcel's leaves, whose sums then need half a bit more


def traffic(spec: Spec, shape: Shape, hosts: int, leaves: int) -> int:
    """What a host sends in a step: each of its parcels' sums, and its shards' new weights."""
    values, frames = sum(info.real_size for info in spec.graph.parameters if info.trainable), 0.0
    if leaves:
        size = _parcel_size(spec, shape, hosts, leaves)
        frames = (FRAME_BYTES + BYTES_A_DOUBLING * math.log2(size)) * leaves / size
    return round(values * (frames / hosts + DIFFERENCE_BYTES) * (1 - 1 / hosts))


def expected_step(
    spec: Spec, shape: Shape, cores: int, gflops: Sequence[float], byte: float, leaves: int
) -> StepSeconds:
    """For hosts of one `shape` whose cores have these rates. A link takes so long for a `byte`."""
    graph, hosts = spec.graph, len(gflops)
    a_core = 1e9 * fmean(gflops)
    a_host = a_core * min(shape.ranks * shape.threads**THREAD_SCALING, cores)
    leaf = graph.flops * graph.leaf_rows * _cost_of_recomputing(spec, shape) / a_host
    hidden = (info for info in graph.parameters if optimizer.is_muon(spec, info))
    shapes = [matrix.shape for info in hidden for matrix in matrices.matrices_of(graph, info)]
    muon = COST_OF_MUON * sum(map(newton_schulz.flops, shapes)) / (a_core * cores * hosts)
    sent = traffic(spec, shape, hosts, leaves)
    compute, network = leaf * leaves / hosts, sent * CORE_SECONDS_A_BYTE / cores
    parcels_a_host = leaves / hosts / _parcel_size(spec, shape, hosts, leaves)
    messages = sum(len(x.uses) * parcels_a_host + 1 for x in shards_of(spec) if x.uses)
    serial = SECONDS_A_MESSAGE * messages + SECONDS_A_MATRIX * len(shapes) / hosts
    busy = (compute + muon + WAITING * network + serial) / (1 - WATCHING_CORES / cores)
    total = max(busy + SECONDS_A_COMMIT, sent * byte)
    a_round = leaf * shape.replicas
    if spec.train.delay:  # With few leaves, two steps last one leaf and its update together.
        total = max(total, (a_round + muon + network + sent * byte) / 2)
    else:  # All wait for the last leaf, and then for the new weights. No real run has tested this.
        rounds = math.ceil(leaves / (hosts * shape.replicas))
        total += (
            max(rounds * a_round - compute, a_round / 2) + traffic(spec, shape, hosts, 0) * byte
        )
    return StepSeconds(compute, sent * byte, total, muon)


def _parcel_size(spec: Spec, shape: Shape, hosts: int, leaves: int) -> float:
    return parcels.mean_size(spec, leaves, hosts * shape.replicas) if shape.has_sum else 1


def _cost_of_recomputing(spec: Spec, shape: Shape) -> float:
    graph = spec.graph
    segment = whole(graph)
    again = computed_twice(graph, segment, shape.recompute)
    if shape.attention_bytes:
        again = [index for index in again if graph.nodes[index].op != "attention"]
    once, twice = (sum(node_flops(graph, at) for at in each) for each in (segment.nodes, again))
    return 1 + (COST_OF_RECOMPUTING - 1) * (twice / once + max(shape.recompute - 1, 0))
