"""How the ranks of a fed run get each step's rows.

One rank stores them, and all learn their hash. It gets them from the server in `feeders`.
"""

from collections.abc import Callable

from samebits.data.dataset import Dataset
from samebits.data.feed import Signalled
from samebits.errors import Unavailable
from samebits.job.definition import MakeRows
from samebits.store.fed_rows import FedRows
from samebits.training.totals import STOP, Totals, TotalsAllReduce


class Feeding:
    """One rank's part in getting a feed's rows. With other data it does nothing.

    Every rank makes the same calls. The last that can `make` rows provides them, or else rank 0.
    """

    def __init__(
        self, rows: Dataset, make: MakeRows | None, rank: int, totals: TotalsAllReduce
    ) -> None:
        self._rows, self._make, self._rank, self._totals = rows, make, rank, totals
        self._provider: int | None = None
        self._fed = 0  # the last step that has its rows
        self.is_stopped = False  # whether the provider's host has had a stop signal

    def get_rows(self, step: int, wait_for_weights: Callable[[], None]) -> bool:
        """Returns False if the step is not committed, and no host will call the function."""
        if not isinstance(self._rows, FedRows) or step <= self._fed:
            return True
        if self._provider is None:
            offer = Totals("the feeder", self._rank, feeder=self._rank if self._make else 0)
            self._provider = self._totals.all_reduce(offer).feeder
        hash, flags = None, 0
        if self._rank == self._provider:
            wait_for_weights()
            try:
                hash = self._rows.provide(step, self._make)
            except Signalled:
                flags = STOP
        ours = Totals(f"the rows of step {step}", self._rank, flags=flags, fed=hash or "")
        total = self._totals.all_reduce(ours)
        self.is_stopped = bool(total.flags)
        if hash := total.fed:
            self._rows.use(step, hash)
            self._fed = step
        return bool(hash)


def no_function(step: int) -> Unavailable:
    return Unavailable(
        f"Step {step} needs new rows, and no host that holds the whole model has the feed's "
        "function. Start one with the run's script."
    )
