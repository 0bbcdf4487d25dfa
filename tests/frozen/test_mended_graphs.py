"""Unrounded products, metrics of several totals and a padding token keep their bits."""

from functools import partial

import pytest

import samebits
from samebits.spec import Spec
from tests.frozen.mended_graphs import JOBS, STORED, steps_of

LAYOUTS = {
    "reference": samebits.train_reference,
    "ranks": partial(samebits.train, ranks=4, tp=2, hosts=2),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("name", JOBS)
def test_a_stored_spec_gives_its_stored_steps(tmp_path, name, layout):
    job, stored = JOBS[name](), (STORED / f"{name}.json").read_bytes()
    assert job.spec.encode() == Spec.decode(stored).encode() == stored
    LAYOUTS[layout](job, tmp_path)
    assert steps_of(tmp_path) == (STORED / f"{name}.txt").read_text()
