"""A run that recorded `unfed_arguments` keeps their meaning. If it fails, fix the code."""

import numpy as np
import pytest

import samebits
from tests.frozen.unfed_arguments import ROWS, STORED


@pytest.mark.slow
def test_it_replays_and_refuses_such_a_field():
    assert samebits.replay(STORED / "run", data=ROWS, plain=True).ok
    with pytest.raises(samebits.Refused, match="doesn't follow the batch's scale"):
        samebits.predict(STORED / "run", ROWS | {"scale": np.ones((4, 1))}, ranks=1)
