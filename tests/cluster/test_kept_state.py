"""Survivors keep their state in memory, so that only a lost host's part is taken forward."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

import pytest

from samebits.store.checkpoints.local_copies import HeldFiles
from samebits.store.log.entries import Generation, Steps
from samebits.system import local_disk
from tests.cluster.real import agent_of, kill, session
from tests.cluster.test_faults_in_passes import kill_host_of, notes
from tests.cluster.test_increments import DELAYED, INTEGER, SUMS, with_increments
from tests.processes import descendants

pytestmark = pytest.mark.slow

LARGER = ("model.layers=4", "model.dim=64", "model.ffn=512", "model.vocab=2048")
RECIPES = {
    "adamw in fp32": INTEGER,
    "muon in bf16": (*INTEGER, "optimizer.kind=muon", "train.precision=bf16"),
    "delayed": DELAYED,
}


def last_load(run):
    assert run.entries(Generation)[-1].checkpoint.is_increment
    return [entry.loading for entry in run.entries(Steps) if entry.loading][-1]


def join_one_by_one(run, *ranks):
    launchers = []
    for count in ranks:
        launchers.append(run.join(count, **SUMS))
        run.goes_on(len(launchers))
        with_increments(run, 1)
    return launchers


@pytest.mark.parametrize("recipe", RECIPES)
def test_a_join_takes_nothing_forward_and_reads_nothing_from_the_store(run, recipe):
    run.overrides = (*RECIPES[recipe], *LARGER)
    run.arm("go forward.always", "raise")
    join_one_by_one(run, 2, 1, 1)
    loading = last_load(run)
    assert loading.own.nbytes and loading.peers.nbytes and not loading.store.nbytes
    assert len(run.entries(Generation)) == 3
    run.stop()


@pytest.mark.parametrize("recipe", RECIPES)
def test_after_a_host_has_left_only_its_part_is_taken_forward(run, recipe):
    """The base is the lone first host's, which held no copy. So all that is read is the store's."""
    run.overrides = (*RECIPES[recipe], *LARGER)
    *_, leaver = join_one_by_one(run, 2, 2, 1)
    leaver.terminate()
    leaver.ends_with(75)
    run.goes_on(2)
    loading = last_load(run)
    assert loading.store.nbytes and loading.own.nbytes + loading.peers.nbytes
    run.stop()
    assert run.redid_nothing()


def test_state_that_changed_in_memory_is_not_used(run):
    run.overrides = INTEGER
    run.arm("flip left")
    join_one_by_one(run, 1, 1)
    loading = last_load(run)
    assert loading.store.nbytes and not loading.own.nbytes + loading.peers.nbytes
    assert len(run.entries(Generation)) == 2
    run.stop()


@pytest.mark.parametrize("place", ["update", "sums", "manifest of sums", "go forward"])
def test_a_kill_at_any_moment_leaves_no_state_that_spoils_a_bit(run, place):
    run.overrides = DELAYED
    first, _, last = join_one_by_one(run, 2, 1, 1)
    run.arm(place)
    if place == "go forward":
        last.terminate()
        last.ends_with(75)
    run.caught(place)
    generation = run.state.generation
    kill(*session(first.pid))
    first.wait()
    run.release(place)
    with_increments(run, 1, after=generation)
    run.stop()


def test_a_loss_during_muons_long_part_leaves_the_others_their_state_and_weights(run):
    run.overrides = (*DELAYED, *LARGER, "layout.tp=1")
    run.trap("save every step").touch()
    run.trap("notes").touch()
    join_one_by_one(run, 1, 1, 1)
    step = run.state.saved
    run.arm("orthogonalize")
    caught = run.caught("orthogonalize")
    while caught in notes(run, "Step", step + 1):
        step += 1

    def has_sums_of_the_open_step():
        shards = Path(run.url).glob(f"checkpoints/step-{step:09d}-*-sums/*.shard")
        return len(list(shards)) == 3 and run.state.saved == step - 1

    run.wait(has_sums_of_the_open_step, "the sums, before their update")
    kill_host_of(run, caught)
    run.goes_on(2, after=3)
    loading = last_load(run)
    assert loading.computing and not loading.sent
    assert loading.own.nbytes and loading.store.nbytes
    run.stop()


def zero_held_directions(agent):
    (server,) = (pid for pid, name in descendants(agent).items() if name == "sb-forks")
    for link in list(Path(f"/proc/{server}/fd").iterdir()):
        with suppress(FileNotFoundError):
            if os.readlink(link).endswith("(deleted)"):
                files = HeldFiles(disk=False)
                with link.open("r+b") as file:
                    os.dup2(file.fileno(), files.fd)
                for extent in files.extents() if re.fullmatch(r"\d+-\d+", files.folder) else ():
                    os.pwrite(files.fd, bytes(extent.size), extent.start)


@pytest.mark.skipif(not local_disk.exists(), reason="there is no local disk")
@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_load_orthogonalizes_only_if_the_held_directions_are_damaged(run, is_damaged):
    """Each matrix of this model has one owner, so some other host can be its home."""
    run.overrides = (*DELAYED, "model.layers=8", "layout.tp=1", "train.max_tp=1")
    run.trap("hold every direction").touch()
    run.train(4, 5, **SUMS)
    hosts = with_increments(run, 2).current.hosts
    assert sorted(host.ranks for host in hosts) == [1, 1, 1, 2]
    leaver, *survivors = (agent_of(host.name) for host in sorted(hosts, key=lambda x: x.ranks))
    run.arm("kept state")
    kill(leaver, number=signal.SIGTERM)
    run.caught("kept state")
    for agent in survivors if is_damaged else ():
        zero_held_directions(agent)
    places = "orthogonalize", "vote"
    for place in places:
        run.arm(place)
    run.release("kept state")
    reached = run.wait(
        lambda: [place for place in places if run.trap(f"{place}.sprung").exists()], "a rank"
    )
    # A rank that is held in the load lets none vote. One that is held at the vote stops no other.
    assert ("vote" not in reached) == is_damaged
    for place in places:
        run.trap(place).unlink(missing_ok=True)
        run.trap(f"{place}.sprung").unlink(missing_ok=True)
    run.goes_on(3)
    run.stop()
