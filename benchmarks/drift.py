"""Draws how far a run drifts from one process if replicas' gradients are added in rank order.

The rank-order runs are the reference with only that one sum changed. The samebits line is real
processes, whose digest is compared with the reference's at every step.
"""

from pathlib import Path

import click
import numpy as np
from matplotlib import rc_context
from matplotlib.figure import Figure

from benchmarks.fleet import EXAMPLES, Fleet, Oracle
from samebits import job as jobs
from samebits.arithmetic.tree import Span
from samebits.reference.trainer import Reference

CONFIG = EXAMPLES / "tiny.toml"


class RankOrder(Reference):
    def __init__(self, job: jobs.Job, ranks: int) -> None:
        super().__init__(job)
        self.ranks = ranks

    def _tree(self, step, span, take):
        if span.size < self.graph.leaves:
            return super()._tree(step, span, take)
        edges = [rank * span.size // self.ranks for rank in range(self.ranks + 1)]
        loss, count, totals = np.float32(0), 0, {}

        def add(use, gradient):
            totals[use] = totals.get(use, 0) + gradient

        for share in map(Span, edges, edges[1:]):
            own_loss, own_count = super()._tree(step, share, add)
            loss, count = loss + own_loss, count + own_count
        for use, total in totals.items():
            take(use, total)
        return loss, count


def weights(trainer: Reference) -> np.ndarray:
    return np.concatenate([arrays[0].ravel() for arrays in trainer.arrays.values()])


@click.command(help=__doc__)
@click.argument("picture", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--steps", default=300)
def main(picture: Path, steps: int) -> None:
    oracle, sizes = Oracle(CONFIG, []), (4, 16, 64)
    for ranks in sizes:
        with Fleet(oracle, ["layout.tp=1"]) as fleet:
            fleet.train(2, ranks, f"--until={steps}")
            fleet.wait(lambda: not fleet.launchers and fleet.step == steps, "the run")
            print(f"{ranks} ranks: {fleet.check()}")

    job = jobs.load(CONFIG)[0]
    reference, others = Reference(job), [RankOrder(job, ranks) for ranks in sizes]
    shares, gaps = np.zeros((2, len(sizes), steps + 1))
    for step in range(1, steps + 1):
        for trainer in (reference, *others):
            trainer.step()
        gap = np.abs([weights(other) - weights(reference) for other in others])
        shares[:, step], gaps[:, step] = 100 * (gap > 0).mean(axis=1), gap.max(axis=1)

    figure = Figure((8, 3), layout="constrained")
    left, right = figure.subplots(1, 2)
    right.set_yscale("symlog", linthresh=1e-8)
    panels = {"weights that differ from one process, %": shares, "largest difference": gaps}
    for axes, (title, lines) in zip((left, right), panels.items(), strict=True):
        for ranks, line, color in zip(sizes, lines, ("#f0b08c", "#d1603d", "#7d2a12"), strict=True):
            axes.plot(line, color=color, label=f"rank order, {ranks} ranks")
        axes.plot([0, steps], [0, 0], color="#3b76af", lw=2.5, label="samebits, 4, 16 or 64 ranks")
        axes.set(title=title, xlabel="step")
        axes.title.set_fontsize("medium")
        axes.spines[["top", "right"]].set_visible(False)
    left.legend(frameon=False, loc="center right")
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "samebits"}):
        figure.savefig(picture, metadata={"Date": None} if picture.suffix == ".svg" else None)
    for ranks, share, gap in zip(sizes, shares[:, -1], gaps[:, -1], strict=True):
        print(f"rank order, {ranks} ranks: {share:.1f}% of weights differ, by up to {gap:.1e}")


if __name__ == "__main__":
    main()
