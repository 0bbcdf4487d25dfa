"""The simulated fleet runs on this checkout's table."""

import math

import pytest

from benchmarks.simulated.__main__ import job_of
from benchmarks.simulated.fleet import Fleet
from benchmarks.spot.schedule import Life


@pytest.mark.slow
def test_a_silent_loss_costs_a_long_step_and_no_host_beats_its_solo_rate():
    lives = [Life(core, -math.inf) for core in range(8)] + [Life(8, -math.inf, 70, 70)]
    outcome = Fleet(job_of("2B", 24), [*lives, Life(9, 0)], seed=0).play(200)
    assert 0.3 < outcome.share < 0.8 and not outcome.left_out
    assert max(outcome.steps) > 1.2 * min(outcome.steps)
    assert outcome.spent["starting"] == pytest.approx(50, abs=2)
