"""The wrong results that hosts report, which every leader judges by the log alone.

Hosts repeat them in every pong, so that they outlive a leader. The leader keeps them too, so that
they outlive their hosts.
"""

from collections.abc import Sequence

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import Peer
from samebits.store.log.entries import RunState, Unproven
from samebits.trust.evidence import all_stored
from samebits.trust.rechecks import UNSETTLED
from samebits.trust.suspicions import suspicion_of, with_suspicions


class Reported:
    """One leader's memory of what the log may lack."""

    def __init__(self) -> None:
        self._findings: dict[str, m.Finding] = {}  # by the host that made it
        self._totals: dict[str, tuple[Peer, m.Trouble]] = {}

    def hear(self, pong: m.Pong) -> None:
        if pong.finding:
            self._findings[pong.host.name] = pong.finding
        if pong.trouble and pong.trouble.wrong_sums:
            self._totals[pong.host.name] = pong.host, pong.trouble

    def finding(self, pongs: Sequence[m.Pong], state: RunState) -> m.Finding | None:
        """The next to log. One that is `unsettled` waits as long as some host is settling one."""
        heard = self._findings.items()
        self._findings = {name: x for name, x in heard if not state.checks.answers_for(x)}
        is_awaited = any(pong.host.name in self._findings and _inquires(pong) for pong in pongs)
        due = (each for each in self._findings.values() if not (each.unsettled and is_awaited))
        return min(due, key=lambda x: (x.unsettled, not x.hosts[0].confirmed), default=None)

    def unsettled(self, state: RunState) -> Unproven | None:
        """The entry that leaves the steps of both parties unproven, while they ask a third."""
        if not self._findings:
            return None
        hostnames = (host.hostname for each in self._findings.values() for host in each.hosts)
        before, new = all_stored(state).rechecks, suspicion_of(state, hostnames, UNSETTLED)
        after = with_suspicions(before, [*(before.suspicions or ()), new])
        return Unproven(after) if after != before else None

    def wrong_total(self, state: RunState) -> tuple[Peer, m.Trouble] | None:
        """The next to log. A host that adds wrongly may have sent the frames that others fail."""
        totals = self._totals.values()
        sure = {trouble.generation for _, trouble in totals if trouble.adds_wrongly}
        self._totals = {
            host.name: (host, trouble)
            for host, trouble in totals
            if trouble.adds_wrongly or trouble.generation not in sure
            if not _has_total(state, host.hostname, trouble.generation)
        }
        return next(iter(self._totals.values()), None)


def _inquires(pong: m.Pong) -> bool:
    """Whether the host still has the processes that found an unsettled difference."""
    finding = pong.finding
    if not (finding and finding.unsettled):
        return False
    return 0 < (pong.fleet or pong.generation) <= finding.generation


def _has_total(state: RunState, hostname: str, generation: int) -> bool:
    """Any entry renews an accusation, but only a dispute or a void ends the generation too."""
    is_over = generation < state.generation or state.rechecks.dispute or not state.live
    return bool(is_over) and state.rechecks.accused.get(hostname, 0) >= generation
