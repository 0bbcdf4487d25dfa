"""What follows from a failed self-test. It may mean a bad machine, or only a bad install.

The failure is logged, and nothing more is committed until hosts that pass have judged it:

- If one of them was in the job with the failed host, it is that machine which is bad. It is barred,
  and its steps are voided, as after a spot check.
- Otherwise they recheck its last steps: they compute them again, and compare them with the log.
  If all agree the run goes on, and has lost nothing. If not, the job ends.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.wrong_hosts import advice_for_redo, has_worked_before
from samebits.store.entries import Checkpoint, Retired, RunState
from samebits.store.faults import Suspect
from samebits.store.self_tests import FailedTest
from samebits.text import step_range

STEPS_RECHECKED = 100  # at most, unless the nearest checkpoint is further back


class Recheck(NamedTuple):
    """The steps after `checkpoint` up to `last`, the last that machine `hostname` saved."""

    checkpoint: Checkpoint | None
    last: int
    hostname: str

    @property
    def start(self) -> int:
        return self.checkpoint.step if self.checkpoint else 0

    @property
    def cause(self) -> str:
        steps = step_range(self.start + 1, self.last)
        return f"to recheck {steps}, as {self.hostname} failed a self-test"

    def has_an_old_spec(self, state: RunState) -> bool:
        """Its data may then be gone, and that must not end a job which needs it no more."""
        return state.amendments_through(self.start) != state.amendments_through(state.saved)

    def not_done(self, reason: str) -> str:
        return f"It was not possible {self.cause}: {reason}"

    def failure(self, finding: m.Finding, state: RunState) -> m.Failure:
        text = f"Machine {self.hostname} trained, and then failed a self-test. {finding.text}"
        return advice_for_redo(replace(finding, text=text), state)


def miscomputed(pongs: Iterable[m.Pong]) -> dict[m.Peer, m.Trouble]:
    return {pong.host: pong.trouble for pong in pongs if pong.trouble and pong.trouble.miscomputed}


def entry_for(host: Suspect, generation: int, text: str, state: RunState) -> Retired | None:
    """None if the log knows, or if the machine isn't in doubt and had no part in a checkpoint."""
    earlier = [test for test in state.self_tests.failed if test.host.hostname == host.hostname]
    faults = (fault for fault in state.checks.faults if fault.generation >= generation)
    is_judged = any(suspect.name == host.name for fault in faults for suspect in fault.hosts)
    if is_judged or any(test.generation >= generation for test in earlier):
        return None
    known = (test.step for test in earlier if not test.guessed)
    step = max([state.self_tests.last_saved_by(host.hostname), *known])
    if not step and has_worked_before(host.hostname, state.saved, state):
        step = state.saved  # Releases up to 0.3.0 didn't record who saved.
    if step or state.checks.against(host.name, host.hostname, confirmed=False):
        return Retired((), failed=FailedTest(host, generation, step, text))
    if state.saved > state.first_step and not state.self_tests.saved:
        return Retired((), failed=FailedTest(host, generation, state.saved, text, guessed=True))
    return None


def witnessed(
    pongs: Sequence[m.Pong], plan: m.GenerationPlan, passed: Collection[str], state: RunState
) -> m.Finding | None:
    """For a host that failed beside one that has now `passed`, unless it is trying again."""
    joined = [pong.first_generation for pong in pongs if pong.host.name in passed]
    for test in state.self_tests.failed:
        is_back = any(test.host.means(host.name, host.hostname) for host in plan.working_hosts)
        if test.guessed or (is_back and test.generation < plan.generation):
            continue
        if any(first <= test.generation for first in joined):
            is_spoiled = test.step and not state.checks.is_checked(test.step)
            step = test.step if is_spoiled else state.step + 1
            text = f"Host {test.host.name} computes wrongly. {test.text}"
            hosts = (replace(test.host, confirmed=True),)
            return m.Finding(test.generation, step, hosts, text, at_start=True)
    return None


def recheck_due(
    state: RunState, done: Collection[int], damaged: Collection[Checkpoint]
) -> Recheck | None:
    """`done` has the last step of each recheck that has agreed."""
    starts: dict[int, Checkpoint | None] = {} if state.origin else {0: None}
    starts |= {each.step: each for each in state.checkpoints if each not in damaged}
    for test in state.self_tests.failed:
        last = min(test.step, state.saved)  # Later steps are redone anyway.
        if not (before := [step for step in starts if step < last]):
            continue
        near = (step for step in before if step >= last - STEPS_RECHECKED)
        unamended = (step for step in near if (state.boundary(step) or last) >= last)
        start = min(unamended, default=max(before))
        last = min(last, state.boundary(start) or last)
        if last not in done:
            return Recheck(starts[start], last, test.host.hostname)
    return None
