"""Which of a step's calls become pieces."""

import numpy as np

from samebits.arithmetic.kernels import NativeCall
from samebits.results.spot_checks import Kind, Result
from samebits.training.spot_checks.sampler import Sampler

KIND = Kind("forward", "convert")


def drawn(counts):
    """For steps with so many calls: the number of the call that each took, or None."""
    sampler, found = Sampler(lambda hash: Result(0, 0, 0, hash)), []
    for step, count in enumerate(counts):
        sampler.start(step, [KIND] * bool(step), 0.0)
        sampler.place.phase = "forward"
        for x in np.arange(count, dtype=np.float32)[:, None]:
            sampler.watched(NativeCall("convert", (x, x), (), ()), lambda: None)()
        sample = sampler.stop(step)
        assert sample.sat_out(KIND) == (not count)
        assert sample.missed(KIND) == (step > 0 and count > 0 and not sample.pieces)
        found.append(int(sample.pieces[0].inputs.view("f4")[0]) if sample.pieces else None)
    return found[1:]


def test_every_call_gets_its_turn():
    assert set(drawn([7] * 100)) == set(range(7))


def test_a_count_that_varies_is_missed_only_at_first():
    found = drawn([1000, 2] * 20)
    assert found[0] is None
    assert set(found[1:]) == {0, 1}


def test_a_step_without_calls_is_no_turn():
    assert drawn([5, 0, 5, 0])[::2] == [None, None]
