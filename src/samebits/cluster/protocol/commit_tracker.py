"""Which of one generation's steps and checkpoints are whole, and so can be committed."""

from collections import Counter, deque
from statistics import median_low
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.stragglers import NOISE, OUTLIER, Stragglers
from samebits.cluster.protocol.time_kept import STEPS_TIMED, RecentTimes, TimeKept
from samebits.errors import Diverged
from samebits.results.digest import finish
from samebits.results.held_out import is_due
from samebits.results.record import StepRecord, redo_difference
from samebits.results.spot_checks import Round
from samebits.results.times import Times
from samebits.store.checkpoints.retention import SHORTEST_INTERVAL, save_interval
from samebits.store.checkpoints.snapshot import SHARDS_A_JOB
from samebits.store.log.entries import Steps
from samebits.store.log.loading import Loading
from samebits.trust.faults import Passed

RUN_AHEAD = 256  # steps that ranks may be ahead of the log
COSTS_KEPT = 3  # The cheapest recent save counts, since a pause makes any one look slow.
WRITES_ASSUMED = 500  # A young run is taken to have lasted this long: ten writes between saves.

SaveCost = tuple[float, float]  # seconds of writing, and of stalled training


class History(NamedTuple):
    """What a generation knows of the run before it.

    `logged` has the records of the committed steps that it computes again. `costs` has the last few
    saves', and outlasts the generation. `streaks` are its log entry's. `times` are the run's so
    far, and `steps` is the run's length.
    """

    logged: dict[int, StepRecord]
    costs: list[SaveCost]
    streaks: tuple[int, ...] = ()
    times: Times = Times()
    steps: int = 0
    has_held_out: bool = False
    recent_times: RecentTimes | None = None


class CommitTracker:
    """A step or a checkpoint is whole once every host with ranks has reported its part.

    A redone step that differs from the log ends the generation, and sets `difference`.
    """

    def __init__(self, plan: GenerationPlan, history: History, now: float) -> None:
        self.plan = plan
        self.workers = plan.workers
        self.last_step = plan.until
        self.whole_step = self.committed = self.saved = plan.step
        self.steps: list[StepRecord] = []  # whole, but not in the log yet
        self.digests = {plan.step: plan.checkpoint.digest} if plan.checkpoint else {}
        self.failure: m.Failure | None = None
        self.difference: str | None = None  # of the step after `whole_step`
        self.stopping = False
        self.stopped = False
        self.drops_steps = False  # since nobody will wait for them to be saved
        self.abandoning = False  # whether an amendment rules out the step after `whole_step`
        self.halting = False  # whether the stop is to come in mid-step
        self.rescued = 0  # the step that ranks were told to save while the next one hung
        self.awaiting_weights: set[str] = set()  # hosts
        self.stalls = self._stalls_timed = 0  # how often a step was overdue
        self.moved_at = self.saved_at = now
        self.stepped_at = now  # when the step under way began
        self.saving_since: float | None = None
        self.interval = plan.saving.seconds or SHORTEST_INTERVAL
        self._logged = history.logged
        self._has_held_out = history.has_held_out
        self._length, self._began = history.steps, now
        recent_times = history.recent_times or RecentTimes()
        self.time_kept = TimeKept(history.times, len(self.workers), recent_times, now)
        self._passed = Passed(0)  # with `steps`
        self._cleared, self._turns = 0, plan.turns
        self._costs = history.costs
        self._streaks = history.streaks or (0,)
        self._step_seconds: deque[float] = deque(maxlen=STEPS_TIMED)
        self._save = 0
        self._gave_up = False
        self._is_timed = False  # whether the clock has asked for the save under way
        self._uploads = SHARDS_A_JOB  # Each host that has written lets the next one begin.
        self._reports: Counter[str] = Counter()
        self.loaded: set[str] = set()
        self._loadings: list[Loading] = []
        self._stepped: dict[int, dict[str, m.Stepped]] = {}
        self._reported_at: dict[int, dict[str, float]] = {}  # when those parts came
        self.stragglers = Stragglers(plan)
        self._usual_part: m.Written | None = None  # of the oldest save: the median host's
        self._save_began = 0.0
        self._write_seconds: dict[str, float] = {}  # of each host's last part of a save
        self.activities: dict[str, m.Activity] = {}  # by host
        self._written: dict[int, dict[str, m.Written]] = {}

    @property
    def ready(self) -> bool:
        return len(self.loaded) == len(self.workers)

    @property
    def loading(self) -> Loading | None:
        """How several hosts got their checkpoint: once all have, until a log entry has said so."""
        whole = len(self._loadings) == len(self.workers) > 1
        return Loading.of_all(self._loadings) if whole else None

    @property
    def longest_step(self) -> float:
        return max(self._step_seconds, default=0.0)

    @property
    def unsaved_seconds(self) -> float:
        """About how long it would take to redo the steps that no checkpoint has."""
        return (self.whole_step - self.reached) * median_low(self._step_seconds or [0.0])

    @property
    def reached(self) -> int:
        """The step of the last committed checkpoint."""
        return self.saved

    @property
    def has_saved_every_step(self) -> bool:
        """Whether the ranks are known to have finished no step after the last checkpoint."""
        return self.ready and 0 < self.reached == self.whole_step and not self._stepped

    @property
    def usual_wait(self) -> float | None:
        """The longest recent step, unless the ranks are at something that may take longer."""
        plan = self.plan
        evaluating = is_due(plan.evaluation, self.whole_step + 1, self._length)
        if evaluating or self.stopping or self.whole_step == plan.until:
            return None
        return self.longest_step if self._step_seconds else None

    @property
    def urgent(self) -> bool:
        """Whether a checkpoint or the ranks would have to wait for the next batch of steps."""
        return len(self.steps) >= RUN_AHEAD // 2 or any(map(self._is_whole, self._written.values()))

    @property
    def is_saving(self) -> bool:
        """Whether the ranks' shards may still become a checkpoint."""
        return True

    @property
    def orders(self) -> Orders:
        limit = self.committed + (0 if self.halting or self.plan.only_hands_over else RUN_AHEAD)
        # At most two checkpoints of each period wait for their manifests.
        for every in filter(None, (self.plan.saving.every, self.plan.saving.keep_every)):
            limit = min(limit, (self.saved // every + 3) * every - 1)
        return Orders(
            limit,
            self._save,
            self.stopping,
            self.stalls,
            uploads=self._uploads,
            abandon=self.abandoning,
            rescue=self.rescued if self.reached < self.rescued else 0,
        )

    def add(self, host: str, report: m.Progress, now: float) -> None:
        if report.generation != self.plan.generation or self.failure:
            return
        self.moved_at = now
        self._reports[host] += 1
        self._uploads += type(report) is m.Written  # Increments take no turns.
        match report:
            case m.Ready():
                self.loaded.add(host)
                self._loadings += [report.loading] if report.loading else []
                self.saved_at = now
                if self.ready:
                    self.time_kept.on_ready(now)
            case m.Written() if self.is_saving:
                self._write_seconds[host] = report.seconds
                self._on_written(host, report, now)
            case m.WeightsArrived():
                self.awaiting_weights.discard(host)
            case m.Stepped() if self.drops_steps:
                self.awaiting_weights.discard(host)
            case m.Stepped():
                self.awaiting_weights.discard(host)
                if report.awaits_weights:
                    self.awaiting_weights.add(host)
                parts = self._stepped.setdefault(report.record.step, {})
                parts[host] = report
                self._reported_at.setdefault(report.record.step, {})[host] = now
                if len(parts) == len(self.workers) and report.record.step == self.whole_step + 1:
                    self.stepped_at = now
                    self._complete(self._stepped.pop(report.record.step))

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

    def in_touch(self, pong: m.Pong) -> bool:
        """Whether a host is running this generation, and all that it has reported has arrived."""
        heard = self._reports[pong.host.name]
        return pong.generation == self.plan.generation and pong.reports <= heard

    def ask_for_save(self, now: float) -> bool:
        """Order a save if one is due by the clock and none is under way."""
        policy = self.plan.saving
        by_time = policy.seconds is not None or policy.every is None
        if (
            not by_time
            or not self.ready
            or self.saving_since
            or not self.is_saving
            or now < self.saved_at + self.interval
        ):
            return False
        self._order_save(now)
        self._is_timed = True
        return True

    def is_interim(self, parts: list[m.Written]) -> bool:
        """Whether the job made this save for itself. It must not push out one that a user set."""
        return not (self._is_timed or parts[0].last or self.plan.saves_at(parts[0].step))

    def whole_checkpoint(self) -> list[m.Written]:
        """The parts of the first checkpoint that is whole and of a committed step, if any."""
        if self._gave_up:
            return []
        for step in sorted(self._written):
            if step <= self.committed and self._is_whole(self._written[step]):
                return [self._written[step][name] for name in self.workers]
        return []

    def late_writers(self, now: float) -> list[str]:
        """The few hosts whose part of the oldest save takes far longer a byte than the others'."""
        parts = self._oldest_save()
        if not len(self.workers) / 2 <= len(parts) < len(self.workers):
            return []
        host, usual = list(parts.items())[(len(self.workers) - 1) // 2]
        if usual is not self._usual_part:
            self._usual_part, self._save_began = usual, now - usual.seconds
        sizes = {name: self.activities.get(name, m.Activity()).part_bytes for name in self.workers}
        due = {name: usual.seconds * max(size / sizes[host], 1.0) for name, size in sizes.items()}
        waited = now - self._save_began
        return [name for name in self.workers if name not in parts and waited > OUTLIER * due[name]]

    def wrote_slowly(self, host: str) -> bool:
        """Whether its last part of a save took far longer a byte than most."""
        if host not in self._write_seconds:
            return False
        usual = median_low(self._write_seconds.values())
        sizes = {name: self.activities.get(name, m.Activity()).part_bytes for name in self.workers}
        due = usual * max(sizes[host] / median_low(sizes.values()), 1.0)
        return self._write_seconds[host] > OUTLIER * due + NOISE

    def _oldest_save(self) -> dict[str, m.Written]:
        """Its parts by host, in the order in which they came."""
        return self._written[min(self._written)] if self._written else {}

    def save_now(self, now: float) -> bool:
        """Order a save, unless one is under way."""
        if is_free := self.ready and self.is_saving and not self.saving_since:
            self._order_save(now)
        return is_free

    def may_drop_the_step(self) -> bool:
        """Whether ranks may end in mid-step with no further save."""
        return self.reached == self.whole_step

    def rescue(self) -> bool:
        """Orders a save of the last whole step, unless one may be on its way or isn't needed.

        Ranks that have just got on take no part in it, so the next step is to be saved too.
        """
        is_uploading = any(each.upload_wait for each in self.activities.values())
        if self.rescued or self.reached == self.whole_step or self._oldest_save() or is_uploading:
            return False
        self.rescued = self.whole_step
        self._save = self.rescued + 1
        return True

    def give_up_save(self, step: int) -> None:
        """Gives up this save and all later ones. The step may have to be kept, so it is redone."""
        self._written.pop(step, None)
        self._gave_up = True

    def on_saved(self, parts: list[m.Written], now: float) -> None:
        self.saved, self.stopped = parts[0].step, parts[0].last
        if not self.is_interim(parts):
            self.saved_at = now
        self.moved_at, self._is_timed = now, False
        self._written = {s: written for s, written in self._written.items() if s > self.saved}
        self.saving_since = now if self._written else None
        self.digests = {s: digest for s, digest in self.digests.items() if s > self.saved}
        write, stall = max(part.seconds for part in parts), max(part.stall for part in parts)
        self.time_kept.on_save(stall)
        self._costs.append((write, stall))
        del self._costs[:-COSTS_KEPT]
        if len(self._costs) > 1:  # One alone may have been paused, so the second follows at once.
            intervals = (save_interval(*cost, self._uptime(write=cost[0])) for cost in self._costs)
            self.interval = self.plan.saving.seconds or min(intervals)

    def _order_save(self, now: float) -> None:
        self._save, self.saving_since = max(self.saved, self.rescued) + 1, now

    def _on_written(self, host: str, report: m.Written, now: float) -> None:
        self._written.setdefault(report.step, {})[host] = report
        self.saving_since = self.saving_since or now

    def _drop_saves(self) -> None:
        self._written, self.saving_since = {}, None

    def _is_whole(self, parts: dict[str, m.Written]) -> bool:
        return len(parts) == len(self.workers)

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
        left = max(self._length - record.step, 0) * usual
        return replace(times, left=round(left / (times.shares().get("kept") or 1), 3))

    def _complete(self, parts: dict[str, m.Stepped]) -> None:
        words = np.frombuffer(b"".join(part.partial_digest for part in parts.values()), np.uint16)
        digest = finish(words.reshape(len(parts), -1).sum(axis=0, dtype=np.uint16))
        record = replace(parts[self.workers[0]].record, digest=digest)
        self._step_seconds.append(record.seconds)
        self.stragglers.on_step(record, parts, self._reported_at.pop(record.step))
        self._on_whole(record, parts[self.workers[0]].spot_checks)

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
