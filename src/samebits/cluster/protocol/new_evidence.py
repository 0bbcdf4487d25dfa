"""The entries for evidence against committed steps that comes from no redo and no spot check."""

from collections.abc import Iterable

from samebits.cluster.protocol import messages as m
from samebits.cluster.protocol.rulings import with_parties
from samebits.data.arrays import ONLY_SAMPLED
from samebits.results.non_finite import names_bad_data
from samebits.store.log.entries import Redone, RunState, Unproven
from samebits.trust.evidence import all_stored
from samebits.trust.faults import Gap
from samebits.trust.rechecks import Dispute, EarlierTry, Suspicion, rebuilt
from samebits.trust.spans import without
from samebits.trust.suspicions import not_rechecked, with_suspicions
from samebits.trust.unproven import disputed_step, unproven_gaps

STEPS_BEFORE_A_CHANGED_ROW = 100  # that are rechecked. A wrong one sends the search further back.


def not_finite_try(
    state: RunState, step: int, text: str, hostnames: Iterable[str]
) -> Unproven | None:
    """The entry that records that a new step was not finite, unless the log knows.

    There is none if the failure's `text` names a row as the cause, since the user may mend that.
    """
    is_known = any(each.last == step and not each.finite for each in state.rechecks.earlier)
    if step <= state.step or is_known or names_bad_data(text):
        return None
    earlier = EarlierTry(state.entries, tuple(Gap(step, step, x) for x in hostnames), finite=False)
    return Unproven(all_stored(state).rechecks.plus_try(earlier))


def missed_hash(state: RunState, pongs: Iterable[m.Pong]) -> Redone | None:
    """The entry that disputes a step of the live fleet, if an heir has rebuilt other bits for it.

    To replace the heir would leave the step standing, though an earlier owner may be the wrong one.
    """
    fleet = state.current.fleet if state.live and state.current else 0
    for pong in pongs if fleet and not disputed_step(state) else ():
        host, trouble = pong.host, pong.trouble
        if not (trouble and trouble.missed_hash and trouble.generation >= (fleet or 0)):
            continue
        if state.first_step < trouble.step <= state.step:
            redo = Dispute(trouble.step, rebuilt(trouble.step), ((host.name, host.hostname),))
            return Redone(disputed=with_parties(redo, state))
    return None


def changed_rows(state: RunState, failures: Iterable[str]) -> Unproven | None:
    """The entry that leaves the last steps unproven, if a host has found a sampled row changed.

    Only its data was wrong, so any machine may recheck them.
    """
    if not any(ONLY_SAMPLED in text for text in failures):
        return None
    first = max(state.first_step, state.step - STEPS_BEFORE_A_CHANGED_ROW) + 1
    steps = without(not_rechecked([Gap(first, state.step)], state), unproven_gaps(state))
    rechecks, new = all_stored(state).rechecks, Suspicion("a host's rows had changed", (), steps)
    rechecks = with_suspicions(rechecks, [*(rechecks.suspicions or ()), new])
    return Unproven(rechecks) if steps else None
