"""A reader sees an entry that was confirmed before it began, though listings lag."""

import pytest

import samebits
from samebits.store import RunLog, log
from tests import jobs

LIKE_A_WRITER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="It looks just written."
)


@pytest.mark.parametrize("stale_listings", [pytest.param(1, marks=LIKE_A_WRITER), 2])
def test_a_rewind_that_a_listing_lacks_is_read(stale_listings, tmp_path, monkeypatch):
    for until in 1, 2:
        samebits.train_reference(jobs.small_job(), tmp_path, until=until)
    before = RunLog.open(tmp_path).state.entries - 1
    samebits.rewind(tmp_path, 1)
    stale, fresh = [before] * stale_listings, log.last_index
    monkeypatch.setattr(log, "last_index", lambda store: stale.pop() if stale else fresh(store))
    assert RunLog.open(tmp_path).state.step == 1
