"""Replays of a fleet's run on several hosts, which borrow its chain and write next to nothing."""

import shutil
import signal
import sys

import pytest
from msgspec.structs import replace

import samebits
from samebits.store import open_store
from samebits.store.checkpoints.manifests import manifest_name, read_manifest
from samebits.store.checkpoints.shards import Draft, read_shard
from samebits.store.hashed import MANIFEST_FORMAT, encode_hashed
from samebits.store.log.entries import Generation, Saved
from samebits.store.log.run_log import RunLog
from tests.audit.runs import rewrite, with_step
from tests.audit.test_replay_hosts import untouched
from tests.cluster.real import session
from tests.fleet.real import FleetRun, signal_all
from tests.store.writer import flip

pytestmark = pytest.mark.slow
STAGES = "--set=layout.stages=2"


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """A run that ended for its data. It has a full save of step 0, and else only increments."""
    run = FleetRun(folder := tmp_path_factory.mktemp("trained"))
    run.overrides += ("checkpoint.every=1000", "model.layers=2")
    run.trap("bad rows in step 9").touch()
    run.train(2, 2).ends_with(1)
    assert run.state.saved >= 7 and not run.state.full_checkpoints
    return folder / "run"


@pytest.fixture
def audited(trained, tmp_path):
    return shutil.copytree(trained, tmp_path / "audited")


def replay(run, audited, first, last, *options):
    """One host of two, whose scratch store is `run`'s place."""
    line = [sys.executable, "-m", "tests.cluster.hooked", run.trap(""), "replay", audited]
    line += ["--from", first, "--to", last, "--scratch", run.url, "--min-hosts=2", "--ranks=1"]
    return run.adopt([*map(str, line), "--address=127.0.0.1", *options])


def logged(run, first, last, kind):
    history = RunLog.open(f"{run.url}/steps-{first}-to-{last}").history()
    return [record.entry for record in history if isinstance(record.entry, kind)]


@pytest.mark.parametrize(("step", "options"), [(1, []), (5, []), (5, [STAGES])])
def test_a_replay_of_one_step_writes_no_state(run, audited, tmp_path, step, options):
    before = untouched(audited)
    for host in [replay(run, audited, step, step, *options) for _ in range(2)]:
        assert f"ok: steps {step} to {step} are equal (1 step recomputed)" in host.ends_with(0)
    fleets = [bool(each.fleet) for each in logged(run, step, step, Generation)]
    assert set(fleets) == {not options}
    assert not list((tmp_path / "run").glob("*/checkpoints/step-*"))
    assert untouched(audited) == before


def test_a_lost_host_of_a_replay_costs_no_step_and_no_full_save(run, audited):
    before = untouched(audited)
    run.arm("manifest of sums")
    hosts = [replay(run, audited, 4, 7) for _ in range(2)]
    leader = run.caught("manifest of sums")
    (lost,) = [host for host in hosts if leader in session(host.pid)]
    signal_all(signal.SIGKILL, lost)
    for host in {*hosts, replay(run, audited, 4, 7)} - {lost}:
        assert "ok: steps 4 to 7 are equal (4 steps recomputed)" in host.ends_with(0)
    saved = [entry.checkpoint for entry in logged(run, 4, 7, Saved)]
    assert [(each.step, each.is_increment) for each in saved] == [(4, True), (5, True), (6, True)]
    assert {each.fleet for each in logged(run, 4, 7, Generation)} == {1}
    assert untouched(audited) == before


def test_a_fleet_finds_a_forged_step_on_its_way_round_a_damaged_increment(run, audited):
    folder = audited / RunLog.open(audited).checkpoint(4).folder
    flip(max(folder.glob("*.shard"), key=lambda path: path.stat().st_size), -9)
    rewrite(audited, with_step(5, loss=1.0))
    for host in [replay(run, audited, 5, 5) for _ in range(2)]:
        output = host.ends_with(4)
        assert "Starting from an earlier state" in output and "and 1.0 in the log" in output
        assert "step 4  " in output and "on the fleet's step" in output


def forge_increment(audited, step):
    """Changes one of its sums, and mends its checksums, its manifest and the log."""
    store, old = open_store(audited), RunLog.open(audited).checkpoint(step)
    manifest = read_manifest(store, old)
    shard = max(manifest.shards, key=lambda each: each.size)
    blocks = {block.id: [bytearray(block.size)] for block in shard.blocks}
    read_shard(store, shard, blocks)
    largest = max((data for (data,) in blocks.values()), key=len)
    largest[len(largest) // 2] ^= 1
    place = shard.step, shard.generation, shard.rank, shard.part
    forged = Draft(list(blocks.items())).write_by_checksum(store, *place, has_sums=True)
    shards = tuple(forged if each == shard else each for each in manifest.shards)
    data, hash = encode_hashed(replace(manifest, shards=shards), MANIFEST_FORMAT)
    store.replace(manifest_name(old), data)
    new = replace(old, manifest=hash)
    rewrite(
        audited, lambda x: replace(x, checkpoint=new) if getattr(x, "checkpoint", 0) == old else x
    )


def test_a_forged_increment_is_blamed_on_the_run(run, audited):
    forge_increment(audited, 4)
    for host in [replay(run, audited, 5, 5) for _ in range(2)]:
        output = host.ends_with(0)
        assert str(audited / "checkpoints") in output and "Starting from an earlier" in output
        assert "(2 steps recomputed)" in output


def test_a_waiting_host_follows_a_new_one_to_an_earlier_state(run, audited):
    first = replay(run, audited, 5, 5)
    run.wait(lambda: "Waiting for more hosts" in first.output, "the first host to wait")
    shutil.rmtree(audited / RunLog.open(audited).checkpoint(4).folder)
    for host in first, replay(run, audited, 5, 5):
        assert "(2 steps recomputed)" in host.ends_with(0)


def test_a_late_host_follows_those_that_compute_from_a_deleted_checkpoint(run, audited, tmp_path):
    run.arm("manifest of sums")
    hosts = [replay(run, audited, 5, 7) for _ in range(2)]
    run.caught("manifest of sums")
    shutil.rmtree(audited / RunLog.open(audited).checkpoint(4).folder)
    late = replay(run, audited, 5, 7)
    run.wait(lambda: "This host follows their steps" in late.output, "the late host to follow")
    run.release("manifest of sums")
    for host in *hosts, late:
        assert "ok: steps 5 to 7 are equal (3 steps recomputed)" in host.ends_with(0)
    assert [path.name for path in (tmp_path / "run").glob("steps-*")] == ["steps-5-to-7"]


def test_a_fleets_held_out_losses_and_norms_are_compared(run, tmp_path):
    (folder := tmp_path / "scored").mkdir()
    scored = FleetRun(folder)
    scored.launchers = run.launchers  # so that the fixture ends them
    scored.overrides += ("data.held_out=9", "eval.every=2", "eval.norms_every=1")
    scored.train(2, 2, "--until=4").ends_with(0)
    audited = folder / "run"
    receipt = samebits.replay(audited, 1, 4, ranks=1)
    assert scored.state.current.fleet and (receipt.result, receipt.not_compared) == ("equal", ())
    rewrite(audited, with_step(4, eval_loss=1.0))
    for host in [replay(run, audited, 1, 4) for _ in range(2)]:
        assert "The metric differs at step 4. Its eval/loss" in host.ends_with(4)
    assert all(each.fleet for each in logged(run, 1, 4, Generation))
