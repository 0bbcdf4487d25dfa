"""A rank's life: load, take steps, save in the background, and report to the fork server."""

import math
import os
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from statistics import median_low

import msgspec

from samebits.arithmetic.selftest import WrongAnswer
from samebits.arithmetic.tree import Span
from samebits.cluster.host.activity import FULL_SAVE, CountedSlots
from samebits.cluster.host.increments import IncrementWriter
from samebits.cluster.host.pass_timer import PassTimer
from samebits.cluster.host.rank_context import RankContext
from samebits.cluster.host.rank_load import load_state
from samebits.cluster.host.rescue import Rescue
from samebits.cluster.host.tracing import Tracer
from samebits.cluster.protocol.colocation import machines_of, ranks_beside
from samebits.cluster.protocol.messages import Failure, Ready, Stepped, Trouble, Written
from samebits.data import Dataset
from samebits.errors import Damaged, Unavailable
from samebits.fleet.messages import Differed, Member
from samebits.results import held_out
from samebits.results.spot_checks import Difference
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.checkpoints.snapshot import Snapshot, upload_ticket
from samebits.store.checkpoints.sums import SumsRecorder
from samebits.system import machine, pages, processes, shared
from samebits.system.inherited import Inherited
from samebits.system.loop import Loop
from samebits.system.processes import Child
from samebits.training.feeders import FeedClient
from samebits.training.loop import StepPart, is_scored, take_steps
from samebits.training.spawn import RankProcess, fork_rank
from samebits.training.state_loader import WrongDigest
from samebits.training.totals import SAVE, STOP, TRIAL
from samebits.training.worker import StepAbandoned, Worker
from samebits.transport.addresses import Address
from samebits.transport.mesh import Mesh, PeerLost, RankKeys

CROWDED = 4  # threads for each core, past which ranks make way for the agents' heartbeats
SENDERS_NAMED = 3  # in a step's report
NICE_STEP = 1.25  # what each step of niceness divides a thread's share of a core by


class Stopping(msgspec.Struct, frozen=True):
    """The rank has taken its last step, and only its checkpoint is left to write."""


class Rank:
    """`fork` is for the fork server, and the rest runs in the new process."""

    def __init__(self, context: RankContext, rank: int, listener: int) -> None:
        self._context, self._rank, self._listener = context, rank, listener
        self._step = self._last_saved = context.plan.step
        self._writer: threading.Thread | None = None
        self._increments: IncrementWriter | None = None
        self._saves = 0
        self._make_rows = None
        is_caller = context.plan.hosts[context.host].name == context.plan.caller
        if is_caller and rank == context.layout.ranks_on(context.host).start:
            self._make_rows = FeedClient(context.job, context.memory, context.activity.note_move)
        self._ready_at = 0.0  # for the last step's totals
        self._stepped_at = 0.0  # before any held-out pass

    def fork(self, inherited: Inherited) -> Child:
        return fork_rank(
            self._rank, self._before_threads, self._connect, self._train, self._trouble, inherited
        )

    def _before_threads(self) -> float:
        pages.release_freed_buffers()
        return self._take_cores()

    def _connect(self, loop: Loop, on_failure: Callable[[BaseException], None]) -> Mesh:
        context, plan = self._context, self._context.plan
        self._fail = on_failure
        loop.soon(partial(context.activity.watch_traffic, loop, context.cluster.watchdog))
        ranks = [
            (peer, port)
            for peer, used in zip(plan.hosts, plan.ranks, strict=True)
            for port in peer.ports[:used]
        ]
        addresses = [Address(Address.parse(peer.address).ip, port) for peer, port in ranks]
        return Mesh(
            loop,
            self._rank,
            socket.socket(fileno=self._listener),
            addresses,
            context.secret,
            keys=RankKeys(context.pair, [peer.key for peer, _ in ranks]),
            generation=plan.generation,
            timeout=context.cluster.timeout + 1,
            loopback=len({address.ip for address in addresses}) == 1,
            on_failure=on_failure,
        )

    def _take_cores(self) -> float:
        """Returns how many threads there are for each core."""
        context = self._context
        threads = ranks_beside(context.plan.hosts, context.layout, context.host)
        wanted, cores = sum(threads.values()), context.plan.hosts[context.host].cores
        machine.pin(list(threads.values()), list(threads).index(self._rank))
        if wanted > CROWDED * cores:
            # Together they then weigh as much as one process a core.
            os.nice(round(math.log(wanted / cores, NICE_STEP)))
        return wanted / cores

    def _train(self, process: RankProcess) -> None:
        context, plan = self._context, self._context.plan
        self._report, timeline = process.tell, process.mesh.timeline
        self._span = span = timeline.span
        context.store.outages = context.orders.outages
        context.store.read_slots = CountedSlots(context.read_slots, context.activity)
        timeline.note_move = context.activity.note_move
        process.mesh.note_resends = context.activity.note_resends
        tracer = Tracer(timeline, context.store, plan, context.host, self._rank, self._fail)
        timeline.since("fork", context.began)
        with span("set up"):
            share = context.cluster.spot_checks if plan.spot_checks else 0.0
            checks = share, plan.turns, machines_of(plan.hosts)
            worker = Worker(
                context.job, context.layout, context.memory, process, *checks, self._make_rows
            )
            worker.tell_of_differences(self._on_difference)
            worker.state.held_up = context.activity.held_up
            owned = (block for block, _ in worker.optimizer.blocks())
            self._frozen = FrozenWeights(context.store, worker.job.spec, worker.job.weights, owned)
        loading, computing = None, self._begin_early(worker)
        state = context.memory.state
        if state and not state.is_tight:
            shared.will_use(state.spaces[self._rank])
        if plan.checkpoint:
            try:
                loading = load_state(
                    context, worker, self._frozen, *(plan.chain or [plan.checkpoint])
                )
                loading = msgspec.structs.replace(loading, computing=computing)
            except Damaged as error:
                self._step = worker.state.loader.loaded
                self._report(self._trouble(error, "damaged"))
                return
        else:
            worker.state.initialize()
        self._report(Ready(plan.generation, loading))
        tracer.after(plan.step)
        if plan.saves_at_once:
            self._save(worker, plan.step, last=False)
        self._rescue = Rescue(lambda: self._save(worker, self._step, last=False))
        ordered = context.orders.wait_for_a_rescue
        processes.in_background(partial(self._rescue.run, ordered), self._fail)
        try:
            self._take_steps(worker, tracer, computing)
        except StepAbandoned:
            self._rescue.forbid()
            worker.compute.halt()
            self._report(Stopping())
            tracer.finish()
            if self._last_saved < self._step:
                self._save(worker, self._step, last=True)
            elif self._make_rows:
                self._end_unless_ordered_to_stop()

    def _end_unless_ordered_to_stop(self) -> None:
        """A signal to only the rank that asks for a feed's rows is news to the leader."""
        context = self._context
        if self._writer:
            self._writer.join()
        time.sleep(context.cluster.timeout)
        if not context.orders.flags(self._last_saved) & STOP:
            failure = Failure.of(Unavailable(f"rank {self._rank} got a stop signal"))
            self._report(Trouble(context.plan.generation, "killed", failure, self._step))

    def _take_steps(self, worker: Worker, tracer: Tracer, computing: float) -> None:
        """`computing` is zero unless the first step's passes ran during the load."""
        context, plan, span = self._context, self._context.plan, self._span
        if plan.saves_sums:
            self._increments = self._record_sums(worker)

        passes = PassTimer(self._held_out_batches())

        def flags_now(step: int, began: float) -> int:
            seconds = time.perf_counter() - began
            context.orders.wait_for(step)  # or a halt that is coming would tear the update
            flags = 0
            if self._increments:
                wait = partial(context.orders.wait_until_saved, self._last_saved)
                with span("save wait"):
                    self._increments.wait_for_saves(step, wait)
                context.orders.wait_for(step)
                flags = self._increments.flags(step, context.orders.reached())
            flags |= context.orders.flags(self._last_saved)
            is_at_risk = is_scored(context.job, plan.evaluation, step + 1) and not self._increments
            if is_at_risk and passes.is_long(seconds) and not flags & TRIAL:
                flags |= SAVE
            self._ready_at = time.perf_counter()
            return flags

        def take_step(step: int) -> StepPart:
            if self._last_saved < self._step:
                self._rescue.allow(self._step)
                if is_scored(context.job, plan.evaluation, step):
                    # If their mount hangs, it had better do so while the state can be saved.
                    for dataset in self._held_out_sets():
                        held_out.whole_leaves(dataset, Span(0, 1), 1)
            with span("step", step=step):
                context.orders.wait_for(step)
                scored = self._works_no_further(step)
                norms = plan.evaluation.has_norms(step)
                flags = partial(flags_now, step, time.perf_counter())
                part = worker.step(step, flags, norms, scored, partial(self._before_update, step))
            passes.on_step(part.record.seconds)
            self._stepped_at = time.perf_counter()
            return part

        steps = range(plan.step + 1, plan.until + 1)
        for part in take_steps(context.job, steps, take_step, worker.evaluate, plan.evaluation):
            self._step = step = part.record.step
            record = part.record
            if computing and step in steps[: 1 + context.job.spec.train.delay]:
                # Its passes ran during the load.
                record = msgspec.structs.replace(
                    record, seconds=max(record.seconds, *record.compute)
                )
            stepped = Stepped(plan.generation, record, part.partial_digest, part.spot_checks)
            self._report(self._with_waits(stepped, worker.mesh))
            flags = part.flags
            if is_scored(context.job, plan.evaluation, step):
                passes.on_pass(time.perf_counter() - self._stepped_at)
                flags |= worker.all_flags(context.orders.flags(self._last_saved))
            last = step == plan.until or bool(flags & STOP)
            tracer.after(step)
            if last:
                worker.compute.halt()
                self._report(Stopping())
                tracer.finish()
            due = plan.saves_at(step) and not flags & TRIAL
            in_full = due or bool(flags & SAVE) or (last and not self._increments)
            if self._increments:
                with span("save wait"):
                    self._increments.after_step(step, flags, in_full, last)
            if in_full and step != plan.digest_only:
                self._save(worker, step, last)
            if last:
                break
        worker.close()
        # If the chain turns out to have lost a file, only the ranks have the state.
        is_an_increment = self._increments and self._last_saved < self._step
        if is_an_increment and not context.orders.is_saved_without_more(
            self._step, self._last_saved
        ):
            self._save(worker, self._step, last=True)

    def _with_waits(self, stepped: Stepped, mesh: Mesh) -> Stepped:
        """Adds what tells the leader which host the step waited for."""
        layout, by_host = self._context.layout, defaultdict[int, float](float)
        for peer, seconds in mesh.take_transfer_times():
            host = layout.host_of(peer)
            by_host[host] = max(by_host[host], seconds)
        activity = self._context.activity
        save_wait, activity.held_up_seconds = activity.held_up_seconds, 0.0
        slowest = sorted(by_host, key=by_host.__getitem__)[-SENDERS_NAMED:]
        return msgspec.structs.replace(
            stepped,
            since_ready=time.perf_counter() - self._ready_at,
            save_wait=save_wait,
            usual_transfer=median_low(by_host.values() or [0.0]),
            slowest_senders={host: by_host[host] for host in slowest},
        )

    def _held_out_sets(self) -> list[Dataset]:
        job = self._context.job
        return [each for each in (job.held_out, *job.held_out_sets.values()) if each is not None]

    def _held_out_batches(self) -> float:
        graph, most = self._context.job.spec.graph, self._context.plan.evaluation.batches
        sets = self._held_out_sets()
        return sum(held_out.rows_used(graph, each, most) for each in sets) / graph.batch

    def _works_no_further(self, step: int) -> bool:
        """Whether no later step's passes may run during this one."""
        context, plan = self._context, self._context.plan
        ends = step == plan.until and bool(context.layout.stages or context.job.spec.fed)
        is_lone = step == plan.lone_step and bool(context.layout.stages)
        return ends or is_lone or is_scored(context.job, plan.evaluation, step)

    def _begin_early(self, worker: Worker) -> float:
        """Begin the first step, if hosts have kept its weights. Returns by when, or else zero."""
        plan = self._context.plan
        may_begin = plan.begins_early and plan.step < plan.until
        if not (plan.chain and worker.use_kept_weights(plan.step, may_begin)):
            return 0.0
        worker.begin_early(self._works_no_further(plan.step + 1))
        return time.perf_counter() - self._context.began

    def _record_sums(self, worker: Worker) -> IncrementWriter:
        context, rank = self._context, self._rank
        recorder = worker.optimizer.recorder = SumsRecorder(context.job.spec, describes=rank == 0)
        where = context.store, context.plan, rank, context.sums_slots
        owned = (piece for piece, _ in worker.optimizer.pieces.values() if piece.info.trainable)
        ours = sum((x.rows.stop - x.rows.start) * math.prod(x.info.shape[1:]) for x in owned)
        trained = (info for info in context.job.spec.graph.parameters if info.trainable)
        share = ours / max(1, sum(math.prod(info.shape) for info in trained))
        return IncrementWriter(
            recorder, *where, self._report, self._fail, context.began, share, context.activity
        )

    def _before_update(self, step: int, flags: int) -> None:
        """Starts saving the sums during the update, so that the commit can follow it at once."""
        self._rescue.forbid()
        if self._increments:
            with self._span("save wait"):
                self._increments.cut_if_due(step, flags, must=bool(flags & (SAVE | STOP)))

    def _save(self, worker: Worker, step: int, last: bool) -> None:
        """Starts a full save, after the last one has ended. Slow saves thus never pile up."""
        if self._writer:
            with self._span("save wait"), self._context.activity.held_up():
                self._writer.join()
        self._last_saved = step
        twin = self._increments.thread if self._increments else None
        write = partial(self._write, worker.state.snapshot(self._frozen), step, last, twin)
        self._writer = processes.in_background(write, self._fail)

    def _write(
        self, snapshot: Snapshot, step: int, last: bool, twin: threading.Thread | None
    ) -> None:
        """Writes a snapshot, and reports it to the leader.

        The leader must hear first of the step's increment, which the `twin` thread writes.
        """
        generation, began = self._context.plan.generation, time.perf_counter()
        store = self._context.holding.for_next_save(self._context.store)
        with self._span("save", step=step):
            self._wait_for_the_store()
            activity = self._context.activity
            with activity.uploading(FULL_SAVE):
                on_shard = partial(activity.note_shard, FULL_SAVE)
                shards = snapshot.write(store, step, generation, on_shard)
        seconds = time.perf_counter() - began
        if twin:
            twin.join()
        self._report(Written(generation, step, shards, last, snapshot.stall, seconds))

    def _wait_for_the_store(self) -> None:
        """In a large job, hosts take turns to upload."""
        context = self._context
        workers = context.plan.workers
        place = workers.index(context.plan.hosts[context.host].name)
        context.orders.wait_to_upload(upload_ticket(place, len(workers), self._saves))
        self._saves += 1

    def _on_difference(self, difference: Difference, unsettled: bool) -> None:
        plan = self._context.plan
        hosts = tuple(Member(host.name, "", b"", host.hostname) for host in plan.hosts)
        self._report(Differed(plan.generation, hosts, difference, unsettled))

    def _trouble(self, error: BaseException, kind: str = "error") -> Trouble:
        failure = Failure.of(processes.portable(error, f"Rank {self._rank}"))
        kind, peer = ("link", error.rank) if isinstance(error, PeerLost) else (kind, -1)
        shared = isinstance(error, WrongDigest)
        miscomputed = isinstance(error, WrongAnswer)
        generation = self._context.plan.generation
        return Trouble(generation, kind, failure, self._step, peer, shared, miscomputed)
