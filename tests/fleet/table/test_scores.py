"""Held-out passes in the leader's table. The simulation checks the scores of every commit."""

from collections import Counter

import pytest

from tests.fleet.table import toy_hosts
from tests.fleet.table.simulation import HELD_OUT_ROWS, World, storm

LEAVES = sum(HELD_OUT_ROWS.values())


def held_out_passes(world):
    return [each for each in world.passes if each[1].is_held_out]


def in_the_pass_of_step_4(**options):
    world = World(score_every=4, **options)
    while len(held_out_passes(world)) < LEAVES // 2:
        assert world.step < 4
        world.run(0.25)
    return world


@pytest.mark.parametrize("seed", range(4))
def test_scores_are_right_and_steps_go_on_after_a_storm(seed):
    storm(seed, score_every=1 + seed % 2)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(4, 44, 20))
def test_many_storms(first):
    for seed in range(first, first + 20):
        storm(seed, score_every=1 + seed % 2)


def test_a_calm_fleet_shares_a_pass_and_computes_each_leaf_once():
    world = in_the_pass_of_step_4()
    world.run_to(5)
    assert sorted(each[2] for each in held_out_passes(world)) == [*range(LEAVES)]
    assert {each[3] for each in held_out_passes(world)} == world.hosts.keys()


@pytest.mark.parametrize("spools", [True, False])
@pytest.mark.parametrize("lost", ["h1", "h3"], ids=["leader", "follower"])
def test_a_loss_in_a_pass_repeats_no_leaf_that_a_survivor_has_scored(lost, spools):
    world = in_the_pass_of_step_4(spools=spools)
    kept = {
        key[1] for x in world.hosts.values() if x.name != lost for key in x.leaves if key[0][0] < 0
    }
    world.kill(lost)
    world.run_to(5)
    counts = Counter(each[2] for each in held_out_passes(world))
    assert kept and all(counts[leaf] == 1 for leaf in kept)


def test_scores_of_a_lost_owners_wrong_masters_are_not_committed():
    def masters_of(shard, step):
        is_wrong = "h3" in world.hosts and shard in world.hosts["h3"].owned
        return b"wrong" if is_wrong else toy_hosts.masters_of(shard, step)

    world = World(score_every=4)
    world.masters_of = masters_of
    while len(held_out_passes(world)) < LEAVES // 2:
        world.run(0.25)
    world.kill("h3")
    world.run_to(5)
    assert len({each[1] for each in held_out_passes(world)}) == 2
