"""Fills a host's working copies of the weights from the owners' rows.

With `train.delay`, step t + 2 reads weights from step t's update: the master weights, moved on by
that update's change. Odd and even steps then each have a working copy, and a `turn` says which.
"""

from collections.abc import Sequence

from samebits.training.host_memory import HostMemory
from samebits.training.totals import Totals, TotalsAllReduce
from samebits.zero.all_gather import WeightAllGather
from samebits.zero.sharded_optimizer import ShardedOptimizer


class WorkingCopies:
    """One rank's part. `applied` is the last step whose update the master weights have.

    `later` is as in `ShardedOptimizer.write_copy`.
    """

    def __init__(
        self,
        memory: HostMemory,
        all_gathers: Sequence[WeightAllGather],
        optimizer: ShardedOptimizer,
        totals: TotalsAllReduce,
    ) -> None:
        self._memory, self._optimizer, self._totals = memory, optimizer, totals
        self.all_gathers = all_gathers  # by turn

    def all_gather_for(self, step: int) -> WeightAllGather:
        """The all-gather of the working copy that `step` reads, and its update then writes."""
        return self.all_gathers[self._memory.turn_of(step)]

    def wait_for_all(self) -> None:
        for each in self.all_gathers:
            each.wait_for_all()

    def all_gather_now(self, step: int, applied: int, later: int | None) -> None:
        """An all-gather apart from any update, into the working copy that `step` reads."""
        self.wait_for_all()
        buckets = self.all_gather_for(step).expect(applied)
        self._totals.all_reduce(Totals(f"the weights for step {step}", self._optimizer.rank))
        self.write_and_send(step, applied, buckets, later)

    def write_and_send(
        self, step: int, applied: int, buckets: list[int], later: int | None
    ) -> None:
        all_gather, turn = self.all_gather_for(step), self._memory.turn_of(step)
        all_gather.begin_writing(0 if later is None else step)
        if is_read := self._memory.copies[turn].is_read_early:
            self._optimizer.confirm_copy(turn, later or 0)
        for bucket in buckets:
            if not is_read:
                self._optimizer.write_copy(bucket, turn, later)
            all_gather.send(bucket, applied)

    def check_read_by(self, step: int) -> None:
        """Checks the weights that this step read, and that no update here will check."""
        self.wait_for_all()  # The next weights come as differences from the latest.
        self.all_gather_for(step).check_received(self.all_gathers[0])
        self._optimizer.check_frozen()

    def check_all(self, applied: int) -> None:
        for each in self.all_gathers:
            each.wait_for_all()
            each.check_now()
        self._optimizer.check_all(self._memory.turn_of(applied))
