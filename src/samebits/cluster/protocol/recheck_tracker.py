"""Follows a generation that rechecks committed steps, and commits none."""

from collections.abc import Callable

from msgspec.structs import replace

from samebits.cluster.protocol.commit_tracker import RUN_AHEAD, CommitTracker
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.rulings import Ruling
from samebits.cluster.protocol.search import Comparison, Recheck
from samebits.cluster.protocol.tracker import History
from samebits.results.record import StepRecord
from samebits.results.spot_checks import Round
from samebits.store.log.entries import RunState
from samebits.trust.rechecks import Agreement

# Gets the steps that agreed, the last step that was compared, and how that differed, if it did.
Judge = Callable[[Agreement, int, str | None], Ruling]


class RecheckTracker(CommitTracker):
    """Compares a recheck's steps with the log.

    It has a `ruling` at the first difference, or at the recheck's last step.

    If that would end the job, ranks that `can_name_a_host` first go on until the spot checks have
    cleared that step. If they find a bad host meanwhile, the job goes on without it.
    """

    def __init__(
        self,
        plan: GenerationPlan,
        history: History,
        now: float,
        recheck: Recheck,
        state: RunState,
        judge: Judge,
        can_name_a_host: bool,
    ) -> None:
        super().__init__(plan, history, now)
        self.recheck = recheck
        self.last_step = recheck.last
        self.comparison = Comparison(plan.step, history.logged, state)
        self.ruling: Ruling | None = None
        self._judge = judge
        self._can_name_a_host = can_name_a_host
        self._ruled_at = 0

    @property
    def is_saving(self) -> bool:
        return self.ruling is None

    @property
    def orders(self) -> Orders:
        orders = super().orders
        if self.ruling:
            return replace(orders, limit=self.whole_step + RUN_AHEAD, trial=True)
        return replace(orders, limit=min(orders.limit, self.last_step))

    def _on_whole(self, record: StepRecord, checks: Round | None) -> None:
        step = self.whole_step = record.step
        if not self.ruling:
            difference = self.comparison.add(record)
            if not difference and step < self.last_step:
                self.committed, self.digests[step] = step, record.digest
                return
            self.ruling = self._judge(self.comparison.agreement, step, difference)
            self._ruled_at = step
            self._written, self.saving_since = {}, None
        is_cleared = checks is not None and checks.cleared > self._ruled_at
        waits = self.ruling.failure and self._can_name_a_host
        self.stopped |= not waits or is_cleared or step == self.plan.until
