import json
import shutil

import msgspec
import pytest

import samebits
from samebits.spec import Spec
from samebits.store.checkpoints.commit import write_manifest
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.manifests import Manifest
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.entries import Generation, Retired, Saved, Steps
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command, contents, rewrite, with_step
from tests.store.writer import flip


def entry_files(run):
    return sorted(run.glob("log/*/*.json"))


@pytest.mark.slow
def test_log_prints_each_step_once_as_json(run, config):
    samebits.rewind(run, 10)
    samebits.train_reference(config, run, until=14)
    lines = [json.loads(line) for line in command("log", run, "--json").stdout.splitlines()]
    assert [line["step"] for line in lines] == list(range(1, 15))
    assert {"step", "loss", "grad_norm", "tokens", "seconds", "digest"} <= lines[0].keys()
    assert lines == json.loads(msgspec.json.encode(samebits.committed_steps(run, timed=True)))
    assert lines[0]["time"] < lines[-1]["time"] <= samebits.status(run).updated
    assert lines[-1]["digest"][:16] in command("log", run).stdout.splitlines()[-1]
    assert '"type":"rewound"' in command("log", run, "--entries").stdout


@pytest.mark.parametrize("name", ["log", "verify", "status", "replay", "report"])
def test_a_place_with_no_run_is_refused(name, tmp_path):
    done = command(name, "typo", cwd=tmp_path)
    assert done.returncode == 2 and "no run in" in done.stderr
    assert not list(tmp_path.iterdir())


def test_a_sound_run_passes_and_is_not_touched(run):
    before, done = contents(run), command("verify", run)
    assert done.returncode == 0 and RunLog.open(run).head in done.stdout
    assert samebits.verify(run).checkpoints == (4, 8, 12)
    assert contents(run) == before


def test_damage_to_any_file_is_named(run):
    shutil.rmtree(run / "cluster")  # No part of the run.
    for path, data in contents(run).items():
        for harmed in data[:-1], data[:90] + bytes([data[90] ^ 4]) + data[91:]:
            path.write_bytes(harmed)
            assert any(str(path) in problem for problem in samebits.verify(run).problems)
        path.unlink()
        if entry_files(run)[-1].name > path.name or path.parent.parent.name != "log":
            assert any(str(path) in problem for problem in samebits.verify(run).problems)
        path.write_bytes(data)
    assert samebits.verify(run).ok


def test_all_damage_is_named_at_once(run):
    harmed = [entry_files(run)[2], *sorted(run.glob("checkpoints/*/*.shard"))[::2]]
    for path in harmed:
        flip(path, 200)
    done = command("verify", run)
    assert done.returncode == 3 and "3 problems" in done.stderr
    assert all(str(path) in done.stderr for path in harmed)
    assert "checkpoint of step 8: intact" in done.stdout


def test_the_digest_is_recomputed_from_the_bytes(run):
    """A bit that flipped in memory before the save has good checksums."""
    log = RunLog.open(run)
    old = CheckpointReader(log.store, Spec.decode(log.spec()), log.checkpoint(12))
    arrays = old.read(old.blocks)
    arrays[-1][-1].view("u4")[-1, -1] ^= 1
    shards = write_shards(log.store, 12, 2, 0, list(enumerate(arrays)))
    log.append(Generation(2, "a", (), log.state.latest))
    spec = log.state.start.spec
    log.append(
        Saved(write_manifest(log.store, Manifest(spec, 12, 2, log.state.latest.digest, shards)))
    )
    (problem,) = samebits.verify(run).problems
    assert "step-000000012-gen-000002 holds a state with digest" in problem


def test_a_step_with_two_digests_is_found(run):
    log = RunLog.open(run)
    log.append(Generation(2, "a", (), log.checkpoint(8)))
    log.append(Steps(2, (msgspec.structs.replace(log.steps()[8], digest="0" * 64),)))
    assert "gives step 9 the digest 0000" in samebits.verify(run).problems[0]
    rewrite(run, with_step(4, digest="1" * 64))
    assert "an earlier entry gave it 1111" in samebits.verify(run).problems[0]


@pytest.mark.slow
def test_a_kept_head_finds_an_edited_or_shortened_log_but_allows_a_longer_one(run, config):
    head = samebits.verify(run).head
    samebits.train_reference(config, run, until=13, overrides={"checkpoint.keep": 9})
    assert samebits.verify(run, head.upper()).ok
    later = samebits.verify(run).head
    entry_files(run)[-1].unlink()
    assert samebits.verify(run).ok and not samebits.verify(run, later).ok
    rewrite(run, with_step(2, loss=0.001))
    assert samebits.verify(run).ok
    done = command("verify", run, "--head", head)
    assert done.returncode == 3 and "edited or shortened" in done.stderr
    assert command("verify", run, "--head", head[:16]).returncode == 2


def test_skipping_an_entry_cannot_hide_an_edit(run):
    head, sound = samebits.verify(run).head, contents(run / "log")
    flip(entry_files(run)[3], 100)
    assert "skipped: Log entry 3" in command("rewind", run, "--skip-damaged").stdout
    found = samebits.verify(run)
    assert found.ok and found.notes == ("Log entry 3 was damaged, and was skipped.",)
    assert samebits.verify(run, found.head).ok
    assert "no longer vouches" in samebits.verify(run, head).problems[0]
    skipped = contents(run / "log")
    entry_files(run)[-1].unlink()
    for path, data in sound.items():
        path.write_bytes(data)
    rewrite(run, with_step(1, loss=0.001))
    for path in sorted(skipped)[3:]:
        path.write_bytes(skipped[path])
    assert "entry 2 has changed" in samebits.verify(run, found.head).problems[0]


def test_a_checkpoint_retired_during_the_check_is_no_damage(run):
    log = RunLog.open(run)

    def retire(step):
        if step == 4:
            log.append(Retired((old := log.checkpoint(8),)))
            log.store.delete(old.folder)

    found = samebits.verify(run, on_checkpoint=retire)
    assert found.ok and found.checkpoints == (4, 12)
