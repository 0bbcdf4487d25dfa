"""Which hosts hold up the others. A late leaf only needs a backup, but these must be left out."""

from collections import Counter
from collections.abc import Collection, Mapping

from samebits.fleet.table.hosts import HostView
from samebits.fleet.table.paces import Paces
from samebits.fleet.table.status import Work


class Deadlines:
    """A link may stall for `patience` seconds, and work on shards stand still for a `watchdog`."""

    def __init__(self, leader: str, patience: float, watchdog: float) -> None:
        self._leader, self._patience, self._watchdog = leader, patience, watchdog
        self._stalled_at: float | None = None
        self._owes_since: dict[str, float] = {}
        self.paces = Paces(patience)

    def to_drop(
        self, hosts: Mapping[str, HostView], loads: Mapping[str, int], work: Work, now: float
    ) -> dict[str, str]:
        here = hosts.keys()
        self.paces.note(work.updating & here, work.done & here, loads, now)
        slow = self.paces.too_slow(now)
        stuck = self._stuck(hosts, work.owing & here, now)
        return (
            dict.fromkeys(slow, "was far slower than others to update and store its shards")
            | dict.fromkeys(stuck, "didn't get on with its shards")
            | dict.fromkeys(self._cut_off(hosts, loads, now), "was cut off from other hosts")
        )

    def _cut_off(
        self, hosts: Mapping[str, HostView], loads: Mapping[str, int], now: float
    ) -> list[str]:
        """Few hosts without which no link is stalled, such as the smaller of two racks.

        Every host gets time to notice its own links, so that one decision deals with a whole cut.
        """
        links = {
            frozenset((name, peer))
            for name, host in hosts.items()
            for peer in host.report.stalled
            if peer in hosts and peer != name
        }
        if not links or self._stalled_at is None:
            self._stalled_at = now if links else None
            return []
        if now - self._stalled_at < self._patience / 2:
            return []
        dropped = []
        while links:
            cuts = Counter(name for link in links for name in link)
            worst = max(cuts, key=lambda x: (cuts[x], x != self._leader, -loads.get(x, 0), x))
            links = {link for link in links if worst not in link}
            dropped.append(worst)
        return dropped

    def _stuck(
        self, hosts: Mapping[str, HostView], owing: Collection[str], now: float
    ) -> list[str]:
        """Those of the hosts `owing` work on a shard that don't get on with it."""
        self._owes_since = {name: self._owes_since.get(name, now) for name in sorted(owing)}
        return [
            name
            for name, since in self._owes_since.items()
            if now - max(since, hosts[name].moved_at) > self._watchdog
        ]
