"""An agent's process: it feeds events to the protocol's state machine and does what that says.

Nothing here blocks. Store calls run on threads and the ranks are the fork server's, so a slow
disk or a busy machine never holds up a heartbeat.
"""

import signal
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from samebits.arithmetic.machine import ORACLE, instruction_sets
from samebits.cluster.host import forkserver, writers
from samebits.cluster.host.agent_setup import Launch, peer_of, setup_of
from samebits.cluster.host.control_channel import ControlChannel
from samebits.cluster.host.gate import Gate
from samebits.cluster.host.notices import POLL_SECONDS, Preemption
from samebits.cluster.host.planner import Planner
from samebits.cluster.host.progress import MOVE_DELAY, Progress
from samebits.cluster.host.rank import Stopping
from samebits.cluster.host.secret import agree_on_secret
from samebits.cluster.host.store_client import StoreClient
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.actions import (
    Exit,
    KillRanks,
    MoreMemory,
    Send,
    Show,
    StartRanks,
    Terminate,
)
from samebits.cluster.protocol.agent import Agent
from samebits.cluster.protocol.context import STORE_PATIENCE
from samebits.cluster.protocol.plans import GenerationPlan, Orders, Peer
from samebits.config import Settings
from samebits.errors import Damaged, Refused, SamebitsError, Unavailable
from samebits.fleet.messages import Table
from samebits.graph.blocks import blocks_of
from samebits.job.amended import Change, held_out_record, needs_change
from samebits.store import Store, probe
from samebits.store.evidence.findings import FindingFile
from samebits.store.log.entries import Amended, RunState
from samebits.store.log.run_log import RunLog
from samebits.system import machine, pages, processes
from samebits.system.loop import Loop
from samebits.system.processes import Child, ChildMonitor
from samebits.training.feeders import BEAT_SECONDS, Served
from samebits.transport.addresses import Address, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.pipes import Pipe

STORE_CLIENT_PATIENCE = 2.0  # the protocol does its own retrying
FAREWELL_SECONDS = 1.0
LAST_SECONDS = 3.0  # before a cloud's deadline, when a host goes whatever it is doing
MEMORY_SECONDS = 2.0  # between looks at the free memory
MORE_MEMORY = 1.02  # times what a host has offered, from which it offers anew


class Broken(msgspec.Struct, frozen=True):
    """To the launcher: this agent failed in a way that the other agents won't hear of."""

    failure: m.Failure


def run_agent(launch: Launch, index: int, sock: socket.socket) -> None:
    """Tell the launcher the news, and at last an `Outcome`, a `Failure` or `Broken`."""
    loop = Loop()
    launcher = Pipe(loop, sock)
    try:
        result: object = Host(loop, launch, index, launcher.send).run()
    except Exception as error:
        result = Broken(m.Failure.of(processes.portable(error, "An agent")))
    launcher.send(result)
    launcher.flush()


class Host:
    def __init__(self, loop: Loop, launch: Launch, index: int, tell: processes.Tell) -> None:
        self._loop, self._launch, self._index, self._tell = loop, launch, index, tell
        self._timeout = launch.settings.cluster.timeout
        self._events: list[Any] = []
        self._agent: Agent | None = None
        self._finding_file = FindingFile(launch.store.url, launch.job.spec.hash)
        self._result: m.Outcome | m.Failure | None = None
        self._plan: GenerationPlan | None = None
        self._planner = Planner(launch.job, launch.store, self._settings, self._amendments)
        self._progress = Progress()
        self._starting: StartRanks | None = None  # while the amended job is being opened

        ip, first = launch.address
        slots = range(1, launch.ranks_per_host[index] + 1)
        self._ports = [listen(Address(ip, first and first + slot)) for slot in slots]
        fds = [port.fileno() for port in self._ports]
        # The whole job waits while a rank retries, so it gets no longer than a silent host.
        store = launch.store.known_to_work(min(launch.store.patience, self._timeout))
        serve = partial(forkserver.serve, launch.job, store, launch.settings.cluster, fds)
        self._respawn = partial(processes.spawn, "sb-forks", serve, fds)
        self._adopt(processes.fork("sb-forks", serve))
        # After the fork, so that this port is refused from the moment that the agent dies.
        self._listener = listen(launch.address)
        # A leader reads its chain's shards on many threads, and each would keep its buffers.
        pages.release_freed_buffers(128 << 10)

    def run(self) -> m.Outcome | m.Failure:
        handlers = {
            signal.SIGTERM: self._terminate,
            signal.SIGINT: self._interrupt,
            signal.SIGCHLD: lambda: self._child_monitor.check(),
        }
        with self._loop.signals(handlers):
            try:
                self._watch_for_notices(partial(self._in_background, self._open_store, self._begin))
                while self._result is None:
                    self._loop.run(lambda: self._result or (self._events and self._agent))
                    self._handle()
                self._say_farewell()
            finally:
                self._end_server()
        return self._result

    def _watch_for_notices(self, if_none: Callable[[], None] = lambda: None) -> None:
        """A cloud's notice is SIGTERM with a deadline. A host that has one doesn't join."""
        if not (notices := self._launch.notices):
            if_none()
            return

        def warn(text: str) -> None:
            self._loop.soon(partial(self._tell, m.Notice(text)))

        def take(notice: Preemption | None) -> None:
            if notice:
                self._tell(m.Notice(f"{notice.text}, so this host leaves."))
                self._terminate(deadline=notice.deadline)
                # The others then hear at once that it is gone. One that is overdue may yet save.
                if (seconds := notice.deadline - time.monotonic() - LAST_SECONDS) > 0:
                    self._loop.later(seconds, self._give_up)
            else:
                if_none()
                self._loop.later(POLL_SECONDS, self._watch_for_notices)

        self._in_background(partial(notices.look, warn), take)

    def _open_store(self) -> tuple[bytes, KeyPair]:
        """The probe's requests take long, so a live run's joiner enrols meanwhile."""
        store, is_first = self._launch.store, self._index == 0  # No generation starts without it.
        with ThreadPoolExecutor(1) as pool:
            probed = pool.submit(lambda: probe(store) if is_first else None)
            try:
                if state := self._live_state():
                    self._require_amended_data(state)
                else:
                    probed.result()
                secret = agree_on_secret(store, self._launch.secret)
                self._foreign_keys = writers.drop_foreign_keys(store)
                return secret, writers.enrol(store)
            finally:
                probed.result()

    def _live_state(self) -> RunState | None:
        with suppress(Damaged, Unavailable):  # The protocol meets those too, and knows what to do.
            if self._launch.joining:
                state = RunLog(self._launch.store.with_patience(0)).state
                return state if state.live else None
        return None

    def _require_amended_data(self, state: RunState) -> None:
        """A host that lacks it is refused now, before a running job has stopped for it."""
        with suppress(Damaged, Unavailable):
            if amendments := state.amendments_through(state.saved):
                change = self._planner.open_amended(amendments)
                if isinstance(change, m.Failure):
                    raise change.error()

    def _begin(self, proofs: tuple[bytes, KeyPair]) -> None:
        launch, job = self._launch, self._launch.job
        self._secret, self._pair = proofs
        me = peer_of(launch, self._index, self._listener, self._ports, self._pair)
        setup = setup_of(launch, me, self._planner)
        blocks = sum(map(len, blocks_of(job.spec.graph).values()))
        store = launch.store.with_patience(STORE_CLIENT_PATIENCE)
        self._store_client = StoreClient(
            store, setup.spec, job.sources, blocks, held_out_record(job)
        )
        self._open_channel(me, store)
        self._agent = Agent(setup)
        self._tick()
        self._watch_memory(launch.memory)
        self._watch_script()
        self._loop.later(writers.SWEEP_SECONDS, self._keep_sweeping_keys)

    def _watch_script(self) -> None:
        if isinstance(served := self._launch.job.feeder, Served):
            self._events.append(served.script())
            self._loop.later(BEAT_SECONDS, self._watch_script)

    def _watch_memory(self, offered: int) -> None:
        """Something else may have held the machine's memory when this host started."""
        if (free := machine.available_memory()) > MORE_MEMORY * offered:
            offered = free
            self._events.append(MoreMemory(free))
        self._loop.later(MEMORY_SECONDS, partial(self._watch_memory, offered))

    def _open_channel(self, me: Peer, store: Store) -> None:
        def look_up(keys: Sequence[bytes], then: Callable[[dict[bytes, bool]], None]) -> None:
            self._in_background(partial(writers.look_up, store, me.key, keys), then)

        self._withdraw = partial(writers.withdraw, store.with_patience(0), me.key)
        self._lost_keys = writers.LostKeys(store.with_patience(0))
        self._gate = Gate(me, store.url, self._timeout, look_up, self._events.append)
        self._gate.foreign = self._foreign_keys
        self._channel = ControlChannel(
            self._loop,
            self._listener,
            self._secret,
            self._pair,
            self._gate,
            2 * self._timeout,
            self._events.append,
            self._tell,
        )

    def _settings(self) -> Settings:
        return (self._agent or self._launch).settings

    def _amendments(self) -> tuple[Amended, ...]:
        return self._agent.amendments if self._agent else ()

    def _tick(self) -> None:
        if self._agent:
            self._handle()
            self._loop.later(self._agent.tick, self._tick)

    def _handle(self) -> None:
        if self._agent and self._result is None:
            events = self._events.copy()
            self._events.clear()
            for action in self._agent.handle(time.monotonic(), events):
                self._act(action)
            self._finding_file.update(self._agent.unlogged_finding)

    def _act(self, action: Any) -> None:
        match action:
            case Send():
                self._channel.send(action.address, action.envelope)
            case StartRanks():
                self._plan = action.plan
                self._progress.begin(action.plan)
                self._starting = action
                self._planner.starts.append(time.monotonic())
                self._leave_if_denied()
                if needs_change(self._launch.job, action.plan.amendments):
                    opening = partial(self._planner.open_amended, action.plan.amendments)
                    self._in_background(opening, partial(self._start_ranks, action.plan))
                else:
                    self._start_ranks(action.plan, Change(self._launch.job.spec))
            case KillRanks():
                self._progress.is_stepping, self._starting = False, None
                self._pipe.send(action)
            case Orders() if self._starting:
                self._starting = msgspec.structs.replace(self._starting, orders=action)
            case Orders():
                self._progress.on_orders(action)
                self._pipe.send(action)
            case Table():
                if not self._starting:  # It comes again with each heartbeat.
                    self._pipe.send(action)
            case Show(news):
                if isinstance(news, GenerationPlan):
                    self._note_keys(news)
                self._tell(news)
            case Exit(result):
                self._result = result
            case request:
                self._in_background(
                    partial(self._store_client.perform, request), self._events.append
                )

    def _note_keys(self, plan: GenerationPlan) -> None:
        self._gate.trust(host.key for host in plan.hosts)
        self._gate.foreign.clear()  # This copy is now a run of its own.
        if plan.generation % writers.SWEEP_EVERY == 0:
            self._sweep_keys()

    def _keep_sweeping_keys(self) -> None:
        self._sweep_keys()
        self._loop.later(writers.SWEEP_SECONDS, self._keep_sweeping_keys)

    def _sweep_keys(self) -> None:
        """Only the leader hears from every living host, and so knows whose keys are lost."""
        keys = {self._pair.public, *self._gate.take_heard()}
        if self._agent and self._agent.is_leader:
            processes.in_background(partial(self._lost_keys.sweep, keys), self._loop.throw)

    def _leave_if_denied(self) -> None:
        """A host that has lost the right to write goes before the leader has to dismiss it."""
        store, patience = self._launch.store, STORE_PATIENCE * self._timeout

        def take(is_denied: bool) -> None:
            if is_denied:
                self._tell(m.Notice(f"This host may no longer write to {store.url}, so it leaves."))
                self._terminate()

        if len(self._planner.starts) > 1:  # It has just proved that right, in order to join.
            self._in_background(
                partial(writers.is_denied, store, self._pair.public, patience), take
            )

    def _start_ranks(self, plan: GenerationPlan, change: Change | m.Failure) -> None:
        start = self._starting
        if start is None or start.plan is not plan:  # The generation is over already.
            return
        self._starting = None
        if isinstance(change, m.Failure):
            self._events.append(m.Trouble(plan.generation, "error", change, plan.step))
            return
        cluster = self._settings().cluster
        start = msgspec.structs.replace(start, plan=self._with_usable_isa(plan))
        self._pipe.send(forkserver.Start(start, change, cluster, self._secret, self._pair))

    def _with_usable_isa(self, plan: GenerationPlan) -> GenerationPlan:
        """The plan, with this host's own kernels if it lacks those that an amendment names."""
        own = self._launch.settings.layout.isa
        if plan.layout.get("isa") in (own, None, ORACLE, *instruction_sets()):
            return plan
        shape = plan.shape and msgspec.structs.replace(plan.shape, isa=own)
        return msgspec.structs.replace(plan, layout=plan.layout | {"isa": own}, shape=shape)

    def _in_background(self, work: Callable[[], Any], then: processes.Tell) -> None:
        processes.in_background(lambda: self._loop.soon(partial(then, work())), self._loop.throw)

    def _adopt(self, server: Child) -> None:
        self._server = server
        self._pipe = Pipe(self._loop, server.sock, self._hear)
        self._child_monitor = ChildMonitor(self._loop, server, self._timeout, self._replace_server)
        self._loop.soon(self._child_monitor.check)

    def _hear(self, report: object) -> None:
        if isinstance(report, Stopping):
            self._progress.is_stepping = False
            return
        self._progress.on_report(report)
        self._events.append(report)

    def _replace_server(self, how: str) -> None:
        if self._plan:
            lost = partial(forkserver.loss_of, self._plan.generation, self._progress.step)
            self._events.append(lost("the fork server", self._server, how))
        if self._server.code not in (None, -signal.SIGKILL):
            raise SamebitsError(f"The fork server {how}.")
        self._server.end()
        self._pipe.close()
        try:
            self._adopt(self._respawn())
        except Refused as error:  # The first one was forked, which needs no pickling.
            raise Unavailable(
                f"The fork server {how}, and no other can be started. {error} "
                "Run the same command again to resume."
            ) from None

    def _end_server(self) -> None:
        """Let the fork server collect its ranks, so that none is left when the caller goes on."""
        self._pipe.close()
        self._server.signal(signal.SIGCONT)
        self._server.end(patience=3 * FAREWELL_SECONDS)

    def _terminate(self, interrupted: bool = False, deadline: float | None = None) -> None:
        self._server.signal(signal.SIGCONT)
        self._pipe.send(forkserver.Wake())
        self._events.append(Terminate(interrupted, deadline))
        if self._agent is None:
            self._give_up()

    def _interrupt(self) -> None:
        """Like SIGTERM, but someone is waiting: ranks that get nothing done are given up."""
        self._terminate(interrupted=True)
        patience = self._progress.patience()
        self._loop.later(patience, partial(self._lose_patience, patience))

    def _lose_patience(self, waited: float) -> None:
        if self._progress.is_getting_on(waited):
            self._loop.later(MOVE_DELAY / 10, partial(self._lose_patience, waited))
        elif self._progress.is_stepping:
            self._tell(m.Notice(f"The step didn't end in {waited:.0f} s, so it is given up."))
            self._give_up()

    def _give_up(self) -> None:
        """The launcher knows from the news how far the run has got."""
        self._result = self._result or m.Outcome(0, 0, "stopped")

    def _say_farewell(self) -> None:
        if self._agent:
            deadline = time.monotonic() + FAREWELL_SECONDS
            self._loop.run(lambda: self._channel.idle or time.monotonic() > deadline)
            processes.in_background(self._withdraw, self._loop.throw).join(FAREWELL_SECONDS)
