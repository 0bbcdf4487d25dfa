"""The leader's side of the spot checks: which steps are cleared, and what holds a commit back."""

from collections.abc import Iterable, Sequence

from samebits.fleet.messages import Checked, Conclusion
from samebits.results.spot_checks import Turns
from samebits.store.log.entries import RunState
from samebits.trust.faults import Passed
from samebits.trust.sweeps import NEVER, Clearing


class Checks:
    """A step's `conclusions` must be confirmed through the `leader`'s own host, if they are on."""

    def __init__(self, leader: str, are_on: bool) -> None:
        self._leader, self._are_on = leader, are_on
        self.conclusions: tuple[Conclusion, ...] = ()
        self._reported: dict[str, Checked] = {}  # by those that have gone too, while they are named
        self._kinds: set[str] = set()  # that any host has had, for which its machine may answer
        self._agreed = 0  # since the last entry
        self._clearing: Clearing | None = None
        self._loaded = 0  # the step after which this leader began

    def note(self, name: str, checked: Checked) -> None:
        """An earlier leader may have counted the pieces of a host's first report.

        A host whose processes have started again counts from zero.
        """
        self._agreed += max(checked.agreed - self._reported.get(name, checked).agreed, 0)
        self._reported[name] = checked
        if name == self._leader:
            self.conclusions = tuple(x for x in self.conclusions if x.hash not in checked.confirmed)

    def add(self, conclusion: Conclusion) -> None:
        if self._are_on:
            self.conclusions += (conclusion,)

    def allow_a_commit(self, present: Iterable[str]) -> bool:
        reports = (self._reported.get(name) for name in present)
        return not (self.conclusions or any(each.differs for each in reports if each))

    def take_passed(self, state: RunState) -> Passed | None:
        """For the entry that commits the step after the `state`'s.

        Every host that the log names counts, whether it has gone, or has not been heard yet.
        """
        hosts = [each for each in state.current.hosts if each.hostname] if state.current else []
        self._reported = {x.name: self._reported[x.name] for x in hosts if x.name in self._reported}
        if not self._clearing:
            self._loaded = state.position
            self._clearing = Clearing(state.checks.turns_in_use(state.position))
        stays = [
            (self._reported.get(host.name, Checked()), state.checks.since[host.hostname])
            for host in hosts
        ]
        self._kinds.update(kind for report, _ in stays for kind in report.turns)
        turns = _turns_of(stays, sorted(self._kinds), state)
        before = self._clearing.cleared
        # Only the hosts that were there before can say which of the earlier kinds are no more.
        if turns and all(report.others for report, since in stays if since < self._loaded):
            self._clearing.add(turns)
        lapsed = max((report.lapsed for report, _ in stays), default=0)
        turns, lapsed = self._clearing.for_the_log(turns, lapsed, self._loaded)
        # A piece of some turn was taken after all work on the steps before that one.
        cleared = self._clearing.cleared - 1 if self._clearing.cleared > before else None
        moved = {kind: x for kind, x in turns.items() if x != state.checks.turns.get(kind)}
        passed = Passed(self._agreed, cleared, moved, min(lapsed, state.position + 1))
        self._agreed = 0
        return passed if passed != Passed(0) else None


def _turns_of(stays: Sequence[tuple[Checked, int]], kinds: Iterable[str], state: RunState) -> Turns:
    """The turns that each kind has had on all hosts, given their reports and their `since`.

    A host has had the log's turns, and needs none for the steps before its machine came. None
    counts after which it may have called a kind that nobody knows yet. And none is past the log's
    position, so that a host which is logged meanwhile is given none.
    """
    limit = min((max(report.others, since) for report, since in stays), default=0)
    turns = {}
    for kind in kinds:
        own = [(x.turns[kind], since) for x, since in stays if kind in x.turns]
        oldest = (min([limit, *(max(x[at], since) for x, since in own)]) for at in range(3))
        pairs = zip(oldest, state.checks.turns.get(kind, NEVER), strict=True)
        a, b, c = (min(max(pair), state.position) for pair in pairs)
        turns[kind] = a, b, c
    return turns
