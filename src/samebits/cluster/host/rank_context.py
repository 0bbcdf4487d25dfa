"""What a host's ranks have in common in one generation."""

import msgspec

from samebits.cluster.host.activity import ActivityCounters
from samebits.cluster.host.holding import Holding
from samebits.cluster.host.shared_orders import SharedOrders
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.config import Cluster
from samebits.job import Job
from samebits.layout.layout import Layout
from samebits.store import Store
from samebits.system.shared import Semaphore
from samebits.training.host_memory import HostMemory
from samebits.transport.key_pairs import KeyPair


class RankContext(msgspec.Struct, frozen=True):
    """What the ranks of one host inherit when they fork."""

    job: Job
    store: Store
    cluster: Cluster
    secret: bytes
    pair: KeyPair
    plan: GenerationPlan
    layout: Layout
    host: int
    memory: HostMemory
    orders: SharedOrders
    holding: Holding
    began: float  # when the fork server was told to start them
    sums_slots: Semaphore  # for the uploads of increments
    read_slots: Semaphore
    activity: ActivityCounters
