"""The protocol of a job that saves each step's sums, in the simulator."""

import random

import pytest

from samebits.cluster.protocol.chain_tracker import LONG_CHAIN, STEPS_A_FULL_SAVE
from samebits.config import Checkpoints
from samebits.errors import Damaged
from samebits.store.checkpoints import chains, retention
from samebits.store.checkpoints.chains import shortest_chain
from samebits.store.checkpoints.soundness import Depth, FileCheck
from samebits.store.log import rules
from samebits.store.log.entries import Saved
from samebits.store.log.run_log import RunLog
from tests.cluster.simulation.chains import KINDS, SummingRanks, run, with_sums
from tests.cluster.simulation.promises import Broken
from tests.cluster.simulation.scenes import last_hosts, members
from tests.cluster.simulation.world import World

SCHEDULES = {"schedules": 100, "commands": 50, "amendments": 50, "wrong": 50, "search": 10}
# A search nearly always starts from full checkpoints. With these seeds it loads an increment.
RARE_SEEDS = {"search": (45, 88, 95, 119)}


def calm(steps, step_seconds=2.0, **checkpoint):
    world = with_sums(World(steps=steps, checkpoint=Checkpoints(**checkpoint)))
    world.step_seconds, world.shortest_increment = step_seconds, 1.0 * (step_seconds < 1)
    world.launch(3)
    return world


def saved(world):
    return [entry.checkpoint for entry in world.promises.entries if isinstance(entry, Saved)]


@pytest.mark.slow
@pytest.mark.parametrize("kind", KINDS)
def test_the_promises_hold_and_training_goes_on(kind):
    loaded = []
    for seed in (*range(SCHEDULES[kind]), *RARE_SEEDS.get(kind, ())):
        try:
            loaded += [each.checkpoint for each in run(kind, seed).promises.generations]
        except Exception as error:
            error.add_note(f"To see it: python -m tests.cluster.simulation.chains {kind} {seed}")
            raise
    assert any(each and each.is_increment for each in loaded)


def test_a_fold_that_forgets_what_a_chain_is_built_on_is_found(monkeypatch):
    monkeypatch.setattr(rules, "with_needed", lambda state, known: state)
    with pytest.raises(Broken, match="a part of a kept chain was deleted"):
        for seed in range(SCHEDULES["commands"]):
            run("commands", seed)


def test_every_slow_step_is_saved_and_fast_ones_share_a_commit():
    slow, fast = calm(40), calm(200, step_seconds=0.05)
    slow.finish(200)
    fast.finish(200)
    assert {each.step for each in saved(slow)} == set(range(1, 41))
    full = {each.step for each in saved(fast) if not each.is_increment}
    assert 0 < len({each.step for each in saved(fast)} - full) <= fast.now < 200 / 10


@pytest.mark.slow
@pytest.mark.parametrize("full_bytes", [6_000, 50_000])
def test_the_store_gets_no_more_than_a_full_save_in_six_steps(full_bytes):
    world = with_sums(World(steps=200))
    world.step_seconds, world.write_seconds, world.full_bytes = 2.0, 0.5, full_bytes
    world.launch(3)
    world.finish(1000)
    _, *between, _ = saved(world)
    assert sum(not each.is_increment for each in between) > 2
    written = sum(each.size if each.is_increment else full_bytes for each in between)
    assert written <= 200 * full_bytes / STEPS_A_FULL_SAVE


@pytest.mark.slow
def test_interim_saves_keep_chains_short_and_dont_count_as_kept():
    world = calm(200, every=50, keep=3)
    assert world.run(1000, lambda: world.promises.step == 190)
    state = RunLog(world.store).state
    assert max(map(len, world.promises.chains.values())) < LONG_CHAIN + 5
    assert [each.step for each in state.full_checkpoints if not each.interim] == [50, 100, 150]
    assert [each.interim for each in state.full_checkpoints] == [False, False, False, True]
    assert retention.to_retire(state) == ()


def test_a_recovery_starts_from_a_full_save_that_was_committed_after_later_increments():
    world = calm(60, every=20)
    world.write_seconds = 7.0
    assert world.run(1000, lambda: any(c.step == 20 and not c.is_increment for c in saved(world)))
    state = RunLog(world.store).state
    assert state.latest.step > 20 and state.latest.base == (1, 1)
    assert chains.shortest_chain(state, state.latest)[0] == state.full_checkpoints[-1]
    world.hosts[2].kill()
    world.finish(1000)
    assert world.generations[2][0].plan.chain[0].step == 20


@pytest.mark.slow
def test_a_recheck_computes_its_steps_from_a_full_checkpoint_and_saves_no_sums():
    worlds = [run("search", seed) for seed in range(6)]
    plans = [ranks[0].plan for w in worlds for ranks in w.generations.values() if 0 in ranks]
    rechecks = [plan for plan in plans if plan.cause.startswith("to recheck")]
    assert rechecks and not any(plan.saves_sums for plan in rechecks)
    starts = [plan.checkpoint for plan in rechecks if plan.checkpoint and not plan.amendments]
    assert starts and not any(each.is_increment for each in starts)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_update_that_a_lost_host_spoiled_is_given_up_with_no_host_left_out(is_replaced):
    world = calm(1000)
    world.launch(5)
    world.sweep, world.logs_errors = 5, False
    assert world.run(1000, lambda: world.promises.step == 11)
    bad = members(world)[0]
    world.wrong[bad.address] = -1  # in no kind of piece
    assert world.run(100, lambda: world.promises.damaged)
    bad.kill()
    world.launch(is_replaced, joining=True)
    assert world.run(1000, lambda: world.promises.faults)
    generations = world.promises.generations
    assert not any(each.quarantined for each in generations)
    assert sum(each.checkpoint in world.promises.damaged for each in generations) <= 3
    assert not world.promises.wrong_steps


def test_a_host_that_goes_forward_wrongly_costs_no_increment():
    class Misloading(SummingRanks):
        def read_blocks(self):
            if bad.name in self.plan.workers:
                self.step, self.shares_trouble = self.plan.chain[0].step, True
                raise Damaged(f"It has the digest {self.plan.workers.index(bad.name)}.")
            return super().read_blocks()

    world = calm(1000)
    world.launch(2)
    assert world.run(1000, lambda: world.promises.step == 11)
    bad, lost = members(world)[:2]
    world.ranks_class = Misloading
    lost.kill()
    assert world.run(1000, lambda: world.promises.step == 13)
    assert not RunLog(world.store).state.damaged and bad.name not in last_hosts(world)


@pytest.mark.parametrize("saves", [3, 4, 9])
def test_a_job_whose_chain_loses_a_file_as_it_stops_saves_every_step_in_full(saves):
    world = calm(200)
    world.run(100, lambda: len(RunLog(world.store).state.checkpoints) >= saves)
    world.damage(RunLog(world.store).state.full_checkpoints[-1])
    for host in world.hosts:
        host.terminate()
    assert world.run(100, lambda: not any(host.alive for host in world.hosts))
    state = RunLog(world.store).state
    assert {host.result.saved for host in world.hosts} == {state.saved} == {state.step}
    assert FileCheck(world.store, Depth.BLOCKS).is_whole(state.latest)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_base_that_is_found_damaged_does_not_count_towards_keep(is_restarted):
    def state():
        return RunLog(world.store).state

    def sound():
        files = FileCheck(world.store, Depth.BLOCKS)
        return [each.step for each in state().full_checkpoints if files.is_whole(each)]

    world = calm(200, keep=2, keep_every=0, every=10)
    assert world.run(500, lambda: state().saved >= 33)
    assert sound() == [20, 30]
    world.damage(state().full_checkpoints[-1])
    assert world.run(100, lambda: state().full_checkpoints[-1].step > 30)
    made_up = state().full_checkpoints[-1].step
    for host in world.hosts if is_restarted else ():
        host.kill()
    world.launch(3 * is_restarted)
    assert world.run(200, lambda: state().saved >= 39)
    assert sound() == [20, made_up]
    assert world.run(200, lambda: state().saved >= 43)
    assert [each.step for each in state().full_checkpoints] == [made_up, 40]


@pytest.mark.parametrize("seed", range(10))
def test_no_later_save_is_built_on_whichever_part_is_damaged(seed):
    world, choose = calm(200), random.Random(seed)
    saves = choose.randint(2, 24)
    assert world.run(500, lambda: RunLog(world.store).state.saved >= saves)
    world.run(choose.uniform(0, 5))
    state = RunLog(world.store).state
    world.damage(choose.choice(shortest_chain(state, state.latest)))
    checked = set(world.disk.files)  # A manifest that is there has passed its check.
    for host in choose.sample(world.hosts, choose.choice([0, 1, len(world.hosts)])):
        host.terminate()
    files = FileCheck(world.store, Depth.BLOCKS)

    def has_saved_again():
        kept = RunLog(world.store).state.checkpoints
        new = [each for each in kept if f"{each.folder}/manifest.json" not in checked]
        assert all(map(files.is_whole, new))
        return bool(new)

    assert world.run(100, has_saved_again)
