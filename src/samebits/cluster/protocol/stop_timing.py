"""When a generation ends for joiners or leavers: at once, at this step's end, or later.

Ending at once loses the step under way, so it is only for a step that can't be saved in time.
"""

from collections.abc import Collection

from samebits.cluster.protocol.chain_tracker import ChainTracker
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.restarts import Restarts

UPDATE = 1 / 3  # the last part of a step, in which owners may be changing their state
# A step hangs once it has taken so many times the longest recent one, and no rank has moved for
# so many seconds. If it is only slow, that costs a save or the part of the step that was done.
HUNG_STEPS, HUNG_SECONDS = 3, 3.0
HUNG_SECONDS_AFTER_CTRL_C = 1.0  # whose host soon gives the step up


class StopTiming:
    """A generation stops at the end of the step under way, but for a hang or a held-out pass."""

    def __init__(self, context: Context, tracker: CommitTracker, restarts: Restarts) -> None:
        self._context, self._tracker, self._restarts = context, tracker, restarts
        self._deadline: float | None = None  # for the first leaver's last commit
        self._others_stay = True

    def on_leaving(self, names: Collection[str], deadline: float) -> None:
        self._deadline = deadline
        self._others_stay = not set(self._tracker.workers) <= set(names)

    def can_wait(self) -> bool:
        """Whether to put off a stop for joiners or leavers."""
        return False

    def hangs(self, interrupted: bool = False) -> bool:
        """Whether a leaver is waiting for a step that may never end."""
        tracker, now = self._tracker, self._context.now
        if self._deadline is None or self._context.waits_for_log:
            return False
        is_long = 0 < HUNG_STEPS * tracker.longest_step < now - tracker.stepped_at
        patience = HUNG_SECONDS_AFTER_CTRL_C if interrupted else HUNG_SECONDS
        return is_long and now > tracker.moved_at + patience

    def first_step_hangs(self) -> bool:
        """It has no step to be compared with, but a leaver's stated notice bounds it."""
        setup, tracker = self._context.setup, self._tracker
        notice = setup.settings.cluster.notice
        if notice is None or self._deadline is None or self._context.waits_for_log:
            return False
        still_since = max(tracker.moved_at, self._deadline - setup.usable_notice)
        is_first = tracker.ready and tracker.whole_step == tracker.plan.step
        return is_first and self._context.now > still_since + notice

    def should_halt(self) -> bool:
        """Whether a generation that has been told to stop had better end in mid-step.

        A scored step is computed again with its held-out pass, and so gets the same record.
        """
        tracker = self._tracker
        if tracker.plan.only_hands_over:
            return tracker.ready
        is_endless = tracker.is_scored(tracker.whole_step + 1) or self.hangs()
        return self._is_overdue() and is_endless and tracker.has_saved_every_step

    def stays_on(self) -> bool:
        """Whether a generation that is ending as planned stays on for its last all-gather.

        Only hosts that have all the weights can compute during the next load. A fault ends the
        wait, as it ends any generation.
        """
        tracker = self._tracker
        is_useful = tracker.stopping and self._others_stay and bool(tracker.awaiting_weights)
        return is_useful and not self._is_overdue()

    def _is_overdue(self) -> bool:
        return self._deadline is not None and self._context.now >= self._deadline


class ChainStopTiming(StopTiming):
    """For a generation that saves sums."""

    _tracker: ChainTracker

    def on_leaving(self, names: Collection[str], deadline: float) -> None:
        super().on_leaving(names, deadline)
        self._tracker.is_hurried = self._others_stay

    def stays_on(self) -> bool:
        """It also waits for a full save of a fixed step, which no later generation could make."""
        tracker = self._tracker
        is_owed = tracker.saved < tracker.last_due_step
        return super().stays_on() or (is_owed and not self._is_overdue())

    def can_wait(self) -> bool:
        """Joiners let a full save finish, and leavers work on through a stated notice."""
        if self._tracker.plan.donors:
            return False
        if self._deadline is None:
            return self._tracker.is_writing_in_full and not self._tracker.saves_overlap
        is_stated = self._context.setup.settings.cluster.notice is not None
        return is_stated and self._others_stay and self._commit_time(steps=2) < self._deadline

    def should_halt(self) -> bool:
        """It also gives up a step that would outlast a leaver's notice."""
        context, tracker, deadline = self._context, self._tracker, self._deadline
        if tracker.rescued:
            return super().should_halt()
        if deadline is None or not tracker.has_saved_every_step or tracker.stops_in_full:
            return False
        if self._is_overdue():
            return super().should_halt()
        usual = self._restarts.usual_step or 0.0
        left = tracker.stepped_at + usual - context.now
        if left < max(UPDATE * usual, 2 * context.beat) or context.setup.fed:
            return False
        return self._others_stay and self._commit_time(steps=1) > deadline

    def _commit_time(self, steps: int) -> float:
        """By when so many more steps should be saved. Nothing says how long a held-out pass is."""
        tracker, usual = self._tracker, self._restarts.usual_step
        later = range(tracker.whole_step + 1, tracker.whole_step + 1 + steps)
        if usual is None or any(map(tracker.is_scored, later)):
            return float("inf")
        step_ends = max(tracker.stepped_at + usual, self._context.now)
        return step_ends + (steps - 1) * usual + tracker.increment_seconds + self._context.late
