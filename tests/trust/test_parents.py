"""A run needs no parent, and moving, deleting or restoring that takes no evidence from it."""

import shutil
from contextlib import suppress

import pytest

import samebits
from samebits.store.backends.witnesses import LASTING
from samebits.store.evidence.children import Notes
from samebits.store.evidence.objections import OBJECTIONS, read_note
from samebits.store.log.run_log import RunLog
from tests.audit.runs import command
from tests.frozen.open_evidence import flip
from tests.trust.test_lasting_verdicts import (
    children,
    dispute,
    fail_a_self_test,
    fork_of,
    is_refused,
    job,
    preempted_at,
    train,
)

pytestmark = pytest.mark.filterwarnings("ignore:Can't tell whether")


def cannot_tell(run):
    """Every reader says so in the same words, and goes on."""
    found = samebits.verify(run)
    with pytest.warns(UserWarning, match="Can't tell whether") as warned:
        samebits.state_dict(run)
    # Earlier tests' garbage may warn first.
    said = next(str(each.message) for each in warned if each.category is not ResourceWarning)
    return found.ok and found.unknown == samebits.status(run).unknown == said


@pytest.fixture
def spoiled(tmp_path):
    preempted_at(9, tmp_path / "run", "bad", spoils=(6, 9))
    return tmp_path / "run"


@pytest.fixture
def sound(tmp_path):
    preempted_at(9, tmp_path / "run", "good")
    return tmp_path / "run"


@children
def test_a_sound_run_passes_after_its_parent_is_deleted(sound, tmp_path, child_of):
    child = child_of(sound, tmp_path)
    shutil.rmtree(sound)
    done = command("verify", child)
    assert done.returncode == 0 and "Can't tell whether" in done.stderr.splitlines()[-1]
    assert not is_refused(child) and not sound.exists()


@children
def test_so_it_does_if_that_had_proved_its_steps_again(sound, tmp_path, child_of):
    child = child_of(sound, tmp_path)
    dispute(sound, "bad", spoils=[9])
    moved = sound.rename(tmp_path / "moved")
    assert is_refused(child)
    train(moved, "third", 10)
    shutil.rmtree(moved)
    assert samebits.verify(child).ok and not is_refused(child)


@children
def test_an_unproven_one_stays_so_and_so_does_its_backup(spoiled, tmp_path, child_of):
    child = child_of(spoiled, tmp_path)
    dispute(spoiled)
    shutil.rmtree(spoiled)
    assert samebits.backup(child, tmp_path / "backup").ok
    assert is_refused(child) and is_refused(tmp_path / "backup")
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.train_reference(samebits.stored_job(child, job().data), child)
    flip(child / OBJECTIONS)
    assert is_refused(child)


def test_a_job_of_hosts_tells_the_fork_too(spoiled, tmp_path):
    fork = fork_of(spoiled, tmp_path)
    with pytest.raises(samebits.Diverged, match="Step 9 was redone"):
        samebits.train(job(), spoiled, ranks=1)
    spoiled.rename(tmp_path / "moved")
    assert is_refused(fork)


@pytest.mark.parametrize("together", [False, True])
def test_a_parent_that_has_moved_still_tells_its_fork(tmp_path, together):
    preempted_at(9, parent := tmp_path / "old" / "run", "bad", spoils=(6, 9))
    fork = fork_of(parent, parent.parent)
    (new := tmp_path / "new").mkdir()
    if together:
        fork = fork.rename(new / fork.name)
    dispute(parent.rename(new / "run"))
    assert is_refused(fork)


def test_the_evidence_reaches_a_forks_fork(spoiled, tmp_path):
    second = fork_of(first := fork_of(spoiled, tmp_path), tmp_path / "second")
    dispute(spoiled)
    for gone in spoiled, first:
        shutil.rmtree(gone)
        assert is_refused(second)


def test_even_past_a_fork_that_was_deleted_first(sound, tmp_path):
    train(first := fork_of(sound, tmp_path), "other", 10)
    second = fork_of(first, tmp_path / "second")
    shutil.rmtree(first)
    dispute(sound, "bad", spoils=[9])
    assert is_refused(second)
    moved = sound.rename(tmp_path / "moved")
    assert is_refused(second)
    train(moved, "third", 10)
    assert samebits.verify(second).ok


def test_a_restored_parent_tells_the_fork_and_its_backup(spoiled, tmp_path):
    samebits.backup(fork := fork_of(spoiled, tmp_path), tmp_path / "copy")
    samebits.backup(spoiled, tmp_path / "backup")
    shutil.rmtree(spoiled)
    samebits.backup(tmp_path / "backup", spoiled)
    dispute(spoiled)
    shutil.rmtree(spoiled)
    assert is_refused(fork) and is_refused(tmp_path / "copy")


@pytest.mark.parametrize("moves_first", [False, True])
def test_a_forks_own_dispute_bears_on_its_parents_steps(tmp_path, moves_first):
    train(parent := tmp_path / "run", "bad", 8, spoils=[6])
    preempted_at(9, fork := fork_of(parent, tmp_path), "bad", spoils=[9])
    if moves_first:
        parent.rename(tmp_path / "moved")
    dispute(fork)
    assert not samebits.verify(fork).ok
    samebits.rewind(fork, 8)
    if not moves_first:
        parent.rename(tmp_path / "moved")
    assert is_refused(fork)


def test_but_not_a_suspect_that_never_trained_the_parent(sound, tmp_path):
    train(fork := fork_of(sound, tmp_path), "other", 9)
    shutil.rmtree(sound)
    fail_a_self_test(fork, "other")
    train(fork, "third")
    assert samebits.verify(fork).ok


def test_only_verify_refuses_the_forks_of_a_named_folder(spoiled, tmp_path):
    dispute(spoiled)
    with pytest.warns(UserWarning, match="unproven"):
        first = fork_of(spoiled / RunLog.open(spoiled).checkpoint().folder, tmp_path)
    second = fork_of(first, tmp_path / "second")
    for gone in spoiled, first:
        shutil.rmtree(gone)
        assert samebits.verify(second).unproven and samebits.state_dict(second)


def test_a_later_run_in_a_forks_place_is_left_alone(spoiled, tmp_path):
    shutil.rmtree(fork_of(spoiled, tmp_path))
    train(other := tmp_path / "other", "good", 8)
    fork = fork_of(other, tmp_path)
    dispute(spoiled)
    samebits.rewind(spoiled, 5)
    train(spoiled, "third", 6)
    shutil.rmtree(other)
    assert samebits.verify(fork).ok


def test_a_parent_that_cannot_be_written_to_is_forked(sound, tmp_path):
    (sound / "sources/children").touch()
    assert samebits.verify(fork := fork_of(sound, tmp_path)).ok
    shutil.rmtree(sound)
    assert cannot_tell(fork)
    assert samebits.verify(fork, parents=[sound]).unproven


@pytest.mark.parametrize("is_disputed", [False, True])
def test_a_backup_in_another_store_has_the_verdict_of_its_note(
    spoiled, tmp_path, monkeypatch, is_disputed
):
    fork = fork_of(spoiled, tmp_path)
    if is_disputed:
        dispute(spoiled)
    samebits.backup(fork, copy := tmp_path / "copy")
    monkeypatch.setattr(
        "samebits.store.evidence.ancestors._bucket_of", lambda url: url == str(copy)
    )
    assert is_refused(copy) if is_disputed else cannot_tell(copy)
    assert samebits.verify(copy, parents=[spoiled]).ok != is_disputed


def test_a_damaged_place_or_note_is_named_and_then_mended(spoiled, tmp_path):
    fork = fork_of(spoiled, tmp_path)
    for path in fork / OBJECTIONS, *spoiled.glob("sources/children/*"):
        path.write_bytes(b"")
    for run in fork, spoiled:
        assert "is damaged" in samebits.verify(run).notes[0]
    train(fork, "other", 9)
    assert not (samebits.verify(fork).notes or samebits.verify(spoiled).notes)
    dispute(spoiled)
    shutil.rmtree(spoiled)
    assert is_refused(fork)


def test_a_backup_keeps_the_evidence_that_its_moved_fork_missed(spoiled, tmp_path):
    samebits.backup(fork := fork_of(spoiled, tmp_path), copy := tmp_path / "copy")
    moved = fork.rename(tmp_path / "moved")
    dispute(spoiled)
    samebits.backup(moved, later := tmp_path / "later")
    shutil.rmtree(spoiled)
    assert samebits.backup(moved, copy).ok and is_refused(copy) and is_refused(later)


def test_but_not_what_the_fork_has_seen_lifted(sound, tmp_path):
    fork = fork_of(sound, tmp_path)
    dispute(sound, "bad", spoils=[9])
    samebits.backup(fork, copy := tmp_path / "copy")
    away = copy.rename(tmp_path / "away")
    train(sound, "third", 10)
    shutil.rmtree(sound)
    assert is_refused(away)
    assert samebits.backup(fork, away).ok and samebits.verify(away).ok
    assert cannot_tell(away)


def test_even_if_only_the_backup_had_heard_of_it(sound, tmp_path):
    moved = (fork := fork_of(sound, tmp_path)).rename(tmp_path / "moved")
    dispute(sound, "bad", spoils=[9])
    samebits.backup(moved, copy := tmp_path / "copy")
    away = copy.rename(tmp_path / "away")
    moved.rename(fork)
    train(sound, "third", 10)
    shutil.rmtree(sound)
    assert is_refused(away)
    assert samebits.backup(fork, away).ok and cannot_tell(away)


def test_a_lifted_doubt_erases_no_later_one_from_a_backup(sound, tmp_path):
    fork = fork_of(sound, tmp_path)
    dispute(sound, "flaky", spoils=[9])
    train(sound, "third", 10)
    samebits.backup(fork, copy := tmp_path / "copy")
    assert samebits.verify(copy).ok
    moved = fork.rename(tmp_path / "moved")
    preempted_at(13, sound, "good", spoils=[13])
    with pytest.raises(samebits.Diverged, match="Step 13 was redone"):
        train(sound, "fourth")
    shutil.rmtree(sound)
    assert is_refused(copy)
    assert samebits.backup(moved, copy).ok and is_refused(copy)


def test_a_backup_fails_if_the_note_that_it_needs_is_damaged(spoiled, tmp_path):
    flip((fork := fork_of(spoiled, tmp_path)) / OBJECTIONS)
    assert samebits.backup(fork, tmp_path / "copy").ok
    shutil.rmtree(spoiled)
    with pytest.warns(UserWarning, match="objections.json is damaged"):
        assert not any(samebits.backup(fork, tmp_path / name).ok for name in ("copy", "new"))
    assert is_refused(tmp_path / "new")
    shutil.copy(tmp_path / "copy" / OBJECTIONS, fork / OBJECTIONS)
    assert samebits.backup(fork, tmp_path / "copy").ok and cannot_tell(fork)


def test_only_what_the_format_lists_is_needed(spoiled, tmp_path):
    def tidy(run):
        for each in run.iterdir():
            if each.name not in LASTING:
                shutil.rmtree(each) if each.is_dir() else each.unlink()

    fork = fork_of(spoiled, tmp_path)
    tidy(spoiled)
    dispute(spoiled)
    tidy(fork)
    shutil.rmtree(spoiled)
    assert is_refused(fork)


def test_readers_cannot_tell_if_a_moved_fork_missed_its_lost_parents_dispute(spoiled, tmp_path):
    fork = fork_of(spoiled, tmp_path).rename(tmp_path / "moved")
    dispute(spoiled)
    archive = spoiled.rename(tmp_path / "archive")
    assert cannot_tell(fork)
    assert samebits.verify(fork, parents=[archive]).unproven


@pytest.mark.parametrize("wrong", ["parent", "replay"])
def test_a_forks_replay_that_differs_is_a_dispute_in_the_parent(tmp_path, wrong):
    train(parent := tmp_path / "run", "first", 8, spoils=[6] if wrong == "parent" else [])
    train(fork := fork_of(parent, tmp_path), "other", 9)
    fail_a_self_test(fork, "first")
    with pytest.raises(samebits.Refused, match="Step 6 has another result"):
        train(fork, "third", spoils=[6] if wrong == "replay" else [])
    assert is_refused(parent) and samebits.status(parent).step == 8
    if wrong == "parent":
        with pytest.raises(samebits.Diverged, match="samebits rewind"):
            train(parent, "fourth", 8)
        samebits.rewind(parent, 5)
    train(parent, "fifth", 8)
    assert not is_refused(parent) and samebits.replay(parent, job=job(), plain=True).ok
    with suppress(samebits.Refused):
        train(fork, "fifth")
    assert is_refused(fork) == (wrong == "parent")


def test_but_not_on_a_machine_that_the_fork_suspects(tmp_path):
    train(parent := tmp_path / "run", "first", 8)
    train(fork := fork_of(parent, tmp_path), "other", 9)
    for machine in "first", "bad":
        fail_a_self_test(fork, machine)
    with pytest.raises(samebits.Refused, match="Try on a third"):
        train(fork, "bad", spoils=[6])
    assert not is_refused(parent)


def restore_from_before_a_dispute(parent, backup, **redo):
    samebits.backup(parent, backup)
    dispute(parent, **redo)
    shutil.rmtree(parent)
    samebits.backup(backup, parent)


def test_a_parents_older_backup_does_not_prove_a_fork(spoiled, tmp_path):
    second = fork_of(fork := fork_of(spoiled, tmp_path), tmp_path / "second")
    restore_from_before_a_dispute(spoiled, tmp_path / "backup")
    assert is_refused(fork) and is_refused(second)
    with pytest.raises(samebits.Refused, match="Step 6 has another result"):
        train(fork, "third")
    assert is_refused(fork) and is_refused(spoiled)


def test_a_replay_proves_the_sound_fork_of_a_restored_parent(sound, tmp_path):
    fork = fork_of(sound, tmp_path)
    restore_from_before_a_dispute(sound, tmp_path / "backup", machine="bad", spoils=[9])
    train(fork, "good", 9)
    assert is_refused(fork)
    train(fork, "third")
    assert not is_refused(fork)
    shutil.rmtree(sound)
    assert cannot_tell(fork)


def test_nor_does_a_backup_from_before_the_fork(tmp_path):
    train(parent := tmp_path / "run", "bad", 4)
    samebits.backup(parent, tmp_path / "backup")
    preempted_at(9, parent, "bad", spoils=(6, 9))
    fork = fork_of(parent, tmp_path)
    dispute(parent)
    shutil.rmtree(parent)
    samebits.backup(tmp_path / "backup", parent)
    for _ in range(2):
        assert is_refused(fork)
        train(parent, "third", 8)


def test_readers_cannot_tell_of_a_backup_that_the_parent_never_knew(spoiled, tmp_path):
    fork = fork_of(spoiled, tmp_path)
    moved = spoiled.rename(tmp_path / "moved")
    samebits.backup(fork, tmp_path / "copy")
    dispute(moved)
    assert cannot_tell(tmp_path / "copy")
    assert samebits.verify(tmp_path / "copy", parents=[moved]).unproven


def test_a_job_reads_its_log_once_to_tell_all_its_forks(spoiled, tmp_path, monkeypatch):
    """Its sweeps wait for that, and fell behind its saves when each fork took a reading."""
    forks = [fork_of(spoiled, tmp_path / name) for name in "abc"]
    dispute(spoiled)
    samebits.rewind(spoiled, 3)
    for fork in forks:
        (fork / OBJECTIONS).unlink()
    log, history, readings = RunLog.open(spoiled), RunLog.history, []
    monkeypatch.setattr(RunLog, "history", lambda self: readings.append(1) or history(self))
    Notes(log.store).update(log.state)
    assert len(readings) == 1
    assert all(read_note(RunLog.open(fork).store).objections for fork in forks)
