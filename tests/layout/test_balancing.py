import random
from itertools import pairwise

import pytest
from tests.layout.test_search import workload

from samebits.layout.balancing import LAST_FEW, RETRY, SAMPLES, LoadBalancer
from samebits.layout.search import Room
from samebits.layout.stages import by_replica
from samebits.layout.timing import Speeds, predict
from tests.training.harness import layout_of

WORK = workload(layout_of([1, 1, 1, 1], replica_bytes=100), 32)
EVEN = [8] * 4


def loads(balancer):
    return [WORK.load(by_replica(balancer.stages).get(host, ())) for host in range(4)]


def loads_after(balancer, steps, paces, lost_when_uneven=0):
    for _ in range(steps):
        compute = {host: load * paces[host] for host, load in enumerate(loads(balancer)) if load}
        seconds = predict(WORK, balancer.stages, Speeds(tuple(paces), 0)).seconds
        balancer.observe(compute, seconds + lost_when_uneven * (loads(balancer) != EVEN), 0)
    return loads(balancer)


def warm_balancer():
    balancer = LoadBalancer(WORK, Room(1, 0, 1))
    assert loads_after(balancer, SAMPLES + 1, [1, 1, 1, 1]) == EVEN
    return balancer


def test_a_slow_host_gets_less_and_then_its_share_back():
    balancer = warm_balancer()
    found = loads_after(balancer, 3, [1, 1, 2, 1])
    assert found[2] <= 5 and max(found) <= 9.5
    assert loads_after(balancer, LAST_FEW + 1, [1, 1, 1.02, 1]) == EVEN


def test_a_long_first_step_is_acted_on_and_a_short_one_is_not():
    assert loads_after(LoadBalancer(WORK, Room(1, 0, 1)), 1, [1, 1, 2, 1]) != EVEN
    assert loads_after(LoadBalancer(WORK, Room(1, 0, 1)), 1, [0.01, 0.01, 0.02, 0.01]) == EVEN


def test_stages_that_turn_out_worse_are_undone_and_tried_again_later():
    balancer, paces = warm_balancer(), [1, 1, 2, 1]
    assert loads_after(balancer, 3, paces, lost_when_uneven=10) != EVEN
    assert loads_after(balancer, 3, paces, lost_when_uneven=10) == EVEN
    for _ in range(RETRY - 3):
        assert loads_after(balancer, 1, paces, lost_when_uneven=10) == EVEN
    loads_after(balancer, 3, paces)
    for _ in range(RETRY):
        assert loads_after(balancer, 1, paces) != EVEN


def test_late_steps_and_small_differences_change_nothing():
    balancer, chance = warm_balancer(), random.Random(0)
    for step in range(300):
        paces = [chance.uniform(0.93, 1.07) for _ in range(4)]
        paces[2] *= 9 if step % 3 == 0 else 1
        assert loads_after(balancer, 1, paces) == EVEN


def test_hosts_that_jitter_around_steady_speeds_seldom_get_new_stages():
    balancer, chance, seen = LoadBalancer(WORK, Room(1, 0, 1)), random.Random(0), []
    for _ in range(100):
        paces = [pace * chance.lognormvariate(0, 0.12) for pace in (1, 1, 2, 1)]
        seen.append(loads_after(balancer, 1, paces))
    assert balancer.speeds().jitter == pytest.approx(0.12, rel=0.3)
    assert EVEN not in seen and sum(a != b for a, b in pairwise(seen)) <= 5


def test_a_host_left_with_no_work_is_tried_again():
    balancer = warm_balancer()
    assert loads_after(balancer, 3, [1, 1, 1000, 1])[2] == 0
    assert loads_after(balancer, RETRY + SAMPLES, [1, 1, 1, 1]) == EVEN


@pytest.mark.parametrize(("byte", "subtrees"), [(0.0, 5), (20.0, 4)])
def test_a_slow_link_is_given_no_more_subtrees(byte, subtrees):
    work = workload(WORK.layout, 32, segments=1, gradient=1)
    balancer = LoadBalancer(work, Room(1, 0, 1))
    balancer.remember({0: 1, 1: 1, 2: 2, 3: 1}, byte)
    assert min(len(balancer.stages), 5) == subtrees
