"""samebits status"""

import shlex
import time
from collections.abc import Iterator

import click
import msgspec

from samebits import text
from samebits.audit.status import Status, describe_layout, status
from samebits.cli import options


@click.command()
@click.argument("run")
@options.as_json
def command(run: str, as_json: bool) -> None:
    """Show RUN's progress, hosts, layout and recoveries."""
    found = status(run)
    if as_json:
        click.echo(msgspec.json.encode(found))
        return
    for label, value in _lines(found):
        click.echo(f"{label:<12}{text.printable(value)}".replace("\n", "\n" + " " * 12))


def _lines(run: Status) -> Iterator[tuple[str, str]]:
    age = text.duration(max(time.time() - run.updated, 0))
    condition = "training, or ended by a crash" if run.condition == "open" else run.condition
    yield "run", run.url
    if run.parent:
        yield "forked from", f"{run.parent.url} at step {run.parent.step}"
    yield "state", f"{condition} (last log entry {age} ago){run.cause and ': ' + run.cause}"
    loss = f", loss {run.last.loss:.4f}" if run.last and run.last.loss is not None else ""
    yield "step", f"{run.step} of {run.steps}{loss}"
    kept = ", ".join(map(str, run.checkpoints))
    yield "last saved", "nothing yet" if run.saved is None else f"step {run.saved} (kept: {kept})"
    if run.rate is not None:
        yield "rate", f"{run.rate:,.0f} tokens/s"
    for current in run.generations[-1:]:
        yield "layout", describe_layout(current.layout, current.hosts)
        for index, host in enumerate(current.hosts):
            role = "leader" * (host.name == current.leader)
            busy = "".join(f"computes {took:.3g} s a step" for took in run.compute[index:][:1])
            ranks = text.count(host.ranks, "rank")
            facts = (host.name, ranks, host.address, host.machine, busy, role)
            yield "" if index else "hosts", ", ".join(filter(None, facts))
        for index, out in enumerate(current.quarantined):
            until = text.moment(current.time + out.seconds)
            term = f"until {until} ({text.count(out.terms, 'time')} so far)"
            if any(host.name == out.name for host in current.hosts):
                term = "but in use, as the job can't train without it"
            yield "" if index else "left out", f"{out.name}, {term}: {out.reason}"
    yield from _spot_checks(run)
    for index, period in enumerate(run.generations):
        cause = period.cause and f": {period.cause}"
        redone = f", {text.count(period.redone, 'step')} to redo" if period.redone else ""
        yield (
            "" if index else "generations",
            (
                f"{period.generation}: {text.moment(period.time)}, from step {period.step} on "
                f"{text.count(len(period.hosts), 'host')}{redone}{cause}"
            ),
        )
    if run.loading:
        yield "last load", run.loading.describe()
    yield "head", run.head


def _spot_checks(run: Status) -> Iterator[tuple[str, str]]:
    checks = run.spot_checks
    if checks.passed:
        yield "spot checks", checks.in_words(run.parent.step if run.parent else 0, run.step)
    for index, fault in enumerate(checks.faults):
        yield "" if index else "wrong", f"in generation {fault.generation}: {fault.text}"
    for index, host in enumerate({host.hostname: host for host in checks.suspects}.values()):
        term = (
            "left out" if host.confirmed else "in doubt: it trains only among three hosts or more"
        )
        undo = shlex.join(["samebits", "readmit", run.url, host.hostname])
        yield "" if index else "barred", f"{host.hostname}, {term}, until `{undo}`"
