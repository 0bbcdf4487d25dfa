"""Writes a fleet's changes of hosts, its steps and its checkpoints to the log."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.committer import BaseCommitter
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.fleet.monitor import FleetMonitor
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.requests import CheckChain
from samebits.fleet.table.saves import WholeSave
from samebits.fleet.table.table import WholeStep
from samebits.store.checkpoints.chains import committed_chain
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.entries import Generation, SelfTestFailed, Steps


class FleetCommitter(BaseCommitter):
    """A step's record goes first, and then its increment. Only then do owners apply it.

    It calls `lost_save` if files keep missing from the store, and `resign` to let another lead.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        log: LogWriter,
        policy: FailurePolicy,
        monitor: FleetMonitor,
        lost_save: Callable[[], None],
        resign: Callable[[str], None],
    ) -> None:
        super().__init__(context, membership, log, policy, monitor.tracker)
        self.monitor, self.tracker = monitor, monitor.tracker
        self._lost_save, self._resign = lost_save, resign
        self._steps: Steps | None = None  # the entry of the step that is taken, until it is logged
        self._has_lost_a_file = False

    def advance(self) -> None:
        if self.monitor.running:
            self.monitor.advance(self._log.state)
        if self.tracker.ready:
            self._on_loaded()

    def write_next(self) -> bool:
        """Starts the next write that is due, if there is one. What is whole outlives a halt."""
        monitor, tracker, members = self.monitor, self.tracker, self.monitor.members
        current = self._log.state.current
        if self._has_lost_a_file or (tracker.ready and self._retire_damaged()):
            return self._log.busy
        if tracker.taken:
            self._commit_step(tracker.taken)
        elif save := tracker.table.whole_save():
            self._commit_save(save)
        elif not monitor.running:
            return False
        elif current and members.is_due(tracker.reached, is_last=bool(monitor.steps_down)):
            self._log_members(current)
        elif test := monitor.failed_test():
            logged = partial(monitor.on_failed_test, test)
            self._log.propose(SelfTestFailed(test), logged, afresh=lambda: None)
        elif self._take_step():
            self.write_next()
        elif monitor.steps_down:
            self._resign(monitor.steps_down)
        elif tracker.to_check:
            self._log.ask(CheckChain(tracker.to_check), self._on_checked)
        elif tracker.table.is_near_a_commit and self._log.should_check_ahead(tracker.chain):
            self._log.check_ahead(tracker.chain)
        else:
            self._look_ahead_if_due()
        return self._log.busy

    def _log_members(self, current: Generation) -> None:
        members = self.monitor.members
        out = self._policy.quarantine.entries({*self._membership.members, *members.named})
        change = members.change(self._log.state, current, self.tracker.reached, out)

        def logged() -> None:
            self.monitor.on_members(change, self._log.state)

        self._log.propose(change.entry, logged, afresh=lambda: None)

    def _take_step(self) -> bool:
        tracker, members = self.tracker, self.monitor.members
        if self.monitor.may_step:
            tracker.take_step(members.named)
        if tracker.taken:
            passed = tracker.table.checks.take_passed(self._log.state)
            self._steps = replace(tracker.take_steps(), passed=passed)
        return bool(tracker.taken)

    def _commit_step(self, whole: WholeStep) -> None:
        tracker, record = self.tracker, whole.record
        if self._steps is None:
            manifest = self._manifest(WholeSave(record.step, record.digest, whole.files))
            manifest = replace(manifest, chain=tracker.chain)
            self._log.commit(manifest, self._on_increment, self._on_lost, broken_base=None)
        elif self._log.state.may_commit(record.step):
            self._log.propose(self._steps, partial(self._on_logged, self._steps), lambda: None)
        else:  # An amendment has just given this step another spec.
            tracker.taken = self._steps = None

    def _on_logged(self, entry: Steps) -> None:
        self._steps = None
        self._on_steps(entry)
        if self.tracker.has_replayed:
            self.tracker.taken = None

    def _on_increment(self) -> None:
        owners = self.tracker.table.owners
        self.tracker.on_increment(committed_chain(self._log.state))
        self._policy.on_saved(self.tracker.workers, self.tracker.idle)
        self._policy.on_files_committed(owners)
        self._membership.go_on_without_the_absent()
        self._look_at = self._context.now + 2 * self._context.beat
        news = m.Committed(self.tracker.plan.generation, self.tracker.orders)
        self._membership.tell_all(replace(news, saved=self.tracker.reached))

    def _commit_save(self, save: WholeSave) -> None:
        def saved() -> None:
            self.tracker.on_full_save(save.step, committed_chain(self._log.state))

        manifest = replace(self._manifest(save), interim=self.tracker.is_interim(save.step))
        self._log.commit(manifest, saved, self._on_lost, self.tracker.broken_base)

    def _manifest(self, save: WholeSave) -> Manifest:
        spec, generation = self._context.setup.spec_hash, self.tracker.plan.generation
        return Manifest(spec, save.step, generation, save.digest, save.files)

    def _on_lost(self, failure: m.Failure) -> None:
        self._has_lost_a_file = True
        if not self.monitor.on_lost_file(failure):
            self._lost_save()

    def _on_checked(self, failure: m.Failure | None) -> None:
        self.tracker.on_checked(is_whole=not failure)
        if failure:
            self._membership.tell_all(m.Notice(f"{failure.text} A full save follows."))
