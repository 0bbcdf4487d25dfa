"""What the leader wants of a generation: its hosts, its plan, and the orders while it runs."""

from bisect import bisect_right
from itertools import accumulate
from typing import Any

from msgspec import Struct

from samebits.config import Checkpoints, Evaluation, Trace
from samebits.fleet.shape import Shape
from samebits.layout.layout import AMPLE_DISK
from samebits.results.spot_checks import Turns
from samebits.store.checkpoints.retention import save_due
from samebits.store.log.entries import Amended
from samebits.store.log.parts import Checkpoint


class Peer(Struct, frozen=True):
    """A host. `name` is new at every start, and `ports` has one entry for each rank it offers.

    Hosts with the same `computer` share their cores and memory. `hostname` names the machine, and
    outlasts a restart. `key` is the public half of the pair that it and its ranks prove.
    """

    name: str
    address: str
    ports: tuple[int, ...]
    cores: int = 1
    memory: int = 0
    machine: str = ""
    computer: str = ""
    hostname: str = ""
    diskless: bool = False
    key: bytes = b""
    zone: str = ""
    has_feed: bool = False  # the function that makes a fed run's rows
    disk: int = AMPLE_DISK  # that it could fill at its start


class GenerationPlan(Struct, frozen=True):
    """All that a generation's ranks need. They are numbered host by host, `ranks[i]` on host i.

    If they take the fleet's step, that `fleet` began in the generation of that number. Each host
    then gets a plan with its own `shape`, or with none if its processes are to go on.
    """

    generation: int
    hosts: tuple[Peer, ...]
    ranks: tuple[int, ...]
    layout: dict[str, Any]
    checkpoint: Checkpoint | None
    until: int
    saving: Checkpoints
    evaluation: Evaluation
    cause: str
    trace: Trace = Trace()
    turns: Turns = {}  # of the spot checks so far
    amendments: tuple[Amended, ...] = ()  # those that its steps have
    chain: tuple[Checkpoint, ...] = ()  # the parts to load `checkpoint` from, if the log has them
    saves_sums: bool = False
    saves_at_once: bool = False  # if `checkpoint` is an increment that would be kept for good
    begins_early: bool = False  # whether passes may run on kept weights, during the load
    lone_step: int = 0  # during which no pass of the next runs, since one of those may fail
    donors: tuple[str, ...] = ()  # leavers that only stay to hand over their state
    sitting_out: tuple[str, ...] = ()  # the hosts that must have no part in a recheck
    spot_checks: bool = True  # unless a recheck has too few machines to say which one is wrong
    caller: str = ""  # the host that calls a feed's function
    fleet: int = 0
    shape: Shape | None = None
    digest_only: int = 0  # the last step of a replay, which is logged but never saved
    why_no_fleet: str = ""  # as in `Started`

    @property
    def step(self) -> int:
        """The step whose state the ranks load."""
        return self.checkpoint.step if self.checkpoint else 0

    @property
    def working_hosts(self) -> list[Peer]:
        """The hosts that have ranks."""
        return [host for host, ranks in zip(self.hosts, self.ranks, strict=True) if ranks]

    @property
    def workers(self) -> list[str]:
        return [host.name for host in self.working_hosts]

    @property
    def with_whole_model(self) -> list[str]:
        """The hosts that hold all weights, in a layout without stages."""
        hosts, tp = zip(self.hosts, self.ranks, strict=True), self.layout.get("tp", 1)
        return [host.name for host, ranks in hosts if ranks >= tp]

    @property
    def only_hands_over(self) -> bool:
        """Whether it ends after its load, since a step would cost another full save."""
        return bool(self.donors) and not self.saves_sums

    def host_of(self, rank: int) -> str:
        return self.hosts[bisect_right(list(accumulate(self.ranks)), rank) % len(self.hosts)].name

    def saves_at(self, step: int) -> bool:
        """Whether ranks save after `step` without being asked."""
        return step == self.until or save_due(step, self.saving) or self.begins_chain_at(step)

    def begins_chain_at(self, step: int) -> bool:
        """Whether it is the first step, and there is no base yet for increments to be built on."""
        return self.saves_sums and not self.chain and step == self.step + 1


class Orders(Struct, frozen=True):
    """What the leader wants of running ranks. Hearing the same orders twice changes nothing.

    No rank starts or applies a step beyond `limit`, which falls only before a halt.
    A rank asks to save while its last snapshot is of a step before `save`, and asks to save and
    stop while `stop` is set. Each time that `stalls` grows, the host reports its ranks' `Stacks`.
    In a `trial` nothing is committed, so no save falls due.
    While `outages` grows, the leader can't reach the store either, so ranks go on waiting for it.
    Ranks that save sums are told which step the committed checkpoints have `reached`.
    While the `chain_is_broken`, only a full save moves that on.
    A host may write a save once its `upload_ticket` is below `uploads`.
    With `abandon`, ranks don't apply the step under way, but save the one before and stop.
    Ranks that still have the state after step `rescue` save it, while the next step hangs.
    The processes of that `fleet` go on, whichever generation the heartbeat names.
    """

    limit: int
    save: int = 0
    stop: bool = False
    stalls: int = 0
    trial: bool = False
    outages: int = 0
    reached: int = 0
    uploads: int = 0
    abandon: bool = False
    rescue: int = 0
    chain_is_broken: bool = False
    fleet: int = 0


HALT = (0, Orders(0))  # the generation and orders of a ping between generations
