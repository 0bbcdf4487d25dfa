"""Puts the messages of a launcher's agents into one order, in which no committed step is lost."""

from collections import deque
from collections.abc import Callable, Hashable
from functools import partial
from typing import Generic, TypeVar

from samebits.cluster.protocol.plans import GenerationPlan
from samebits.system.loop import Callback

Agent = TypeVar("Agent", bound=Hashable)


class Backlog(Generic[Agent]):
    """Behind a slow callback, each agent's messages pile up, and one that was out has fewer.

    Its new plan would overtake the steps that the others have yet to tell. So a plan that `skips`
    steps waits for them, until they have ended or have said nothing for a while. `later` calls
    its argument after that while.
    """

    def __init__(
        self,
        deliver: Callable[[Agent, object], None],
        skips: Callable[[GenerationPlan], bool],
        later: Callable[[Callback], None],
    ) -> None:
        self._deliver, self._skips, self._later = deliver, skips, later
        self._held: dict[Agent, deque[object]] = {}
        self._telling: set[Agent] = set()  # those that have been in a generation, and may tell more
        self._delivered = 0
        self._is_timed = False

    def add(self, agent: Agent, message: object, is_last: bool = False) -> None:
        self._held.setdefault(agent, deque()).append(message)
        if is_last:
            self._telling.discard(agent)
        elif isinstance(message, GenerationPlan):
            self._telling.add(agent)
        self._go_on()

    def flush(self) -> None:
        """Deliver all that is held."""
        self._telling.clear()
        self._go_on()

    def _go_on(self) -> None:
        while self._held:
            agent = min(self._held, key=self._skips_to)
            if self._skips_to(agent) and self._telling - self._held.keys():
                self._keep_time()
                return
            message = self._held[agent].popleft()
            if not self._held[agent]:
                del self._held[agent]
            self._delivered += 1
            self._deliver(agent, message)

    def _skips_to(self, agent: Agent) -> int:
        """The generation of the agent's next message, if that is a plan which skips steps."""
        first = self._held[agent][0]
        return first.generation if isinstance(first, GenerationPlan) and self._skips(first) else 0

    def _keep_time(self) -> None:
        if not self._is_timed:
            self._is_timed = True
            self._later(partial(self._look_again, self._delivered))

    def _look_again(self, delivered: int) -> None:
        self._is_timed = False
        if self._delivered == delivered:
            self._telling.intersection_update(self._held)
        self._go_on()
