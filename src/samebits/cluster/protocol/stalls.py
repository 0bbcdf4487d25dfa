"""Finds a host that holds up training again and again, though never for a whole time-out."""

from collections import defaultdict, deque
from collections.abc import Collection, Sequence

from samebits.cluster.protocol.context import Context

# A host is flapping if, within the window, it was silent so many times, for so long in all.
WINDOW = 4.0  # time-outs
SILENCES = 3
LIMIT = 1.5  # time-outs
FLAPPING = "kept falling silent and holding up training"

Spans = deque[tuple[float, float]]  # when each ended by the real clock, and its seconds


class Stalls:
    """The leader times each member's silences, and the members time the leader's.

    Each counts only time that it was awake for, so a job that is suspended whole suspects nobody.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._began = context.clock
        self._waited: dict[str, float] = {}  # for heartbeats, as each member last said
        self._of_member: defaultdict[str, Spans] = defaultdict(deque)
        self._of_leader: defaultdict[str, Spans] = defaultdict(deque)
        self._quick_steps: Spans = deque()
        self._look_at = self._looks_until = 0.0

    def on_pong(self, name: str, silence: float, waited: float) -> None:
        """The member is heard after that `silence`, and has `waited` so long in all."""
        context, more = self._context, waited - self._waited.get(name, waited)
        if silence > context.late:
            self._add(self._of_member[name], silence)
        if more > 0:
            self._add(self._of_leader[name], more)
        if silence > context.late or more > 0:
            self._looks_until = context.now + context.timeout
        self._waited[name] = waited

    def on_step(self, seconds: float) -> None:
        """A step that is shorter than any silence shows that the ranks weren't held up."""
        if seconds < self._context.late:
            self._add(self._quick_steps, seconds)

    def forget(self, name: str) -> None:
        for by_host in self._waited, self._of_member, self._of_leader:
            by_host.pop(name, None)

    def flapping(self, members: Collection[str], workers: Sequence[str]) -> list[str]:
        """It looks only for a time-out after a silence has ended."""
        context = self._context
        if not self._look_at <= context.now < self._looks_until:
            return []
        self._look_at = context.now + context.beat / 2
        watched = min(context.clock - self._began, WINDOW * context.timeout)
        if watched - sum(self._recent(self._quick_steps)) <= LIMIT * context.timeout:
            return []
        others = set(members) - {context.name}
        late = [name for name in workers if name in others and self._over(self._of_member[name])]
        waiting = [name for name in others if self._over(self._of_leader[name])]
        if 2 * len(waiting) > len(others) and (len(others) > 1 or not late):
            return [context.name]
        return late if 2 * len(late) <= len(others) + 1 else []

    def is_the_leaders_link_bad(self, members: Collection[str]) -> bool:
        """A link has two ends. If most of the leader's keep failing, their common end is the cause.

        A host that is only starved misses nothing that it was awake for. So it takes both ends'
        word, or else a host that is flapping. The leader and the hosts whose links never failed
        must be the smaller side.
        """
        lately = (name for name, spans in self._of_member.items() if self._recent(spans))
        others = {*members, *lately} - {self._context.name}
        bad = [name for name in others if self._has_a_bad_link(name)]
        sound = [name for name in others if not any(self._silences_on_link(name))]
        return len(bad) > 1 + len(sound) and 2 * len(bad) > len(others)

    def _silences_on_link(self, name: str) -> list[int]:
        """How many the leader has timed lately, and how many that member has."""
        return [len(self._recent(x[name])) for x in (self._of_member, self._of_leader)]

    def _has_a_bad_link(self, name: str) -> bool:
        ours, theirs = self._silences_on_link(name)
        is_mutual = ours > 0 and theirs > 0 and ours + theirs >= SILENCES
        return is_mutual or self._over(self._of_member[name])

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
