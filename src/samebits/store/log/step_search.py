"""Finds an old step's record in a long log, by halving."""

from itertools import takewhile

from samebits.results.record import StepRecord
from samebits.store.log.entries import Amended, Remark, Retired, Rewound, Steps
from samebits.store.log.records import election_slots
from samebits.store.log.run_log import RunLog


def step_record(log: RunLog, step: int) -> StepRecord | None:
    """One committed step, found without reading the steps after it."""
    if step > log.state.step:
        return None
    # Any record from before the last generation that began short of it has been voided.
    elections = log.generations()
    floor = next((each.index for each in elections if each.state and each.state.step < step), 0)
    # A generation's entry, or a rewind's, may be among the lost ones.
    if log.state.lost or _was_passed_over(log, step, floor):
        return next((record for record in log.steps() if record.step == step), None)
    for each in log.records(range(log.slot_before(step - 1, floor), log.state.entries)):
        if isinstance(each.entry, Steps) and each.entry.records[-1].step >= step:
            return next((record for record in each.entry.records if record.step == step), None)
    return None


def _was_passed_over(log: RunLog, step: int, floor: int) -> bool:
    """Whether a restored log took up a checkpoint from short of `step`, after slot `floor`."""
    elections = takewhile(lambda slot: slot > floor, election_slots(log.store, log.state))
    for end in (log.state.entries, *elections):
        for record in log.records(range(end - 1, floor, -1)):
            if isinstance(record.entry, Rewound) and record.entry.step < step:
                return True
            if not isinstance(record.entry, Rewound | Retired | Remark | Amended):
                break
    return False
