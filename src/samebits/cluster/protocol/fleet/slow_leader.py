"""Finds that a fleet waits for its leader's commits, which another host would make far sooner."""

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.slow_path import usual_write
from samebits.cluster.protocol.stragglers import SlowUploaders

WRITES_A_COMMIT = 50  # It takes about ten requests in a row, so this leaves room for chance.


class SlowLeader:
    """While a commit is late, the members time a write. So a store that is slow for all shows."""

    def __init__(self, context: Context, membership: Membership, tracker: FleetTracker) -> None:
        self._context, self._membership, self._tracker = context, membership, tracker
        self._late_step = -1
        self._waits = SlowUploaders(context.timeout)

    def should_step_down(self) -> bool:
        """After a late commit, all of the next one counts as waiting."""
        context, tracker = self._context, self._tracker
        waited = context.now - tracker.stepped_at if tracker.taken else 0.0
        if waited > context.late:
            context.compares_writes_until = context.now + context.timeout
            if waited > WRITES_A_COMMIT * usual_write(context, self._membership):
                self._late_step = tracker.reached + 1
        is_late = bool(tracker.taken) and tracker.reached <= self._late_step
        return bool(self._waits.find([context.name] * is_late, context.now))
