"""A host's job as its amendments have made it, and the layouts that its leader asks for."""

import time
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from samebits.cluster.protocol.colocation import host_shapes
from samebits.cluster.protocol.context import Resize
from samebits.cluster.protocol.messages import Failure
from samebits.cluster.protocol.plans import Peer
from samebits.config import Settings
from samebits.errors import SamebitsError
from samebits.fleet import choice
from samebits.fleet.shape import Shape
from samebits.job import Job
from samebits.job.amended import Change, change_for, needs_change
from samebits.layout.layout import Layout
from samebits.planning.moves import RECENT_CHANGES, Earlier, until_next_change
from samebits.planning.placing import place
from samebits.results import held_out
from samebits.spec import Spec
from samebits.store import Store
from samebits.store.log.entries import Amended
from samebits.store.log.run_log import RunLog

Amendments = tuple[Amended, ...]


class Planner:
    """It plans for the agent's present `settings` and `amendments`. Any call may take seconds."""

    def __init__(
        self,
        job: Job,
        store: Store,
        settings: Callable[[], Settings],
        amendments: Callable[[], Amendments],
    ) -> None:
        self._job, self._store = job, store
        self._settings, self._amendments = settings, amendments
        self.starts: deque[float] = deque(maxlen=RECENT_CHANGES)  # when it heard of generations
        self._changes: dict[bytes, Change] = {}  # the last one, by its amendments
        self._spec: tuple[Amendments, Spec] = (), job.spec

    def open_amended(self, amendments: Amendments) -> Change | Failure:
        key = msgspec.json.encode(amendments)
        try:
            change = self._changes.get(key) or change_for(
                self._job, RunLog(self._store), amendments
            )
        except SamebitsError as error:
            return Failure.of(error)
        self._changes = {key: change}
        return change

    def spec(self) -> Spec:
        if not (amendments := self._amendments()):
            return self._job.spec
        if amendments != self._spec[0]:
            self._spec = amendments, RunLog(self._store).spec_after(amendments)
        return self._spec[1]

    def place(
        self, hosts: Sequence[Peer], resize: Resize | None
    ) -> tuple[dict[str, Any], tuple[int, ...]]:
        spec, wishes = self.spec(), self._settings().layout
        if resize and resize.on_every_host:
            wishes = msgspec.structs.replace(wishes, tp=1)
        earlier = None
        if resize and resize.layout.get("stages"):
            seconds = until_next_change([*self.starts], time.monotonic()) if resize.may_move else 0
            earlier = Earlier(msgspec.convert(resize.layout, Layout), resize.places, seconds)
        shapes = host_shapes(hosts)
        layout = place(self._job, spec, shapes, wishes, resizing=bool(resize), earlier=earlier)
        return msgspec.to_builtins(layout), layout.ranks

    def why_not(self, hosts: Sequence[Peer], saved: int, expects_changes: bool) -> str | None:
        settings = self._settings()
        settings = msgspec.structs.replace(settings, trace=settings.trace.after(saved))
        given = settings, host_shapes(hosts), saved > 0
        if obstacles := list(choice.obstacles_of(self.spec(), *given)):
            return ", and ".join(obstacles)  # This spares most jobs a wait for amended data.
        if isinstance(job := self._amended_job(), Failure):
            return "its leader can't read the amended data"
        return choice.why_not(job, *given, expects_changes)

    def held_out_rows(self) -> dict[str, int]:
        if isinstance(job := self._amended_job(), Failure):
            raise job.error()
        graph, batches = job.spec.graph, self._settings().eval.batches
        return {x: held_out.rows_used(graph, rows, batches) for x, rows in job.scored_sets.items()}

    def shapes(self, hosts: Sequence[Peer], joiners: int = 0) -> list[Shape | None]:
        return choice.shapes_for(self.spec(), host_shapes(hosts), self._settings().layout, joiners)

    def _amended_job(self) -> Job | Failure:
        if not needs_change(self._job, amendments := self._amendments()):
            return self._job
        change = self.open_amended(amendments)
        return change if isinstance(change, Failure) else change.applied(self._job)
