"""A stopped host says what the log has saved, or that it couldn't look."""

import samebits
from samebits.cluster.host.launch import Outcome, _as_logged
from samebits.errors import Unavailable
from samebits.store import Store, open_store
from tests import jobs


def test_a_host_that_never_joined_names_the_runs_checkpoint(tmp_path):
    samebits.train_reference(jobs.small_job(), tmp_path, until=2)
    assert _as_logged(open_store(tmp_path), Outcome(0, 0, "stopped")) == Outcome(2, 2, "stopped")


def test_a_host_without_the_store_vouches_for_no_checkpoint(tmp_path, monkeypatch):
    def fail(*_):
        raise Unavailable("It is down.")

    samebits.train_reference(jobs.small_job(), tmp_path, until=2)
    monkeypatch.setattr(Store, "retry", fail)
    assert _as_logged(open_store(tmp_path), Outcome(2, 2, "stopped")).unconfirmed
