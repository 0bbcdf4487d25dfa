"""A loss between an update and its commit, after which no host has the committed state."""

import sys
from pathlib import Path

import pytest

from samebits.store.log.entries import Generation
from samebits.system import local_disk
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of
from tests.cluster.test_increments import DELAYED, with_increments

# Each load notes how many parameters it orthogonalizes.
COUNTING = """
import sys
from pathlib import Path
from tests.cluster import hooked

apply_next = hooked.GoingForward.apply_next

def count_and_apply(forward, matrices, *others):
    Path(sys.argv[1], f"orthogonalized.{len(matrices._memory.parameters)}").touch()
    apply_next(forward, matrices, *others)

hooked.GoingForward.apply_next = count_and_apply
hooked.install(Path(sys.argv[1]))
hooked.main(sys.argv[2:])
"""
MATRICES = 14  # of two layers


@pytest.mark.slow
@pytest.mark.skipif(not local_disk.exists(), reason="there is no local disk")
@pytest.mark.parametrize("stages", [1, 2])
def test_only_the_lost_homes_matrices_are_orthogonalized_again(run, stages):
    run.overrides = (*DELAYED, "model.layers=2")
    run.trap("save every step").touch()
    run.trap("hold every direction").touch()
    sets = (*run.overrides, "checkpoint.sums=true", "checkpoint.every=1000000")
    line = ["train", str(CONFIG), "--run", run.url, "--hosts=4", "--ranks=4"]
    line += [f"--set={each}" for each in (*sets, "layout.tp=1", f"layout.stages={stages}")]
    run.adopt([sys.executable, "-c", COUNTING, str(run.trap("")), *line])
    hosts = with_increments(run, 2).current.hosts
    run.arm("sums")
    caught = run.caught("sums")
    rank = int(Path(f"/proc/{caught}/comm").read_text().removeprefix("sb-rank-"))

    def is_past_the_held_sums():
        """The log can also be past its checkpoint just because a commit is late."""
        state = run.state
        shard = f"checkpoints/step-{state.saved + 1:09d}-*-sums/rank-{rank:05d}-*.shard"
        return state.step > state.saved and not any(Path(run.url).glob(shard))

    run.wait(is_past_the_held_sums, "updates past the commit")
    kill(*(agent_of(host.name) for host in hosts if caught in ranks_of(agent_of(host.name))))
    run.goes_on(3, after=1)
    run.stop()
    assert run.entries(Generation)[1].checkpoint.is_increment and not run.redid_nothing()
    counts = [int(path.suffix[1:]) for path in run.trap("").glob("orthogonalized.*")]
    assert counts and max(counts) <= MATRICES // 2
