"""What follows from a failed self-test. It may mean a bad machine, or only a bad install.

The failure is logged, and nothing more is committed until hosts that pass have judged it:

- If one of them was in the job with the failed host, it is that machine which is bad. It is barred,
  and the steps that await its spot checks are voided, as after any that it fails.
- They recheck its last steps that still stand: they compute them again, and compare them with the
  log. If all agree the run has lost nothing. If not, a barred machine's steps are voided, and with
  none to blame the job ends.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.wrong_hosts import has_worked_before
from samebits.results.record import StepRecord, redo_difference
from samebits.store.entries import Checkpoint, Retired, RunState
from samebits.store.faults import STEPS_REMEMBERED, Suspect, share_cores
from samebits.store.self_tests import FailedTest
from samebits.text import step_range


class Recheck(NamedTuple):
    """The steps after `checkpoint` up to `last`, which a failed `test` casts doubt on."""

    checkpoint: Checkpoint | None
    last: int
    test: FailedTest

    @property
    def start(self) -> int:
        return self.checkpoint.step if self.checkpoint else 0

    @property
    def cause(self) -> str:
        steps = step_range(self.start + 1, self.last)
        return f"to recheck {steps}, as {self.test.host.hostname} failed a self-test"

    def has_an_old_spec(self, state: RunState) -> bool:
        """Its data may then be gone, and that must not end a job which needs it no more."""
        return state.amendments_through(self.start) != state.amendments_through(state.saved)

    def not_done(self, reason: str) -> str:
        return f"It was not possible {self.cause}: {reason}"

    def finding(self, differing: m.Finding, state: RunState) -> m.Finding:
        """It names the host only if that is barred."""
        host = replace(self.test.host, confirmed=True)
        is_barred = state.checks.against(host.name, host.hostname, confirmed=True)
        text = f"Machine {host.hostname} trained, and then failed a self-test. {differing.text}"
        return replace(differing, hosts=(host,) if is_barred else (), text=text, at_start=True)


def miscomputed(pongs: Iterable[m.Pong]) -> dict[m.Peer, m.Trouble]:
    return {pong.host: pong.trouble for pong in pongs if pong.trouble and pong.trouble.miscomputed}


def entry_for(host: Suspect, generation: int, text: str, state: RunState) -> Retired | None:
    """None if the log knows, or if the machine isn't in doubt and had no part in a checkpoint."""
    earlier = [test for test in state.self_tests.failed if test.host.hostname == host.hostname]
    if _was_barred(host, generation, state) or any(t.generation >= generation for t in earlier):
        return None
    known = (test.step for test in earlier if not test.guessed)
    step = max([state.self_tests.last_saved_by(host.hostname), *known])
    unnamed = state.self_tests.last_unnamed(state.saved)
    if not step and has_worked_before(host.hostname, state.saved, state):
        step = unnamed if unnamed > max(0, state.saved - STEPS_REMEMBERED) else state.saved
    if step or state.checks.against(host.name, host.hostname, confirmed=False):
        return Retired((), failed=FailedTest(host, generation, step, text))
    oldest = max(state.first_step, state.saved - STEPS_REMEMBERED)
    had_no_checks = state.checks.unchecked(oldest, unnamed) == ((oldest + 1, unnamed),)
    if had_no_checks or unnamed == state.saved > state.first_step:
        return Retired((), failed=FailedTest(host, generation, unnamed, text, guessed=True))
    return None


def _was_barred(host: Suspect, generation: int, state: RunState) -> bool:
    faults = (fault for fault in state.checks.faults if fault.generation >= generation)
    return any(suspect.name == host.name for fault in faults for suspect in fault.hosts)


def witnessed(
    pongs: Sequence[m.Pong], plan: m.GenerationPlan, passed: Collection[str], state: RunState
) -> m.Finding | None:
    """For a host that failed beside one that has now `passed`, unless it is trying again."""
    joined = [pong.first_generation for pong in pongs if pong.host.name in passed]
    for test in state.self_tests.failed:
        is_back = any(test.host.means(host.name, host.hostname) for host in plan.working_hosts)
        if test.guessed or (is_back and test.generation < plan.generation):
            continue
        has_witness = any(first <= test.generation for first in joined)
        if has_witness and not _was_barred(test.host, test.generation, state):
            text = f"Host {test.host.name} computes wrongly. {test.text}"
            hosts = (replace(test.host, confirmed=True),)
            return m.Finding(test.generation, state.step + 1, hosts, text, at_start=True)
    return None


def difference_from_saved(record: StepRecord, checkpoints: Iterable[Checkpoint]) -> str | None:
    """A checkpoint that an older log took up is all that it knows of those steps."""
    for saved in checkpoints:
        if saved.step == record.step:
            return redo_difference(record, replace(record, digest=saved.digest))
    return None


def recheck_due(
    state: RunState, skipped: Collection[int], damaged: Collection[Checkpoint]
) -> Recheck | None:
    """The earliest that is left. `skipped` has the last step of each that could not be done."""
    starts: dict[int, Checkpoint | None] = {} if state.origin else {0: None}
    starts |= {each.step: each for each in state.checkpoints if each not in damaged}
    progress = None if state.rechecked in damaged else state.rechecked
    agreed = progress.step if progress else 0
    due = (each for test in state.self_tests.failed for each in _rechecks(test, starts, state))
    for recheck in sorted(due, key=lambda each: each.start):
        if recheck.last > agreed and recheck.last not in skipped:
            return recheck._replace(checkpoint=progress) if recheck.start < agreed else recheck
    return None


def _rechecks(
    test: FailedTest, starts: dict[int, Checkpoint | None], state: RunState
) -> Iterator[Recheck]:
    """One for each spec that the steps in doubt had. Unsaved ones are redone anyway."""
    own = min(test.step, state.saved)
    if not own:
        return
    last = max(own, state.self_tests.last_unnamed(state.saved))
    marks = state.checks.marks().items()
    uncleared = (mark for name, mark in marks if share_cores(name, test.host.hostname))
    stays = [s for s in state.self_tests.saved if share_cores(s.machine, test.host.hostname)]
    oldest = max(state.first_step, own - STEPS_REMEMBERED)
    began = min((stay.first - 1 for stay in stays), default=own)
    if state.self_tests.last_unnamed(own) > oldest:  # Those steps may be its own too.
        began = oldest
    unchecked = [first - 1 for first, _ in state.checks.unchecked(max(began, oldest), last)]
    if not unchecked and _was_barred(test.host, test.generation, state):
        return
    after = max(min([own - 1, *uncleared, *unchecked]), oldest)
    reached = max((step for step in starts if step <= after), default=0)
    for start in sorted(starts):
        if reached <= start < last:
            reached = min(last, state.boundary(start) or last)
            yield Recheck(starts[start], reached, test)
