"""No command trains a run on a machine that is barred from it, or beside a job that is alive."""

import socket
import threading

import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.lease import Lease, write_lease
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import machine_of, share_cores
from tests import jobs
from tests.trust.test_voids import go_on, void

COMMANDS = {
    "train": lambda job, run: samebits.train(job, run, ranks=1, threads=1),
    "two hosts": lambda job, run: samebits.train(job, run, ranks=2, hosts=2, threads=1),
    "reference": samebits.train_reference,
}


@pytest.mark.parametrize(
    ("suspects", "command"),
    [
        (["n1"], "two hosts"),
        (["n1"], "reference"),
        (["n1/0"], "train"),
        (["n1/0"], "reference"),
        (["n1", "n2"], "reference"),
    ],
)
def test_a_barred_machine_trains_under_no_other_name(suspects, command, tmp_path, monkeypatch):
    job, run = jobs.small_job(), tmp_path / "run"
    samebits.train_reference(job, tmp_path / "all")
    samebits.train_reference(job, run, until=2)
    go_on(log := RunLog.open(run), suspects, samebits.committed_steps(tmp_path / "all")[2:4])
    void(log, 4, *suspects)
    monkeypatch.setenv("NODE_NAME", "n1")
    with pytest.raises(samebits.Diverged, match="samebits readmit"):
        COMMANDS[command](job, run)
    assert RunLog.open(run).head == log.head
    monkeypatch.setenv("NODE_NAME", "n10")
    assert COMMANDS[command](job, run).reason == "finished"


def test_the_reference_refuses_a_job_whose_address_it_cannot_reach(tmp_path):
    job, run, over = jobs.small_job(), tmp_path / "run", threading.Event()
    samebits.train_reference(job, run, until=2)
    store = open_store(run)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed.getsockname()[1]}"

        def renew(number=1):
            while not over.wait(0.05):
                write_lease(store, Lease(number := number + 1, "far", address))

        write_lease(store, Lease(1, "far", address))
        (leader := threading.Thread(target=renew)).start()
        try:
            with pytest.raises(samebits.Refused, match="led by host far"):
                samebits.train_reference(job, run)
        finally:
            over.set()
            leader.join()


@pytest.mark.slow
def test_machines_whose_names_end_in_a_slash_and_a_number_are_apart(tmp_path, monkeypatch):
    def hostnames(node, hosts, until):
        monkeypatch.setenv("NODE_NAME", node)
        samebits.train(job, run, ranks=2, hosts=hosts, threads=1, until=until)
        return list(RunLog.open(run).state.current.hostnames)

    job, run = jobs.small_job(), tmp_path / "run"
    (whole,), parts = hostnames("rack/17", 1, 1), hostnames("rack/17", 2, 2)
    (other,) = hostnames("rack/18", 1, 3)
    assert {machine_of(name) for name in (whole, *parts)} == {"rack/17"} != {machine_of(other)}
    assert all(share_cores(whole, name) for name in (*parts, "rack/17"))
    assert not share_cores(whole, other)

    void(RunLog.open(run), 3, other)
    with pytest.raises(samebits.Diverged, match="samebits readmit"):
        samebits.train_reference(job, run)
    samebits.readmit(run, "rack/18")
    assert samebits.train_reference(job, run).reason == "finished"


def test_the_reference_takes_a_time_out_that_is_longer_than_any_wait(tmp_path):
    job, never = jobs.small_job(), {"cluster.timeout": 1e12, "cluster.watchdog": 1e13}
    assert samebits.train_reference(job, tmp_path / "run", until=1, overrides=never).step == 1
