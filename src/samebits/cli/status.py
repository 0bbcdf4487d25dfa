"""samebits status"""

import shlex
import sys
import time
from collections.abc import Iterator

import click
import msgspec

from samebits import text
from samebits.audit.status import Period, Status, describe_layout, status
from samebits.cli import options
from samebits.errors import SamebitsError, Unavailable
from samebits.fleet.choice import ON_THE_FLEETS_STEP
from samebits.results.record import RATE_STEPS

_LOST = {
    "redone": "redone",
    "waiting": "waiting or stalled",
    "starting": "restarting",
    "saving": "saving",
}
_MOST_HOSTS = 4
_MOST_LINES = 2  # of any other kind
_MOST_CHECKPOINTS = 6


@click.command()
@click.argument("runs", nargs=-1, required=True)
@click.option("--all", "whole", is_flag=True, help="List every host, generation and checkpoint.")
@click.option("--check", is_flag=True, help="Exit with an error if someone should look at a job.")
@click.option("--prometheus", is_flag=True, help="Print metrics in Prometheus's text format.")
@options.as_json
def command(
    runs: tuple[str, ...], whole: bool, check: bool, prometheus: bool, as_json: bool
) -> None:
    """Show what the job of each of RUNS is doing, and its progress, hosts and recoveries."""
    if prometheus and as_json:
        raise click.UsageError("Give only one of --prometheus and --json.")
    if prometheus:
        from samebits.audit.prometheus import exposition

        found = {text.printable(run): _if_readable(run) for run in runs}
        click.echo(exposition(found), nl=False)
    else:
        found = {run: _shown(status(run, all_generations=whole), whole, as_json) for run in runs}
    if check and not all(each and each.healthy for each in found.values()):
        sys.exit(Unavailable.exit_code)


def _if_readable(run: str) -> Status | None:
    """One run's trouble must not hide the others' metrics."""
    try:
        return status(run)
    except (SamebitsError, OSError) as error:
        click.echo(f"samebits: {error}", err=True)
        return None


def _shown(run: Status, whole: bool, as_json: bool) -> Status:
    if as_json:
        click.echo(msgspec.json.encode(run))
    else:
        for label, value in _lines(run, whole):
            click.echo(f"{label:<12}{text.printable(value)}".replace("\n", "\n" + " " * 12))
    return run


def _lines(run: Status, whole: bool) -> Iterator[tuple[str, str]]:
    yield "run", run.url
    if run.parent:
        yield "forked from", f"{run.parent.url} at step {run.parent.step}"
    joint = " " if run.condition == "waiting" else ": "
    yield "state", run.condition + (run.cause and joint + run.cause)
    if not run.head:
        return
    yield from _progress(run, whole)
    lists = {"amended": [each.describe() for each in run.amendments]}
    if current := run.current:
        layout = describe_layout(current.layout, current.hosts)
        yield "layout", layout + ON_THE_FLEETS_STEP * current.is_fleet
        yield "hosts", "\n".join(_hosts(run, current, whole))
        lists["left out"] = list(_left_out(current))
    if run.spot_checks.passed:
        first = run.parent.step if run.parent else 0
        yield "spot checks", run.spot_checks.in_words(first, run.step)
    faults = run.spot_checks.faults
    lists["wrong"] = [f"in generation {fault.generation}: {fault.text}" for fault in faults]
    lists["unproven"] = list(run.unproven)
    lists["unknown"] = [run.unknown] if run.unknown else []
    lists["barred"] = list(_barred(run))
    lists["in doubt"] = list(_doubted(run))
    lists["generations"] = list(map(_generation, run.generations))
    for label, lines in lists.items():
        if not whole and len(lines) > _MOST_LINES + 1:
            more = "earlier ones" if label == "generations" else f"{len(lines) - _MOST_LINES} more"
            lines = [f"({more} with --all)", *lines[-_MOST_LINES:]]
        if lines:
            yield label, "\n".join(lines)
    if run.loading:
        yield "last load", run.loading.describe()
    yield "head", run.head


def _progress(run: Status, whole: bool) -> Iterator[tuple[str, str]]:
    now = time.time()
    loss = f", loss {run.last.loss:.4f}" if run.last and run.last.loss is not None else ""
    age = text.duration(max(now - run.updated, 0))
    yield "step", f"{run.step} of {run.steps}{loss} (last log entry {age} ago)"
    shown = run.checkpoints if whole else run.checkpoints[-_MOST_CHECKPOINTS:]
    kept = "..., " * (shown != run.checkpoints) + ", ".join(map(str, shown))
    yield "last saved", "nothing yet" if run.saved is None else f"step {run.saved} (kept: {kept})"
    if run.rate is not None and run.condition in ("training", "finished"):
        yield "rate", f"{run.rate:,.0f} tokens/s"
    if run.finish:
        left = text.duration(max(run.finish - now, 0))
        yield "finish", f"about {text.moment(run.finish)}, in {left}, if faults go on as so far"
    if run.shares:
        total = text.duration(sum(run.seconds[name] for name in run.shares))
        lost = ", ".join(f"{run.shares[name]:.1%} {words}" for name, words in _LOST.items())
        yield "time kept", f"{run.shares['kept']:.1%} of {total}; {lost}"
        uncounted = "hosts' time before they called or after they left"
        if stopped := run.seconds["stopped"]:
            uncounted = f"{text.duration(stopped)} for which it was stopped, or {uncounted}"
        yield "", f"not counting {uncounted}"
    if run.saturated:
        yield "saturated", f"{text.first_few(run.saturated, 4)}, in the last {RATE_STEPS} steps"


def _hosts(run: Status, current: Period, whole: bool) -> Iterator[str]:
    """The slowest come first."""
    speeds = {speed.name: speed for speed in run.speeds if speed.relative or speed.slow}
    busy = dict(zip((host.name for host in current.hosts), run.compute, strict=False))
    stages = {speed.name: speed.stage for speed in run.speeds}
    ranking = {name: speed.relative or 0 for name, speed in speeds.items()}
    hosts = sorted(current.hosts, key=lambda host: ranking.get(host.name, 0))
    shown = hosts if whole else hosts[:_MOST_HOSTS]
    for host in shown:
        facts = [host.name, text.count(host.ranks, "rank"), host.address]
        if whole:
            facts.append(host.machine)
        if stages.get(host.name) is not None:
            facts.append(f"stage {stages[host.name]}")
        if host.name in busy:
            facts.append(f"computes {busy[host.name]:.3g} s a step")
        if (speed := speeds.get(host.name)) and speed.relative is None:
            facts.append("slow: it no longer gets any rows")
        elif speed:
            facts.append(f"{speed.rows_per_second:,.4g} rows/s")
            facts.append(f"slow: {speed.relative:.0%} of the median" if speed.slow else "")
        if host.name == current.leader:
            facts.append("leader")
        yield ", ".join(filter(None, facts))
    if rest := hosts[len(shown) :]:
        slow = sum(speeds[host.name].slow for host in rest if host.name in speeds)
        yield f"({len(rest):,} more with --all, {slow:,} of them slow; {current.leader} leads)"


def _left_out(current: Period) -> Iterator[str]:
    for out in current.quarantined:
        until = text.moment(current.time + out.seconds)
        term = f"until {until} ({text.count(out.terms, 'time')} so far)"
        if any(host.name == out.name for host in current.hosts):
            term = "but in use, as the job can't train without it"
        yield f"{out.name}, {term}: {out.reason}"


def _generation(period: Period) -> str:
    cause = period.cause and f": {period.cause}"
    redone = f", {text.count(period.redone, 'step')} to redo" if period.redone else ""
    return (
        f"{period.generation}: {text.moment(period.time)}, from step {period.step} on "
        f"{text.count(len(period.hosts), 'host')}{redone}{cause}"
    )


def _barred(run: Status) -> Iterator[str]:
    for host in {host.hostname: host for host in run.spot_checks.suspects}.values():
        term = (
            "left out" if host.confirmed else "in doubt: it trains only among three hosts or more"
        )
        undo = shlex.join(["samebits", "readmit", run.url, host.hostname])
        yield f"{host.hostname}, {term}, until `{undo}`"


def _doubted(run: Status) -> Iterator[str]:
    for hostname in run.doubted:
        undo = shlex.join(["samebits", "readmit", run.url, hostname])
        yield f"{hostname}: its steps are rechecked, until enough have agreed or `{undo}`"
