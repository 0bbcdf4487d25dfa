"""A host's spool and working copies are caches: a fault in one costs time, and never a bit."""

import signal

import pytest

from tests.fleet.real import processes_of, signal_all

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("disk", ["works", "full", "hangs", "wrong"])
def test_a_spool_with_no_memory_outlasts_an_owners_loss(run, disk):
    run.shape(spool_bytes=0, copies=1)
    run.trap("disk").write_text(disk)
    *survivors, lost = run.begin(3)
    before = processes_of(*survivors)
    signal_all(signal.SIGKILL, lost)
    run.works_on(survivors)
    assert processes_of(*survivors) == before and run.trap("disk was used").exists()
    run.stop()


def test_a_frame_that_flips_in_its_senders_memory_is_computed_again(run):
    hosts = run.begin(2)
    before = processes_of(*hosts)
    (flip := run.trap(f"flip frame.{hosts[1].pid}")).touch()
    run.wait(lambda: not flip.exists(), "the flip")
    run.takes_steps()
    assert processes_of(*hosts) == before
    run.stop()


def test_a_flip_in_a_working_copy_reaches_no_step(run):
    hosts = run.begin(3)
    run.trap(f"flip weights.{hosts[1].pid}").touch()
    run.wait(lambda: any("changed in memory" in x.output for x in hosts), "news of the flip")
    run.takes_steps()
    run.stop()
