"""Splits a model between hosts, as one TP group in which each host holds only its own rows.

Hosts take numbered tickets in the scratch store, and each run of `tp` tickets is a group. One that
loses a peer takes a new ticket, and the next group begins again.
See journal/running-across-hosts.md.
"""

import json
import os
import time
import warnings
from collections.abc import Callable
from contextlib import suppress
from itertools import count
from typing import Any, NamedTuple

import msgspec
import numpy as np

from samebits import text
from samebits.arithmetic import kernels, selftest
from samebits.cluster.host.secret import agree_on_secret
from samebits.errors import Damaged, Diverged, Unavailable
from samebits.graph.graph import Graph
from samebits.inference.batching import Decoders
from samebits.inference.ranks import Programs, RankState, Result
from samebits.inference.scratch import Results
from samebits.inference.weights import Read, load_weights, require_unchanged
from samebits.models.trained.model import WeightReader
from samebits.store.checkpoints.masters import OnRead
from samebits.system import processes
from samebits.system.loop import Loop
from samebits.tensor_parallel.tcp import MeshGroup
from samebits.training.spawn import CAUSE_SECONDS, RankProcess, run_ranks
from samebits.transport.addresses import Address, address_of, listen, resolve
from samebits.transport.frames import derive_key
from samebits.transport.key_pairs import KEY_BYTES, KeyPair
from samebits.transport.mesh import Mesh, PeerLost, RankKeys

_RESULT = "result"
_AT_WORK = "at-work"
_MOST_LOSSES = 5
_SMALL_SUM_BYTES = 32 << 10  # one token's, which takes less time to send than a round trip
_LOOK_SECONDS = 0.2
_NOTICE_SECONDS = 10.0
_BEATS = 30  # in a time-out


class Patience(NamedTuple):
    """The seconds that a host waits for hosts while no group works, and for a silent peer."""

    group: float = 600.0
    peer: float = 60.0


PATIENCE = Patience()


class Split(NamedTuple):
    """This host's part in running `graph` on `tp` hosts."""

    results: Results
    graph: Graph
    weights: WeightReader
    tp: int
    threads: int
    address: Address
    patience: Patience


class _Host(NamedTuple):
    """What a ticket says: where its host listens, and its public key."""

    address: Address
    key: bytes


def usable(address: str | None) -> Address:
    """Refuses an address at which this host can't listen."""
    found = resolve(address)
    listen(found).close()
    return found


def run_split(
    split: Split,
    work: Callable[[RankState], Result],
    kind: Any,
    on_message: Callable[[Any], None],
    on_read: OnRead,
) -> Result:
    """What `work` returns, on every host. `kind` is the type of its messages and of that.

    Each message is passed on once, whichever groups this host was in.
    """
    passed_on: list[str] = []  # encoded as in the result
    losses = 0

    def pass_on(number: int, message: object) -> None:
        encoded = json.dumps(msgspec.to_builtins(message))
        if number == len(passed_on):
            passed_on.append(encoded)
            on_message(message)
        elif encoded != passed_on[number]:
            raise Diverged(
                "Two groups of hosts generated different tokens, so what this host has shown may "
                "be wrong. Check the hosts that were lost, and run the command again."
            )

    def hear(message: object) -> None:
        match message:
            case Read(done, total):
                on_read(done, total)
            case UserWarning():
                warnings.warn(message, stacklevel=2)
            case BaseException():
                raise message
            case (int(number), told):
                pass_on(number, told)

    def be_rank(host: int, rank: int, memory: None, process: RankProcess) -> None:
        _work_in_a_group(split, work, process.tell)

    lost: PeerLost | None = None
    while (found := split.results.get(_RESULT, kind)) is None:
        if losses == _MOST_LOSSES:
            raise Unavailable(f"{losses} groups in a row failed. {lost or ''} Run it again.")
        if lost:
            warnings.warn(f"{lost} Beginning again, once there are {split.tp} hosts.", stacklevel=2)
        try:
            run_ranks([1], lambda _: None, be_rank, threads=split.threads, on_message=hear)
        except PeerLost as error:  # Perhaps it has only finished first.
            lost = error
        losses += 1
    split.results.require_no_dispute()
    messages, result = found
    for number, message in enumerate(messages):
        pass_on(number, message)
    return result  # type: ignore[no-any-return]


def _work_in_a_group(
    split: Split, work: Callable[[RankState], object], tell: Callable[[Any], None]
) -> None:
    kernels.configure(threads=split.threads)
    selftest.check()
    if (mesh := _join(split, tell)) is None:
        return
    group = MeshGroup(mesh, range(split.tp), _SMALL_SUM_BYTES)
    weights = load_weights(
        split.graph, split.weights, split.threads, lambda *read: tell(Read(*read)), group
    )
    messages: list[object] = []

    def keep(message: object) -> None:
        tell((len(messages), message))
        messages.append(message)

    result = work(RankState(0, group, weights, keep, Programs(), Decoders(group, weights)))
    require_unchanged(weights)
    passed = np.empty((split.tp, 1), np.float32)  # The result rests on every host's weights.
    group.all_gather("unchanged", np.ones(1, np.float32), passed)
    split.results.put(_RESULT, (messages, result))


def _join(split: Split, tell: Callable[[Any], None]) -> Mesh | None:
    """The links to this host's group once that is full, or None if another has finished."""
    results, listener = split.results, listen(split.address)
    secret = derive_key(agree_on_secret(results.store, None), results.folder)
    pair = KeyPair(os.urandom(KEY_BYTES))
    ours = f"{address_of(listener)} {pair.public.hex()}".encode()
    tickets = count(sum(name.isdecimal() for name in results.names("tickets")))
    ticket = next(n for n in tickets if results.store.claim(_ticket(results, n), ours) == ours)
    generation, rank = divmod(ticket, split.tp)
    hosts = _hosts(split, ticket - rank, tell)
    if hosts is None:
        return None
    addresses = [host.address for host in hosts]
    keys = RankKeys(pair, [host.key for host in hosts])
    loop = Loop()

    def on_failure(error: BaseException) -> None:
        # An error that all hosts meet, as in the logits, gets a moment to be this host's own.
        loop.soon(lambda: loop.later(CAUSE_SECONDS, lambda: tell(processes.portable(error))))

    options: dict[str, Any] = {"generation": generation, "timeout": split.patience.peer}
    mesh = Mesh(
        loop, rank, listener, addresses, secret, keys=keys, on_failure=on_failure, **options
    )
    processes.in_background(loop.run, lambda error: tell(processes.portable(error)))
    peers = [peer for peer in range(split.tp) if peer != rank]
    processes.in_background(lambda: _beat(mesh, peers, split.patience.peer), mesh.fail)
    if rank == 0:
        processes.in_background(lambda: _keep_spares(split), mesh.fail)
    return mesh


def _hosts(split: Split, first: int, tell: Callable[[Any], None]) -> list[_Host] | None:
    """Waits for the tickets of the group that begins with the `first`."""
    results, began, has_told = split.results, time.monotonic(), False
    found: list[_Host] = []
    sign = None
    while len(found) < split.tp:
        path = _ticket(results, first + len(found))
        if ticket := results.store.appeared(path):
            try:
                address, key = ticket.decode().split(" ")
                found.append(_Host(Address.parse(address), bytes.fromhex(key)))
            except ValueError:
                where = results.store.path(path)
                raise Damaged(f"{where} is damaged. Use a new --scratch.") from None
            continue
        if results.has(_RESULT):
            return None
        if (latest := results.store.appeared(f"{results.folder}/{_AT_WORK}")) != sign:
            sign, began = latest, time.monotonic()
        waited = time.monotonic() - began
        if waited > split.patience.group:
            raise Unavailable(
                f"Only {len(found)} of {split.tp} hosts came to {results.store.url} within "
                f"{text.duration(split.patience.group)}. Run the same line on {split.tp} hosts."
            )
        if waited > _NOTICE_SECONDS and not has_told:
            tell(UserWarning(f"Waiting for hosts: {len(found)} of {split.tp} have come."))
            has_told = True
        time.sleep(_LOOK_SECONDS)
    return found


def _keep_spares(split: Split) -> None:
    """Spares wait for as long as this file keeps changing."""
    while True:
        with suppress(Unavailable):  # The group itself needs no store until it has finished.
            split.results.store.replace(f"{split.results.folder}/{_AT_WORK}", os.urandom(8))
        time.sleep(split.patience.peer / 2)


def _ticket(results: Results, number: int) -> str:
    return f"{results.folder}/tickets/{number}"


def _beat(mesh: Mesh, peers: list[int], timeout: float) -> None:
    """Raises if a peer is frozen. It counts beats, so that a host that was paused blames nobody."""
    awaited = {peer: mesh.receive(peer, 0, "beat") for peer in peers}
    missed = dict.fromkeys(peers, 0)
    while True:
        for peer in peers:
            mesh.send(peer, 0, "beat", [])
            missed[peer] += 1
            while awaited[peer].done:
                awaited[peer], missed[peer] = mesh.receive(peer, 0, "beat"), 0
            if missed[peer] > _BEATS:
                raise PeerLost(peer, f"it was silent for {timeout:g} s")
        time.sleep(timeout / _BEATS)
