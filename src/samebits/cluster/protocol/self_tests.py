"""What follows from a failed self-test. It may mean a bad machine, or only a bad install.

The failure is logged, and nothing more is committed until hosts that pass have judged it:

- If one of them was in the job with the failed host, it is that machine which is bad. It is barred,
  and the steps that await its spot checks are voided, as after any that it fails.
- The steps that it casts doubt on are unproven, so `search` rechecks them.

A machine that fails as it first joins a fleet has had a part in nothing. It is only put in doubt.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.cluster.protocol.wrong_hosts import has_worked_before
from samebits.store.log.entries import RunState, SelfTestFailed
from samebits.trust.faults import STEPS_REMEMBERED, Suspect
from samebits.trust.self_tests import FailedTest


def miscomputed(pongs: Iterable[m.Pong]) -> dict[Peer, m.Trouble]:
    return {pong.host: pong.trouble for pong in pongs if pong.trouble and pong.trouble.miscomputed}


def entry_for(host: Suspect, generation: int, text: str, state: RunState) -> SelfTestFailed | None:
    """The log entry for a host's failed self-test, or None if the log knows."""
    earlier = [test for test in state.self_tests.failed if test.host.hostname == host.hostname]
    if _was_barred(host, generation, state) or any(t.generation >= generation for t in earlier):
        return None
    known = (test.step for test in earlier if not test.guessed)
    step = max([state.self_tests.last_saved_by(host.hostname), *known])
    unnamed = state.self_tests.last_unnamed(state.saved)
    if not step and has_worked_before(host.hostname, state.saved, state):
        step = unnamed if unnamed > max(0, state.saved - STEPS_REMEMBERED) else state.saved
    if step or state.checks.against(host.name, host.hostname, confirmed=False):
        return SelfTestFailed(FailedTest(host, generation, step, text))
    return SelfTestFailed(FailedTest(host, generation, unnamed, text, guessed=True))


def _was_barred(host: Suspect, generation: int, state: RunState) -> bool:
    faults = (fault for fault in state.checks.faults if fault.generation >= generation)
    return any(suspect.name == host.name for fault in faults for suspect in fault.hosts)


def witnessed(
    pongs: Sequence[m.Pong], plan: GenerationPlan, passed: Collection[str], state: RunState
) -> m.Finding | None:
    """For a host that failed beside one that has now `passed`, unless it is trying again."""
    joined = [pong.first_generation for pong in pongs if pong.host.name in passed]
    for test in state.self_tests.failed:
        retrying = plan.working_hosts + [x for x in plan.hosts if x.name in plan.sitting_out]
        is_back = any(test.host.means(host.name, host.hostname) for host in retrying)
        if test.guessed or test.idle or (is_back and test.generation < plan.generation):
            continue
        has_witness = any(first <= test.generation for first in joined)
        if has_witness and not _was_barred(test.host, test.generation, state):
            text = f"Host {test.host.name} computes wrongly. {test.text}"
            hosts = (replace(test.host, confirmed=True),)
            return m.Finding(test.generation, state.step + 1, hosts, text, at_start=True)
    return None
