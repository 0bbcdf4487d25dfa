"""What the log knows of rechecks: committed steps that were computed again, only to compare."""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from samebits.store.faults import Count, Suspect, share_cores


class Agreement(Struct, frozen=True, omit_defaults=True):
    """A recheck found nothing against the steps from `first` to `last`.

    Those after `proven` show nothing: they were skipped, or there was no way to compare them.
    The fold adds the `machines` that proved the others. If the recheck was impossible, `given_up`
    is the first step that it was to prove.
    """

    first: Count
    last: Count
    proven: Count = 0
    machines: tuple[str, ...] = ()
    given_up: Count = 0

    def through(self, step: int) -> "Agreement":
        return replace(self, last=min(self.last, step), proven=min(self.proven, step))


class Dispute(Struct, frozen=True):
    """A committed step that has had two results, and its latest redo.

    `places` has the name and hostname of each host with ranks in that redo, in order, and `idle`
    the names of the others. `flips` counts how often these same hosts have changed their result.
    Once the `difference` is `confirmed`, the log's result is the wrong one.
    `recover` has `repeated` one that a restored log lacked, which may be of another history's step.
    """

    step: Count
    difference: str
    places: tuple[tuple[str, str], ...]
    idle: tuple[str, ...] = ()
    agreed: bool = False  # if that redo gave the log's result, and an earlier one the difference
    flips: Count = 0
    confirmed: bool = False
    repeated: bool = False

    @property
    def hosts(self) -> set[str]:
        return {*(name for name, _ in self.places), *self.idle}


class Rechecks(Struct, frozen=True, omit_defaults=True):
    """The agreements, and the last dispute since a step was committed.

    `given_up` is the first unproven step that training went on from, or 0.
    """

    agreements: tuple[Agreement, ...] = ()
    dispute: Dispute | None = None
    given_up: Count = 0

    def covers(self, step: int) -> bool:
        return any(each.first <= step <= each.last for each in self.agreements)

    def after_agreement(self, new: Agreement) -> "Rechecks":
        """It replaces the progress that the same recheck has logged before."""
        others = (a for a in self.agreements if a != new.through(a.last))
        given_up = min(filter(None, (self.given_up, new.given_up)), default=0)
        return replace(self, agreements=_not_empty((*others, new)), given_up=given_up)

    def after_dispute(self, dispute: Dispute) -> "Rechecks":
        step = dispute.step
        cut = (a.through(step - 1) if a.first <= step else a for a in self.agreements)
        return Rechecks(_not_empty(cut), dispute, self.given_up)

    def after_accusing(self, hosts: Iterable[Suspect]) -> "Rechecks":
        """A bad machine may have agreed with its own wrong steps."""
        accused = [host.hostname for host in hosts]
        trusted = (
            each
            for each in self.agreements
            if not any(share_cores(one, other) for one in accused for other in each.machines)
        )
        return replace(self, agreements=tuple(trusted))

    def after_rewind(self, step: int, is_void: bool) -> "Rechecks":
        """A user's rewind checks nothing, so a dispute outlasts its step as evidence."""
        dispute = self.dispute
        if dispute and dispute.step > step:
            dispute = None if is_void else replace(dispute, confirmed=False)
        agreements = _not_empty(each.through(step) for each in self.agreements)
        return Rechecks(agreements, dispute, self.given_up if self.given_up <= step else 0)


def _not_empty(agreements: Iterable[Agreement]) -> tuple[Agreement, ...]:
    return tuple(each for each in agreements if each.first <= each.last)
