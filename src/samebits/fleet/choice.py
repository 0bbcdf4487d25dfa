"""Which jobs take the fleet's step. samebits decides that as each generation begins."""

import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import cache

from msgspec.structs import replace

from samebits.config import LayoutWishes, Settings
from samebits.errors import NoMemory, Refused, SamebitsError
from samebits.fleet import projection
from samebits.fleet.choose_shape import choose_shape
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.job.step_rows import RowReader
from samebits.layout.layout import HostShape
from samebits.optim.state_shards import shards_of
from samebits.planning import ranking
from samebits.planning.choose import choose_layout, outgrows_hosts
from samebits.planning.costs import CostModel
from samebits.planning.packing import as_computed
from samebits.spec import Spec

FEWEST_HOSTS = 2  # A lone host has no change to outlive.
SLOW_LEAF_FLOPS = 2e12  # about a second on a host, beside which a claim and a commit cost little
FLOPS_A_VALUE = 6000  # of a leaf, for each value that it streams. Coding then adds under a fifth.
# For a host in a step, without the delay. With less, the wait for each update costs more than
# restarts would. See journal/fleet-without-the-delay.md.
SLOW_LEAVES_A_STEP = 16
# The most that a calm step may be expected to take, over lockstep's. Changes of hosts cost lockstep
# more, so a job that expects them accepts more. See journal/choosing-the-step.md.
TIE, TIE_WITH_CHANGES = 1.05, 1.4
# Long rows let small jobs rehearse faults on this step, though it is slower. Those are any tiny
# model, and a small one whose passes skip nearly all of those rows.
TINY_VALUES, SMALL_VALUES, QUICK_LEAF_FLOPS = 1 << 20, 1 << 24, 1.25e11
ON_THE_FLEETS_STEP = ", on the fleet's step"  # after a layout's description
LEAST_SHARE = 256  # A joiner must hold one part in so many of the state, or one shard.
_MEMORY_BITS = 7  # that count of a host's memory, so that hosts of one kind get one shape


def why_not(
    job: Job,
    settings: Settings,
    hosts: Sequence[HostShape],
    has_checkpoint: bool,
    expects_changes: bool = False,
) -> str | None:
    """What keeps the job from the fleet's step on these hosts, if anything does."""
    if obstacles := list(obstacles_of(job.draft, settings, hosts, has_checkpoint)):
        return ", and ".join(obstacles)
    shapes = shapes_for(job.draft, hosts, settings.layout)
    fitting = [(host, shape) for host, shape in zip(hosts, shapes, strict=True) if shape]
    if 2 * len(fitting) <= len(hosts):
        return "half of the hosts or more lack the memory for the whole model"
    if RowReader(job).is_stated:
        return "its dataset class has a fingerprint"
    if _values(job.draft) <= TINY_VALUES or outgrows_hosts(job.draft, hosts):
        return None
    try:
        priced = as_computed(job.draft, job.data)
    except SamebitsError:  # The ranks will report that, or wait for it to pass.
        return "its leader can't read the data"
    leaf_flops = priced.graph.flops * priced.graph.leaf_rows
    if _values(priced) <= SMALL_VALUES and leaf_flops <= QUICK_LEAF_FLOPS:
        return None
    ratio = _over_lockstep(job.draft, priced, settings.layout, fitting)
    if ratio > (TIE_WITH_CHANGES if expects_changes or settings.cluster.notice else TIE):
        return f"a calm step should take {ratio:.2f} times as long on it as in lockstep"
    return None


def _over_lockstep(
    spec: Spec, priced: Spec, wishes: LayoutWishes, fleet: Sequence[tuple[HostShape, Shape]]
) -> float:
    """A calm step's time over lockstep's, or 0 if that would spread a replica over hosts.

    Both are `plan`'s estimates, at rates that are the same on every machine.
    """
    hosts = [host for host, _ in fleet]
    try:
        layout = choose_layout(spec, hosts, replace(wishes, stages=1))
    except Refused:
        return 0.0
    if not all(map(layout.groups_fit_on, range(len(hosts)))):
        return 0.0
    usual, shape = sorted(fleet, key=lambda x: (x[0].cores, x[0].memory))[len(fleet) // 2]
    gflops = [ranking.usual_core_flops(spec.graph) / 1e9 * x.cores / usual.cores for x in hosts]
    byte = 1 / ranking.link_bytes(wishes.link_gbit)
    step = projection.expected_step(priced, shape, usual.cores, gflops, byte, spec.graph.leaves)
    return step.total / ranking.simulated_seconds(CostModel(priced, layout), wishes.link_gbit)


def shapes_for(
    spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes, joiners: int = 0
) -> list[Shape | None]:
    """Each host's, or None if it has too little memory for an even share of the state.

    With `joiners`, they are only those of the last so many hosts. Each of those gets the largest
    share that it can hold, since the table keeps to every host's capacity.
    """
    most = max(min(len(shards_of(spec)), LEAST_SHARE), len(hosts)) if joiners else len(hosts)

    @cache
    def as_one_of(count: int, host: HostShape) -> Shape | None:
        try:
            return choose_shape(spec, host, wishes, count)
        except NoMemory:
            return None

    def shape_for(host: HostShape) -> Shape | None:
        if as_one_of(len(hosts), host) or not as_one_of(most, host):
            return as_one_of(len(hosts), host)
        fewest = bisect_left(range(most), True, len(hosts), key=lambda n: bool(as_one_of(n, host)))
        return as_one_of(fewest, host)

    def rounded(host: HostShape) -> HostShape:
        shift = max(host.memory.bit_length() - _MEMORY_BITS, 0)
        return replace(host, memory=host.memory >> shift << shift, zone="")

    return [shape_for(rounded(host)) for host in hosts[-joiners:]]


def obstacles_of(
    spec: Spec, settings: Settings, hosts: Sequence[HostShape], is_saved: bool
) -> Iterator[str]:
    """The reasons that need no data, and no search for a shape."""
    wishes = settings.layout
    if len(hosts) < FEWEST_HOSTS:
        yield "it has only one host"
    if not spec.graph.integer_sums:
        yield 'it lacks train.gradients = "integer"'
    elif not settings.checkpoint.saves_sums:
        yield "it lacks checkpoint.sums = true"
    elif not (spec.uncapped_sums or is_saved):
        yield "an earlier release's sums can't be streamed before the first checkpoint"
    if (wishes.stages or 1) > 1 or any(host.ranks < (wishes.tp or 1) for host in hosts):
        yield "[layout] spreads a replica over several hosts"
    least = SLOW_LEAVES_A_STEP * SLOW_LEAF_FLOPS / max(spec.graph.flops, 1)  # rows
    if not spec.train.delay and least > max(spec.train.batch / len(hosts), spec.graph.leaf_rows):
        yield f"its steps are too quick without train.batch = {math.ceil(least * len(hosts)):,}"
    if spec.fed:
        yield "it has a feed"
    if settings.trace.first:
        yield "it has trace.first"
    # A leaf's whole gradient may be coded and sent alone, so its passes must take much longer.
    # Quicker leaves were slower than lockstep even in parcels. See journal/fleet-parcels.md.
    least = max(SLOW_LEAF_FLOPS, FLOPS_A_VALUE * _values(spec))
    if (rows := math.ceil(least / max(spec.graph.flops, 1))) > spec.graph.leaf_rows:
        yield f"its leaves are too quick without longer rows or train.leaf_rows = {rows:,}"


def _values(spec: Spec) -> int:
    return sum(info.real_size for info in spec.graph.parameters if info.trainable)
