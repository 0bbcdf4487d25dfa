"""A spec with `carried_shares` keeps its sample order. If this fails, fix the code.

The release after 0.5.0 made carried_shares/, once, from a fork of a mixture whose weights change
at every step. order.txt has the rows of the fork's steps. Don't make it again.
"""

from pathlib import Path

from samebits.arithmetic.tree import Span
from samebits.spec import Spec

STORED = Path(__file__).with_name("carried_shares")


def test_the_stored_spec_gives_its_stored_order():
    spec = Spec.decode(raw := (STORED / "spec.json").read_bytes())
    assert spec.encode() == raw and spec.start.owed
    order = spec.order(None, Span(spec.start.rows, spec.rows(spec.train.steps).hi))
    assert order.tolist() == list(map(int, (STORED / "order.txt").read_text().split()))
