"""Which jobs take the fleet's step. samebits decides that as each generation begins."""

import math
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import cache

from msgspec.structs import replace

from samebits.config import LayoutWishes, Settings
from samebits.errors import NoMemory
from samebits.fleet.choose_shape import choose_shape
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.job.step_rows import RowReader
from samebits.layout.layout import HostShape
from samebits.optim.state_shards import shards_of
from samebits.spec import Spec

FEWEST_HOSTS = 2  # A lone host has no change to outlive.
SLOW_LEAF_FLOPS = 2e12  # about a second on a host, beside which a claim and a commit cost little
FLOPS_A_VALUE = 6000  # of a leaf, for each value that it streams. Coding then adds under a fifth.
# For a host in a step, without the delay. With less, the wait for each commit costs more than
# restarts would. See journal/fleet-without-the-delay.md.
SLOW_LEAVES_A_STEP = 16
ON_THE_FLEETS_STEP = ", on the fleet's step"  # after a layout's description
LEAST_SHARE = 256  # A joiner must hold one part in so many of the state, or one shard.
_MEMORY_BITS = 7  # that count of a host's memory, so that hosts of one kind get one shape


def why_not(
    job: Job, settings: Settings, hosts: Sequence[HostShape], has_checkpoint: bool
) -> str | None:
    """What keeps the job from the fleet's step on these hosts, if anything does."""
    if obstacles := list(obstacles_of(job.draft, settings, hosts, has_checkpoint)):
        return ", and ".join(obstacles)
    if 2 * sum(map(bool, shapes_for(job.draft, hosts, settings.layout))) <= len(hosts):
        return "half of the hosts or more lack the memory for the whole model"
    return "its dataset class has a fingerprint" if RowReader(job).is_stated else None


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
    values = sum(info.real_size for info in spec.graph.parameters if info.trainable)
    least = max(SLOW_LEAF_FLOPS, FLOPS_A_VALUE * values)
    if (rows := math.ceil(least / max(spec.graph.flops, 1))) > spec.graph.leaf_rows:
        yield f"its leaves are too quick without longer rows or train.leaf_rows = {rows:,}"
