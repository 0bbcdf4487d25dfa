"""Runs a function on every rank of a layout on this machine, with no store and no recovery."""

import os
import socket
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from functools import partial
from typing import Any, TypeVar

from samebits.errors import SamebitsError
from samebits.system import machine, processes
from samebits.system.limits import require_files
from samebits.system.loop import Loop
from samebits.system.processes import Child, Pipe, Tell
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.mesh import Mesh, PeerLost

Memory = TypeVar("Memory")
Result = TypeVar("Result")

CAUSE_SECONDS = 1.0  # a lost peer is an effect, so its cause gets this long to arrive


class LocalMesh(Mesh):
    """The mesh that `work` gets. `tell(message)` calls `on_message(message)` in the caller."""

    tell: Tell


def run_ranks(
    ranks_per_host: Sequence[int],
    prepare: Callable[[int], Memory],
    work: Callable[[int, int, Memory, LocalMesh], Result],
    *,
    threads: int = 1,
    on_message: Tell = lambda _: None,
) -> list[Result]:
    """What `work(host, rank, prepare(host), mesh)` returns on each rank, numbered host by host.

    `prepare` runs once for each host, before the ranks fork. The first failure ends them all.
    """
    run = partial(_run_ranks, ranks_per_host, prepare, work, threads)
    return processes.run_clean(run, on_message)


def _run_ranks(
    ranks_per_host: Sequence[int],
    prepare: Callable[[int], Memory],
    work: Callable[[int, int, Memory, LocalMesh], Result],
    threads: int,
    tell: Tell,
) -> list[Result]:
    require_files(sum(ranks_per_host))
    hosts = [host for host, count in enumerate(ranks_per_host) for _ in range(count)]
    memories = {host: prepare(host) for host in dict.fromkeys(hosts)}
    secret = os.urandom(32)
    spin = len(hosts) * threads <= machine.core_count()
    children: list[Child] = []
    results: dict[int, Result] = {}

    def be_rank(rank: int, sock: socket.socket) -> None:
        machine.pin([threads] * len(hosts), rank)
        loop = Loop()
        pipe = Pipe(loop, sock)

        def fail(error: BaseException) -> None:
            pipe.send(("error", processes.portable(error, f"Rank {rank}")))

        mesh = LocalMesh(loop, rank, listeners[rank], addresses, secret, spin=spin, on_failure=fail)
        mesh.tell = lambda message: pipe.send(("message", message))
        server = processes.in_background(loop.run, fail)
        try:
            pipe.send(("result", work(hosts[rank], rank, memories[hosts[rank]], mesh)))
        except BaseException as error:
            fail(error)
        server.join()  # until killed: its peers may still be reading what it sent

    def receive(rank: int, message: tuple[str, Any]) -> None:
        match message:
            case "message", value:
                tell(value)
            case "result", value:
                results[rank] = value
            case "error", PeerLost() as error:
                loop.throw(error, CAUSE_SECONDS)
            case _, error:
                raise error

    def died(rank: int) -> None:
        raise SamebitsError(f"Rank {rank} {children[rank].end()}.")

    with ExitStack() as stack:
        listeners = [stack.enter_context(listen(Address(LOOPBACK, 0))) for _ in hosts]
        addresses = [address_of(listener) for listener in listeners]
        stack.callback(processes.end_all, children)
        for rank in range(len(hosts)):
            children.append(processes.fork(f"sb-rank-{rank}", partial(be_rank, rank)))
            stack.enter_context(children[-1].sock)
        loop = stack.enter_context(closing(Loop()))
        for rank, child in enumerate(children):
            Pipe(loop, child.sock, partial(receive, rank), partial(died, rank))
        loop.run(lambda: len(results) == len(hosts))
    return [results[rank] for rank in range(len(hosts))]
