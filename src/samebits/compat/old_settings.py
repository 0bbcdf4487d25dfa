"""Settings that earlier releases recorded in another way, or not at all."""

from samebits.config import Table
from samebits.store.checkpoints.retention import retention_of
from samebits.store.log.entries import Amended, Generation, RunState
from samebits.store.log.run_log import RunLog


def predates_settings(generation: Generation) -> bool:
    return generation.versions.get("samebits") in ("0.1.0", "0.2.0")


def records_settings(log: RunLog) -> bool:
    """Whether the run's settings are on record.

    Release 0.3.0 was the first to record settings, and samples, but not for a new fork.
    """
    if (current := log.state.current) is None:
        return log.state.origin is None or log.sources().settings is not None
    return bool(current.settings) or log.sources().samples is not None


NO_SETTINGS = (
    "An earlier release didn't record this run's settings, such as [eval] and [checkpoint], so "
    "they are at their defaults. To keep its own, give its config once, or give them with --set."
)


def retention_before(log: RunLog, withdrawn: tuple[Amended, ...]) -> Table:
    """The settings that undo these amendments' retention, if it was recorded as the run's own.

    Jobs of release 0.5.0 and earlier did that.
    """
    now, settings = log.state.current, {}
    if not (now and now.retention) or now.retention.unamended:
        return {}
    for name in "keep", "keep_every":
        key, value = f"checkpoint.{name}", getattr(now.retention, name)
        if key in now.settings or all(each.settings.get(key) != value for each in withdrawn):
            continue
        states = (each.state for each in log.generations() if each.state)
        before = next((each for each in states if key not in each.settings), RunState())
        if (own := getattr(retention_of(before), name)) != value:
            settings[key] = own
    return settings
