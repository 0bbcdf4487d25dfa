"""The schedule keeps to its budget whatever pieces cost, and gives every kind its turn."""

from collections import Counter

import pytest

from samebits.state.spot_checks import Difference, Kind, Result
from samebits.training.spot_checks.schedule import MOST_KINDS, Schedule
from samebits.training.spot_checks.tally import Tally

KINDS = [Kind("forward", f"kernel {number}") for number in range(20)]
BUDGET = 0.015


def simulate(costs, steps):
    """The rounds of steps that take a second each. A round's tally comes in the next step."""
    schedule, rounds = Schedule(BUDGET), [[]]
    for step in range(1, steps + 1):
        rounds.append(schedule.choose(step))
        cost = sum(costs[kind] for kind in rounds[step - 1])
        schedule.account(step - 1, Tally(1.0, cost, new_kinds=frozenset(KINDS)))
    return schedule, rounds


@pytest.mark.parametrize("price", [0.003, 0.015, 0.1])
def test_it_spends_its_budget_and_no_more(price):
    costs = {kind: price * (4.6 if number < 4 else 0.1) for number, kind in enumerate(KINDS)}
    schedule, rounds = simulate(costs, 2000)
    turns = Counter(kind for kinds in rounds for kind in kinds)
    assert 0.9 < sum(costs[kind] * count for kind, count in turns.items()) / 2000 / BUDGET < 1.05
    assert 2000 - schedule.cleared < 2 * len(KINDS) * price / BUDGET


def test_cheap_pieces_are_limited_and_clear_all_but_the_last_steps():
    schedule, rounds = simulate(dict.fromkeys(KINDS, 1e-6), 50)
    assert max(map(len, rounds)) == MOST_KINDS
    assert schedule.cleared == 47


def test_a_round_with_a_difference_clears_nothing():
    schedule = Schedule(BUDGET)
    schedule.account(0, Tally(1.0, new_kinds=frozenset(KINDS[:1])))
    assert schedule.choose(2) == KINDS[:1]
    difference = Difference(2, KINDS[0], Result(0, 0, 0, "a"), Result(1, 1, 1, "b"))
    schedule.account(2, Tally(1.0, 0.001, difference=difference))
    assert schedule.cleared == 0
