"""A fleet's joins, notices, losses and troubles. Each only edits the table and the log."""

import math
from collections.abc import Collection
from functools import partial
from itertools import islice

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import wrong_hosts
from samebits.cluster.protocol.context import USABLE_NOTICE, Context
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict
from samebits.cluster.protocol.fleet.members import OPEN_STEPS, Change, FleetMembers, Stay
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.holdups import Outages, leave_out
from samebits.cluster.protocol.membership import Member, Membership
from samebits.cluster.protocol.placement import has_judges
from samebits.cluster.protocol.plans import Peer
from samebits.cluster.protocol.requests import ChooseLayout
from samebits.cluster.protocol.stalls import FLAPPING
from samebits.fleet import messages as fleet
from samebits.fleet.shape import Shape
from samebits.fleet.table.hosts import FleetHost
from samebits.store.log.entries import RunState
from samebits.trust.authors import steps_of
from samebits.trust.faults import machine_of

GRACE_STEPS = 2
USUAL_NOTICE, LONGEST_NOTICE = 30.0, 110.0  # seconds. AWS gives two minutes, and others 30 s.


class Changes:
    """A host with a trouble is dropped at once, and stays out until `troubles` are judged."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        policy: FailurePolicy,
        members: FleetMembers,
        tracker: FleetTracker,
    ) -> None:
        self._context, self._membership, self._policy = context, membership, policy
        self._members, self._tracker = members, tracker
        self.troubles: dict[str, m.Trouble] = {}
        self.failed_idle: dict[str, m.Pong] = {}  # until the log has their self-tests
        self.accused: Collection[str] = ()  # the hostnames that the run has ever suspected
        self.last_loss = ""
        self.lacks_joiners = False  # whether the job needs a host that it can't take in
        self._unfit: set[str] = set()  # members that were passed over, for a doubt or their memory
        self._leavers: set[str] = set()  # at work. To be killed is no fault of their machines'.
        self._troubled_at = 0.0
        self._outages = Outages(context, membership)
        self._stepped_at = tracker.stepped_at

    @property
    def staying(self) -> list[str]:
        """The hosts with no notice, at work or not."""
        return [name for name, each in self._membership.members.items() if not each.pong.leaving]

    @property
    def _min_hosts(self) -> int:
        return self._context.setup.settings.cluster.min_hosts

    def can_do_without(self, names: Collection[str] = ()) -> bool:
        """Whether the other hosts that stay at work are enough, and have room for all shards."""
        others = (self._members.working.keys() & self.staying).difference(names)
        return len(others) >= self._min_hosts and self._tracker.table.has_room_without(names)

    def cost_of_a_loss(self) -> float:
        """In seconds of passes. A host's part of the open steps is done again."""
        return OPEN_STEPS * self._tracker.table.seconds_of_passes()

    def tell_the_table(self) -> None:
        """If too few hosts stay, the job stops, and until then the leavers hand nothing over."""
        hands_over = len(self.staying) >= self._min_hosts
        hosts, accused = [], set(map(machine_of, self.accused))
        for name, stay in self._members.working.items():
            peer, leaves_at = stay.peer, math.inf
            member = self._membership.members.get(name)
            if member and member.pong.leaving and hands_over:
                leaves_at = self._works_until(member)
            address = f"{peer.address.rpartition(':')[0]}:{peer.ports[0]}"
            is_suspect = machine_of(peer.hostname) in accused
            known_as = fleet.Member(name, address, peer.key, peer.hostname, is_suspect)
            capacity = stay.shape.capacity if stay.shape else None
            hosts.append(FleetHost(known_as, stay.ranks * stay.threads, leaves_at, capacity))
        self._leavers = {host.member.name for host in hosts if host.is_leaving}
        self._tracker.table.set_members(hosts, self._context.now)
        self._tracker.workers = list(self._members.working)

    def drop_the_lost(self) -> None:
        membership, members = self._membership, self._members
        away = {}
        for name in list(members.working):
            if name in membership.losses or name not in membership.members:
                away[name] = membership.losses.get(name, f"host {name} was lost")
            elif not (pong := members.fresh_pong(name)):
                continue
            elif pong.trouble and pong.trouble.generation == self._tracker.plan.generation:
                self._on_own_trouble(pong, pong.trouble)
            elif not self._tracker.in_touch(pong):
                away[name] = f"host {name} lost touch with the leader"
        membership.losses.clear()
        if away:
            more = f", and {len(away) - 3} more hosts were lost" if len(away) > 3 else ""
            cause = ", ".join(islice(away.values(), 3)) + more
            if 2 * len(away) <= len(members.working) and not membership.is_its_own_link_bad:
                reason = "it lost touch with the leader again and again"
                dear = [x for x in away if x not in self._leavers and not self._has_paid(x)]
                cause += self._policy.on_absence(dear, reason)
            self._drop(away, cause)

    def _has_paid(self, name: str) -> bool:
        """Whether a lost host's stay gave more seconds of passes than its loss takes.

        Its shards' rebuilds take about as long as its passes. The other hosts have a step's passes
        to do in its silence, and then they wait.
        """
        now, step = self._context.now, self._tracker.table.seconds_of_passes()
        silence = now - self._membership.silent_since.get(name, now)
        waits = max(silence - step, 0.0) * (len(self._members.working) - 1)
        return self._tracker.seconds_given.get(name, 0.0) > self.cost_of_a_loss() + waits

    def has_heard_enough(self) -> bool:
        """Troubles that come close together are judged together, as if all had halted."""
        patience = max(self._context.beat, self._policy.patience(self.troubles))
        return bool(self.troubles) and self._context.now >= self._troubled_at + patience

    def judge(self, state: RunState, others: dict[str, m.Trouble]) -> Verdict:
        """Of the `troubles` so far, and of those `others` that have ended the generation."""
        troubles, self.troubles = self.troubles | others, {}
        hosts = self._members.working.keys() | troubles
        plan = self._members.plan_with(self._tracker.plan_from_here, hosts)
        refusal = self._policy.refuse_joiner(troubles, self._members.on_trial)
        return refusal or self._policy.judge(plan, troubles, state)

    def release(self, state: RunState) -> None:
        """Dismisses the leavers that have handed over, and the idle hosts that are done."""
        context, membership, working = self._context, self._membership, self._members.working
        released = self._tracker.table.released(context.now)
        # One that heard of the job's end could end those that were launched with it too soon.
        is_ending = self._tracker.reached >= self._tracker.plan.until
        for name, member in list(membership.members.items()):
            is_in_time = context.now < self._hands_over_until(member)
            is_needed = name in working and name not in released and is_in_time
            if is_needed or name == context.name or (is_ending and not member.pong.leaving):
                continue
            if outcome := context.setup.release(state, member.pong.until, member.pong.leaving):
                if name in working:
                    self._drop([name], f"host {name} left")
                membership.dismiss(name, outcome)

    def leave_out_laggards(self) -> list[str]:
        """Quarantines them, as far as the job can spare them."""
        context, tracker, membership = self._context, self._tracker, self._membership
        if tracker.stepped_at > self._stepped_at:
            membership.stalls.on_step(tracker.stepped_at - self._stepped_at)
            self._stepped_at = tracker.stepped_at
        flapping = membership.stalls.flapping(membership.members, tracker.workers)
        felt_until = self._outages.felt_until(catching_up=tracker.longest_step)
        tracker.table.excuse_waits_until(felt_until)
        if context.now < felt_until:
            return []  # Every owner stands still in an outage, and must then catch up.
        laggards = tracker.laggards() | dict.fromkeys(flapping, FLAPPING)
        working = self._members.working
        causes = leave_out(
            context,
            membership,
            self._policy,
            {name: reason for name, reason in laggards.items() if name in working},
            lambda names: names[-1] in working and self.can_do_without(names),
            round(tracker.longest_step),
        )
        for name, cause in causes.items():
            self._drop([name], cause)
        self.tell_the_left_out(causes)
        return list(causes)

    def needs_another_leader(self) -> bool:
        """Whether a step waits for this leader's own host, and that is to stay left out.

        The next leader forgets who has failed, so this one stays if all others are in quarantine.
        """
        me, quarantine = self._context.name, self._policy.quarantine
        if not (self._awaits_own_host() and me in quarantine and self.can_do_without()):
            return False
        return me in self._unfit or not all(x in quarantine for x in self._members.working)

    def _awaits_own_host(self) -> bool:
        """A leader's decisions are spot-checked through its own host's processes."""
        is_idle = self._context.name not in self._members.working
        return is_idle and bool(self._tracker.table.checks.conclusions)

    def tell_the_left_out(self, names: Collection[str]) -> None:
        for out in self._policy.quarantine.entries(self._membership.members.keys() & names):
            self._membership.tell(out.name, m.LeftOut(out.reason, out.seconds))

    def take_in_joiners(self, state: RunState) -> list[m.Pong]:
        """Returns those that only another generation can take in."""
        context, members = self._context, self._members
        members.joining = {
            name: stay for name, stay in members.joining.items() if name in self._membership.members
        }
        pongs = [member.pong for member in self._membership.members.values()]
        late = [pong for pong in pongs if self.may_take_back(pong) and self._has_work(pong)]
        is_busy = members.joining or late or context.asking("layout")
        pongs = late + ([] if is_busy else self._candidates())
        if others := [pong for pong in pongs if self._needs_a_generation(pong, state)]:
            return others
        for pong in late:
            members.take_back(pong.host)
        if is_busy or not pongs:
            return []
        joiners = [pong.host for pong in pongs]
        if not has_judges([*members.peers, *joiners], state):
            doubted = wrong_hosts.in_doubt(joiners, state)
            self._pass_over(doubted or joiners, doubted or joiners)
        elif planner := context.setup.fleet_planner:
            choice = partial(planner.shapes, [*members.peers, *joiners], len(joiners))
            context.ask(ChooseLayout(choice), partial(self._on_shapes, joiners))
        return []

    def may_take_back(self, pong: m.Pong) -> bool:
        """With its processes, and so with its weights and its frames."""
        return self._members.is_only_late(pong) and pong.host.name not in self._policy.quarantine

    def on_logged(self, change: Change, state: RunState) -> None:
        members, tracker = self._members, self._tracker
        members.on_logged(change)
        strangers = tracker.strangers.difference(change.joiners) | {
            name
            for name in change.joiners
            if change.stays[name].shape and not steps_of(state, [change.stays[name].peer.hostname])
        }
        tracker.strangers = {
            x for x in strangers if x in self.failed_idle or members.is_alone_on_its_machine(x)
        }
        tracker.plan = members.plan_with(tracker.plan, members.named)
        for name in change.joiners:
            self._membership.losses.pop(name, None)
            tracker.time_kept.on_change()
            if not change.stays[name].shape:
                tracker.table.give_back(name)
        self._unfit = (self._unfit & self._membership.members.keys()).difference(change.joiners)
        self.tell_the_table()

    def deadline_of(self, member: Member) -> float:
        return max(member.deadline, self._works_until(member))

    def steps_down_by(self, leader: Member) -> float:
        """A leader with a notice must leave the election time to end before it is killed."""
        if works_through_notice(leader.pong):
            return leader.deadline - self._context.late
        return self._noticed_at(leader) + USABLE_NOTICE * USUAL_NOTICE

    def _noticed_at(self, leaver: Member) -> float:
        """For one with no stated time."""
        return leaver.deadline - self._context.setup.usable_notice

    def _hands_over_until(self, member: Member) -> float:
        """To go early would cost the job as much as to be killed."""
        if member.pong.seconds_left is not None or not member.pong.leaving:
            return member.deadline
        return self._noticed_at(member) + LONGEST_NOTICE

    def _works_until(self, member: Member) -> float:
        """A leaver gives its shards away first. To kill it after that costs only its leaf in hand.

        So one that doesn't know its time takes a chance, within the grace that the guide asks for.
        """
        if works_through_notice(member.pong) or not member.pong.leaving:
            return member.deadline
        if member.pong.interrupted:
            return 0.0
        grace = GRACE_STEPS * self._tracker.table.seconds_of_passes()
        return self._noticed_at(member) + min(grace, LONGEST_NOTICE)

    def _on_own_trouble(self, pong: m.Pong, trouble: m.Trouble) -> None:
        name = pong.host.name
        if self._tracker.has_failed_idle(pong):
            self.failed_idle[name] = pong
            self._drop([name], f"host {name} failed its self-test", was_idle=True)
        else:
            self.on_trouble(name, trouble)

    def on_trouble(self, name: str, trouble: m.Trouble) -> None:
        if trouble.kind == "link":  # Only a host's own processes have such links.
            trouble = replace(trouble, kind="crashed")
        if not self.troubles:
            self._troubled_at = self._context.now
        self.troubles[name] = trouble
        self._drop([name], cause="")

    def _drop(self, names: Collection[str], cause: str, was_idle: bool = False) -> None:
        for name in names:
            self._members.drop(name, self._tracker.reached, was_idle)
            self._tracker.forget(name)
        if cause:
            self._members.note(cause)
            self.last_loss = cause
        self._tracker.time_kept.on_change()
        self.tell_the_table()

    def _candidates(self) -> list[m.Pong]:
        """Hosts in quarantine work only if the job needs them, the soonest to return first."""
        members, quarantine = self._membership.members, self._policy.quarantine
        idle = [name for name in self.staying if name not in self._members.working]
        names = [name for name in idle if name not in quarantine]
        held = [out.name for out in quarantine.entries(idle)]
        if held and not self.can_do_without():
            missing = self._min_hosts - len(self.staying) + len(held)
            if missing > 0:
                names += held[:missing]
            elif not names:  # Each that comes may bring the room that is lacking.
                names = [name for name in held if name not in self._unfit][:1]
        if self._awaits_own_host() and not self.needs_another_leader():
            names += {self._context.name}.intersection(idle).difference(names)
        pongs = (members[name].pong for name in names if name not in self.troubles)
        able = (pong for pong in pongs if not self._tracker.has_failed_idle(pong))
        return [x for x in able if self._has_work(x) and not (x.generation or x.spec)]

    def _has_work(self, pong: m.Pong) -> bool:
        """Once the job is stopping, a joiner is only of use if the last save lacks a host."""
        tracker = self._tracker
        if tracker.stopping:
            return not self.can_do_without()
        return pong.until >= min(tracker.reached + 1, tracker.plan.until)

    def _needs_a_generation(self, pong: m.Pong, state: RunState) -> bool:
        """The log has the step at which the first hosts end. A stop commits no more steps."""
        ends_earlier = pong.until < self._tracker.plan.until
        return not self._tracker.stopping and (ends_earlier or self.bears_on_proof(pong, state))

    def bears_on_proof(self, pong: m.Pong, state: RunState) -> bool:
        """Whether its machine is new, and has a doubt to lift or may sit on a recheck's jury."""
        hostname = pong.host.hostname
        is_new = all(host.hostname != hostname for host in self._tracker.plan.hosts)
        return is_new and bool(self._context.setup.put_off or state.rechecks.owed_by([hostname]))

    def _on_shapes(self, joiners: list[Peer], shapes: list[Shape | None]) -> None:
        pairs = list(zip(joiners, shapes, strict=True))
        self._pass_over([peer for peer, shape in pairs if not shape], doubted=[])
        for peer, shape in pairs:
            if shape:
                self._members.joining[peer.name] = Stay(peer, shape.ranks, shape.threads, shape)

    def _pass_over(self, peers: list[Peer], doubted: list[Peer]) -> None:
        is_short = len(self._members.working.keys() & self.staying) < self._min_hosts
        self.lacks_joiners |= is_short and any(x.name in self._policy.quarantine for x in peers)
        self._unfit.update(peer.name for peer in peers)
        self._policy.on_placed(peers, (), doubted)
        self.tell_the_left_out([peer.name for peer in peers])


def works_through_notice(pong: m.Pong) -> bool:
    """Whether a leaver is sure of its time, as its cloud or its user has stated that."""
    return pong.seconds_left is not None and not pong.interrupted
