"""A bucket that fails for a moment, loses a request, or can't read one log entry."""

import errno
import os

import pytest

import samebits
from samebits.errors import Damaged, Unavailable
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.log.entries import Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage
from samebits.store.restores.marks import as_rewind_mark
from tests.jobs import small_job
from tests.store.writer import Writer, flip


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
    assert as_rewind_mark(log.store.read(failed[0])).head == RunLog.open(s3_url).head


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
    monkeypatch.setattr("samebits.store.backends.files.PATIENCE", 0)
    with pytest.raises(Damaged if others_read else Unavailable):
        RunLog(store)
    if others_read:
        assert len(skip_damage(store)) == 1
        assert RunLog(store).state.saved == 2


@pytest.mark.parametrize("kind", ["a long entry", "the spec", "the only manifest"])
def test_a_file_that_rots_on_minios_drive_is_damaged(minio, s3_url, monkeypatch, kind):
    samebits.train_reference(small_job(), s3_url, until=1)
    log = RunLog(store := open_store(s3_url, patience=0))
    log.append(Rewound(1, reason=os.urandom(len(log.spec())).hex()))
    name = {
        "a long entry": entry_name(log.state.entries - 1),
        "the spec": f"specs/{log.state.start.spec}.json",
        "the only manifest": f"{log.state.latest.folder}/manifest.json",
    }[kind]
    on_the_drive = minio.folder / "data" / s3_url.removeprefix("s3://") / name
    flip(max(on_the_drive.rglob("*"), key=lambda path: path.is_file() * path.stat().st_size), -100)
    monkeypatch.setattr("samebits.store.backends.files.PATIENCE", 0)
    with pytest.raises(Damaged, match=rf"{name}.*so this one is damaged"):
        RunLog(store).spec()
        read_manifest(store, log.state.latest)


def test_a_gateway_that_cuts_long_replies_damages_no_spec(s3_url, bucket, monkeypatch):
    samebits.train_reference(small_job(), s3_url, until=1)
    log = RunLog(open_store(s3_url, patience=0))
    too_long = len(log.spec())

    def cutting(real):
        def read(*arguments):
            if len(data := real(*arguments)) >= too_long:
                raise OSError(errno.EIO, "error decoding response body")
            return data

        return read

    for method in "read", "read_range":
        monkeypatch.setattr(bucket, method, cutting(getattr(bucket, method)))
    monkeypatch.setattr("samebits.store.backends.files.PATIENCE", 0)
    with pytest.raises(Unavailable):
        log.spec()
