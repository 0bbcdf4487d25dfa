"""The status of several runs, in Prometheus's text format."""

from collections.abc import Iterator, Mapping

from prometheus_client import CollectorRegistry, Gauge, generate_latest

from samebits.audit.status import Status

# Each metric's meaning, and its labels beside `run`.
_METRICS = {
    "up": ("Whether the run could be read",),
    "healthy": ("0 if someone should look at the job",),
    "condition": ("1 for what the job is doing", "condition"),
    "step": ("The last committed step",),
    "steps": ("The run's length",),
    "saved_step": ("The last checkpoint's step",),
    "loss": ("The last step's loss",),
    "tokens_per_second": ("The recent steps' rate while it trains, and 0 otherwise",),
    "last_entry_timestamp_seconds": ("When the log last grew",),
    "finish_timestamp_seconds": ("When the last step is projected",),
    "time_seconds": ("Where the run's time has gone", "use"),
    "hosts": ("The hosts that the job has, or last had",),
    "slow_hosts": ("Those that are much slower than the median",),
    "wrong_results": ("How many spot checks have found",),
}


def exposition(runs: Mapping[str, Status | None]) -> str:
    """None stands for a run that can't be read. A figure that a run lacks is left out."""
    registry = CollectorRegistry()
    gauges = {
        name: Gauge(name, meaning, ["run", *labels], namespace="samebits", registry=registry)
        for name, (meaning, *labels) in _METRICS.items()
    }
    for run, status in runs.items():
        gauges["up"].labels(run).set(status is not None)
        for name, value, *labels in _samples(status) if status else ():
            if value is not None:
                gauges[name].labels(run, *labels).set(value)
    return generate_latest(registry).decode()


def _samples(run: Status) -> Iterator[tuple[str, float | None, *tuple[str, ...]]]:
    yield "healthy", run.healthy
    yield "condition", 1, run.condition
    yield "step", run.step
    yield "steps", run.steps or None
    yield "saved_step", run.saved
    yield "loss", run.last.loss if run.last else None
    yield "tokens_per_second", run.rate if run.condition == "training" else 0
    yield "last_entry_timestamp_seconds", run.updated
    yield "finish_timestamp_seconds", run.finish
    yield from (("time_seconds", seconds, use) for use, seconds in run.seconds.items())
    yield "hosts", len(run.current.hosts) if run.current else 0
    yield "slow_hosts", sum(speed.slow for speed in run.speeds)
    yield "wrong_results", len(run.spot_checks.faults)
