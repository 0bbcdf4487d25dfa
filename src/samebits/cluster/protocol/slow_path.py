"""Tells a leader's slow path to the store from a slow store. Members time a small write for it."""

import math
from statistics import median_high

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership
from samebits.fleet.table.debts import Debts

WRITES_A_RENEWAL = 20  # It takes three requests, so this leaves room for chance.


class SlowPath:
    """A commit may be of any size, and so be slow for every leader. Renewals time the path."""

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context, self._membership = context, membership
        self._debts = Debts()

    def should_step_down(self, is_held_up: bool) -> bool:
        """`is_held_up` says whether hosts are waiting for this leader's commit now.

        The wait counts from the first slow renewal, but an outage or a stall slows only one or two.
        """
        context, last = self._context, self._context.renewals[-1]
        is_slow = is_held_up and last > 2 * context.beat
        if is_slow:
            context.compares_writes_until = context.now + context.timeout
            is_slow = last > WRITES_A_RENEWAL * self._usual_write()
        self._debts.charge([context.name] if is_slow else [], context.now)
        return bool(self._debts.over(context.timeout)) and min(context.renewals) > 2 * context.beat

    def _usual_write(self) -> float:
        """The seconds that it takes the hosts which could lead instead."""
        members = self._membership.members.items()
        others = (each.pong for name, each in members if name != self._context.name)
        times = [pong.write_seconds for pong in others if not pong.leaving] or [None]
        return median_high(math.inf if each is None else each for each in times)
