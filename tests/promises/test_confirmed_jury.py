"""The check must not excuse a refusal for machines whose redo proved right."""

import pytest

from tests.promises.test_doubts import DISPUTE, spans, train


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the check keeps them in doubt")
def test_a_jury_whose_result_was_confirmed_is_not_in_doubt():
    disputed = DISPUTE["disputed"] | {"doubted": ["b"], "confirmed": True}
    confirmed = {"type": "retired", "disputed": disputed}
    assert not spans(confirmed, {"type": "rewound", "step": 0}, *train("ab", 1, 5))
