"""The hosts that the log names in a fleet, and the entries that change them.

A host is named before it gets any work. It stays named, with no address, until every step that it
may have begun is committed: the two that were open when it went, and the step ahead.
"""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.placement import logged_host
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.thinning import with_thinning
from samebits.fleet.shape import Shape
from samebits.store.log.entries import Generation, Members, RunState
from samebits.store.log.parts import Quarantined
from samebits.trust.authors import with_authors
from samebits.trust.faults import share_cores

OPEN_STEPS = 2
NAMED_STEPS = OPEN_STEPS + 1


@dataclass
class Stay:
    """One host's time in the fleet. It has no `shape` if its processes ran before this leader.

    A host that is new to the job `is_on_trial` until it has started, which its first report shows.
    """

    peer: Peer
    ranks: int
    threads: int
    shape: Shape | None = None
    begun_at_ping: int = 0  # Answers to later pings are of this stay.
    last_step: int = 0  # that it may have a part in, once it has gone
    is_on_trial: bool = False


class FleetMembers:
    """The `working` hosts get tables. The `joining` ones wait for their entry in the log."""

    def __init__(
        self, context: Context, membership: Membership, begin: m.Begin, shapes: Sequence[Shape]
    ) -> None:
        self._context, self._membership, self._begin = context, membership, begin
        plan = begin.plan
        self._named: dict[str, Stay] = {}
        for at, peer in enumerate(plan.hosts):
            shape, threads = shapes[at] if shapes else None, plan.layout["threads"][at]
            stay = Stay(peer, plan.ranks[at], threads, shape, last_step=plan.step + NAMED_STEPS)
            self._named[peer.name] = stay
        self.working = {name: stay for name, stay in self._named.items() if stay.peer.address}
        if not all(map(self._is_new, self.working)):  # At a start, all are equal.
            for name, stay in self.working.items():
                stay.is_on_trial = self._is_new(name)
        self.joining: dict[str, Stay] = {}
        self._missed = self._named.keys() - self.working.keys()  # this leader's takeover
        self._causes: list[str] = []  # of the changes that the log lacks

    @property
    def named(self) -> list[str]:
        return list(self._named)

    @property
    def on_trial(self) -> list[str]:
        return [name for name, stay in self._named.items() if stay.is_on_trial]

    @property
    def peers(self) -> list[Peer]:
        return [stay.peer for stay in self.working.values()]

    def plan_with(self, plan: GenerationPlan, names: Collection[str]) -> GenerationPlan:
        """The plan, as if those of the named hosts were its hosts."""
        wanted = set(names)
        stays = [stay for name, stay in self._named.items() if name in wanted]
        hosts, ranks = tuple(x.peer for x in stays), tuple(x.ranks for x in stays)
        return replace(plan, hosts=hosts, ranks=ranks, layout=plan.layout | _sizes(stays))

    def start(self, names: Collection[str], plan: GenerationPlan) -> None:
        plan = self.plan_with(plan, self.working)
        for name in names:
            stay = self.working[name]
            stay.begun_at_ping = self._context.pings
            own = replace(plan, shape=stay.shape)
            begin = replace(self._begin, plan=own, entries=self._context.entries)
            self._context.send(name, stay.peer.address, begin)

    def fresh_pong(self, name: str) -> m.Pong | None:
        """What a working host has said since it was told to begin."""
        pong = self._membership.members[name].pong
        return pong if pong.serial > self.working[name].begun_at_ping else None

    def is_only_late(self, pong: m.Pong) -> bool:
        """Whether it has missed the takeover, but is still named and has the fleet's processes."""
        plan, name = self._begin.plan, pong.host.name
        is_sound = pong.fleet == plan.fleet and not (pong.trouble or pong.leaving)
        return is_sound and name in self._missed and name in self._named

    def take_back(self, peer: Peer) -> None:
        stay = self._named[peer.name]
        self.joining[peer.name] = Stay(peer, stay.ranks, stay.threads)

    def _is_new(self, name: str) -> bool:
        member = self._membership.members.get(name)
        return bool(member and not member.pong.veteran)

    def is_alone_on_its_machine(self, name: str) -> bool:
        hostnames = {each: stay.peer.hostname for each, stay in self._named.items()}
        own = hostnames.pop(name, "")
        return bool(own) and not any(share_cores(own, other) for other in hostnames.values())

    def drop(self, name: str, step: int, was_idle: bool = False) -> None:
        """`step` is the last that is committed."""
        self.working.pop(name).last_step = step if was_idle else step + NAMED_STEPS
        if name in self._membership.members:
            self._membership.tell(name, m.Dropped())

    def note(self, cause: str) -> None:
        """Has the log and the user told of a change."""
        self._causes.append(cause)

    def is_due(self, step: int, is_last: bool) -> bool:
        """While more hosts are falling silent, it may be this leader that is cut off.

        Its `is_last` entry can't wait, or the next leader wouldn't know that it is left out.
        """
        is_news = self._causes or self._expired(step)
        is_sure = is_last or not self._membership.has_quiet_member
        return bool(self.joining or (is_news and is_sure))

    def change(
        self, state: RunState, current: Generation, step: int, out: tuple[Quarantined, ...]
    ) -> "Change":
        expired, joiners = self._expired(step), dict(self.joining)
        stays = {name: x for name, x in self._named.items() if name not in expired} | joiners
        news = [*self._causes, *([f"{some(list(joiners))} joined"] if joiners else [])]
        cause = ", ".join(news) or f"the last steps of {some(expired)} are committed"
        peers = [
            stay.peer if name in self.working or name in joiners else replace(stay.peer, address="")
            for name, stay in stays.items()
        ]
        is_checked = bool(self._context.setup.settings.cluster.spot_checks)
        hostnames = [peer.hostname for peer in peers]
        if not all(hostnames):  # Without spot checks, the log doesn't say which is whose.
            hostnames = [*current.workers, *filter(None, hostnames)]
        changed = replace(
            current,
            hosts=tuple(logged_host(peer, is_checked) for peer in peers),
            workers=tuple(dict.fromkeys(hostnames)),
            layout=current.layout | _sizes(list(stays.values())),
            quarantined=out,
        )
        entry = Members.of(with_authors(with_thinning(changed, peers, state, ()), state), cause)
        return Change(entry, stays, list(joiners), len(self._causes), bool(news))

    def on_logged(self, change: "Change") -> None:
        """The joiners are then `working`, and are yet to be started."""
        self._named = change.stays
        del self._causes[: change.causes]
        for name in change.joiners:
            self.joining.pop(name, None)
            self._missed.discard(name)
            stay = self.working[name] = change.stays[name]
            stay.is_on_trial = self._is_new(name)

    def _expired(self, step: int) -> list[str]:
        gone = (name for name in self._named if name not in self.working)
        return [name for name in gone if self._named[name].last_step <= step]


@dataclass
class Change:
    """An `entry` on its way to the log, with so many of the `causes` that were noted."""

    entry: Members
    stays: dict[str, Stay]
    joiners: list[str]
    causes: int
    is_news: bool  # for a user


def _sizes(stays: Sequence[Stay]) -> dict[str, tuple[int, ...]]:
    return {"ranks": tuple(x.ranks for x in stays), "threads": tuple(x.threads for x in stays)}
