"""The leader's dealings with wrong results: it logs them, voids, bars, and runs `search`."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from samebits.arithmetic.machine import ORACLE
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import search, self_tests, wrong_hosts
from samebits.cluster.protocol.commit_tracker import CommitTracker, History
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.ending import Ending
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.recheck_tracker import RecheckTracker
from samebits.errors import Diverged, NonFinite, Refused
from samebits.store.entries import Retired
from samebits.store.rechecks import Agreement, Dispute
from samebits.store.spares import Spares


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
        self._witnesses_called = 0
        self._last_redo: dict[Agreement | None, Dispute] = {}  # by the steps that it found equal

    @property
    def _hosts(self) -> list[m.Peer]:
        return [member.pong.host for member in self._membership.members.values()]

    def is_barred(self, name: str, hostname: str) -> bool:
        return bool(self._log.state.checks.against(name, hostname, confirmed=True))

    def log_news(self, tracker: CommitTracker | None) -> bool:
        """Starts to log a wrong result that the log lacks. Returns whether there was one."""
        state = self._log.state
        pongs = [member.pong for member in self._membership.members.values()]
        finding = wrong_hosts.unrecorded(pongs, state)
        if tracker and not finding:
            finding = self_tests.witnessed(pongs, tracker.plan, tracker.loaded, state)
        if finding := finding or wrong_hosts.confirmed_difference(state):
            self._void(finding)
        elif entry := search.unlogged_dispute(state):
            self._log.propose(entry, lambda: None, afresh=lambda: None)
        else:
            self._log_failed_test(pongs, tracker.plan.generation if tracker else 0)
        return self._log.busy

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
        entry = wrong_hosts.void_for_finding(finding, self._log.state)
        self._log.propose(entry, self._on_void, afresh=partial(self._void, finding))

    def _on_void(self) -> None:
        state, membership = self._log.state, self._membership
        self._witnesses_called = 0
        self._last_redo = {}
        self._policy.spares = Spares()  # They may be of voided steps.
        self._log.collect_later()
        notice = wrong_hosts.notice_of(state.checks.faults[-1], state)
        self._context.actions.append(m.Show(notice))  # This host may be about to stand aside.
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

    def plan_for(self, recheck: search.Recheck, plan: m.GenerationPlan) -> m.GenerationPlan:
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
            until=until,
            cause=recheck.cause,
            turns=self._log.state.checks.turns_in_use(recheck.start),
            amendments=recheck.amendments,
        )

    def tracker_for(
        self, recheck: search.Recheck, plan: m.GenerationPlan, history: History
    ) -> RecheckTracker:
        now, judge = self._context.now, partial(self._judge, plan)
        can_name = self._can_name_a_host(plan)
        return RecheckTracker(plan, history, now, recheck, self._log.state, judge, can_name)

    def _has_spot_checks(self, plan: m.GenerationPlan) -> bool:
        checks = self._context.setup.settings.cluster.spot_checks
        return bool(checks) and plan.layout.get("isa") != ORACLE

    def _can_name_a_host(self, plan: m.GenerationPlan) -> bool:
        return self._has_spot_checks(plan) and len(plan.workers) >= wrong_hosts.JUDGES

    def _may_get_a_third_judge(self, plan: m.GenerationPlan, dispute: Dispute) -> bool:
        """Whether hosts with several results have an order left that may give three some ranks."""
        has_idle_judges = len(plan.workers) < wrong_hosts.JUDGES <= len(plan.hosts)
        has_turns = 0 < dispute.flips - search.MOST_FLIPS <= wrong_hosts.JUDGES
        return has_idle_judges and has_turns and self._has_spot_checks(plan)

    def give_up(self, recheck: search.Recheck, reason: str) -> None:
        entry, text = recheck.given_up(reason, self._log.state)
        if entry:
            self._log.append(entry, partial(self._membership.tell_all, m.Notice(text)))
        else:
            self._ending.fail(m.Failure(text, Diverged.exit_code))

    def review(self, tracker: CommitTracker, verdict: Verdict) -> bool:
        """Acts on what an ended generation showed of committed steps. Returns whether it did."""
        state, plan, end = self._log.state, tracker.plan, verdict.end
        code = end.exit_code if end else 0
        if isinstance(tracker, RecheckTracker):
            if ruling := tracker.ruling:
                # If the ranks were cut short, the spot checks may yet name a host.
                self._act_on(ruling if tracker.stopped or end else search.Ruling(ruling.entry))
                return True
            if end and code == Refused.exit_code and tracker.recheck.may_lack_its_data(state):
                self.give_up(tracker.recheck, end.text)
                return True
        if tracker.difference:
            self._act_on(self._judge(plan, None, tracker.whole_step + 1, tracker.difference))
        elif code == NonFinite.exit_code and 0 < verdict.step <= state.step:
            difference = search.not_finite(verdict.step)
            self._act_on(search.stop(state, _redo_by(plan, verdict.step, difference)))
        elif step := self._not_finite_redo(plan):
            # The failure policy may get past it by leaving hosts out, so the log must know.
            redo = _redo_by(plan, step, search.not_finite(step))
            self._act_on(search.Ruling(search.dispute_entry(state, redo)))
        elif dispute := self._leaf_with_two_results(plan):
            self._act_on(search.Ruling(Retired((), disputed=dispute)))
        else:
            return False
        return True

    def _troubles_in(self, plan: m.GenerationPlan) -> list[m.Trouble]:
        troubles = (member.pong.trouble for member in self._membership.members.values())
        return [each for each in troubles if each and each.generation == plan.generation]

    def _leaf_with_two_results(self, plan: m.GenerationPlan) -> Dispute | None:
        """Neither result is committed, but the wrong one's host may have spoiled earlier steps."""
        for trouble in self._troubles_in(plan):
            if trouble.kind == "kept leaf" and plan.kept_leaves:
                redo = _redo_by(plan, self._log.state.step + 1, trouble.failure.text)
                doubted = tuple(sorted({*redo.hostnames, *plan.kept_leaves.hostnames}))
                return replace(redo, doubted=doubted, authors=plan.kept_leaves.hostnames)
        return None

    def _not_finite_redo(self, plan: m.GenerationPlan) -> int:
        """The committed step that a host of this generation found not to be finite, or 0."""
        ours = self._troubles_in(plan)
        steps = (each.step + 1 for each in ours if each.failure.exit_code == NonFinite.exit_code)
        return min((step for step in steps if step <= self._log.state.step), default=0)

    def _judge(
        self, plan: m.GenerationPlan, agreed: Agreement | None, step: int, difference: str | None
    ) -> search.Ruling:
        """Members that had no ranks may be witnesses, and each gets its turn."""
        state, hostnames = self._log.state, [host.hostname for host in self._hosts]
        has_turns = self._witnesses_called < len(hostnames)
        can_call = has_turns and search.has_a_witness(state, hostnames)
        redo = _redo_by(plan, step, difference)
        ruling = search.judge(state, agreed, redo, can_call, self._last_redo.get(agreed))
        self._last_redo = {agreed: redo}
        dispute = ruling.entry.disputed if ruling.entry else None
        if dispute and self._may_get_a_third_judge(plan, dispute):
            return search.Ruling(ruling.entry)
        return ruling

    def _act_on(self, ruling: search.Ruling) -> None:
        if ruling.entry:
            self._log.append(ruling.entry, partial(self._on_ruling, ruling))
        else:
            self._on_ruling(ruling)

    def _on_ruling(self, ruling: search.Ruling) -> None:
        if ruling.failure:
            self._ending.fail(ruling.failure, ruling.differed)
            return
        self._membership.tell_all(m.Notice(search.describe(ruling.entry)))
        if not ruling.entry:
            self._policy.move_round()
            return
        if not (dispute := ruling.entry.disputed):
            self._witnesses_called = 0
            return
        self._policy.move_round()
        if not search.has_a_witness(self._log.state, dispute.hostnames):
            self._witnesses_called += 1
            self._policy.quarantine.acquit(host.name for host in self._hosts)


def _redo_by(plan: m.GenerationPlan, step: int, difference: str | None) -> Dispute:
    places = tuple((host.name, host.hostname) for host in plan.working_hosts)
    idle = tuple(host.name for host in plan.hosts if host.name not in plan.workers)
    return Dispute(step, difference or "", places, idle, agreed=not difference)
