"""How long a host may be silent before a job that restarts cheaply goes on without it."""

from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.terms import TIMEOUT
from samebits.config import SHORTEST_SILENCE, Cluster

MARGIN = 2  # times the longest silence that a host came back from
MEMORY = 40  # time-outs, after which a silence is forgotten


def least_limit(context: Context) -> float:
    """A time-out that the user gave is kept to."""
    is_given = TIMEOUT in context.terms.given or context.timeout != Cluster().timeout
    return context.timeout if is_given else SHORTEST_SILENCE


class SilenceLimit:
    """How long a host may be silent.

    It learns from silences that ended, so false alarms make a job more patient.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._longest: dict[str, tuple[float, float]] = {}  # by host: its seconds, and its end
        if (
            SHORTEST_SILENCE < context.silence_limit < context.timeout
        ):  # The last leader had learnt that.
            self.note("", context.silence_limit / MARGIN)

    def note(self, name: str, seconds: float) -> None:
        """A host was heard again. After more than the time-out, no limit would have kept it."""
        if SHORTEST_SILENCE / MARGIN < seconds <= self._context.timeout + self._context.late:
            self._forget_old()
            if seconds >= self._longest.get(name, (0.0, 0.0))[0]:
                self._longest[name] = seconds, self._context.now

    def seconds(self, restart_cost: float) -> float:
        """The dearer a restart, the longer the wait."""
        context = self._context
        self._forget_old()
        waits = sorted(MARGIN * seconds for seconds, _ in self._longest.values())
        if waits and waits[-1] > context.timeout:
            waits.pop()  # One host that freezes for so long is better left out than waited for.
        return min(max(least_limit(context), restart_cost / 2, *waits), context.timeout)

    def _forget_old(self) -> None:
        since = self._context.now - MEMORY * self._context.timeout
        self._longest = {name: each for name, each in self._longest.items() if each[1] > since}
