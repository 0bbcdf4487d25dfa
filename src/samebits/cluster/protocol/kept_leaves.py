"""Whether hosts may bring their sums of the steps under way into the next generation.

No commit vouches for such sums. So only a host that works in both generations may, and the log
names it for those steps anyway. Any doubt about the run or the last generation drops them all.
"""

from collections.abc import Iterable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan, LeafPermit
from samebits.store.log.entries import RunState
from samebits.trust.unproven import has_new_evidence


def spoils_sums(trouble: m.Trouble) -> bool:
    """Whether a rank may have gone wrong by itself, and was not just ended or cut off."""
    return trouble.kind not in ("link", "killed", "paused")


def permit_for(plan: GenerationPlan, state: RunState, pongs: Iterable[m.Pong]) -> LeafPermit | None:
    """`state` is the log's before the plan. A void, a rewind or a recovery leaves it not live."""
    if not (plan.saves_sums and plan.checkpoint and state.live):
        return None
    if state.is_amended_before(state.step + 2):  # With a delay, two steps are open.
        return None
    if has_new_evidence(state) or any(not host.confirmed for host in state.checks.suspects):
        return None
    workers = state.current.workers if state.current else ()
    if state.rechecks.owed_by(workers):
        return None
    troubles = (pong.trouble for pong in pongs if pong.trouble)
    if any(each.generation == state.generation and spoils_sums(each) for each in troubles):
        return None
    return LeafPermit(state.generation, state.step, workers)


def steps_kept(last: GenerationPlan, new: GenerationPlan, delay: int) -> range:
    """The steps whose sums a host may offer, given the plans of its last ranks and its next."""
    permit, checkpoint = new.kept_leaves, new.checkpoint
    if not (permit and checkpoint and last.saves_sums) or permit.generation != last.generation:
        return range(0)
    # The last ranks must have had this very state: they either saved it, or began with it.
    began_with_it = last.checkpoint is not None and last.checkpoint.digest == checkpoint.digest
    if not (began_with_it or checkpoint.generation == last.generation):
        return range(0)
    return range(permit.after + 1, checkpoint.step + 2 + delay)
