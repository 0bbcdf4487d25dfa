"""The entries of the run log, and the state that they add up to. `rules` has the fold."""

from collections.abc import Collection
from typing import Any, Literal

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr, replace

from samebits.errors import Diverged
from samebits.results.record import StepRecord
from samebits.store.log.loading import Loading
from samebits.store.log.parts import (
    Checkpoint,
    Descent,
    Hash,
    Host,
    Illegal,
    Lost,
    Number,
    Parent,
    Place,
    Quarantined,
    Release,
    Retention,
    Setbacks,
)
from samebits.trust.early_authors import OldAuthors
from samebits.trust.faults import Checks, Fault, Gap, Passed, Span
from samebits.trust.rechecks import Agreement, Dispute, Rechecks
from samebits.trust.self_tests import FailedTest, SelfTests

ELECTIONS_KEPT = 100  # in a state, which is stored again with every checkpoint


class Start(Struct, frozen=True, tag="start"):
    """The first entry. A fork has a parent, and starts from its own copy of a checkpoint.

    `spec` and `sources` are the hashes of two files, which can be too large to repeat in states.
    The `doubted` hostnames were barred or suspected in the parent, and others on `probation`.
    A replay's scratch run may start from another run's increment, which is built on that `chain`.
    """

    spec: Hash
    sources: Hash | None = None
    parent: Parent | None = None
    origin: Checkpoint | None = None
    descent: Descent | None = None
    doubted: tuple[str, ...] | UnsetType = UNSET
    probation: tuple[str, ...] | UnsetType = UNSET
    chain: tuple[Checkpoint, ...] | UnsetType = UNSET


class Generation(Struct, frozen=True, tag="generation"):
    """An election and a fence: from here on, no earlier generation can commit anything.

    `streaks` has the steps that were trained between the latest failures, and since the last.
    `settings` has its hosts' that are not at their defaults, by dotted key, without amendments.

    After a restore, folders may have numbers that the log doesn't know, which are `skipped`. If no
    kept checkpoint is whole, the log keeps a `revived` one again, which has its step's digest.

    `cores` and `nodes` say which ones each machine's hosts have, or last had. The `thinned`
    machines have lost some. It hands on their `marks`, and if it has no spot checks, those of all
    machines before it.

    If its hosts take the fleet's step, their processes began in the generation `fleet`. That is an
    earlier one if only the leader is new. In a state, its hosts are those of the last `Members`,
    which followed step `members_after`.
    """

    number: Number
    leader: str
    hosts: tuple[Host, ...]
    checkpoint: Checkpoint | None
    layout: dict[str, Any] = {}
    cause: str = ""
    versions: dict[str, str] = {}
    retention: Retention | None = None
    quarantined: tuple[Quarantined, ...] = ()
    streaks: tuple[Number, ...] = ()
    settings: dict[str, Any] = {}
    skipped: Number = 0
    revived: bool = False
    thinned: tuple[str, ...] = ()
    held_out: Hash | None = None  # of a file, if its hosts brought other than the run's first
    marks: dict[str, Number] = {}
    cores: dict[str, tuple[str, ...]] = {}
    nodes: dict[str, tuple[Span, ...]] | UnsetType = UNSET  # of the graph, unless it has them all
    workers: tuple[str, ...] = ()  # the hostnames of those with ranks, spot-checked or not
    authors: tuple[Gap, ...] = ()  # the steps that each machine committed before it
    old_authors: OldAuthors | UnsetType = UNSET  # those that no longer fit in `authors`
    release: Release | UnsetType = UNSET
    setbacks: Setbacks | UnsetType = UNSET
    fleet: Number | UnsetType = UNSET
    members_after: Number | UnsetType = UNSET

    @property
    def hosts_since(self) -> int:
        """The step after which it has had just these hosts."""
        return self.members_after or (self.checkpoint.step if self.checkpoint else 0)

    @property
    def hostnames(self) -> dict[str, None]:
        """The hostnames of the hosts that are spot-checked, in order."""
        return dict.fromkeys(host.hostname for host in self.hosts if host.hostname)


class Members(Struct, frozen=True, tag="members", omit_defaults=True):
    """Changes the hosts of a live fleet, which may all have a part in its next steps.

    A host is named before it gets any work, and until the steps that were open when it went are
    committed. One that has gone has no address. The fields from `hosts` on replace those of the
    generation.
    """

    generation: Number
    cause: str
    hosts: tuple[Host, ...]
    workers: tuple[str, ...]
    layout: dict[str, Any] = {}
    quarantined: tuple[Quarantined, ...] = ()
    thinned: tuple[str, ...] = ()
    marks: dict[str, Number] = {}
    cores: dict[str, tuple[str, ...]] = {}
    nodes: dict[str, tuple[Span, ...]] | UnsetType = UNSET
    authors: tuple[Gap, ...] = ()
    old_authors: OldAuthors | UnsetType = UNSET

    @staticmethod
    def of(changed: Generation, cause: str) -> "Members":
        """From the entry that a generation with those hosts would have."""
        return Members(changed.number, cause, **{x: getattr(changed, x) for x in _OF_HOSTS})

    def applied_to(self, generation: Generation, step: int) -> Generation:
        return replace(generation, members_after=step, **{x: getattr(self, x) for x in _OF_HOSTS})


_OF_HOSTS = Members.__struct_fields__[2:]


class Steps(Struct, frozen=True, tag="steps", omit_defaults=True):
    """Commits consecutive steps. Steps that are redone after a resume are recorded again."""

    generation: Number
    records: tuple[StepRecord, ...]
    passed: Passed | None = None
    loading: Loading | None = None  # in a generation's first, if several hosts loaded a checkpoint

    def __post_init__(self) -> None:
        for r in self.records:
            if not (0 <= r.step < 2**48 and 0 <= r.tokens < 2**63 and 0 <= r.seconds < 2**37):
                raise Illegal(f"step {r.step} has an impossible number of tokens or seconds")


class Saved(Struct, frozen=True, tag="saved"):
    """Commits a manifest. If it makes up for a chain's lost file, it has the `broken_base`."""

    checkpoint: Checkpoint
    broken_base: Place | UnsetType = UNSET


class Retired(Struct, frozen=True, tag="retired"):
    """Allows checkpoints to be deleted. With `damage` they are set aside, and files stay."""

    checkpoints: tuple[Checkpoint, ...]
    damage: str = ""


class Pinned(Struct, frozen=True, tag="pinned"):
    """Keeps the checkpoints of these steps for good."""

    pinned: tuple[Number, ...]


class RowsLost(Struct, frozen=True, tag="rows_lost"):
    """All the steps of a fed run whose rows `recover` has given up."""

    lost_rows: tuple[Gap, ...]


class Swept(Struct, frozen=True, tag="swept"):
    """Sweeps have passed on these hostnames, whose spot checks had differed."""

    swept: tuple[str, ...]


class Readmitted(Struct, frozen=True, tag="readmitted"):
    """A user states that the machines with these hostnames are repaired.

    Like every entry that bears on unproven steps, it has the state's new `rechecks`, which
    `trust.evidence` fills in.
    """

    readmitted: tuple[str, ...]
    rechecks: Rechecks | UnsetType = UNSET


class SelfTestFailed(Struct, frozen=True, tag="self_test_failed"):
    """A host has got a known answer wrong."""

    failed: FailedTest
    rechecks: Rechecks | UnsetType = UNSET


class Redone(Struct, frozen=True, tag="redone"):
    """The steps of a redo that `agreed` with the log, and the one that is `disputed`.

    A recheck can go on from the checkpoint that it has `rechecked`.
    """

    agreed: Agreement | None = None
    disputed: Dispute | None = None
    rechecked: Checkpoint | None = None
    rechecks: Rechecks | UnsetType = UNSET


class Unproven(Struct, frozen=True, tag="unproven"):
    """Restates what is unproven, after evidence or a proof that has no entry of its own."""

    rechecks: Rechecks


class Vouched(Struct, frozen=True, tag="vouched"):
    """A user states that the steps are right whose evidence an earlier release had dropped."""

    reason: str
    rechecks: Rechecks


class Ended(Struct, frozen=True, tag="ended"):
    """A generation ended on purpose. One that crashes leaves no such entry.

    It may have failed because a redone step `differed`, and nothing could tell which try was wrong.
    In a search for older wrong steps, that is the last cleared step up to the one that did.
    """

    generation: Number
    outcome: Literal["finished", "stopped", "failed"]
    cause: str = ""
    exit_code: int = 0
    differed: Number = 0


class Rewound(Struct, frozen=True, tag="rewound"):
    """Voids the steps and checkpoints after `step`. `lost` lists damaged entries given up on.

    With a `fault`, the leader wrote it because of a wrong result. Unless it `settles` them first,
    as every release after 0.3.0 does, amendments that are still open go back with the run.

    `recover` writes one that `repeats` each void that a restored log lacks, and one with the whole
    state that the run has `adopted`. That may go on from a checkpoint which it has `found` past the
    log's end. Release 0.4.0 wrote such a checkpoint with no state.
    """

    step: Number
    reason: str = ""
    lost: tuple[Lost, ...] = ()
    fault: Fault | None = None
    settles: bool = False
    found: Checkpoint | None = None
    records: tuple[StepRecord, ...] | UnsetType = UNSET  # of rewound steps that it takes back
    repeats: bool = False
    adopted: "RunState | None" = None
    outdated: Number = 0  # by a user's rewind, which may be unable to mark those folders
    reopens_voids: bool = True  # that the run had trained past. A user's rewind no longer does.
    rechecks: Rechecks | UnsetType = UNSET  # as in `Readmitted`


class Amended(Struct, frozen=True, tag="amended"):
    """Gives the steps `after` one another spec, of `steps` in all, and other `sources`.

    With None, `after` becomes the step at which the live generation ends, which is `by` a step if
    that is given. `settings` has all that any amendment has set, by dotted key. Only the first
    `kept` amendments stay. Release 0.3.0 didn't say, and kept all but those that begin later.

    If the live generation follows a withdrawn amendment, this one `halts` that generation.
    One that was given no step holds `at_once` for the fleet, wherever the run is rewound to.
    """

    after: Number | None
    spec: Hash
    sources: Hash
    steps: Number
    settings: dict[str, Any] = {}
    changes: tuple[str, ...] = ()
    reason: str = ""
    kept: Number | None = None
    by: Number | None = None
    halts: Number | UnsetType = UNSET
    at_once: bool | UnsetType = UNSET

    def describe(self) -> str:
        step = "the next step to compute" if self.after is None else f"step {self.after + 1}"
        reason = f" ({self.reason})" if self.reason else ""
        return f"Amended from {step}{reason}: {'; '.join(self.changes) or 'no later changes'}."


# These commit no step or checkpoint, and a live generation goes on after them.
Remark = Pinned | RowsLost | Swept | Readmitted | SelfTestFailed | Redone | Unproven | Vouched
Entry = Start | Generation | Members | Steps | Saved | Retired | Remark | Ended | Rewound | Amended


class RunState(Struct, frozen=True):
    """What a log's first `entries` entries add up to.

    `step` is the last committed step. `position` is the last one that the current generation has
    reached, which is less while it redoes steps. Only a `live` generation can commit.
    `elections` are the slots of the latest generation entries, whose own states lead to the rest.
    """

    entries: Number = 0
    start: Start | None = None
    generation: Number = 0
    current: Generation | None = None
    live: bool = False
    ended: Ended | None = None
    step: Number = 0
    position: Number = 0
    checkpoints: tuple[Checkpoint, ...] = ()
    voided: tuple[Checkpoint, ...] = ()
    lost: tuple[Lost, ...] = ()
    elections: tuple[Number, ...] = ()
    damaged: tuple[Checkpoint, ...] = ()
    checks: Checks = Checks()
    amendments: tuple[Amended, ...] = ()
    followed: Number = 0  # how many of them the last generation began with
    self_tests: SelfTests = SelfTests()
    rechecked: Checkpoint | None = None  # from which a recheck goes on; nothing else uses it
    rechecks: Rechecks = Rechecks()
    outdated: Number = 0  # the last generation whose folders a recovery or a rewind has seen
    needed: tuple[Checkpoint, ...] = ()  # retired, but later increments are built on their files
    # A step of a fed run, and its rows' hash. The files lead back from there to all committed rows.
    fed: tuple[Number, Hash] | UnsetType = UNSET
    broken_bases: tuple[Place, ...] | UnsetType = UNSET  # They may be damaged.

    def __post_init__(self) -> None:
        # Releases up to 0.4.0 stored them all.
        force_setattr(self, "elections", self.elections[-ELECTIONS_KEPT:])

    def is_lost(self, slot: int) -> bool:
        return any(gap.index <= slot < gap.index + gap.count for gap in self.lost)

    @property
    def all_amendments(self) -> tuple[Amended, ...]:
        """Each with the step that it has, or would have if the live generation ended now."""
        return settled(self).amendments

    def amendments_through(self, step: int) -> tuple[Amended, ...]:
        """The amendments that hold once the run has reached `step`, and so for the next step."""
        return tuple(each for each in self.all_amendments if (each.after or 0) <= step)

    def amendments_before(self, step: int) -> tuple[Amended, ...]:
        """The amendments that `step` itself was computed with, or will be."""
        return self.amendments_through(step - 1)

    def boundary(self, step: int) -> int | None:
        """The last step of a generation that starts after `step`, if an amendment follows it."""
        later = self.all_amendments[len(self.amendments_through(step)) :]
        return later[0].after if later else None

    def length(self, first: int) -> int:
        """The step at which the run ends, if its first spec has `first` steps."""
        return self.amendments[-1].steps if self.amendments else first

    def is_finished(self, first: int) -> bool:
        """A kill can leave no entry that says so, and an amendment can outdate one that does."""
        return self.saved >= self.length(first)

    @property
    def unfollowed(self) -> tuple[Amended, ...]:
        return self.amendments[self.followed :]

    def is_amended_before(self, step: int) -> bool:
        """Whether an amendment that the live generation doesn't have may begin before `step`."""
        return any(each.after is None or each.after < step for each in self.unfollowed)

    def follows_withdrawn(self, kept: int) -> bool:
        """Whether only a new amendment could halt the live generation, if the first `kept` stay."""
        halted = any(each.halts == self.generation for each in self.amendments[kept:])
        return self.live and (kept < self.followed or halted)

    def may_commit(self, step: int) -> bool:
        """Whether the live generation's spec is that of `step`."""
        limits = (each.by if each.after is None else each.after for each in self.unfollowed)
        return all(limit is None or step <= limit for limit in limits)

    @property
    def settings(self) -> dict[str, Any]:
        """The settings that amendments have set by now."""
        due = self.amendments_through(self.step)
        settings = due[-1].settings if due else {}
        for each in self.amendments[len(due) :]:
            if each.at_once:
                keys = (key for key in each.settings if key.startswith(("cluster.", "layout.")))
                settings = settings | {key: each.settings[key] for key in keys}
        return settings

    @property
    def amended_keys(self) -> Collection[str]:
        """The settings that any amendment sets, due or not. A host may give any value for them."""
        return self.amendments[-1].settings.keys() if self.amendments else ()

    @property
    def boundaries(self) -> tuple[Checkpoint, ...]:
        """The checkpoints at which amendments begin. A replay starts again at each."""
        steps = {each.after for each in self.amendments}
        full = {each.step for each in self.full_checkpoints}
        found = (each for each in self.checkpoints if each.step in steps)
        return tuple(each for each in found if not (each.is_increment and each.step in full))

    @property
    def retention(self) -> Retention | None:
        return self.current.retention if self.current else None

    @property
    def stored(self) -> tuple[Checkpoint, ...]:
        """The checkpoints whose files samebits doesn't delete."""
        voided = (c for c in self.voided if not self.checks.discarded(c.step, c.generation))
        return (*self.checkpoints, *voided, *self.damaged)

    @property
    def with_files(self) -> tuple[Checkpoint, ...]:
        """The `stored` checkpoints, and the ones that they are built on."""
        return (*self.stored, *self.needed)

    @property
    def full_checkpoints(self) -> tuple[Checkpoint, ...]:
        return tuple(each for each in self.checkpoints if not each.is_increment)

    @property
    def fault(self) -> Fault | None:
        """The wrong result that ended the last generation, if one did."""
        return next((f for f in self.checks.faults[-1:] if f.ended == self.generation), None)

    @property
    def under_way(self) -> bool:
        """Whether the last generation's hosts are still at work, unless they have crashed."""
        return self.live or bool(self.fault and not self.fault.stops)

    @property
    def ending(self) -> Ended | None:
        """How the last generation ended. One entry both voids steps and stops the job."""
        if (fault := self.fault) and fault.stops:
            text = f"{fault.text} {fault.advice}"
            return Ended(self.generation, "failed", text, Diverged.exit_code)
        return self.ended

    @property
    def latest(self) -> Checkpoint | None:
        """The checkpoint to resume from: the last in log order, not the highest step."""
        return self.checkpoints[-1] if self.checkpoints else None

    @property
    def saved(self) -> int:
        """The step of `latest`, or 0."""
        return self.latest.step if self.latest else 0

    @property
    def origin(self) -> Checkpoint | None:
        return self.start.origin if self.start else None

    @property
    def first_step(self) -> int:
        """The step whose state the run began with: 0, or more for a fork."""
        return self.origin.step if self.origin else 0


def settled(state: RunState) -> RunState:
    """The state if the live generation ends now: amendments that wait for that get their step."""
    placed, step = [], state.step
    for each in state.amendments:
        placed.append(replace(each, after=step) if each.after is None else each)
        step = max(step, each.after or 0)  # A rewind may have gone back before an earlier one.
    return replace(state, amendments=tuple(placed))
