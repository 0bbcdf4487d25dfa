"""A generation that doesn't compute some kind can't vouch for earlier work of that kind."""

import pytest

from samebits.cluster.protocol.placement import Placement, next_generation
from samebits.config import Optimizer
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import RunState
from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.worker import Worker
from samebits.trust.faults import Checks, Passed
from tests.cluster.simulation.world import Host, World
from tests.training.harness import commit, gather, job_of, layout_of, llama, on_workers, take_steps
from tests.training.spot_checks.test_checks import ALWAYS

pytestmark = pytest.mark.slow

SAVED = 20


def turns_for(checks):
    """Those that a leader hands to the ranks."""
    setup, state = Host(World()).agent._context.setup, RunState(checks=checks)
    plan, _ = next_generation(setup, state, Placement((), {}, ()), None, 0, "", ())
    return {kind: steps for kind, steps in checks.turns.items() if kind in plan.turns}


class Run:
    """Generations of one host, each from the last one's checkpoint."""

    def __init__(self, folder, **train):
        self.job, self.folder = job_of(*llama(), **train), folder
        self.checks, self.step, self.checkpoint = Checks(), 0, None

    def train(self, ranks, until):
        job, layout, store = self.job, layout_of([ranks]), open_store(self.folder)
        self.checks = self.checks.after_start("a", self.step, self.step)
        turns = turns_for(self.checks)

        def work(host, rank, memory, process):
            worker = Worker(job, layout, memory, process, ALWAYS, turns)
            if self.checkpoint:
                worker.state.load(store, read_manifest(store, self.checkpoint))
            else:
                worker.state.initialize()
            result = take_steps(worker, range(self.step + 1, until + 1))
            blocks = sorted((block.id, arrays) for block, arrays in worker.optimizer.blocks())
            shards = write_shards(store, until, 1, rank, blocks)
            worker.close()
            return result, shards

        found = spawn.run_ranks(layout.ranks, lambda host: HostMemory(job.spec, layout, host), work)
        results, shards = zip(*found, strict=True)
        _, self.checkpoint = commit(job, self.folder, until, gather(results).steps[-1][-1], shards)
        for each in filter(None, (part.spot_checks for part in results[0][0])):
            passed = Passed(each.agreed, max(each.cleared - 1, 0), each.turns, each.lapsed)
            self.checks = self.checks.after_pass(passed, "a")
        self.step = until


@pytest.mark.parametrize("saved", [1, SAVED], ids=["before any round", "after some sweeps"])
def test_sweeps_over_skipped_steps_clear_no_update(saved, tmp_path):
    run = Run(tmp_path, steps=100, skip=tuple(range(saved + 1, saved + 21)))
    run.train(1, saved)
    run.train(1, saved + 20)
    assert not run.checks.is_checked(saved) and run.checks.machines["a"] < saved
    run.train(1, saved + 40)
    assert not run.checks.unchecked(0, saved + 20)


def test_the_last_sums_between_ranks_are_not_cleared_by_a_lone_rank(tmp_path):
    run = Run(tmp_path, steps=100)
    run.train(2, SAVED)
    (gap,) = run.checks.unchecked(0, SAVED)
    run.train(1, 2 * SAVED)
    run.train(1, 3 * SAVED)
    ((first, last),) = run.checks.unchecked(0, 2 * SAVED + 1)
    assert gap[0] <= first <= last == SAVED


@pytest.mark.parametrize("steps", [1, 3, 5])
def test_nor_are_those_that_never_had_a_turn(steps, tmp_path):
    run = Run(tmp_path, steps=100)
    run.train(1, SAVED)
    run.train(2, SAVED + steps)
    run.train(1, 2 * SAVED)
    run.train(1, 3 * SAVED)
    ((first, last),) = run.checks.unchecked(0, 2 * SAVED + 1)
    assert first <= SAVED + 1 and last == SAVED + steps


def test_a_kind_that_only_a_skipped_step_computes_leaves_no_gap_at_a_restart(tmp_path):
    run = Run(tmp_path, steps=100, precision="bf16", skip=(SAVED // 2,))
    run.train(1, SAVED)
    run.train(1, 2 * SAVED)
    assert not run.checks.unchecked(0, SAVED)


@pytest.mark.parametrize("optimizer", ["adamw", "muon"])
@pytest.mark.parametrize("gradients", ["fp32", "integer"])
def test_every_layout_updates_with_the_same_kinds(optimizer, gradients):
    """A generation's first step logs none of those, so any later one's sweeps must have them."""

    def update_kinds(worker):
        worker.step(1)
        return {kind for kind in worker._checks._sampler.kinds if kind.phase == "update"}

    job = job_of(*llama(), Optimizer(kind=optimizer), gradients=gradients)
    one, several = (
        set().union(*on_workers(job, layout, update_kinds, spot_checks=ALWAYS))
        for layout in (layout_of([1]), layout_of([2, 2], tp=2))
    )
    assert one and one == several
