import random

import pytest

from samebits.layout.balancing import RETRY, SAMPLES, LoadBalancer
from samebits.layout.timing import Traffic
from tests.training.harness import layout_of

NO_TRAFFIC = Traffic(0, 0, 0, 0, forward=1 / 3)
EVEN = [8] * 4


def balancer_of(leaves=32, traffic=NO_TRAFFIC, micro_batch=16, stack_levels=0):
    layout = layout_of([1] * 4, micro_batch=micro_batch, stack_levels=stack_levels)
    return LoadBalancer(layout, leaves, traffic)


def loads(balancer):
    return [balancer.assignment.leaves_of(host) for host in range(4)]


def loads_after(balancer, steps, paces):
    for _ in range(steps):
        compute = {host: load * paces[host] for host, load in enumerate(loads(balancer)) if load}
        balancer.observe(compute, max(compute.values()), 0)
    return loads(balancer)


def warm_balancer():
    balancer = balancer_of()
    assert loads_after(balancer, SAMPLES + 1, [1, 1, 1, 1]) == EVEN
    return balancer


def test_a_slow_host_gets_fewer_rows_and_then_gets_them_back():
    balancer = warm_balancer()
    found = loads_after(balancer, 4, [1, 1, 2, 1])
    assert found[2] <= 5 and max(found) <= 10
    assert loads_after(balancer, 4, [1, 1, 1.02, 1]) == EVEN


def test_a_long_first_step_is_acted_on_and_a_short_one_is_not():
    assert loads_after(balancer_of(), 1, [1, 1, 2, 1]) != EVEN
    assert loads_after(balancer_of(), 1, [0.01, 0.01, 0.02, 0.01]) == EVEN


def test_late_steps_and_small_differences_change_nothing():
    balancer, chance = warm_balancer(), random.Random(0)
    for step in range(300):
        paces = [chance.uniform(0.93, 1.07) for _ in range(4)]
        paces[2] *= 9 if step % 3 == 0 else 1
        assert loads_after(balancer, 1, paces) == EVEN


def test_a_host_left_with_no_work_is_tried_again():
    balancer = warm_balancer()
    assert loads_after(balancer, 4, [1, 1, 1000, 1])[2] == 0
    assert loads_after(balancer, RETRY + SAMPLES, [1, 1, 1, 1]) == EVEN


@pytest.mark.parametrize("slow", range(4))
def test_the_slowest_host_gets_the_smallest_subtree(slow):
    balancer = balancer_of(leaves=11)
    balancer.remember({host: 1.2 if host == slow else 1 for host in range(4)}, 0)
    assert loads(balancer) == [2 if host == slow else 3 for host in range(4)]


@pytest.mark.parametrize(("byte", "moves"), [(0.0, True), (20.0, False)])
def test_a_slow_link_is_given_no_more_subtrees(byte, moves):
    balancer = balancer_of(traffic=NO_TRAFFIC._replace(gradient=1))
    balancer.remember({0: 1, 1: 1, 2: 2, 3: 1}, byte)
    assert (sum(map(len, balancer.assignment.subtrees)) > 4) is moves


@pytest.mark.parametrize(("levels", "expected"), [(0, [2, 2, 2, 2]), (1, [4, 2, 2, 0])])
def test_no_replica_gets_more_levels_than_fit(levels, expected, monkeypatch):
    monkeypatch.setattr("samebits.layout.balancing.SUBTREES_A_HOST", (1,))
    balancer = balancer_of(leaves=8, micro_batch=2, stack_levels=levels)
    balancer.remember({0: 1, 1: 2, 2: 2, 3: 9}, 0)
    assert loads(balancer) == expected
