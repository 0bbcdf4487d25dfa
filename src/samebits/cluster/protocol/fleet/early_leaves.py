"""Keeps a fleet's hosts computing while a new leader's generation is on its way to the log.

The log names those hosts already, and the last leader opened their steps. So this needs no fence:
the hosts keep that leader's table, and the next one finds the leaves in their reports.
"""

from collections.abc import Sequence
from itertools import islice

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.membership import Membership
from samebits.fleet.messages import Claim, OpenStep, Report, Table, TryId
from samebits.spec import Spec
from samebits.store.log.entries import RunState


class EarlyLeaves:
    """Each is given out once. The table makes up for any that is lost."""

    def __init__(self, context: Context, membership: Membership) -> None:
        self._context, self._membership = context, membership
        self.spec: Spec | None = None  # once the takeover is planned
        self._reports: dict[str, Report] = {}
        self._open: dict[str, tuple[OpenStep, ...]] = {}  # on each host
        self._given: dict[str, set[tuple[TryId, int]]] = {}

    def on_report(self, name: str, report: Report) -> None:
        """A host names its open steps until it has been heard."""
        self._reports[name] = report
        if report.commit:
            self._open[name] = report.commit.open
        if report.commit or name not in self._open:
            heard = report.number if report.commit else 0
            self._membership.tell(name, Table(report.seen, heard))

    def give_out(self, survivors: Sequence[m.Pong], state: RunState) -> None:
        """Only once the `survivors` have said which leaves they have, or are late to.

        Step 1 may change the quanta of step 2, so a run's first leaves wait for the table.
        """
        context, names = self._context, [pong.host.name for pong in survivors]
        is_early = context.now < self._membership.last_arrival + context.late
        if not (self.spec and names and state.saved) or (
            is_early and set(names) - self._open.keys()
        ):
            return
        last = min(context.setup.steps_in(state), *(pong.until for pong in survivors))
        steps = {x for x in (state.saved + 1, state.saved + 2) if x <= last and state.may_commit(x)}
        reports = {name: self._reports[name] for name in names if name in self._open}
        held = {name: {(x.id, x.leaf) for x in each.leaves} for name, each in reports.items()}
        taken = set[tuple[TryId, int]]().union(*held.values(), *self._given.values())
        for name in (x.host.name for x in survivors if x.host.name in reports and not x.leaving):
            report, given = reports[name], self._given.setdefault(name, set())
            ids = (x.id for x in self._open[name] if x.id.step in steps.intersection(report.ready))
            leaves = ((id, leaf) for id in ids for leaf in range(self.spec.leaves(id.step)))
            room = max(report.room - len(given - held[name]), 0)
            if new := list(islice((each for each in leaves if each not in taken), room)):
                given.update(new)
                taken.update(new)
                later = report.seen._replace(number=report.seen.number + 1)
                claims = tuple(Claim(later, *each) for each in new)
                self._membership.tell(name, Table(report.seen, report.number, claims=claims))
