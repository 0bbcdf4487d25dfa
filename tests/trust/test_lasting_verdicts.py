"""Only a recheck on other machines proves a step. No command and no lost entry does."""

import shutil
import time
from contextlib import nullcontext, suppress
from functools import partial
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import nn
from samebits.api import reference_generation
from samebits.arithmetic import selftest
from samebits.errors import Full
from samebits.history.rewind import skip_damaged
from samebits.models.trained import model
from samebits.reference.trainer import Reference
from samebits.store import Store
from samebits.store.checkpoints.contents import CheckpointReader
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.entries import Generation, Redone, Retired, Rewound, Steps
from samebits.store.log.parts import Host
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores import void_notes
from samebits.trust.authors import with_authors
from samebits.trust.evidence import all_stored
from samebits.trust.rechecks import Agreement, Dispute
from tests.audit.runs import command
from tests.frozen.open_evidence import flip
from tests.trust.test_voids import go_on, void


class Line(nn.Module):
    def __init__(self):
        self.layer = nn.Linear(4, 1)

    def forward(self, batch):
        return nn.mse_loss(self.layer(batch["x"]), batch["y"])


def job(weights=None):
    x = np.arange(64).reshape(16, 4) / 64
    return samebits.Job(Line(), {"x": x, "y": x[:, :1]}, samebits.Train(16, 4), weights=weights)


def train(run, machine, until=None, spoils=(), beside=(), error=-1, weights=None):
    """One process stands for the machine, and for those that train `beside` it."""

    def gradients(self, step):
        loss, count, found = real(self, step)
        factor = np.float32(error if step in spoils else 1)
        return loss, count, {name: each * factor for name, each in found.items()}

    def with_all(entry, state):
        return authors(replace(entry, workers=(machine, *beside)), state)

    real, authors = Reference.gradients, reference_generation.with_authors
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("NODE_NAME", machine)
        patch.setattr(Reference, "gradients", gradients)
        patch.setattr(reference_generation, "with_authors", with_all)
        return samebits.train_reference(
            job(weights), run, until=until, overrides={"checkpoint.every": 4}
        )


def preempted_at(step, run, machine, spoils=()):
    """The machine commits that step, and is lost before it has saved it."""

    def save(self, record):
        if record.step == step:
            raise TimeoutError
        return real(self, record)

    real = reference_generation.ReferenceGeneration._save
    with pytest.MonkeyPatch.context() as patch, pytest.raises(TimeoutError):
        patch.setattr(reference_generation.ReferenceGeneration, "_save", save)
        train(run, machine, step, spoils)


def dispute(run, machine="good", spoils=()):
    with pytest.raises(samebits.Diverged, match="Step 9 was redone"):
        train(run, machine, spoils=spoils)


def skip_entry(run, is_meant):
    flip(run / entry_name(next(filter(is_meant, RunLog.open(run).history())).index))
    assert skip_damaged(run)


def is_refused(run):
    """Every reader gives the same verdict."""
    unproven = bool(samebits.verify(run).unproven)
    assert bool(samebits.status(run).unproven) == unproven
    if unproven:
        with pytest.raises(samebits.Refused, match="unproven"):
            samebits.state_dict(run)
    return unproven


@pytest.fixture
def run(tmp_path):
    return tmp_path / "run"


@pytest.fixture
def spoiled(run):
    """Steps 6 and 9 are wrong, and nobody knows yet."""
    preempted_at(9, run, "bad", spoils=(6, 9))
    return run


@pytest.fixture
def in_doubt(run):
    """A sound run of 10 steps, in which the machine "bad" is in doubt."""
    preempted_at(9, run, "good")
    dispute(run, "bad", spoils=[9])
    train(run, "third", 10)
    assert not is_refused(run)
    return run


def train_in_doubt(run, until):
    with suppress(samebits.Stopped):
        train(run, "third", until, spoils=[11], beside=["bad"])
    assert is_refused(run)


def test_a_readmit_proves_no_step_that_was_trained_in_doubt(in_doubt):
    train_in_doubt(in_doubt, 12)
    samebits.readmit(in_doubt, ["bad"])
    assert is_refused(in_doubt)
    with pytest.raises(samebits.Diverged, match="Step 11 was redone"):
        train(in_doubt, "fourth")


def test_nor_does_a_rewind_let_a_fork_take_them(in_doubt, tmp_path):
    train_in_doubt(in_doubt, 12)
    samebits.rewind(in_doubt, 10)
    with pytest.raises(samebits.Refused, match="no checkpoint of step 12"):
        samebits.fork(in_doubt, job(), tmp_path / "fork", step=12)


def test_nor_does_losing_that_rewinds_entry(spoiled, tmp_path):
    dispute(spoiled)
    samebits.rewind(spoiled, 4)
    train(spoiled, "third", 5)
    skip_entry(spoiled, lambda record: isinstance(record.entry, Rewound))
    with pytest.raises(samebits.Refused, match="no checkpoint of step 8"):
        samebits.fork(spoiled, job(), tmp_path / "fork", step=8)


def test_a_run_is_not_finished_before_its_last_recheck(in_doubt):
    train_in_doubt(in_doubt, 16)
    found = samebits.status(in_doubt)
    assert (found.saved, found.condition, found.healthy) == (16, "stopped", False)


@pytest.mark.parametrize("settles_first", [False, True])
def test_undoing_a_rewind_proves_nothing(spoiled, settles_first):
    dispute(spoiled)
    samebits.rewind(spoiled, 4)
    if settles_first:
        samebits.readmit(spoiled, ["bad", "good"])
        train(spoiled, "third", 4)
        assert not is_refused(spoiled)
    samebits.recover(spoiled, 8)
    assert is_refused(spoiled)
    with pytest.raises(samebits.Diverged, match="Step 6 was redone"):
        train(spoiled, "third")


def test_a_recheck_by_a_machine_proves_none_of_its_own_steps_once_it_is_suspected(run):
    train(run, "bad", 3, spoils=[2])
    train(run, "other", 4)
    log = RunLog.open(run)
    assert log.append(Retired((log.checkpoint(3),)))
    preempted_at(5, run, "other")
    with pytest.raises(samebits.Diverged):
        train(run, "other", spoils=[5])
    preempted_at(9, run, "bad", spoils=(2, 9))  # It rechecks steps 1 to 5 first.
    assert not is_refused(run)
    dispute(run, "third")
    with pytest.raises(samebits.Refused, match="unproven"):
        samebits.state_dict(run, 4)


def test_a_recheck_with_nothing_to_compare_decides_nothing(run):
    train(run, "bad", 8, spoils=[6])
    preempted_at(9, run, "bad", spoils=[9])
    dispute(run)
    skip_entry(run, lambda x: isinstance(x.entry, Steps) and x.entry.records[-1].step == 9)
    with pytest.raises(samebits.Diverged, match="Step 6 was redone"):
        train(run, "third")
    assert is_refused(run) and "bad" in samebits.status(run).doubted


def test_the_sound_machine_goes_on_after_a_rewind_and_a_readmit(run):
    train(run, "good", 8)
    preempted_at(9, run, "bad", spoils=[9])
    dispute(run)
    samebits.rewind(run, 8)
    samebits.readmit(run, ["good"])
    assert train(run, "good").reason == "finished" and is_refused(run)
    assert train(run, "third").reason == "finished" and not is_refused(run)


def test_a_rewind_after_a_decided_dispute_reopens_nothing(run):
    preempted_at(9, run, "good")
    dispute(run, "bad", spoils=[9])
    train(run, "third", 8)
    samebits.rewind(run, 8)
    assert not is_refused(run)


def test_a_recheck_that_was_impossible_is_done_once_its_file_is_back(run):
    train(run, "bad", 4)
    samebits.amend(run, {"optimizer.lr": 0.005})
    preempted_at(9, run, "bad", spoils=[9])
    dispute(run)
    samebits.rewind(run, 8)
    flip(shard := next(run.glob("checkpoints/step-000000004-*/*.shard")))
    assert train(run, "third").reason == "finished" and is_refused(run)
    assert not samebits.status(run).healthy
    flip(shard)
    assert train(run, "third").reason == "finished" and not is_refused(run)


@pytest.mark.parametrize("spoils", [(), (6,)])
def test_a_rewound_step_must_come_out_the_same(run, spoils):
    train(run, "good", 12)
    samebits.rewind(run, 4)
    if spoils:
        with pytest.raises(samebits.Diverged, match="Step 6 has another result than before"):
            train(run, "bad", spoils=spoils)
        assert is_refused(run) and samebits.status(run).doubted == ("bad", "good")
    assert train(run, "third").reason == "finished" and not is_refused(run)


@pytest.mark.parametrize("way", ["restore", "recover", "rewind and restore"])
def test_so_must_one_that_a_restore_or_a_recovery_gave_up(run, way):
    train(run, "good", 4)
    samebits.backup(run, backup := run.with_name("backup"))
    train(run, "good", 12)
    if way == "rewind and restore":
        samebits.rewind(run, 1)
    samebits.recover(run, 4) if way == "recover" else samebits.restore(backup, run)
    with pytest.raises(samebits.Diverged, match="Step 6 has another result than before"):
        train(run, "bad", spoils=[6])
    assert is_refused(run)


def test_unless_it_is_amended(run):
    train(run, "good", 12)
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.005}, step=7)
    assert train(run, "good").reason == "finished" and not is_refused(run)


def test_a_step_that_is_finite_at_its_second_try_has_had_two_results(run):
    train(run, "bad", 4, spoils=[2])
    with pytest.raises(samebits.NonFinite):
        train(run, "bad", spoils=[5], error=np.nan)
    assert not is_refused(run)
    with pytest.raises(samebits.Diverged, match="Step 5 is finite, but was not"):
        train(run, "good")
    assert is_refused(run)


def fork_of(parent, tmp_path, **options):
    samebits.fork(parent, job(), tmp_path / "child", **options)
    return tmp_path / "child"


def with_weights_of(parent, tmp_path):
    samebits.train_reference(job(parent), tmp_path / "child", until=2)
    return tmp_path / "child"


children = pytest.mark.parametrize("child_of", [fork_of, with_weights_of])


@children
def test_no_lost_entry_of_its_parent_proves_a_child(spoiled, tmp_path, child_of):
    child, head = child_of(spoiled, tmp_path), RunLog.open(spoiled).head
    assert not is_refused(child)
    dispute(spoiled)
    assert is_refused(child)
    samebits.rewind(spoiled, 5)
    train(spoiled, "third")
    skip_entry(spoiled, lambda record: record.hash == head)
    assert is_refused(child) and not is_refused(spoiled)


@pytest.mark.slow
@children
def test_a_parent_that_cannot_be_read_is_never_taken_for_a_sound_one(spoiled, tmp_path, child_of):
    child = child_of(spoiled, tmp_path)
    dispute(spoiled)
    flip(max(spoiled.glob("log/*/[0-9]*.json")))
    assert is_refused(child)
    moved = spoiled.rename(tmp_path / "moved")
    assert is_refused(child)
    assert samebits.status(child).unknown in samebits.verify(child).notes
    for words in ["verify"], ["report", "-o", tmp_path / "page.html"]:
        assert command(*words, child).returncode == 2
    assert samebits.verify(child, parents=[moved]).unproven


@pytest.mark.slow
@children
def test_a_sound_parent_that_is_there_vouches_only_if_it_can_be_read(run, tmp_path, child_of):
    train(run, "good", 8)
    child = child_of(run, tmp_path)
    flip(entry := max(run.glob("log/*/[0-9]*.json")))
    assert is_refused(child)
    flip(entry)
    moved = run.rename(tmp_path / "moved")
    with pytest.warns(UserWarning, match="Can't tell whether .* is proven"):
        samebits.state_dict(child)
    assert command("verify", child, "--parent", tmp_path / "misspelt").returncode == 2
    assert command("verify", child, "--parent", moved).returncode == 0


@pytest.mark.parametrize("until", [4, 16])
def test_a_rerun_in_its_parents_place_does_not_vouch_for_a_fork(spoiled, tmp_path, until):
    fork = fork_of(spoiled, tmp_path)
    dispute(spoiled)
    shutil.rmtree(spoiled)
    train(spoiled, "good", until)
    assert is_refused(fork) and samebits.status(fork).unknown


@pytest.mark.slow
def test_a_fork_is_read_without_the_disk_of_its_parents_checkpoints(run, tmp_path):
    (disk := tmp_path / "disk").mkdir()
    run.mkdir()
    (run / "checkpoints").symlink_to(disk)
    train(run, "good", 8)
    fork = fork_of(run, tmp_path)
    shutil.rmtree(disk)
    with pytest.warns(UserWarning, match="Can't tell whether"):
        samebits.state_dict(fork)


def test_a_bar_in_a_fork_frees_no_other_suspect_of_its_parent(in_doubt, tmp_path):
    fail_a_self_test(in_doubt, "flaky")
    fork = fork_of(in_doubt, tmp_path)
    void(RunLog.open(fork), 11, "flaky")
    assert samebits.status(fork).doubted == ("bad",)


def test_a_fork_keeps_its_parents_probations(in_doubt, tmp_path):
    samebits.readmit(in_doubt, ["bad"])
    train_in_doubt(fork_of(in_doubt, tmp_path), 12)


def test_a_fork_keeps_its_parents_machines_in_doubt(in_doubt, tmp_path):
    fork = fork_of(in_doubt, tmp_path, supersede=True)
    (fork / entry_name(1)).unlink(missing_ok=True)  # as if it had been killed after its first
    with pytest.raises(samebits.Diverged, match="bad may not train alone"):
        train(fork, "bad")


def test_a_fork_of_a_replaced_step_supersedes_nothing(run, tmp_path):
    train(run, "good", 8)
    fork_of(run, tmp_path)
    samebits.rewind(run, 4)
    samebits.amend(run, {"train.skip": [6]})
    train(run, "good", 8)
    with pytest.raises(samebits.Refused, match="holds a run already"):
        fork_of(run, tmp_path, supersede=True)
    assert samebits.status(run).steps == 16


@pytest.mark.parametrize("meanwhile", [dispute, lambda run: samebits.rewind(run, 4)])
@pytest.mark.parametrize(
    "read",
    [samebits.export, lambda run, _: samebits.state_dict(run), lambda x, _: samebits.load(x)],
)
def test_a_reader_answers_for_the_log_as_it_is_at_the_end(run, meanwhile, read, monkeypatch):
    def read_late(self, blocks):
        monkeypatch.undo()
        meanwhile(run)
        return self.read(blocks)

    train(run, "bad", 8, spoils=[6])
    preempted_at(9, run, "bad", spoils=[9])
    monkeypatch.setattr(CheckpointReader, "read", read_late)
    with pytest.raises(samebits.Refused, match=r"unproven|rewound while"):
        read(run, run.with_name("out"))
    assert not run.with_name("out").exists()


def test_a_reader_that_moves_on_takes_the_newer_checkpoints_spec(run, monkeypatch):
    def open_late(*arguments):
        monkeypatch.undo()
        samebits.amend(run, {"optimizer.lr": 0.005}, step=11)
        train(run, "good")
        return model.open_masters(*arguments)

    preempted_at(5, run, "good")
    monkeypatch.setattr(model, "open_masters", open_late)
    with mock.patch.object(model.Trained, "at_start", wraps=model.Trained.at_start) as at_start:
        assert model.Trained.from_run(run).step == 16
    assert at_start.call_args.args[1].optimizer.lr == 0.005


def test_a_receipt_disputes_the_run_after_a_rewind_is_undone(run):
    train(run, "bad", spoils=[6])
    receipt = samebits.replay(run, job=job(), plain=True)
    samebits.rewind(run, 5)
    samebits.recover(run, 16)
    assert samebits.report(run, receipts=[receipt]).audits.receipts[0].disputes


@pytest.mark.slow
def test_a_replay_on_hosts_starts_from_the_last_checkpoints_of_a_job_that_is_down(run, monkeypatch):
    preempted_at(9, run, "good")
    now = time.time
    monkeypatch.setattr(time, "time", lambda: now() + 3600)
    assert samebits.status(run).condition == "down"
    where = {"scratch": run.with_name("scratch"), "address": "127.0.0.1"}
    assert samebits.replay(run, 9, job=job(), ranks=1, **where).equal == 1


@pytest.fixture
def fork_of_a_restored_parent(spoiled, tmp_path):
    child = fork_of(spoiled, tmp_path)
    older = shutil.copytree(spoiled / "log", tmp_path / "log")
    dispute(spoiled)
    samebits.rewind(spoiled, 5)
    samebits.readmit(spoiled, ["bad", "good"])
    for until in 12, 16:
        train(spoiled, "third", until)
    shutil.rmtree(spoiled / "log")
    shutil.copytree(older, spoiled / "log")
    return child


def test_a_parents_restored_log_proves_no_fork_of_rewound_steps(fork_of_a_restored_parent):
    assert is_refused(fork_of_a_restored_parent)


def test_nor_does_recovering_that_log(fork_of_a_restored_parent, run):
    samebits.recover(run)
    assert is_refused(fork_of_a_restored_parent)


def test_a_rewound_step_that_is_no_longer_finite_has_had_two_results(run):
    train(run, "good", 12)
    samebits.rewind(run, 4)
    with pytest.raises(samebits.Diverged, match="Step 6 has another result"):
        train(run, "bad", spoils=[6], error=np.nan)


def test_a_machine_that_rechecks_older_steps_still_may_not_train_the_disputed_one_alone(run):
    train(run, "good", 4)
    samebits.amend(run, {"train.steps": 32})
    train(run, "good", 28)
    samebits.rewind(run, 24)
    for reason in "Step 25 has another result", "may not train alone":
        with pytest.raises(samebits.Diverged, match=reason):
            train(run, "bad", spoils=[25])


def test_a_fork_of_a_disputed_run_doubts_both_sides(run, tmp_path):
    train(run, "first", 4)
    preempted_at(9, run, "bad", spoils=[9])
    dispute(run)
    assert samebits.status(fork_of(run, tmp_path, step=4)).doubted == ("bad", "good")


class Rows:
    """Its rows are not finite while a step reads them, if it is `broken`."""

    fingerprint, broken = "rows", False

    def __len__(self):
        return 10**8

    def __getitem__(self, index):
        x = np.full(4, np.nan if Rows.broken else index % 7 / 7, np.float32)
        return {"x": x, "y": x[:1]}


def test_mending_a_row_that_is_not_finite_accuses_no_machine(run, monkeypatch):
    def on_step(record):
        monkeypatch.setattr(Rows, "broken", record.step == 4)

    own = samebits.Job(Line(), Rows(), samebits.Train(8, 4))
    with pytest.raises(samebits.NonFinite, match="Row "):
        samebits.train_reference(own, run, on_step=on_step, overrides={"checkpoint.every": 1})
    monkeypatch.undo()
    assert samebits.train_reference(own, run).reason == "finished" and not is_refused(run)


@children
@pytest.mark.parametrize("spoils", [(), (6,)])
def test_a_fork_that_catches_a_machine_doubts_its_steps_in_the_parent(run, child_of, spoils):
    train(run, "bad", 8, spoils=spoils)
    fork = child_of(run, run.parent)
    own = partial(train, fork, weights=run if child_of is with_weights_of else None)
    own("other", 9)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(samebits.Diverged):
        patch.setitem(selftest.KNOWN, "rows", "")
        own("bad")
    samebits.readmit(fork, ["bad"])
    own("bad", 10, spoils)
    assert is_refused(fork) and not is_refused(run)
    with pytest.raises(samebits.Refused, match="Step 6 has another") if spoils else nullcontext():
        own("third")
    assert is_refused(fork) == is_refused(run) == bool(spoils)
    shutil.rmtree(run)
    assert is_refused(fork) == bool(spoils) != samebits.verify(fork).ok


def left_by_its_parent(run, child_of):
    preempted_at(9, run, "good")
    child = child_of(run, run.parent)
    dispute(run, "bad", spoils=[9])
    samebits.rewind(run, 4)
    samebits.amend(run, {"optimizer.lr": 0.005})
    train(run, "third")
    return child


def test_a_run_from_weights_can_be_proven_after_their_run_has_taken_another_path(run, monkeypatch):
    child = left_by_its_parent(run, with_weights_of)
    monkeypatch.setenv("NODE_NAME", "third")
    samebits.train_reference(samebits.stored_job(child, job().data), child)
    assert not is_refused(child)


def test_a_sound_fork_can_be_proven_after_its_parent_has_taken_another_path(run):
    fork = left_by_its_parent(run, fork_of)
    with pytest.raises(samebits.Refused, match="`samebits train` of this run replays"):
        train(fork, "good")
    assert train(fork, "third").reason == "finished" and not is_refused(fork)


@pytest.mark.parametrize("author", ["bad", "good"])
def test_a_readmitted_machine_that_is_still_bad_does_not_prove_its_own_steps(run, author):
    train(run, "bad", 8, spoils=[6])
    if author == "bad":
        preempted_at(9, run, "bad", spoils=[9])
        dispute(run, "good")
    else:
        preempted_at(9, run, "good")
        dispute(run, "bad", spoils=[9])
    samebits.rewind(run, 8)
    samebits.readmit(run, ["bad"])
    assert train(run, "bad", spoils=[6]).reason == "finished" and is_refused(run)
    with pytest.raises(samebits.Diverged, match="Step 6 was redone"):
        train(run, "third")


def test_nor_do_its_new_steps_pass_with_the_old_ones(run):
    train(run, "bad", 8)
    preempted_at(9, run, "bad", spoils=[9])
    dispute(run)
    samebits.rewind(run, 8)
    samebits.readmit(run, ["bad"])
    train(run, "bad", spoils=[9])
    with pytest.raises(samebits.Diverged, match="Step 9 was redone"):
        train(run, "third")


def test_a_machine_that_only_a_redo_caught_is_rechecked_after_a_readmit(in_doubt):
    samebits.readmit(in_doubt, ["bad"])
    assert not samebits.status(in_doubt).doubted
    train_in_doubt(in_doubt, 12)
    with pytest.raises(samebits.Diverged, match="Step 11 was redone"):
        train(in_doubt, "third")


def test_a_recheck_that_differs_leaves_the_suspects_cleared_steps_unproven(run, tmp_path):
    train(tmp_path / "wrong", "bad", 8, spoils=[2, 6])
    train(run, "bad", 1)
    samebits.rewind(run, 0)
    steps = samebits.committed_steps(tmp_path / "wrong")
    go_on(log := RunLog.open(run), ["bad"], steps, cleared=4)
    log.append(Redone(disputed=Dispute(9, "It differs.", (), doubted=("bad",))))
    entry = Generation(log.state.generation + 1, "", (Host("", 1, hostname="good"),), None)
    log.append(with_authors(replace(entry, workers=("good",)), log.state))
    redo = Dispute(6, "It differs.", (), doubted=("good",))
    log.append(Redone(agreed=Agreement(5, 5, 5), disputed=redo))
    samebits.rewind(run, 5)
    assert "nothing has checked step 1 " in str(samebits.verify(run).unproven)


def test_it_may_train_a_proven_run_alone(in_doubt):
    samebits.readmit(in_doubt, ["bad"])
    train(in_doubt, "bad", 12)
    assert train(in_doubt, "bad").reason == "finished"
    assert train(in_doubt, "third").reason == "finished" and not is_refused(in_doubt)


def test_its_probation_ends_after_enough_right_steps(in_doubt):
    samebits.readmit(in_doubt, ["bad"])
    samebits.amend(in_doubt, {"train.steps": 32})
    with suppress(samebits.Stopped):
        train(in_doubt, "third", 30, beside=["bad"])
    train(in_doubt, "third", 30)
    assert train(in_doubt, "third", beside=["bad"]).reason == "finished"
    assert not is_refused(in_doubt)


@pytest.mark.slow
def test_a_forks_restored_log_gets_back_the_evidence_against_its_parents_steps(run, tmp_path):
    train(run, "bad", 8, spoils=[6])
    train(fork := fork_of(run, tmp_path), "other", 9)
    older = shutil.copytree(fork / "log", tmp_path / "log")
    fail_a_self_test(fork, "bad")
    samebits.readmit(fork, ["bad"])
    collect_garbage((log := RunLog.open(fork)).store, log.state)
    shutil.rmtree(fork / "log")
    shutil.copytree(older, fork / "log")
    assert not samebits.verify(fork).ok


def fail_a_self_test(run, machine):
    with pytest.MonkeyPatch.context() as patch, pytest.raises(samebits.Diverged, match="self-test"):
        patch.setitem(selftest.KNOWN, "rows", "")
        train(run, machine)


def test_a_machine_with_no_step_is_in_doubt_after_a_failed_self_test(run):
    train(run, "good", 4)
    fail_a_self_test(run, "new")
    with pytest.raises(samebits.Diverged, match="new may not train alone"):
        train(run, "new", spoils=[6])
    samebits.readmit(run, ["new"])
    assert train(run, "new").reason == "finished" and not is_refused(run)


def test_a_restored_log_gets_a_failed_self_test_back_while_its_doubt_lasts(run, tmp_path):
    train(run, "bad", 4)
    older = shutil.copytree(run / "log", tmp_path / "log")
    fail_a_self_test(run, "bad")
    for until in 6, 8:
        train(run, "good", until)
    shutil.rmtree(run / "log")
    shutil.copytree(older, run / "log")
    samebits.recover(run, 4)
    assert samebits.status(run).doubted == ("bad",)


@pytest.mark.slow
@pytest.mark.parametrize("evidence", ["dispute", "self-test", "void"])
def test_evidence_outlasts_a_full_disk_of_checkpoints_and_a_restored_log(spoiled, evidence):
    def create(store, name, *more, real=Store.create, **how):
        if name.startswith("checkpoints/"):
            raise Full("No space left on device.")
        return real(store, name, *more, **how)

    older = shutil.copytree(spoiled / "log", spoiled.with_name("log"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(void_notes, "mount_at", str)
        patch.setattr(Store, "create", create)
        if evidence == "void":
            void(RunLog.open(spoiled), 6, "bad")
        else:
            dispute(spoiled) if evidence == "dispute" else fail_a_self_test(spoiled, "bad")
    shutil.rmtree(spoiled / "log")
    shutil.copytree(older, spoiled / "log")
    assert not samebits.verify(spoiled).ok
    samebits.recover(spoiled)
    assert is_refused(spoiled)


def test_a_failed_self_test_acquits_no_other_author_of_a_wrong_step(run):
    train(run, "bad", 4, spoils=[2])
    train(run, "bad", 8, spoils=[6], beside=["flaky"])
    fail_a_self_test(run, "flaky")
    for machine in "good", "third", "fourth":
        with suppress(samebits.Diverged):
            train(run, machine)
    assert not is_refused(run) and samebits.replay(run, job=job(), plain=True).ok


def test_no_recheck_from_before_a_doubt_helps_to_end_it(run):
    train(run, "a", 1, beside=["b"])
    samebits.amend(run, {"train.steps": 32})
    train(run, "a", 28, beside=["b"])
    for machine in "a", "b":
        fail_a_self_test(run, machine)
    samebits.readmit(run, ["a"])
    train(run, "a", 28)
    fail_a_self_test(run, "a")
    train(run, "third", 28)
    assert not is_refused(run) and "a" in samebits.status(run).doubted


def test_rechecks_of_the_steps_that_replaced_a_checkpoints_own_do_not_prove_it(run):
    train(run, "first", 4)
    train(run, "bad", 6, spoils=[6])
    train(run, "other", 8)
    samebits.rewind(run, 4)
    with pytest.raises(samebits.Diverged, match="Step 6 has another result"):
        train(run, "good")
    train(run, "third", 7)
    samebits.recover(run, 8)
    with suppress(samebits.Diverged):
        train(run, "fourth", 8)
    assert is_refused(run)


def test_a_bar_of_a_disputed_steps_author_leaves_the_other_side_in_no_doubt(spoiled):
    dispute(spoiled)
    void(RunLog.open(spoiled), 9, "bad")
    assert samebits.status(spoiled).step == 8 and not samebits.status(spoiled).doubted


def test_a_readmitted_machine_that_trains_a_proven_run_alone_is_rechecked(in_doubt):
    samebits.readmit(in_doubt, ["bad"])
    train(in_doubt, "bad", spoils=[11])
    assert is_refused(in_doubt)
    with pytest.raises(samebits.Diverged, match="Step 11 was redone"):
        train(in_doubt, "third")


class Replaced(Rows):
    def __getitem__(self, index):
        x = np.full(4, index % 7 / 7 + Rows.broken, np.float32)
        return {"x": x, "y": x[:1]}


def test_the_steps_before_a_sampled_row_is_found_changed_are_unproven(run, monkeypatch):
    def on_step(record):
        monkeypatch.setattr(Rows, "broken", record.step >= 4)

    own = samebits.Job(Line(), Replaced(), samebits.Train(64, 1))
    with pytest.raises(samebits.Refused, match="has changed"):
        samebits.train_reference(own, run, on_step=on_step, overrides={"checkpoint.every": 1})
    monkeypatch.undo()
    assert is_refused(run) and not all_stored(RunLog.open(run).state).rechecks.accused
    with pytest.raises(samebits.Diverged, match=r"Step 5 got other rows .* was redone"):
        samebits.train_reference(own, run)
