"""The leader's writes to the store, with at most one log operation under way."""

from collections.abc import Callable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import requests
from samebits.cluster.protocol.context import Context, Then
from samebits.store.checkpoints.commit import commit_protocol, retired_between
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.log.entries import Ended, Entry, Redone, Remark, Retired, RunState, Saved, Steps
from samebits.store.log.parts import Checkpoint, Place
from samebits.trust.spans import without
from samebits.trust.unproven import unproven_gaps

CHECK_LENGTHS = 3


class LogWriter:
    """Every entry goes into the slot after the last one that this leader has seen.

    If a prune, a readmit or an amendment has taken that slot, it goes on in the next. Any other
    entry there is a fence, and it calls `fenced`. Once `closed`, it passes on no more answers.
    """

    def __init__(self, context: Context, fenced: Callable[[], None], failed: Then) -> None:
        self._context, self._fenced, self._failed = context, fenced, failed
        self.state = RunState()
        self.busy = self.closed = self.collection_due = False
        self.collection_began = 0.0
        self._checked: tuple[Checkpoint, ...] = ()  # the chain of the last check ahead
        self._checked_until = 0.0  # while that stands for a commit's own
        self._check_seconds = 0.0  # that the last check of a chain took, with any writes beside it
        self._retired: frozenset[str] | None = frozenset()  # None stands for all there ever were

    def append(
        self, entry: Steps | Saved | Retired | Remark | Ended, then: Callable[[], None]
    ) -> None:
        """For entries that hold whichever older checkpoints are kept, and whoever is barred."""
        if isinstance(entry, Steps) and not self.state.may_commit(entry.records[-1].step):
            self._fenced()  # The ranks have run past an amendment's first step with the old spec.
        else:
            self.propose(entry, then, afresh=lambda: self.append(entry, then))

    def propose(self, entry: Entry, then: Callable[[], None], afresh: Callable[[], object]) -> None:
        """For an entry made from `state`. If that changes first, `afresh` is called instead."""
        self._write(requests.Append(self.state.entries, entry), then, afresh)

    def look_ahead(self) -> None:
        """Reads an amendment before the next commit would. A fence is left for that to find."""

        def found(answer: requests.Overtaken | None) -> None:
            if answer:
                self._move_to(answer.state)

        self.ask(requests.LookAhead(self.state.entries), found)

    def should_check_ahead(self, chain: tuple[Checkpoint, ...]) -> bool:
        """A quick check would be too old by the commit, and saves it nothing."""
        return chain not in ((), self._checked) and self._check_seconds >= self._context.beat

    def check_ahead(self, chain: tuple[Checkpoint, ...]) -> None:
        """Checks a chain just before a commit on it. Any failure is left for that to find.

        A file can be lost during any check, so one counts for a few times its own length.
        """
        context, began = self._context, self._context.now

        def checked(failure: m.Failure | None) -> None:
            self._check_seconds = context.now - began
            if not failure:
                self._checked_until = context.now + CHECK_LENGTHS * self._check_seconds

        self._checked, self._checked_until = chain, 0.0
        self.ask(requests.CheckAhead(chain), checked)

    def start_run(self, then: Callable[[], None]) -> None:
        self._write(requests.StartRun(), then, self._fenced)

    def commit(
        self, manifest: Manifest, saved: Callable[[], None], lost: Then, broken_base: Place | None
    ) -> None:
        """Run the commit protocol. `saved` is called at its commit point, or else `lost`."""
        final = manifest.step == self._context.setup.steps_in(self.state)
        protocol = commit_protocol(self.state, manifest, final, broken_base)

        def committed() -> None:
            saved()
            go_on()

        def go_on() -> None:
            proceed(self.state)

        def proceed(result: object) -> None:
            if isinstance(result, m.Failure):
                lost(result)
                return
            match protocol.send(result):
                case Manifest() as checked:
                    self._write_manifest(checked, proceed)
                case RunState():
                    self.collect_later(all_retired=final)
                case Saved() as entry:
                    self.append(entry, committed)
                case retired:
                    self.propose(retired, go_on, afresh=go_on)

        proceed(None)

    def _write_manifest(self, manifest: Manifest, then: Then) -> None:
        """If a check ahead grows old during the writes, they are repeated with a check."""
        began = self._context.now

        def needs_check() -> bool:
            return manifest.chain != self._checked or self._context.now >= self._checked_until

        def written(result: Checkpoint | m.Failure) -> None:
            if request.checks_chain and manifest.chain:
                self._check_seconds = self._context.now - began
            if not request.checks_chain and needs_check():
                self._write_manifest(manifest, then)
            else:
                then(result)

        self.ask(request := requests.WriteManifest(manifest, needs_check()), written)

    def keep_recheck(
        self,
        manifest: Manifest,
        entry_for: Callable[[Checkpoint], Redone],
        saved: Callable[[], None],
        lost: Then,
    ) -> None:
        """`commit` for a recheck's progress, which never becomes one of the run's checkpoints."""

        def logged() -> None:
            saved()
            self.collect_later()

        def written(result: Checkpoint | m.Failure) -> None:
            if isinstance(result, m.Failure):
                lost(result)
            else:
                self.append(entry_for(result), logged)

        self.ask(requests.WriteManifest(manifest), written)

    def collect_later(self, all_retired: bool = False) -> None:
        self.collection_due = True
        if all_retired:
            self._retired = None

    def collect_if_due(self, then: Then) -> None:
        """Garbage has a queue of its own, so that deleting it never holds up the log."""
        if self.collection_due and not self._context.asking("garbage"):
            self.collection_due, self.collection_began = False, self._context.now
            request, self._retired = requests.CollectGarbage(self.state, self._retired), frozenset()

            def collected(problem: str | None) -> None:
                if problem:  # The next collection makes up for it.
                    self._retired = None
                then(problem)

            self._context.ask(request, collected)

    def _write(
        self, request: requests.Request, then: Callable[[], None], afresh: Callable[[], object]
    ) -> None:
        def written(answer: RunState | requests.Overtaken | None) -> None:
            if answer is None:
                self._fenced()
            elif isinstance(answer, requests.Overtaken):
                self._move_to(answer.state)
                afresh()
            else:
                self._move_to(answer)
                self._context.entries = answer.entries
                then()

        self.ask(request, written)

    def _move_to(self, state: RunState) -> None:
        if self._retired is not None:
            self._retired |= retired_between(self.state, state)
        if state.rechecks != self.state.rechecks:
            # A collection also tells the run's forks. Good news can wait for a generation's.
            is_bad_news = without(unproven_gaps(state), unproven_gaps(self.state))
            if is_bad_news or state.saved == state.step:
                self.collect_later()
        self.state = state

    def ask(self, request: requests.Request, then: Then) -> None:
        def answered(answer: object) -> None:
            self.busy = False
            if not self.closed:
                then(answer)

        def failed(failure: m.Failure) -> None:
            self.busy = False
            self._failed(failure)

        self.busy = True
        self._context.ask(request, answered, failed)
