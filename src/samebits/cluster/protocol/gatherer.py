"""Between generations: waits for hosts, chooses their layout, and logs the next generation."""

import math
from collections.abc import Callable, Collection
from functools import partial

from msgspec.structs import replace

from samebits.cluster.protocol import early_passes, requests, self_tests, wrong_hosts
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import Show
from samebits.cluster.protocol.admission import Admission
from samebits.cluster.protocol.context import Context, Setup
from samebits.cluster.protocol.ending import Ending
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.fleet.takeover import survivors
from samebits.cluster.protocol.handover import with_donors
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.placement import (
    Fleet,
    Placement,
    choose,
    choose_jury,
    has_judges,
    next_generation,
    take_over,
)
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.referee import Referee
from samebits.cluster.protocol.search import Recheck
from samebits.cluster.protocol.setbacks import failure_after, needs_early_saves, setbacks_after
from samebits.cluster.protocol.terms import amended_settings
from samebits.errors import Diverged, Refused
from samebits.results.record import StepRecord
from samebits.results.scripts import Script
from samebits.results.times import Times
from samebits.store.checkpoints.spares import Spares, none_whole, starting_over
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Setbacks
from samebits.trust.faults import hostname_of, machine_of


class Gatherer:
    """Gathers the hosts for the next generation, and logs it.

    It calls `begin` once a generation is in the log, or `resign` to give way to a larger side.

    `cause` says why there is to be a generation, and none starts before `start_at`. A host that has
    `yielded` has already given a larger side the chance to lead.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        log: LogWriter,
        policy: FailurePolicy,
        admission: Admission,
        ending: Ending,
        referee: Referee,
        resign: Callable[[str, float], None],
        begin: Callable[[m.Begin, Recheck | Fleet | None, dict[int, StepRecord], Times], None],
    ) -> None:
        self._context, self._membership, self._log = context, membership, log
        self._policy, self._admission = policy, admission
        self._ending, self._referee = ending, referee
        self._resign, self._begin = resign, begin
        self.cause = ""
        self.start_at = 0.0
        self.yielded = False
        self.donors: set[str] = set()  # leavers that are to hand over their state
        self.fleet = 0  # whose processes go on meanwhile, in case the next generation can use them
        self.waiting_for = ""  # why the hosts that are here can't train
        self.last_generation = 0  # that any folder had when this leader began
        self._miscomputed: set[str] = set()  # hostnames, until a generation has logged that

    @property
    def _setup(self) -> Setup:
        return self._context.setup

    def note_failed_tests(self) -> None:
        pongs = (member.pong for member in self._membership.members.values())
        for host, trouble in self_tests.miscomputed(pongs).items():
            if trouble.generation == self._log.state.generation:
                self._miscomputed.add(host.hostname)

    def on_begun(self) -> None:
        self.yielded, self.waiting_for = False, ""
        self.donors, self.fleet = set(), 0

    def gather(self) -> None:
        """Start a generation, unless there is a reason to leave, to wait or to give way."""
        context, membership = self._context, self._membership
        if refusal := self._admission.own_refusal:
            self._ending.leave({context.name: refusal})
            return
        if not self._can_hand_over():
            self.donors = set()
        leavers = {pong.host.name for pong in self.survivors() if pong.leaving}
        if context.name in leavers:  # It hands over its shards under another leader.
            context.left_out_until = math.inf  # so that even a host in quarantine leads first
            self._resign(self.cause, 0.0)
            return
        if not leavers and self._has_early_leavers():
            return
        kept = self.donors | leavers
        if (
            self._ending.release_hosts(kept)
            or context.name not in membership.members
            or self._admission.in_doubt
            or self._lacks_checkpoint()
        ):
            return
        state = self._log.state
        checkpoint = self._policy.checkpoint(state)
        context.adopt(self._admission.given(state), amended_settings(state, checkpoint))
        pongs = [membership.members[name].pong for name in _in_places(membership.members, state)]
        # Hosts come back one by one after all were lost, and the first must not refuse the job.
        returning = self._setup.joining and self._log.state.generation > 0
        resizing = returning or any(pong.veteran for pong in pongs)
        older = self._admission.older
        outnumbered = len(membership.absent.keys() | older) > len(pongs)
        needed = self._setup.settings.cluster.min_hosts
        quiet, short = context.now - membership.last_arrival, ""
        if "cluster.min_hosts" in state.settings:
            short = (
                " An amendment has set cluster.min_hosts, so only `samebits amend` can lower it."
            )
        doubt = wrong_hosts.doubt_among([pong.host for pong in pongs], self._log.state)
        if doubt and not self._without_doubted(pongs):
            needed, short = max(needed, wrong_hosts.JUDGES), f" {doubt.text} {doubt.advice}"
            if not self._setup.joining and self._setup.expected < wrong_hosts.JUDGES:
                self._ending.fail(m.Failure.of(Diverged(short.strip())))
                return
        if len(pongs) < needed or (not resizing and len(pongs) < self._launched_and_not_barred()):
            patience = context.timeout
        elif outnumbered and not any(pong.fleet for pong in pongs):  # Those answer probes at once.
            patience = context.timeout / 3
        elif membership.absent:  # One that misses a takeover loses its shards.
            patience = context.late if self.fleet else 2 * context.beat
        else:
            patience = 0.0
        if len(pongs) < needed and quiet > 2 * context.beat:
            self._wait_for(f"{len(pongs)} of the {needed} that the job needs are here.{short}")
        arriving = self._setup.joining and membership.still_arriving(needed)
        if arriving or quiet < patience or context.now < self.start_at:
            return
        if any(pong.spec for pong in pongs):
            if self._log.state.start is None:  # Otherwise each is refused alone, at its next pong.
                self._ending.fail(self._admission.spec_mismatch(pongs))
        elif failure := self._admission.disagreement(self._log.state.amended_keys):
            self._on_disagreement(failure, needed)
        elif len(pongs) < needed:
            self._do_without_more(pongs)
        elif len(older) > len(pongs) or (outnumbered and not self.yielded):
            self.give_way(len(pongs))
        else:
            membership.losses.clear()
            self._place(pongs, resizing)

    def survivors(self) -> list[m.Pong]:
        """The hosts whose processes are to go on. Leavers need enough others to hand over to."""
        state, pongs = self._log.state, [each.pong for each in self._membership.members.values()]
        found = survivors(self.fleet, pongs, state)
        staying = sum(not pong.leaving for pong in pongs)
        if staying < self._setup.settings.cluster.min_hosts:
            return []
        is_sound = found and self._policy.checkpoint(state) == state.latest
        return found if is_sound and has_judges([pong.host for pong in found], state) else []

    def _has_early_leavers(self) -> bool:
        """Whether some have a fleet's shards, and hosts that could take them may yet call."""
        context, membership = self._context, self._membership
        is_early = context.now < membership.last_arrival + context.timeout / 3
        if not (self.fleet and membership.absent and is_early):
            return False
        pongs = (member.pong for member in membership.members.values())
        return any(pong.leaving and pong.fleet == self.fleet for pong in pongs)

    def _can_hand_over(self) -> bool:
        members = self._membership.members
        staying = sum(not member.pong.leaving for member in members.values())
        in_time = all(x in members and self._context.now < members[x].deadline for x in self.donors)
        are_enough = staying + len(self.donors) >= self._setup.settings.cluster.min_hosts
        return in_time and are_enough and staying > 0

    def _launched_and_not_barred(self) -> int:
        """How many of the hosts that were launched with this one may take part."""
        own, expected = self._setup.me.hostname, self._setup.expected
        barred = {host.hostname for host in self._log.state.checks.suspects if host.confirmed}
        parts = {hostname_of(machine_of(own), part) for part in range(expected)}
        if own in parts:  # Under `train --hosts`, a bar on another machine keeps none away.
            barred &= parts
        return expected - len(barred)

    def _place(self, pongs: list[m.Pong], resizing: bool) -> None:
        context, state = self._context, self._log.state
        recheck = self._referee.next_recheck()
        if recheck and recheck.obstacle:
            self._referee.on_obstacle(recheck)
            return
        checkpoint = recheck.checkpoint if recheck else self._policy.checkpoint(state)
        context.amendments = state.amendments_through(checkpoint.step if checkpoint else 0)
        if self.fleet:
            self._take_over([] if recheck else self.survivors())
            return
        # An amended layout holds for hosts that keep their line, as far as it fits them.
        lenient = resizing or any(key.startswith("layout.") for key in state.settings)
        lineups = self._policy.lineups([p.host for p in pongs if p.host.name not in self.donors])
        if not self.donors and (trusted := self._without_doubted(pongs)):
            lineups += self._policy.lineups(trusted)
        given = self._setup, state, lineups, lenient
        choice = partial(choose, *given, checkpoint)
        if recheck:
            choice = partial(choose_jury, *given, recheck, self._referee.turns)
        setup, offered, donors = self._setup, [pong.host for pong in pongs], self.donors

        def place() -> Placement | m.Failure | None:
            if not donors:
                return choice()
            if recheck:
                return None
            if isinstance(placed := choice(), m.Failure) and placed.exit_code == Refused.exit_code:
                return placed  # The donors then wait for more hosts too, until their deadline.
            return with_donors(setup, state, placed, offered, donors)

        self._log.ask(requests.ChooseLayout(place), partial(self._start, pongs, resizing, recheck))

    def _take_over(self, pongs: list[m.Pong]) -> None:
        """Other hosts then join as they would at any time. With no survivors, all begin afresh."""
        planner, last = self._setup.fleet_planner, self._log.state.current
        if pongs and planner and last and self._setup.settings.checkpoint.saves_sums:
            place = partial(take_over, planner, last, [pong.host for pong in pongs])
            self._log.ask(requests.ChooseLayout(place), partial(self._start, pongs, True, None))
        else:
            self.fleet = 0

    def _without_doubted(self, pongs: list[m.Pong]) -> list[Peer]:
        """The other hosts, if some that have joined are in doubt and the job can spare them."""
        hosts = [pong.host for pong in pongs]
        doubted = wrong_hosts.in_doubt(hosts, self._log.state)
        if not self._setup.joining or not 0 < len(doubted) <= self._policy.spare_hosts(len(hosts)):
            return []
        if not (wrong_hosts.doubt_among(hosts, self._log.state) or any(p.veteran for p in pongs)):
            return []  # They were started to judge each other, and are told if no layout lets them.
        return [host for host in hosts if host not in doubted]

    def _lacks_checkpoint(self) -> bool:
        """After damage, look for spares. With no checkpoint left, start over or end the job."""
        policy, state = self._policy, self._log.state

        def found(spares: Spares) -> None:
            policy.spares = spares

        if policy.spares is None:
            untils = (member.pong.until for member in self._membership.members.values())
            self._log.ask(requests.FindSpares(min(self._setup.steps_in(state), *untils)), found)
        elif state.checkpoints and not policy.checkpoint(state):
            if entry := starting_over(policy.damaged, state, policy.spares):
                self._log.propose(entry, lambda: None, afresh=lambda: None)
            else:
                error = none_whole(policy.damaged.values(), state, policy.spares)
                self._ending.fail(m.Failure.of(error))
        else:
            return False
        return True

    def _on_disagreement(self, failure: m.Failure, needed: int) -> None:
        """A new run's hosts are all refused. A stale host must not end those of an existing run."""
        members, state = self._membership.members, self._log.state
        outvoted = self._admission.outvoted(state.amended_keys)
        if state.start is None or not self._setup.joining:
            self._ending.fail(failure)
        elif not outvoted or len(members) - len(outvoted) < needed:
            self._wait_for(failure.text)
            self.give_way(len(members))
        elif self._context.name in outvoted:
            self._ending.leave(dict.fromkeys(outvoted, failure))
        else:
            for name in outvoted:
                self._membership.dismiss(name, failure)

    def _do_without_more(self, pongs: list[m.Pong]) -> None:
        """No other hosts have come. One that has no step left waits for none, only to save again.

        A fleet's processes do wait, since they have the state that is to be saved.
        """
        done = replace(self._setup, ends_on_an_increment=True)
        if done.release(self._log.state, done.last_step) and not any(x.fleet for x in pongs):
            self._context.setup = done
        else:
            self.give_way(len(pongs))

    def give_way(self, hosts: int) -> None:
        """Let go of the lease. Of several sides that do, the largest tries again first."""
        missing = len(self._membership.absent.keys() | self._membership.walled_off)
        cause = f"the leader {self._context.name} could reach only {hosts} of its hosts"
        hold = self._context.timeout * (0.5 + missing / (hosts + missing))
        self._context.left_out_until = 0.0  # The hold is all that a host in quarantine need wait.
        self._resign(cause if missing else self.cause, hold)

    def _start(
        self,
        pongs: list[m.Pong],
        resizing: bool,
        recheck: Recheck | None,
        placed: Placement | m.Failure | None,
    ) -> None:
        state = self._log.state
        if placed is None:  # No layout has room for the donors, so they are dismissed first.
            self.donors = set()
            return
        if isinstance(placed, m.Failure):
            lacks_judges = placed.exit_code == Diverged.exit_code
            more_may_come = self._setup.joining or len(pongs) < self._launched_and_not_barred()
            if recheck and lacks_judges and recheck.can_wait(state):
                self._referee.train_without(recheck, placed.text)
            elif resizing and (more_may_come or not lacks_judges):
                self._wait_for(placed.text)
                # Hosts that each gave way at once would never hold the lease long enough to meet.
                context = self._context
                self.start_at = context.now + context.beat
                is_quiet = context.now - self._membership.last_arrival >= context.timeout
                if is_quiet and not self.donors:  # The next leader would dismiss those.
                    self._do_without_more(pongs)
            else:
                self._ending.fail(placed)
            return
        if state.start is None:
            self._log.start_run(partial(self._start, pongs, resizing, recheck, placed))
            return
        checkpoint = self._policy.checkpoint(state)
        was_lost = self._policy.failed_generation != state.generation
        setbacks = setbacks_after(state, checkpoint, pongs, was_lost)
        if failure := failure_after(setbacks, self._setup.settings.cluster.watchdog, self.cause):
            self._ending.fail(failure)
            return
        if needs_early_saves(setbacks):
            self._policy.saves_early_until = state.step
        offered = [pong.host for pong in pongs]
        self._policy.on_placed(offered, placed.hosts, wrong_hosts.in_doubt(offered, state))
        until = min(pong.until for pong in pongs if pong.host in placed.hosts)
        if placed.fleet and not placed.fleet.shapes:  # The other members will join it.
            untils = (member.pong.until for member in self._membership.members.values())
            until = min([until, *(each for each in untils if each > state.saved)])
        known = *self._membership.members, *self._membership.absent, *(x.name for x in placed.hosts)
        out = self._policy.quarantine.entries(dict.fromkeys(known))
        skipped = max(0, self.last_generation - state.generation)
        plan, entry = next_generation(
            self._setup,
            state,
            placed,
            checkpoint,
            until,
            self.cause,
            out,
            skipped,
            self._miscomputed,
            self._policy.damaged,
        )
        if plan.step == plan.until and plan.saves_at_once and not (placed.fleet or recheck):
            self._context.setup = replace(self._setup, ends_on_an_increment=True)
            return
        if setbacks != Setbacks():
            entry = replace(entry, setbacks=setbacks)
        if recheck:  # It commits nothing, so its entry still names the run's own checkpoint.
            plan = self._referee.plan_for(recheck, plan)
            entry = replace(entry, cause=plan.cause)
        elif not placed.fleet:
            plan = replace(plan, begins_early=early_passes.may_begin_early(plan, state, pongs))
        if not placed.fleet:
            plan = replace(plan, donors=tuple(sorted(self.donors)), caller=_caller(plan, pongs))
        if self._policy.has_failed_at(state.step):
            plan = replace(plan, lone_step=state.step + 1)
        begin = m.Begin(plan, self._admission.given(state), amended_settings(state, checkpoint))

        def begin_with(past: tuple[dict[int, StepRecord], Times]) -> None:
            self._miscomputed.clear()
            self._policy.on_moved()
            logged = replace(begin, entries=self._log.state.entries)
            self._begin(logged, recheck or placed.fleet, *past)

        def propose(past: tuple[dict[int, StepRecord], Times]) -> None:
            called = {pong.host.name for pong in self.survivors()}
            if called <= {pong.host.name for pong in pongs}:  # or else it is planned again
                self._log.propose(entry, partial(begin_with, past), afresh=self.gather)

        self._log.ask(requests.ReadDigests(plan.step), propose)

    def _wait_for(self, reason: str) -> None:
        if reason != self.waiting_for:
            self.waiting_for = reason
            notice = m.Notice(f"Waiting for more hosts: {reason}")
            # This host may stop following itself before a message to itself would arrive.
            self._context.actions.append(Show(notice))
            for name in sorted(self._membership.members.keys() - {self._context.name}):
                self._membership.tell(name, notice)


def _caller(plan: GenerationPlan, pongs: list[m.Pong]) -> str:
    """The last host whose script should answer soonest. A short callback makes no difference."""
    scripts = {pong.host.name: min(pong.script, Script.CALLBACK) for pong in pongs}
    able = [name for name in reversed(plan.with_whole_model) if scripts[name]]
    return max(able, key=scripts.__getitem__, default="")


def _in_places(names: Collection[str], state: RunState) -> list[str]:
    """The hosts in the last generation's order, with newcomers first in the places of the lost.

    A host's place decides which blocks it owns, so a survivor then loads most from its own copies.
    """
    before = [host.name for host in state.current.hosts] if state.current else []
    new = iter(sorted(set(names) - set(before)))
    places = [name if name in names else next(new, "") for name in before]
    return [*filter(None, places), *new]
