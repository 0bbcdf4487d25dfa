"""What the log knows of rechecks: committed steps that were computed again, only to compare."""

from collections.abc import Callable, Collection, Iterable, Mapping

from msgspec import Struct
from msgspec.structs import replace

from samebits.store.doubts import STEPS_TO_LIFT_DOUBT, Doubt
from samebits.store.faults import Count, Fault, Suspect, share_cores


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

    Its entry puts the `doubted` hostnames in doubt. The `authors` answer for the log's result,
    and there are none if other evidence already points at one of them.
    """

    step: Count
    difference: str
    places: tuple[tuple[str, str], ...]
    idle: tuple[str, ...] = ()
    agreed: bool = False  # if that redo gave the log's result, and an earlier one the difference
    flips: Count = 0
    confirmed: bool = False
    repeated: bool = False
    doubted: tuple[str, ...] = ()
    authors: tuple[str, ...] = ()

    @property
    def hosts(self) -> set[str]:
        return {*(name for name, _ in self.places), *self.idle}

    @property
    def hostnames(self) -> tuple[str, ...]:
        return tuple(sorted({hostname for _, hostname in self.places}))

    def doubt_about(self, hostnames: Iterable[str], after: int) -> Doubt:
        owed = dict.fromkeys(hostnames, STEPS_TO_LIFT_DOUBT)
        return Doubt(self.step, self.difference, owed, after)


class Rechecks(Struct, frozen=True, omit_defaults=True):
    """The agreements, the last dispute since a step was committed, and the doubts that remain.

    `given_up` is the first unproven step that training went on from, or 0.
    """

    agreements: tuple[Agreement, ...] = ()
    dispute: Dispute | None = None
    given_up: Count = 0
    doubts: tuple[Doubt, ...] = ()

    @property
    def doubted(self) -> set[str]:
        return {hostname for doubt in self.doubts for hostname in doubt.owed}

    def owed_by(self, hostnames: Collection[str]) -> int:
        """The most right steps that any of these has yet to show, or 0 if none is in doubt."""
        owed = (each for doubt in self.doubts for each in doubt.owed.items())
        theirs = (steps for name, steps in owed if any(share_cores(name, h) for h in hostnames))
        return max(theirs, default=0)

    def covers(self, step: int) -> bool:
        return any(each.first <= step <= each.last for each in self.agreements)

    def after_agreement(self, new: Agreement) -> "Rechecks":
        """The rechecks with `new` in place of the same recheck's earlier progress."""
        others = (a for a in self.agreements if a != new.through(a.last))
        given_up = min(filter(None, (self.given_up, new.given_up)), default=0)
        rechecks = self._with_doubts(
            replace(doubt, firm=True) if new.first <= doubt.step <= new.proven else doubt
            for doubt in self.doubts
        )
        return replace(rechecks, agreements=_not_empty((*others, new)), given_up=given_up)

    def after_dispute(self, dispute: Dispute, last: int) -> "Rechecks":
        """`last` is the last committed step."""
        step = dispute.step
        cut = (a.through(step - 1) if a.first <= step else a for a in self.agreements)
        doubts = [*self.doubts, dispute.doubt_about(dispute.doubted, last)]
        if dispute.confirmed:
            for index, doubt in enumerate(doubts):
                if doubt.step == step and doubt.difference != dispute.difference:
                    doubts[index] = replace(doubt, firm=True)
            doubts.append(replace(dispute.doubt_about(dispute.authors, last), firm=True))
        return Rechecks(_not_empty(cut), dispute, self.given_up)._with_doubts(doubts)

    def after_right_steps(self, shown: Callable[[Doubt], Mapping[str, int]]) -> "Rechecks":
        return self._with_doubts(doubt.after_right_steps(shown(doubt)) for doubt in self.doubts)

    def after_readmitting(self, hostnames: Collection[str]) -> "Rechecks":
        return self.after_right_steps(lambda _: dict.fromkeys(hostnames, STEPS_TO_LIFT_DOUBT))

    def after_accusing(self, hosts: Iterable[Suspect]) -> "Rechecks":
        """Drops these hosts' agreements: a bad machine may have agreed with its own steps."""
        accused = [host.hostname for host in hosts]
        trusted = (
            each
            for each in self.agreements
            if not any(share_cores(one, other) for one in accused for other in each.machines)
        )
        return replace(self, agreements=tuple(trusted))

    def after_rewind(self, step: int, fault: Fault | None) -> "Rechecks":
        """A user's rewind checks nothing, so a dispute outlasts its step as evidence."""
        dispute = self.dispute
        if dispute and dispute.step > step:
            dispute = None if fault else replace(dispute, confirmed=False)
        agreements = _not_empty(each.through(step) for each in self.agreements)
        rechecks = Rechecks(agreements, dispute, self.given_up if self.given_up <= step else 0)
        doubts = self._doubts_after_rewind(step, fault)
        return rechecks._with_doubts(replace(d, after=min(d.after, step)) for d in doubts)

    def _doubts_after_rewind(self, step: int, fault: Fault | None) -> list[Doubt]:
        """A doubt is explained if one of its machines is barred, or the log's result was wrong."""
        dispute = None if fault else self.dispute
        if dispute and dispute.step > step and dispute.authors and not self.covers(dispute.step):
            # Nothing can now tell which result was wrong.
            authors = dispute.doubt_about(dispute.authors, step)
            return [replace(doubt, firm=True) for doubt in (*self.doubts, authors)]
        barred = [host.hostname for host in fault.hosts if host.confirmed] if fault else []
        return [d for d in self.doubts if (d.firm or d.step <= step) and not d.names_any(barred)]

    def _with_doubts(self, doubts: Iterable[Doubt]) -> "Rechecks":
        return replace(self, doubts=tuple(doubt for doubt in doubts if doubt.owed))


def _not_empty(agreements: Iterable[Agreement]) -> tuple[Agreement, ...]:
    return tuple(each for each in agreements if each.first <= each.last)
