"""An entry whose writer died between its two PUTs, which MinIO may yet forget."""

import time

import pytest

import samebits
from samebits.store import Retired, RunLog, open_store
from samebits.store.endings import sweep_finished
from tests.jobs import small_job
from tests.store.test_forgotten import Power


@pytest.fixture
def power(s3_url, monkeypatch):
    """A run with checkpoints of steps 1 and 2, and a last entry that retires the first."""
    for until in 1, 2:
        samebits.train_reference(small_job(), s3_url, until=until)
    log, power = RunLog.open(s3_url), Power(s3_url, monkeypatch)
    log.append(Retired(()))  # So that it needn't settle the one before.
    power.half_write(log, Retired(log.state.checkpoints[:1]))
    return power


def test_status_shows_it_only_once_it_is_durable(power):
    url = power.store.url
    before = samebits.status(url)
    assert before.checkpoints == (1, 2)
    sweep_finished(open_store(url))
    after = samebits.status(url)
    power.cut()
    assert after.checkpoints == (2,) and after.head == RunLog.open(url).head


def test_status_shows_it_once_it_is_old(power, monkeypatch):
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 61)
    assert samebits.status(power.store.url).checkpoints == (2,)


def test_status_shows_the_end_of_a_copy_at_once(power):
    power.store.delete("cluster")
    assert samebits.status(power.store.url).checkpoints == (2,)
