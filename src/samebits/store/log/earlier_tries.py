"""Results that the log no longer commits, or never did, and that a step must still repeat.

With the same specs, a step that a user has rewound gives the same bits again, and one that was not
finite is not finite again. Any other result is evidence of a wrong one.
"""

from contextlib import suppress

from samebits.errors import Damaged
from samebits.results.record import StepRecord
from samebits.store.log.histories import last_same_step
from samebits.store.log.run_log import RunLog
from samebits.trust.rechecks import EarlierTry

NO_DIGEST = "none"  # of a step that was not finite


def results_to_repeat(log: RunLog, after: int) -> dict[int, StepRecord]:
    """The committed steps after this one, and the earlier tries of those that come next."""
    found: dict[int, StepRecord] = {}
    for earlier in log.state.rechecks.earlier:
        if earlier.last > log.state.step:
            with suppress(Damaged):  # A lost result contradicts none.
                found |= _results_of(earlier, log)
    return found | log.steps_after(after)


def _results_of(earlier: EarlierTry, log: RunLog) -> dict[int, StepRecord]:
    """Its results for the steps that are still to come, as far as they have the same specs."""
    then = RunLog(log.store, earlier.entries)
    last = last_same_step(then.state.all_amendments, log.state.all_amendments)
    if last <= log.state.step:
        return {}
    if earlier.finite:
        records = then.steps_after(log.state.step)
    else:
        records = {earlier.last: StepRecord(earlier.last, None, None, 0, 0.0, NO_DIGEST)}
    # A feed may give a step other rows at each try.
    return {step: record for step, record in records.items() if step <= last and not record.fed}
