"""How the leader's orders reach a host's ranks, and how a rank waits for one."""

from collections.abc import Callable

from samebits.cluster.protocol.plans import Orders
from samebits.system.shared import Counters
from samebits.training.totals import ABANDON, SAVE, STOP, TRIAL


class SharedOrders:
    """The leader's latest orders, in memory that the fork server shares with its ranks."""

    LIMIT, SAVE, STOP, TRIAL, OUTAGES, UPLOADS, REACHED, ABANDON, POSTS, RESCUE, BROKEN = range(11)

    def __init__(self) -> None:
        self._counters = Counters(11)

    def post(self, orders: Orders) -> None:
        self._counters.set(self.ABANDON, orders.abandon)
        self._counters.set(self.RESCUE, orders.rescue)
        self._counters.set(self.SAVE, orders.save)
        self._counters.set(self.STOP, orders.stop)
        self._counters.set(self.TRIAL, orders.trial)
        self._counters.set(self.OUTAGES, orders.outages)
        self._counters.set(self.UPLOADS, orders.uploads)
        self._counters.set(self.REACHED, orders.reached)
        self._counters.set(self.BROKEN, orders.chain_is_broken)
        self._counters.set(self.LIMIT, min(orders.limit, 2**31 - 1))
        self._counters.add(self.POSTS)

    def outages(self) -> int:
        """A count that grows while the leader can't reach the store."""
        return self._counters.get(self.OUTAGES)

    def reached(self) -> int:
        return self._counters.get(self.REACHED)

    def wait_for(self, step: int) -> None:
        """Wait until the leader allows `step`."""
        self._counters.wait(self.LIMIT, step)

    def wait_until_saved(self, last_saved: int, step: int) -> None:
        """Waits until the step's increment is committed, or held back for an ordered full save."""

        def needs_a_base() -> bool:
            return bool(self._counters.get(self.BROKEN) and self.flags(last_saved) & SAVE)

        self._wait_until(lambda: self.reached() >= step or needs_a_base())

    def is_saved_without_more(self, step: int, last_saved: int) -> bool:
        """Waits until the step's increment is committed, or a full save is ordered."""
        self._wait_until(lambda: self.reached() >= step or bool(self.flags(last_saved) & SAVE))
        return self.reached() >= step

    def _wait_until(self, holds: Callable[[], bool]) -> None:
        while True:
            posts = self._counters.get(self.POSTS)
            if holds():
                return
            self._counters.wait(self.POSTS, posts + 1)

    def wait_for_a_rescue(self) -> int:
        """Returns the step to save."""
        self._counters.wait(self.RESCUE, 1)
        return self._counters.get(self.RESCUE)

    def wait_to_upload(self, ticket: int) -> None:
        self._counters.wait(self.UPLOADS, ticket + 1)

    def flags(self, last_saved: int) -> int:
        """Orders reach hosts at different times, so ranks act only on the all-reduced flags."""
        stop = STOP if self._counters.get(self.STOP) else 0  # first, as it is posted after a save
        save = SAVE if self._counters.get(self.SAVE) > last_saved else 0
        trial = TRIAL if self._counters.get(self.TRIAL) else 0
        abandon = ABANDON if self._counters.get(self.ABANDON) else 0
        return save | stop | trial | abandon
