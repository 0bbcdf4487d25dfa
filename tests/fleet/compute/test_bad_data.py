"""A step that is not finite names the row that holds NaN, in the words of the reference."""

import numpy as np
import pytest

from samebits import Job, Train, nn
from samebits.errors import NonFinite
from samebits.fleet import decisions
from samebits.fleet.shape import Shape
from samebits.optim import quanta
from tests.fleet.compute.lone_host import after, on_a_host


class Line(nn.Module):
    def __init__(self):
        self.line = nn.Linear(4, 1)

    def forward(self, batch):
        return nn.mse_loss(self.line(batch["x"]), batch["y"])


@pytest.mark.parametrize(("rows", "leaf_rows"), [([4], 1), ([1], 2), ([0, 3, 5], 2)])
def test_the_leader_names_the_row_that_the_reference_names(rows, leaf_rows):
    data = {"x": np.ones((6, 4), np.float32), "y": np.zeros((6, 1), np.float32)}
    data["y"][rows] = np.nan
    job = Job(Line(), data, Train(2, 6, leaf_rows=leaf_rows, gradients="integer"))

    def results_of(host):
        host.load(after(job, 0))
        return [result for _, result in sorted(host.run(1)[1].items())]

    last_try = quanta.Try(2)
    grounds = decisions.Grounds(1, last_try, (), on_a_host(job, Shape(), results_of))
    with pytest.raises(NonFinite, match="of its data holds nan in 'y'") as expected:
        after(job, 1)
    with pytest.raises(NonFinite) as raised:
        decisions.conclude(job.spec, (), grounds)
    assert str(raised.value) == str(expected.value)
