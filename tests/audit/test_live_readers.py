"""Readers of a run that trains on, and deletes its old checkpoints, at the worst moment."""

import shutil
from contextlib import suppress
from unittest import mock

import pytest

import samebits
from samebits.audit import recomputing
from samebits.store.checkpoints import contents, shards
from samebits.store.log.entries import Rewound, Steps
from samebits.store.log.run_log import RunLog
from samebits.trust.faults import Fault
from tests.audit.runs import CONFIG, command
from tests.audit.runs import contents as files_of


class Crash(Exception):
    pass


class Live:
    """A run that saves every fourth step, and is never seen to end."""

    def __init__(self, url, config):
        self.url, self.config = url, config
        self.train(12)

    def train(self, step):
        def append(log, entry, real=RunLog.append):
            if isinstance(entry, Steps) and entry.records[-1].step > step:
                raise Crash
            return real(log, entry)

        with suppress(Crash), mock.patch.object(RunLog, "append", append):
            samebits.train_reference(self.config, self.url)

    def overtake(self, monkeypatch, module, function, call=1):
        """Replaces every checkpoint just before the reader's `call`th call of `function`."""
        real, calls = getattr(module, function), iter(range(1, 10**6))

        def late(*arguments):
            if next(calls) == call:
                self.train(24)
            return real(*arguments)

        monkeypatch.setattr(module, function, late)


@pytest.fixture(params=["directory", "s3"])
def live(request, config, tmp_path):
    shutil.copy(config.parent / "tokens.npy", tmp_path)
    (tmp_path / "job.toml").write_text(CONFIG.replace("steps = 20", "steps = 40"))
    url = request.getfixturevalue("s3_url") if request.param == "s3" else tmp_path / "run"
    return Live(url, tmp_path / "job.toml")


@pytest.mark.parametrize("moment", ["read_manifest", "read_located"])
def test_export_moves_on_to_the_next_checkpoint(live, monkeypatch, tmp_path, moment):
    live.overtake(monkeypatch, contents if moment == "read_manifest" else shards, moment)
    assert samebits.export(live.url, tmp_path / "a").step == 24
    samebits.train_reference(live.config, tmp_path / "calm", until=24)
    samebits.export(tmp_path / "calm", tmp_path / "b")
    a, b = (tmp_path / name / "model.safetensors" for name in "ab")
    assert a.read_bytes() == b.read_bytes()


def test_a_step_that_was_asked_for_and_has_gone_is_no_damage(live, monkeypatch, tmp_path):
    live.overtake(monkeypatch, shards, "read_located")
    with pytest.raises(samebits.Refused, match=r"no checkpoint of step 12.*16, 20, 24"):
        samebits.export(live.url, tmp_path / "a", step=12)


@pytest.mark.slow
def test_eval_keeps_the_weights_that_it_opened_while_it_reads_its_data(live, monkeypatch):
    before = samebits.evaluate(live.url, ranks=1)
    live.overtake(monkeypatch, samebits.Tokens, "seal")
    assert samebits.evaluate(live.url, ranks=1) == before
    assert (before.step, samebits.status(live.url).checkpoints) == (12, (16, 20, 24))


def test_a_fork_moves_on_and_names_the_step_that_it_took(live, monkeypatch, tmp_path):
    live.overtake(monkeypatch, contents, "read_shard")
    parent, _ = samebits.fork(live.url, live.config, tmp_path / "fork")
    assert (parent.step, parent.head) == (24, RunLog.open(live.url).head)
    assert samebits.verify(tmp_path / "fork").checkpoints == (24,)


@pytest.mark.slow
def test_a_replay_goes_back_to_what_is_still_there(live, monkeypatch):
    live.overtake(monkeypatch, recomputing, "read_manifest")
    found = samebits.replay(live.url, 10, 12, ranks=1)
    assert found.ok and found.equal == 12


def test_verify_checks_a_newer_checkpoint_if_all_that_it_saw_have_gone(live, monkeypatch):
    live.overtake(monkeypatch, contents, "read_manifest")
    found = samebits.verify(live.url)
    assert found.ok and found.checkpoints == (24,)


def test_verify_passes_a_run_whose_checkpoints_are_all_voided_under_it(live, monkeypatch):
    def void(*arguments, real=contents.read_manifest):
        log = RunLog.open(live.url)
        if kept := log.state.checkpoints:
            lost, now = tuple((c.step, c.generation) for c in kept), log.state.generation
            log.append(Rewound(0, fault=Fault(now, 12, (), "A step differs.", 0, 12, lost, now)))
        for checkpoint in kept:
            log.store.delete(f"{checkpoint.folder}/manifest.json")
        return real(*arguments)

    monkeypatch.setattr(contents, "read_manifest", void)
    found = samebits.verify(live.url)
    assert found.ok and found.checkpoints == ()


@pytest.mark.slow
def test_a_checkpoint_that_was_set_aside_is_read_only_by_its_folder(live, tmp_path):
    samebits.export(live.url, tmp_path / "before")
    log = RunLog.open(live.url)
    now, last = log.state.generation, log.state.latest
    lost = tuple((c.step, c.generation) for c in log.state.checkpoints)
    log.append(Rewound(0, fault=Fault(now, 12, (), "", 0, 12, lost, now, set_aside=lost[-1:])))
    live.train(8)
    with pytest.raises(samebits.Refused, match="no checkpoint of step 12"):
        samebits.export(live.url, tmp_path / "after", step=12)
    with pytest.raises(samebits.Refused, match="no checkpoint of step 12"):
        samebits.fork(live.url, live.config, tmp_path / "fork", step=12)
    with pytest.raises(samebits.Refused, match="Only a voided or unproven"):
        samebits.export(f"{live.url}/{RunLog.open(live.url).state.latest.folder}", tmp_path / "no")

    folder = f"{live.url}/{last.folder}"
    assert "step 12 was voided" in command("export", folder, tmp_path / "after").stderr
    before, after = (tmp_path / name / "model.safetensors" for name in ("before", "after"))
    assert before.read_bytes() == after.read_bytes()
    assert not samebits.verify_export(tmp_path / "after").ok
    with pytest.warns(UserWarning, match="step 12 was voided"):
        samebits.fork(folder, live.config, tmp_path / "fork")
    assert RunLog.open(tmp_path / "fork").state.origin.digest == last.digest
    found = samebits.verify(tmp_path / "fork")
    assert found.checkpoints == (12,)
    # Its only flaw is its origin, which `verify` looks up unless the parent is in another store.
    voided = [] if str(live.url).startswith("s3:") else [True]
    assert ["goes on from step 12" in doubt for doubt in found.unproven] == voided


def test_diff_passes_over_a_checkpoint_that_has_gone(live, monkeypatch, tmp_path):
    other = tmp_path / "other"
    samebits.train_reference(live.config, other, until=12, overrides={"train.seed": 1})
    live.overtake(monkeypatch, contents, "read_manifest")
    found = samebits.diff(live.url, other)
    assert (found.first[0].step, found.checkpoint) == (1, None)


def test_real_damage_in_a_live_run_is_still_damage(live, tmp_path):
    log = RunLog.open(live.url)
    log.store.delete(f"{log.state.latest.folder}/rank-00000-000.shard")
    assert not samebits.verify(live.url).ok
    with pytest.raises(samebits.Damaged, match="is missing"):
        samebits.export(live.url, tmp_path / "a")
    with pytest.raises(samebits.Damaged, match="is missing"):
        samebits.fork(live.url, live.config, tmp_path / "fork")
    assert not files_of(tmp_path / "fork" / "checkpoints")


def test_verify_does_not_say_ok_of_a_run_with_no_checkpoint(run):
    samebits.rewind(run, 2)
    done = command("verify", run)
    assert done.returncode == 0 and done.stdout.startswith("The run has no checkpoint to check")
