"""The leader's dealings with wrong results: it logs them, voids, bars, and runs `search`."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from samebits.arithmetic.machine import ORACLE
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import (
    new_evidence,
    requests,
    rulings,
    search,
    self_tests,
    wrong_hosts,
)
from samebits.cluster.protocol.actions import Show
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.damage import part_of
from samebits.cluster.protocol.ending import Ending
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict
from samebits.cluster.protocol.fleet.takeover import wrong_results
from samebits.cluster.protocol.fleet.tracker import FleetTracker
from samebits.cluster.protocol.juries import Jury, Turns, machines_in
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.recheck_tracker import RecheckTracker
from samebits.cluster.protocol.reported import Reported
from samebits.cluster.protocol.tracker import History, Tracker
from samebits.compat.old_endings import evidence_in_the_ending
from samebits.errors import Diverged, NonFinite, Refused
from samebits.fleet.table.steps import DifferentSums
from samebits.results.record import StepRecord
from samebits.results.times import Times
from samebits.store.checkpoints.spares import Spares
from samebits.store.log.earlier_tries import NO_DIGEST
from samebits.store.log.entries import Redone, RunState, Unproven
from samebits.store.log.parts import Checkpoint
from samebits.trust.faults import Gap
from samebits.trust.rechecks import Agreement, Dispute, MissedLoad, wrong_total
from samebits.trust.unproven import disputed_step


class Referee:
    """Acts on findings of wrong hosts, and on redone steps that differ.

    It calls `halt` to drop the running generation, and `voided` once a void is in the log.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        log: LogWriter,
        policy: FailurePolicy,
        ending: Ending,
        halt: Callable[[], None],
        voided: Callable[[], None],
    ) -> None:
        self._context, self._membership, self._log = context, membership, log
        self._policy, self._ending = policy, ending
        self._halt, self._voided = halt, voided
        self._failures_heard: set[tuple[str, int]] = set()  # of self-tests: host and generation
        self.turns, self.reported = Turns(), Reported()
        self._disputed: Tracker | None = None  # whose leaf or step with two results is in the log
        self._witnessed: Tracker | None = None  # of whose trouble all hosts have been told
        self._mended: tuple[Checkpoint, ...] | None = None  # until a recheck has lacked a start
        self._too_few: Jury | None = None  # the machines among which a recheck found no jury
        self._put_off(())

    @property
    def _hosts(self) -> list[Peer]:
        return [member.pong.host for member in self._membership.members.values()]

    @property
    def _machines(self) -> Jury:
        return machines_in(host.hostname for host in self._hosts)

    def is_barred(self, name: str, hostname: str) -> bool:
        return bool(self._log.state.checks.against(name, hostname, confirmed=True))

    def log_news(self, tracker: CommitTracker | FleetTracker | None) -> bool:
        """Starts to log a wrong result that the log lacks. Returns whether there was one."""
        state, needed = self._log.state, self._context.setup.settings.cluster.min_hosts
        pongs = [member.pong for member in self._membership.members.values()]
        if isinstance(tracker, FleetTracker):
            pongs = [pong for pong in pongs if not tracker.has_failed_idle(pong)]
        is_disputed = any(each.disputed for each in state.rechecks.suspicions or ())
        if is_disputed and tracker and not isinstance(tracker, RecheckTracker):
            self._halt()  # A fork's replay has logged that.
            return True
        finding = self.reported.finding(pongs, state)
        if tracker and not finding:
            finding = self_tests.witnessed(pongs, tracker.plan, tracker.loaded, state)
        if finding := finding or wrong_hosts.confirmed_difference(state):
            self._void(finding)
        elif unsettled := self.reported.unsettled(state):
            self._log.propose(unsettled, lambda: None, afresh=lambda: None)
        elif total := self.reported.wrong_total(state):
            self._dispute_total(*total, tracker, pongs)
        elif isinstance(tracker, FleetTracker) and self.has_unlogged_leaf(tracker):
            self._dispute_leaf(tracker)
        elif not tracker and (leaf := self._witnessed_leaf()):
            self._halt()
            self._act_on(rulings.Ruling(leaf))
        elif isinstance(tracker, RecheckTracker) and (ruling := self._unlogged_ruling(tracker)):
            self._log_ruling(tracker, ruling)
        elif news := self._news_of_loads(tracker):
            self._log_loads(news, tracker)
        elif bar := wrong_hosts.singled_out(self._hosts, needed, state):
            self._halt()
            self._log.propose(bar, self._on_void, afresh=lambda: None)
        elif missed := new_evidence.missed_hash(state, pongs):
            self._halt()
            self._act_on(rulings.Ruling(missed))
        elif not tracker and (trouble := self._unanswered_overflow()):
            self._log.ask(requests.ReadDigests(state.step), partial(self._log_overflow, trouble))
        elif (
            entry := evidence_in_the_ending(state)
            or self._not_finite_try(tracker)
            or self._changed_rows(tracker)
        ):
            self._log.propose(entry, lambda: None, afresh=lambda: None)
        else:
            self._log_failed_test(pongs, tracker.plan.generation if tracker else 0)
        return self._log.busy

    def has_unlogged_leaf(self, tracker: Tracker) -> bool:
        """Whether a leaf has had two results. Only the hosts can show that to the next leader."""
        failure = tracker.table.failure if isinstance(tracker, FleetTracker) else None
        return isinstance(failure, DifferentSums) and tracker is not self._disputed

    def keep_evidence(self, tracker: Tracker) -> None:
        """Tells all hosts what only a fleet's leader has seen, since a commit may hold up the log.

        This machine also keeps a leaf, since the store may be down until the job's end.
        """
        if not isinstance(tracker, FleetTracker) or tracker is self._witnessed:
            return
        trouble = tracker.trouble
        if self.has_unlogged_leaf(tracker):
            hosts, text = tracker.plan.working_hosts, str(tracker.table.failure)
            finding = wrong_hosts.finding_of_a_leaf(hosts, text, self._log.state)
            self._context.unlogged_leaf = finding
            failure = m.Failure(text, Diverged.exit_code)
            trouble = m.Trouble(tracker.plan.generation, "error", failure, different_sums=True)
        if trouble:
            self._witnessed = tracker
            self._membership.tell_all(
                m.Witness(replace(trouble, part=part_of(trouble, tracker.plan)))
            )

    def _witnessed_leaf(self) -> Redone | None:
        """The dispute for a leaf with two results, which the last leader had no time to log."""
        state = self._log.state
        texts = [each.failure.text for each in self._troubles_in(None) if each.different_sums]
        if not texts or new_evidence.is_answered(state):
            return None
        redo = Dispute(state.step + 1, texts[0], new_evidence.places_in(state))
        return Redone(disputed=replace(redo, doubted=redo.hostnames))

    def _dispute_leaf(self, tracker: FleetTracker) -> None:
        """Neither result is committed, but the wrong one's host may have spoiled earlier steps."""
        state, self._disputed = self._log.state, tracker
        redo = _redo_by(tracker.plan, state.step + 1, str(tracker.table.failure))
        workers = state.current.workers if state.current else ()
        ruling = rulings.Ruling(Redone(disputed=replace(redo, doubted=tuple(sorted(workers)))))

        def logged() -> None:
            self._context.unlogged_leaf = None
            self._on_ruling(ruling)

        self._log.append(ruling.entry, logged)

    def _unlogged_ruling(self, tracker: RecheckTracker) -> rulings.Ruling | None:
        ruling = tracker.ruling
        return (
            ruling if ruling and ruling.entry.disputed and tracker is not self._disputed else None
        )

    def _log_ruling(self, tracker: RecheckTracker, ruling: rulings.Ruling) -> None:
        """If the job is to end, that waits for the spot checks, which may yet name a host."""
        self._disputed = tracker
        then = (lambda: None) if ruling.failure else partial(self._on_ruling, ruling)
        self._log.append(ruling.entry, then)

    def _news_of_loads(
        self, tracker: CommitTracker | FleetTracker | None
    ) -> Redone | Unproven | None:
        """Only an increment counts, since it takes an update to load one."""
        state, miss = self._log.state, None
        for trouble in self._troubles_in(tracker):
            part = part_of(trouble, tracker.plan) if tracker else trouble.part
            if trouble.shared and part and part.is_increment and (current := state.current):
                text = trouble.failure.text
                miss = MissedLoad(part.place, bool(current.fleet), text, current.workers)
        loaded = []
        if state.rechecks.missed_loads and tracker and tracker.ready:
            loaded = [each.place for each in (tracker.plan.checkpoint, *tracker.plan.chain) if each]
        return new_evidence.after_a_load(state, miss, loaded)

    def _log_loads(
        self, entry: Redone | Unproven, tracker: CommitTracker | FleetTracker | None
    ) -> None:
        """A load that has failed ends by itself, and then meets the failure policy."""
        if isinstance(entry, Unproven):
            self._log.propose(entry, lambda: None, afresh=lambda: None)
            return
        if tracker and tracker.ready:
            self._halt()
        self._act_on(rulings.Ruling(entry))

    def _dispute_total(
        self, owner: Peer, trouble: m.Trouble, tracker: Tracker | None, pongs: list[m.Pong]
    ) -> None:
        """A fleet that knows of the trouble ends by itself, and then meets the failure policy."""
        fleet = tracker.plan.fleet if tracker else 0
        if not (fleet and owner.name in wrong_results(fleet, pongs)):
            self._halt()
        step, place = self._log.state.step + 1, (owner.name, owner.hostname)
        text = wrong_total(step, trouble.adds_wrongly)
        dispute = Dispute(step, text, (place,), doubted=(owner.hostname,))
        self._act_on(rulings.Ruling(Redone(disputed=dispute)))

    def _log_failed_test(self, pongs: list[m.Pong], generation: int) -> None:
        state, troubles = self._log.state, self_tests.miscomputed(pongs)
        for host, trouble in troubles.items():
            if (heard := (host.name, trouble.generation)) in self._failures_heard:
                continue
            others = (pong.host for pong in pongs if pong.host not in troubles)
            suspect = wrong_hosts.suspect_of(host, others, confirmed=False)
            entry = self_tests.entry_for(suspect, trouble.generation, trouble.failure.text, state)
            if not entry:
                self._failures_heard.add(heard)
                continue
            if generation > trouble.generation:  # It began without this news.
                self._halt()
            logged = partial(self._failures_heard.add, heard)
            self._log.propose(entry, logged, afresh=partial(self._log_failed_test, pongs, 0))
            return

    def _void(self, finding: m.Finding) -> None:
        """One entry voids the steps and bars the host, so a crash can't come between the two."""
        self._halt()
        entry = wrong_hosts.void_for_finding(finding, self._log.state, self._hosts)
        self._log.propose(entry, self._on_void, afresh=partial(self._void, finding))

    def _on_void(self) -> None:
        state, membership = self._log.state, self._membership
        self.turns.heard.clear()
        self._mended = None
        self._put_off(())
        self._policy.spares = Spares()  # They may be of voided steps.
        self._log.collect_later()
        notice = wrong_hosts.notice_of(state.checks.faults[-1], state)
        self._context.actions.append(Show(notice))  # This host may be about to stand aside.
        membership.tell_all(notice)
        self._voided()
        if ending := state.ending:
            self._ending.fail(m.Failure(ending.cause, ending.exit_code))
        elif not self.is_barred(self._context.name, self._context.setup.me.hostname):
            for host in self._hosts:
                if self.is_barred(host.name, host.hostname):
                    membership.tell(host.name, m.Barred())
                    membership.remove(host.name, "computes wrongly")

    # The search.

    def next_recheck(self) -> search.Recheck | None:
        if self._too_few and not self._machines <= self._too_few:
            self._too_few = None
            self._put_off(())
        put_off, mended = self._context.setup.put_off, self._mended or ()
        return search.next_recheck(self._log.state, self._policy.damaged, put_off, mended)

    def plan_for(self, recheck: search.Recheck, plan: GenerationPlan) -> GenerationPlan:
        """Spot checks may need steps past the recheck's last, as far as its spec goes."""
        setup, until = self._context.setup, recheck.last
        if self._can_name_a_host(plan):
            until = max(until, recheck.amendments[-1].steps if recheck.amendments else setup.steps)
        return replace(
            plan,
            checkpoint=recheck.checkpoint,
            chain=(),
            saves_sums=False,
            saves_at_once=False,
            digest_only=0,
            until=until,
            cause=recheck.cause,
            turns=self._log.state.checks.turns_in_use(recheck.start),
            amendments=recheck.amendments,
        )

    def tracker_for(
        self, recheck: search.Recheck, plan: GenerationPlan, history: History
    ) -> RecheckTracker:
        now, judge = self._context.now, partial(self._judge, plan)
        can_name = self._can_name_a_host(plan)
        return RecheckTracker(plan, history, now, recheck, self._log.state, judge, can_name)

    def _has_spot_checks(self, plan: GenerationPlan) -> bool:
        checks = self._context.setup.settings.cluster.spot_checks
        return bool(checks) and plan.spot_checks and plan.layout.get("isa") != ORACLE

    def _can_name_a_host(self, plan: GenerationPlan) -> bool:
        return self._has_spot_checks(plan) and len(plan.workers) >= wrong_hosts.JUDGES

    def on_obstacle(self, recheck: search.Recheck) -> None:
        """Looks for another checkpoint to start from, before it gives the recheck up."""

        def found(mended: tuple[Checkpoint, ...]) -> None:
            self._mended = mended

        if self._mended is None:
            self._log.ask(requests.FindMended(), found)
        else:
            self._give_up(recheck, recheck.obstacle)

    def train_without(self, recheck: search.Recheck, reason: str) -> None:
        """Puts off a recheck that has no jury, until another machine has joined."""
        self._too_few = self._machines
        self._put_off((*self._context.setup.put_off, recheck.steps))
        self._membership.tell_all(m.Notice(reason))

    def _give_up(self, recheck: search.Recheck, reason: str) -> None:
        """Only this leader gives it up. The steps stay unproven, and the next one tries again."""
        try:
            steps, text = recheck.put_off(reason, self._log.state)
        except Diverged as error:
            self._ending.fail(m.Failure.of(error))
        else:
            self._put_off((*self._context.setup.put_off, steps))
            self._membership.tell_all(m.Notice(text))

    def _put_off(self, steps: tuple[Gap, ...]) -> None:
        self._context.setup = replace(self._context.setup, put_off=steps)

    def has_differed(self, tracker: Tracker) -> bool:
        """Whether training has redone a step with another result, which only `review` logs."""
        return bool(tracker.difference or self._not_finite_redo(tracker, Verdict()))

    def review(self, tracker: Tracker, verdict: Verdict) -> bool:
        """Acts on what an ended generation showed of committed steps. Returns whether it did."""
        state, plan, end = self._log.state, tracker.plan, verdict.end
        code = end.exit_code if end else 0
        if isinstance(tracker, RecheckTracker):
            if ruling := tracker.ruling:
                # If the ranks were cut short, the spot checks may yet name a host.
                if ruling.failure and not (tracker.stopped or end):
                    self.turns.heard.clear()
                    ruling = rulings.Ruling(ruling.entry)
                if tracker is not self._disputed:
                    self._act_on(ruling)
                elif tracker.ruling.failure:
                    self._on_ruling(ruling)
                return True
            if end and code == Refused.exit_code and tracker.recheck.may_lack_its_data(state):
                self._give_up(tracker.recheck, end.text)
                return True
        if tracker.difference:
            self._act_on(self._judge(plan, None, tracker.whole_step + 1, tracker.difference))
        elif step := self._not_finite_redo(tracker, verdict):
            self._policy.quarantine.acquit(plan.workers)  # Juries find which of them it was.
            self._act_on(self._judge(plan, None, step, rulings.not_finite(step)))
        else:
            return False
        return True

    def _troubles_in(self, tracker: Tracker | None) -> list[m.Trouble]:
        """With no `tracker`, those of the last generation, which another leader may have led."""
        generation = tracker.plan.generation if tracker else self._log.state.generation
        pongs = [member.pong for member in self._membership.members.values()]
        leaders = [tracker.trouble] if tracker else [pong.witnessed for pong in pongs]
        troubles = filter(None, (*(pong.trouble for pong in pongs), *leaders))
        return [each for each in troubles if each.generation == generation]

    def _not_finite_try(self, tracker: Tracker | None) -> Unproven | None:
        """The entry for a new step that was not finite. Its next try must not be either."""
        for trouble in self._troubles_in(tracker) if tracker else ():
            is_not_finite = trouble.failure.exit_code == NonFinite.exit_code
            if tracker and is_not_finite and not self._was_finite(tracker, trouble.step + 1):
                return self._try_in(trouble)
        return None

    def _try_in(self, trouble: m.Trouble) -> Unproven | None:
        state, text = self._log.state, trouble.failure.text
        if self._context.setup.fed or not state.current:
            return None
        return new_evidence.not_finite_try(state, trouble.step + 1, text, state.current.workers)

    def _unanswered_overflow(self) -> m.Trouble | None:
        """A report of a step that was not finite, which the last leader had no time to log."""
        state = self._log.state
        for trouble in self._troubles_in(None):
            if trouble.failure.exit_code == NonFinite.exit_code:
                is_news = trouble.step < state.step or self._try_in(trouble)
                # Past a disputed step, a jury runs on only for its spot checks, with any spec.
                is_past = 0 < disputed_step(state) <= trouble.step
                return (
                    trouble
                    if is_news and not (is_past or new_evidence.is_answered(state))
                    else None
                )
        return None

    def _log_overflow(self, trouble: m.Trouble, past: tuple[dict[int, StepRecord], Times]) -> None:
        state, step = self._log.state, trouble.step + 1
        if step <= state.step + 1 and _was_finite(step, past[0].get(step), state):
            redo = Dispute(step, rulings.not_finite(step), new_evidence.places_in(state))
            present = self._machines | machines_in(redo.hostnames)
            self._act_on(rulings.judge(state, None, redo, present, self.turns))
        elif entry := self._try_in(trouble):
            self._log.propose(entry, lambda: None, afresh=lambda: None)

    def _changed_rows(self, tracker: Tracker | None) -> Unproven | None:
        troubles = self._troubles_in(tracker)
        return new_evidence.changed_rows(self._log.state, [each.failure.text for each in troubles])

    def _was_finite(self, tracker: Tracker, step: int) -> bool:
        return _was_finite(step, tracker.result_to_repeat(step), self._log.state)

    def _not_finite_redo(self, tracker: Tracker, verdict: Verdict) -> int:
        """The step that was finite before, and that a host has now found not to be, or 0."""
        failures = [(each.step + 1, each.failure) for each in self._troubles_in(tracker)]
        failures += [(verdict.step, verdict.end)] if verdict.end else []
        steps = (step for step, failure in failures if failure.exit_code == NonFinite.exit_code)
        begun = (step for step in steps if 0 < step <= self._log.state.step + 1)
        return min((step for step in begun if self._was_finite(tracker, step)), default=0)

    def _judge(
        self, plan: GenerationPlan, agreed: Agreement | None, step: int, difference: str | None
    ) -> rulings.Ruling:
        jury = machines_in(x.hostname for x in plan.hosts if x.name not in plan.sitting_out)
        if difference or disputed_step(self._log.state):
            self.turns.note(step, jury)
        present = machines_in(host.hostname for host in (*self._hosts, *plan.hosts))
        redo = _redo_by(plan, step, difference)
        return rulings.judge(self._log.state, agreed, redo, present, self.turns)

    def _act_on(self, ruling: rulings.Ruling) -> None:
        self._log.append(ruling.entry, partial(self._on_ruling, ruling))

    def _on_ruling(self, ruling: rulings.Ruling) -> None:
        if ruling.failure:
            self._ending.fail(ruling.failure, ruling.differed)
            return
        self._membership.tell_all(m.Notice(rulings.describe(ruling.entry, self._log.state)))
        if not disputed_step(self._log.state):
            self.turns.heard.clear()


def _was_finite(step: int, earlier: StepRecord | None, state: RunState) -> bool:
    """Whether the step is committed, or has a rewound result to repeat."""
    return step <= state.step or bool(earlier and earlier.digest != NO_DIGEST)


def _redo_by(plan: GenerationPlan, step: int, difference: str | None) -> Dispute:
    places = tuple((host.name, host.hostname) for host in plan.working_hosts)
    return Dispute(step, difference or "", places)
