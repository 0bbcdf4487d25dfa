"""Real hosts that add up several leaves before they send them get the reference's digests."""

import signal

import pytest

from tests.fleet.real import UNDELAYED, signal_all

pytestmark = pytest.mark.slow


def test_replicas_and_tp_groups_add_up_parcels(run):
    run.overrides += ("train.batch=24", "model.tied=true", "train.precision=int8")
    run.shape(tp=2, replicas=2, copies=1, has_sum=True)
    run.train_until(6, ranks=4)
    run.check()
    assert run.fleets == [1] and run.trap("a parcel").exists()


def test_parcels_that_overlap_are_never_added_twice(run):
    run.overrides += (*UNDELAYED, "train.batch=24", "model.tied=true")
    run.trap("overlap").touch()
    hosts = run.begin(2)
    run.wait(run.trap("a parcel was lost").exists, "a parcel that doesn't fit")
    run.takes_steps()
    signal_all(signal.SIGKILL, *hosts)
    run.check()
    assert run.fleets == [1]


def test_a_leaver_sends_the_part_of_a_parcel_that_it_has(run):
    run.overrides += (*UNDELAYED, "train.batch=64", "model.tied=true")
    run.trap("no backups").touch()
    stayer, leaver = run.begin(2)
    run.trap(f"linger.{leaver.pid}").touch()
    run.wait(run.trap(f"lingers.{leaver.pid}").exists, "a parcel")
    leaver.terminate()
    leaver.wait()
    run.takes_steps()
    signal_all(signal.SIGKILL, stayer)
    run.check()
    assert run.trap(f"cut short.{leaver.pid}").exists()
