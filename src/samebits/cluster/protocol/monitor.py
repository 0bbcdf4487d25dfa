"""Follows one generation for the leader: when to save, when to stop, when to halt, and why."""

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.chain_tracker import ChainTracker
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict
from samebits.cluster.protocol.holdups import LOSSY, LossyLinks, Outages, leave_out
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.overdue import Overdue
from samebits.cluster.protocol.plans import HALT, Orders
from samebits.cluster.protocol.recheck_tracker import RecheckTracker
from samebits.cluster.protocol.slow_path import SlowPath
from samebits.cluster.protocol.small_joiners import SmallJoiners
from samebits.cluster.protocol.stalls import FLAPPING
from samebits.cluster.protocol.stop_timing import ChainStopTiming, StopTiming
from samebits.cluster.protocol.watchdog import Watchdog
from samebits.errors import Unavailable
from samebits.fleet.table.debts import WORTH_A_LOSS, StoreDebts
from samebits.layout.layout import NO_SEAT
from samebits.results.scripts import Script
from samebits.store.log.entries import RunState

AMENDED = "the run was amended"
LOADS_GIVEN_UP = 2  # in a row, after which leavers wait for the next load and a step
SCRIPTS_LAG = 1.0  # seconds for which agents that share a script may see it in different states
STRAGGLER_STEPS = 10  # about what it costs to try a slow host again: two restarts and slow steps


class GenerationMonitor:
    """A stop ends the generation at a step's end, with a checkpoint. A halt ends it at once."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        policy: FailurePolicy,
        tracker: CommitTracker,
    ) -> None:
        self._context = context
        self._membership = membership
        self._policy = policy
        self.tracker = tracker
        self.running = True
        self._planned = {host.name for host in tracker.plan.hosts}
        policy.restarts.on_begin(context.now)
        self._cause = f"some hosts were to train only until step {tracker.plan.until}"
        self._best_caller_at = context.now  # when no other host would have been a better one
        self._own_trouble: m.Trouble | None = None
        new = {name for name, member in membership.members.items() if not member.pong.veteran}
        self._joiners = new if set(tracker.workers) - new else set()
        self._left_out = {name for name in membership.members if name in policy.quarantine}
        self._before_halt: dict[str, m.Trouble] = {}
        self._troubled_at: float | None = None
        self.overdue = Overdue(context, membership, tracker)
        self._watchdog = Watchdog(context, membership, tracker, self.overdue)
        self._uploaders = StoreDebts()
        self._outages = Outages(context, membership)
        self._links = LossyLinks(context, tracker, membership.link_debts)
        self._slow_path = SlowPath(context, membership)
        self._out_of_touch: list[str] = []
        self._stuck: list[str] = []
        self.holding_up: list[str] = []  # hosts that are left out for their pauses or their speed
        timing = ChainStopTiming if isinstance(tracker, ChainTracker) else StopTiming
        self._timing = timing(context, tracker, policy.restarts)
        self._small_joiners = SmallJoiners(context, tracker.plan)

    @property
    def heartbeat(self) -> tuple[int, Orders]:
        return (self.tracker.plan.generation, self.tracker.orders) if self.running else HALT

    def on_report(self, host: str, report: m.Progress) -> None:
        was_ready = self.tracker.ready
        self.tracker.add(host, report, self._context.now)
        if not was_ready and (loading := self.tracker.loading):
            text = f"Loaded step {self.tracker.plan.step}: {loading.describe()}."
            self._membership.tell_all(m.Notice(text))
        if isinstance(report, m.Stepped) and host == self.tracker.workers[0]:
            self._membership.stalls.on_step(report.record.seconds)
            is_scored = self.tracker.is_scored(report.record.step)
            self._policy.restarts.on_step(self._context.now, report.record.seconds, is_scored)

    def advance(self, state: RunState) -> None:
        tracker = self.tracker
        self.overdue.advance()
        self._context.silence_limit = self._silence_limit()
        leavers = self._leavers()
        members, stated = self._membership.members, self._context.setup.settings.cluster.notice
        notices = {name: members[name].pong.seconds_left or stated or 0.0 for name in leavers}
        tracker.time_kept.on_hosts(members, self._planned, notices, self._context.now)
        if leavers:
            self._timing.on_leaving(leavers, min(members[name].deadline for name in leavers))
        self._abandon_if_amended(state)
        self._end_if_the_feed_stops(leavers)
        tracker.stopped |= tracker.has_replayed
        is_over = tracker.stopped or tracker.halting
        if (
            (is_over and not self._timing.stays_on())
            or tracker.failure
            or (tracker.stopping and not tracker.is_saving)
            or self._own_trouble
            or self._host_lost()
            or self._troubled()
            or self._stalled()
            or self._flapping()
            or self._waits_for_uploads()
            or self._leave_out(self._links.find(), LOSSY)
        ):
            self.running = False
        elif is_over:
            return
        elif not tracker.ready and self._gives_up_the_load(leavers):
            self._cause, self.running = f"{some(leavers)} left", False  # No step is lost.
        elif not tracker.stopping and (change := self._change(state, leavers)):
            self._cause, tracker.stopping = change, True
        elif tracker.stopping and self._should_halt(leavers):
            tracker.halting = True
            self.running = self._timing.stays_on()
        elif not (tracker.ask_for_save(self._context.now) or self._save_early(leavers)):
            return
        self._membership.ping(*self.heartbeat)

    def needs_a_faster_leader(self) -> bool:
        is_held_up = any(activity.held_up for activity in self.tracker.activities.values())
        return self._slow_path.should_step_down(is_held_up and self._context.waits_for_log)

    def on_lost_save(self, step: int, failure: m.Failure) -> None:
        """The ranks have let go of their copy, so this is as if one had failed to write it."""
        self.tracker.give_up_save(step)
        if failure.exit_code != Unavailable.exit_code:
            self.tracker.failure = failure
        self._own_trouble = m.Trouble(self.tracker.plan.generation, "error", failure, step)

    def verdict(self, state: RunState) -> Verdict:
        """Once all have halted and said what they saw: what is to happen next."""
        tracker, lost = self.tracker, self._membership.losses
        is_unasked = tracker.stopped and not tracker.stopping
        if tracker.stopped and tracker.saved == state.boundary(tracker.plan.step):
            self._cause = AMENDED
        elif tracker.plan.caller and is_unasked and tracker.whole_step < tracker.plan.until:
            self._cause = f"a rank of host {tracker.plan.caller} got a stop signal"
        if tracker.failure or tracker.stopped:
            return Verdict(self._cause, tracker.failure)
        losses = [lost[name] for name in tracker.workers if name in lost]
        # A lost host explains a lost link, and so does our own halt.
        troubles = {} if losses else self._before_halt
        troubles |= {name: t for name, t in self._troubles().items() if t.kind != "link"}
        if self._own_trouble:
            troubles = dict.fromkeys(self._stuck or [""], self._own_trouble) | troubles
        if refusal := self._policy.refuse_joiner(troubles, self._joiners - tracker.loaded):
            return refusal
        if troubles:
            return self._policy.judge(tracker.plan, troubles, state)
        more = f", and {len(losses) - 3} more hosts were lost" if len(losses) > 3 else ""
        cause = ", ".join(losses[:3]) + more or self._cause
        away = [name for name in tracker.workers if name in lost] or self._out_of_touch
        are_few = 2 * len(away) <= len(tracker.plan.hosts)
        if are_few and not self._membership.is_its_own_link_bad:
            cause += self._policy.on_absence(away, "it lost touch with the leader again and again")
        return Verdict(cause)

    def _silence_limit(self) -> float:
        """Less than the time-out only if the job can go on without a host, and redo little."""
        tracker, policy = self.tracker, self._policy
        has_chain = isinstance(tracker, ChainTracker) and tracker.chain
        if has_chain and policy.spare_hosts(len(tracker.plan.hosts)):
            return self._membership.silence_limit.seconds(policy.restarts.cost)
        return self._context.timeout

    def _leavers(self) -> list[str]:
        """The hosts with a notice that the generation can't go on without."""
        members = self._membership.members
        needed = {*self.tracker.workers, self._context.name}
        return [name for name in members if members[name].pong.leaving and name in needed]

    def _abandon_if_amended(self, state: RunState) -> None:
        """Until its update, ranks that are in an amended step still have the state before it."""
        tracker = self.tracker
        if isinstance(tracker, RecheckTracker) or state.may_commit(tracker.whole_step + 1):
            return
        tracker.stopped |= tracker.saved == tracker.whole_step
        if not tracker.abandoning:
            self._cause, tracker.stopping, tracker.abandoning = AMENDED, True, True
            self._membership.ping(*self.heartbeat)

    def _end_if_the_feed_stops(self, leavers: list[str]) -> None:
        """A stop waits for no rows from a caller that must leave, or is in a long callback.

        Such a callback is itself a cause to stop, if another host's script has been ready a while.
        """
        tracker, plan, now = self.tracker, self.tracker.plan, self._context.now
        if not plan.caller or isinstance(tracker, RecheckTracker):
            return
        scripts = {name: each.pong.script for name, each in self._membership.members.items()}
        is_away = tracker.ready and scripts.get(plan.caller) == Script.LONG_CALLBACK
        if not (is_away and Script.READY in map(scripts.get, plan.with_whole_model)):
            self._best_caller_at = now
        cause = ""
        if tracker.ready and plan.caller in leavers:  # It can't work on through its notice.
            cause = f"{some(leavers)} left"
        elif now > self._best_caller_at + SCRIPTS_LAG + self._context.late:
            cause = f"a callback on host {plan.caller} held up the feed's function"
        if cause and not tracker.stopping:
            self._cause, tracker.stopping = cause, True
            self._membership.ping(*self.heartbeat)
        if tracker.stopping and (is_away or plan.caller in leavers):
            tracker.drops_steps |= tracker.may_drop_the_step()
            tracker.stopped |= tracker.drops_steps
        if tracker.stopping and is_away:
            tracker.rescue()

    def _should_halt(self, leavers: list[str]) -> bool:
        """Ctrl-C comes with no notice."""
        has_notice = any(not self._membership.members[name].pong.interrupted for name in leavers)
        return self._timing.should_halt() or (has_notice and self._timing.first_step_hangs())

    def _gives_up_the_load(self, leavers: list[str]) -> bool:
        """A leaver ends a load at once. But if others did too, none might ever be finished."""
        tracker, members = self.tracker, self._membership.members
        leavers = [name for name in leavers if name in tracker.workers]
        if not leavers or len(leavers) == len(tracker.workers):
            return bool(leavers)
        if self._policy.restarts.unfinished_loads >= LOADS_GIVEN_UP:
            return any(members[name].pong.interrupted for name in leavers)
        deadline = min(members[name].deadline for name in leavers)
        return not tracker.plan.donors or self._context.now >= deadline

    def donors(self, state: RunState) -> set[str]:
        """The leavers that had better hand over their state, now that the generation has ended."""
        tracker, members = self.tracker, self._membership.members
        plan, is_slow = tracker.plan, self._policy.restarts.unfinished_loads >= LOADS_GIVEN_UP
        if not (self._context.setup.remote or is_slow):
            return set()
        if plan.only_hands_over or (is_slow and not plan.saves_sums):
            return set()  # Its handover takes no step, so a row of those would never train.
        is_kept = state.saved == tracker.whole_step and members.keys() >= set(tracker.workers)
        if not is_kept or self._before_halt or self._own_trouble:
            return set()
        leavers = {name for name in tracker.workers if members[name].pong.leaving}
        seats = zip(plan.hosts, plan.layout["seats"], strict=True)
        return leavers - {host.name for host, seat in seats if seat == NO_SEAT}

    def _troubles(self) -> dict[str, m.Trouble]:
        return {
            name: trouble
            for name, member in self._membership.members.items()
            if (trouble := member.pong.trouble)
            and trouble.generation == self.tracker.plan.generation
        }

    def _host_lost(self) -> bool:
        membership = self._membership
        for name in self.tracker.workers:
            if name in membership.losses:
                return True
            if membership.answered(name) and not self.tracker.in_touch(
                membership.members[name].pong
            ):
                self._cause = f"host {name} lost touch with the leader"
                self._out_of_touch = [name]
                return True
        return False

    def _troubled(self) -> bool:
        """Some troubles wait a moment for news that is on its way.

        A lost link waits for its cause, and an error for the other parts of the steps before it.
        """
        self._before_halt = self._troubles()
        troubles = self._before_halt.values()
        if not troubles:
            return False
        self._troubled_at = self._troubled_at or self._context.now
        waited = self._context.now - self._troubled_at
        if waited < self._policy.patience(self._before_halt):
            return False
        return waited >= self._context.beat or not all(
            t.kind == "link"
            or (t.kind in ("error", "crashed") and t.step > self.tracker.whole_step)
            for t in troubles
        )

    def _stalled(self) -> bool:
        if stall := self._watchdog.find_stall():
            self._own_trouble, self._stuck = stall
        return stall is not None

    def _save_early(self, leavers: list[str]) -> bool:
        """For ranks that hang during a stop, or that keep ending before their next save."""
        tracker, members = self.tracker, self._membership.members
        if self._timing.hangs(any(members[name].pong.interrupted for name in leavers)):
            return tracker.rescue()
        is_due = tracker.whole_step < self._policy.saves_early_until and not tracker.plan.saves_sums
        return is_due and tracker.save_now(self._context.now)

    def _waits_for_uploads(self) -> bool:
        """Whether to halt for hosts with slow uploads. A stop would wait for those too.

        If the leader's are slow, so are its commits, each of which is many requests in a row.
        """
        tracker, now = self.tracker, self._context.now
        is_held_up = any(activity.held_up for activity in tracker.activities.values())
        late = tracker.late_writers(now) if is_held_up else []
        if is_held_up and tracker.writes_slowly(self._context.name):
            late.append(self._context.name)
        self._uploaders.excused_until = self._outages.felt_until()
        self._uploaders.charge(late, now)
        # One lost request costs a time-out, and says nothing of its host.
        slow = self._uploaders.beyond_chance(WORTH_A_LOSS + self._context.timeout, tracker.workers)
        return self._leave_out(slow, "held up the job with slow uploads")

    def _leave_out(self, names: list[str], reason: str, cost: float = 0.0) -> bool:
        """Returns whether any is left out now. Those in quarantine are needed all the same."""
        policy = self._policy

        def can_spare(out: list[str]) -> bool:
            spare = policy.spare_hosts(len(self.tracker.plan.hosts))
            return out[-1] not in policy.quarantine and len(out) <= spare

        reasons = dict.fromkeys(names, reason)
        causes = leave_out(self._context, self._membership, policy, reasons, can_spare, cost)
        self._cause = ", ".join(causes.values()) or self._cause
        self.holding_up += causes
        return bool(causes)

    def _flapping(self) -> bool:
        """Whether to halt for such hosts. They are alive, so they first help to save much work."""
        names = self._membership.stalls.flapping(self._membership.members, self.tracker.workers)
        if not self._leave_out(names, FLAPPING):
            return False
        if self.tracker.unsaved_seconds > 2 * self._context.timeout:
            self.tracker.stopping = True
            return False
        return True

    def _change(self, state: RunState, leavers: list[str]) -> str:
        """Why to stop, if at all. Hosts that arrive close together join together."""
        context, membership, planned = self._context, self._membership, self._planned
        needed, joining = {*self.tracker.workers, context.name}, []
        for name, member in list(membership.members.items()):
            pong = member.pong
            if name not in needed and (
                outcome := context.setup.release(state, pong.until, pong.leaving)
            ):
                membership.dismiss(name, outcome)
                continue
            if name in self._left_out - planned and name not in self._policy.quarantine:
                self._policy.keep_out_in_doubt(name, state)
            if name not in planned and name not in self._policy.quarantine:
                joining.append(name)
        is_awaited = any(membership.members[name].pong.interrupted for name in leavers)
        can_wait = self._timing.can_wait() and not is_awaited
        if leavers and not can_wait:
            return f"{some(leavers)} left"
        if state.is_amended_before(self.tracker.last_step):
            return AMENDED
        if not can_wait and self._leave_out_stragglers():
            return self._cause
        pays = self._policy.restarts.pays(len(joining), len(self.tracker.workers), context.now)
        if not (joining and pays) or (can_wait and not leavers):
            return ""
        first = min(membership.members[name].arrived for name in joining)
        all_here_at = min(membership.last_arrival + 2 * context.beat, first + context.timeout)
        hosts = [membership.members[name].pong.host for name in joining]
        if not self._small_joiners.would_work(hosts, state) or context.now < all_here_at:
            return ""
        return f"{some(joining)} joined"

    def _leave_out_stragglers(self) -> bool:
        """A recheck needs its hosts."""
        tracker = self.tracker
        names = [] if isinstance(tracker, RecheckTracker) else tracker.stragglers.names
        cost = round(STRAGGLER_STEPS * tracker.longest_step)
        return self._leave_out(names, "slowed the job down", cost)
