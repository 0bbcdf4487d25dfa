"""`samebits join`, and what this host sent in a step. Run the same line on every machine."""

import json
import time
from collections.abc import Sequence
from pathlib import Path

import click

import samebits
from benchmarks import options
from benchmarks.network.target import sent_by
from samebits.cluster.events import Event, Started
from samebits.job import load
from samebits.planning.costs import checkpoint_bytes
from samebits.results.record import StepRecord
from samebits.spec import Spec


def sent_once(spec: Spec, hosts: int, to_bucket: bool) -> float:
    """A host's share of the initial weights for every other host, and of the last checkpoint."""
    infos = spec.graph.parameters
    weights = sum(info.copy_bytes for info in infos)
    return (weights * (hosts - 1) + checkpoint_bytes(spec) * to_bucket) / hosts


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--run", required=True, metavar="STORE")
@click.option("--interface", required=True, help="The one that reaches the other hosts.")
@click.option("--ranks", type=int)
@click.option("--min-hosts", type=int)
@click.option("--until", type=int)
@options.overrides
def main(config: Path, run: str, interface: str, overrides: Sequence[str], **arguments) -> None:
    starts: list[Started] = []

    def note(event: Event) -> None:
        if isinstance(event, Started):
            starts.append(event)
        if not isinstance(event, StepRecord):
            print(f"{time.time():.2f} {event}"[:400], flush=True)

    before = sent_by(interface)
    outcome = samebits.join(
        config, run, address=interface, overrides=overrides, on_event=note, **arguments
    )
    sent = None
    if len(starts) == 1 and outcome.step > starts[0].step:
        spec, hosts = load(config, overrides)[0].spec, len(starts[0].hosts)
        total = sent_by(interface) - before - sent_once(spec, hosts, run.startswith("s3://"))
        sent = round(total / (outcome.step - starts[0].step))
    print(json.dumps({"step": outcome.step, "sent": sent}))


if __name__ == "__main__":
    main()
