"""What the leader keeps of one generation, whichever step its hosts take."""

from collections import deque
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.time_kept import STEPS_TIMED, RecentTimes, TimeKept
from samebits.config import Train
from samebits.errors import Diverged
from samebits.results.held_out import is_due
from samebits.results.record import StepRecord, redo_difference
from samebits.results.spot_checks import Round
from samebits.results.times import Times
from samebits.store.checkpoints.retention import SHORTEST_INTERVAL, save_interval
from samebits.store.log.entries import Steps
from samebits.store.log.loading import Loading
from samebits.trust.faults import Passed

COSTS_KEPT = 3  # The cheapest recent save counts, since a pause makes any one look slow.
WRITES_ASSUMED = 500  # A young run is taken to have lasted this long: ten writes between saves.

SaveCost = tuple[float, float]  # seconds of writing, and of stalled training


class History(NamedTuple):
    """What a generation knows of the run before it.

    `logged` has the records of the committed steps that it computes again. `costs` has the last few
    saves', and outlasts the generation. `streaks` are its log entry's. `times` are the run's so
    far. `steps` is the run's first length, and `amended_steps` its present one. `train` is that of
    the generation's spec.
    """

    logged: dict[int, StepRecord]
    costs: list[SaveCost]
    streaks: tuple[int, ...] = ()
    times: Times = Times()
    steps: int = 0
    has_held_out: bool = False
    recent_times: RecentTimes | None = None
    train: Train | None = None
    amended_steps: int = 0


class Tracker:
    """The steps that are whole, the times that they took, and when the clock asks for a save.

    A redone step that differs from the log ends the generation, and sets `difference`.
    """

    def __init__(self, plan: GenerationPlan, history: History, now: float) -> None:
        self.plan = plan
        self.workers = plan.workers
        self.loaded: set[str] = set()  # the hosts that have passed their self-tests and begun
        self.whole_step = self.committed = self.saved = plan.step
        self.steps: list[StepRecord] = []  # whole, but not in the log yet
        self.digests = {plan.step: plan.checkpoint.digest} if plan.checkpoint else {}
        self.failure: m.Failure | None = None
        self.trouble: m.Trouble | None = None  # with a total that the leader itself adds up
        self.difference: str | None = None  # of the step after `whole_step`
        self.stopping = False
        self.stalls = self._stalls_timed = 0  # how often a step was overdue
        self.moved_at = self.saved_at = now
        self.stepped_at = now  # when the step under way began
        self.activities: dict[str, m.Activity] = {}  # by host
        self.interval = plan.saving.seconds or SHORTEST_INTERVAL
        self._logged = history.logged
        self._has_held_out = history.has_held_out
        self._length = history.steps
        self._train, self._last_step = history.train, history.amended_steps or history.steps
        recent_times = history.recent_times or RecentTimes()
        self.time_kept = TimeKept(history.times, len(self.workers), recent_times, now)
        self._passed = Passed(0)  # with `steps`
        self._cleared, self._turns = 0, plan.turns
        self._costs = history.costs
        self._streaks = history.streaks or (0,)
        self._step_seconds: deque[float] = deque(maxlen=STEPS_TIMED)
        self._loadings: list[Loading] = []

    @property
    def orders(self) -> Orders:
        raise NotImplementedError

    @property
    def loading(self) -> Loading | None:
        """How several hosts got their checkpoint: once all have, until a log entry has said so."""
        whole = len(self._loadings) == len(self.workers) > 1
        return Loading.of_all(self._loadings) if whole else None

    @property
    def has_replayed(self) -> bool:
        """Whether the log has a replay's last step, after which no save is worth waiting for."""
        return 0 < self.plan.digest_only <= self.committed

    @property
    def longest_step(self) -> float:
        return max(self._step_seconds, default=0.0)

    @property
    def usual_wait(self) -> float | None:
        """The longest recent step, unless the ranks are at something that may take longer."""
        plan = self.plan
        evaluating = is_due(plan.evaluation, self.whole_step + 1, self._length)
        if evaluating or self.stopping or self.whole_step == plan.until:
            return None
        return self.longest_step if self._step_seconds else None

    def on_activity(self, host: str, activity: m.Activity, now: float) -> None:
        if activity.generation == self.plan.generation:
            if activity.moves != self.activities.get(host, m.Activity()).moves:
                self.moved_at = now
            self.activities[host] = activity

    def result_to_repeat(self, step: int) -> StepRecord | None:
        """The earlier result of a step that is not whole yet, if it has one."""
        return self._logged.get(step)

    def is_scored(self, step: int) -> bool:
        """Whether a held-out pass comes before the step is reported."""
        return self._has_held_out and is_due(self.plan.evaluation, step, self._length)

    def take_steps(self) -> Steps:
        """The entry for the steps that are whole."""
        passed = self._passed if self._passed != Passed(0) else None
        entry = Steps(self.plan.generation, tuple(self.steps), passed, self.loading)
        self.steps, self._passed, self._loadings = [], Passed(0), []
        return entry

    def _is_time_to_save(self, now: float) -> bool:
        policy = self.plan.saving
        by_time = policy.seconds is not None or policy.every is None
        return by_time and now >= self.saved_at + self.interval

    def _note_save(self, write: float, stall: float) -> None:
        self.time_kept.on_save(stall)
        self._costs.append((write, stall))
        del self._costs[:-COSTS_KEPT]
        if len(self._costs) > 1:  # One alone may have been paused, so the second follows at once.
            intervals = (save_interval(*cost, self._uptime(write=cost[0])) for cost in self._costs)
            self.interval = self.plan.saving.seconds or min(intervals)

    def _drop_saves(self) -> None:
        """For saves that hosts have begun of steps that are not committed."""

    def _uptime(self, write: float) -> float:
        """The mean seconds of training between failures, as if the next one came now."""
        steps = sum(self._streaks) + self.whole_step - self.plan.step
        trained = steps * median_low(self._step_seconds or [0.0])
        return max(trained, WRITES_ASSUMED * write) / len(self._streaks)

    def _times_after(self, record: StepRecord) -> Times:
        usual = median_low(self._step_seconds)
        stalled = max(record.seconds - usual, 0.0) if self.stalls > self._stalls_timed else 0.0
        self._stalls_timed = self.stalls
        self.time_kept.on_step(record, stalled, self.is_scored(record.step), self.stepped_at)
        times = self.time_kept.times
        recent = zip(range(record.step, 0, -1), reversed(self._step_seconds), strict=False)
        pace = median_low(seconds / self._work(step - 1, step) for step, seconds in recent)
        left = self._work(record.step, self._last_step) * pace
        return replace(times, left=round(left / (times.shares().get("kept") or 1), 3))

    def _work(self, after: int, last: int) -> int:
        """Some steps' leaves. A step with fewer than one for each replica is no quicker."""
        if self._train is None:
            return max(last - after, 0)
        replicas = sum(self.plan.ranks) // self.plan.layout.get("tp", 1)
        work = 0
        for through, rows in (*self._train.ramp, (last, self._train.batch)):
            steps = max(min(through, last) - after, 0)
            work += steps * max(rows // self._train.leaf_rows, replicas)
            after += steps
        return work

    def _on_whole(self, record: StepRecord, checks: Round | None) -> None:
        logged = self._logged.pop(record.step, None)
        if logged and (difference := redo_difference(record, logged)):
            self.difference, self.failure = difference, m.Failure(difference, Diverged.exit_code)
            self._drop_saves()
            return
        self.whole_step = record.step
        self.digests[record.step] = record.digest
        self.steps.append(replace(record, times=self._times_after(record)))
        if checks:
            # A fault may have begun within the step of a sweep's first check, just after the piece.
            cleared = checks.cleared - 1 if checks.cleared > self._cleared else self._passed.cleared
            moved = {k: steps for k, steps in checks.turns.items() if steps != self._turns.get(k)}
            turns, self._turns = self._passed.turns | moved, self._turns | moved
            self._passed = Passed(
                self._passed.pieces + checks.agreed, cleared, turns, checks.lapsed
            )
            self._cleared = checks.cleared
