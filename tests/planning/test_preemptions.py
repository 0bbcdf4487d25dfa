"""What a plan predicts for a stated rate of preemptions."""

import pytest

import samebits
from samebits.errors import Refused
from tests.cluster.real import CONFIG


def test_the_time_kept_is_predicted_for_the_stated_rate():
    saving = samebits.plan(CONFIG, hosts=3, ranks=3, preemptions=180).saving
    assert list(saving) == [180]
    lost = 180 * saving[180].seconds_a_preemption / 86400
    assert saving[180].kept == pytest.approx(1 - lost, abs=0.001)


@pytest.mark.parametrize("rate", [0, -1, 0.5, "many"])
def test_an_impossible_rate_is_refused(rate):
    with pytest.raises(Refused, match="preemptions is"):
        samebits.plan(CONFIG, preemptions=rate)
