"""Times one run of each set-up of the peer, and of each layout of ours.

The peer's fastest belongs in peer/best.toml. Ours should be the one that samebits picks, "".
"""

from pathlib import Path

import click

from benchmarks import options
from benchmarks.peak import peak, processor
from benchmarks.peer.setup import Setup
from benchmarks.sides import Run, require_equal, run_ours, run_peer, timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload


def show(run: Run, asked: str) -> None:
    click.echo(
        f"{run.tokens_per_second:6.0f} {min(run.seconds):.2f}-{max(run.seconds):.2f} "
        f"{run.first_step:4.1f} {run.memory / 2**30:5.2f} {run.losses[-1]:.4f} {asked}"
    )


@click.command(help=__doc__)
@click.argument("config", type=options.CONFIG)
@click.option("--peer", "-p", "setups", multiple=True, help="Such as 'threads=4 micro=2'.")
@click.option("--ours", "-o", "layouts", multiple=True, help="Such as 'tp=4 micro_batch=2'.")
@options.cores
@options.precision
@options.seconds
@options.overrides
def main(
    config: Path,
    setups: tuple[str, ...],
    layouts: tuple[str, ...],
    cores: int | None,
    precision: str,
    seconds: float,
    overrides: tuple[str, ...],
) -> None:
    workload = Workload.read(config, [*overrides, f"train.precision={precision}"])
    chosen = first_cores(cores)
    timed = timed_steps(workload, len(chosen), seconds)
    click.echo(
        f"{workload.name} {precision}, {len(chosen)} x {peak(chosen, precision):.0f} GFLOP/s, "
        f"{processor()}\ntokens/s, step s, first step s, GiB, loss"
    )
    digests = []
    for layout in layouts:
        run = run_ours(workload.changed(*(f"layout.{w}" for w in layout.split())), chosen, timed)
        digests.append(run.digests)
        require_equal(digests, "these layouts")
        show(run, f"ours {layout or run.how}")
    for setup in map(Setup.parse, setups):
        show(run_peer(workload, chosen, timed, setup), f"peer {setup}")


if __name__ == "__main__":
    main()
