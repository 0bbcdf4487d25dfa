"""Whether hosts may begin the next step's passes during a load, on the weights that they kept.

Any doubt about the run or the last generation forbids it. `training.kept_weights` does the rest.
"""

from collections.abc import Iterable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.plans import GenerationPlan
from samebits.store.log.entries import RunState
from samebits.trust.unproven import has_new_evidence

_FROM_OUTSIDE = "link", "killed", "paused"  # With any other trouble, a rank went wrong by itself.


def may_begin_early(plan: GenerationPlan, state: RunState, pongs: Iterable[m.Pong]) -> bool:
    """`state` is the log's before the plan. A void, a rewind or a recovery leaves it not live."""
    if not (plan.saves_sums and plan.checkpoint and state.live):
        return False
    if state.is_amended_before(state.step + 2):  # With a delay, two steps are open.
        return False
    if has_new_evidence(state) or any(not host.confirmed for host in state.checks.suspects):
        return False
    if state.rechecks.owed_by(state.current.workers if state.current else ()):
        return False
    troubles = (pong.trouble for pong in pongs if pong.trouble)
    return all(x.kind in _FROM_OUTSIDE for x in troubles if x.generation == state.generation)
