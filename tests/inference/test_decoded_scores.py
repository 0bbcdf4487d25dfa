"""An item that is scored with no padding has the bits of a whole training row."""

import numpy as np
import pytest

from samebits.inference import ranks
from samebits.inference.decoded_scores import Row, padded
from tests.inference.families import CASES, LENGTH, loader, tokens


@pytest.mark.parametrize(("kind", "precision"), CASES)
def test_items_score_as_rows_do_without_a_pass_of_the_training_length(kind, precision, monkeypatch):
    model = loader(kind, precision)()
    (likeliest,) = model.generate([tokens(9, 0)], max_tokens=4, stop=[])
    sizes = [(1, 1), (3, 0), (40, 19), (1, LENGTH), (1, LENGTH - 1), (LENGTH, 1), (1, 0)]
    pairs = [(tokens(a, a + b), tokens(b, a)) for a, b in sizes]
    pairs.append((likeliest.prompt, likeliest.tokens))
    rows = [Row([*a, *b], np.arange(len(a) + len(b)) >= len(a)) for a, b in pairs]
    expected = model.score(padded(rows, LENGTH, documents=False), greedy=True)
    monkeypatch.delattr(ranks, "Scorer")
    assert model.score(pairs, greedy=True) == expected
    assert expected[-1].greedy and not expected[3].greedy
