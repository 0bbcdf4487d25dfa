"""Every rank's part in balancing: what it adds to the totals, and what it takes from the answer."""

from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from samebits.arithmetic.tree import Span
from samebits.layout.balancing import LoadBalancer
from samebits.layout.layout import Layout
from samebits.layout.timing import Speeds
from samebits.planning.costs import traffic_of
from samebits.spec import Spec
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Balancing, Totals, TotalsAllReduce
from samebits.transport.mesh import Mesh


class Rebalancing:
    """The all-reduce of a start's or a step's totals, whose answer may bring a new assignment."""

    def __init__(
        self, spec: Spec, layout: Layout, memory: HostMemory, mesh: Mesh, totals: TotalsAllReduce
    ) -> None:
        self._layout, self._memory, self._mesh, self._totals = layout, memory, mesh, totals
        self._speaks = mesh.rank == layout.ranks_on(memory.host).start
        self._held = 0, 0.0
        balances = layout.stack_levels is not None and mesh.rank == 0
        self._traffic = (
            traffic_of(spec.graph, layout, memory.buckets, memory.stage) if balances else None
        )
        self.balancer: LoadBalancer | None = None
        self._leaves = 0
        self._told: tuple[tuple[Span, ...], ...] = ()

    def start(self, part: Totals, leaves: int) -> Totals:
        """Here and in `step`, `leaves` are the next step's, which any new assignment is for."""
        pace, byte = self._memory.speeds.tolist()
        if self._speaks and pace:
            paces = {self._memory.host: pace / self._layout.tp}
            part = replace(part, balancing=Balancing(paces=paces, byte=byte))
        return self._totals.all_reduce(part, partial(self._after_start, leaves))

    def step(self, part: Totals, leaves: int) -> Totals:
        before, self._held = self._held, self._mesh.held
        held = self._held[0] - before[0], self._held[1] - before[1]
        part = replace(part, balancing=replace(part.balancing, held=held))
        total = self._totals.all_reduce(part, partial(self._after_step, leaves))
        if self._speaks and (told := total.balancing).paces:
            self._memory.speeds[:] = told.paces[self._memory.host] * self._layout.tp, told.byte
        return total

    def _begin(self, leaves: int, paces: Mapping[int, float], byte: float) -> None:
        """For a batch of a new size, all ranks take the even assignment unless told another."""
        if self._traffic:
            self.balancer = LoadBalancer(self._layout, leaves, self._traffic)
            self._leaves, self._told = leaves, self.balancer.assignment.subtrees
            self.balancer.remember(paces, byte)

    def _after_start(self, leaves: int, total: Totals) -> Totals:
        self._begin(leaves, total.balancing.paces, total.balancing.byte)
        return self._answer(total)

    def _after_step(self, leaves: int, total: Totals) -> Totals:
        if self.balancer:
            (nbytes, seconds), ranks = total.balancing.held, max(self._layout.ranks)
            byte = seconds / nbytes / ranks if nbytes else 0.0  # a host's ranks share its link
            with self._mesh.timeline.span("balance"):
                self.balancer.observe(_for_average_rows(total), total.seconds, byte)
                if leaves != self._leaves:
                    known = self.balancer.speeds() or Speeds((), 0.0)
                    self._begin(leaves, dict(enumerate(known.paces)), known.byte)
        return self._answer(total)

    def _answer(self, total: Totals) -> Totals:
        if not self.balancer:
            return total
        answer = total.balancing
        if speeds := self.balancer.speeds():
            answer = replace(answer, paces=dict(enumerate(speeds.paces)), byte=speeds.byte)
        if self._told != self.balancer.assignment.subtrees:
            self._told = self.balancer.assignment.subtrees
            answer = replace(answer, subtrees=self._told)
        return replace(total, balancing=answer)


def _for_average_rows(total: Totals) -> Mapping[int, float]:
    """Each host's seconds for rows of the step's mean cost, so that long rows don't look slow."""
    whole = total.balancing.whole_rows
    if not any(whole.values()):
        return total.compute
    scale = sum(total.compute.values()) / sum(whole.values())
    return {host: seconds * scale for host, seconds in whole.items()}
