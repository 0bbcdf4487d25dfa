"""Finds that a fleet waits for its leader's commits, which another host would make far sooner."""

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.slow_path import SlowPath


class SlowLeader:
    def __init__(self, context: Context, membership: Membership, tracker: FleetTracker) -> None:
        self._context, self._path = context, SlowPath(context, membership)

    def should_step_down(self) -> bool:
        return self._path.should_step_down(self._context.waits_for_log)
