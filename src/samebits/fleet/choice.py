"""Which jobs take the fleet's step. samebits decides that as each generation begins."""

from collections.abc import Sequence
from functools import cache

from msgspec.structs import replace

from samebits.config import LayoutWishes, Settings
from samebits.errors import NoMemory
from samebits.fleet.choose_shape import choose_shape
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.job.step_rows import RowReader
from samebits.layout.layout import HostShape
from samebits.spec import Spec

FEWEST_HOSTS = 2  # A lone host has no change to outlive.
SLOW_LEAF_FLOPS = 2e12  # about a second on a host, beside which a claim and a commit cost little
FLOPS_A_VALUE = 6000  # of a leaf, for each value that it streams. Coding then adds under a fifth.
_MEMORY_BITS = 7  # that count of a host's memory, so that hosts of one kind get one shape


def serves(job: Job, settings: Settings, hosts: Sequence[HostShape], has_checkpoint: bool) -> bool:
    """Whether the job takes the fleet's step on these hosts. Most must have the memory for it."""
    if not (_can_take(job, settings, hosts, has_checkpoint) and _pays(job.spec, hosts)):
        return False
    return 2 * sum(map(bool, shapes_for(job.spec, hosts, settings.layout))) > len(hosts)


def shapes_for(spec: Spec, hosts: Sequence[HostShape], wishes: LayoutWishes) -> list[Shape | None]:
    """Each host's, or None if it has too little memory."""

    @cache
    def shape_for(host: HostShape) -> Shape | None:
        try:
            return choose_shape(spec, host, wishes, len(hosts))
        except NoMemory:
            return None

    def rounded(host: HostShape) -> HostShape:
        shift = max(host.memory.bit_length() - _MEMORY_BITS, 0)
        return replace(host, memory=host.memory >> shift << shift, zone="")

    return [shape_for(rounded(host)) for host in hosts]


def _can_take(job: Job, settings: Settings, hosts: Sequence[HostShape], is_saved: bool) -> bool:
    """Earlier releases' sums can't be streamed in a run's first steps."""
    spec, wishes = job.spec, settings.layout
    has_sums = spec.graph.integer_sums and spec.train.delay and settings.checkpoint.saves_sums
    spans_hosts = (wishes.stages or 1) > 1 or any(x.ranks < (wishes.tp or 1) for x in hosts)
    has_held_out = job.held_out is not None or job.held_out_sets
    if not has_sums or spans_hosts or has_held_out or spec.fed or settings.trace.first:
        return False
    return (spec.uncapped_sums or is_saved) and not RowReader(job).is_stated


def _pays(spec: Spec, hosts: Sequence[HostShape]) -> bool:
    """Each leaf's whole gradient is coded and sent alone, so its passes must take much longer."""
    graph = spec.graph
    values = sum(info.real_size for info in graph.parameters if info.trainable)
    is_slow = graph.flops * graph.leaf_rows >= max(SLOW_LEAF_FLOPS, FLOPS_A_VALUE * values)
    return is_slow and len(hosts) >= FEWEST_HOSTS
