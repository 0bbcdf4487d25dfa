"""Finding a leader, or becoming one, through the lease in the store.

The lease is for liveness alone: it tells hosts whom to call, and keeps the two sides of a cut from
deposing each other for ever. Two hosts may both believe that they hold it, and no harm follows,
because only the one that wins the log's next slot can commit.
"""

from samebits.cluster import messages as m
from samebits.cluster.clerk import Lease, ReadLease, ReadLog, WriteLease
from samebits.cluster.context import Context, Result
from samebits.cluster.leader import Leader, verdict
from samebits.cluster.member import Member
from samebits.store.entries import RunState


class Election:
    """Quiet while the member hears a leader. `leader` is set while this host holds the lease."""

    def __init__(self, context: Context, member: Member) -> None:
        self._context = context
        self._member = member
        self.leader: Leader | None = None
        self.farewell: Result | None = None  # what to exit with, once the lease is released
        self._exit_at = 0.0
        self._lease: Lease | None = None
        self._seen_at = 0.0  # when this lease was first seen
        self._look_at = 0.0
        self._log_read_for: int | None = None  # the number of the lease then
        self._hold_until = 0.0
        self._yielded_in: int | None = None  # the member's last generation when it gave way
        self._vacated = ("", "")  # a holder that seems to be gone, and how
        self._overruled: set[str] = set()

    def on_heartbeat(self, leader: str) -> None:
        self._overruled.discard(leader)

    def on_gone(self, address: str) -> None:
        if self._lease and self._lease.address == address and not self.leader:
            self.vacate(self._lease.holder, m.Resign(f"the leader {self._lease.holder} died"))

    def vacate(self, holder: str, resign: m.Resign) -> None:
        """`holder` no longer leads, so there is no need to wait for its lease to lapse."""
        if holder != self._member.leader:
            return
        self._member.unfollow()
        self._vacated = (holder, resign.cause)
        if holder not in self._overruled:
            self._look_at = self._context.now
        if resign.hold:
            self._hold_until = self._context.now + resign.hold
            self._yielded_in = self._member.last_generation

    def advance(self) -> None:
        context, lease = self._context, self._lease
        if self.leader and self.leader.resignation:
            self.farewell, self._exit_at = self.leader.result, context.now + context.timeout / 4
            self._step_down(self.leader.resignation)
        elif self.farewell:
            if not context.asking("lease") or context.now > self._exit_at:
                context.finish(self.farewell)
        elif context.asking("lease"):
            return
        elif self.leader and lease:
            if context.now - self._seen_at >= context.timeout / 4:
                self._write(lease)
        elif context.asking("log") or self._member.silence <= 2 * context.beat:
            return
        elif self._log_read_for is None:
            context.ask(ReadLog(), self._on_log)
        elif context.now >= self._look_at:
            context.ask(ReadLease(), self._on_lease)

    def _step_down(self, resignation: m.Resign) -> None:
        context = self._context
        self.leader = None
        self.vacate(context.name, resignation)

        def release(lease: Lease) -> None:
            if lease.holder == context.name:
                context.ask(WriteLease(Lease(lease.number + 1, released=True)), self._note)

        context.ask(ReadLease(), release)

    def _on_log(self, answer: tuple[RunState, bytes | None]) -> None:
        state = answer[0]
        self._log_read_for = self._lease.number if self._lease else 0
        self._member.step = state.step
        self._member.saved = state.latest.step if state.latest else 0
        self._look_at = self._context.now
        if result := verdict(self._context.setup, *answer, self._member.last_generation):
            self._context.finish(result)

    def _on_lease(self, lease: Lease) -> None:
        context = self._context
        self._note(lease)
        if self._member.silence <= 2 * context.beat:
            return
        lapses_at = self._seen_at + context.timeout
        self._look_at = context.now + 2 * context.beat
        # A firewall can refuse us too, so a refusal overrules each holder only once.
        vacated = lease.holder == self._vacated[0] and lease.holder not in self._overruled
        if not (
            lease.released or vacated or lease.holder == context.name or context.now >= lapses_at
        ):
            self._look_at = min(self._look_at, lapses_at)
            if lease.holder:
                self._member.follow(lease.holder, lease.address)
        elif context.now < self._hold_until:
            return
        elif lease.released and lease.number != self._log_read_for:
            context.ask(ReadLog(), self._on_log)  # The run may have ended.
        else:
            self._overruled.add(lease.holder)
            self._write(lease)

    def _write(self, last: Lease) -> None:
        """Take the lease after `last`, or renew it."""
        context, renewing = self._context, self.leader
        mine = Lease(last.number + 1, context.name, context.setup.me.address)

        def written(lease: Lease) -> None:
            if lease != mine and renewing:
                renewing.resign(f"the leader {context.name} lost its lease")
            elif lease != mine:
                self._on_lease(lease)
            elif not renewing:
                self._lead(last)
            self._note(lease)

        context.ask(WriteLease(mine), written)

    def _lead(self, last: Lease) -> None:
        context, member = self._context, self._member
        holder, cause = self._vacated
        if last.holder and last.holder != holder:
            holder, cause = last.holder, f"the leader {last.holder} fell silent"
        yielded = self._yielded_in == member.last_generation
        self.leader = Leader(context, cause, last.holder, yielded, member.last_generation)
        member.unfollow()
        member.follow(context.name, context.setup.me.address)

    def _note(self, lease: Lease) -> None:
        if lease != self._lease:
            self._lease, self._seen_at = lease, self._context.now
