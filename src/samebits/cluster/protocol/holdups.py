"""Leaves out the hosts that hold up the job, in either kind of step."""

import math
from collections.abc import Callable, Mapping
from statistics import median_low

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.tracker import Tracker
from samebits.fleet.table.debts import WORTH_A_LOSS, Debts

CUT = 2.25  # time-outs. After a cut that is to be waited for, TCP may wait as long again.
BAD_LINK = "kept losing touch with most other hosts"
LOSSY = "held up the job with a link that loses packets"


def leave_out(
    context: Context,
    membership: Membership,
    policy: FailurePolicy,
    reasons: Mapping[str, str],
    can_spare: Callable[[list[str]], bool],
    cost: float = 0.0,
) -> dict[str, str]:
    """Quarantines as many of those hosts as the job can spare, and returns the cause for each.

    A leader with a bad link sees every host as late, so then it is left out in their place.
    `cost` is the time that it takes to try one again.
    """
    if reasons and membership.is_its_own_link_bad:
        reasons = {context.name: reasons.get(context.name, BAD_LINK)}
    causes: dict[str, str] = {}
    for name, reason in reasons.items():
        if can_spare([*causes, name]):
            causes[name] = f"host {name} {reason}{policy.leave_out([name], f'it {reason}', cost)}"
    return causes


class Outages:
    """In an outage, the store fails the leader, and no member is known to reach it."""

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context, self._membership = context, membership
        self._began: float | None = None
        self._felt_until = -math.inf

    def felt_until(self, catching_up: float = 0.0) -> float:
        """Call it at each look. Until that time, no wait says anything of a host.

        An upload that an outage has swallowed hangs for two time-outs, and hosts may then need so
        many seconds for `catching_up`. Members take a moment to try the store when only the leader
        lacks it, so a short outage excuses little.
        """
        context, now = self._context, self._context.now
        pongs = (member.pong for member in self._membership.members.values())
        if not context.lacks_store or any(pong.reaches_store for pong in pongs):
            self._began = None
            return self._felt_until
        if self._began is None:
            self._began = now
        aftermath = min(2 * (now - self._began), 2 * context.timeout + catching_up)
        self._felt_until = max(self._felt_until, now + aftermath + context.beat)
        return self._felt_until


class LossyLinks:
    """For lockstep, where every rank waits while TCP sends one frame again and again."""

    def __init__(self, context: Context, tracker: Tracker, debts: Debts) -> None:
        self._context, self._tracker, self._debts = context, tracker, debts
        self._ips = {host.name: host.address.rpartition(":")[0] for host in tracker.plan.hosts}

    def find(self) -> list[str]:
        """The end that all such links share is charged, or else every end, as in a full network."""
        context, tracker, links = self._context, self._tracker, []
        for name, activity in tracker.activities.items():
            if activity.resends_to is not None:
                peer = tracker.plan.host_of(activity.resends_to)
                if self._ips[name] != self._ips[peer]:
                    links.append({name, peer})
        ends = set[str]().union(*links)
        ends = ends.intersection(*links) or ends
        self._debts.charge(ends, context.now)
        if not ends.intersection(self._debts.over(max(WORTH_A_LOSS, CUT * context.timeout))):
            return []
        debts = {name: self._debts.of.get(name, 0.0) for name in tracker.workers}
        worst = max(debts, key=lambda name: (debts[name], name != context.name))
        owed = debts.pop(worst)
        is_the_cause = len(debts) == 1 or owed > 2 * median_low(debts.values())
        return [worst] if worst in ends and is_the_cause else []
