"""The fork server's part in keeping leaves: it seals its ranks' sums for the next ranks."""

import time
from typing import NamedTuple

from samebits.cluster.protocol.kept_leaves import spoils_sums, steps_kept
from samebits.cluster.protocol.messages import Stepped, Trouble
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.layout.layout import Layout
from samebits.spec import Spec
from samebits.system import machine
from samebits.training.host_memory import HostMemory
from samebits.training.kept_leaves.sealed import SealedSums
from samebits.training.kept_leaves.sealing import Sealer
from samebits.zero.integer.progress import POLL_SECONDS

SLACK_SECONDS = 0.25  # for a rank to end the term in hand, beyond twice its longest so far
SPARE_MEMORY_A_STEP = 0.4  # of what is free while ranks run. Two steps may be open.


class _Generation(NamedTuple):
    plan: GenerationPlan
    spec: Spec
    layout: Layout
    stage: int

    @property
    def work(self) -> tuple[object, ...]:
        """What must stay the same for a host to keep sums.

        Later spot checks must be of the kernels that computed them. With stages, the cuts and the
        TP degree also decide what each rank receives for a leaf.
        """
        cuts = [(stage.first_node, self.layout.tp) for stage in self.layout.stages]
        return self.spec.hash, self.layout.isa, cuts, self.stage


class LeafKeeper:
    """Sealed sums stay until their step is applied, so that they outlast further faults too."""

    def __init__(self) -> None:
        self._sealed: list[SealedSums] = []
        self._last: _Generation | None = None
        self._memory: HostMemory | None = None  # while its accumulators may be worth sealing
        self._applied = 0
        self._room = 0  # in bytes, for one step's sealed sums

    def begin(self, plan: GenerationPlan, spec: Spec, layout: Layout, memory: HostMemory) -> None:
        """Before the ranks fork. Gives them the sums that they may offer, and drops all others."""
        new = _Generation(plan, spec, layout, memory.stage.number)
        steps = range(0)
        if self._sealed and self._last and self._last.work == new.work:
            steps = steps_kept(self._last.plan, plan, spec.train.delay)
        self._keep([x for x in self._sealed if x.offer.step in steps and x.is_intact()])
        memory.sealed = self._sealed
        self._last, self._applied = new, plan.step
        self._memory = memory if memory.ledgers else None

    def hear(self, report: object) -> None:
        """A rank's trouble, or what all the ranks have reported."""
        if isinstance(report, Stepped):
            self._applied = report.record.step
            self._keep([each for each in self._sealed if each.offer.step > self._applied])
        elif isinstance(report, Trouble) and spoils_sums(report):
            self._last = self._memory = None

    def pause(self, most_seconds: float) -> None:
        """Before the ranks are killed. The sums of one that is too slow or hangs are not kept."""
        if not self._memory:
            return
        progress = self._memory.integers.progress
        progress.pause()
        self._room = int(SPARE_MEMORY_A_STEP * machine.available_memory())
        if self._last and (spare := self._last.layout.save_bytes) is not None:
            self._room = min(self._room, spare // 2)  # A load needs memory that is free just now.
        deadline = time.monotonic() + min(
            SLACK_SECONDS + 2 * progress.longest_seconds, most_seconds
        )
        while time.monotonic() < deadline:
            if all(map(progress.is_between_terms, self._memory.ledgers)):
                return
            time.sleep(POLL_SECONDS)

    def seal(self) -> None:
        """Once the ranks are dead, and before anything else uses their memory."""
        memory, self._memory = self._memory, None
        if not (memory and self._last):
            return
        ledgers = ((rank, ledger.read()) for rank, ledger in memory.ledgers.items())
        notes = {rank: steps for rank, steps in ledgers if steps is not None}
        if len(notes) < len(memory.ledgers):
            return
        plan, spec, layout, _ = self._last
        sealer = Sealer(spec, layout, memory, notes)
        for step in sorted({step for steps in notes.values() for step in steps}):
            if step > self._applied and (sealed := sealer.seal(step, plan.generation, self._room)):
                self._sealed.append(sealed)

    def abandon(self) -> None:
        """The accumulators are not to be sealed."""
        self._memory = None

    def _keep(self, kept: list[SealedSums]) -> None:
        for each in self._sealed:
            if each not in kept:
                each.release()
        self._sealed = kept
