"""What an agent is started with, and what it makes of that for the protocol and for other hosts."""

import os
import platform
import socket
from collections.abc import Sequence

import msgspec
import numpy as np

import samebits
from samebits.cluster.host.facts import terms_of
from samebits.cluster.host.notices import Notices
from samebits.cluster.host.planner import Planner
from samebits.cluster.protocol.agent import Setup
from samebits.cluster.protocol.plans import Peer
from samebits.config import Settings
from samebits.job import Job
from samebits.planning.costs import checkpoint_bytes
from samebits.spec import Spec, differences
from samebits.store import Store
from samebits.store.log.parts import Checkpoint
from samebits.system import local_disk, machine
from samebits.transport.addresses import Address, address_of
from samebits.transport.key_pairs import KeyPair
from samebits.trust.faults import hostname_of


class Launch(msgspec.Struct, frozen=True):
    """What the agents that start together have in common."""

    job: Job
    settings: Settings
    store: Store
    ranks_per_host: Sequence[int]
    until: int | None
    address: Address
    secret: bytes | None
    memory: int
    joining: bool
    named: frozenset[str] = frozenset()  # the keys of the settings that the user gave
    inherits: bool = False  # whether the other settings are the last generation's
    damaged: dict[Checkpoint, str] = {}
    notices: Notices | None = None
    digest_only: bool = False  # whether nobody needs the state after step `until`


def peer_of(
    launch: Launch,
    index: int,
    listener: socket.socket,
    ports: Sequence[socket.socket],
    pair: KeyPair,
) -> Peer:
    alone = len(launch.ranks_per_host) == 1
    return Peer(
        name=f"{socket.gethostname()}-{os.getpid()}-{os.urandom(2).hex()}",
        address=str(address_of(listener)),
        ports=tuple(address_of(port).port for port in ports),
        cores=machine.core_count(),
        memory=launch.memory,
        machine=machine.processor(),
        computer=machine.identity(),
        diskless=not local_disk.exists(),
        hostname=hostname_of(machine.name(), None if alone else index),
        key=pair.public,
        zone=machine.zone(),
        has_feed=launch.job.feeder is not None,
        disk=local_disk.room(),
    )


def setup_of(launch: Launch, me: Peer, planner: Planner) -> Setup:
    job = launch.job
    return Setup(
        me=me,
        spec=job.spec.encode(),
        spec_hash=job.spec.hash,
        steps=job.spec.train.steps,
        until=launch.until,
        digest_only=(launch.until or 0) if launch.digest_only else 0,
        settings=launch.settings,
        expected=len(launch.ranks_per_host),
        joining=launch.joining,
        terms=terms_of(job, launch.settings, launch.named, launch.inherits),
        store=launch.store.url,
        damaged=launch.damaged,
        full_bytes=checkpoint_bytes(job.spec) if job.spec.graph.integer_sums else 0,
        fed=bool(job.spec.fed),
        has_held_out=job.held_out is not None or bool(job.held_out_sets),
        remote=launch.store.backend.remote,
        place=planner.place,
        fleet_planner=planner,
        differences=lambda a, b: differences(Spec.decode(a), Spec.decode(b)),
        versions={
            "samebits": samebits.__version__,
            "python": platform.python_version(),
            "numpy": np.__version__,
        },
    )
