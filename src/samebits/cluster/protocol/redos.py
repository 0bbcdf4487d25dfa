"""What a leader does about a redone step that differs from the log, by `backtracking`'s rules."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from samebits.cluster.protocol import backtracking, wrong_hosts
from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.backtracking import Redo
from samebits.cluster.protocol.commit_tracker import CommitTracker
from samebits.cluster.protocol.context import Context
from samebits.cluster.protocol.failure_policy import FailurePolicy, Verdict
from samebits.cluster.protocol.membership import Membership
from samebits.errors import NonFinite
from samebits.store.entries import Rewound, RunState

VoidFor = Callable[[RunState], Rewound | None]


class Void(NamedTuple):
    """Void steps. The entry is made again if the log changes first."""

    entry_for: VoidFor


class Repeat(NamedTuple):
    """Start a generation that redoes the step once more."""

    cause: str


class Stop(NamedTuple):
    """End the job, since nothing can tell which try of `step` was wrong."""

    failure: m.Failure
    step: int


class Redos:
    """`pending` is the redo that the next generation is to repeat. No other leader knows of it."""

    def __init__(self, context: Context, membership: Membership, policy: FailurePolicy) -> None:
        self._context, self._membership, self._policy = context, membership, policy
        self.pending: Redo | None = None
        self._unwitnessed = 0  # redos since the last void that differed with no witness

    def judge(
        self, finding: m.Finding, tracker: CommitTracker, state: RunState
    ) -> Void | Repeat | Stop:
        steps = tracker.plan.step, finding.step, tracker.whole_step
        unchecked = backtracking.goes_back_unchecked(state, *steps)
        is_cut_short = backtracking.checks_second_try(state) and not tracker.second_try_cleared
        blames_first_try = tracker.repeats_earlier or tracker.second_try_cleared or unchecked
        if not (tracker.redo and blames_first_try and backtracking.depth(state)):
            return self._blame_both_tries(finding, tracker.plan, state)
        if not backtracking.has_a_witness(state, tracker.plan.working_hosts):
            return self._call_witnesses(tracker.redo, state)
        if tracker.repeats_earlier or (unchecked and is_cut_short):
            return Void(partial(wrong_hosts.void_for_first_try, finding, tracker.plan))
        return self._repeat(tracker.redo)

    def on_committed(self, step: int) -> None:
        if self.pending and step >= self.pending.step:  # This time it agreed.
            self.pending = None

    def on_void(self) -> None:
        self.pending, self._unwitnessed = None, 0

    def _blame_both_tries(
        self, finding: m.Finding, plan: m.GenerationPlan, state: RunState
    ) -> Void | Stop:
        untils = (member.pong.until for member in self._membership.members.values())
        job_ends = min(max(untils, default=0), self._context.setup.steps_in(state))
        entry_for = partial(wrong_hosts.void_for_redo, finding, plan, job_ends)
        if entry_for(state):
            return Void(entry_for)
        return Stop(wrong_hosts.advice_for_redo(finding, state), finding.step)

    def _call_witnesses(self, redo: Redo, state: RunState) -> Repeat | Stop:
        """Hosts that had no part in it may be witnesses. Each gets its turn, or the job ends."""
        hosts = [member.pong.host for member in self._membership.members.values()]
        self._unwitnessed += 1
        if self._unwitnessed >= len(hosts) or not backtracking.has_a_witness(state, hosts):
            return Stop(backtracking.lack_of_a_witness(state, redo.step), redo.step)
        self._policy.quarantine.acquit(host.name for host in hosts)
        return self._repeat(redo)

    def _repeat(self, redo: Redo) -> Repeat | Stop:
        """One of its hosts may err where no check looks. In another place it errs otherwise."""
        if self.pending and (failure := self.pending.contradiction(redo)):
            return Stop(failure, redo.step)
        self.pending = redo
        self._policy.move_round()
        return Repeat(f"to redo step {redo.step} once more")


def difference_behind(verdict: Verdict, tracker: CommitTracker, state: RunState) -> Stop | None:
    """A step that isn't finite is no step to skip, if it or one before it has had two results."""
    if not verdict.end or verdict.end.exit_code != NonFinite.exit_code:
        return None
    finding = tracker.differing
    if not finding and 0 < verdict.step <= state.step:
        text = f"Step {verdict.step} was redone and is not finite, but the log has a finite result."
        finding = m.Finding(tracker.plan.generation, verdict.step, (), text)
    return Stop(wrong_hosts.advice_for_redo(finding, state), finding.step) if finding else None
