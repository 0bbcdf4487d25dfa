"""Runs samebits and tuned PyTorch in turn on the same cores, and checks our digests.

Without CONFIGS it runs models S and M. Our bf16 and int8 share the runs of PyTorch, and the
instruction peak of bf16.
"""

import statistics
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import TextIO

import click
import msgspec

import samebits
from benchmarks import classifier, options
from benchmarks.peak import peak, processor
from benchmarks.peer.setup import Setup, best
from benchmarks.sides import Run, require_equal, run_ours, run_peer, timed_steps
from benchmarks.watch import first_cores
from benchmarks.workload import Workload
from samebits.job import resolve

CHECKED_STEPS = 2
# A step of more arithmetic than this is too slow for the reference's one process.
REFERENCE_FLOPS = 2e12


class Result(msgspec.Struct, frozen=True):
    name: str
    precision: str
    cores: int
    tp: int | None
    processor: str
    peak: float  # GFLOP/s a core, in the peer's precision
    flops_per_token: int
    checked: str  # what our first steps' digests were compared with
    ours: list[Run]
    peer: list[Run]

    @property
    def ratio(self) -> float:
        return rate(self.ours) / rate(self.peer)

    def share_of_peak(self, runs: Sequence[Run]) -> float:
        return rate(runs) * self.flops_per_token / (self.cores * self.peak * 1e9)


def rate(runs: Sequence[Run]) -> float:
    return statistics.median(run.tokens_per_second for run in runs)


def other_digests(workload: Workload, cores: list[int], ours: Run) -> tuple[list[str], str]:
    """The first steps' digests by another route, and its name."""
    if workload.tokens * workload.flops_per_token > REFERENCE_FLOPS:
        other = workload.changed(f"layout.tp={1 if 'TP 1 ' not in ours.how else _degree(workload)}")
        run = run_ours(other, cores, range(1, CHECKED_STEPS + 1))
        return run.digests, run.how
    with tempfile.TemporaryDirectory() as folder:
        job = classifier.arguments(workload)
        samebits.train_reference(run=folder, until=CHECKED_STEPS, threads=len(cores), **job)
        return [record.digest for record in samebits.committed_steps(folder)], "the reference"


def _degree(workload: Workload) -> int:
    job, _ = resolve(**classifier.arguments(workload))
    return job.graph.degrees[1]


def compare(
    workloads: Sequence[Workload],
    cores: list[int],
    tp: int | None,
    setup: Setup | None,
    runs: int,
    timed: range,
) -> list[Result]:
    """Runs each of `workloads` in turn with the peer, whose one precision serves them all."""
    first = workloads[0]
    ours: list[list[Run]] = [[] for _ in workloads]
    peer, peaks = [], []
    isa = dict(each.split("=", 1) for each in first.overrides).get("layout.isa")
    for _ in range(runs):
        peaks.append(peak(cores, first.peer_precision, isa))
        for workload, done in zip(workloads, ours, strict=True):
            wished = workload.changed(f"layout.tp={tp}") if tp else workload
            done.append(run_ours(wished, cores, timed))
        if setup is not None:
            peer.append(run_peer(first, cores, timed, setup))
    results = []
    for workload, done in zip(workloads, ours, strict=True):
        require_equal([run.digests for run in done], "repeated runs")
        digests, checked = other_digests(workload, cores, done[0])
        require_equal([done[0].digests, digests], f"the timed runs and {checked}")
        facts = workload.name, workload.train.precision, len(cores), tp, processor()
        rates = statistics.median(peaks), workload.flops_per_token
        results.append(Result(*facts, *rates, checked, done, peer))
    return results


def spread(values: Sequence[float], form: str) -> str:
    return f"{statistics.median(values):{form}} ({min(values):{form}}-{max(values):{form}})"


def describe(result: Result) -> str:
    lines = [
        f"{result.name} {result.precision}, {result.cores} cores of {result.processor}, "
        f"peak {result.peak:.0f} GFLOP/s a core"
    ]
    for side, runs in (("samebits", result.ours), ("PyTorch", result.peer)):
        if runs:
            lines += [
                f"  {side:8} {spread([run.tokens_per_second for run in runs], ',.0f')} tokens/s, "
                f"{result.share_of_peak(runs):.0%} of peak, "
                f"{spread([run.memory / 2**30 for run in runs], '.2f')} GiB, "
                f"first step {spread([run.first_step for run in runs], '.2f')} s",
                f"  {'':8} {runs[0].how}",
            ]
    ratio = f"{result.ratio:.2f}x PyTorch. " if result.peer else ""
    return "\n".join([*lines, f"  {ratio}Digests equal in all runs, and in {result.checked}."])


@click.command(help=__doc__)
@click.argument("configs", nargs=-1, type=options.CONFIG)
@options.cores
@click.option("--precision", "precisions", multiple=True, type=options.PRECISION)
@click.option("--tp", type=click.IntRange(min=1), help="Make both sides use this TP degree.")
@click.option("--peer", help="The peer's set-up, or 'none'. [default: the best known]")
@click.option("--runs", type=click.IntRange(min=1), default=3, help="Of each side.")
@options.seconds
@options.overrides
@click.option("--json", "out", type=click.File("a"), help="Append a JSON line for each result.")
def main(
    configs: tuple[Path, ...],
    cores: int | None,
    precisions: tuple[str, ...],
    tp: int | None,
    peer: str | None,
    runs: int,
    seconds: float,
    overrides: tuple[str, ...],
    out: TextIO | None,
) -> None:
    chosen = first_cores(cores)
    for config in configs or [Path(__file__).with_name(f"{n}.toml") for n in ("small", "medium")]:
        groups: dict[str, list[Workload]] = {}
        for precision in precisions or ("fp32", "bf16", "int8"):
            workload = Workload.read(config, [*overrides, f"train.precision={precision}"])
            groups.setdefault(workload.peer_precision, []).append(workload)
        for group in groups.values():
            setup = None
            if peer != "none":
                setup = best(group[0], len(chosen), tp or 1) if peer is None else Setup.parse(peer)
            timed = timed_steps(group[0], len(chosen), seconds)
            for result in compare(group, chosen, tp, setup, runs, timed):
                click.echo(describe(result))
                if out:
                    click.echo(msgspec.json.encode(result).decode(), out)


if __name__ == "__main__":
    main()
