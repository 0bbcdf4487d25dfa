"""A host probes its store before it takes part. Only a live run's joiner enrols meanwhile."""

import threading
from types import SimpleNamespace

import pytest

from samebits.cluster.host import process, writers
from samebits.errors import Refused
from samebits.store import open_store
from samebits.store.log.entries import RunState


@pytest.mark.parametrize("is_live", [False, True])
def test_a_failed_probe_refuses_the_host_and_leaves_a_new_run_empty(tmp_path, monkeypatch, is_live):
    def probe(store):
        assert not is_live or enrolled.wait(60)
        raise Refused("It let two writers create the same file.")

    enrolled, host = threading.Event(), object.__new__(process.Host)
    host._index = 0
    host._launch = SimpleNamespace(store=open_store(tmp_path), secret=None)
    host._live_state = lambda: RunState() if is_live else None
    monkeypatch.setattr(process, "probe", probe)
    monkeypatch.setattr(writers, "enrol", lambda store: enrolled.set())
    with pytest.raises(Refused, match="two writers"):
        host._open_store()
    assert any(tmp_path.iterdir()) == is_live
