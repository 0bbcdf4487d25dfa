"""Follows a fleet's generation for the leader: it sends the tables, and says when it ends."""

from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.chain_tracker import is_overlong
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict, summary
from samebits.cluster.protocol.fleet.changes import Changes, works_through_notice
from samebits.cluster.protocol.fleet.members import Change, FleetMembers
from samebits.cluster.protocol.fleet.takeover import wrong_results
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.membership import Member, Membership, some
from samebits.cluster.protocol.monitor import AMENDED
from samebits.cluster.protocol.overdue import Overdue
from samebits.cluster.protocol.placement import has_judges
from samebits.cluster.protocol.plans import Orders
from samebits.cluster.protocol.slow_path import SlowPath
from samebits.cluster.protocol.watchdog import Watchdog
from samebits.cluster.protocol.wrong_hosts import suspect_of
from samebits.errors import Diverged, Unavailable
from samebits.fleet.messages import Report
from samebits.fleet.table.steps import UnvouchedState
from samebits.store.checkpoints.retention import is_owed_a_full_save
from samebits.store.log.entries import RunState
from samebits.store.log.fleets import is_ended_by_amendments
from samebits.trust.self_tests import FailedTest

NO_ROOM = "the hosts that stay lack the memory and disk for all shards"


class _Stop(NamedTuple):
    """It is due once the step `after` is no longer the last. It lasts only while its cause does."""

    cause: str
    after: int
    keeps_the_fleet: bool = True


class FleetMonitor:
    """A generation that ends may leave its processes to the next, which then `keeps_the_fleet`.

    The leader `steps_down` for that reason, once the log has all that it knows.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        policy: FailurePolicy,
        members: FleetMembers,
        tracker: FleetTracker,
    ) -> None:
        self._context, self._membership, self._policy = context, membership, policy
        self.members, self.tracker = members, tracker
        self._changes = Changes(context, membership, policy, members, tracker)
        self.running = True
        self.keeps_the_fleet = False
        self.steps_down = ""
        self.overdue = Overdue(context, membership, tracker)
        self._watchdog = Watchdog(context, membership, tracker, self.overdue)
        self._slow_path = SlowPath(context, membership)
        self._cause = f"some hosts were to train only until step {tracker.plan.until}"
        self._verdict: Verdict | None = None
        self._own_troubles: dict[str, m.Trouble] = {}
        self._stop: _Stop | None = None
        self._left: tuple[float, int] | None = None  # the time and step of this leader's notice
        self._tables_at = 0.0
        self._silence = context.timeout  # the limit, as of the last heartbeat
        self._full_since: float | None = None  # while some shards fit on no host
        policy.restarts.on_begin(context.now)
        self._changes.tell_the_table()

    @property
    def heartbeat(self) -> tuple[int, Orders]:
        if self.running:
            return self.tracker.plan.generation, self.tracker.orders
        return 0, Orders(0, fleet=self.tracker.plan.fleet * self.keeps_the_fleet)

    @property
    def may_step(self) -> bool:
        is_enough = len(self.members.working) >= self._context.setup.settings.cluster.min_hosts
        return self.running and is_enough

    def on_report(self, host: str, report: Report) -> None:
        if self.running and host in self.members.working:
            self.members.working[host].is_on_trial = False
            self.tracker.add(host, report)

    def on_members(self, change: Change, state: RunState) -> None:
        """The log has that change, so its joiners may begin."""
        self._changes.on_logged(change, state)
        if change.is_news:
            self._membership.tell_all(m.Notice(f"The job goes on: {change.entry.cause}."))
        if change.joiners and self.running:
            turns = state.checks.turns_in_use(state.position)
            self.members.start(change.joiners, replace(self.tracker.plan_from_here, turns=turns))
            self._membership.ping(*self.heartbeat)

    def failed_test(self) -> FailedTest | None:
        """An idle joiner's, once the log has ceased to name it. So no step is trained in doubt."""
        for name, pong in self._changes.failed_idle.items():
            if pong.trouble and name not in self.members.named:
                host, text = suspect_of(pong.host, (), confirmed=False), pong.trouble.failure.text
                return FailedTest(host, self.tracker.plan.generation, 0, text, idle=True)
        return None

    def on_failed_test(self, test: FailedTest) -> None:
        """The log has it."""
        del self._changes.failed_idle[name := test.host.name]
        if name in self._membership.members:
            self._membership.dismiss(name, m.Failure(test.text, Diverged.exit_code))

    def on_lost_file(self, failure: m.Failure) -> bool:
        """The next generation has every file written again, after a full save.

        Its cause tells the user. So a leader whose successor has swept the file blames no store.
        Returns False if that has just been tried, or can't help.
        """
        tracker = self.tracker
        tracker.taken = None
        is_lost = failure.exit_code == Unavailable.exit_code
        if is_lost and self.running and not (tracker.has_lost_a_file or tracker.is_broken):
            tracker.is_broken = True
            self._end(f"the store had lost a file: {failure.text}", keeps_the_fleet=True)
            return True
        tracker.failure = None if is_lost else failure
        self._own_troubles[""] = m.Trouble(tracker.plan.generation, "error", failure)
        self._end(failure.text)
        return False

    def advance(self, state: RunState) -> None:
        changes, tracker = self._changes, self.tracker
        changes.accused = state.rechecks.accused
        changes.drop_the_lost()
        self._count_time()
        self.overdue.advance()
        if self._context.now >= self._tables_at:  # It takes time for each shard.
            self._silence = self._silence_limit()
        self._context.silence_limit = self._silence
        if changes.has_heard_enough() and not self._has_wrong_result():
            self._judge(state)
        if self.running:
            self._end_if_due(state)
        if not self.running:
            return
        changes.tell_the_table()
        if len(changes.staying) >= self._context.setup.settings.cluster.min_hosts:
            self._want(self._go_on_with_others(state))
        else:
            self._want(self._stop_for_leavers())
        self._stop_if_due(state)
        tracker.advance()
        if self.running:
            self._send_tables()

    def needs_a_faster_leader(self) -> bool:
        return self._slow_path.should_step_down(self.running and self._context.waits_for_log)

    def verdict(self, state: RunState) -> Verdict:
        """Once all have answered: what is to happen next."""
        tracker = self.tracker
        if tracker.failure:
            return Verdict(self._cause, tracker.failure)
        if self._verdict:
            return self._verdict
        if isinstance(missed := tracker.table.failure, UnvouchedState) and not missed.is_first:
            self._policy.missed_digest = tracker.chain[-1]
            return Verdict(summary(str(missed)))
        troubles = self._own_troubles | wrong_results(tracker.plan.fleet, self._pongs())
        if tracker.trouble:
            troubles[""] = tracker.trouble
        if troubles or self._changes.troubles:
            return self._changes.judge(state, troubles)
        return Verdict(self._cause)

    def _pongs(self) -> list[m.Pong]:
        """Of the hosts that may have had a part in the totals."""
        pongs = (member.pong for member in self._membership.members.values())
        return [pong for pong in pongs if not self.tracker.has_failed_idle(pong)]

    def _has_wrong_result(self) -> bool:
        tracker = self.tracker
        wrong = wrong_results(tracker.plan.fleet, self._pongs())
        return bool(wrong or tracker.trouble or tracker.failure)

    def _end(self, cause: str, keeps_the_fleet: bool = False) -> None:
        self.running, self._cause, self.keeps_the_fleet = False, cause, keeps_the_fleet
        self._membership.ping(*self.heartbeat)

    def _judge(self, state: RunState) -> None:
        """Only a failure that is the job's, or damage to its chain, ends the generation."""
        names, damaged = list(self._changes.troubles), len(self._policy.damaged)
        verdict = self._changes.judge(state, {})
        ends_all = verdict.end or len(self._policy.damaged) > damaged
        if ends_all or self._context.name in verdict.dismissed:
            self._verdict = verdict
            self._end(verdict.cause, keeps_the_fleet=not ends_all)
            return
        self.members.note(verdict.cause)
        self._changes.last_loss = verdict.cause
        self._changes.tell_the_left_out(names)
        for name in sorted(verdict.dismissed.keys() & self._membership.members.keys()):
            self._membership.dismiss(name, verdict.dismissed[name])

    def _end_if_due(self, state: RunState) -> None:
        membership, changes, peers = self._membership, self._changes, self.members.peers
        here, needed = len(membership.members), self._context.setup.settings.cluster.min_hosts
        if self.tracker.stopped:
            self._end(self._cause, keeps_the_fleet=self._may_go_on(state))
        elif self._has_wrong_result() or changes.lacks_joiners:
            self._end(changes.last_loss or self._cause)
        elif not (peers and has_judges(peers, state)):
            self._end(changes.last_loss)
        elif here < needed or here < len(membership.absent):  # It may have to give way.
            self._end(changes.last_loss, keeps_the_fleet=True)
        elif self._has_waited_for_room():
            self._end(NO_ROOM)
        elif stall := self._watchdog.find_stall():
            self._on_stall(*stall)

    def _has_waited_for_room(self) -> bool:
        """A joiner costs far less than new shapes, for which all hosts begin again."""
        now, watchdog = self._context.now, self._context.setup.settings.cluster.watchdog
        if not self.tracker.table.lacks_room:
            self._full_since = None
            return False
        if self._full_since is None:
            self._full_since = now
            text = f"Waiting for more hosts, for up to {watchdog:g} s: {NO_ROOM}."
            self._membership.tell_all(m.Notice(text))
        self.tracker.moved_at = now  # No host is to blame.
        return now >= self._full_since + watchdog

    def _on_stall(self, trouble: m.Trouble, stuck: list[str]) -> None:
        """If all wait for some hosts, only those start again, even if none can be spared."""
        working = self.members.working.keys()
        waited_for = working & (self.tracker.table.owing if trouble.kind == "stuck" else stuck)
        if waited_for and working - waited_for:
            self.tracker.moved_at = self._context.now
            for name in sorted(waited_for):
                self._changes.on_trouble(name, trouble)
        else:
            self._own_troubles = dict.fromkeys(stuck or [""], trouble)
            self._end(trouble.failure.text)

    def _go_on_with_others(self, state: RunState) -> _Stop | None:
        context, changes, tracker = self._context, self._changes, self.tracker
        changes.release(state)
        is_laggard = context.name in changes.leave_out_laggards()
        if (is_laggard or changes.needs_another_leader()) and not self.steps_down:
            changes.tell_the_left_out([context.name])
            self.steps_down = changes.last_loss or f"the leader {context.name} was left out"
        others = changes.take_in_joiners(state)
        if (me := self._membership.members.get(context.name)) and me.pong.leaving:
            self._step_down_if_due(me, state)
        if not others:
            return None
        keeps_the_fleet = not any(changes.bears_on_proof(pong, state) for pong in others)
        at_once = keeps_the_fleet or not changes.can_do_without()
        cause = f"{some([pong.host.name for pong in others])} joined"
        return _Stop(cause, tracker.reached - at_once, keeps_the_fleet)

    def _step_down_if_due(self, me: Member, state: RunState) -> None:
        """An election holds up handovers, and has a step's files and a last save written again.

        It also drops the full save of an earlier step, which no later leader can make.
        The others' signals may be on their way too.
        """
        context, tracker = self._context, self.tracker
        left_at, step = self._left = self._left or (context.now, tracker.reached)
        is_closing = tracker.table.is_closing and tracker.reached == step
        saving = (each for each in state.checkpoints if tracker.is_saving(each.step))
        owes_a_save = any(is_owed_a_full_save(state, each) for each in saving)
        is_busy = tracker.stopping or is_closing or owes_a_save or tracker.table.is_handing_over
        is_early = context.now < left_at + context.beat
        if not is_early and (not is_busy or context.now >= self._changes.steps_down_by(me)):
            self.steps_down = f"the leader {context.name} is leaving"

    def _may_go_on(self, state: RunState) -> bool:
        """Whether some hosts have steps left after a stop. If too few do, their processes wait."""
        pongs = (self._membership.members[name].pong for name in self._changes.staying)
        steps = self._context.setup.steps_in(state)
        last = min(max((pong.until for pong in pongs), default=0), steps)
        is_kept = not self._stop or self._stop.keeps_the_fleet
        is_spoilt = is_ended_by_amendments(state) or self._has_wrong_result()
        return is_kept and self.tracker.reached < last and not is_spoilt

    def _stop_for_leavers(self) -> _Stop | None:
        """Every step is saved as it is committed, so a stop only asks whether another fits."""
        tracker, now = self.tracker, self._context.now
        leavers: dict[str, Member] = {
            name: member for name, member in self._membership.members.items() if member.pong.leaving
        }
        cause = f"{some(list(leavers))} left"
        deadline = min(map(self._changes.deadline_of, leavers.values()))
        is_awaited = any(member.pong.interrupted for member in leavers.values())
        if not tracker.ready or (now >= deadline and not is_awaited):
            is_kept = bool(self._changes.staying) and not self._has_wrong_result()
            self._end(cause, keeps_the_fleet=is_kept)
        elif is_awaited or tracker.step_ends_at > deadline:
            return _Stop(cause, tracker.reached - 1)
        elif not all(works_through_notice(member.pong) for member in leavers.values()):
            return _Stop(cause, tracker.reached)
        return None

    def _want(self, stop: _Stop | None) -> None:
        if stop and self._stop:
            stop = stop._replace(after=min(stop.after, self._stop.after))
        if not self.tracker.stopping:
            self._stop = stop

    def _stop_if_due(self, state: RunState) -> None:
        """A checkpoint at which an amendment begins is kept for good, so it is a full one."""
        tracker = self.tracker
        limits = (state.step if each.after is None else each.after for each in state.unfollowed)
        amended_after = min(limits, default=tracker.plan.until + 1)
        last = tracker.table.until = min(tracker.plan.until, amended_after)
        if self._policy.has_failed_at(state.step):  # It may be a pass of the later step that fails.
            tracker.table.until = min(last, state.step + 1)
        if tracker.stopping or tracker.taken:
            return
        if tracker.reached >= amended_after:
            self._cause = AMENDED
        if tracker.reached >= last and tracker.ready:
            tracker.stop(in_full=True)
        elif tracker.reached >= last:
            if not (tracker.plan.saves_at_once and tracker.reached == tracker.plan.until):
                self._end(self._cause)
        elif self._stop and tracker.reached > self._stop.after:
            self._cause = self._stop.cause
            tracker.stop(in_full=is_overlong(tracker.chain) and not self._changes.staying)

    def _silence_limit(self) -> float:
        """Less than the time-out only if the job can go on without the host heard longest ago.

        Until a leaf has ended, nothing says how dear a loss would be.
        """
        members, changes = self._membership.members, self._changes
        quietest = min(self.members.working, key=lambda name: members[name].heard, default="")
        cost = changes.cost_of_a_loss()
        if self.tracker.chain and cost and changes.can_do_without([quietest]):
            return self._membership.silence_limit.seconds(cost)
        return self._context.timeout

    def _count_time(self) -> None:
        tracker, members, now = self.tracker, self._membership.members, self._context.now
        notices = {n: x.pong.seconds_left or 0.0 for n, x in members.items() if x.pong.leaving}
        tracker.time_kept.on_hosts(members, self.members.working, notices, now)
        working = len(tracker.computing)
        tracker.time_kept.on_workers(working, len(self.members.working) - working, now)

    def _send_tables(self) -> None:
        """News goes at once. All else is said again with each heartbeat, in case it was lost."""
        context, table, working = self._context, self.tracker.table, self.members.working
        names = table.hosts_with_news()
        if context.now >= self._tables_at:
            self._tables_at, names = context.now + context.beat, list(working)
            for name, member in self._membership.members.items():
                is_idle = member.pong.fleet and name not in working
                if is_idle and not self._changes.may_take_back(member.pong):
                    self._membership.tell(name, m.Dropped())
        for name in names:
            self._membership.tell(name, table.table_for(name))
