"""Hosts that leave out padding keep the reference's bits through a loss, a join and a restart."""

import numpy as np
import pytest

from samebits import job as jobs
from samebits.arithmetic.tree import Span
from samebits.graph.padding import skippable
from samebits.runtime.padding import Extents
from tests.cluster.real import CONFIG, kill, ranks_of
from tests.cluster.test_faults_in_passes import (
    BATCH,
    TIED,
    finishes,
    hold_a_rank,
    kill_host_of,
    start,
    stop_and_compare,
)
from tests.cluster.test_increments import SUMS, with_increments

LENGTH = 64


def padded_rows(folder):
    random, at = np.random.default_rng(0), np.arange(LENGTH + 1)
    ends = random.integers(3, LENGTH, (500, 1))
    np.save(folder / "tokens.npy", random.integers(0, 256, (500, LENGTH + 1)))
    np.save(folder / "mask.npy", (at < ends) & (at >= 0.6 * ends))
    files = f"data.files={folder}/tokens.npy", f"data.mask={folder}/mask.npy"
    return "data.kind=tokens", f"data.seq={LENGTH}", *files


@pytest.mark.slow
def test_shortened_passes_keep_every_bit_through_faults(run, tmp_path):
    overrides = (*TIED, *padded_rows(tmp_path))
    job = jobs.load(CONFIG, overrides)[0]
    extents = Extents(job.graph, skippable(job.graph))
    assert len({extents.of(job.batch(1, Span(i, i + 1)), 1) for i in range(BATCH)}) > 2

    start(run, overrides, 1, 1, layout__tp=1)
    held, step = hold_a_rank(run, "backward")
    kill_host_of(run, held)
    finishes(run, step)
    run.join(2, **SUMS, layout__tp=1)
    run.goes_on(2)
    generation = with_increments(run, 2).generation
    kill(ranks_of(run.launchers[-1].pid)[0])
    with_increments(run, 1, generation)
    stop_and_compare(run)
