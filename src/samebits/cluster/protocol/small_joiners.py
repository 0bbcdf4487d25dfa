"""Whether the job would fit on its joiners and use them, asked before it stops for them."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.context import Context, Setup
from samebits.cluster.protocol.lineups import lineups
from samebits.cluster.protocol.placement import resize_of
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.requests import ChooseLayout
from samebits.errors import Refused
from samebits.planning.overhead import with_usual_memory
from samebits.store.log.entries import RunState


class SmallJoiners:
    """Finds whether joiners would get any work. If not, they wait for another restart."""

    def __init__(self, context: Context, plan: GenerationPlan) -> None:
        self._context, self._plan = context, plan
        self._weighed: Sequence[Peer] = ()
        self._would_work = False

    def would_work(self, joiners: Sequence[Peer], state: RunState) -> bool:
        """False until the layout with them has been chosen, which can take seconds."""
        context = self._context
        if joiners != self._weighed and not context.asking("layout"):
            self._weighed, self._would_work = joiners, False
            choice = partial(_would_use_any, context.setup, state, self._plan.hosts, joiners)
            context.ask(ChooseLayout(choice), self._on_weighed)
        return joiners == self._weighed and self._would_work

    def _on_weighed(self, would_work: bool) -> None:
        self._would_work = would_work
        for host in () if would_work else self._weighed:
            text = (
                f"Host {host.name} waits, since its {host.memory / 2**30:.1f} GiB of memory would"
                " not make the job faster."
            )
            self._context.send(host.name, host.address, m.Notice(text))


def _would_use_any(
    setup: Setup, state: RunState, present: Sequence[Peer], joiners: Sequence[Peer]
) -> bool:
    """A joiner that gets no ranks for another reason than its memory is taken in as a spare."""
    names, fewest = [host.name for host in present], setup.settings.cluster.min_hosts
    for hosts in dict.fromkeys(map(tuple, lineups([*present, *joiners], (), names, fewest))):
        with suppress(Refused):
            _, ranks = setup.place(hosts, resize_of(state.current, hosts))
            usual = with_usual_memory([host.memory for host in hosts])
            return any(ranks[at] or at in usual for at, host in enumerate(hosts) if host in joiners)
    return False
