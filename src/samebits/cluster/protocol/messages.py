"""What ranks report to their agent, and what agents say to each other."""

from typing import Any

from msgspec import Struct

from samebits import errors
from samebits.cluster.protocol.plans import GenerationPlan, Orders, Peer
from samebits.fleet.messages import Report, Table
from samebits.results.record import StepRecord
from samebits.results.scripts import Script
from samebits.results.spot_checks import Round
from samebits.store.checkpoints.shards import Shard
from samebits.store.log.loading import Loading
from samebits.store.log.parts import Checkpoint
from samebits.trust.faults import Finding as Finding

_KINDS = (errors.Refused, errors.Damaged, errors.Diverged, errors.NonFinite, errors.Unavailable)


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

    `moves` changes with each pass, frame, read or shard, and while a long transfer gets on. A save
    has stood still for `upload_wait` seconds. Ranks that are `held_up` can't train on until a save
    is done.
    """

    generation: int = 0
    moves: int = 0
    upload_wait: float = 0.0
    held_up: bool = False
    part_bytes: int = 1  # of a full checkpoint, that this host writes
    is_reading: bool = False  # from the store
    resends_to: int | None = None  # a rank, while the link to it keeps losing a packet


class Stacks(Struct, frozen=True, tag=True):
    """Where each rank is, unless it only waits for others."""

    generation: int
    by_rank: dict[int, str]


class Trouble(Struct, frozen=True, tag=True):
    """A rank can't go on. `step` is the last one that it finished. The kinds are:

    - "error": it raised `failure`;
    - "damaged": it found the checkpoint damaged while loading it, in the part after `step`. A
      fleet's chain changes, so its hosts name that `part`;
    - "crashed": it died by itself, as in a segmentation fault;
    - "killed": something outside it sent SIGKILL or SIGTERM;
    - "paused": it was stopped for longer than the time-out;
    - "link": it lost its connection to rank `peer`;
    - "stuck": the leader's watchdog found that all are alive and none gets on.

    A `shared` trouble is with a total over all ranks, so all have it, whichever caused it.
    A rank that `miscomputed` got a known answer wrong, as in its self-test.
    An heir with a `missed_hash` rebuilt other bits than those of the committed `step`.
    An owner with `wrong_sums` has a total that doesn't match its frames. If it then failed a
    test of its own, it `adds_wrongly`. A leaf with two results gives a leader `different_sums`.
    """

    generation: int
    kind: str
    failure: Failure
    step: int = 0
    peer: int = -1
    shared: bool = False
    miscomputed: bool = False
    missed_hash: bool = False
    wrong_sums: bool = False
    adds_wrongly: bool = False
    part: Checkpoint | None = None
    different_sums: bool = False

    @property
    def is_wrong_result(self) -> bool:
        """Whether the host computed or held wrong bits, which it may have passed on."""
        wrong = errors.Diverged.exit_code, errors.NonFinite.exit_code
        return self.miscomputed or self.failure.exit_code in wrong

    @property
    def order(self) -> int:
        """Low for a kind that is a cause, and high for one that may only be an effect."""
        kinds = "damaged", "error", "crashed", "killed", "paused", "link", "stuck"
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
    They do so too while it `compares_writes`, because its own are slow.
    A `silence_limit` replaces the time-out for silent hosts, the leader included.
    """

    serial: int
    spec: str
    generation: int
    orders: Orders
    lacks_store: bool = False
    silence_limit: float = 0.0
    compares_writes: bool = False


class Ran(Struct, frozen=True):
    """For how long a host was in the last generation that has ended there.

    If the host `was_dropped`, its fleet went on without it.
    """

    generation: int = 0
    seconds: float = 0.0
    was_dropped: bool = False


class Pong(Struct, frozen=True, tag=True):
    """A member's whole state, as of ping `serial`.

    It has passed on `reports` of its ranks in `generation`, so a loss on the way shows. A `veteran`
    has been in a generation. `spec` is sent only if the leader's differs. It has `waited` so
    many seconds in all for heartbeats that were late. `finding` is the last that its ranks made.
    With `store_hangs`, its ranks are quiet, and the store doesn't answer this host. With
    `reaches_store`, it has just written there, which took `write_seconds`. It has the processes of
    that `fleet`. It repeats what it has `witnessed` until its next generation begins.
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
    admitted: int = 0  # the `entries` of its first `Begin`, which are lower for a longer service
    reaches_store: bool = False
    activity: Activity = Activity()
    interrupted: bool = False  # if it is `leaving` for Ctrl-C, and so works through no notice
    script: Script = Script.ABSENT
    ran: Ran = Ran()
    seconds_left: float | None = None  # if it is `leaving`, and its cloud has named a deadline
    fleet: int = 0
    write_seconds: float | None = None
    witnessed: Trouble | None = None


class Begin(Struct, frozen=True, tag=True):
    """`given` has the job's settings, which a host keeps for when it leads. `amended` go first.

    The log had so many `entries` once it named this host.
    """

    plan: GenerationPlan
    given: dict[str, Any] = {}
    amended: dict[str, Any] = {}
    entries: int = 0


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


class Witness(Struct, frozen=True, tag=True):
    """From a fleet's leader: only I have seen this, so tell the next in case I can't log it."""

    trouble: Trouble


class Dropped(Struct, frozen=True, tag=True):
    """From the leader: the fleet goes on without you, so end your processes."""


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
    is_slow: bool = False  # to reach the store, so that the next leader leaves it out


class Probe(Struct, frozen=True, tag=True):
    """From a new leader to the last generation's hosts: the live ones call, and the dead refuse."""


class Bye(Struct, frozen=True, tag=True):
    """The sender has left for good. A new host at its address may say so for it."""


Progress = Ready | Stepped | WeightsArrived | Written
Message = (
    Hello | Ping | Pong | Begin | Committed | Notice | Dismiss | Resign | Probe | Bye
    | Challenge | OtherStore | LeftOut | Barred | Voided | Ready | Stepped | Written | Stacks
    | Summed | WeightsArrived | Dropped | Table | Report | Witness
)  # fmt: skip


class Envelope(Struct, frozen=True):
    """The one type on the wire between agents. Its arrival is an event."""

    sender: str
    address: str
    to: str
    body: Message
