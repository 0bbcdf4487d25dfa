import math
from collections import Counter

import pytest

from benchmarks.spot import schedule
from benchmarks.spot.account import Account, Machine
from benchmarks.spot.schedule import Life
from samebits.results.record import StepRecord
from samebits.store.log.entries import Steps


@pytest.mark.parametrize("seed", range(20))
def test_a_fleet_has_the_promised_changes_and_a_core_for_each_host(seed):
    lives = schedule.plan(seed, changes=12, gap=240, cores=16)
    losses = Counter((x.warned, round(x.taken - x.warned)) for x in lives if x.taken < math.inf)
    joins = Counter(x.comes for x in lives if x.comes >= 0)
    assert Counter(notice for _, notice in losses) == {0: 2, 30: 2, 120: 2}
    assert len(joins) == 6 and max((losses + joins).values()) <= 6
    for now in [*joins, *(at for at, _ in losses)]:
        cores = [x.core for x in lives if x.comes <= now < x.taken]
        assert 6 <= len(cores) == len(set(cores))


def test_three_short_runs_have_each_notice_once():
    plans = [schedule.plan(seed, changes=2, gap=240, cores=16) for seed in (4, 5, 6)]
    lost = [next(x for x in lives if x.taken < math.inf) for lives in plans]
    assert sorted(round(x.taken - x.warned) for x in lost) == [0, 30, 120]


@pytest.mark.parametrize("seed", range(5))
def test_half_of_a_full_fleet_goes_silent_after_the_other_changes(seed):
    lives = schedule.plan(seed, changes=6, gap=240, cores=64, half_at=1500)
    before = [x for x in lives if x.taken >= 1500]
    assert sum(x.comes < 0 for x in lives) == 64 and max(x.comes for x in lives) < 1500
    assert sum(x.warned == x.taken == 1500 for x in before) == len(before) // 2
    with pytest.raises(SystemExit, match="The other changes end after"):
        schedule.plan(seed, changes=6, gap=240, cores=64, half_at=100)


def account_of(lives, *later):
    """Steps have 10 rows, and each machine computes one a second. Five steps have taken 10 s."""
    ends = [*((10 * step, step) for step in range(1, 6)), *later]
    records = ((at, StepRecord(n, 0.0, 0.0, 100, 1.0, "", rows=(4, 6))) for at, n in ends)
    entries = [(at, Steps(1, (record,))) for at, record in records]
    return Account(entries, [Machine(life, 1.0) for life in lives], rows=10)


def test_the_delivered_share_counts_new_rows_and_every_second_alive():
    lives = [Life(0, -math.inf), Life(1, -math.inf, 55, 65), Life(1, 80)]
    account = account_of(lives, (70, 5), (100, 6))
    assert account.share(account.calm()) == 0.5
    assert account.share(account.churn()) == 10 / (50 + 15 + 20)


def test_a_ramps_step_counts_for_its_own_rows():
    records = [StepRecord(n, 0.0, 0.0, 100, 1.0, "", rows=(n, n)) for n in (1, 2)]
    entries = [(10 * record.step, Steps(1, (record,))) for record in records]
    assert Account(entries, [Machine(Life(0, -math.inf), 1.0)], rows=10).share([1]) == 0.4


def test_a_change_costs_what_its_steps_took_beyond_the_calm_share():
    lives = [Life(0, -math.inf), Life(1, -math.inf, 50.5, 50.5)]
    account = account_of(lives, (99.5, 6), (119.5, 7), (139.5, 8), (159.5, 9))
    [(steps, text)] = account.disturbed()
    assert (list(steps), text, account.calm()) == ([5, 6, 7], "a silent loss of 1", [3, 4, 8])
    assert account.cost(steps) == pytest.approx(30, abs=0.2)


def test_no_step_counts_for_two_changes():
    lives = [Life(0, -math.inf), Life(1, -math.inf, 55, 75), Life(2, 72), Life(3, 95), Life(4, 95)]
    account = account_of(lives, *((10 * step, step) for step in range(6, 15)))
    both = "a notice of 20 s for 1, and a join of 1"
    assert account.disturbed() == [(range(5, 9), both), (range(9, 12), "a join of 2")]


def test_a_loss_isnt_put_down_to_a_join_that_follows_a_commit_which_was_under_way():
    lives = [Life(0, -math.inf), Life(1, -math.inf, 59, 59), Life(1, 62)]
    account = account_of(lives, (60, 6), (100, 7), (110, 8), (120, 9))
    assert account.disturbed() == [(range(5, 9), "a silent loss of 1, and a join of 1")]


def test_steps_of_the_warm_up_are_left_out_even_if_a_change_came_among_them():
    account = account_of([Life(0, -math.inf), Life(1, 5)])
    assert account.churn() == range(3, 5)
    assert "No step was calm" in list(account_of([Life(0, -math.inf), Life(1, 35)]).describe())[-1]
