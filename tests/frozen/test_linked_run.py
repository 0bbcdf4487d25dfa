"""`.owner`, a mark's note and a fork's descent keep their meaning. If this fails, fix the code."""

import json
import shutil

import pytest

import samebits
from samebits.store import open_store
from samebits.store.checkpoints.links import claim_checkpoints
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.frozen.later_runs import steps_of
from tests.frozen.linked_run import STORED


@pytest.fixture
def run(tmp_path):
    shutil.copytree(STORED, tmp_path, dirs_exist_ok=True)
    (tmp_path / "run/checkpoints").symlink_to(tmp_path / "disk")
    return tmp_path / "run"


@pytest.mark.parametrize("has_only_marks", [False, True])
def test_it_repeats_its_lost_void_and_resumes_and_replays(run, has_only_marks):
    if has_only_marks:
        shutil.rmtree(run / "checkpoints/.voids")
    (problem,) = samebits.verify(run).problems
    assert "Host b-0 is wrong." in problem
    samebits.recover(run)
    samebits.train_reference(STORED / "job.toml", run)
    state = RunLog.open(run).state
    assert [host.hostname for host in state.checks.suspects] == ["a", "b"]
    assert state.current.checkpoint.step == 7 and samebits.verify(run).ok
    assert steps_of(run) == (STORED / "steps.txt").read_text()
    assert samebits.replay(run, plain=True).equal == 12


def test_its_owner_spares_only_what_it_found_there(run, monkeypatch):
    inode = json.loads((run / "checkpoints/.owner").read_text())["inode"]
    monkeypatch.setattr("samebits.store.checkpoints.links._inode", lambda _: inode)
    assert claim_checkpoints(open_store(run)) == {"checkpoints/step-000000002-gen-000001"}


def test_its_rewinds_keep_their_keys(run):
    entries = (record.entry for record in RunLog.open(run).history())
    repeated, by_a_user = (entry for entry in entries if isinstance(entry, Rewound))
    assert repeated.fault.apart and repeated.step == 4
    assert by_a_user.step == 7


def test_its_fork_is_known_to_be_voided_after_any_restore(run, tmp_path, monkeypatch):
    parent = RunLog(open_store(run), entries=2)
    monkeypatch.setattr(RunLog, "open", lambda _: parent)
    (problem,) = samebits.verify(tmp_path / "fork").unproven
    assert "Host b-0 is wrong." in problem


def test_its_fork_resumes_and_replays(run, tmp_path):
    samebits.train_reference(STORED / "job.toml", fork := tmp_path / "fork")
    assert steps_of(fork).splitlines() == (STORED / "steps.txt").read_text().splitlines()[9:]
    assert samebits.replay(fork, 1, parents=[run], plain=True).equal == 12
