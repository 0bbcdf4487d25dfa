"""A schedule of another kind leaves out the keys that only the old kind takes."""

from itertools import permutations

import pytest

import samebits
from tests.frozen.callers_rows import Line, digests

SCHEDULES = [
    {"kind": "wsd", "decay": 2},
    {"kind": "piecewise", "points": [[0, 1], [3, 1], [6, 0.2]]},
    {"kind": "constant"},
]


def job(schedule):
    data = {"x": [[0.5, 1.0]] * 4, "y": [[0.5]] * 4}
    return samebits.Job(Line(), data, samebits.Train(6, 2), schedule=schedule)


@pytest.mark.parametrize(("old", "new"), list(permutations(SCHEDULES, 2)))
def test_it_has_the_bits_of_a_fork(tmp_path, old, new):
    samebits.train_reference(job(old), run := tmp_path / "run", until=2)
    samebits.fork(run, job(new), fork := tmp_path / "fork")
    samebits.amend(run, {f"schedule.{key}": value for key, value in new.items()})
    for each in run, fork:
        samebits.train_reference(job(new), each)
    assert digests(run).endswith(digests(fork))
