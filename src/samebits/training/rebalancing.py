"""Every rank's part in balancing: what it adds to the totals, and what it takes from the answer."""

from collections.abc import Sequence

from msgspec.structs import replace

from samebits.layout.balancing import LoadBalancer
from samebits.layout.costs import CostModel
from samebits.layout.layout import Layout
from samebits.layout.stages import Stage
from samebits.spec import Spec
from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce
from samebits.transport.mesh import Mesh


class Rebalancing:
    """The all-reduce of a start's or a step's totals, whose answer may bring new stages."""

    def __init__(
        self, spec: Spec, layout: Layout, memory: HostMemory, mesh: Mesh, totals: TotalsAllReduce
    ) -> None:
        self._layout, self._memory, self._mesh, self._totals = layout, memory, mesh, totals
        self._speaks = mesh.rank == layout.ranks_on(memory.host).start
        self._held = 0, 0.0
        self.balancer: LoadBalancer | None = None
        if layout.replica_bytes and not mesh.rank:
            costs = CostModel(spec, layout, memory.buckets)
            self.balancer = LoadBalancer(costs.workload(), costs.room())
        self._told: Sequence[Stage] = memory.even_assignment.stages

    def start(self, part: Totals) -> Totals:
        pace, byte = self._memory.speeds.tolist()
        if self._speaks and pace:
            part = replace(part, paces={self._memory.host: pace / self._layout.tp}, byte=byte)
        return self._totals.all_reduce(part, self._after_start)

    def step(self, part: Totals) -> Totals:
        before, self._held = self._held, self._mesh.held
        held = self._held[0] - before[0], self._held[1] - before[1]
        total = self._totals.all_reduce(replace(part, held=held), self._after_step)
        if self._speaks and total.paces:
            self._memory.speeds[:] = total.paces[self._memory.host] * self._layout.tp, total.byte
        return total

    def _after_start(self, total: Totals) -> Totals:
        if self.balancer:
            self.balancer.remember(total.paces, total.byte)
        return self._answer(total)

    def _after_step(self, total: Totals) -> Totals:
        if self.balancer:
            (nbytes, seconds), ranks = total.held, max(self._layout.ranks)
            byte = seconds / nbytes / ranks if nbytes else 0.0  # a host's ranks share its link
            with self._mesh.timeline.span("balance"):
                self.balancer.observe(total.compute, total.seconds, byte)
        return self._answer(total)

    def _answer(self, total: Totals) -> Totals:
        if not self.balancer:
            return total
        if speeds := self.balancer.speeds():
            total = replace(total, paces=dict(enumerate(speeds.paces)), byte=speeds.byte)
        before, self._told = self._told, self.balancer.stages
        return total if before == self._told else replace(total, stages=tuple(self._told))
