"""What the leader and the hosts of a fleet tell each other: a `Table` and a `Report`.

Both describe a state and never an event, so one that is lost, late or repeated does no harm. Each
leaves out the large parts that the other side has said it has.
"""

from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from samebits.optim.noise import Noise
from samebits.optim.optimizer import Decision
from samebits.optim.quanta import Try
from samebits.results.spot_checks import Difference, Turns
from samebits.results.worst_rows import Worst
from samebits.store.checkpoints.shards import Shard
from samebits.store.log.parts import Checkpoint

# Exact sums by name, and their counts. They are too large for MessagePack, and so in decimal.
NamedSums = dict[str, tuple[str | None, int]]


class Serial(NamedTuple):
    """Orders all that leaders say. A new leader has a later generation."""

    generation: int = 0
    number: int = 0


class TryId(NamedTuple):
    """Names a try of a step by all that decides its frames.

    `inputs` is a hash of the fleet's first generation, the amended spec, every shard's weights and
    quanta, and the try's floors. A held-out pass is named likewise, with a `step` of `masters_of`.
    """

    step: int
    inputs: bytes

    @property
    def is_held_out(self) -> bool:
        return self.step < 0

    def name_of(self, leaf: int) -> str:
        if self.is_held_out:
            return f"held-out leaf {leaf} of step {masters_of(self.step)}"
        return f"leaf {leaf} of step {self.step}"


def masters_of(step: int) -> int:
    """Stands for a step's number where the master weights after `step` are meant.

    It is minus the next step, whose weights they differ least from, and whose copy they borrow.
    The function is its own inverse.
    """
    return -(step + 1)


# The table


class Member(Struct, frozen=True, array_like=True):
    """A host that the log names. Other hosts dial its `address`, where it proves its `key`.

    If its machine `is_suspect`, now or earlier in the run, it tests every frame that it adds.
    """

    name: str
    address: str
    key: bytes
    hostname: str = ""
    is_suspect: bool = False


class Ownership(Struct, frozen=True, array_like=True):
    """A host's turn with a shard. Until it has the state, any `donor` keeps its own for it."""

    host: str
    tenure: Serial
    donor: str = ""


class Roster(Struct, frozen=True):
    """The hosts, the owner of each shard by its number, and the `judges` of spot checks."""

    members: tuple[Member, ...]
    owners: tuple[Ownership, ...]
    judges: tuple[str, ...] = ()


class OpenStep(Struct, frozen=True):
    """A step whose leaves may be computed. `weights` has a hash of what it reads of each shard.

    The leaves of a held-out pass make no frames. They score so many `rows` of each held-out set.
    """

    id: TryId
    attempt: Try
    weights: tuple[bytes, ...]
    rows: tuple[int, ...] = ()


class Commit(Struct, frozen=True):
    """The last committed `step`, and the `chain` from which any shard of it can be rebuilt.

    The chain is empty until the initial state is saved. `states` has a hash of each shard's part of
    the digest, once the leader has seen those parts add up to the committed one.
    The first `open` step `is_computed` once it is decided, for as long as no total lacks a leaf.
    Once it is prepared too, hosts begin its `held_out` pass, or else the step `ahead`, which its
    commit would open. No frame of that one leaves a host until it is open.
    """

    step: int
    chain: tuple[Checkpoint, ...]
    states: tuple[bytes, ...] = ()
    open: tuple[OpenStep, ...] = ()
    held_out: OpenStep | None = None
    is_computed: bool = False
    ahead: OpenStep | None = None

    @property
    def passes(self) -> tuple[OpenStep, ...]:
        return (*self.open, *filter(None, (self.ahead, self.held_out)))

    @property
    def to_compute(self) -> tuple[OpenStep, ...]:
        return self.passes[1:] if self.is_computed else self.passes


class Decided(Struct, frozen=True):
    """What owners are to prepare from their totals of that try. `hash` is the decision's."""

    id: TryId
    decision: Decision
    hash: bytes
    is_scored: bool = False


class Save(Struct, frozen=True):
    """A full save of a committed step. The owners of the `missing` shards are to write them.

    While it `waits`, they begin no further file of it.
    """

    step: int
    missing: tuple[int, ...]
    waits: bool = False


class Claim(Struct, frozen=True, array_like=True):
    """A parcel that a host is to compute: `count` leaves from this `leaf` on, sent as one sum."""

    serial: Serial
    id: TryId
    leaf: int
    count: int = 1

    @property
    def leaves(self) -> range:
        return range(self.leaf, self.leaf + self.count)


class Conclusion(Struct, frozen=True, array_like=True):
    """What the leader made of a try's totals, for its own host to have checked by another.

    `decisions.redo` must give that `hash` for the `grounds`.
    """

    hash: str
    grounds: bytes


class Table(Struct, frozen=True, tag=True, omit_defaults=True):
    """From the leader to one host. A part that is None is as in the last table that it had `seen`.

    The leader has `heard` the host's report of that number. `claims` has those that are news.
    Files are named for the generation of `serial`, so a new leader needs them written again.
    While the fleet `has_leaves_left`, nobody waits for an update, so passes go on beside it.
    A host that `is_leaving` cuts its parcels short.
    The step that is `digest_only` ends a replay, so it gets no increment.
    A host that can be ready for only one step gets ready for the `wanted_step`, or else the older.
    """

    serial: Serial
    heard: int
    roster: Roster | None = None
    commit: Commit | None = None
    decided: Decided | None = None
    saves: tuple[Save, ...] | None = None
    claims: tuple[Claim, ...] = ()
    has_leaves_left: bool | None = None
    conclusions: tuple[Conclusion, ...] = ()
    is_leaving: bool = False
    digest_only: int = 0
    wanted_step: int = 0

    def after(self, last: "Table") -> "Table":
        """This table with all its parts, and only the claims that `last` can't have had."""
        has_left = self.has_leaves_left
        return replace(
            self,
            roster=self.roster or last.roster,
            commit=self.commit or last.commit,
            decided=self.decided or last.decided,
            saves=last.saves if self.saves is None else self.saves,
            has_leaves_left=last.has_leaves_left if has_left is None else has_left,
            claims=tuple(claim for claim in self.claims if claim.serial > last.serial),
        )


# The report


class Hashes(Struct, frozen=True, array_like=True):
    """A shard's part of a step's digest, and hashes of what each of the open steps reads."""

    digest: bytes
    weights: tuple[bytes, ...]


class _OfShard(Struct, frozen=True, array_like=True, tag=True):
    """What an owner says of a shard. It counts only while that tenure lasts."""

    shard: int
    tenure: Serial


class Settled(_OfShard, frozen=True):
    """The owner has the state after `step`."""

    step: int
    hashes: Hashes


class Added(_OfShard, frozen=True):
    """The total has every term of these leaves: a bit for each, the lowest first."""

    id: TryId
    leaves: bytes


class Summed(_OfShard, frozen=True):
    """The total is whole. `squares` is None if it isn't finite, and `flags` are its frames'.

    `peak` is the gradient's, and `coarsest` the largest quantum of the try.
    """

    id: TryId
    squares: str | None
    peak: float
    coarsest: float
    flags: int
    named: NamedSums = {}
    noise: Noise = Noise()


class Stored(_OfShard, frozen=True):
    """The whole total is durable. Shard 0's owner stores the decision too, and gives its hash."""

    id: TryId
    files: tuple[Shard, ...]
    decided: bytes = b""


class Prepared(_OfShard, frozen=True):
    """The decision with that hash would give these. The state is still that of the step before.

    If the step is scored, `masters` is the hash of what its held-out pass reads.
    """

    id: TryId
    decided: bytes
    hashes: Hashes
    masters: bytes = b""


class Written(_OfShard, frozen=True):
    """The shard's part of a full save is durable."""

    step: int
    files: tuple[Shard, ...]


Fact = Settled | Added | Summed | Stored | Prepared | Written


class LeafResult(Struct, frozen=True, array_like=True):
    """What a leaf gives besides its frames, and the `seconds` that its passes took.

    If a row of it holds NaN or an infinity, `bad_data` is the error for a step that isn't finite.
    """

    loss: float
    targets: int
    named: NamedSums
    worst: Worst
    seconds: float
    bad_data: str = ""


class Leaf(Struct, frozen=True, array_like=True):
    """A claimed leaf of an open try. It has no `result` until its parcel's passes have ended.

    While it is `coming`, the host will bring every frame of it to any owner that lacks one. It is
    `among` so many in its parcel. One that is alone, and under way, has `made` that part of its
    frames.
    """

    id: TryId
    leaf: int
    coming: bool = True
    result: LeafResult | None = None
    among: int = 1
    made: float | None = None


class Checked(Struct, frozen=True, omit_defaults=True):
    """A host's spot checks so far. A check's turn is the first step that was not committed yet.

    `turns` has the last three of each kind on all of its processes. Before step `others` they made
    no call of another kind. Some work up to step `lapsed` will never be checked. The host `owes`
    checks for which it needs a leaf. It has had the leader's conclusions `confirmed`, by hash.
    Once it has seen a piece that `differs`, nothing more may be committed.
    """

    turns: Turns = {}
    others: int = 0
    agreed: int = 0
    lapsed: int = 0
    owes: bool = False
    confirmed: tuple[str, ...] = ()
    differs: bool = False


MOST_UNHEARD = 2000  # the length of a host's reports on their way, from which it waits


class Report(Struct, frozen=True, tag=True, omit_defaults=True):
    """From a host to the leader. It answers the table that the host has `seen`.

    `facts` has those that changed after the report that the table's leader had heard, and a leader
    that has heard none gets the last `roster` and `commit` too. The host has `room` for so many
    more parcels, of the steps that it is `ready` for. Its transfers with the `stalled` hosts don't
    move. `moves` grows whenever its work on a shard gets on, as by a file or an update. It
    can own a `capacity` of so many values, or with None all shards. So many of its `replicas` have
    `sums`, for parcels of several leaves.
    """

    number: int
    seen: Serial
    facts: tuple[Fact, ...] = ()
    leaves: tuple[Leaf, ...] = ()
    room: int = 0
    ready: tuple[int, ...] = ()
    stalled: tuple[str, ...] = ()
    moves: int = 0
    roster: Roster | None = None
    commit: Commit | None = None
    checked: Checked = Checked()
    capacity: int | None = None
    sums: int = 0
    replicas: int = 1
    overdue: tuple[str, ...] = ()  # the hosts that are late with weights for it

    @property
    def length(self) -> int:
        """How many items the leader has to read."""
        return len(self.facts) + len(self.leaves) + (len(self.roster.owners) if self.roster else 0)


class Differed(Struct, frozen=True, tag=True):
    """From a host to its own agent: a piece had two results. They number their `hosts` as here.

    It comes `unsettled` before any third host is asked, and again with that one's result.
    """

    generation: int
    hosts: tuple[Member, ...]
    difference: Difference
    unsettled: bool = False
