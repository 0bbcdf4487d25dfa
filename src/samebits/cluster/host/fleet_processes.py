"""Forks a host's processes for the fleet's step: its compute ranks, and its host process."""

import socket
from functools import partial

import msgspec

from samebits.arithmetic import kernels, selftest
from samebits.cluster.host.activity import ActivityCounters
from samebits.cluster.protocol.messages import Failure, Trouble
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Cluster
from samebits.fleet.checks.givers import RankGiver
from samebits.fleet.compute.memory import ComputeMemory
from samebits.fleet.compute.rank import fork_ranks
from samebits.fleet.host.acquire import ChainDamaged, MissedHash
from samebits.fleet.host.process import HostProcess, Identity
from samebits.fleet.host.wrong_sums import WrongSums
from samebits.fleet.messages import Table
from samebits.job import Job
from samebits.store import Store
from samebits.system import pages, processes
from samebits.system.inherited import Inherited
from samebits.system.loop import Callback, Loop
from samebits.system.processes import Child
from samebits.training.spawn import fork_worker
from samebits.transport.key_pairs import KeyPair


class FleetContext(msgspec.Struct, frozen=True):
    """What those processes inherit when they fork. `listener` is a descriptor."""

    job: Job
    store: Store
    cluster: Cluster
    secret: bytes
    pair: KeyPair
    plan: GenerationPlan
    me: Peer
    listener: int
    activity: ActivityCounters

    @property
    def spot_checks(self) -> float:
        return self.cluster.spot_checks if self.plan.spot_checks else 0.0


def fork_fleet(context: FleetContext, inherited: Inherited) -> list[Child]:
    """The host process is the last. Each runs until it is killed, and tells of any `Trouble`."""
    assert context.plan.shape
    memory = ComputeMemory(context.job.spec, context.plan.shape)
    giver = partial(RankGiver, context.spot_checks)
    ranks = fork_ranks(
        context.job, memory, inherited, partial(_trouble, context, "A rank"), observer=giver
    )
    main, report_of = _HostMain(context, memory), partial(_trouble, context, "The host process")
    try:
        return [*ranks, fork_worker("sb-host", main.set_up, report_of, inherited, main.obey)]
    except BaseException:
        processes.end_all(ranks)
        raise


class _HostMain:
    """The host process has a loop besides its pipe's, which stops at the first error."""

    def __init__(self, context: FleetContext, memory: ComputeMemory) -> None:
        self._context, self._memory = context, memory

    def set_up(self, _: Loop, tell: processes.Tell, fail: object) -> Callback:
        pages.release_freed_buffers()
        self._loop = Loop()
        return partial(self._run, tell)

    def obey(self, table: Table) -> None:
        self._loop.soon(lambda: self._host.follow(table))

    def _run(self, tell: processes.Tell) -> None:
        context, plan = self._context, self._context.plan
        kernels.configure(self._memory.shape.isa)
        selftest.check()
        self._memory.tested.wait(0, self._memory.shape.ranks)  # Its first report vouches for all.
        context.activity.watch_traffic(self._loop, context.cluster.watchdog)
        listener = socket.socket(fileno=context.listener)
        self._host = HostProcess(
            self._loop,
            context.job,
            context.store,
            Identity(context.me.name, plan.fleet, context.secret, context.pair, listener),
            self._memory,
            plan.evaluation,
            context.cluster,
            (context.spot_checks, plan.turns),
            tell,
            context.activity.note_move,
            context.activity.one_upload,
        )
        self._loop.run()


def _trouble(context: FleetContext, who: str, error: BaseException) -> Trouble:
    failure, generation = Failure.of(processes.portable(error, who)), context.plan.generation
    if isinstance(error, ChainDamaged):
        return Trouble(generation, "damaged", failure, error.part.step - 1, part=error.part)
    if isinstance(error, MissedHash):
        return Trouble(generation, "error", failure, error.step, missed_hash=True)
    if isinstance(error, WrongSums):
        is_sure = error.adds_wrongly
        return Trouble(generation, "error", failure, wrong_sums=True, adds_wrongly=is_sure)
    return Trouble(
        generation, "error", failure, miscomputed=isinstance(error, selftest.WrongAnswer)
    )
