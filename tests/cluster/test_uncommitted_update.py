"""A loss between an update and its commit, after which no host has the committed state."""

import sys

import pytest

from samebits.store import Generation
from samebits.system import local_disk
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of
from tests.cluster.test_increments import DELAYED, with_increments

# Homes wait for their disks, so that they hold every step. Each load prints how many parameters
# it orthogonalizes.
COUNTING = """
import sys
from pathlib import Path
from tests.cluster import hooked
from samebits.zero.held_directions import HeldDirections

hold, apply_next = HeldDirections.hold, hooked.GoingForward.apply_next

def hold_and_wait(held, *arguments):
    hold(held, *arguments)
    if held._writer:
        held._writer.join()

def count_and_apply(forward, matrices, totals):
    Path(sys.argv[1], f"orthogonalized.{len(matrices._memory.parameters)}").touch()
    apply_next(forward, matrices, totals)

HeldDirections.hold, hooked.GoingForward.apply_next = hold_and_wait, count_and_apply
hooked.install(Path(sys.argv[1]))
hooked.main(sys.argv[2:])
"""
MATRICES = 14  # of two layers


@pytest.mark.skipif(not local_disk.exists(), reason="there is no local disk")
@pytest.mark.parametrize("stages", [1, 2])
def test_only_the_lost_homes_matrices_are_orthogonalized_again(run, stages):
    run.overrides = (*DELAYED, "model.layers=2")
    run.trap("save every step").touch()
    sets = (*run.overrides, "checkpoint.sums=true", "checkpoint.every=1000000")
    line = ["train", str(CONFIG), "--run", run.url, "--hosts=4", "--ranks=4"]
    line += [f"--set={each}" for each in (*sets, "layout.tp=1", f"layout.stages={stages}")]
    run.adopt([sys.executable, "-c", COUNTING, str(run.trap("")), *line])
    hosts = with_increments(run, 2).current.hosts
    run.arm("sums")
    caught = run.caught("sums")
    run.wait(lambda: (state := run.state).step >= state.saved + 2, "updates past the commit")
    kill(*(agent_of(host.name) for host in hosts if caught in ranks_of(agent_of(host.name))))
    run.goes_on(3, after=1)
    run.stop()
    assert run.entries(Generation)[1].checkpoint.is_increment and not run.redid_nothing()
    counts = [int(path.suffix[1:]) for path in run.trap("").glob("orthogonalized.*")]
    assert counts and max(counts) <= MATRICES // 2
