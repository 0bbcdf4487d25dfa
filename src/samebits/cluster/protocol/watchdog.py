"""Finds ranks that are alive but get nothing done, and saves that the store doesn't take."""

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership, some
from samebits.cluster.protocol.overdue import Overdue
from samebits.cluster.protocol.tracker import Tracker
from samebits.errors import Unavailable
from samebits.results.scripts import Script

UPLOAD_PATIENCE = 3  # watchdogs. A host's shards share its link, and may all end together.
_ADVICE = "(if they need longer, raise cluster.watchdog)"

Stall = tuple[m.Trouble, list[str]]  # with the hosts that it points at, if any


class Watchdog:
    """Ranks are stuck if no host's count of moves has changed, however long their work takes."""

    def __init__(
        self, context: Context, membership: Membership, tracker: Tracker, overdue: Overdue
    ) -> None:
        self._context, self._membership = context, membership
        self._tracker, self._overdue = tracker, overdue
        self._store_back_at = self._in_callback_at = 0.0

    def find_stall(self) -> Stall | None:
        """Time spent waiting for the log, or for the callbacks of a feed's caller, is excused."""
        context, tracker = self._context, self._tracker
        watchdog = context.setup.settings.cluster.watchdog
        pongs = {name: self._membership.members[name].pong for name in tracker.workers}
        for name, pong in pongs.items():
            tracker.on_activity(name, pong.activity, context.now)
        if context.waits_for_log:
            tracker.moved_at = max(tracker.moved_at, context.now - watchdog / 2)
        if context.lacks_store:
            self._store_back_at = context.now
        caller = pongs.get(tracker.plan.caller)
        if caller and caller.script in (Script.CALLBACK, Script.LONG_CALLBACK):
            self._in_callback_at = context.now
        generation = tracker.plan.generation
        activities = {
            n: x.activity for n, x in pongs.items() if x.activity.generation == generation
        }
        waits = {
            name: min(activity.upload_wait, context.now - self._store_back_at)
            for name, activity in activities.items()
            if activity.upload_wait
        }
        if max(waits.values(), default=0.0) > UPLOAD_PATIENCE * watchdog:
            return self._slow_store(waits)
        if context.now <= tracker.moved_at + watchdog:
            return None
        reading = [name for name, activity in activities.items() if activity.is_reading]
        if hanging := [name for name, pong in pongs.items() if pong.store_hangs] or reading:
            text = f"the store didn't answer {some(hanging)}, and the ranks were stuck"
            return self._trouble("error", m.Failure(text, Unavailable.exit_code)), hanging
        if waits:
            is_own = self._are_few(list(waits)) and min(waits.values()) > watchdog / 2
            is_overdue = context.now > tracker.moved_at + UPLOAD_PATIENCE * watchdog
            return self._slow_store(waits) if is_own or is_overdue else None
        if context.now <= self._in_callback_at + watchdog / 2:
            return None
        text = f"the ranks were alive, but stuck for {watchdog:g} s {_ADVICE}"
        busy = sorted(self._overdue.busy_hosts)
        return self._trouble("stuck", m.Failure(text)), busy if len(busy) < len(pongs) else []

    def _slow_store(self, waits: dict[str, float]) -> Stall:
        text = f"the store took no shard of a save for {max(waits.values()):.0f} s {_ADVICE}"
        trouble = self._trouble("error", m.Failure(text, Unavailable.exit_code))
        return trouble, list(waits) if self._are_few(list(waits)) else []

    def _are_few(self, names: list[str]) -> bool:
        return 2 * len(names) <= len(self._tracker.workers)

    def _trouble(self, kind: str, failure: m.Failure) -> m.Trouble:
        return m.Trouble(self._tracker.plan.generation, kind, failure)
