"""The shortest `cluster.watchdog` under which a run could train, judged by its log."""

import math
from itertools import islice
from statistics import median_low

from samebits.errors import Refused
from samebits.store.log.entries import Steps
from samebits.store.log.run_log import RunLog

_MARGIN = 2
_LEAST = 1.0  # seconds, for ranks to start
_ENTRIES_READ = 200
_STARTS_READ = 3
_STEPS_TIMED = 5


def require_room(watchdog: float, log: RunLog) -> None:
    """Ranks that outlast it count as stuck, and in three generations that ends the job."""
    usual = max(_step_seconds(log), _start_seconds(log), _LEAST)
    if watchdog < (least := math.ceil(_MARGIN * usual)):
        raise Refused(
            f"A cluster.watchdog of {watchdog:g} s would end the job, since its ranks can need "
            f"{usual:.1f} s to start or to take a step. Give it at least {least} s."
        )


def _step_seconds(log: RunLog) -> float:
    """The median time of the latest steps, with or without a held-out pass, whichever is longer."""
    entries = (record.entry for record in islice(log.newest_first(), _ENTRIES_READ))
    steps = [step for entry in entries if isinstance(entry, Steps) for step in entry.records[::-1]]
    scored = [step.seconds for step in steps if step.eval_loss is not None][:_STEPS_TIMED]
    plain = [step.seconds for step in steps if step.eval_loss is None][:_STEPS_TIMED]
    return max(median_low(scored or [0.0]), median_low(plain or [0.0]))


def _start_seconds(log: RunLog) -> float:
    """The quickest recent one, from a generation's entry to the beginning of its first step."""
    slots = [slot for slot in log.state.elections[-_STARTS_READ:] if slot + 1 < log.state.entries]
    starts = []
    for slot in slots:
        match list(log.records([slot, slot + 1])):
            case [began, following] if isinstance(following.entry, Steps):
                training = sum(step.seconds for step in following.entry.records)
                starts.append(following.time - began.time - training)
    return min(starts, default=0.0)
