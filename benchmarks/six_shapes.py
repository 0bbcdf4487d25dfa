"""Time the six shapes of the benchmarks' first table, once on each side.

    python -m benchmarks.six_shapes --cores 16 pytorch int8 int8-full:layout.tp=4

A side is `pytorch` or a precision, with any overrides. Each line has the tokens a second, the GiB
and the last digest. Unlike `benchmarks.compare`, this doesn't compare the digests itself.
"""

from pathlib import Path

import click

from benchmarks import options
from benchmarks.peer.setup import best
from benchmarks.sides import run_ours, run_peer, timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload

FOLDER = Path(__file__).parent
SHAPES = {name: FOLDER / f"{name}.toml" for name in ("small", "medium")} | {
    name: FOLDER / "shapes" / f"{name}.toml" for name in ("gpt2", "layers", "billion", "vocabulary")
}


@click.command(help=__doc__)
@click.argument("sides", nargs=-1, required=True)
@click.option(
    "--shape", "names", type=click.Choice(list(SHAPES)), multiple=True, help="Repeatable."
)
@options.cores
@options.seconds
def main(sides: list[str], names: list[str], cores: int | None, seconds: float) -> None:
    chosen = first_cores(cores)
    for name in names or SHAPES:
        for side in sides:
            precision, *overrides = side.replace("pytorch", "bf16").split(":")
            workload = Workload.read(SHAPES[name], [f"train.precision={precision}", *overrides])
            timed = timed_steps(workload, len(chosen), seconds)
            if side.startswith("pytorch"):
                run = run_peer(workload, chosen, timed, best(workload, len(chosen)))
            else:
                run = run_ours(workload, chosen, timed)
            figures = f"{run.tokens_per_second:.0f} {run.memory / 2**30:.2f}"
            click.echo(f"{name} {side} {figures} {''.join(run.digests[-1:])[:8]}")


if __name__ == "__main__":
    main()
