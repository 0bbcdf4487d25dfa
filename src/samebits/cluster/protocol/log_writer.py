"""The leader's writes to the store, with at most one log operation under way."""

from collections.abc import Callable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol import requests
from samebits.cluster.protocol.context import Context, Then
from samebits.store.checkpoints import Manifest
from samebits.store.commit import commit_protocol
from samebits.store.entries import Entry, RunState, Saved


class LogWriter:
    """Every entry goes into the slot after the last one that this leader has seen.

    If another has taken that slot, it calls `fenced`. Once `closed`, it passes on no more answers.
    """

    def __init__(self, context: Context, fenced: Callable[[], None], failed: Then) -> None:
        self._context, self._fenced, self._failed = context, fenced, failed
        self.state = RunState()
        self.busy = self.closed = self.collection_due = False
        self.collection_began = 0.0

    def append(self, entry: Entry, then: Callable[[], None]) -> None:
        self.write(requests.Append(self.state.entries, entry), then)

    def commit(self, manifest: Manifest, saved: Callable[[], None], lost: Then) -> None:
        """Run the commit protocol. `saved` is called at its commit point, or else `lost`."""
        protocol = commit_protocol(manifest, manifest.step == self._context.setup.steps)

        def appended(entry: Entry) -> None:
            if isinstance(entry, Saved):
                saved()
            proceed(self.state)

        def proceed(result: object) -> None:
            if isinstance(result, m.Failure):
                lost(result)
                return
            match protocol.send(result):
                case Manifest() as checked:
                    self.ask(requests.WriteManifest(checked), proceed)
                case RunState():
                    self.collect_later()
                case entry:
                    self.append(entry, lambda: appended(entry))

        proceed(None)

    def collect_later(self) -> None:
        self.collection_due = True

    def collect_if_due(self, then: Then) -> None:
        """Garbage has a queue of its own, so that deleting it never holds up the log."""
        if self.collection_due and not self._context.asking("garbage"):
            self.collection_due, self.collection_began = False, self._context.now
            self._context.ask(requests.CollectGarbage(self.state), then)

    def write(self, request: requests.Append | requests.StartRun, then: Callable[[], None]) -> None:
        def written(state: RunState | None) -> None:
            if state is None:
                self._fenced()
            else:
                self.state, self._context.entries = state, state.entries
                then()

        self.ask(request, written)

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
