"""Which hosts hold up the commits. A late leaf only needs a backup, but these must be left out.

A commit waits for hosts in four ways. In each, a host is set against the others that have had the
same to do in this step, and is charged for the seconds by which it is far later than they were.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from statistics import median_low

from samebits.fleet.table.debts import LONGEST_LOOK, WORTH_A_LOSS, StoreDebts, are_few
from samebits.fleet.table.hosts import HostView
from samebits.fleet.table.leaves import TryLeaves
from samebits.fleet.table.paces import NOISE_SECONDS
from samebits.fleet.table.status import Work

FAR_SLOWER = 4  # times the usual host's seconds
HIDDEN = 0.25  # of a step's passes, by which a host may be later still
LINK_PASSES = 2  # A link works beside the passes, and may take so many times as long as they do.
# Watchdogs, for which most hosts may stand still together. By then the leader has blamed the store.
STORE_WATCHDOGS = 4

STUCK = "didn't get on with its shards"
SLOW_LINK = "was far slower than others to send or receive gradients or weights"
SLOW_UPDATE = "was far slower than others to update and store its shards"
CUT_OFF = "was cut off from other hosts"


class _Wait:
    """One way in which a step waits for hosts, with each one's `seconds` in it so far."""

    def __init__(self) -> None:
        self.seconds = defaultdict[str, float](float)
        self.awaited: set[str] = set()

    def note(self, awaited: set[str], passed: float) -> None:
        for name in sorted(awaited):
            self.seconds[name] += passed * (name in self.awaited)
        self.awaited = awaited

    def usual(self, done: Collection[str]) -> float | None:
        """Of the hosts that are `done`, unless too many others aren't."""
        if not are_few(len(self.awaited), len(done)):
            return None
        return median_low([self.seconds[x] for x in done if x in self.seconds] or [0.0])


class Waits:
    """A link may stall for `patience` seconds.

    Work that no other host's can be set against may stand still for a `watchdog`.
    """

    def __init__(self, leader: str, patience: float, watchdog: float) -> None:
        self._leader, self._patience, self._watchdog = leader, patience, watchdog
        self._limit = max(patience, WORTH_A_LOSS)
        self._debts = StoreDebts()
        self._seen_at = 0.0
        self._shared_until = 0.0  # while a standstill may be the rest of one that most hosts had
        self._stalled_at: float | None = None
        self._owes_since: dict[str, float] = {}
        self._rebuilders: set[str] = set()
        self.on_committed(0.0)

    def on_committed(self, seconds_of_passes: float) -> None:
        self._passes = seconds_of_passes
        self._last_rebuilders, self._rebuilders = self._rebuilders, set()
        self._acquiring, self._summing, self._linking, self._updating = (_Wait() for _ in range(4))
        self._named: set[str] = set()  # in this step
        self._debts.cap(self._limit)

    def excuse_until(self, time: float) -> None:
        self._debts.excused_until = time

    def to_drop(
        self,
        hosts: Mapping[str, HostView],
        loads: Mapping[str, int],
        work: Work,
        leaves: TryLeaves | None,
        now: float,
    ) -> dict[str, str]:
        """With the reason for each. `leaves` are the next step's.

        Each host that was left out in this step doubles the next one's time, so the step must end.
        """
        factor = 2 ** len(self._named - hosts.keys())
        still = self._stillness(hosts, work.owing, now)
        late, awaited = self._late(hosts, loads, work, leaves, still, now, factor)
        self._debts.charge(late, now, awaited)
        self._debts.keep_only(hosts)
        debtors = self._debts.beyond_chance(factor * self._limit, hosts)
        slow = {name: late[name] for name in debtors if name in late}
        self._named.update(slow)
        standing = sum(x > min(self._patience, self._watchdog) for x in still.values())
        if standing and not are_few(standing, len(hosts) - standing):
            self._shared_until = now + self._patience  # Hosts don't all get on again at once.
        is_own = are_few(len(still), len(hosts) - len(still)) and now >= self._shared_until
        longest = self._watchdog * (1 if is_own else STORE_WATCHDOGS)
        stuck = [name for name, seconds in still.items() if seconds > longest]
        cut_off = self._cut_off(hosts, loads, now)
        return slow | dict.fromkeys(stuck, STUCK) | dict.fromkeys(cut_off, CUT_OFF)

    def _stillness(
        self, hosts: Mapping[str, HostView], owing: set[str], now: float
    ) -> dict[str, float]:
        """How long each host that owes work on a shard has not got on with it."""
        self._owes_since = {x: self._owes_since.get(x, now) for x in sorted(owing & hosts.keys())}
        return {x: now - max(since, hosts[x].moved_at) for x, since in self._owes_since.items()}

    def _late(
        self,
        hosts: Mapping[str, HostView],
        loads: Mapping[str, int],
        work: Work,
        leaves: TryLeaves | None,
        still: Mapping[str, float],
        now: float,
        factor: int,
    ) -> tuple[dict[str, str], set[str]]:
        """Of the few hosts that the commit is waiting for now: those that are late, and all."""
        passed, self._seen_at = min(now - self._seen_at, LONGEST_LOOK), now
        started = {name for name, host in hosts.items() if host.has_reported}
        usual_load = median_low(loads.values()) or 1
        late: dict[str, str] = {}
        awaited: set[str] = set()

        def judge(wait: _Wait, done: set[str], seconds: Mapping[str, float], reason: str) -> None:
            if (usual := wait.usual(done)) is None:
                return
            awaited.update(wait.awaited)
            hidden = self._passes * (LINK_PASSES if wait is self._linking else HIDDEN)
            for name in sorted(wait.awaited):
                expected = usual * max(loads.get(name, 0) / usual_load, 1)
                allowed = max(FAR_SLOWER * expected, expected + NOISE_SECONDS) + hidden
                if seconds[name] > factor * allowed:
                    late[name] = reason

        # Rebuilds differ too much in length, so only the time without a move counts.
        stopped = {name: seconds - self._patience for name, seconds in still.items()}
        self._acquiring.note(work.acquiring & started, passed)
        heirs = self._acquiring.seconds.keys() & started
        judge(self._acquiring, heirs - work.acquiring, stopped, STUCK)

        self._summing.note(work.summing & started, passed)
        judge(self._summing, (loads.keys() & started) - work.owing, stopped, STUCK)

        # An heir that rebuilds has every leaf's frames to catch up on.
        self._rebuilders |= work.rebuilding
        behind = self._rebuilders | self._last_rebuilders
        totals = {name: has for name, has in work.totals.items() if name not in behind}
        ends, senders, are_passes_over = _awaited_links(leaves, totals)
        # A hand-over may take any time, and so counts only for an end that has been late already.
        ends |= work.handing_over & self._debts.of.keys()
        sources = _awaited_sources(hosts, leaves.id.step) if leaves else set()
        ends |= sources
        self._linking.note(ends & started, passed)
        if sources:
            judge(self._linking, (loads.keys() & started) - ends, self._linking.seconds, SLOW_LINK)
        elif are_passes_over:
            judge(self._linking, senders - ends, self._linking.seconds, SLOW_LINK)

        self._updating.note(work.updating & started, passed)
        if work.done & self._updating.seconds.keys():  # Others may be done from before a takeover.
            judge(self._updating, work.done & started, self._updating.seconds, SLOW_UPDATE)
        return late, awaited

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


def _awaited_sources(hosts: Mapping[str, HostView], step: int) -> set[str]:
    """The hosts for whose weights most of the others wait, before they can compute that step."""
    waiting = (host.report for host in hosts.values() if step not in host.report.ready)
    votes = Counter(name for report in waiting for name in report.overdue)
    return {name for name, count in votes.items() if 2 * count > len(hosts) - 1}


def _awaited_links(
    leaves: TryLeaves | None, totals: Mapping[str, int]
) -> tuple[set[str], set[str], bool]:
    """The hosts whose links have frames to carry, all senders, and whether only frames are missing.

    A link has two ends. Frames that most owners lack wait for their sender, and others for those.
    """
    if not leaves:
        return set(), set(), False
    sending, are_passes_over = defaultdict[str, int](int), True
    for leaf in leaves.lacking():
        sender = leaves.results[leaf][0] if leaf in leaves.results else ""
        if sender in leaves.coming.get(leaf, ()):
            sending[sender] |= 1 << leaf
        else:
            are_passes_over = False
    ends = set()
    for sender, bits in sending.items():
        lacking = [name for name, has in totals.items() if bits & ~has]
        ends.update([sender] if 2 * len(lacking) > len(totals) else lacking)
    return ends, {name for name, _ in leaves.results.values()}, are_passes_over
