"""Hosts begin a step on prepared weights. The simulation checks what each commit's leaves read."""

from collections import Counter

import pytest

from tests.fleet.table.simulation import LEAVES, TICK, World, storm

SLOW_COMMIT = 10.0


def with_slow_commits(hosts=2 * LEAVES, **options):
    world = World(hosts, **options)
    world.run_to(3)
    world.commit_seconds = SLOW_COMMIT
    world.run_to(4)
    return world


def passes_of(world, step):
    return [each for each in world.passes if each[1].step == step]


def run_until_begun(world, step):
    deadline = world.now + 100
    while not passes_of(world, step):
        assert world.now < deadline
        world.run(TICK)


@pytest.mark.parametrize("delay", [0, 1])
def test_a_step_begins_once_its_weights_are_prepared_and_no_leaf_is_repeated(delay):
    world = with_slow_commits(delay=delay)
    world.run_to(9)
    committed = {record.step: at for at, record in world.commits}
    for step in range(7, 10):
        began = [at for at, *_ in passes_of(world, step)]
        assert len(began) == LEAVES
        assert 0 < min(began) - (committed[step - 1 - delay] - SLOW_COMMIT) < 1


@pytest.mark.parametrize("delay", [0, 1])
def test_a_new_leader_goes_on_with_the_step_ahead(delay):
    world = with_slow_commits(delay=delay)
    run_until_begun(world, step := 6 + delay)
    world.elect()
    world.run_to(step)
    assert len(passes_of(world, step)) == LEAVES


@pytest.mark.parametrize("delay", [0, 1])
@pytest.mark.parametrize("wrong", ["h1", "h3"], ids=["leader", "follower"])
def test_leaves_on_a_lost_owners_wrong_weights_are_computed_again(delay, wrong):
    world = with_slow_commits(4, delay=delay)
    world.hosts[wrong].is_wrong = True
    run_until_begun(world, step := 6 + delay)
    world.run(5)
    world.kill(wrong)
    world.run_to(step)
    first, second = Counter(each[1] for each in passes_of(world, step)).values()
    assert first and second == LEAVES


def test_no_step_past_a_stop_or_a_held_out_pass_is_begun():
    world = with_slow_commits(score_every=6)
    world.table.until = 8
    world.run_to(6)
    assert not passes_of(world, 7)
    world.run_to(8)
    world.run(2 * SLOW_COMMIT)
    assert not passes_of(world, 9)


def test_leaves_whose_frames_wait_for_a_long_commit_get_no_backups():
    world = with_slow_commits()
    world.commit_seconds = 50
    world.run_to(7)
    assert len(passes_of(world, 7)) == LEAVES


@pytest.mark.parametrize("seed", range(2))
def test_steps_go_on_after_a_storm(seed):
    storm(seed, delay=seed, is_ahead=True)


@pytest.mark.slow
@pytest.mark.parametrize("first", range(2, 122, 20))
def test_many_storms(first):
    for seed in range(first, first + 20):
        scored, sums = (0, 0, 2, 3)[seed // 2 % 4], 0.7 * (seed % 5 == 0)
        storm(seed, score_every=scored, delay=seed % 2, sums=sums, is_ahead=True)
