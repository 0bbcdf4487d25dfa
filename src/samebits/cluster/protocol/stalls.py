"""Finds a host that holds up training again and again, though never for a whole time-out."""

from collections import defaultdict, deque

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.tracker import Tracker

# A host is flapping if, within the window, it was silent so many times, for so long in all.
WINDOW = 4.0  # time-outs
SILENCES = 3
LIMIT = 1.5  # time-outs

Spans = deque[tuple[float, float]]  # when each ended by the real clock, and its seconds


class Stalls:
    """The leader times each member's silences, and the members time the leader's.

    Each counts only time that it was awake for, so a job that is suspended whole suspects nobody.
    """

    def __init__(self, context: Context, membership: Membership, tracker: Tracker) -> None:
        self._context, self._membership, self._tracker = context, membership, tracker
        self._began = context.clock
        self._seen: dict[str, tuple[float, float]] = {}
        self._of_member: defaultdict[str, Spans] = defaultdict(deque)
        self._of_leader: defaultdict[str, Spans] = defaultdict(deque)
        self._quick_steps: Spans = deque()
        self._look_at = 0.0

    def on_step(self, seconds: float) -> None:
        """A step that is shorter than any silence shows that the ranks weren't held up."""
        if seconds < self._context.late:
            self._add(self._quick_steps, seconds)

    def forget_old_hosts(self) -> None:
        for by_host in self._seen, self._of_member, self._of_leader:
            for name in by_host.keys() - self._membership.remembered:
                del by_host[name]

    def flapping(self) -> list[str]:
        context = self._context
        if context.now < self._look_at:
            return []
        self._look_at = context.now + context.beat / 2
        if not self._note_silences():
            return []
        watched = min(context.clock - self._began, WINDOW * context.timeout)
        if watched - sum(self._recent(self._quick_steps)) <= LIMIT * context.timeout:
            return []
        members = self._membership.members.keys() - {context.name}
        late = [n for n in self._tracker.workers if n in members and self._over(self._of_member[n])]
        waiting = [name for name in members if self._over(self._of_leader[name])]
        if 2 * len(waiting) > len(members) and (len(members) > 1 or not late):
            return [context.name]
        return late if 2 * len(late) <= len(members) + 1 else []

    def _note_silences(self) -> bool:
        """Returns whether one has ended since the last look."""
        context, ended = self._context, False
        for name, member in self._membership.members.items():
            heard, waited = self._seen.get(name, (member.heard, member.pong.waited))
            self._seen[name] = member.heard, member.pong.waited
            if member.heard - heard > context.late:
                self._add(self._of_member[name], member.heard - heard)
                ended = True
            if member.pong.waited > waited:
                self._add(self._of_leader[name], member.pong.waited - waited)
                ended = True
        return ended

    def _over(self, silences: Spans) -> bool:
        recent = self._recent(silences)
        return len(recent) >= SILENCES and sum(recent) > LIMIT * self._context.timeout

    def _add(self, spans: Spans, seconds: float) -> None:
        spans.append((self._context.clock, seconds))
        self._trim(spans)

    def _recent(self, spans: Spans) -> list[float]:
        self._trim(spans)
        return [seconds for _, seconds in spans]

    def _trim(self, spans: Spans) -> None:
        while spans and spans[0][0] < self._context.clock - WINDOW * self._context.timeout:
            spans.popleft()
