"""What to do about a generation that failed: try again, leave a host out, fall back or give up."""

from collections import Counter

from samebits.cluster import messages as m
from samebits.errors import Unavailable
from samebits.store.checkpoints import none_whole
from samebits.store.entries import Checkpoint, RunState

# How many generations may fail in each way, with no new step in between, before the job ends.
# SIGKILL is usually preemption, so only a long streak suggests the kernel's out-of-memory killer.
# Lost hosts, pauses and cuts say nothing about the job, and never count.
STREAKS = {"crashed": 3, "stuck": 3, "killed": 20}
STORE_STREAK = 3  # with no new checkpoint in between


class Blame:
    """One leader's memory of failures. A new leader starts afresh, which only costs a retry."""

    def __init__(self, timeout: float) -> None:
        self.damaged: dict[Checkpoint, str] = {}
        self._timeout = timeout
        self._streaks: Counter[str] = Counter()
        self._streak_step = 0
        self._store_streak = 0
        self._suspects: set[str] = set()
        self._benchings: Counter[str] = Counter()
        self._benched_until: dict[str, float] = {}

    def benched(self, name: str, now: float) -> bool:
        return now < self._benched_until.get(name, 0.0)

    def on_saved(self) -> None:
        self._store_streak = 0
        self._suspects = set()

    def checkpoint(self, state: RunState) -> Checkpoint | None:
        """The last checkpoint that is not known to be damaged."""
        return next((c for c in reversed(state.checkpoints) if c not in self.damaged), None)

    def judge(
        self, plan: m.Plan, troubles: dict[str, m.Trouble], state: RunState, now: float
    ) -> str | m.Failure:
        """The cause to record for the next generation, or the failure that ends the job."""
        host, trouble = min(troubles.items(), key=lambda item: (item[1].order, item[1].step))
        text = trouble.failure.text
        cause = f"on host {host}, {text}" if len(plan.hosts) > 1 and host else text
        if trouble.kind == "damaged" and plan.checkpoint:
            self.damaged[plan.checkpoint] = text
            if self.checkpoint(state):
                return f"the checkpoint of step {plan.step} is damaged: {text}"
            return m.Failure.of(none_whole(self.damaged.values()))
        if trouble.kind == "link":
            ends = [name for name, t in troubles.items() for name in (name, plan.host_of(t.peer))]
            return cause + self._suspect(ends, plan, now)
        if trouble.kind == "error" and trouble.failure.exit_code == Unavailable.exit_code:
            self._store_streak += 1
            if self._store_streak < STORE_STREAK:
                return cause + self._suspect([host], plan, now)
            return trouble.failure
        if trouble.kind in ("error", "damaged"):
            return trouble.failure
        if state.step != self._streak_step:
            self._streak_step, self._streaks = state.step, Counter()
        self._streaks[trouble.kind] += 1
        if self._streaks[trouble.kind] == STREAKS.get(trouble.kind):
            return m.Failure(
                f"{STREAKS[trouble.kind]} generations failed in the same way without getting past"
                f" step {state.step}, so another would too. The last time, {cause}."
            )
        return cause

    def _suspect(self, names: list[str], plan: m.Plan, now: float) -> str:
        """Leave out the host named most often, of those that the last such failure named too.

        Once is not enough, as a rank's death can reach the leader as a lost link first. The host
        is tried again later, after twice as long each time.
        """
        counts = Counter(names)
        again = [host.name for host in plan.hosts if host.name in counts.keys() & self._suspects]
        self._suspects = set(counts)
        if not again or len(plan.hosts) == 1:
            return ""
        name = max(reversed(again), key=lambda name: counts[name])
        seconds = 4 * self._timeout * 2 ** self._benchings[name]
        self._benchings[name] += 1
        self._benched_until[name] = now + seconds
        return f", so host {name} is left out for {seconds:g} s"
