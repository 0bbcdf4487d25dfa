"""Hosts come and go, and the others' processes go on with the reference's digests."""

import signal

import pytest

from samebits.job import load
from samebits.optim.state_shards import shards_of
from tests.cluster.real import CONFIG, kill
from tests.fleet.real import UNDELAYED, process_of, processes_of, signal_all

pytestmark = pytest.mark.slow


@pytest.fixture(params=["one copy", "two copies", "no delay"])
def copies(request, run):
    run.shape(copies=1 + (request.param == "two copies"))
    run.overrides += UNDELAYED * (request.param == "no delay")


def outlives(run, survivors, before, hosts=None):
    run.works_on(hosts or survivors)
    assert processes_of(*survivors) == before
    assert len(set(run.fleets)) == 1 and all(run.fleets)
    run.stop()


def test_a_join(run, copies):
    first = run.begin(2)
    before = processes_of(*first)
    outlives(run, first, before, [*first, *run.hosts(2)])


def test_a_host_reports_only_once_its_ranks_have_passed_their_self_tests(run):
    run.trap("late ranks").touch()
    run.train_until(2)
    assert all(run.fleets) and not run.trap("an early report").exists()


def test_a_killed_host(run, copies):
    *survivors, lost = run.begin(3)
    before = processes_of(*survivors)
    signal_all(signal.SIGKILL, lost)
    outlives(run, survivors, before)


def test_shards_that_fit_nowhere_wait_for_enough_joiners(run):
    values = sum(shard.size for shard in shards_of(load(CONFIG, run.overrides)[0].spec))
    run.shape(capacity=int(0.49 * values))
    *survivors, lost = run.begin(3)
    before = processes_of(*survivors)
    signal_all(signal.SIGKILL, lost)
    run.wait(lambda: "lack the memory and disk" in survivors[0].output, "a notice")
    outlives(run, survivors, before, [*survivors, *run.hosts(2)])


def test_a_notice(run, copies):
    *survivors, leaver = run.begin(3)
    before = processes_of(*survivors)
    leaver.terminate()
    assert "Traceback" not in leaver.ends_with(75)
    outlives(run, survivors, before)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=["killed", "noticed"])
def test_the_leaders_loss(run, number):
    leader, *survivors = run.begin(3)
    before = processes_of(*survivors)
    signal_all(number, leader)
    leader.wait()
    outlives(run, survivors, before)


@pytest.mark.parametrize("place", [0, 2], ids=["leader", "follower"])
def test_a_paused_host_is_left_behind_and_comes_back(run, place):
    survivors = run.begin(3)
    paused = survivors.pop(place)
    before = processes_of(*survivors)
    signal_all(signal.SIGSTOP, paused)
    run.works_on(survivors)
    signal_all(signal.SIGCONT, paused)
    outlives(run, survivors, before, [*survivors, paused])


@pytest.mark.parametrize("name", ["sb-host", "sb-rank-0"])
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_one_process_ends_only_those_of_its_host(run, name, number):
    *survivors, troubled = hosts = run.begin(3)
    before, ended = processes_of(*survivors), processes_of(troubled)
    kill(process_of(troubled, name), number=number)
    run.wait(lambda: not ended.keys() & processes_of(troubled), "its processes to end")
    outlives(run, survivors, before, hosts)


@pytest.mark.parametrize("lost", [slice(2, 4), slice(0, 2)], ids=["followers", "with the leader"])
def test_the_loss_of_half(run, lost):
    survivors = run.begin(4)
    gone = survivors[lost]
    del survivors[lost]
    before = processes_of(*survivors)
    signal_all(signal.SIGKILL, *gone)
    outlives(run, survivors, before)


def test_the_loss_of_all(run):
    hosts = run.begin(3)
    run.takes_steps()
    signal_all(signal.SIGKILL, *hosts)
    saved = run.state.saved
    run.works_on(run.hosts(2, "--min-hosts=2"))
    assert all(run.fleets) and run.state.current.checkpoint.step >= saved > 0
    run.stop()


def test_one_cut_link(run):
    leader, asker, other = run.begin(3)
    before = processes_of(leader)
    run.trap(f"cut.{asker.pid}").write_text(run.name_of(other))
    run.wait(lambda: any("cut off" in cause for cause in run.changes), "a host to be left out")
    run.takes_steps()
    assert processes_of(leader) == before and run.fleets == [1]
    run.stop()


def test_a_pass_that_hangs_holds_up_nobody_and_ends_its_host(run):
    *survivors, hung = run.begin(3, cluster__watchdog=8)
    before = processes_of(*survivors)
    run.arm(f"batch.{hung.pid}", "hang")
    run.takes_steps(10)
    run.wait(lambda: any("still hangs" in cause for cause in run.changes), "its trouble")
    run.trap(f"batch.{hung.pid}").unlink()
    run.takes_steps()
    assert processes_of(*survivors) == before
    run.stop()
