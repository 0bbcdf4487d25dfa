"""The agent that holds the lease: it starts generations, follows them, and writes the log.

Messages only update what the leader knows. `advance` looks at that and takes the next step. Nothing
is announced until it is in the log.
"""

from functools import partial

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import requests, wrong_hosts
from samebits.cluster.protocol.admission import Admission
from samebits.cluster.protocol.chain_tracker import ChainTracker
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.committer import Committer
from samebits.cluster.protocol.context import Context, Setup
from samebits.cluster.protocol.ending import Ending
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.fleet.committer import FleetCommitter
from samebits.cluster.protocol.fleet.members import FleetMembers
from samebits.cluster.protocol.fleet.monitor import NO_ROOM, FleetMonitor
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.gatherer import Gatherer
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.monitor import GenerationMonitor
from samebits.cluster.protocol.placement import Fleet
from samebits.cluster.protocol.plans import HALT, Orders, Peer
from samebits.cluster.protocol.quarantine import FIRST_TERM
from samebits.cluster.protocol.referee import Referee
from samebits.cluster.protocol.search import Recheck
from samebits.cluster.protocol.time_kept import RecentTimes
from samebits.cluster.protocol.tracker import History, SaveCost
from samebits.fleet.messages import Report
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.checkpoints.spares import has_lost_all
from samebits.store.log import entries as log
from samebits.store.log import parts

REST_A_HOST = 0.001  # seconds between looks at a large fleet, each of which may send all a roster
QUICK_RETRIES = 3  # generations in a row that may commit nothing before each waits a beat


class Leader:
    """Leads the job while this host holds the lease.

    It is done once `resignation` is set. If `result` is set too, so is its agent.

    `cause` says why there was an election, and `deposed` who held the lease. A host that has
    `yielded` has already given a larger side the chance to lead. One that took the lease from a
    live leader reads the log only after a `wait`, in which that one stops writing.
    """

    def __init__(
        self, context: Context, cause: str, deposed: str, yielded: bool, wait: float = 0.0
    ) -> None:
        self._context = context
        self.membership = Membership(context)
        self._admission = Admission(context, self.membership)
        self.resignation: m.Resign | None = None
        self.holding_off = False  # while a command waits for its turn at the log
        self.has_first_lease = False  # of this store
        fenced = f"the leader {context.name} found that another wrote the log"
        self._log = LogWriter(context, partial(self.resign, fenced), self._on_store_failure)
        self._policy = FailurePolicy(context, self.membership)
        parts = context, self.membership, self._log
        self._ending = Ending(*parts, self._step_down, go_on=self._gather)
        self._referee = Referee(*parts, self._policy, self._ending, self._halt, self._voided)
        self._gatherer = Gatherer(
            *parts,
            self._policy,
            self._admission,
            self._ending,
            self._referee,
            resign=self.resign,
            begin=self._begin,
        )
        self._gatherer.cause, self._gatherer.yielded = cause, yielded
        self._committer: Committer | FleetCommitter | None = None  # until it has been reviewed
        self._has_lost_a_file = False  # of the last generation, whose fleet still has all state
        self._save_costs: list[SaveCost] = []
        self._recent_times = RecentTimes()
        self._steps_down = False
        self._fruitless = 0
        self._has_begun = False
        self._scan_at = 0.0
        self._scanned: object = None
        self._deposed = deposed
        self._open_at: float | None = context.now + wait
        self._open_if_due()

    @property
    def _setup(self) -> Setup:
        return self._context.setup

    @property
    def _monitor(self) -> GenerationMonitor | FleetMonitor | None:
        return self._committer.monitor if self._committer else None

    @property
    def has_fleet(self) -> bool:
        return isinstance(self._monitor, FleetMonitor)

    @property
    def _heartbeat(self) -> tuple[int, Orders]:
        monitor = self._monitor
        return monitor.heartbeat if monitor else (0, Orders(0, fleet=self._gatherer.fleet))

    @property
    def result(self) -> m.Result | None:
        return self._ending.result

    @property
    def activity(self) -> tuple[str, str] | None:
        """What the job is doing and why, for the lease. A new leader doesn't know yet."""
        monitor = self._monitor
        if (
            isinstance(monitor, FleetMonitor)
            and monitor.running
            and monitor.tracker.table.lacks_room
        ):
            return "waiting", f"for more hosts: {NO_ROOM}"
        if monitor and monitor.running and monitor.overdue.report:
            return "stalled", monitor.overdue.report
        if monitor and monitor.running and monitor.tracker.ready:
            return "training", ""
        if self._gatherer.waiting_for:
            return "waiting", f"for more hosts: {self._gatherer.waiting_for}"
        return ("recovering", self._gatherer.cause) if monitor or self._has_begun else None

    def on_message(self, envelope: m.Envelope) -> None:
        name = envelope.sender
        if not (self.has_fleet or self._is_routine(name, envelope.body)):
            self._scan_at = 0.0
        match envelope.body:
            case m.Hello() as hello:
                self._admission.on_hello(name, envelope.address, hello)
            case m.Pong(host=host) if self._is_barred(host):
                self._context.send(name, envelope.address, m.Barred())
                self.membership.remove(name, "computes wrongly")
            case m.Pong() as pong:
                self._on_pong(name, pong)
            case m.Bye():
                self.membership.remove(name, "left")
            case Report() as report if isinstance(self._monitor, FleetMonitor):
                self._monitor.on_report(name, report)
            case part if isinstance(part, m.Progress):
                if isinstance(self._monitor, GenerationMonitor):
                    self._monitor.on_report(name, part)
            case m.Stacks() as stacks if self._monitor:
                self._monitor.overdue.on_stacks(name, stacks)

    def _is_routine(self, name: str, message: m.Message) -> bool:
        """Whether it is a part of a step, or a heartbeat that says nothing new."""
        if isinstance(message, m.Pong) and (member := self.membership.members.get(name)):
            last = member.pong
            is_in_touch = not self._monitor or self._monitor.tracker.in_touch(message)
            counts = {"serial": last.serial, "reports": last.reports, "activity": last.activity}
            same = replace(message, **counts) == last
            return same and (is_in_touch or not message.generation)
        return isinstance(message, m.Stepped)

    def _can_rest(self) -> bool:
        """While ranks train, all hosts are looked over after news, and else 20 times a second.

        Each host wakes the leader several times a second, so its work would grow with their square.
        A fleet's hosts all have news at once when many join, so theirs waits for the timer.
        """
        monitor, now = self._monitor, self._context.now
        if not (monitor and monitor.running):
            return False
        tracker = monitor.tracker
        if tracker.steps and not self._log.busy:  # They are soon due in the log.
            return False
        progress = tracker.whole_step, tracker.difference, self._log.state.entries, self._log.busy
        seen = progress, len(self.membership.members), self.holding_off
        if seen == self._scanned and now < self._scan_at:
            return True
        beat, hosts = self._context.beat, len(self.membership.members) * self.has_fleet
        self._scanned, self._scan_at = (
            seen,
            now + min(max(beat / 10, REST_A_HOST * hosts), beat / 2),
        )
        return False

    def _on_pong(self, name: str, pong: m.Pong) -> None:
        membership, state = self.membership, self._log.state
        was_member = name in membership.members
        membership.on_pong(name, pong)
        if name not in membership.members:
            return
        if pong.spec and state.start:
            membership.dismiss(name, self._setup.refusal(self._setup.spec, pong.spec))
            return
        self._referee.reported.hear(pong)
        if state.fault and pong.veteran and not was_member:  # The last leader may not have said.
            membership.tell(name, wrong_hosts.notice_of(state.fault, state))

    def resign(self, cause: str, hold: float = 0.0, is_slow: bool = False) -> None:
        if not self.resignation:
            self.resignation = m.Resign(cause, hold, is_slow=is_slow)
            self._log.closed = True
            self.membership.tell_all(self.resignation)
            for name, address in self.membership.absent.items():  # They may hear, though we don't.
                self._context.send(name, address, m.Resign(cause))

    def _step_down(self) -> None:
        self.resign(self._gatherer.cause)

    def _step_down_for_slow_commits(self) -> None:
        """At once: the log fences this leader, and the next commits its steps sooner."""
        context = self._context
        context.left_out_until = context.now + FIRST_TERM * context.timeout
        self.resign(f"the leader {context.name} held up the job with slow commits", is_slow=True)

    def leave_out_slow_leader(self, name: str) -> None:
        self._policy.quarantine.add(name, "it held up the job with slow commits")

    def advance(self) -> None:
        committer, monitor, membership = self._committer, self._monitor, self.membership
        if len(membership.walled_off) > len(membership.members) > 0:
            self._gatherer.give_way(len(membership.members))
        self._open_if_due()
        if self.resignation or self._open_at is not None or self._can_rest():
            return
        self._admission.review(self._log.state.amended_keys)
        self._gatherer.note_failed_tests()
        self._policy.take_back_readmitted(self._log.state)
        may_write = not (self._log.busy or self.result)
        if may_write and self._referee.log_news(monitor.tracker if monitor else None):
            return
        membership.beat(*self._heartbeat)
        if monitor and self._referee.has_unlogged_leaf(monitor.tracker):
            return
        if committer:
            committer.advance()
            self._referee.keep_evidence(committer.tracker)
        if monitor and monitor.needs_a_faster_leader():
            self._step_down_for_slow_commits()
            return
        self._log.collect_if_due(self._on_collected)
        if self._log.busy or (self.holding_off and not self.result):
            return
        if committer and (committer.write_next() or committer.monitor.running):
            return
        if self.result:
            self._ending.linger()
        elif monitor and self._referee.has_differed(monitor.tracker):
            self._review(monitor)  # A roll call could outlast this leader.
        elif all(membership.answered(name) or self._excused(name) for name in membership.members):
            if monitor:
                self._review(monitor)
            else:
                self._gather()

    def _excused(self, name: str) -> bool:
        """A roll call doesn't wait for a host in quarantine that has nothing to report."""
        monitor = self._monitor
        is_idle = monitor is None or name not in monitor.tracker.workers
        holds_up = isinstance(monitor, GenerationMonitor) and name in monitor.holding_up
        return name in self._policy.quarantine and (is_idle or holds_up)

    def _open_if_due(self) -> None:
        if self._open_at is not None and self._context.now >= self._open_at:
            self._open_at = None
            self._log.ask(requests.ReadLog(), self._open)

    def _open(self, answer: tuple[log.RunState, bytes | None]) -> None:
        state, other_spec = answer
        self._log.state = state
        if failure := self._context.failure_in(state, other_spec):
            self._ending.result = failure
            self._step_down()
            return
        if self._is_barred(self._setup.me):
            self._step_down()
            return
        # A rewind ends a generation, but its other hosts are still there.
        was_rewound = state.generation == self._context.generation and not state.ended
        if state.current and (state.under_way or was_rewound):
            # The reference has no address.
            hosts = [h for h in state.current.hosts if h.address and not self._is_barred(h)]
            if self.has_first_lease:  # The log came with a backup, and names the original's hosts.
                hosts = []
            # A fleet's leader that has stepped down still has shards to keep or to hand over.
            may_be_there = state.current.fleet and self._deposed not in self.membership.silent_since
            self.membership.expect(
                (x.name, x.address) for x in hosts if may_be_there or x.name != self._deposed
            )
            if state.live and hosts:
                self._gatherer.fleet = state.current.fleet or 0
                self.membership.ping(*self._heartbeat)
            self._policy.quarantine.restore(state.current.quarantined)
            cause = state.fault.cause if state.fault else self._gatherer.cause
            self._gatherer.cause = cause if cause and state.under_way else "resumed"
            # If the last step is saved, no generation will collect.
            done = self._setup.release(state, self._setup.last_step)
            self._log.collect_later(all_retired=done is not None)
        else:
            self._gatherer.cause = "resumed" if state.generation else "started"
        if has_lost_all(state):
            self._policy.spares = None
        self._admission.on_log(state)
        self._log.ask(requests.ReadPast(), self._on_past)

    def _on_past(self, past: tuple[int, tuple[str, ...]]) -> None:
        self._gatherer.last_generation, savers = past
        self._policy.restore(savers)
        if self._setup.damaged:
            self._log.ask(requests.ReadDamage(self._setup.damaged), self._on_damage)

    def _on_damage(self, damaged: dict[parts.Checkpoint, str]) -> None:
        self._context.setup = replace(self._setup, damaged=damaged)
        self._policy.damaged = dict(damaged)

    def _review(self, monitor: GenerationMonitor | FleetMonitor) -> None:
        """Every host has ended its ranks. End the job, or dismiss the hosts at fault and go on."""
        self._committer = None
        progressed = monitor.tracker.committed > monitor.tracker.plan.step
        self._fruitless = 0 if progressed else self._fruitless + 1
        self._gatherer.start_at = self._context.now
        if self._fruitless > QUICK_RETRIES:
            self._gatherer.start_at += self._context.beat
        if not monitor.tracker.plan.only_hands_over:  # Its load leads to no step.
            self._policy.restarts.on_end(monitor.tracker.ready)
        if isinstance(monitor, FleetMonitor):
            self._policy.owners = monitor.tracker.table.owners
        verdict = monitor.verdict(self._log.state)
        if isinstance(monitor, FleetMonitor):
            self._gatherer.fleet = monitor.tracker.plan.fleet * monitor.keeps_the_fleet
            self._has_lost_a_file = monitor.keeps_the_fleet and monitor.tracker.is_broken
        if self._referee.review(monitor.tracker, verdict):
            self._gatherer.cause = "resumed after a recheck"
            return
        if verdict.end:
            self._ending.fail(verdict.end)
            return
        self._gatherer.cause = verdict.cause
        self._steps_down = False
        if isinstance(monitor, GenerationMonitor):
            self._gatherer.donors = monitor.donors(self._log.state)
            self._steps_down = self._context.name in monitor.holding_up
        if self._context.name in verdict.dismissed:
            self._ending.leave(verdict.dismissed)
            return
        for name, failure in verdict.dismissed.items():
            self.membership.dismiss(name, failure)
        self._gather()

    def _gather(self) -> None:
        self._gatherer.gather()

    def _begin(
        self,
        begin: m.Begin,
        kind: Recheck | Fleet | None,
        logged: dict[int, StepRecord],
        times: Times,
    ) -> None:
        plan = begin.plan
        for out in self._policy.quarantine.entries(self.membership.members):
            if all(host.name != out.name for host in plan.hosts if host.address):
                self.membership.tell(out.name, m.LeftOut(out.reason, out.seconds))
        is_left_out = all(host.name != self._context.name for host in plan.hosts)
        if self._steps_down and is_left_out:  # The log tells the next why.
            self._step_down()
            return
        streaks = self._log.state.current.streaks if self._log.state.current else ()
        setup = self._setup
        if any(each.after == plan.step for each in plan.amendments):  # Its steps may cost more.
            self._recent_times.costs.clear()
        history = History(
            logged,
            self._save_costs,
            streaks,
            times,
            setup.steps,
            setup.has_held_out,
            self._recent_times,
            # The placement has read it by now.
            setup.fleet_planner.spec().train if setup.fleet_planner else None,
            setup.steps_in(self._log.state),
        )
        if isinstance(kind, Fleet):
            self._committer = self._begin_fleet(begin, kind, history)
        else:
            self._committer = self._begin_lockstep(begin, kind, history)
        self._log.collect_later()
        self._has_begun, self._has_lost_a_file = True, False
        self._gatherer.on_begun()
        self.membership.go_on_without_the_absent()
        self.membership.ping(*self._heartbeat)

    def _begin_lockstep(
        self, begin: m.Begin, recheck: Recheck | None, history: History
    ) -> Committer:
        context, plan = self._context, begin.plan
        tracker = CommitTracker(plan, history, context.now)
        if recheck:
            tracker = self._referee.tracker_for(recheck, plan, history)
        elif plan.saves_sums:
            tracker = ChainTracker(plan, history, context.now, self._setup.full_bytes)
        monitor = GenerationMonitor(context, self.membership, self._policy, tracker)
        for host in plan.hosts:
            context.send(host.name, host.address, begin)
        parts = context, self.membership, self._log, self._policy
        return Committer(*parts, monitor, self._admission.doubt)

    def _begin_fleet(self, begin: m.Begin, fleet: Fleet, history: History) -> FleetCommitter:
        context, membership, plan = self._context, self.membership, begin.plan
        is_broken = self._has_lost_a_file and not fleet.shapes
        has_missed = bool(fleet.shapes) and self._policy.missed_digest in plan.chain
        tracker = FleetTracker(context, plan, history, fleet, is_broken, has_missed)
        tracker.table.shun(self._policy.shunned(plan))
        members = FleetMembers(context, membership, begin, fleet.shapes)
        monitor = FleetMonitor(context, membership, self._policy, members, tracker)
        members.start(members.working, plan)
        parts = context, membership, self._log, self._policy
        return FleetCommitter(*parts, monitor, self._admission.doubt, self.resign)

    def _is_barred(self, host: Peer | parts.Host) -> bool:
        return self._referee.is_barred(host.name, host.hostname)

    def _halt(self) -> None:
        """Drop the generation, so that it commits no more."""
        self._committer, self._gatherer.fleet = None, 0
        self.membership.ping(*HALT)

    def _voided(self) -> None:
        state = self._log.state
        self._gatherer.cause = state.checks.faults[-1].cause
        if self._is_barred(self._setup.me) and not state.ending:
            self._step_down()

    def _on_collected(self, problem: str | None) -> None:
        if problem:
            self.membership.tell_all(m.Notice(f"Old checkpoints could not be deleted: {problem}"))

    def _on_store_failure(self, failure: m.Failure) -> None:
        self._gatherer.fleet = self._heartbeat[1].fleet
        self._committer = None
        if self.resignation:
            self._context.finish(failure)
        else:
            # It may be this host's alone. If not, the next leader meets it too.
            self._gatherer.cause = f"the leader {self._context.name} failed: {failure.text}"
            self._ending.leave({self._context.name: failure})
