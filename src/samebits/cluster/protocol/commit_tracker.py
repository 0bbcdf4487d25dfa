"""Which of one generation's steps and checkpoints are whole, and so can be committed."""

from collections import Counter
from statistics import median_low

import numpy as np
from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.stragglers import NOISE, OUTLIER, Stragglers
from samebits.cluster.protocol.tracker import History, Tracker
from samebits.fleet.table.debts import IN_A_ROW
from samebits.results.digest import finish
from samebits.store.checkpoints.snapshot import SHARDS_A_JOB

RUN_AHEAD = 256  # steps that ranks may be ahead of the log


class CommitTracker(Tracker):
    """A step or a checkpoint is whole once every host with ranks has reported its part."""

    def __init__(self, plan: GenerationPlan, history: History, now: float) -> None:
        super().__init__(plan, history, now)
        self.last_step = plan.until
        self.stopped = False
        self.drops_steps = False  # since nobody will wait for them to be saved
        self.abandoning = False  # whether an amendment rules out the step after `whole_step`
        self.halting = False  # whether the stop is to come in mid-step
        self.rescued = 0  # the step that ranks were told to save while the next one hung
        self.awaiting_weights: set[str] = set()  # hosts
        self.saving_since: float | None = None
        self._save = 0
        self._gave_up = False
        self._is_timed = False  # whether the clock has asked for the save under way
        self._uploads = SHARDS_A_JOB  # Each host that has written lets the next one begin.
        self._reports: Counter[str] = Counter()
        self._stepped: dict[int, dict[str, m.Stepped]] = {}
        self._reported_at: dict[int, dict[str, float]] = {}  # when those parts came
        self.stragglers = Stragglers(plan)
        self._usual_part: m.Written | None = None  # of the oldest save: the median host's
        self._save_began = 0.0
        self._write_seconds: dict[str, list[float]] = {}  # of each host's last parts of saves
        self._written: dict[int, dict[str, m.Written]] = {}

    @property
    def ready(self) -> bool:
        return len(self.loaded) == len(self.workers)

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
                earlier = self._write_seconds.get(host, [0.0] * IN_A_ROW)
                self._write_seconds[host] = [*earlier[1:], report.seconds]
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

    def in_touch(self, pong: m.Pong) -> bool:
        """Whether a host is running this generation, and all that it has reported has arrived."""
        heard = self._reports[pong.host.name]
        return pong.generation == self.plan.generation and pong.reports <= heard

    def ask_for_save(self, now: float) -> bool:
        """Order a save if one is due by the clock and none is under way."""
        if self.saving_since or not (self.ready and self.is_saving and self._is_time_to_save(now)):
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

    def writes_slowly(self, host: str) -> bool:
        """Whether each of its last few parts of saves took far longer a byte than most."""
        if host not in self._write_seconds:
            return False
        usual = median_low(each[-1] for each in self._write_seconds.values())
        sizes = {name: self.activities.get(name, m.Activity()).part_bytes for name in self.workers}
        due = usual * max(sizes[host] / median_low(sizes.values()), 1.0)
        return min(self._write_seconds[host]) > OUTLIER * due + NOISE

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
        self._note_save(max(part.seconds for part in parts), max(part.stall for part in parts))

    def _order_save(self, now: float) -> None:
        self._save, self.saving_since = max(self.saved, self.rescued) + 1, now

    def _on_written(self, host: str, report: m.Written, now: float) -> None:
        self._written.setdefault(report.step, {})[host] = report
        self.saving_since = self.saving_since or now

    def _drop_saves(self) -> None:
        self._written, self.saving_since = {}, None

    def _is_whole(self, parts: dict[str, m.Written]) -> bool:
        return len(parts) == len(self.workers)

    def _complete(self, parts: dict[str, m.Stepped]) -> None:
        words = np.frombuffer(b"".join(part.partial_digest for part in parts.values()), np.uint16)
        digest = finish(words.reshape(len(parts), -1).sum(axis=0, dtype=np.uint16))
        record = replace(parts[self.workers[0]].record, digest=digest)
        self._step_seconds.append(record.seconds)
        self.stragglers.on_step(record, parts, self._reported_at.pop(record.step))
        self._on_whole(record, parts[self.workers[0]].spot_checks)
