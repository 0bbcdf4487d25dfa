"""One request that a bucket never answers holds up a starting host for its time-out, no longer."""

import pytest

import samebits
from samebits.cluster.host import launch
from samebits.store import Store
from tests.cluster.real import CONFIG


class Launched(Exception):
    pass


def timeouts_of(monkeypatch, job, run, overrides):
    def stop(*arguments, **options):
        raise Launched

    timeouts, retry = set(), Store.retry
    monkeypatch.setattr(
        Store, "retry", lambda self, *a, **k: timeouts.add(self.timeout) or retry(self, *a, **k)
    )
    monkeypatch.setattr(launch, "run_clean", stop)
    with pytest.raises(Launched):
        samebits.join(job, run, ranks=1, overrides=overrides)
    return timeouts


def test_a_host_uses_its_time_out_from_its_first_request(tmp_path, monkeypatch):
    assert timeouts_of(monkeypatch, CONFIG, tmp_path / "run", {"cluster.timeout": 7}) == {7}


@pytest.mark.parametrize(("given", "first"), [({"cluster.timeout": 7}, 7), ({}, 15)])
def test_so_does_one_that_reads_its_job_from_the_run(tmp_path, monkeypatch, given, first):
    """Until it has read the run's time-out, it can only use the default."""
    samebits.train_reference(CONFIG, tmp_path, until=1, overrides={"cluster.timeout": 7})
    assert timeouts_of(monkeypatch, None, tmp_path, given) == {first, 7}


def test_it_tries_a_longer_time_out_if_the_store_needs_that(tmp_path, monkeypatch):
    def slow(self, kind, name, attempt):
        def time_out():
            raise TimeoutError

        return retry(self.with_patience(0), kind, name, time_out if self.timeout < 17 else attempt)

    samebits.train_reference(CONFIG, tmp_path, until=1, overrides={"cluster.timeout": 40})
    retry = Store.retry
    monkeypatch.setattr(Store, "retry", slow)
    assert timeouts_of(monkeypatch, None, tmp_path, {}) == {15, 60, 40}
