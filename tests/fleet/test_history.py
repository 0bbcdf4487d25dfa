"""What a fleet writes is an ordinary run: the other step and every tool can take it up."""

import signal
from pathlib import Path

import pytest

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from samebits.system import local_disk
from tests.cluster.real import ROOT
from tests.fleet.real import processes_of, signal_all
from tests.processes import descendants
from tests.promises import local_files
from tests.reference.short_memory import needs_a_disk

pytestmark = pytest.mark.slow


def is_sound(run):
    assert samebits.verify(run.url).problems == ()
    samebits.replay(run.url, first=1, ranks=2)


def test_verify_and_replay_accept_a_run_that_met_faults(run):
    leader, lost, *others = run.begin(4)
    signal_all(signal.SIGKILL, lost)
    run.works_on([leader, *others])
    signal_all(signal.SIGKILL, leader)
    run.works_on(others)
    run.stop()
    is_sound(run)


def test_each_step_goes_on_from_an_increment_of_the_other(run):
    run.overrides += ("checkpoint.every=1000",)
    for is_lockstep in False, True, False:
        run.trap("lockstep").touch()
        if not is_lockstep:
            run.trap("lockstep").unlink()
        saved, hosts = run.state.saved, run.hosts(2, "--min-hosts=2")
        run.wait(lambda saved=saved: run.state.saved > saved + 2, "new increments")
        signal_all(signal.SIGKILL, *hosts)
        for host in hosts:
            host.ends_with(-signal.SIGKILL)
        assert run.state.latest.is_increment and bool(run.fleets[-1]) != is_lockstep
    run.check()
    is_sound(run)


def test_a_run_whose_sums_are_capped_is_served_once_it_has_a_checkpoint(run):
    run.trap("capped sums").touch()
    run.train_until(3)
    run.trap("capped sums").unlink()
    run.train_until(12)
    log = RunLog(open_store(run.url))
    assert run.fleets == [0, 2] and not log.spec_after(()).uncapped_sums
    assert samebits.verify(run.url).problems == ()
    samebits.replay(run.url, first=1, plain=True)


def test_the_next_start_finishes_a_last_save_that_lost_all_hosts(run):
    run.overrides += ("checkpoint.every=1000000", "train.steps=4")
    run.train_until(2)
    run.arm("shard")
    hosts = run.hosts(2, "--min-hosts=2")
    run.caught("shard")
    signal_all(signal.SIGKILL, *hosts)
    assert run.state.saved == 4 and run.state.latest.is_increment
    run.trap("trust the last checkpoint").touch()
    run.train_until(4)
    assert not run.state.latest.is_increment and run.state.ended.outcome == "finished"
    run.check()


def test_an_amendment_reaches_a_running_fleet(run):
    run.begin(2)
    samebits.amend(run.url, overrides=["optimizer.lr=0.02"])
    run.wait(lambda: len(run.fleets) > 1, "the amended generation")
    run.takes_steps()
    signal_all(signal.SIGKILL, *run.launchers)
    assert run.fleets == [1, 2]
    is_sound(run)


def test_an_amendment_of_min_hosts_ends_no_process(run):
    hosts = run.hosts(2, "--min-hosts=2")
    run.works_on(hosts)
    before = processes_of(*hosts)
    samebits.amend(run.url, overrides=["cluster.min_hosts=1"])
    run.wait(lambda: len(run.fleets) > 1, "the amended generation")
    run.takes_steps()
    assert processes_of(*hosts) == before and set(run.fleets) == {1}
    run.works_on([*hosts, run.join(1)])
    run.stop()


def test_hosts_name_the_amendment_that_keeps_them_in_lockstep(run):
    hosts = run.begin(2)
    samebits.amend(run.url, overrides=["checkpoint.sums=false"])
    run.wait(lambda: all("the fleet's step, because" in x.output for x in hosts), "a reason")
    assert all("because it lacks checkpoint.sums = true." in host.output for host in hosts)


@needs_a_disk
def test_a_fleet_gets_the_disk_that_lockstep_held_its_saves_on(run):
    def held():
        pids = [pid for host in hosts for pid in descendants(host.pid)]
        return local_files.read(pids, local_disk.folder())

    run.overrides += ("checkpoint.sums=false", "checkpoint.every=2")
    hosts = run.hosts(2, "--min-hosts=2")
    run.wait(held, "a held save")
    samebits.amend(run.url, overrides=["checkpoint.sums=true"])
    run.wait(lambda: any(run.fleets), "a fleet")
    run.takes_steps()
    assert not held()


def test_a_damaged_increment_costs_only_its_steps(run):
    run.overrides += ("checkpoint.every=1000",)
    run.begin(2)
    run.takes_steps()
    run.stop()
    damaged = run.state.latest
    shard = max(Path(run.url, damaged.folder).glob("*.shard"), key=lambda x: x.stat().st_size)
    data = bytearray(shard.read_bytes())
    data[100] ^= 1
    shard.write_bytes(data)
    run.hosts(2, "--min-hosts=2")
    run.takes_steps()
    run.stop()
    assert all(run.fleets) and damaged not in run.state.checkpoints
    is_sound(run)


def test_an_heir_rebuilds_its_shards_from_a_bucket(run, s3_url, tmp_path, monkeypatch):
    """A bucket's client doesn't survive a fork, so the hosts are new interpreters."""
    (tmp_path / "sitecustomize.py").write_text("from tests.fleet import switch\nswitch.turn_on()")
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}:{ROOT}", prepend=":")
    run.url = s3_url
    leader, *survivors = run.begin(3)
    run.takes_steps(7)
    signal_all(signal.SIGKILL, leader)
    run.works_on(survivors)
    run.stop()
    assert set(run.fleets) == {1} and samebits.verify(run.url).problems == ()
