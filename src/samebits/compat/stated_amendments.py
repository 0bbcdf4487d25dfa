"""Checks a user's statement that a checkpoint of 0.3.0 or earlier has the log's amendments."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from samebits.audit.computers import Computers
from samebits.audit.given_inputs import ignore_notice
from samebits.audit.inputs import Inputs, Mismatch
from samebits.audit.recomputing import Recomputer
from samebits.audit.stretches import Stretch
from samebits.errors import Damaged, NonFinite, Refused
from samebits.job.data_finder import Era, era_after
from samebits.store.log.entries import RunState
from samebits.store.log.parts import Checkpoint
from samebits.store.log.run_log import RunLog

Bring = Callable[[RunLog, Sequence[Era]], Inputs]  # as `brought_inputs` does


def why_not_the_same(
    log: RunLog, state: RunState, checkpoint: Checkpoint, bring: Bring
) -> str | None:
    """Computes the steps up to it, with the amendments of `state`. None if they give its digest."""
    step, amendments = checkpoint.step, state.amendments_before(checkpoint.step)
    steps = {each.step: each for each in log.steps() if each.step <= min(state.step, step - 1)}
    goal = replace(state, checkpoints=(*state.checkpoints, checkpoint))
    try:
        computers = Computers((), None, None, None, 1, None, None, None, None)
        inputs = bring(log, [era_after(log, amendments)])
        recomputer = Recomputer(inputs, computers.compute, lambda _: None, ignore_notice)
        recomputer.recompute(Stretch(log, steps, step, step, amendments, then=goal))
    except (Mismatch, NonFinite, Refused, Damaged) as error:
        if isinstance(error, Mismatch) and error.difference.step == step:
            return "is not what the log's amendments lead to, so the log lacks one"
        return f"can't be checked, since a replay of its steps fails ({error})"
    return None
