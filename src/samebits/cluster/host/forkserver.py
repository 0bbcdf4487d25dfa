"""The process that forks a host's ranks, watches them, and merges their reports for the agent.

The agent can't do this itself: it has threads, and an S3 client that doesn't survive a fork.
"""

import gc
import signal
import socket
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from itertools import groupby

import msgspec
from msgspec import Struct

from samebits.cluster.host.activity import TICK, ActivityCounters
from samebits.cluster.host.fleet_processes import FleetContext, fork_fleet
from samebits.cluster.host.holding import Holding, new_slots
from samebits.cluster.host.rank import Rank, Stopping
from samebits.cluster.host.rank_context import RankContext
from samebits.cluster.host.shared_orders import SharedOrders
from samebits.cluster.protocol.actions import KillRanks, StartRanks
from samebits.cluster.protocol.messages import (
    Activity,
    Failure,
    Ready,
    Stacks,
    Stepped,
    Trouble,
    WeightsArrived,
    Written,
)
from samebits.cluster.protocol.plans import Orders
from samebits.config import Cluster
from samebits.errors import Unavailable
from samebits.fleet.messages import Differed, Table
from samebits.job import Job
from samebits.job.amended import Change
from samebits.job.feeding import with_fed_rows
from samebits.layout.layout import Layout
from samebits.planning.costs import checkpoint_part
from samebits.planning.segment_costs import node_flops
from samebits.results import digest
from samebits.store import Store
from samebits.store.checkpoints.snapshot import upload_slots
from samebits.store.fed_rows import LoggedRows
from samebits.store.log.loading import Loading, read_slots
from samebits.system import processes
from samebits.system.cpu_rotation import CpuRotation
from samebits.system.inherited import Inherited
from samebits.system.loop import Loop
from samebits.system.processes import Child, ChildMonitor
from samebits.system.stacks import SILENT
from samebits.training.host_memory import HostMemory
from samebits.training.kept_memory import KeptMemory
from samebits.training.spawn import Stack
from samebits.transport.key_pairs import KeyPair
from samebits.transport.pipes import Pipe
from samebits.zero.working_copy import WorkingCopy

Report = Ready | Stepped | Stopping | Written
POLL_SECONDS = 0.01


class Start(Struct, frozen=True):
    """The protocol's `action`, with what the ranks compute and the settings that they need."""

    action: StartRanks
    change: Change
    cluster: Cluster
    secret: bytes
    pair: KeyPair


class Wake(Struct, frozen=True):
    """Continue any rank that is stopped: the user wants the job to end."""


def serve(
    job: Job, store: Store, cluster: Cluster, listeners: Sequence[int], sock: socket.socket
) -> None:
    """`listeners` are descriptors, one for each rank, that outlast generations."""
    loop = Loop()
    server = ForkServer(loop, job, store, cluster, listeners, sock)
    with loop.signals({signal.SIGCHLD: server.check}):
        loop.run(lambda: server.closed)


def loss_of(generation: int, step: int, who: str, child: Child, how: str) -> Trouble:
    """The report for a process that died, or stayed stopped."""
    kind = "paused" if child.code is None else "crashed"
    if child.code in (-signal.SIGKILL, -signal.SIGTERM):
        kind = "killed"
    return Trouble(generation, kind, Failure.of(Unavailable(f"{who} {how}")), step)


class ForkServer:
    def __init__(
        self,
        loop: Loop,
        job: Job,
        store: Store,
        cluster: Cluster,
        listeners: Sequence[int],
        sock: socket.socket,
    ) -> None:
        self.closed = False
        self._inherited = Inherited()  # before the hosts' memory and held shards are opened
        self._loop, self._job, self._store, self._cluster = loop, job, store, cluster
        self._listeners = listeners
        self._agent = Pipe(loop, sock, self._obey, self._close)
        self._orders = SharedOrders()
        self._disk_wait = cluster.timeout / 3  # twice in a start, which peers give a time-out
        self._held = new_slots()
        self._children: list[Child] = []
        self._dying: list[Child] = []
        self._pipes: list[Pipe] = []
        self._child_monitors: list[ChildMonitor] = []
        self._reports: dict[tuple[type, int], dict[int, Report]] = defaultdict(dict)
        self._step = self._generation = self._stalls = 0
        self._stacks: dict[int, str] = {}
        self._kept = KeptMemory()
        self._copies: Sequence[WorkingCopy] = ()
        self._awaited: dict[WorkingCopy, int] = {}  # the all-gathers that the last step left open
        self._is_stopping = False
        self._host_process: Pipe | None = None
        self._rotation = CpuRotation(loop, [])
        self._leaf_flops = 1.0
        self._activity = ActivityCounters(0)
        self._report_activity(Activity())

    def check(self) -> None:
        for child_monitor in self._child_monitors:
            child_monitor.check()

    def _obey(self, message: Start | Orders | Table | KillRanks | Wake) -> None:
        match message:
            case Start():
                try:
                    self._start(message)
                except Exception as error:
                    failure = Failure.of(processes.portable(error, "The fork server"))
                    self._agent.send(Trouble(self._generation, "error", failure, self._step))
            case Orders():
                self._orders.post(message)
                if message.stalls > self._stalls:
                    self._ask_for_stacks(message.stalls)
                if message.stop and not self._is_stopping:
                    self._is_stopping = True
                    self._watch_weights()
            case Table() if self._host_process:
                self._step = message.commit.step if message.commit else self._step
                self._host_process.send(message)
            case KillRanks():
                self._kill()
            case Wake():
                for child in self._children:
                    child.signal(signal.SIGCONT)

    def _start(self, message: Start) -> None:
        start, loop, began = message.action, self._loop, time.perf_counter()
        plan, self._cluster = start.plan, message.cluster
        self._step, self._generation, self._stalls = plan.step, plan.generation, 0
        logged = partial(LoggedRows.for_generation, self._store, plan.generation, plan.step)
        job = with_fed_rows(message.change.applied(self._job), self._store, logged)
        if self._children:  # they would write into the next ranks' activations
            self._kill()
        self._orders = SharedOrders()
        self._orders.post(start.orders)
        if plan.fleet:
            self._start_fleet(message, job)
            return
        layout = msgspec.convert(plan.layout, Layout)
        self._kept.take_over_state(plan.step if plan.chain else 0)  # A recheck has no chain.
        memory = HostMemory(
            job.spec, layout, start.host, self._kept, keeps_state=True, saves_sums=plan.saves_sums
        )
        self._copies = memory.copies
        part_bytes = checkpoint_part(job.spec, layout, start.host)
        self._activity = ActivityCounters(plan.generation, max(part_bytes, 1))
        nodes = memory.stage.segment.nodes if layout.stages else ()
        self._leaf_flops = max(sum(node_flops(job.spec.graph, node) for node in nodes), 1.0)
        slots = self._held if all(slot.answers(self._disk_wait) for slot in self._held) else None
        is_useful = plan.saves_sums and len(plan.workers) > 1
        step_bytes = memory.matrices.nbytes if is_useful else 0
        self._kept.directions.begin(plan.generation, plan.chain, step_bytes, bool(slots))
        context = RankContext(
            job,
            self._store,
            self._cluster,
            message.secret,
            message.pair,
            plan,
            layout,
            start.host,
            memory,
            self._orders,
            Holding(slots, job.spec, plan, layout, start.host),
            began,
            upload_slots(len(plan.workers)),
            read_slots(len(plan.workers)),
            self._activity,
        )
        ranks = layout.ranks_on(start.host)
        self._stacks = dict.fromkeys(ranks, "")
        for rank, listener in zip(ranks, self._listeners, strict=False):
            child = Rank(context, rank, listener).fork(self._inherited)
            self._watch(f"rank {rank}", child, partial(self._collect, rank, len(ranks)))
        replicas = groupby(
            zip(ranks, self._children, strict=True), lambda pair: pair[0] // layout.tp
        )
        groups = [[child for _, child in replica] for _, replica in replicas]
        self._rotation = CpuRotation(loop, groups, layout.threads[start.host])

    def _start_fleet(self, message: Start, job: Job) -> None:
        """What lockstep's generations left is of no use to it, and it needs the memory and disk."""
        plan = message.action.plan
        for slot in self._held:
            if slot.nbytes and not slot.answers(self._disk_wait, empty=True):
                break
        self._kept = KeptMemory()
        gc.collect()
        self._activity = ActivityCounters(plan.generation)
        self._store.outages = self._orders.outages
        context = FleetContext(
            job,
            self._store,
            self._cluster,
            message.secret,
            message.pair,
            plan,
            plan.hosts[message.action.host],
            self._listeners[0],
            self._activity,
        )
        *ranks, host_process = fork_fleet(context, self._inherited)
        self._stacks = dict.fromkeys(range(len(ranks) + 1), "")
        for rank, child in enumerate(ranks):
            self._watch(f"rank {rank}", child, partial(self._relay, rank))
        self._watch("the host process", host_process, partial(self._relay, len(ranks)))
        self._host_process = self._pipes[-1]

    def _watch(self, who: str, child: Child, on_message: processes.Tell) -> None:
        lost = partial(self._lost, self._generation, who, child)
        self._children.append(child)
        self._pipes.append(Pipe(self._loop, child.sock, on_message))
        self._child_monitors.append(ChildMonitor(self._loop, child, self._cluster.timeout, lost))

    def _relay(self, rank: int, message: object) -> None:
        if isinstance(message, Stack):
            self._stacks[rank] = message.text
        elif not isinstance(message, Trouble):
            self._agent.send(message)
        elif message.kind == "damaged":
            self._report(message)
        else:
            self._report(msgspec.structs.replace(message, step=self._step))

    def _report_activity(self, last: Activity) -> None:
        activity = self._activity.sample() if self._children else Activity()
        if activity != last:
            self._agent.send(activity)
        self._loop.later(TICK, partial(self._report_activity, activity))

    def _ask_for_stacks(self, stalls: int) -> None:
        self._stalls, self._stacks = stalls, dict.fromkeys(self._stacks, SILENT)
        for pipe in self._pipes:
            pipe.send(None)
        report = Stacks(self._generation, self._stacks)  # The answers fill it in.
        self._loop.later(self._cluster.timeout / 15, partial(self._agent.send, report))

    def _watch_weights(self) -> None:
        """During a stop, the leader waits to hear that the last step's weights are here."""
        if not self._is_stopping:
            return
        if self._awaited and all(copy.has_all_of(rounds) for copy, rounds in self._awaited.items()):
            self._awaited = {}
            self._agent.send(WeightsArrived(self._generation))
        self._loop.later(POLL_SECONDS, self._watch_weights)

    def _kill(self) -> None:
        self._rotation.stop()
        self._is_stopping, self._host_process = False, None
        self._copies, self._awaited = (), {}
        for child in self._children:
            child.signal(signal.SIGKILL)
        # One that is writing to a stalled disk runs no more, but ends only once the disk answers.
        deadline = time.monotonic() + self._disk_wait
        earlier = [child for child in self._dying if not child.poll() or child.code is None]
        self._dying = earlier + [child for child in self._children if not child.ends_by(deadline)]
        for pipe in self._pipes:
            pipe.close()
        self._children, self._pipes, self._child_monitors = [], [], []
        self._reports.clear()
        gc.collect()  # the next generation needs the shared memory that this one's objects hold

    def _close(self) -> None:
        self._kill()
        self.closed = True

    def _lost(self, generation: int, who: str, child: Child, how: str) -> None:
        self._report(loss_of(generation, self._step, who, child, how))

    def _report(self, report: Report | Trouble) -> None:
        if isinstance(report, Stepped):
            self._awaited = {x: x.rounds for x in self._copies if not x.has_all_of(x.rounds)}
            report = msgspec.structs.replace(
                report, awaits_weights=bool(self._awaited), leaf_flops=self._leaf_flops
            )
        self._agent.send(report)
        if self._host_process:  # Other hosts then learn at once that this one is gone.
            self._kill()

    def _collect(self, rank: int, ranks: int, report: Report | Trouble | Stack | Differed) -> None:
        if isinstance(report, Stack):
            self._stacks[rank] = report.text
            return
        if isinstance(report, Differed):
            self._agent.send(report)
            return
        if isinstance(report, Trouble):
            self._report(report)
            return
        step = report.record.step if isinstance(report, Stepped) else getattr(report, "step", 0)
        reports = self._reports[type(report), step]
        reports[rank] = report
        if len(reports) == ranks:
            del self._reports[type(report), step]
            self._step = max(self._step, step)
            if isinstance(report, Ready):
                self._kept.left.unmap()
            self._report(merge([reports[rank] for rank in sorted(reports)]))
            if isinstance(report, Stepped):
                self._rotation.after_step(report.record.seconds)


def merge(reports: Sequence[Report]) -> Report:
    """One report for a host, from the same one of each of its ranks."""
    first = reports[0]
    if loadings := [one.loading for one in reports if isinstance(one, Ready) and one.loading]:
        return msgspec.structs.replace(first, loading=Loading.of_all(loadings))
    if isinstance(first, Stepped):
        steps = [one for one in reports if isinstance(one, Stepped)]
        return msgspec.structs.replace(
            first,
            partial_digest=digest.add_encoded(one.partial_digest for one in steps).tobytes(),
            save_wait=max(one.save_wait for one in steps),
            since_ready=min(one.since_ready for one in steps),
        )
    if isinstance(first, Written):
        writes = [one for one in reports if isinstance(one, Written)]
        return msgspec.structs.replace(
            first,
            shards=tuple(shard for one in writes for shard in one.shards),
            stall=max(one.stall for one in writes),
            seconds=max(one.seconds for one in writes),
        )
    return first
