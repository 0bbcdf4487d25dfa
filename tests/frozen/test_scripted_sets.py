"""A stored run's record of the held-out data that a script brought keeps its meaning."""

import pytest

import samebits
from tests.frozen.scripted_sets import STORED, job


@pytest.mark.parametrize("step", [1, 2])
def test_each_held_out_loss_is_compared_on_its_own_rows(step):
    seen = []
    assert samebits.replay(STORED / "run", job=job(step), plain=True, on_step=seen.append).ok
    assert [each.step for each in seen if each.eval_loss] == [step]
