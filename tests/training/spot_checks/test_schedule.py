"""The schedule keeps to its budget whatever pieces cost, and gives every kind its turn."""

from collections import Counter

import pytest

from samebits.results.spot_checks import Kind
from samebits.training.spot_checks.schedule import MOST_KINDS, Schedule
from samebits.training.spot_checks.tally import Tally, merge
from samebits.trust.sweeps import Coverage, cleared_by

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
    assert 2000 - min(schedule.taken.values()) < 2 * len(KINDS) * price / BUDGET


def test_cheap_pieces_are_limited():
    _, rounds = simulate(dict.fromkeys(KINDS, 1e-6), 50)
    assert max(map(len, rounds)) == MOST_KINDS


def test_a_new_generation_goes_on_with_the_kinds_that_have_waited_longest():
    turns = {}
    for step in range(1, 3 * len(KINDS) + 1):  # Each generation lasts for one piece.
        schedule, coverage = Schedule(0.01, turns), Coverage(turns)
        schedule.account(step - 1, Tally(1.0, new_kinds=frozenset(KINDS)))
        assert cleared_by(turns) == 0
        coverage.add(step, schedule.choose(step))
        turns = coverage.turns(KINDS)
    assert cleared_by(turns) == 1


def test_a_kind_has_had_a_turn_once_every_rank_has_checked_it():
    parts = Tally(turns={"a": (1, 4, 7)}), Tally(turns={"a": (0, 1, 7), "b": (2, 5, 8)})
    assert merge(parts).turns == {"a": (0, 1, 7), "b": (2, 5, 8)}


def test_a_step_is_cleared_by_three_pieces_of_every_kind():
    coverage, found = Coverage(), []
    for step in range(1, 9):
        coverage.add(step, [KINDS[step % 2]])
        found.append(cleared_by(coverage.turns(KINDS[:2])))
    assert found == [0, 0, 0, 0, 0, 1, 2, 3]
    assert cleared_by(coverage.turns(KINDS[:3])) == 0
