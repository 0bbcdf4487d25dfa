"""One request that a bucket never answers holds up a starting host for its time-out, no longer."""

import pytest

import samebits
from samebits.cluster.host import launch
from samebits.store import Store
from tests.cluster.real import CONFIG


class Launched(Exception):
    pass


def test_a_host_uses_its_time_out_from_its_first_request(tmp_path, monkeypatch):
    def stop(*arguments, **options):
        raise Launched

    timeouts, retry = set(), Store.retry
    monkeypatch.setattr(
        Store, "retry", lambda self, *a, **k: timeouts.add(self.timeout) or retry(self, *a, **k)
    )
    monkeypatch.setattr(launch, "run_clean", stop)
    with pytest.raises(Launched):
        samebits.join(CONFIG, tmp_path / "run", ranks=1, overrides={"cluster.timeout": 7})
    assert timeouts == {7}
