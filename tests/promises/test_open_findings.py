"""What the fleet's storms have found, each in its smallest form. None changes a result."""

import gc
import time
import tracemalloc

import pytest

from samebits.config import Checkpoints
from samebits.store import open_store
from samebits.store.log.entries import Retired
from tests.cluster.protocol.fleet.scenes import go_on, training
from tests.cluster.simulation.world import Host
from tests.fleet.checks.test_wrong_hosts import disputed, fleet  # noqa: F401
from tests.fleet.conftest import run  # noqa: F401
from tests.fleet.host.test_outbox import Scene
from tests.promises.bad import environment


def test_an_outbox_keeps_nothing_of_committed_steps():
    def take_steps(steps):
        for step in steps:
            parcel = scene.leaf(1, step, shards=(0, 1))
            scene.answer()
            scene.outbox.discard(parcel)
        gc.collect()
        traces = tracemalloc.take_snapshot().filter_traces(
            [tracemalloc.Filter(True, "*/outbox.py")]
        )
        return sum(each.size for each in traces.traces)

    scene = Scene()
    tracemalloc.start()
    try:
        early, late = take_steps(range(1, 100)), take_steps(range(100, 300))
    finally:
        tracemalloc.stop()
    assert late - early < 10_000


@pytest.mark.slow
def test_a_machine_whose_sums_fail_their_check_again_is_barred(fleet):  # noqa: F811
    def barred():
        return [host.hostname for host in fleet.state.checks.suspects if host.confirmed]

    fleet.begin_on("abcd")
    fleet.infect(bad := min(fleet.on.keys() - {fleet.leader}), "reduction")
    fleet.wait(lambda: barred() or len({x.step for x in disputed(fleet)}) > 1, "a second error")
    fleet.takes_steps(3)
    assert barred() == [bad]


def check_in_the_upload_first(_):
    """The threads that add aren't the first to check a total, and only they have the bad core."""
    from samebits.fleet.host.totals import Total

    def summed(*arguments, real=Total.summed):
        time.sleep(0.5)
        return real(*arguments)

    Total.summed = summed


@pytest.mark.slow
def test_it_is_barred_too_if_a_sound_core_notices(fleet, monkeypatch):  # noqa: F811
    for each in environment(fleet.trap("late"), "check_in_the_upload_first", __name__):
        monkeypatch.setenv(*each.split("=", 1))
    test_a_machine_whose_sums_fail_their_check_again_is_barred(fleet)


def test_a_joiner_gets_shards_though_every_step_is_saved_in_full():
    world = training(3, checkpoint=Checkpoints(every=1))
    joiner = Host(world, joining=True)
    go_on(world, 10)
    assert joiner.ranks.toy.owned


@pytest.mark.slow
def test_an_upload_that_arrives_after_its_increment_was_deleted_is_swept(run):  # noqa: F811
    """A dropped owner's path to the bucket may hold its uploads, and deliver them later."""

    def deleted():
        retired = (each for entry in run.entries(Retired) for each in entry.checkpoints)
        return [each for each in retired if each.is_increment and not store.files(each.folder)]

    run.overrides += ("checkpoint.every=3",)
    store = open_store(run.url)
    run.begin(2)
    folder = run.wait(deleted, "a deleted increment")[0].folder
    store.create(f"{folder}/00000-000-{'0' * 32}.shard", [b"late"])
    run.stop()
    run.train_until(run.state.step + 2)
    assert not store.files(folder)
