"""Finds that a fleet waits for its leader's commits, which another host would make far sooner."""

import math
from statistics import median_high

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.membership import Membership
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
            if waited > WRITES_A_COMMIT * self._usual_write():
                self._late_step = tracker.reached + 1
        is_late = bool(tracker.taken) and tracker.reached <= self._late_step
        return bool(self._waits.find([context.name] * is_late, context.now))

    def _usual_write(self) -> float:
        members, me = self._membership.members, self._context.name
        others = (each.pong for name, each in members.items() if name != me)
        times = [pong.write_seconds for pong in others if not pong.leaving] or [None]
        return median_high(math.inf if each is None else each for each in times)
