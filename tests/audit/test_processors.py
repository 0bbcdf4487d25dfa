from msgspec.structs import replace

from samebits import config
from samebits.audit.scratch import Hosts, _Tries
from samebits.store import open_store
from samebits.store.log.entries import Members
from samebits.store.log.run_log import RunLog
from tests.frozen.format6 import STORED


def test_a_receipt_has_the_processor_of_a_host_that_joined_a_fleet(monkeypatch):
    def with_a_joiner(log):
        records = list(history(log))
        yield from records
        joined = replace(log.state.current.hosts[0], machine="another processor")
        yield replace(records[-1], entry=Members(log.state.generation, "", (joined,), ()))

    history, store = RunLog.history, open_store(STORED / "fleet")
    monkeypatch.setattr(RunLog, "history", with_a_joiner)
    hosts = Hosts([1], config.Settings(), None, None, None)
    hosts._train(store, None, _Tries(0), 1, lambda record: None)
    assert "another processor" in hosts.processors and len(hosts.processors) > 1
