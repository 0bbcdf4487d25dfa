import math
from collections import Counter
from types import SimpleNamespace

import pytest

from benchmarks.spot import schedule
from benchmarks.spot.account import Account
from benchmarks.spot.schedule import Life
from samebits.results.record import StepRecord
from samebits.store.log.entries import Generation, Steps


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


def generation(at, *machines):
    hosts = [SimpleNamespace(name=f"host{n}-1-ab") for n in machines]
    return SimpleNamespace(time=at, entry=Generation(1, "", hosts, None))


def step(at, number):
    return SimpleNamespace(time=at, entry=Steps(1, (StepRecord(number, 0.0, 0.0, 1, 1.0, ""),)))


def account_of(lives, *later):
    """Two hosts have taken two calm steps of 10 s."""
    history = [generation(0, 0, 1), step(10, 1), step(20, 2), *later]
    return Account(SimpleNamespace(history=lambda: history), lives, calm=range(2, 3))


def test_every_host_second_is_put_down_to_its_cause():
    lives = [Life(0, -math.inf, 110, 150), Life(1, -math.inf, 25, 25), Life(1, 70)]
    account = account_of(
        lives,
        *(generation(30, 0), step(45, 2), step(65, 3), step(85, 4)),
        *(generation(86, 0, 2), step(100, 5), step(110, 6)),
        *(generation(113, 2), step(135, 7), step(155, 8)),
    )
    losses = {"silent loss": 30, "waiting to join": 15, "join": 10, "slower steps": 0}
    losses |= {"notice": 30, "left early": 15}
    assert account.host_seconds(range(3, 9)) == {"kept": 120} | losses
    assert account.kept(range(3, 9)) == 120


@pytest.mark.parametrize(("alone", "worth"), [(15, 15), (25, 20)])
def test_steps_that_get_cheaper_or_dearer_add_nothing_to_the_time_kept(alone, worth):
    lives = [Life(0, -math.inf), Life(1, -math.inf, 25, 25)]
    account = account_of(lives, generation(30, 0), step(60, 3), step(60 + alone, 4))
    assert account.kept(range(3, 5)) == 2 * worth


@pytest.mark.parametrize(("ends", "lost"), [((29, 38, 50), 6), ((29, 38, 41), 0)])
def test_slow_steps_are_a_loss_and_quick_ones_no_gain(ends, lost):
    account = account_of([Life(0, -math.inf)] * 2, *map(step, ends, (3, 4, 5)))
    assert account.host_seconds(range(3, 6))["slower steps"] == lost
