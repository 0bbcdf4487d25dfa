"""samebits plan"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import msgspec

from samebits import text
from samebits.api.plan import plan
from samebits.api.plan_report import USUAL_LINK_GBIT, Bill, Plan, Rates, Situation
from samebits.cli import options
from samebits.cli.display import without_a_fleet
from samebits.fleet.choice import ON_THE_FLEETS_STEP

_RATES = Rates()
_ZONE_DOLLARS_A_GB = 0.02
_MANY_EPOCHS = 20  # far more than a language model gains from


def _one_or_more(_: object, __: object, value: str | None) -> float | tuple[float, ...] | None:
    if value is None:
        return None
    rates = tuple(map(click.FLOAT, value.split(",")))
    return rates if len(rates) > 1 else rates[0]


@click.command("plan", context_settings={"show_default": True})
@options.config
@click.option("--hosts", type=options.COUNT, default=1, help="Equal hosts.")
@click.option("--ranks", type=options.COUNT, help="Processes in all. [default: one a core]")
@click.option("--cores", type=options.COUNT, help="Of each host. [default: one a rank]")
@click.option("--memory", type=float, help="GiB of each host. [default: what is free here]")
@click.option("--zones", type=options.COUNT, default=1, help="That the hosts are spread over.")
@options.tp
@click.option(
    "--core-gflops",
    callback=_one_or_more,
    help="A core's rate in training, or each host's with commas between. [default: by precision]",
)
@click.option(
    "--link-gbit",
    type=float,
    help=f"Gbit/s of a host, each way. [default: layout.link_gbit, or {USUAL_LINK_GBIT:g}]",
)
@click.option("--store-gbytes", default=_RATES.store_gbytes, help="GB/s of the store in all.")
@click.option("--jitter", default=_RATES.jitter, help="How much a host's speed varies by step.")
@click.option("--price", type=float, help="Of a host for an hour, in dollars.")
@click.option("--preemptions", type=options.COUNT, help="In a day. [default: 1 and 10]")
@options.overrides
@options.as_json
def command(config: Path, as_json: bool, **arguments: Any) -> None:
    """Show the layout, memory, traffic and speed that a job would have. Nothing is started."""
    rates = {name: arguments.pop(name) for name in Rates.__struct_fields__}
    found = plan(config, rates=rates, **arguments)
    if as_json:
        click.echo(msgspec.json.encode(found))
        return
    for label, value in _lines(found):
        click.echo(f"{label:<14}{value}".rstrip())
    if len(found.now.layout.ranks) > 1 and found.now.why_no_fleet:
        click.echo(f"\n{without_a_fleet(found.now.why_no_fleet)}")
    if repeated := [name for name, count in found.epochs.items() if count > _MANY_EPOCHS]:
        click.echo(
            f"\nThe run reads each row of {', '.join(repeated)} over {_MANY_EPOCHS} times, so the "
            "model may learn them by heart. Add data, or lower train.steps."
        )
    if found.needed_watchdog:
        setting = f"cluster.watchdog={found.needed_watchdog}"
        click.echo(f"\nA first step may outlast the watchdog. Train with --set {setting}")
    if found.advice:
        click.echo(f"\n{found.advice}")
    if rates["link_gbit"] and len(found.now.layout.ranks) > 1:
        click.echo(
            f"\nTo get this layout, train with --set layout.link_gbit={rates['link_gbit']:g}"
        )


def _lines(found: Plan) -> Iterator[tuple[str, str]]:
    hosts, rates = len(found.now.layout.ranks), found.rates
    yield "job", f"{found.parameters:,} parameters, {text.count(found.batch, 'row')} a step"
    epochs = {name: float(f"{count:.3g}") for name, count in found.epochs.items()}
    yield "epochs", ", ".join(f"{count:,g} of {name}" for name, count in epochs.items())
    yield "each host", f"{text.count(found.host.cores, 'core')}, {text.size(found.host.memory)}"
    stored = f"the store will hold up to {text.size(found.stored_bytes)}"
    sums = f", and {text.size(found.increment_bytes)} for each step" * bool(found.increment_bytes)
    yield "checkpoint", f"{text.size(found.checkpoint_bytes)}{sums}; {stored}"
    yield from _needs(found.now)
    if found.after_loss is not None and found.now.why_no_fleet and not found.now.stages:
        yield "slack", f"{text.count(found.spare_hosts, 'host')} can be lost at no cost in balance"
        if found.batches_with_slack:
            yield "", f"batches with slack: {', '.join(map(str, found.batches_with_slack))}"
    if found.after_loss is not None:
        yield "\nAfter losing a host", ""
    if isinstance(found.after_loss, Situation):
        yield from _needs(found.after_loss)
    elif found.after_loss:
        yield "stops", found.after_loss

    link = f", {rates.jitter:.0%} jitter, {rates.link_gbit:g} Gbit/s a host" * (hosts > 1)
    each = rates.core_gflops
    core = f"{min(each):g} to {max(each):g}" if isinstance(each, tuple) else f"{each:g}"
    given = f"{core} GFLOP/s a core{link}, {rates.store_gbytes:g} GB/s of storage"
    yield f"\nProjected from {given}", ""
    if hosts > 1 and not isinstance(each, tuple):
        yield "hosts", "taken to be equally fast; if they aren't, list each one's --core-gflops"
    yield "step", _speed(found.now)
    if crossing := found.now.zone_bytes:
        dollars = crossing / 1e9 * _ZONE_DOLLARS_A_GB * 3600 / found.now.step_seconds
        price = f"${dollars:,.2f} an hour at ${_ZONE_DOLLARS_A_GB} a GB"
        yield "between zones", f"{text.size(crossing)} each step: {price}"
    if muon := found.now.muon_seconds:
        yield "of which Muon", f"{muon:.3g} s, {muon / found.now.step_seconds:.1%}"
    for index, period in enumerate(found.now.ramp):
        rows = f"{text.count(period.rows, 'row')} through step {period.last:,}"
        yield "ramp" * (not index), f"{rows}: {period.step_seconds:.3g} s"
    if isinstance(found.after_loss, Situation):
        yield "a host fewer", _speed(found.after_loss)
    for count, saving in found.saving.items():
        yield f"\nAt {text.count(count, 'preemption')} a day", ""
        day = f"{text.size(saving.bytes_a_day)} and {text.count(saving.requests_a_day, 'request')}"
        yield "saves", f"every {text.duration(saving.interval)}: {day} a day"
        yield "a preemption", f"costs {text.duration(saving.seconds_a_preemption)}"
        yield "time kept", f"{saving.kept:.2%}"
    run, stretch = found.run, found.stretch
    yield f"\nThe whole run, at {text.count(max(found.saving), 'preemption')} a day", ""
    yield "rate", f"{run.tokens / run.seconds:,.0f} tokens/s, for {run.tokens:,} tokens"
    yield "training", _bill(run)
    yield "a replay", f"{_bill(stretch)}, for a stretch of {text.count(stretch.steps, 'step')}"


def _bill(bill: Bill) -> str:
    cost = f", ${bill.cost:,.2f}" if bill.cost else ""
    return f"{text.duration(bill.seconds)}, {bill.core_hours:,.1f} core-hours{cost}"


def _needs(situation: Situation) -> Iterator[tuple[str, str]]:
    fleet = ON_THE_FLEETS_STEP * (not situation.why_no_fleet)
    yield "layout", situation.layout.describe() + fleet
    needed, most = text.size(sum(situation.memory.values())), text.size(situation.most_memory)
    spare = f"; up to {most} with what it takes of the spare memory" * (most != needed)
    yield "memory", f"{needed} a host{spare}"
    yield (
        "",
        ", ".join(f"{part} {text.size(size)}" for part, size in situation.memory.items() if size),
    )
    for number, (placed, needs) in enumerate(
        zip(situation.layout.stages, situation.stages, strict=True)
    ):
        where = f"from {needs.first_layer}: " * bool(needs.first_layer)
        held = f"{needs.parameters:,} parameters on {text.count(len(placed.hosts), 'host')}"
        again = f", recomputing {placed.recompute:.0%}" * bool(placed.recompute)
        kept = f"{text.size(needs.memory)}, {text.count(placed.slots, 'slot')}{again}"
        yield f"stage {number}", f"{where}{held}, {kept}"
    if situation.traffic:
        least = text.size(situation.least_traffic)
        yield (
            "traffic",
            f"{text.size(situation.traffic)} from a host each step; plain ZeRO would send {least}",
        )
    if not fleet:
        rows = text.count(situation.busiest_rows, "row")
        yield "balance", f"{situation.balance:.0%}: the busiest replica has {rows}"


def _speed(situation: Situation) -> str:
    seconds = situation.step_seconds
    parts = f" (compute {situation.compute_seconds:.3g} s, link {situation.transfer_seconds:.3g} s)"
    return f"{seconds:.3g} s{parts * bool(situation.traffic)}, {3600 / seconds:,.0f} steps an hour"
