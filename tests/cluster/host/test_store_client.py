"""The lease on a real directory."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from samebits.cluster.host.store_client import StoreClient
from samebits.cluster.protocol.requests import (
    ReadLease,
    ReadLog,
    StartRun,
    TakeProofs,
    WriteLease,
    WriteProof,
)
from samebits.errors import Unavailable
from samebits.sources import Sources
from samebits.store import open_store
from samebits.store.log.lease import LEASES, Lease


@pytest.fixture
def ask(tmp_path):
    return lambda request: StoreClient(open_store(tmp_path), b"", Sources()).perform(request).answer


def test_all_who_race_for_the_lease_learn_of_one_winner(ask):
    for number in range(1, 20):
        bids = [WriteLease(Lease(number, f"host-{host}")) for host in range(8)]
        with ThreadPoolExecutor(8) as pool:
            (winner,) = set(pool.map(ask, bids))
        assert winner == ask(ReadLease()) and winner.number == number


def test_a_host_that_slept_does_not_win_with_a_number_that_was_deleted(ask, tmp_path):
    for number in range(1, 9):
        ask(WriteLease(Lease(number, "awake")))
    assert ask(WriteLease(Lease(2, "asleep"))) == Lease(8, "awake")
    ask(WriteLease(Lease(9, "awake")))
    assert len(list((tmp_path / LEASES).iterdir())) == 2


def test_writing_again_after_a_lost_reply_still_wins(ask):
    lease = Lease(1, "a")
    assert ask(WriteLease(lease)) == ask(WriteLease(lease)) == lease


@pytest.mark.parametrize("rubbish", [b"", b"\xff\0", b'{"number": 1}', b'{"holder": "\xff"}'])
def test_a_damaged_lease_is_free(ask, tmp_path, rubbish):
    ask(WriteLease(Lease(5, "a")))
    (file,) = (tmp_path / LEASES).iterdir()
    file.write_bytes(rubbish)
    assert ask(ReadLease()) == Lease(5, released=True)


@pytest.mark.parametrize("name", ["1", "99", "0000000000099", "\u0669" * 12, "000000000005.bak"])
def test_a_stray_file_is_no_lease(ask, tmp_path, name):
    (tmp_path / LEASES).mkdir(parents=True)
    (tmp_path / LEASES / name).touch()
    assert ask(ReadLease()) == Lease(0, released=True)
    assert ask(WriteLease(Lease(1, "a"))) == ask(ReadLease()) == Lease(1, "a")


def test_a_lease_that_is_listed_but_cant_be_read_is_free(ask, tmp_path):
    (tmp_path / LEASES / "000000000007").mkdir(parents=True)
    (tmp_path / LEASES / "000000000008").symlink_to("nowhere")
    assert ask(ReadLease()) == Lease(8, released=True)
    for number in (9, 10, 11):
        assert ask(WriteLease(Lease(number, "a"))) == Lease(number, "a")


def test_a_leader_whose_mount_is_away_does_not_say_that_a_proof_is_missing(tmp_path):
    run = tmp_path / "run"
    client = StoreClient(open_store(run).with_patience(0.1), b"{}", Sources())
    for request in ReadLog(), StartRun(), WriteProof("a"):
        assert not client.perform(request).failure
    run.rename(tmp_path / "away")
    run.mkdir()
    reply = client.perform(TakeProofs(("a",)))
    assert reply.failure and reply.failure.exit_code == Unavailable.exit_code
    (tmp_path / "away").replace(run)
    assert client.perform(TakeProofs(("a", "b"))).answer == ("a",)
