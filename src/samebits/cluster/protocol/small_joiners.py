"""Whether joiners with little memory would get ranks, asked before the job stops for them."""

from collections.abc import Sequence
from functools import partial
from itertools import compress

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.placement import Placement, choose
from samebits.cluster.protocol.requests import ChooseLayout
from samebits.planning.overhead import with_usual_memory
from samebits.store.entries import RunState


class SmallJoiners:
    """Finds whether joiners would get any work. If not, they wait for another restart."""

    def __init__(self, context: Context, plan: m.GenerationPlan) -> None:
        self._context, self._plan = context, plan
        self._weighed: tuple[m.Peer, ...] = ()
        self._would_work = False

    def would_work(self, joiners: Sequence[m.Peer], state: RunState) -> bool:
        """False until the layout with them has been chosen, which can take seconds."""
        context, hosts = self._context, (*self._plan.hosts, *joiners)
        if max(with_usual_memory([host.memory for host in hosts])) >= len(self._plan.hosts):
            return True
        if hosts != self._weighed and not context.asking("layout"):
            self._weighed, self._would_work = hosts, False
            choice = partial(choose, context.setup, state, [hosts], True, None)
            context.ask(ChooseLayout(choice), partial(self._on_placed, joiners))
        return hosts == self._weighed and self._would_work

    def _on_placed(self, joiners: Sequence[m.Peer], placed: Placement | m.Failure) -> None:
        if isinstance(placed, Placement):
            self._would_work = any(host in joiners for host in compress(placed.hosts, placed.ranks))
        if self._would_work:
            return
        for host in joiners:
            text = (
                f"Host {host.name} waits, since its {host.memory / 2**30:.1f} GiB of memory would"
                " not make the job faster."
            )
            self._context.send(host.name, host.address, m.Notice(text))
