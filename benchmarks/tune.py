"""Times the peer in each of several set-ups, to find the one to put in peer/best.toml."""

from pathlib import Path

import click

from benchmarks.peer.setup import Setup
from benchmarks.sides import run_peer, timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload


@click.command(help=f"{__doc__}\n\nEach of SETUPS is words such as 'threads=4 micro=2'.")
@click.argument("config", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("setups", nargs=-1)
@click.option("--cores", type=int, help="Default: all.")
@click.option("--precision", type=click.Choice(["fp32", "bf16"]), default="fp32")
@click.option("--seconds", default=5.0, help="Roughly how long the timed steps of a run take.")
@click.option("--set", "overrides", multiple=True, metavar="KEY=VALUE")
def main(
    config: Path,
    setups: tuple[str, ...],
    cores: int | None,
    precision: str,
    seconds: float,
    overrides: tuple[str, ...],
) -> None:
    workload = Workload.read(config, [*overrides, f"train.precision={precision}"])
    chosen = first_cores(cores)
    timed = timed_steps(workload, len(chosen), seconds)
    print(f"{workload.name} {precision} on {len(chosen)} cores: tokens/s, step, launch, PSS, loss")
    for setup in map(Setup.parse, setups):
        try:
            run = run_peer(workload, chosen, timed, setup)
        except RuntimeError as error:
            print(f"failed: {setup}: {str(error)[-200:]}")
            continue
        print(
            f"{run.tokens_per_second:6.0f} {min(run.seconds):.2f}-{max(run.seconds):.2f}s "
            f"{run.first_step:.0f}s {run.memory / 2**30:.1f}G {run.losses[-1]:.4f} {setup}",
            flush=True,
        )


if __name__ == "__main__":
    main()
