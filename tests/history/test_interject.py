"""Writing to, and opening, the log of a run whose leader is much nearer the store."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import samebits
from samebits.cluster.protocol.terms import PROTOCOL
from samebits.errors import Refused
from samebits.store import Store
from samebits.store.hashed import encode_hashed
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.run_log import RunLog
from tests.jobs import small_job
from tests.store.writer import Writer


@pytest.fixture
def leader(tmp_path, monkeypatch):
    """Commits a step before each of our reads and writes of the log, while it has the lease."""
    near = Store(str(tmp_path / "run"))
    writer = Writer(near).save(5, 10)
    write_lease(near, Lease(1, "a", "127.0.0.1:1", protocol=PROTOCOL))

    def overtaken(real):
        def call(store, name, *rest):
            if store is not near and name.startswith("log/") and read_lease(near).holder == "a":
                assert writer.log.state.step < 500, "it never gets past the leader"
                writer.train(writer.log.state.step + 1)
            return real(store, name, *rest)

        return call

    for method in "read", "claim":
        monkeypatch.setattr(Store, method, overtaken(getattr(Store, method)))
    return writer


def test_opening_a_log_does_not_chase_its_end(leader):
    assert RunLog.open(leader.store.url).state.step >= 10


def test_rewind_takes_the_lease_to_get_its_entry_in_and_gives_it_back(leader):
    assert samebits.rewind(leader.store.url, 7) == 5
    assert RunLog(leader.store).state.step == 7
    assert read_lease(leader.store).released


@pytest.mark.parametrize("alive", [True, False])
def test_nothing_is_written_under_a_live_job_of_another_release(tmp_path, monkeypatch, alive):
    store = Writer(Store(str(tmp_path / "run"))).save(5, 10).store
    write_lease(store, Lease(1, "a", "127.0.0.1:1", protocol="10-earlier", seconds=0.1))

    def renew(_):
        lease = read_lease(store)
        write_lease(store, replace(lease, number=lease.number + 1))

    if not alive:
        assert samebits.rewind(store.url, 7) == 5
        return
    monkeypatch.setattr(
        "samebits.store.log.lease.time", SimpleNamespace(monotonic=int, sleep=renew)
    )
    with pytest.raises(Refused, match="Another release"):
        samebits.rewind(store.url, 7)
    assert RunLog(store).state.step == 10


@pytest.fixture(params=["reference", "start"])
def silent(tmp_path, monkeypatch, request):
    """A run whose job, of an earlier release, may be dead or only paused."""
    writer = Writer(Store(str(tmp_path / "run"))).save(5, 10)
    state = writer.log.state
    with monkeypatch.context() as then:
        then.setattr("samebits.store.log.appending.encode_hashed", partial(encode_hashed, format=5))
        writer.append(
            replace(state.current, number=2, checkpoint=state.latest, cause=request.param)
        )
    return writer


def test_nor_under_a_silent_one_until_this_release_has_started_the_run(silent):
    with pytest.raises(Refused, match="An earlier release"):
        samebits.prune(silent.store.url, [5])
    assert RunLog(silent.store).head == silent.log.head
    silent.append(replace(silent.log.state.current, number=3))
    assert samebits.prune(silent.store.url, [5]) == 1


def test_or_until_the_rewind_that_the_refusal_names_has_ended_it(silent):
    with pytest.raises(Refused, match=r"samebits rewind \S+ --to 10`"):
        samebits.prune(silent.store.url, [5])
    assert samebits.rewind(silent.store.url, 10) == 10
    assert samebits.prune(silent.store.url, [5]) == 1


def test_a_leader_that_has_just_begun_is_not_taken_for_one(tmp_path, monkeypatch):
    store = Writer(Store(str(tmp_path / "run"))).save(5, 10).store
    lease = Lease(1, "a", "127.0.0.1:1", protocol=PROTOCOL)
    monkeypatch.setattr("samebits.store.log.lease.renewed_lease", lambda *_: lease)
    assert samebits.rewind(store.url, 7) == 5


def test_nor_does_an_until_pin_a_saved_step_under_it(tmp_path, monkeypatch):
    job, store = small_job(), Store(str(tmp_path))
    samebits.train_reference(job, tmp_path, until=3, overrides={"checkpoint.every": 2})
    lease = write_lease(store, Lease(1, "a", "127.0.0.1:1", protocol="10-earlier"))
    monkeypatch.setattr("samebits.store.log.lease.renewed_lease", lambda *_: lease)
    head = RunLog(store).head
    with pytest.raises(Refused, match="Another release"):
        samebits.train(job, tmp_path, ranks=1, until=2)
    assert RunLog(store).head == head
