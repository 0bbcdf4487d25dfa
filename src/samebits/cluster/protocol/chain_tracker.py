"""Follows a generation whose ranks save each step's sums, and says when a full save is due."""

from collections.abc import Sequence

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.commit_tracker import RUN_AHEAD, CommitTracker
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.tracker import History, SaveCost
from samebits.results.record import StepRecord
from samebits.results.spot_checks import Round
from samebits.store.checkpoints.chains import (
    LONG_CHAIN,
    MOST_STEPS_FOR_BYTES,
    STEPS_A_FULL_SAVE,
    WRITES_APART,
)
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint, Place


def is_affordable(chain: Sequence[Checkpoint], full_bytes: int) -> bool:
    """Whether the chain and another full save are within their steps' share of bytes."""
    steps = chain[-1].step - chain[0].step
    written = sum(part.size for part in chain) + full_bytes
    return written * STEPS_A_FULL_SAVE <= steps * full_bytes or steps >= MOST_STEPS_FOR_BYTES


def is_long(chain: Sequence[Checkpoint], seconds: float, costs: Sequence[SaveCost]) -> bool:
    """Whether a recovery should get a later base, so many `seconds` after the last full save."""
    write = min((write for write, _ in costs), default=0.0)
    return len(chain) > LONG_CHAIN and seconds >= WRITES_APART * write


def is_overlong(chain: Sequence[Checkpoint]) -> bool:
    """Whether stops have kept cutting its full saves short."""
    return len(chain) > 2 * LONG_CHAIN


class ChainTracker(CommitTracker):
    """`chain` is what the next increment will be built on. `saved` is the last full save's step.

    A full save has `full_bytes`.
    """

    def __init__(self, plan: GenerationPlan, history: History, now: float, full_bytes: int) -> None:
        super().__init__(plan, history, now)
        self.chain = plan.chain
        self._full_bytes, self._full_at = full_bytes, now
        self._summed: dict[int, dict[str, m.Written]] = {}
        self._asked_for_interim = self._is_amended = False
        self._is_broken = False  # if the store has lost a file of the chain
        self.broken_base: Place | None = None  # of that chain, until a full save has made up for it
        self._full_step = plan.step  # of the last full save that the ranks may have begun
        self.saves_overlap = False  # whether that one began before the last was committed
        self.increment_seconds = 0.0  # that the last one took to write
        self.last_due_step = plan.step  # of those that get a full save whatever the clock says
        self.is_hurried = False  # by a leaver, while other hosts are to go on
        self.to_check: Checkpoint | None = None  # an increment that a stop is about to rely on
        self._checked: Checkpoint | None = None

    @property
    def reached(self) -> int:
        return self.chain[-1].step if self.chain else self.plan.step

    @property
    def urgent(self) -> bool:
        return super().urgent or any(map(self._is_whole, self._summed.values()))

    @property
    def orders(self) -> Orders:
        """A stop takes back the order for a full save, since no host could train beside it.

        The next generation orders it again, and trains meanwhile.
        """
        orders = replace(super().orders, reached=self.reached, chain_is_broken=self._is_broken)
        if not self.stopping:
            return orders
        return replace(orders, save=self.committed + RUN_AHEAD if self.stops_in_full else 0)

    @property
    def stops_in_full(self) -> bool:
        """A stop needs no full save, unless stops have kept cutting those short."""
        if self._is_amended or self._is_broken:
            return True
        return is_overlong(self.chain) and not self.is_hurried

    @property
    def is_writing_in_full(self) -> bool:
        return self.saved < self._full_step

    def note_amendments(self, state: RunState) -> None:
        """The checkpoint at which one begins is kept for good, so it had better be a full one."""
        self._is_amended = state.is_amended_before(self.last_step)

    def begin_new_chain(self) -> None:
        """Holds all increments back for a full save, which even stopped ranks can make."""
        self._is_broken = True
        self.broken_base = self.chain[0].place

    def may_drop_the_step(self) -> bool:
        """No commit follows such a stop, so this asks for the chain's check, and waits for it."""
        if not super().may_drop_the_step():
            return False
        if self.saved < self.reached and self.chain[-1] != self._checked:
            self.to_check = self.chain[-1]
        return not self.to_check

    def on_checked(self, is_whole: bool) -> None:
        """If it is not, its step counts as unsaved again."""
        self._checked, self.to_check = self.to_check if is_whole else None, None
        if not is_whole:
            self.chain = self.chain[:-1]
            self.begin_new_chain()

    def rescue(self) -> bool:
        """No increment ends at that step, so none can be built on its save."""
        is_ordered = super().rescue()
        self._is_broken |= is_ordered
        return is_ordered

    def ask_for_save(self, now: float) -> bool:
        if self.saving_since or not self.ready or not self.chain:
            return False
        if self._is_broken:
            self._order_save(now)
            return True
        has_room = is_affordable(self.chain, self._full_bytes)
        if (has_room or self.plan.saving.seconds) and super().ask_for_save(now):
            return True
        if has_room and is_long(self.chain, now - self._full_at, self._costs):
            self._order_save(now)
            self._asked_for_interim = True
        return self._asked_for_interim

    def is_interim(self, parts: list[m.Written]) -> bool:
        step = parts[0].step
        is_due = step == self.plan.step or self.plan.saves_at(step) or self._is_amended
        return self._asked_for_interim and not is_due

    def whole_checkpoint(self) -> list[m.Written]:
        """An increment waits for its base, and goes before its twin.

        An earlier full save goes first, or a slow store would never be free for it.
        """
        step, full = min(self._summed, default=0), super().whole_checkpoint()
        if full and full[0].step < step:
            return full
        parts = self._summed.get(step, {})
        has_base = self.chain and not (self._is_broken or self._gave_up)
        if has_base and step <= self.committed and self._is_whole(parts):
            return [parts[name] for name in self.workers]
        return full

    def _oldest_save(self) -> dict[str, m.Written]:
        return self._summed[min(self._summed)] if self._summed else super()._oldest_save()

    def on_saved(self, parts: list[m.Written], now: float) -> None:
        self.to_check = None  # The chain changes.
        if isinstance(parts[0], m.Summed):
            self._summed.pop(parts[0].step, None)
            self.stopped, self.moved_at = parts[0].last, now
            self.increment_seconds = max(part.seconds for part in parts)
            return
        saved_at = self.saved_at if self.is_interim(parts) else now
        stopped = self.stopped  # The last increment may have overtaken this save.
        super().on_saved(parts, now)
        self.stopped |= stopped
        self.broken_base = None
        if self._is_broken:
            self._summed = {step: each for step, each in self._summed.items() if step > self.saved}
            self._is_broken = self.saved <= self.rescued
        self.saved_at, self._full_at, self._asked_for_interim = saved_at, now, False

    def _on_written(self, host: str, report: m.Written, now: float) -> None:
        if isinstance(report, m.Summed):
            self._summed.setdefault(report.step, {})[host] = report
        else:
            super()._on_written(host, report, now)

    def _on_whole(self, record: StepRecord, checks: Round | None) -> None:
        super()._on_whole(record, checks)
        is_ordered = self._save > self.saved and not self.is_writing_in_full
        if is_ordered or self.plan.saves_at(record.step):
            self.saves_overlap = self.is_writing_in_full
            self._full_step = record.step
        if self.plan.saves_at(record.step):
            self.last_due_step = record.step

    def _drop_saves(self) -> None:
        super()._drop_saves()
        self._summed = {}
