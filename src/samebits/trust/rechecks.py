"""What the log knows of rechecks: committed steps that were computed again, only to compare."""

from collections.abc import Collection, Iterable

from msgspec import Struct
from msgspec.structs import replace

from samebits.trust.doubts import STEPS_TO_LIFT_DOUBT, Doubt
from samebits.trust.faults import Count, Gap, machine_of, share_cores

ANY_MACHINE = ""  # as a hostname: the log doesn't know which machine it was
LOGGED = ""  # as a difference: the result that the log has
UNSETTLED = "a spot check differed"  # as a cause: it accuses nobody, since a void is to follow
TWO_LOADS = "Hosts have loaded one checkpoint to two digests."  # as a difference
TRIES_KEPT = 16


def rebuilt(step: int) -> str:
    """As a difference: an heir's, which is of one shard, so that no redo can repeat it."""
    return f"An heir rebuilt a shard of step {step} with other bits than the log has."


def wrong_total(step: int, adds_wrongly: bool) -> str:
    """As a difference: an owner's total that failed its check, with no second result."""
    sequel = ", and it then failed a test of adding" if adds_wrongly else ""
    return f"An owner's total of step {step} was not the sum of its frames{sequel}."


class Agreement(Struct, frozen=True, omit_defaults=True):
    """A recheck found nothing against the steps from `first` to `last`.

    The log had no record of those after `compared`, and the others after `proven` were skipped.
    The state adds its `generation`, and the hostnames of its `machines`. If it was impossible,
    release 0.5.0 logged the first step that it was to prove as `given_up`.
    A `provisional` one decides no dispute, since other machines are yet to be heard.
    """

    first: Count
    last: Count
    proven: Count = 0
    machines: tuple[str, ...] = ()
    given_up: Count = 0
    compared: Count = 0
    provisional: bool = False
    generation: Count = 0

    def through(self, step: int) -> "Agreement":
        last, proven, compared = (min(x, step) for x in (self.last, self.proven, self.compared))
        return replace(self, last=last, proven=proven, compared=compared)

    def was_without(self, hostname: str) -> bool:
        """Whether no host of that machine took part."""
        return machine_of(hostname) not in map(machine_of, self.machines)


class Dispute(Struct, frozen=True):
    """A committed step that has had two results, and its latest redo.

    `places` has the name and hostname of each host with ranks in that redo, in order.
    Once the `difference` is `confirmed`, the log's result is the wrong one.
    `recover` has `repeated` one that a restored log lacked, which may be of another history's step.

    Its entry puts the `doubted` hostnames in doubt. The `authors` answer for the log's result,
    and there are none if other evidence already points at one of them.
    Only release 0.5.0 set `idle`, `agreed` and `flips`.
    """

    step: Count
    difference: str
    places: tuple[tuple[str, str], ...]
    idle: tuple[str, ...] = ()
    agreed: bool = False
    flips: Count = 0
    confirmed: bool = False
    repeated: bool = False
    doubted: tuple[str, ...] = ()
    authors: tuple[str, ...] = ()

    @property
    def hostnames(self) -> tuple[str, ...]:
        return tuple(sorted({hostname for _, hostname in self.places}))

    @property
    def is_of_a_total(self) -> bool:
        return self.difference in (wrong_total(self.step, False), wrong_total(self.step, True))

    def doubt_about(self, hostnames: Iterable[str], after: int) -> Doubt:
        owed = dict.fromkeys(hostnames, STEPS_TO_LIFT_DOUBT)
        return Doubt(self.step, self.difference, owed, after)


class Suspicion(Struct, frozen=True, omit_defaults=True):
    """The `steps` that some evidence against the `suspects` has left unproven, by machine.

    A machine's step stays here until a recheck without that machine has given the log's digest.
    The suspects' `cleared` steps need no recheck, but are unproven as long as any other is.
    A machine that was `readmitted` since may redo its own steps, which can only show them wrong.
    Once it has `repeated` them, a job that has no other machine for them trains on.

    If the suspects gave one of a `disputed` step's results, which has this `difference`, the
    suspicion ends as soon as that result is known to be the right one.
    An earlier release had `dropped` its evidence, so a user may vouch for the steps.
    """

    cause: str
    suspects: tuple[str, ...]
    steps: tuple[Gap, ...] = ()
    cleared: tuple[Gap, ...] = ()
    readmitted: tuple[str, ...] = ()
    disputed: Count = 0
    difference: str = LOGGED
    repeated: tuple[Gap, ...] = ()
    dropped: bool = False


class EarlierTry(Struct, frozen=True):
    """Steps that a log of so many `entries` had, and a user then rewound, by their `authors`.

    Or else a step that those machines found not to be `finite`, which the log never had.
    """

    entries: Count
    authors: tuple[Gap, ...]
    finite: bool = True

    @property
    def last(self) -> int:
        return max((gap.last for gap in self.authors), default=0)


class MissedLoad(Struct, frozen=True):
    """These machines loaded the increment at `place`, and got another digest than it has.

    `text` has that digest, in the words of a `fleet` or in those of lockstep.
    """

    place: tuple[Count, Count]
    fleet: bool
    text: str
    hostnames: tuple[str, ...]


class Rechecks(Struct, frozen=True, omit_defaults=True):
    """The agreements, the last dispute since a step was committed, and what is still in question.

    `doubts` are about machines, and `suspicions` about steps. Releases up to 0.5.0 stored no
    suspicions, and `old_rechecks` works them out. Only 0.5.0 set `given_up`.
    `accused` has the last generation in which each hostname was suspected. It is for the states
    that have left the run, by a fork or a rewind. `replayed` has the agreements on steps of the
    runs that this one began from, by the digest that they led to.
    """

    agreements: tuple[Agreement, ...] = ()
    dispute: Dispute | None = None
    given_up: Count = 0
    doubts: tuple[Doubt, ...] = ()
    suspicions: tuple[Suspicion, ...] | None = None
    accused: dict[str, Count] = {}
    earlier: tuple[EarlierTry, ...] = ()  # since the last evidence of a wrong result
    replayed: dict[str, tuple[Agreement, ...]] = {}
    has_dropped_endings: bool = False  # See `old_endings`.
    missed_loads: tuple[MissedLoad, ...] = ()  # until another load of that increment differs

    @property
    def doubted(self) -> set[str]:
        return {name for doubt in self.doubts if not doubt.probation for name in doubt.owed}

    def owed_by(self, hostnames: Collection[str]) -> int:
        """The most right steps that any of these has yet to show, or 0 if none is in doubt."""
        owed = (each for doubt in self.doubts for each in doubt.owed.items())
        theirs = (steps for name, steps in owed if any(share_cores(name, h) for h in hostnames))
        return max(theirs, default=0)

    def with_doubts(self, doubts: Iterable[Doubt]) -> "Rechecks":
        return replace(self, doubts=tuple(doubt for doubt in doubts if doubt.owed))

    def with_agreements(self, agreements: Iterable[Agreement]) -> "Rechecks":
        return replace(self, agreements=tuple(a for a in agreements if a.first <= a.last))

    def plus_agreement(self, new: Agreement) -> "Rechecks":
        """The rechecks with `new` in place of the same recheck's earlier progress."""
        others = (each for each in self.agreements if each != new.through(each.last))
        return self.with_agreements((*others, new))

    def plus_try(self, earlier: EarlierTry) -> "Rechecks":
        return replace(self, earlier=(*self.earlier, earlier)[-TRIES_KEPT:])

    def without_misses(self, misses: Collection[MissedLoad]) -> "Rechecks":
        return replace(self, missed_loads=tuple(x for x in self.missed_loads if x not in misses))

    def without_doubts_about(self, hostnames: Iterable[str]) -> "Rechecks":
        enough = dict.fromkeys(hostnames, STEPS_TO_LIFT_DOUBT)
        return self.with_doubts(doubt.after_right_steps(enough) for doubt in self.doubts)
