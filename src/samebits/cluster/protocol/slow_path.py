"""Tells a leader's slow path to the store from a slow store. Members time a small write for it."""

import math
from statistics import median_high

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.stragglers import SlowUploaders

WRITES_A_RENEWAL = 20  # It takes three requests, so this leaves room for chance.


def usual_write(context: Context, membership: Membership) -> float:
    """The seconds that it takes the hosts which could lead instead."""
    others = (each.pong for name, each in membership.members.items() if name != context.name)
    times = [pong.write_seconds for pong in others if not pong.leaving] or [None]
    return median_high(math.inf if each is None else each for each in times)


class SlowPath:
    """For lockstep, whose commits may be of any size. So the lease's renewals time the path."""

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context, self._membership = context, membership
        self._waits = SlowUploaders(context.timeout)

    def should_step_down(self, is_held_up: bool) -> bool:
        """`is_held_up` says whether ranks are waiting for this leader's commit now."""
        context = self._context
        if is_held_up:
            context.compares_writes_until = context.now + context.timeout
        usual = usual_write(context, self._membership)
        is_slow = context.renewal_seconds > max(WRITES_A_RENEWAL * usual, 2 * context.beat)
        return bool(self._waits.find([context.name] * (is_held_up and is_slow), context.now))
