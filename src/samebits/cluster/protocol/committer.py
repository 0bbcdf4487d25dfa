"""Writes one generation's whole steps and checkpoints to the log, and then tells the hosts."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import wrong_hosts
from samebits.cluster.protocol.chain_tracker import ChainTracker
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy
from samebits.cluster.protocol.log_writer import LogWriter
from samebits.cluster.protocol.membership import Membership
from samebits.cluster.protocol.monitor import GenerationMonitor
from samebits.cluster.protocol.recheck_tracker import RecheckTracker
from samebits.cluster.protocol.requests import CheckChain
from samebits.cluster.protocol.tracker import Tracker
from samebits.errors import Unavailable
from samebits.store.checkpoints.chains import shortest_chain
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.entries import Retired, Steps


class BaseCommitter:
    """The entries that a generation logs whichever step its hosts take."""

    def __init__(
        self,
        context: Context,
        membership: Membership,
        log: LogWriter,
        policy: FailurePolicy,
        tracker: Tracker,
    ) -> None:
        self._context, self._membership, self._log = context, membership, log
        self._policy, self._tracker = policy, tracker
        self._has_loaded = False
        self._look_at = context.now + 2 * context.beat

    def _on_loaded(self) -> None:
        """A spare may be needed until the checkpoint that training goes on from has loaded."""
        if not self._has_loaded:
            self._has_loaded = True
            self._log.collect_later(all_retired=True)

    def _retire_damaged(self) -> bool:
        """Call it once a checkpoint has loaded, and so is known to be any better."""
        state = self._log.state
        damaged = {c: text for c, text in self._policy.damaged.items() if c in state.checkpoints}
        if damaged and self._policy.checkpoint(state):
            retired = Retired(tuple(damaged), " ".join(damaged.values()))
            collect = partial(self._log.collect_later, all_retired=True)
            self._log.propose(retired, collect, afresh=lambda: None)
        return self._log.busy

    def _look_ahead_if_due(self) -> None:
        """By the next commit, ranks would have begun the step after it."""
        if self._context.now >= self._look_at:
            self._look_at = self._context.now + 2 * self._context.beat
            self._log.look_ahead()

    def _on_steps(self, entry: Steps) -> None:
        self._tracker.committed = entry.records[-1].step
        orders, entries = self._tracker.orders, self._log.state.entries
        self._membership.tell_all(
            m.Committed(entry.generation, orders, entry.records, None, entries)
        )
        self._lift_doubts(entry)

    def _lift_doubts(self, steps: Steps) -> None:
        if lifted := wrong_hosts.lifted_doubts(steps, self._log.state):
            self._log.propose(lifted, lambda: None, afresh=partial(self._lift_doubts, steps))


class Committer(BaseCommitter):
    """Commits a running generation's steps and saves.

    It calls `lost_save` if a shard that a host had written is not in the store.
    """

    def __init__(
        self,
        context: Context,
        membership: Membership,
        log: LogWriter,
        policy: FailurePolicy,
        monitor: GenerationMonitor,
        lost_save: Callable[[], None],
    ) -> None:
        super().__init__(context, membership, log, policy, monitor.tracker)
        self.monitor, self.tracker = monitor, monitor.tracker
        self._lost_save = lost_save
        self._log_at = 0.0

    def advance(self) -> None:
        if isinstance(self.tracker, ChainTracker):
            self.tracker.note_amendments(self._log.state)
        if self.monitor.running:
            self.monitor.advance(self._log.state)
        if self.tracker.ready and not isinstance(self.tracker, RecheckTracker):
            self._on_loaded()

    def write_next(self) -> bool:
        """Starts the next write that is due, if there is one. What is whole outlives a halt."""
        tracker, running = self.tracker, self.monitor.running
        now, beat = self._context.now, self._context.beat
        if tracker.ready and self._retire_damaged():
            return True
        if parts := tracker.whole_checkpoint():
            self._save(parts)
        elif tracker.steps and (now >= self._log_at or tracker.urgent or not running):
            entry = tracker.take_steps()
            self._log_at, self._look_at = now + beat / 2, now + 2 * beat
            self._log.append(entry, partial(self._on_steps, entry))
        elif running and isinstance(tracker, ChainTracker) and tracker.to_check:
            self._log.ask(CheckChain(tracker.to_check), partial(self._on_checked, tracker))
        elif running:
            self._look_ahead_if_due()
        return self._log.busy

    def _save(self, parts: list[m.Written]) -> None:
        tracker, step = self.tracker, parts[0].step
        shards = tuple(shard for part in parts for shard in part.shards)
        spec, generation = self._context.setup.spec_hash, tracker.plan.generation
        manifest = Manifest(spec, step, generation, tracker.digests[step], shards)
        lost = partial(self._on_lost_save, step)
        if isinstance(tracker, ChainTracker) and isinstance(parts[0], m.Summed):
            manifest = replace(manifest, chain=tracker.chain)
            lost = partial(self._on_lost_increment, tracker, step)
        elif not isinstance(tracker, RecheckTracker):
            manifest = replace(manifest, interim=tracker.is_interim(parts))
        if isinstance(tracker, RecheckTracker):
            progress, saved = tracker.comparison.progress, partial(self._on_saved, parts, None)
            self._log.keep_recheck(manifest, progress, saved, lost)
        else:
            broken_base = tracker.broken_base if isinstance(tracker, ChainTracker) else None
            self._log.commit(manifest, partial(self._on_saved, parts, step), lost, broken_base)

    def _on_saved(self, parts: list[m.Written], announced: int | None) -> None:
        tracker = self.tracker
        tracker.on_saved(parts, self._context.now)
        if isinstance(tracker, ChainTracker) and (latest := self._log.state.latest):
            # A full save of an increment's step is no news, and may come after later increments.
            announced = latest.step if latest.step > tracker.reached else None
            tracker.chain = shortest_chain(self._log.state, latest, self._policy.damaged)
        self._policy.on_saved(tracker.workers)
        news = m.Committed(tracker.plan.generation, tracker.orders, saved=announced)
        self._membership.tell_all(news)

    def _on_checked(self, tracker: ChainTracker, failure: m.Failure | None) -> None:
        tracker.on_checked(is_whole=not failure)
        if failure:
            self._membership.tell_all(m.Notice(f"{failure.text} A full save follows."))

    def _on_lost_increment(self, tracker: ChainTracker, step: int, failure: m.Failure) -> None:
        """The ranks still have the whole state, so a full save makes up for any lost file."""
        is_lost = failure.exit_code == Unavailable.exit_code
        if is_lost and self.monitor.running:
            tracker.begin_new_chain()
            self._membership.ping(*self.monitor.heartbeat)
            self._membership.tell_all(m.Notice(f"{failure.text} A full save follows."))
        else:
            self._on_lost_save(step, failure)

    def _on_lost_save(self, step: int, failure: m.Failure) -> None:
        self.monitor.on_lost_save(step, failure)
        self._lost_save()
