"""What agents say to each other, and the events and actions of an agent's state machine."""

from bisect import bisect_right
from itertools import accumulate
from typing import Any

from msgspec import Struct

from samebits import errors
from samebits.config import Checkpoints, Evaluation, Trace
from samebits.results.record import StepRecord
from samebits.results.scripts import Script
from samebits.results.spot_checks import Round, Turns
from samebits.store.entries import Amended, Checkpoint
from samebits.store.faults import Finding as Finding
from samebits.store.loading import Loading
from samebits.store.retention import save_due
from samebits.store.shards import Shard

_KINDS = (errors.Refused, errors.Damaged, errors.Diverged, errors.NonFinite, errors.Unavailable)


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


class Failure(Struct, frozen=True):
    """An error on its way between processes. `exit_code` says which kind it is."""

    text: str
    exit_code: int = errors.SamebitsError.exit_code

    @staticmethod
    def of(error: errors.SamebitsError) -> "Failure":
        return Failure(str(error), error.exit_code)

    def error(self) -> errors.SamebitsError:
        kinds = {kind.exit_code: kind for kind in _KINDS}
        return kinds.get(self.exit_code, errors.SamebitsError)(self.text)


class Outcome(Struct, frozen=True, repr_omit_defaults=True):
    """Why a host's work ended well: "finished", "until" or "stopped".

    If it is `unconfirmed`, the host couldn't read the log, and has the steps that it last heard of.
    """

    step: int
    saved: int
    reason: str
    unconfirmed: bool = False


Result = Outcome | Failure


class LeafPermit(Struct, frozen=True):
    """Hosts whose last ranks were of `generation` may offer their sums of the steps `after` one."""

    generation: int
    after: int
    hostnames: tuple[str, ...] = ()  # that had ranks in that generation


class GenerationPlan(Struct, frozen=True):
    """All that a generation's ranks need. They are numbered host by host, `ranks[i]` on host i."""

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
    kept_leaves: LeafPermit | None = None
    lone_step: int = 0  # during which no pass of the next runs, since one of those may fail
    donors: tuple[str, ...] = ()  # leavers that only stay to hand over their state
    sitting_out: tuple[str, ...] = ()  # the hosts that must have no part in a recheck
    spot_checks: bool = True  # unless a recheck has too few machines to say which one is wrong
    caller: str = ""  # the host that calls a feed's function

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


HALT = (0, Orders(0))  # the generation and orders of a ping between generations


# What a host's ranks have done, merged over them. Each is an event, and is passed on to the leader.


class Ready(Struct, frozen=True, tag=True):
    """The ranks hold the generation's first state, checked against its digest."""

    generation: int
    loading: Loading | None = None  # of a checkpoint


class Stepped(Struct, frozen=True, tag=True):
    """The ranks have applied a step. `partial_digest` is that of their shards.

    If the host still `awaits_weights` of that step, an order to stop brings `WeightsArrived`.
    Its part of the step's totals was ready `since_ready` seconds ago. Frames from most hosts took
    `usual_transfer` seconds to arrive, and those of the `slowest_senders` so long, by their index.
    """

    generation: int
    record: StepRecord
    partial_digest: bytes
    spot_checks: Round | None = None
    awaits_weights: bool = False
    since_ready: float = 0.0
    leaf_flops: float = 1.0  # the planned cost of a leaf in this host's stage
    save_wait: float = 0.0  # seconds of the step in which a rank waited for a save
    usual_transfer: float = 0.0
    slowest_senders: dict[int, float] = {}


class WeightsArrived(Struct, frozen=True, tag=True):
    """The host has all the weights of the last step that it reported."""

    generation: int


class Written(Struct, frozen=True, tag=True):
    """The ranks' shards of a step are durable.

    `stall` is how long the copy held up training, and `seconds` how long the writing took.
    `last` says that the ranks have stopped at this step.
    """

    generation: int
    step: int
    shards: tuple[Shard, ...]
    last: bool = False
    stall: float = 0.0
    seconds: float = 0.0


class Summed(Written, frozen=True, tag=True):
    """The ranks' shards of an increment are durable: the sums of the steps since their last."""


class Activity(Struct, frozen=True):
    """What the ranks do between reports. It travels in the host's heartbeats.

    `moves` changes with each pass, frame, read or shard. A save has had no shard written for
    `upload_wait` seconds. Ranks that are `held_up` can't train on until a save is done.
    """

    generation: int = 0
    moves: int = 0
    upload_wait: float = 0.0
    held_up: bool = False
    part_bytes: int = 1  # of a full checkpoint, that this host writes


class Stacks(Struct, frozen=True, tag=True):
    """Where each rank is, unless it only waits for others."""

    generation: int
    by_rank: dict[int, str]


class Trouble(Struct, frozen=True, tag=True):
    """A rank can't go on. `step` is the last one that it finished. The kinds are:

    - "error": it raised `failure`;
    - "damaged": it found the checkpoint damaged while loading it, in the part after `step`;
    - "kept leaf": it got other values for a leaf than the last generation had;
    - "crashed": it died by itself, as in a segmentation fault;
    - "killed": something outside it sent SIGKILL or SIGTERM;
    - "paused": it was stopped for longer than the time-out;
    - "link": it lost its connection to rank `peer`;
    - "stuck": the leader's watchdog found that all are alive and none gets on.

    A `shared` trouble is with a total over all ranks, so all have it, whichever caused it.
    A rank that `miscomputed` got a known answer wrong, as in its self-test.
    """

    generation: int
    kind: str
    failure: Failure
    step: int = 0
    peer: int = -1
    shared: bool = False
    miscomputed: bool = False

    @property
    def order(self) -> int:
        """Low for a kind that is a cause, and high for one that may only be an effect."""
        kinds = "damaged", "kept leaf", "error", "crashed", "killed", "paused", "link", "stuck"
        return kinds.index(self.kind)


# Between agents.


class Terms(Struct, frozen=True):
    """What a host must have in common with the others, besides the spec.

    `facts` must be equal on every host. `given` has the settings that its user gave, by dotted key.
    A host with no config has `inherited` others from the log, which bind no other host.
    The first release sent no terms, so the defaults stand for it.
    """

    protocol: str = "1"
    facts: dict[str, str | None] = {}
    given: dict[str, Any] = {}
    inherited: dict[str, Any] = {}


class Hello(Struct, frozen=True, tag=True):
    """To the holder of the lease: take me in. `proof` is the file that answers its `Challenge`.

    A host of any release must be able to say this, and to understand the `Dismiss` that refuses it.
    So the fields of these two and of `Envelope` are only ever added to, with defaults.
    """

    terms: Terms = Terms()
    proof: str = ""


class Challenge(Struct, frozen=True, tag=True):
    """From the leader: show that you can write to my store, by creating this file in yours."""

    proof: str


class OtherStore(Struct, frozen=True, tag=True):
    """From the leader: what you wrote is not in my store, which is at `url`."""

    url: str


class Ping(Struct, frozen=True, tag=True):
    """The leader's heartbeat. It names the generation that should run, or 0 for none.

    While the leader `lacks_store`, members try the store too, to show whose fault that is.
    A `silence_limit` replaces the time-out for silent hosts, the leader included.
    """

    serial: int
    spec: str
    generation: int
    orders: Orders
    lacks_store: bool = False
    silence_limit: float = 0.0


class Pong(Struct, frozen=True, tag=True):
    """A member's whole state, as of ping `serial`.

    It has passed on `reports` of its ranks in `generation`, so a loss on the way shows. A `veteran`
    has been in a generation. `spec` is sent only if the leader's differs. It has `waited` so
    many seconds in all for heartbeats that were late. `finding` is the last that its ranks made.
    With `store_hangs`, its ranks are quiet, and the store doesn't answer this host. With
    `reaches_store`, it has just written there, though the leader can't.
    """

    serial: int
    host: Peer
    until: int
    generation: int
    reports: int = 0
    veteran: bool = False
    leaving: bool = False
    trouble: Trouble | None = None
    spec: bytes | None = None
    waited: float = 0.0
    finding: Finding | None = None
    store_hangs: bool = False
    first_generation: int = 0  # that it has been in
    reaches_store: bool = False
    activity: Activity = Activity()
    interrupted: bool = False  # if it is `leaving` for Ctrl-C, and so works through no notice
    script: Script = Script.ABSENT


class Begin(Struct, frozen=True, tag=True):
    """`given` has the job's settings, which a host keeps for when it leads. `amended` go first."""

    plan: GenerationPlan
    given: dict[str, Any] = {}
    amended: dict[str, Any] = {}


class Committed(Struct, frozen=True, tag=True):
    """Steps are in the log, and the checkpoint of step `saved`, if there is one.

    The log then had `entries` entries.
    """

    generation: int
    orders: Orders
    records: tuple[StepRecord, ...] = ()
    saved: int | None = None
    entries: int = 0


class Notice(Struct, frozen=True, tag=True):
    """Something that the user should know."""

    text: str


class Voided(Notice, frozen=True, tag=True):
    """A wrong result has voided the steps after `step`. The last checkpoint left is of `saved`."""

    step: int
    saved: int


class LeftOut(Struct, frozen=True, tag=True):
    """From the leader: you are in quarantine for `seconds` more, so let others lead."""

    reason: str
    seconds: float


class Barred(Struct, frozen=True, tag=True):
    """From the leader: the log says that you compute wrongly, so stay away."""


class Dismiss(Struct, frozen=True, tag=True):
    """From the leader: your work is over."""

    result: Outcome | None = None
    failure: Failure | None = None

    @staticmethod
    def of(result: Result) -> "Dismiss":
        return Dismiss(result) if isinstance(result, Outcome) else Dismiss(failure=result)


class Resign(Struct, frozen=True, tag=True):
    """From the leader: find another, but leave the lease to a larger side for `hold` seconds."""

    cause: str
    hold: float = 0.0


class Probe(Struct, frozen=True, tag=True):
    """From a new leader to the last generation's hosts: the live ones call, and the dead refuse."""


class Bye(Struct, frozen=True, tag=True):
    """The sender has left for good. A new host at its address may say so for it."""


Progress = Ready | Stepped | WeightsArrived | Written
Message = (
    Hello | Ping | Pong | Begin | Committed | Notice | Dismiss | Resign | Probe | Bye
    | Challenge | OtherStore | LeftOut | Barred | Voided | Ready | Stepped | Written | Stacks
    | Summed | WeightsArrived
)  # fmt: skip


class Envelope(Struct, frozen=True):
    """The one type on the wire between agents. Its arrival is an event."""

    sender: str
    address: str
    to: str
    body: Message


# The other events.


class Gone(Struct, frozen=True):
    """Our connection to `address` was refused, which suggests that nothing is there."""

    address: str


class MoreMemory(Struct, frozen=True):
    """This host now has so many bytes free, which is more than it has offered."""

    nbytes: int


class Terminate(Struct, frozen=True):
    """SIGTERM or Ctrl-C: leave at a step's end."""

    interrupted: bool = False  # by Ctrl-C


# Actions. The others are in `requests`: a `Request` is one, and the `Reply` to it is an event.


class Send(Struct, frozen=True):
    address: str
    envelope: Envelope


class StartRanks(Struct, frozen=True):
    """Start the ranks of `plan.hosts[host]`. None are running."""

    plan: GenerationPlan
    host: int
    orders: Orders


class KillRanks(Struct, frozen=True):
    pass


class Show(Struct, frozen=True):
    """Tell the user. Every host is shown the same plans and commits."""

    news: GenerationPlan | Committed | Notice


class Exit(Struct, frozen=True):
    """The last action. The ranks have been killed."""

    result: Result
