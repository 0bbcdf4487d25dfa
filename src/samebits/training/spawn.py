"""Starts ranks: `fork_rank` for every kind of job, and `run_ranks` for those on this machine."""

import faulthandler
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from functools import partial
from typing import Any, NamedTuple, TypeVar

from samebits.data.in_script import RowServer
from samebits.errors import SamebitsError
from samebits.system import machine, processes
from samebits.system.inherited import Inherited
from samebits.system.limits import require_files
from samebits.system.loop import Callback, Loop
from samebits.system.processes import Child, Tell
from samebits.system.stacks import busy_stacks
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.mesh import Mesh, PeerLost, RankKeys
from samebits.transport.pipes import Pipe, run_clean

Memory = TypeVar("Memory")
Result = TypeVar("Result")

CAUSE_SECONDS = 1.0  # a lost peer is an effect, so its cause gets this long to arrive


class RankProcess(NamedTuple):
    """What a forked rank has: links to its peers, a way to its parent, and some of the cores."""

    mesh: Mesh
    tell: Tell
    load: float  # the threads that compute on this machine, for each of its cores

    @property
    def spin(self) -> bool:
        """Whether a wait in shared memory may keep its core for a moment."""
        return self.load <= 1


class Stack(NamedTuple):
    """A rank's answer to any message from its parent."""

    text: str


class _Returned(NamedTuple):
    value: Any


class _Raised(NamedTuple):
    error: BaseException


def fork_rank(
    rank: int,
    take_cores: Callable[[], float],
    connect: Callable[..., Mesh],
    work: Callable[[RankProcess], None],
    report_of: Callable[[BaseException], object],
    inherited: Inherited,
) -> Child:
    """As `fork_worker`, for a rank whose mesh `connect(loop, on_failure=...)` makes."""

    def set_up(loop: Loop, tell: Tell, fail: Callable[[BaseException], None]) -> Callback:
        load = take_cores()
        return partial(work, RankProcess(connect(loop, on_failure=fail), tell, load))

    return fork_worker(f"sb-rank-{rank}", set_up, report_of, inherited)


def fork_worker(
    name: str,
    set_up: Callable[[Loop, Tell, Callable[[BaseException], None]], Callback],
    report_of: Callable[[BaseException], object],
    inherited: Inherited | None,
    obey: Tell = lambda _: None,
) -> Child:
    """A process that runs what `set_up(loop, tell, fail)` returns, and reports any error.

    No thread starts before `set_up`, so that it can pin them all. The process lives until it is
    killed: its peers may still be reading what it sent, and after an error they would take its
    exit for a second failure. Its parent sends None for its stacks, and `obey` gets anything else.
    """

    def main(sock: socket.socket) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        faulthandler.enable(2)
        sys.setswitchinterval(0.001)  # or a frame could wait 5 ms for the interpreter's lock
        loop = Loop()
        tell: Tell = Pipe(loop, sock, lambda x: obey(x) if x else tell(Stack(busy_stacks()))).send

        def fail(error: BaseException) -> None:
            tell(report_of(error))

        work = set_up(loop, tell, fail)
        processes.in_background(loop.run, fail)
        try:
            work()
        except BaseException as error:
            fail(error)
        threading.Event().wait()

    return processes.fork(name, main, inherited)


def run_ranks(
    ranks_per_host: Sequence[int],
    prepare: Callable[[int], Memory],
    work: Callable[[int, int, Memory, RankProcess], Result],
    *,
    threads: int = 1,
    on_message: Tell = lambda _: None,
    before: Callable[[Tell], None] = lambda _: None,
) -> list[Result]:
    """What `work(host, rank, prepare(host), process)` returns on each rank, host by host.

    `prepare` runs once for each host, before the ranks fork. The first failure ends them all.
    `process.tell(message)` calls `on_message(message)` in the caller. So does the function that
    `before` gets, which runs once before any `prepare`, and in the same process.
    """
    run = partial(_run_ranks, ranks_per_host, prepare, work, threads, before)
    with closing(RowServer()) as rows:
        here = partial(run, on_loop=rows.serve_in)
        return run_clean(run, on_message, on_loop=rows.serve_in, here=here)


def _run_ranks(
    ranks_per_host: Sequence[int],
    prepare: Callable[[int], Memory],
    work: Callable[[int, int, Memory, RankProcess], Result],
    threads: int,
    before: Callable[[Tell], None],
    tell: Tell,
    on_loop: Callable[[Loop], None] = lambda _: None,
) -> list[Result]:
    require_files(sum(ranks_per_host))
    hosts = [host for host, count in enumerate(ranks_per_host) for _ in range(count)]
    inherited = Inherited()
    before(tell)
    memories = {host: prepare(host) for host in dict.fromkeys(hosts)}
    secret, keys = os.urandom(32), RankKeys.shared(len(hosts))
    load = len(hosts) * threads / machine.core_count()
    children: list[Child] = []
    results: dict[int, Result] = {}

    def start(rank: int) -> Child:
        def take_cores() -> float:
            machine.pin([threads] * len(hosts), rank)
            return load

        def connect(loop: Loop, on_failure: Callable[[BaseException], None]) -> Mesh:
            listener = listeners[rank]
            return Mesh(loop, rank, listener, addresses, secret, keys=keys, on_failure=on_failure)

        def run(process: RankProcess) -> None:
            process.tell(_Returned(work(hosts[rank], rank, memories[hosts[rank]], process)))

        def report_of(error: BaseException) -> _Raised:
            return _Raised(processes.portable(error, f"Rank {rank}"))

        return fork_rank(rank, take_cores, connect, run, report_of, inherited)

    def receive(rank: int, message: object) -> None:
        match message:
            case _Returned(value):
                results[rank] = value
            case _Raised(PeerLost() as error):
                loop.throw(error, CAUSE_SECONDS)
            case _Raised(error):
                raise error
            case _:
                tell(message)

    def died(rank: int) -> None:
        raise SamebitsError(f"Rank {rank} {children[rank].end()}.")

    with ExitStack() as stack:
        listeners = [stack.enter_context(listen(Address(LOOPBACK, 0))) for _ in hosts]
        addresses = [address_of(listener) for listener in listeners]
        stack.callback(processes.end_all, children)
        for rank in range(len(hosts)):
            children.append(start(rank))
            stack.enter_context(children[-1].sock)
        loop = stack.enter_context(closing(Loop()))
        on_loop(loop)
        for rank, child in enumerate(children):
            Pipe(loop, child.sock, partial(receive, rank), partial(died, rank))
        loop.run(lambda: len(results) == len(hosts))
    return [results[rank] for rank in range(len(hosts))]
