"""Which restored logs a void's note reaches, and what `recover` makes of it."""

import shutil
import sys
from contextlib import suppress

import pytest

import samebits
from samebits.reference.trainer import Reference
from samebits.store import open_store
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log import appending
from samebits.store.log.entries import Generation, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.step_search import step_record
from samebits.store.restores.agreement import require_consistent
from samebits.trust.faults import Fault, Suspect
from samebits.trust.unproven import unproven_steps
from tests.cluster.protocol.test_wrong_hosts import caught, checked
from tests.cluster.simulation import schedules
from tests.cluster.simulation.scenes import pick
from tests.store.checkpoints.test_sweep import cut_log
from tests.store.restores.test_catching_up import BAD_HOSTS, void_after_step_4
from tests.store.restores.test_restores import (  # noqa: F401
    backup_at,
    job,
    prepare,
    recovered,
    replace_folder,
    run,
    state_of,
)

# ruff: noqa: F811


@pytest.mark.parametrize(("rewound_to", "start"), [(4, 8), (5, 4)])
def test_a_void_after_a_rewind_takes_only_steps_that_both_logs_have(
    prepare, run, tmp_path, rewound_to, start
):
    for until in 4, 8:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, rewound_to)
    prepare(run, 6)
    void_after_step_4(run)
    replace_folder(backup, run, "log")
    if start == 4:
        with pytest.raises(samebits.Refused, match="no whole checkpoint of step 8"):
            samebits.recover(run, 8)
    recovered(run, prepare, "lacks a void", step=start)
    prepare(run)
    assert state_of(run).current.checkpoint.step == start


@pytest.mark.parametrize("newest_is_gone", [False, True])
def test_a_voided_folder_has_a_copy_of_the_note(prepare, run, newest_is_gone):
    for until in 4, 5, 6:
        prepare(run, until)
    log = void_after_step_4(run)
    cut_log(log.store, log.state.entries - 1)
    shutil.rmtree(run / "checkpoints/.voids")
    if newest_is_gone:
        shutil.rmtree(run / state_of(run).latest.folder)
    assert "It was wrong." in samebits.verify(run).problems[0]
    samebits.recover(run)
    prepare(run)
    assert state_of(run).current.checkpoint.step == 4


def test_a_whole_log_from_before_the_wrong_steps_can_keep_every_record(prepare, run, tmp_path):
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 6)
    void_after_step_4(run)
    prepare(run, 10)
    replace_folder(backup, run, "log")
    recovered(run, prepare, "lacks a void", step=1)
    prepare(run)
    assert len(samebits.committed_steps(run)) == 12


def lose_a_void_of_another_history(prepare, job, run, tmp_path, parted_by):
    older = backup_at(job, run, 6, tmp_path / "older", until=8)
    newest = shutil.copytree(run, tmp_path / "newest")
    if parted_by == "a rewind":
        samebits.rewind(run, 6)
    else:
        replace_folder(older, run, "log")
    prepare(run, 7)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(newest, run, "log")


@pytest.mark.parametrize("parted_by", ["a rewind", "an older log"])
def test_a_newcomers_void_takes_nothing_from_a_log_that_went_another_way(
    prepare, job, run, tmp_path, parted_by
):
    lose_a_void_of_another_history(prepare, job, run, tmp_path, parted_by)
    samebits.recover(run, 8)
    prepare(run)
    assert state_of(run).current.checkpoint.step == 8
    assert state_of(run).checks.suspects == BAD_HOSTS


@pytest.mark.parametrize("rewound_to", [6, 4])
def test_but_a_host_of_its_steps_leaves_them_void_or_unproven(prepare, run, tmp_path, rewound_to):
    prepare(tmp_path / "plain", 8)
    prepare(run, 4)
    log = RunLog.open(run)
    log.append(Generation(2, "bad-1", (Host("bad-1", 1, hostname="bad"),), log.state.latest))
    log.append(Steps(2, tuple(samebits.committed_steps(tmp_path / "plain")[4:])))
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, rewound_to)
    prepare(run, 7)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    samebits.recover(run, 4)
    state = state_of(run)
    assert state.step == 4 or unproven_steps(state) >= {5, 6, 7, 8}
    prepare(run)
    assert state_of(run).checks.suspects == BAD_HOSTS and samebits.verify(run).ok


@pytest.mark.parametrize(("step", "start"), [(8, 8), (None, 10)])
def test_the_hosts_steps_without_spot_checks_are_rechecked(
    prepare, run, tmp_path, monkeypatch, step, start
):
    prepare(run, 4)
    with monkeypatch.context() as patch:
        patch.setenv("NODE_NAME", "bad")
        prepare(run, 8)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, 4)
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 10)
    samebits.prune(run, [8])
    replace_folder(backup, run, "log")
    assert "It was wrong." in samebits.verify(run).problems[0]
    recovered(run, prepare, "lacks a void", step=step)
    if start == 8:
        assert unproven_steps(state_of(run)) >= {5, 6, 7, 8}
    else:
        assert [record.step for record in samebits.committed_steps(run)] == [1, 2, 3, 4]
    prepare(run)
    state = state_of(run)
    assert state.checks.suspects == BAD_HOSTS
    assert state.current.checkpoint.step == start and samebits.verify(run).ok


def test_a_later_stay_hides_no_such_work(prepare, run, tmp_path, monkeypatch):
    prepare(tmp_path / "plain", 10)
    for until, machine in (4, "a"), (5, "bad"), (7, "bad"), (9, "a"):
        monkeypatch.setenv("NODE_NAME", machine)
        prepare(run, until)
    log = RunLog.open(run)
    log.append(Generation(5, "bad-1", (Host("bad-1", 1, hostname="bad"),), log.state.latest))
    log.append(Steps(5, tuple(samebits.committed_steps(tmp_path / "plain")[9:])))
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, 4)
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    samebits.recover(run, 9)
    assert unproven_steps(state_of(run)) >= {5, 6, 7, 10}


@pytest.mark.parametrize("failed_generations", [1, 3])
def test_failed_starts_make_it_forget_no_void(prepare, run, tmp_path, failed_generations):
    for until in 4, 6:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 8)
    replace_folder(backup, run, "log")
    log = RunLog.open(run)
    for number in range(3, 3 + failed_generations):
        log.append(Generation(number, "a", (Host("a", 1),), log.state.latest))
    samebits.recover(run)
    prepare(run)
    assert state_of(run).checks.suspects == BAD_HOSTS
    assert state_of(run).current.checkpoint.step == 8


def test_a_log_from_before_the_rewound_steps_bars_the_host(prepare, run, tmp_path):
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 4)
    samebits.rewind(run, 2)
    prepare(run, 6)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    prepare(run)
    assert state_of(run).checks.suspects == BAD_HOSTS


@pytest.fixture
def log_of_step_1(prepare, run, tmp_path):
    """A backup whose checkpoint the run has deleted. The run has had a void since."""
    prepare(run, 1)
    backup = shutil.copytree(run, tmp_path / "backup")
    for until in 4, 6:
        prepare(run, until)
    samebits.prune(run, [1])
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 7)
    return backup


def test_a_void_on_the_way_hides_no_lost_amendment(prepare, run, log_of_step_1):
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 10)
    replace_folder(log_of_step_1, run, "log")
    recovered(run, prepare, "It was wrong")
    assert [each.after for each in state_of(run).amendments] == [7]
    prepare(run)
    assert state_of(run).current.checkpoint.step == 10


def test_nor_a_second_void(prepare, run, log_of_step_1):
    void_after_step_4(run, (Suspect("other-1", "other", confirmed=True),))
    replace_folder(log_of_step_1, run, "log")
    samebits.recover(run)
    prepare(run)
    assert [host.hostname for host in state_of(run).checks.suspects] == ["bad", "other"]


def test_a_repeated_void_spares_a_fork_of_what_was_saved_after_it(
    prepare, job, run, log_of_step_1, tmp_path
):
    samebits.amend(run, {"optimizer.lr": 0.01})
    prepare(run, 10)
    replace_folder(log_of_step_1, run, "log")
    samebits.recover(run)
    assert samebits.fork(run, job, tmp_path / "fork")[0].step == 10
    assert samebits.verify(tmp_path / "fork").ok


def test_but_not_a_fork_of_what_it_voided_past_the_logs_end(prepare, job, run, tmp_path):
    prepare(run, 1)
    older = shutil.copytree(run, tmp_path / "older")
    prepare(run, 6)
    wrong, newer = state_of(run).latest.folder, shutil.copytree(run, tmp_path / "newer")
    replace_folder(older, run, "log")
    samebits.fork(f"{run}/{wrong}", job, tmp_path / "fork")
    replace_folder(newer, run, "log")
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(older, run, "log")
    samebits.recover(run)
    prepare(run, 2)
    assert not samebits.verify(tmp_path / "fork").ok


def test_a_voided_step_that_a_take_up_passes_over_has_no_record(prepare, run, tmp_path):
    for until in 4, 6:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 8)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    prepare(run)
    steps = {record.step: record for record in samebits.committed_steps(run)}
    assert step_record(RunLog.open(run), 6) == steps.get(6)


@pytest.mark.parametrize("backed_up_at", [1, 6])
def test_a_parents_restore_clears_no_fork(prepare, job, run, tmp_path, backed_up_at):
    for until in 1, 4, 6:
        prepare(run, until)
        samebits.fork(run, job, tmp_path / f"fork of {until}")
        if until == backed_up_at:
            backup = shutil.copytree(run, tmp_path / "backup")

    def sound_forks():
        return [step for step in (1, 4, 6) if samebits.verify(tmp_path / f"fork of {step}").ok]

    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    assert sound_forks() == [1, 4]
    samebits.recover(run)
    prepare(run, 5)
    assert sound_forks() == [1, 4]
    prepare(run, 6)
    assert sound_forks() == [1, 4, 6]


def test_nor_does_it_accuse_one_of_the_redone_step(prepare, job, run, tmp_path):
    for until in 4, 6:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.fork(run, job, tmp_path / "before")
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 6)
    samebits.fork(run, job, tmp_path / "after")
    redone = state_of(run).latest.folder
    replace_folder(backup, run, "log")
    assert samebits.verify(tmp_path / "before").ok
    shutil.rmtree(run / redone)
    assert samebits.verify(tmp_path / "after").ok


def test_another_run_in_the_parents_place_vouches_for_no_fork(prepare, job, run, tmp_path):
    prepare(run, 2)
    samebits.fork(run, job, tmp_path / "fork")
    shutil.rmtree(run)
    RunLog(open_store(run)).start(b"{}")
    assert "Its parent was not checked" in " ".join(samebits.verify(tmp_path / "fork").notes)


def test_a_parents_lost_disk_hides_no_void_before_it(prepare, job, run, tmp_path):
    prepare(run, 6)
    samebits.fork(run, job, parent := tmp_path / "parent")
    samebits.fork(parent, job, tmp_path / "fork")
    void_after_step_4(run)
    shutil.rmtree(parent / "checkpoints")
    (parent / "checkpoints").symlink_to(tmp_path / "purged")
    assert "It was wrong." in " ".join(samebits.verify(tmp_path / "fork").unproven)


def test_all_of_an_unchecked_stay_is_in_doubt_until_it_is_searched(
    prepare, job, run, tmp_path, monkeypatch
):
    for until, machine in (4, "a"), (6, "bad"), (8, "bad"):
        monkeypatch.setenv("NODE_NAME", machine)
        prepare(run, until)
        samebits.fork(run, job, tmp_path / f"fork of {until}")
    monkeypatch.setenv("NODE_NAME", "a")
    backup = shutil.copytree(run, tmp_path / "backup")
    samebits.rewind(run, 4)
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    assert samebits.verify(run).checkpoints == ()
    assert not samebits.verify(tmp_path / "fork of 6").ok
    samebits.recover(run, 8)
    assert [samebits.verify(tmp_path / f"fork of {step}").ok for step in (4, 6)] == [True, False]
    prepare(run)
    assert samebits.verify(tmp_path / "fork of 6").ok


def test_a_void_whose_writer_was_killed_just_after_its_entry(prepare, run, tmp_path, monkeypatch):
    def create_and_die(directory, name, *arguments, **options):
        created = create(directory, name, *arguments, **options)
        return sys.exit() if name.startswith("log/") else created

    for until in 4, 6:
        prepare(run, until)
    backup, create = shutil.copytree(run, tmp_path / "backup"), Directory.create
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Directory, "create", create_and_die)
        void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    samebits.recover(run)
    prepare(run)
    assert state_of(run).current.checkpoint.step == 4


@pytest.mark.parametrize(("kept", "is_sound"), [(4, False), (5, True)])
def test_a_restore_changes_no_verdict_on_a_fork_of_rewound_steps(
    prepare, job, run, tmp_path, kept, is_sound
):
    for until in 4, 8:
        prepare(run, until)
    samebits.fork(run, job, fork := tmp_path / "fork")
    samebits.rewind(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 6)
    log = RunLog.open(run)
    fault = Fault(3, 6, BAD_HOSTS, "It was wrong.", kept, 6, ((6, 3),), 3)
    assert log.append(Rewound(fault.kept, fault=fault, settles=True))
    assert samebits.verify(fork).ok == is_sound
    replace_folder(backup, run, "log")
    assert samebits.verify(fork).ok == is_sound
    samebits.recover(run)
    prepare(run, 7)
    assert samebits.verify(fork).ok == is_sound
    prepare(run, 8)
    assert samebits.verify(fork).ok


def test_a_log_with_later_generations_of_its_own_heeds_the_host_too(
    prepare, run, tmp_path, monkeypatch
):
    prepare(run, 4)
    older = shutil.copytree(run, tmp_path / "older")
    with monkeypatch.context() as patch:
        patch.setenv("NODE_NAME", "bad")
        prepare(run, 8)
    newer = shutil.copytree(run, tmp_path / "newer")
    replace_folder(older, run, "log")
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(newer, run, "log")
    recovered(run, prepare, "lacks a void", step=8)
    assert state_of(run).checks.suspects == BAD_HOSTS
    assert unproven_steps(state_of(run)) >= {5, 6, 7, 8}


def test_a_fork_of_rewound_steps_whose_redo_was_lost_is_not_accused(prepare, job, run, tmp_path):
    for until in 4, 7:
        prepare(run, until)
    samebits.fork(run, job, tmp_path / "fork")
    samebits.rewind(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    prepare(run, 10)
    replace_folder(backup, run, "log")
    found = samebits.verify(tmp_path / "fork")
    assert found.unproven and not found.problems


@pytest.mark.parametrize("error", [1, 1.5])
def test_a_fork_of_a_wrong_hosts_steps_that_its_parent_lost_in_a_restore(
    prepare, job, run, tmp_path, monkeypatch, error
):
    prepare(run, 4)
    older, update = shutil.copytree(run, tmp_path / "older"), Reference._update
    with monkeypatch.context() as patch:
        patch.setenv("NODE_NAME", "bad")
        patch.setattr(Reference, "_update", lambda *given: update(*given[:-1], given[-1] * error))
        prepare(run, 8)
    prepare(tmp_path / "plain", 8)
    is_sound = state_of(run).latest.digest == state_of(tmp_path / "plain").latest.digest
    assert is_sound == (error == 1)
    samebits.fork(run, job, tmp_path / "fork")
    replace_folder(older, run, "log")
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    assert samebits.verify(tmp_path / "fork").unproven
    with pytest.raises(samebits.Refused, match="a restore has lost that step"):
        prepare(tmp_path / "fork")
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(tmp_path / "fork", tmp_path / "export")


def test_a_run_never_trains_on_from_steps_that_such_a_host_got_wrong(
    prepare, run, tmp_path, monkeypatch
):
    monkeypatch.setenv("NODE_NAME", "a")
    prepare(run, 4)
    update = Reference._update
    with monkeypatch.context() as patch:
        patch.setenv("NODE_NAME", "bad")
        patch.setattr(Reference, "_update", lambda *given: update(*given[:-1], given[-1] * 1.5))
        prepare(run, 8)
    backup = shutil.copytree(run, tmp_path / "backup")
    with monkeypatch.context() as patch:  # A rewind by 0.5.0 kept no results to compare with.
        patch.setattr(appending, "with_rechecks", lambda entry, state: entry)
        samebits.rewind(run, 4)
    prepare(run, 5)
    void_after_step_4(run, BAD_HOSTS)
    replace_folder(backup, run, "log")
    recovered(run, prepare, "lacks a void", step=8)
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.export(run, tmp_path / "export")
    with suppress(samebits.Diverged):
        prepare(run)
    prepare(tmp_path / "plain")
    state = state_of(run)
    assert state.step <= 8 or state.latest.digest == state_of(tmp_path / "plain").latest.digest


@pytest.mark.parametrize("emptied", [0, 1])
def test_a_void_beside_an_emptied_generations_entry_ends_no_host(emptied):
    world = checked(seconds=20)
    schedules.kill_rank(world, world.leader)
    world.run(20)
    world.disk.files[entry_name(RunLog(world.store).state.elections[emptied])] = b""
    caught(world, pick(world, "member"))
    world.run(60)
    assert not any(host.result for host in world.hosts) and len(world.promises.generations) == 4


@pytest.mark.slow
@pytest.mark.parametrize("by", ["a collection", "a start that trains no step"])
def test_a_note_that_its_void_could_not_write_comes_with(by, prepare, run, tmp_path, monkeypatch):
    for until in 4, 6:
        prepare(run, until)
    backup = shutil.copytree(run, tmp_path / "backup")
    with monkeypatch.context() as patch:
        for name in "_write_intent", "mark_voided":
            patch.setattr(f"samebits.store.restores.void_notes.{name}", lambda *_: None)
        patch.setattr("samebits.store.checkpoints.deletion.mark_voided", lambda *_: None)
        log = void_after_step_4(run, BAD_HOSTS)
    if by == "a collection":
        collect_garbage(log.store, log.state, retired=())
    else:
        require_consistent(log.store)
    replace_folder(backup, run, "log")
    assert recovered(run, prepare, "lacks a void").step == 4


def test_a_voids_note_reaches_a_fork_of_over_a_hundred_generations_ago(prepare, job, run, tmp_path):
    prepare(run, 4)
    backup = shutil.copytree(run, tmp_path / "backup")
    prepare(run, 6)
    samebits.fork(run, job, tmp_path / "fork")
    log = RunLog.open(run)
    for _ in range(101):
        assert log.append(Generation(log.state.generation + 1, "a", (), log.state.latest))
    void_after_step_4(run, ())
    replace_folder(backup, run, "log")
    assert samebits.verify(tmp_path / "fork").unproven
