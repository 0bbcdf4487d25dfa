"""How a leader lets hosts go, ends the job, and leaves."""

from collections.abc import Callable, Collection, Mapping

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.store.log import entries as log


class Ending:
    """Once `result` is set, the leader's own host is leaving, and calls `resign` when it may.

    `go_on` is called if the log changes before it has said that the run is finished.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        writer: LogWriter,
        resign: Callable[[], None],
        go_on: Callable[[], None],
    ) -> None:
        self._context = context
        self._membership = membership
        self._log = writer
        self._resign = resign
        self._go_on = go_on
        self.result: m.Result | None = None
        self._dismissed: set[str] = set()
        self._leave_at = 0.0

    def release_hosts(self, donors: Collection[str]) -> bool:
        """Dismiss the hosts that are done or want to leave. Returns whether this one is."""
        going = {}
        for name, member in self._membership.members.items():
            leaving = member.pong.leaving and name not in donors
            if outcome := self._context.setup.release(self._log.state, member.pong.until, leaving):
                going[name] = outcome
        mine = going.get(self._context.name)
        if mine and mine.reason != "stopped" and self._waits_for_collection():
            return True
        if mine is None:
            for name, outcome in going.items():
                self._membership.dismiss(name, outcome)
        elif len(going) < len(self._membership.members):
            self.leave(going, hands_over=True)
        elif mine.reason == "finished":
            self._close(log.Ended(self._log.state.generation, "finished"), going)
        elif not self._awaits_the_absent():
            self._close(log.Ended(self._log.state.generation, "stopped"), going)
        return mine is not None

    def fail(self, failure: m.Failure, differed: int = 0) -> None:
        going = dict.fromkeys([*self._membership.members, self._context.name], failure)
        state = self._log.state
        entry = log.Ended(state.generation, "failed", failure.text, failure.exit_code, differed)
        self._close(entry, going)

    def leave(self, going: Mapping[str, m.Result], hands_over: bool = False) -> None:
        """A leader that `hands_over` a job leaves its unfinished deletions to the next one."""
        self.result = going[self._context.name]
        self._dismissed = going.keys() & self._membership.members.keys() - {self._context.name}
        context = self._context
        self._leave_at = context.now + (context.beat if hands_over else context.timeout)
        for name in sorted(self._dismissed):
            self._membership.tell(name, m.Dismiss.of(going[name]))
        self.linger()

    def linger(self) -> None:
        """Stay until the dismissed have gone, or they might take our exit for a crash."""
        collecting = self._log.collection_due or self._context.asking("garbage")
        waiting = collecting or self._dismissed & self._membership.members.keys()
        if not waiting or self._context.now > self._leave_at:
            self._resign()

    def _awaits_the_absent(self) -> bool:
        """The last generation's other hosts soon call, or are found to have gone."""
        membership, context = self._membership, self._context
        is_early = context.now < membership.last_arrival + context.late
        return bool(membership.absent) and is_early and self._log.state.live

    def _waits_for_collection(self) -> bool:
        """Nobody may come after this leader to delete what it leaves. A signal ends the wait."""
        context = self._context
        watchdog = context.setup.settings.cluster.watchdog
        in_time = context.now < self._log.collection_began + watchdog
        leaving = any(member.pong.leaving for member in self._membership.members.values())
        return context.asking("garbage") and in_time and not leaving

    def _close(self, entry: log.Ended, going: Mapping[str, m.Result]) -> None:
        """End the job on every host. The log goes first, so a replaced leader ends nothing."""
        state = self._log.state
        ours = state.current is not None and state.current.leader == self._context.name
        is_last = entry.outcome == "stopped" and not (ours or self._membership.absent)
        if state.live and (entry.outcome == "finished" or is_last):  # A command may change that.
            self._log.propose(entry, lambda: self.leave(going), afresh=self._go_on)
        elif state.live and ours:
            self._log.append(entry, lambda: self.leave(going))
        else:
            self.leave(going)
