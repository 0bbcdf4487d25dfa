"""A start on a restored run only checks, and `recover` goes on from what a checkpoint describes."""

import shutil
import sys

import pytest
from msgspec.structs import replace

import samebits
from samebits.errors import Damaged, Refused
from samebits.store import open_store
from samebits.store.checkpoints import commit
from samebits.store.checkpoints.manifests import amendments_hash
from samebits.store.log.entries import Generation, Rewound
from samebits.store.log.parts import Host, Illegal
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from tests import jobs
from tests.frozen import format4
from tests.store.checkpoints.test_sweep import cut_log
from tests.store.restores.test_catching_up import BAD_HOSTS, void_after_step_4
from tests.store.restores.test_restores import (  # noqa: F401
    backup_at,
    digests,
    files_of,
    is_finished,
    job,
    kept,
    prepare,
    recovered,
    replace_folder,
    run,
    spoil,
    state_of,
    train,
)
from tests.store.writer import Writer, flip, load, record_of, spied

# ruff: noqa: F811


def end_of(run, train):
    train(run)
    assert samebits.verify(run).ok
    return state_of(run).latest.digest


def test_a_log_that_lacks_only_steps_needs_no_recovery(prepare, train, run, tmp_path, digests):
    prepare(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 9)
    replace_folder(backup, run, "log")
    samebits.amend(run, {"optimizer.lr": 0.01}, step=7)  # The later checkpoints lack that.
    assert samebits.recover(shutil.copytree(run, tmp_path / "copy")).step == 4
    train(run)
    assert len(samebits.committed_steps(run)) == 12


@pytest.fixture
def lost_amendment(prepare, run, tmp_path):
    """A copy whose log ends at step 2, and whose checkpoints have another batch from step 6 on."""
    prepare(run, 2)
    early = shutil.copytree(run, tmp_path / "early")
    prepare(run, 5)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 10)
    replace_folder(run, early, "checkpoints")
    return early


@pytest.mark.slow
def test_a_checkpoint_brings_a_lost_amendment_and_its_files(lost_amendment, prepare, train, run):
    recovery = recovered(lost_amendment, train, "lacks an amendment")
    assert recovery.step == 10 and any("train.batch" in line for line in recovery.changes)
    assert end_of(lost_amendment, train) == end_of(run, prepare)
    assert kept(lost_amendment) == kept(run) and samebits.replay(lost_amendment, plain=True).ok


def test_or_the_user_gives_it_up(lost_amendment, train, digests):
    assert recovered(lost_amendment, train, "lacks an amendment", step=2).step == 2
    assert end_of(lost_amendment, train) == digests[12]


def test_an_amendment_that_had_not_begun_counts_too(prepare, run, tmp_path):
    prepare(run, 2)
    early = shutil.copytree(run, tmp_path / "early")
    samebits.amend(run, {"optimizer.lr": 0.01}, step=9)
    prepare(run, 4)
    replace_folder(run, early, "checkpoints")
    recovered(early, prepare, "lacks an amendment")
    assert end_of(early, prepare) == end_of(run, prepare)


def test_the_logs_steps_under_another_spec_are_dropped(prepare, run, tmp_path):
    prepare(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.5}, step=5)
    prepare(run, 8)
    early = shutil.copytree(run, tmp_path / "early")
    samebits.rewind(run, 2)
    samebits.amend(run, {"optimizer.lr": 0.01}, step=4, withdraw=True)
    prepare(run, 6)
    true = {record.step: record.digest for record in samebits.committed_steps(run)}
    replace_folder(early, run, "log")
    assert any("Dropped" in line for line in recovered(run, prepare, "lacks a rewind").changes)
    listed = {record.step: record.digest for record in samebits.committed_steps(run)}
    assert listed == {step: true[step] for step in (1, 2, 3)}
    prepare(run)
    assert samebits.verify(run).ok and samebits.replay(run, plain=True).ok


@pytest.mark.slow
@pytest.mark.parametrize("is_a_fork", [False, True])
def test_one_checkpoints_folder_is_enough(prepare, train, job, run, tmp_path, is_a_fork):
    if is_a_fork:
        prepare(tmp_path / "parent", 1)
        samebits.fork(tmp_path / "parent", job, run)
    prepare(run, 3)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 7)
    copy, state = tmp_path / "copy", state_of(run)
    for checkpoint in filter(None, [state.latest, state.origin]):
        shutil.copytree(run / checkpoint.folder, copy / checkpoint.folder)
    assert recovered(copy, train, "no log").step == 7
    samebits.train_reference(None, copy)
    assert end_of(copy, train) == end_of(run, prepare)


def test_a_later_checkpoint_shows_a_void_that_has_no_note(prepare, run, tmp_path):
    for until in 4, 6:
        prepare(run, until)
    early = shutil.copytree(run, tmp_path / "early")
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 8)
    latest = state_of(run).latest.folder
    shutil.copytree(run / latest, early / latest)
    with pytest.raises(Damaged, match="It was wrong"):
        samebits.export(early, tmp_path / "export")
    with pytest.raises(Refused, match="no whole checkpoint of step 6"):
        samebits.recover(early, 6)
    assert recovered(early, prepare, "lacks a void", step=4).step == 4
    assert state_of(early).checks.suspects == BAD_HOSTS


@pytest.mark.parametrize(("step", "start"), [(None, 4), (7, 7)])
def test_a_lost_rewind_holds_unless_the_user_undoes_it(prepare, train, run, tmp_path, step, start):
    for until in 4, 7:
        prepare(run, until)
    samebits.rewind(run, 5)
    cut_log(open_store(run), state_of(run).entries - 1)
    with pytest.raises(Damaged, match="lacks a rewind"):
        samebits.export(run, tmp_path / "export")
    assert recovered(run, train, "lacks a rewind", step=step).step == start
    train(run)
    assert state_of(run).current.checkpoint.step == start and samebits.verify(run).ok


def test_it_sets_aside_the_checkpoints_that_lost_entries_had_deleted(prepare, run, tmp_path):
    prepare(run, 6)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run)
    replace_folder(backup, run, "log")
    prepare(run, 6)
    assert not samebits.verify(run).ok
    samebits.recover(run)
    assert samebits.verify(run).ok


@pytest.mark.parametrize("harm", ["flipped", "short", "missing"])
def test_a_checkpoint_with_a_damaged_description_still_resumes(prepare, train, run, digests, harm):
    prepare(run, 4)
    path = run / state_of(run).latest.folder / "run.json"
    if harm == "flipped":
        flip(path, 200)
    elif harm == "short":
        path.write_bytes(path.read_bytes()[:-2])
    else:
        path.unlink()
    (problem,) = samebits.verify(run).problems
    assert f"run.json is {'missing' if harm == 'missing' else 'damaged'}" in problem
    assert train(run).saved == 12
    assert state_of(run).current.checkpoint.step == 4 and state_of(run).latest.digest == digests[12]


def test_with_no_whole_checkpoint_it_starts_over_only_if_told(prepare, run, digests):
    prepare(run, 4)
    for step in kept(run):
        spoil(run, step)
    with pytest.raises(Damaged, match="--step 0"):
        samebits.recover(run)
    assert samebits.recover(run, 0).step == 0 and end_of(run, prepare) == digests[12]


def test_a_checkpoint_that_contradicts_the_log_is_refused(run, tmp_path, monkeypatch):
    Writer(open_store(run)).save(1).train(5)
    copy = shutil.copytree(run, tmp_path / "copy")
    with monkeypatch.context() as patch:
        wrong = lambda step: replace(record_of(step), digest="f" * 64)  # noqa: E731
        patch.setattr("tests.store.writer.record_of", wrong)
        Writer(open_store(copy)).save(3)
    replace_folder(copy, run, "checkpoints")
    with pytest.raises(Damaged, match="another digest"):
        samebits.recover(run, 3)


@pytest.mark.parametrize("entries", [0, 1, 2])
def test_a_recovery_that_is_cut_off_is_still_refused_and_can_be_repeated(
    prepare, run, tmp_path, monkeypatch, entries
):
    prepare(run, 2)
    early = shutil.copytree(run, tmp_path / "early")
    prepare(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 6)
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 8)
    log = void_after_step_4(run)
    assert log.state.saved == 4
    replace_folder(early, run, "log")
    shutil.copytree(run, whole := tmp_path / "whole")
    samebits.recover(whole)
    append, allowed = RunLog.append, iter([True] * entries)

    def cut_off(log, entry):
        return append(log, entry) if next(allowed, False) else sys.exit()

    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(RunLog, "append", cut_off)
        samebits.recover(run)
    recovered(run, prepare, "lacks")
    assert state_of(run).checks.suspects == BAD_HOSTS
    assert end_of(run, prepare) == end_of(whole, prepare)


def test_it_recovers_in_any_store(store):
    writer = Writer(store).save(1)
    entries = writer.log.state.entries
    newest = writer.save(2, 3, 4).log.state.latest
    cut_log(store, entries)
    with pytest.raises(Damaged, match="samebits recover"):
        require_consistent(store)
    assert samebits.recover(store.url).step == 4
    require_consistent(store)
    assert RunLog(store).state.latest == newest
    load(store, Writer(store).save(5, 6).log.state.latest)


def test_a_live_job_that_saves_during_the_check_is_no_restore(local):
    writer, steps = Writer(local).save(1), iter(range(2, 99, 3))

    def around(method, name, call):
        if method == "list" and name == "checkpoints":
            step = next(steps)
            writer.save(step, step + 1, step + 2)
        return call()

    require_consistent(spied(local, around))


def test_no_entry_adopts_a_state_that_reuses_a_generation(local):
    log = Writer(local).save(1).log
    with pytest.raises(Illegal, match="twice"):
        log.append(Rewound(1, adopted=replace(log.state, live=False, generation=0)))


@pytest.mark.slow
def test_the_command_says_what_it_did(lost_amendment):
    refused = jobs.samebits("reference", "--run", lost_amendment)
    assert refused.returncode == 3 and f"`samebits recover {lost_amendment}`" in refused.stderr
    done = jobs.samebits("recover", lost_amendment)
    assert "Took up: Amended from step 6" in done.stdout and "steps 3 to 10" in done.stdout
    assert done.stdout.endswith("Training will resume from the checkpoint of step 10.\n")
    assert jobs.samebits("recover", lost_amendment.parent / "nothing").returncode == 2


@pytest.fixture
def older_backup(job, prepare, run, tmp_path, monkeypatch):
    """Its log ends at step 2, and an earlier release saved its checkpoints, up to step 10."""

    def make(release, amendment=None):
        def undescribed(store, manifest, blocks, description):
            known = amendments_hash(description.state, manifest.step)
            return write(store, replace(manifest, amendments=known if release == 4 else None))

        write = commit.write_manifest
        with monkeypatch.context() as patch:
            patch.setattr(commit, "write_manifest", undescribed)
            backup = backup_at(job, run, 2, tmp_path / "backup", until=5)
            if amendment:
                samebits.amend(run, amendment)
            prepare(run, 10)
        replace_folder(run, backup, "checkpoints")
        return backup

    return make


def test_a_checkpoint_of_the_fourth_release_needs_the_logs_amendments(older_backup, train, digests):
    assert recovered(backup := older_backup(4), train, "ends before").step == 10
    assert end_of(backup, train) == digests[12]


@pytest.mark.parametrize("same_amendments", [False, True])
def test_or_else_a_fork(older_backup, prepare, same_amendments):
    backup = older_backup(4, {"optimizer.lr": 0.5})
    with pytest.raises(Damaged, match=r"--step 5.*samebits fork"):
        recovered(backup, prepare, "lacks an amendment", same_amendments=same_amendments)


@pytest.mark.slow
@pytest.mark.parametrize("failed_generations", [0, 1, 3])
def test_for_one_of_the_third_release_the_user_says_so(
    older_backup, prepare, digests, failed_generations
):
    log = RunLog.open(backup := older_backup(3))
    for number in range(2, 2 + failed_generations):
        log.append(Generation(number, "a", (Host("a", 1),), log.state.latest))
    with pytest.raises(Damaged, match="--same-amendments"):
        recovered(backup, prepare, "")
    assert samebits.recover(backup, same_amendments=True).step == 10
    assert end_of(backup, prepare) == digests[12] and samebits.replay(backup, plain=True).ok


@pytest.mark.slow
@pytest.mark.parametrize("lost", ["nothing", "the log's checkpoint"])
def test_a_false_statement_is_refused_before_the_log_is_changed(older_backup, lost):
    backup = older_backup(3, {"optimizer.lr": 0.5})
    before = RunLog.open(backup)
    if lost != "nothing":
        shutil.rmtree(backup / before.state.latest.folder, ignore_errors=True)
    with pytest.raises(Damaged, match="step 10 is not what the log's amendments lead to"):
        samebits.recover(backup, same_amendments=True)
    assert RunLog.open(backup).head == before.head
    assert samebits.recover(backup, 5, same_amendments=True).step == 5


@pytest.mark.slow
def test_a_script_brings_its_data_for_that_check(tmp_path, monkeypatch):
    job, write, run = format4.job("increments"), commit.write_manifest, tmp_path / "run"
    monkeypatch.setattr(commit, "write_manifest", lambda store, saved, *_: write(store, saved))
    samebits.train_reference(job, run, until=2)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.train_reference(job, run, until=4)
    replace_folder(backup, run, "log")
    with pytest.raises(Damaged, match="pass --script"):
        samebits.recover(run, same_amendments=True)
    with pytest.raises(Refused, match="Only --same-amendments"):
        samebits.recover(run, job=job)
    assert samebits.recover(run, same_amendments=True, job=job).step == 4
