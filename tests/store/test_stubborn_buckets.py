"""A bucket that fails for a moment, loses a request, or can't read one log entry."""

import errno

import pytest

import samebits
from samebits.errors import Damaged, Unavailable
from samebits.store import Rewound, RunLog, open_store
from samebits.store.log import skip_damage
from samebits.store.records import entry_name
from tests.jobs import small_job
from tests.store.writer import Writer


@pytest.fixture
def bucket(s3_url):
    return type(open_store(s3_url).backend)


def test_a_rewind_marks_its_checkpoints_after_a_passing_fault(s3_url, bucket, monkeypatch):
    log, create, failed = Writer(open_store(s3_url)).save(1, 2).log, bucket.create, []

    def flaky(self, name, *rest):
        if name.endswith("/voided") and not failed:
            failed.append(name)
            raise OSError("503 SlowDown")
        return create(self, name, *rest)

    monkeypatch.setattr(bucket, "create", flaky)
    assert RunLog.open(s3_url).append(Rewound(1))
    assert log.store.size(failed[0]) == 0


def test_a_prune_waits_for_a_request_as_long_as_the_hosts_do(s3_url, bucket, monkeypatch):
    for until in 1, 2:
        samebits.train_reference(small_job(), s3_url, until=until, overrides={"cluster.timeout": 7})
    timeouts, create = set(), bucket.create

    def noted(self, *rest):
        timeouts.add(self._timeout)
        return create(self, *rest)

    monkeypatch.setattr(bucket, "create", noted)
    assert samebits.prune(s3_url, [1]) == 1
    assert timeouts == {7}


@pytest.mark.parametrize("others_read", [True, False])
def test_an_entry_that_alone_stays_unreadable_can_be_skipped(
    s3_url, bucket, monkeypatch, others_read
):
    samebits.train_reference(small_job(), s3_url, until=2)
    last, read = entry_name(RunLog.open(s3_url).state.entries - 1), bucket.read

    def rotten(self, name, most):
        if name == last or not others_read:
            raise OSError(errno.EIO, "503 SlowDownRead")
        return read(self, name, most)

    monkeypatch.setattr(bucket, "read", rotten)
    store = open_store(s3_url).with_patience(0)
    with pytest.raises(Unavailable):  # as for a host, which asks again by itself
        RunLog(store)
    monkeypatch.setattr("samebits.store.files.PATIENCE", 0)
    with pytest.raises(Damaged if others_read else Unavailable):
        RunLog(store)
    if others_read:
        assert len(skip_damage(store)) == 1
        assert RunLog(store).state.saved == 2
