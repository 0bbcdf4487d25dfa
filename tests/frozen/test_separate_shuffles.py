"""A spec with `separate_shuffles` keeps its sample order. If this fails, fix the code.

Release 0.7.0 made separate_shuffles/, once. steps.txt has the steps of job.toml. fork.json is that
job as a fork of a run on its source `a` alone, and order.txt has the fork's rows.
"""

from pathlib import Path

import samebits
from samebits.arithmetic.tree import Span
from samebits.spec import Spec
from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_name("separate_shuffles")


def test_a_new_mixture_has_its_stored_digests(tmp_path):
    samebits.train_reference(STORED / "job.toml", tmp_path)
    assert steps_of(tmp_path) == (STORED / "steps.txt").read_text()


def test_the_stored_fork_gives_its_stored_order():
    spec = Spec.decode(raw := (STORED / "fork.json").read_bytes())
    assert spec.encode() == raw and spec.separate_shuffles and spec.start.kept_shuffles
    order = spec.order(None, Span(spec.start.rows, spec.rows(spec.train.steps).hi))
    assert order.tolist() == list(map(int, (STORED / "order.txt").read_text().split()))
