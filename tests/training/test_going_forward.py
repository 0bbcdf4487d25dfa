"""Going forward holds no more increments than a layout's memory counts."""

from types import SimpleNamespace

from samebits.training.going_forward import Fetched, GoingForward, Stale
from tests.jobs import small_job


def test_going_forward_reads_one_increment_ahead():
    spec, read = small_job().spec, []

    class Counting(GoingForward):
        def _fetch(self, increment):
            read.append(increment)
            return Fetched(SimpleNamespace(spec=spec, decisions=[]), {})

    forward = Counting(None, spec, range(9), SimpleNamespace(rank=0, gradients=None), Stale([]))
    forward.apply_next(None, None, lambda: None)
    forward._readers.shutdown()
    assert read == [0, 1]
