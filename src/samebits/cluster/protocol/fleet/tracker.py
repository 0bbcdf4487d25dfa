"""Takes a fleet's whole steps and saves from its table, and says when a full save is due."""

from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

from msgspec.structs import replace

from samebits.arithmetic.machine import ORACLE
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.chain_tracker import is_affordable, is_long
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.fleet.time_kept import FleetTimeKept
from samebits.cluster.protocol.placement import Fleet
from samebits.cluster.protocol.plans import GenerationPlan, Orders
from samebits.cluster.protocol.time_kept import RecentTimes
from samebits.cluster.protocol.tracker import History, Tracker
from samebits.errors import Damaged, SamebitsError
from samebits.fleet.messages import Report, Serial
from samebits.fleet.table.scores import Scoring
from samebits.fleet.table.steps import UnvouchedState
from samebits.fleet.table.table import FleetTable, WholeStep
from samebits.optim import matrices, newton_schulz, optimizer
from samebits.spec import Spec
from samebits.store.checkpoints.retention import save_due
from samebits.store.log.parts import Checkpoint, Place

MOST_SAVES = 2  # under way, beyond which a step that is due for another waits
IDLE_STEPS = 3  # and a watchdog, for which a host may be unable to finish a leaf
# For each value, that heirs would repeat to go forward. That takes some 25 times the CPU time of a
# full save, and only a lost host's part is needed. See journal/fleet-cpu.md.
DEAR_CHAIN_FLOPS = 100_000


class _Save(NamedTuple):
    """An `interim` one is only to be a base. A stop waits for one that `is_owed`."""

    began: float
    interim: bool = False
    is_owed: bool = False


class FleetTracker(Tracker):
    """`chain` is the committed step's. The step after it is `taken` until it is committed too.

    If the store has lost a file, the chain `is_broken`, and steps wait for a full save.
    """

    time_kept: FleetTimeKept

    def __init__(
        self,
        context: Context,
        plan: GenerationPlan,
        history: History,
        fleet: Fleet,
        is_broken: bool,
        part_by_part: bool,
    ) -> None:
        now, cluster = context.now, context.setup.settings.cluster
        super().__init__(plan, history, now)
        self._context = context
        self.time_kept = FleetTimeKept(history.times, history.recent_times or RecentTimes(), now)
        self.table = FleetTable(
            fleet.spec,
            context.name,
            plan.generation,
            plan.fleet,
            plan.chain,
            plan.until,
            context.timeout,
            cluster.watchdog,
            now,
            has_checks=bool(cluster.spot_checks) and plan.layout.get("isa") != ORACLE,
            part_by_part=part_by_part,
            scoring=Scoring(plan.evaluation, fleet.held_out_rows),
            digest_only=plan.digest_only,
        )
        self.chain = plan.chain
        self.taken: WholeStep | None = None
        self.is_broken = is_broken
        self.has_lost_a_file = is_broken  # since the last increment
        self.to_check: Checkpoint | None = None  # an increment that a stop is about to rely on
        self.computing: set[str] = set()  # the hosts that have had the weights of an open step
        self.strangers: set[str] = set()  # joiners on new machines, until their first report
        self.idle: set[str] = set()  # the hosts with no leaf in the last step that was taken
        self.seconds_given: dict[str, float] = {}  # of passes that counted, in each host's stay
        self._saves: dict[int, _Save] = {}
        self._full_at = now
        self._muon_flops = _muon_flops_a_value(fleet.spec)
        self._was_ready = False
        self._reports: dict[str, Report] = {}
        self._replicas: dict[str, int] = {}  # of the hosts that a record may name
        self._able_at: dict[str, float] = {}  # when each host last seemed able to compute a leaf
        self._unfinished: dict[str, set[int]] = {}  # the steps of its leaves since its last result

    @property
    def ready(self) -> bool:
        return self._was_ready

    @property
    def reached(self) -> int:
        """The step of the last committed checkpoint."""
        return self.table.step

    @property
    def orders(self) -> Orders:
        return Orders(0, stalls=self.stalls, fleet=self.plan.fleet)

    @property
    def plan_from_here(self) -> GenerationPlan:
        """As it would be for a generation that began now."""
        return replace(
            self.plan, checkpoint=self.chain[-1] if self.chain else None, chain=self.chain
        )

    @property
    def broken_base(self) -> Place | None:
        return self.chain[0].place if self.is_broken and self.chain else None

    @property
    def step_ends_at(self) -> float:
        """When the step under way should be whole, as far as earlier ones tell."""
        return self.stepped_at + median_low(self._step_seconds or [0.0])

    @property
    def stopped(self) -> bool:
        is_saving = any(save.is_owed for save in self._saves.values())
        return self.has_replayed or (self.stopping and not (self.to_check or is_saving))

    def in_touch(self, pong: m.Pong) -> bool:
        return pong.generation == self.plan.generation

    def has_failed_idle(self, pong: m.Pong) -> bool:
        """Whether it failed a self-test before its machine could get a leaf, a shard or a check."""
        return pong.host.name in self.strangers and bool(pong.trouble and pong.trouble.miscomputed)

    def forget(self, host: str) -> None:
        self.loaded.discard(host)
        self.computing.discard(host)
        self.seconds_given.pop(host, None)
        self._reports.pop(host, None)
        self._able_at.pop(host, None)
        self._unfinished.pop(host, None)
        self.activities.pop(host, None)

    def laggards(self) -> dict[str, str]:
        """The hosts to leave out, and why. Backups hide one whose ranks hang from the table.

        A host names its own hung pass after one watchdog. That says more, so it gets the time to.
        """
        now, watchdog = self._context.now, self._context.setup.settings.cluster.watchdog
        since = self.stepped_at - 2 * watchdog - IDLE_STEPS * self.longest_step
        idle = (name for name in self.workers if self._able_at.setdefault(name, now) < since)
        return dict.fromkeys(idle, "computed no leaf") | self.table.to_drop()

    def add(self, host: str, report: Report) -> None:
        now, last = self._context.now, self._reports.get(host, Report(0, Serial()))
        self.table.on_report(host, report, now)
        self._reports[host] = report
        self._replicas[host] = report.replicas
        self.loaded.add(host)
        self.strangers.discard(host)
        if report.ready:
            self.computing.add(host)
        unfinished = self._unfinished.setdefault(host, set())
        unfinished.update(leaf.id.step for leaf in report.leaves)
        if has_frames := any(leaf.result or leaf.made for leaf in report.leaves):
            unfinished.clear()
        if has_frames or (report.ready and report.room and len(unfinished) < IDLE_STEPS):
            self._able_at[host] = now
        if report.facts or (report.moves, report.leaves) != (last.moves, last.leaves):
            self.moved_at = now

    def advance(self) -> None:
        now = self._context.now
        self.table.may_commit = bool(self.taken) or not self._holds_steps_back()
        self.table.advance(now)
        if self.table.failure:
            self.trouble = self._trouble_for(self.table.failure)
        if self.table.is_ready and not self._was_ready:
            self._was_ready = True
            self.saved_at = self.stepped_at = now
            self._able_at.clear()  # No host could compute a leaf during the load.
            self.time_kept.on_ready(now)
            if not self.chain and self.table.is_saving:  # the initial state
                self._saves[0] = _Save(now, interim=True)
            elif self.plan.saves_at_once or self.is_broken:
                self._begin_save(is_owed=self.is_broken)

    def _holds_steps_back(self) -> bool:
        is_held = len(self._saves) >= MOST_SAVES and save_due(self.reached + 1, self.plan.saving)
        return bool(self.stopping or self.is_broken or self.trouble or is_held)

    def take_step(self, names: Sequence[str]) -> None:
        if self.taken or self._holds_steps_back():
            return
        if whole := self.table.take_whole_step(names, self._context.now):
            self._step_seconds.append(whole.record.seconds)
            self.stepped_at = self._context.now
            for name, seconds in zip(names, whole.record.compute, strict=False):
                if name in self.loaded:
                    self.seconds_given[name] = self.seconds_given.get(name, 0.0) + seconds
            self.idle = {x for x, rows in zip(names, whole.record.rows, strict=True) if not rows}
            self._replicas = {name: self._replicas.get(name, 1) for name in names}
            # A host's replicas computed their leaves side by side.
            pairs = zip(whole.record.compute, self._replicas.values(), strict=True)
            compute = tuple(round(seconds / replicas, 4) for seconds, replicas in pairs)
            whole = whole._replace(record=replace(whole.record, compute=compute))
            self._on_whole(whole.record, None)
            self.digests.clear()
            self.taken = None if self.difference else whole

    def on_increment(self, chain: tuple[Checkpoint, ...]) -> None:
        """The step that was taken is committed."""
        now, saving = self._context.now, self.plan.saving
        self.chain, self.taken, self.moved_at = chain, None, now
        self.has_lost_a_file = False
        self.table.on_committed(chain)
        has_room = is_affordable(chain, self._context.setup.full_bytes)
        is_dear = (self.reached - chain[0].step) * self._muon_flops >= DEAR_CHAIN_FLOPS
        if self.reached == self.plan.until or save_due(self.reached, saving):
            self._begin_save(is_owed=True)
        elif self._saves:
            return
        elif (has_room or saving.seconds) and self._is_time_to_save(now):
            self._begin_save()
        elif has_room and (is_dear or is_long(chain, now - self._full_at, self._costs)):
            self._begin_save(interim=True)

    def is_saving(self, step: int) -> bool:
        return step in self._saves

    def is_interim(self, step: int) -> bool:
        return self._saves[step].interim

    def on_full_save(self, step: int, chain: tuple[Checkpoint, ...]) -> None:
        now, save = self._context.now, self._saves.pop(step)
        self.chain, self.saved = chain, step
        self.table.on_saved(step, chain)
        self.is_broken &= step < self.reached
        self.moved_at = self._full_at = now
        if not save.interim:
            self.saved_at = now
        self._note_save(now - save.began, stall=0.0)

    def stop(self, in_full: bool) -> None:
        """Commits no more steps. No commit then checks the chain's files, so this asks for that."""
        self.stopping = True
        if not (self.chain and self.chain[-1].is_increment):
            return
        if in_full:
            self._begin_save(is_owed=True)
        else:
            self.to_check = self.chain[-1]

    def on_checked(self, is_whole: bool) -> None:
        self.to_check = None
        if not is_whole and self.chain[-1].is_increment:
            self.is_broken = True
            self._begin_save(is_owed=True)

    def _begin_save(self, interim: bool = False, is_owed: bool = False) -> None:
        """Of the committed step. One that is under way already only changes its kind."""
        earlier = self._saves.get(self.reached)
        if not earlier:
            self.table.begin_save()
        began = earlier.began if earlier else self._context.now
        self._saves[self.reached] = _Save(began, interim, is_owed)

    def _trouble_for(self, error: SamebitsError) -> m.Trouble:
        """Any host may be the cause, as when every rank has such an error."""
        generation = self.plan.generation
        if isinstance(error, UnvouchedState):
            failure = m.Failure(str(error), Damaged.exit_code)
            return m.Trouble(generation, "damaged", failure, error.step - 1, shared=True)
        return m.Trouble(generation, "error", m.Failure.of(error), self.reached, shared=True)


def _muon_flops_a_value(spec: Spec) -> float:
    graph = spec.graph
    hidden = (info for info in graph.parameters if optimizer.is_muon(spec, info))
    shapes = (matrix.shape for info in hidden for matrix in matrices.matrices_of(graph, info))
    values = sum(info.real_size for info in graph.parameters if info.trainable)
    return sum(map(newton_schulz.flops, shapes)) / values
