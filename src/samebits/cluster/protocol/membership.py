"""The leader's view of the hosts: who is here, who has fallen silent, and who is known dead."""

import math
from collections.abc import Iterable, KeysView
from dataclasses import dataclass

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import USABLE_NOTICE, Context
from samebits.cluster.protocol.plans import HALT, Orders
from samebits.cluster.protocol.silence_limit import SilenceLimit
from samebits.cluster.protocol.stalls import WINDOW, Stalls
from samebits.fleet.table.debts import Debts

FAULTS_IN_A_ROW = 3  # of new hosts on a shared machine, before the next is taken for the last
HOSTS_REMEMBERED = 512  # that have gone. One that comes back after more have is a newcomer.


@dataclass
class Member:
    """A host that has answered a ping, which shows that messages pass both ways."""

    pong: m.Pong
    heard: float
    arrived: float
    deadline: float = float("inf")  # for a leaver's last commit


class Membership:
    """`absent` has the addresses of the last generation's hosts that may be alive behind a cut.

    Known hosts that refused our connections, and have called since, are `walled_off`.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.members: dict[str, Member] = {}
        self.absent: dict[str, str] = {}
        self.walled_off: set[str] = set()
        self._refused: set[str] = set()
        self._first_names: dict[str, str] = {}
        self._arrivals: dict[str, list[str]] = {}  # first names on each machine, the latest last
        self._at_fault: set[str] = set()  # first names
        # How each host was lost, since the last generation was planned.
        self.losses: dict[str, str] = {}
        self.silence_limit = SilenceLimit(context)
        self.stalls = Stalls(context)
        self.link_debts = Debts()  # A bad link also ends generations, so they outlast those.
        self._done_without: set[str] = set()  # of the absent
        self.silent_since: dict[str, float] = {}  # of the hosts that were given up for that
        self._departed: dict[str, int] = {}  # the last ping that each can have, the earliest first
        self.has_quiet_member = False
        self.last_arrival = context.now
        context.pings += 1
        self._fresh = context.pings  # an answer to an earlier ping makes no member
        self._ping = m.Ping(context.pings, context.setup.spec_hash, *HALT)
        self._ping_at = 0.0
        self._roll_call = 0

    @property
    def remembered(self) -> KeysView[str]:
        """The members, and the hosts that have gone but are not forgotten yet."""
        return self._first_names.keys()

    @property
    def is_its_own_link_bad(self) -> bool:
        return self.stalls.is_the_leaders_link_bad(self.members.keys() | self.absent)

    def go_on_without_the_absent(self) -> None:
        """Those that have just fallen silent still count, since links may fail one by one."""
        self._done_without = set(self.absent)
        self._forget_the_absent()

    def _forget_the_absent(self) -> None:
        since = self._context.now - WINDOW * self._context.timeout
        self._done_without &= self.absent.keys()
        for name in self._done_without:
            if self.silent_since.get(name, -math.inf) < since:
                del self.absent[name]

    def expect(self, hosts: Iterable[tuple[str, str]]) -> None:
        for name, address in hosts:
            if name not in self.members:
                self.absent[name] = address
                self._context.send(name, address, m.Probe())

    def on_hello(self, name: str, address: str) -> None:
        if name in self._refused:
            self.walled_off.add(name)
        if name not in self.members:
            self._note_departed(name)
        self._context.send(name, address, self._ping)

    def on_pong(self, name: str, pong: m.Pong) -> None:
        now = self._context.now
        if member := self.members.get(name):
            if pong.serial > member.pong.serial:
                self.silence_limit.note(name, now - member.heard)
                self.stalls.on_pong(name, now - member.heard, pong.waited)
                member.heard = now
            self.silence_limit.note(self._context.name, pong.waited - member.pong.waited)
            member.pong = pong
        elif pong.serial >= self._fresh:
            silence = now - self.silent_since.pop(name, now)
            self.silence_limit.note(name, silence)
            self.stalls.on_pong(name, silence, pong.waited)
            self._note_restart(name, pong.host.hostname)
            self.members[name] = Member(pong, now, now)
            self.absent.pop(name, None)
            self.walled_off.discard(name)
            self._refused.discard(name)
            self._departed.pop(name, None)
            self.last_arrival = now
        if pong.leaving and (member := self.members.get(name)):
            if pong.seconds_left is None or not pong.fleet:  # A kill costs a fleet little.
                member.deadline = min(member.deadline, now + self._context.setup.usable_notice)
            if pong.seconds_left is not None:
                member.deadline = min(member.deadline, now + USABLE_NOTICE * pong.seconds_left)

    def first_name(self, name: str) -> str:
        """What a host was called before it was started again, as far as this leader has seen."""
        return self._first_names.get(name, name)

    def note_faults(self, names: Iterable[str]) -> None:
        """These hosts could not join, were lost before they had saved, or were left out."""
        self._at_fault.update(map(self.first_name, names))

    def note_first_save(self, names: Iterable[str]) -> None:
        """New hosts can work on these hosts' machines."""
        firsts = set(map(self.first_name, names))
        for arrivals in self._arrivals.values():
            if not firsts.isdisjoint(arrivals):
                self._at_fault.difference_update(arrivals)

    def _note_restart(self, name: str, hostname: str) -> None:
        """Where a machine has other hosts, only a row of faults says whose place a new one has."""
        arrivals = self._arrivals.setdefault(hostname, [])
        if all(each.pong.host.hostname != hostname for each in self.members.values()):
            ended = arrivals
        else:
            free = self._at_fault - set(map(self.first_name, [*self.members, *self.absent]))
            ended = [first for first in arrivals if first in free]
            if len(ended) < FAULTS_IN_A_ROW:
                ended = []
        first = self._first_names.setdefault(name, ended[-1] if hostname and ended else name)
        self._arrivals[hostname] = [*(each for each in arrivals if each != first), first]

    def on_gone(self, address: str) -> None:
        names = [
            name for name, member in self.members.items() if member.pong.host.address == address
        ]
        for name in names + [name for name, at in self.absent.items() if at == address]:
            self._refused.add(name)
            self.remove(name, "died")

    def remove(self, name: str, how: str) -> None:
        self.absent.pop(name, None)
        if self.members.pop(name, None):
            self.losses[name] = f"host {name} {how}"
            self._note_departed(name)

    def forget_old_hosts(self) -> list[str]:
        """Drops what is known of those that went longest ago, and returns their names."""
        old = list(self._departed)[:-HOSTS_REMEMBERED]
        if not old:
            return old
        for name in old:
            self._fresh = max(self._fresh, self._departed.pop(name) + 1)  # It has to call again.
            self._refused.discard(name)
            self._first_names.pop(name, None)
            self.silent_since.pop(name, None)
            self.stalls.forget(name)
        known = set(self._first_names.values())
        self._at_fault &= known
        self._arrivals = {
            hostname: kept
            for hostname, firsts in self._arrivals.items()
            if (kept := [first for first in firsts if first in known])
        }
        return old

    def _note_departed(self, name: str) -> None:
        self._departed.pop(name, None)
        self._departed[name] = self._context.pings

    def dismiss(self, name: str, result: m.Result) -> None:
        self.tell(name, m.Dismiss.of(result))
        self.remove(name, "left")

    def tell(self, name: str, message: m.Message) -> None:
        self._context.send(name, self.members[name].pong.host.address, message)

    def tell_all(self, message: m.Message) -> None:
        for name in self.members:
            self.tell(name, message)

    def ping(self, generation: int, orders: Orders) -> None:
        """Send a heartbeat now. One that names another generation is also a roll call."""
        context = self._context
        serial = context.pings = context.pings + 1
        if generation != self._ping.generation:
            self._roll_call = serial
        self._ping = m.Ping(
            serial,
            self._ping.spec,
            generation,
            orders,
            context.lacks_store,
            context.silence_limit,
            compares_writes=context.now < context.compares_writes_until,
        )
        self._ping_at = context.now + context.beat
        self.tell_all(self._ping)

    def answered(self, name: str) -> bool:
        return self.members[name].pong.serial >= self._roll_call

    def still_arriving(self, needed: int) -> bool:
        """Whether newcomers made up the `needed` hosts so lately that others may be on their way.

        A host that misses the start costs a save and a restart. The longer the newcomers took to
        arrive, the longer the next may take.
        """
        context, members = self._context, self.members.values()
        new = sorted(member.arrived for member in members if not member.pong.veteran)
        missing = needed - (len(members) - len(new))
        if not 0 < missing <= len(new):
            return False
        patience = min(max(2 * (new[-1] - new[0]), 2 * context.beat), context.timeout / 3)
        return context.now < min(new[-1] + patience, new[missing - 1] + context.timeout)

    def beat(self, generation: int, orders: Orders) -> None:
        """Drop the silent, and send a heartbeat if one is due."""
        context = self._context
        self._forget_the_absent()
        # A pause can begin just before a ping, so it looks a beat and a tick longer than it is.
        deadline = context.now - context.silence_limit - 1.5 * context.beat
        quiet = [
            n for n, each in self.members.items() if each.heard < context.now - 2 * context.beat
        ]
        self.has_quiet_member = bool(quiet)
        silent = [name for name in quiet if self.members[name].heard < deadline]
        for name in silent:
            pong = self.members[name].pong
            self.silent_since[name] = self.members[name].heard
            self.remove(name, f"was silent for {round(context.silence_limit, 2):g} s")
            if not (pong.leaving and pong.fleet):  # or its notice has run out
                self.absent[name] = pong.host.address
            self._fresh = context.pings + 1
        if silent or context.now >= self._ping_at:
            self.ping(generation, orders)


def some(names: list[str]) -> str:
    more = f" and {len(names) - 3} more" if len(names) > 3 else ""
    return f"{'hosts' if len(names) > 1 else 'host'} {', '.join(names[:3])}{more}"
