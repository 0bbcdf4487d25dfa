"""What an heir asks of the store."""

import time

import pytest

from samebits.store.log import loading
from tests.fleet.host.owners import Fleet
from tests.fleet.host.test_owner_faults import matrix, recorded

pytestmark = pytest.mark.slow


def test_an_heir_reads_each_file_with_one_request_and_only_its_share_at_once(tmp_path, monkeypatch):
    def around(method, name, call):
        if method in ("read_into", "size") and name.endswith(".shard") and "/00000-" not in name:
            asked.append(name)
            under_way.append(name)
            at_once.append(len(under_way))
            time.sleep(0.01)
            under_way.remove(name)
        return call()

    asked, under_way, at_once = [], [], []
    monkeypatch.setattr(loading, "READS_A_JOB", 2)
    with Fleet(recorded(), tmp_path, hosts=2, save_every=100) as fleet:
        fleet.stop_at(2)
        fleet.around = around
        fleet.kill(fleet.owner_of(matrix().number).name)
        fleet.stop_at(2)
    assert any("-sums/" in name for name in asked)
    assert (max(at_once), len(asked)) == (2, len(set(asked)))
