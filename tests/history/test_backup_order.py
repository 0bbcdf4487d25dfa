"""A tool may copy a live run's folders in any order."""

import shutil
from pathlib import Path

import pytest

import samebits
from tests.audit.test_held_out_later import configure, train
from tests.history.test_held_out_apart import files  # noqa: F401


def backup_across(change, early):
    """It takes the `early` folders before the change, and the rest two steps after it."""
    configure('kind = "text", files = "a.txt"')
    train(2)
    for folder in early:
        shutil.copytree(f"run/{folder}", f"backup/{folder}")
    change()
    train(4, job=None)
    shutil.copytree("run", "backup", ignore=shutil.ignore_patterns(*early), dirs_exist_ok=True)


def require_same_end():
    assert samebits.verify("backup").ok
    for each in "run", "backup":
        samebits.train_reference(None, each)
    ours, theirs = samebits.status("backup").last, samebits.status("run").last
    assert (ours.step, ours.digest, ours.eval_loss) == (6, theirs.digest, theirs.eval_loss)


@pytest.mark.parametrize("keys", [{"optimizer.lr": 0.1, "train.batch": 4}, {"data.files": "b.txt"}])
def test_a_backup_that_took_the_specs_before_an_amendment_resumes(keys, tmp_path):
    backup_across(lambda: samebits.amend("run", keys), ["specs", "sources"])
    require_same_end()
    assert samebits.replay("backup", plain=True).ok
    for folder in "specs", "sources":
        ours, theirs = ((tmp_path / each / folder).iterdir() for each in ("backup", "run"))
        assert {file.name for file in ours} == {file.name for file in theirs}


def test_so_does_one_that_took_the_sources_before_a_restart_with_other_held_out_files():
    backup_across(lambda: train(3, {"data.held_out": "c.txt"}), ["sources"])
    require_same_end()


def test_so_does_one_whose_amendment_an_earlier_release_made_once_a_checkpoint_has_followed(
    monkeypatch,
):
    monkeypatch.setattr("samebits.store.log.appending.files_named_by", lambda *_: set())
    backup_across(lambda: samebits.amend("run", {"data.files": "b.txt"}), ["specs", "sources"])
    assert "samebits recover" in samebits.verify("backup").problems[0]
    samebits.recover("backup")
    require_same_end()


def test_its_repair_asks_for_that_release(monkeypatch):
    monkeypatch.setattr("samebits.store.log.appending.files_named_by", lambda *_: set())
    configure('kind = "text", files = "a.txt"')
    train(2)
    before = set(Path("run/specs").iterdir())
    samebits.amend("run", {"optimizer.lr": 0.1})
    (added,) = set(Path("run/specs").iterdir()) - before
    added.unlink()
    assert "the release that" in samebits.verify("run").problems[0]


@pytest.mark.slow
def test_a_recovered_checkpoint_is_scored_on_the_held_out_files_that_it_had():
    configure('kind = "text", files = "a.txt", held_out = "b.txt"')
    train(2)
    train(4, {"data.held_out": "c.txt"})
    before = samebits.evaluate("run", ranks=1).loss
    shutil.rmtree("run/log")
    samebits.recover("run")
    assert samebits.evaluate("run", ranks=1).loss == before
