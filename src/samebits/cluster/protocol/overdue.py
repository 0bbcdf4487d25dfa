"""Reports a step that is long overdue, with the ranks' stacks. Only the watchdog ends it."""

from collections import defaultdict
from collections.abc import Mapping

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.tracker import Tracker
from samebits.results.scripts import Script
from samebits.text import first_few

STEPS = 3  # A step is overdue after so many of the longest recent one,
TIMEOUTS = 2  # and at least so many time-outs, since a lost host is noticed after one.
WATCHDOG = 0.25  # of its time is the wait where no length is known
_MOST_STACKS = 3


class Overdue:
    """`report` is set from when the hosts have answered until any of them gets on."""

    def __init__(self, context: Context, membership: Membership, tracker: Tracker) -> None:
        self._context, self._membership, self._tracker = context, membership, tracker
        self.report = ""
        self._since: float | None = None  # the ranks' last move, while they are overdue
        self._report_at = 0.0
        self._stacks: dict[str, str] = {}
        self.busy_hosts: set[str] = set()  # with a rank that waits for no other

    def on_stacks(self, host: str, found: m.Stacks) -> None:
        if found.generation == self._tracker.plan.generation:
            for rank, stack in found.by_rank.items():
                process = f"process {rank}" if self._tracker.plan.fleet else f"rank {rank}"
                self._stacks[f"{process} on host {host}"] = stack
            if self._since is not None and any(found.by_rank.values()):
                self.busy_hosts.add(host)

    def advance(self) -> None:
        context, tracker = self._context, self._tracker
        if self._since != tracker.moved_at:
            self.report, self._since = "", None
            self.busy_hosts.clear()
        waited = context.now - tracker.moved_at
        if self._since is None and waited > self._patience():
            self._since, self._stacks = tracker.moved_at, {}
            self._report_at = context.now + context.timeout / 15 + 4 * context.beat
            tracker.stalls += 1  # The next heartbeat asks for the stacks.
        elif self._since is not None and not self.report and context.now > self._report_at:
            self.report = (
                f"nothing has followed step {tracker.whole_step} for over {waited:.0f} s. "
                f"{self._cause()}"
            )
            self._membership.tell_all(m.Notice(f"Stalled: {self.report}"))

    def _cause(self) -> str:
        name = self._tracker.plan.caller
        caller = self._membership.members.get(name)
        if caller and caller.pong.script in (Script.CALLBACK, Script.LONG_CALLBACK):
            return f"The script of host {name}, which calls the feed, is in a callback or paused."
        return f"These are not waiting for others:\n{_describe(self._stacks)}"

    def _patience(self) -> float:
        most = WATCHDOG * self._context.setup.settings.cluster.watchdog
        usual = self._tracker.usual_wait
        if usual is None:
            return most
        patience = max(STEPS * usual, min(TIMEOUTS * self._context.timeout, most))
        return min(patience, 2 * most)  # The watchdog needs the stacks.


def _describe(stacks: Mapping[str, str]) -> str:
    """The stacks of the processes that don't wait, by name. The rarest come first."""
    names = defaultdict(list)
    for name, stack in stacks.items():
        if stack:
            names[stack].append(name)
    rarest = sorted(names, key=lambda stack: len(names[stack]))[:_MOST_STACKS]
    lines = [f"{first_few(names[stack], 3)}:\n{stack}" for stack in rarest]
    return "\n".join(lines) or "none, so look at the network and the store"
