"""The router and the order of passes, together on a simulated clock."""

import itertools
import random
from collections import Counter, defaultdict

import pytest

from samebits.planning.pipeline_steps import Pace, Pipeline, Simulation


def pipeline(seconds, slots, delay, hop=0.0, update=0.0):
    """`seconds` has each stage's replicas' times for a leaf."""
    numbers = iter(range(sum(map(len, seconds))))
    paces = [{next(numbers): Pace(each / 3, 2 * each / 3) for each in own} for own in seconds]
    return Pipeline(paces, slots, [hop] * (len(seconds) - 1), update, delay)


@pytest.mark.parametrize("seed", range(150))
def test_every_leaf_passes_each_stage_once_and_nothing_deadlocks(seed):
    rng = random.Random(seed)
    stages, leaves, steps = rng.randint(2, 5), rng.randint(1, 12), 5
    seconds = [[rng.choice([1, 1, 2, 30]) for _ in range(rng.randint(1, 4))] for _ in range(stages)]
    slots = [rng.randint(1, 4) for _ in range(stages)]
    setting = pipeline(seconds, slots, rng.randint(0, 1), rng.choice([0, 5]), rng.choice([0, 20]))
    simulation = Simulation(setting, leaves, jitter=1.0, seed=seed)
    simulation.run(steps)

    stage_of = {replica: stage for stage, own in enumerate(setting.paces) for replica in own}
    halves = Counter((stage_of[r], x.kind, x.step, x.leaf) for r, x in simulation.passes)
    assert [count for key, count in halves.items() if key[2] <= steps] == [1] * (
        stages * 2 * steps * leaves
    )
    in_slot, backward = {}, defaultdict(list)
    for replica, each in simulation.passes:
        assert each.path[stage_of[replica]] == replica and each.slot < slots[stage_of[replica]]
        if each.kind == "forward":
            assert in_slot.setdefault((replica, each.slot), each) is each
        else:
            assert in_slot.pop((replica, each.slot))[1:3] == (each.step, each.leaf)
            backward[replica].append(each)
    for own in backward.values():  # One accumulator takes them, and ships after the last.
        for first, second in itertools.pairwise(own):
            assert first.step < second.step if first.is_last else first.step <= second.step


def test_equal_chains_take_the_textbooks_time():
    def step(delay):
        chains = pipeline([[1, 1]] * 4, [4, 3, 2, 1], delay)
        return Simulation(chains, 24, jitter=0).step_seconds()

    assert step(delay=0) == pytest.approx(12 + 3)
    assert step(delay=1) == pytest.approx(12)


def test_a_lost_host_does_not_idle_its_chain():
    """Three replicas of one stage have a quarter less of the model than four of the others."""
    uneven = pipeline([[4] * 4, [3] * 3, [4] * 4], [6, 6, 1], delay=1)
    simulation = Simulation(uneven, 48, jitter=0)
    assert simulation.step_seconds() < 1.1 * 48
    assert {replica for replica, _ in simulation.passes} == set(range(11))


def test_slow_replicas_come_to_share_one_chain():
    """At first each chain has one of them. All replicas together could do 56 leaves in 24 s."""
    seconds = [[3 if lane == stage else 1.5 for lane in range(4)] for stage in range(4)]
    simulation = Simulation(pipeline(seconds, [4, 3, 2, 1], delay=1), 56, jitter=0)
    assert simulation.step_seconds() < 1.05 * 24
