"""`restore` makes a run go on from its backup, and loses no save, whatever happens meanwhile."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from click.testing import CliRunner

import samebits
from samebits.cli.restore import command
from samebits.cluster import events
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history import restore as module
from samebits.history.lease_holder import holding_the_lease
from samebits.store import open_store
from samebits.store.checkpoints.copying import CheckpointCopier
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.lease import Lease, read_lease, write_lease
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from tests.jobs import small_job
from tests.store.restores.test_catching_up import void_after_step_4
from tests.store.restores.test_restores import (  # noqa: F401
    SAVING,
    digests,
    is_finished,
    job,
    prepare,
    run,
    state_of,
)
from tests.store.writer import Fenced, Writer, flip, load, spied

# ruff: noqa: F811


@pytest.fixture
def backup(tmp_path):
    return tmp_path / "backup"


@pytest.fixture
def short_timeout(monkeypatch):
    monkeypatch.setattr(
        "samebits.history.lease_holder.take_jobs_timeout", lambda x: setattr(x, "timeout", 0.2)
    )


def lose_the_logs_end(run):
    for index in range(3, state_of(run).entries):
        (run / entry_name(index)).unlink()


MISHAPS = {
    "none": lambda run: None,
    "all is gone": shutil.rmtree,
    "no log": lambda run: shutil.rmtree(run / "log"),
    "no checkpoints": lambda run: shutil.rmtree(run / "checkpoints"),
    "no specs": lambda run: shutil.rmtree(run / "specs"),
    "a short log": lose_the_logs_end,
    "an early hole": lambda run: (run / entry_name(2)).unlink(),
    "a late hole": lambda run: (run / entry_name(state_of(run).entries - 3)).unlink(),
    "a rotten last entry": lambda run: flip(run / entry_name(state_of(run).entries - 1), 100),
}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_the_run_goes_on_from_the_backup_to_the_same_bits(prepare, run, backup, digests, mishap):
    prepare(run, 4)
    samebits.backup(run, backup)
    prepare(run, 9)
    MISHAPS[mishap](run)
    assert samebits.restore(backup, run).step == 4
    assert samebits.verify(run).ok
    steps = []
    prepare(run, on_step=steps.append)
    assert steps[0].step == 5 and is_finished(run, digests) and samebits.verify(run).ok


@pytest.mark.parametrize("gradients", ["fp32", "integer"])
def test_it_deletes_nothing_so_recover_undoes_it(run, backup, gradients):
    job = small_job(train__gradients=gradients)
    samebits.train_reference(job, run, until=3, overrides=SAVING)
    samebits.backup(run, backup)
    samebits.train_reference(job, run, until=9, overrides=SAVING)
    before, files = state_of(run).latest, set(run.glob("checkpoints/*/*"))
    result = CliRunner().invoke(command, [str(backup), str(run)])
    assert result.output.endswith("Training will resume from the checkpoint of step 3.\n")
    assert files <= set(run.glob("checkpoints/*/*"))
    samebits.recover(run, 9)
    assert state_of(run).latest == before


def test_it_takes_the_backups_checkpoint_and_not_another_of_that_step(prepare, run, backup):
    prepare(run, 4)
    samebits.backup(run, backup)
    samebits.rewind(run, 2)
    samebits.amend(run, {"optimizer.lr": 1e-5})
    prepare(run, 4)
    assert state_of(run).latest.digest != state_of(backup).latest.digest
    samebits.restore(backup, run)
    assert state_of(run).latest == state_of(backup).latest and not state_of(run).amendments


def test_it_keeps_a_later_amendment_and_says_so(prepare, run, backup):
    prepare(run, 4)
    samebits.backup(run, backup)
    prepare(run, 6)
    samebits.amend(run, {"optimizer.lr": 1e-5})
    prepare(run, 9)
    before = state_of(run).latest.digest
    assert "Amended from step 7" in samebits.restore(backup, run).changes[-1]
    prepare(run, 9)
    assert state_of(run).latest.digest == before


def test_it_takes_back_no_wrong_result(prepare, run, backup):
    prepare(run, 6)
    samebits.backup(run, backup)
    void_after_step_4(run)
    with pytest.raises(Refused, match="wrong result"):
        samebits.restore(backup, run)
    assert state_of(run).latest.step == 4


def test_it_changes_nothing_for_another_run_or_a_damaged_backup(prepare, run, backup, tmp_path):
    prepare(run, 4)
    samebits.backup(run, backup)
    prepare(other := tmp_path / "other", 4)
    files = set(tmp_path.rglob("*"))
    for place, problem in (other, "another run"), (backup, "over itself"):
        with pytest.raises(Refused, match=problem):
            samebits.restore(backup, place)
    flip(next((backup / state_of(backup).latest.folder).glob("*.shard")), 300)
    with pytest.raises(Damaged, match="not whole"):
        samebits.restore(backup, run)
    assert set(tmp_path.rglob("*")) == files


def test_a_live_writer_is_fenced_before_anything_is_copied(store, backup, monkeypatch):
    def copy_under_the_writer(copier, checkpoint):
        assert read_lease(store).borrowed
        with pytest.raises(Fenced):
            writer.save(9)
        return copy(copier, checkpoint)

    writer, copy = Writer(store).save(1, 2), CheckpointCopier.copy
    samebits.backup(store.url, backup)
    writer.save(3)
    monkeypatch.setattr(CheckpointCopier, "copy", copy_under_the_writer)
    assert samebits.restore(backup, store.url).step == 2 and read_lease(store).released
    load(store, Writer(store).log.state.latest)


def test_a_late_sweep_of_the_old_job_spares_what_was_restored(store, backup):
    writer = Writer(store).save(1)
    samebits.backup(store.url, backup)
    first = writer.log.state.latest
    writer.save(2, 3)
    samebits.restore(backup, store.url)
    collect_garbage(store, writer.log.state, {first.folder})
    store.delete(first.folder)  # as a leader that was paused, or a request that was held up
    load(store, restored := RunLog(store).state.latest)
    assert restored.digest == first.digest


class Killed(BaseException):
    pass


@pytest.mark.slow
@pytest.mark.parametrize("has_a_log", [True, False])
def test_wherever_it_is_killed_every_save_stays_and_it_can_be_run_again(
    tmp_path, backup, monkeypatch, has_a_log
):
    def around(method, name, call):
        if method in ("create", "replace", "delete") and not name.startswith("cluster/"):
            writes.append(name)
        if len(writes) > allowed:
            raise Killed
        return call()

    writer = Writer(open_store(original := tmp_path / "original")).save(1, 2)
    samebits.backup(original, backup)
    saves = writer.save(3, 4).log.state.checkpoints
    if not has_a_log:
        shutil.rmtree(original / "log")
    for allowed in itertools.count():
        store, writes = open_store(shutil.copytree(original, tmp_path / str(allowed))), []
        places = iter([open_store(backup), spied(store, around), open_store(store.url)])
        with monkeypatch.context() as patch:
            patch.setattr(module, "open_store", lambda _, places=places: next(places))
            patch.setattr(
                RunLog, "open", classmethod(lambda kind, _, x=store: kind(spied(x, around)))
            )
            try:
                samebits.restore(backup, store.url)
                break
            except Killed:
                pass
        if has_a_log:  # A job may start now, and goes on from before the restore or after it.
            started = open_store(shutil.copytree(store.url, tmp_path / f"{allowed}-started"))
            require_consistent(started)
            load(started, latest := Writer(started).log.state.latest)
            assert latest.step in (2, 4)
        assert samebits.restore(backup, store.url).step == 2
        for checkpoint in (*saves, RunLog(store).state.latest):
            load(store, checkpoint)
        require_consistent(store)
        assert Writer(store).save(3).log.state.saved == 3
    assert allowed > 5


def test_the_lease_of_a_killed_restore_lapses(local, backup, short_timeout):
    Writer(local).save(1)
    samebits.backup(local.url, backup)
    with holding_the_lease(open_store(local.url)):
        held = read_lease(local)
    write_lease(local, Lease(99, held.holder, protocol=held.protocol, seconds=held.seconds))
    assert samebits.restore(backup, local.url).step == 1


def test_a_restore_that_has_lost_its_lease_stops_before_its_entry(local, backup, monkeypatch):
    def copy_after_a_pause(copier, checkpoint):
        while read_lease(local).holder != "host":
            write_lease(local, Lease(read_lease(local).number + 1, "host", "127.0.0.1:1"))
        return copy(copier, checkpoint)

    writer, copy = Writer(local).save(1), CheckpointCopier.copy
    samebits.backup(local.url, backup)
    writer.save(2)
    monkeypatch.setattr(CheckpointCopier, "copy", copy_after_a_pause)
    with pytest.raises(Unavailable, match="lost the lease"):
        samebits.restore(backup, local.url)
    assert RunLog(local).state.saved == 2 and read_lease(local).holder == "host"


@pytest.mark.slow
def test_a_live_job_goes_on_from_the_backup(run, backup):
    def on_event(event):
        if isinstance(event, events.Saved) and event.step >= 10:
            is_ahead.set()

    job, is_ahead, steps = small_job(train__steps=10**6), Event(), []

    def on_step(record):
        steps.append(record)
        if record.step == 12 and [each.step for each in steps].count(5) > 1:
            raise Killed

    samebits.train_reference(job, run, until=4, overrides=SAVING)
    samebits.backup(run, backup)
    with ThreadPoolExecutor() as pool:
        restored = pool.submit(lambda: is_ahead.wait() and samebits.restore(backup, run))
        try:
            with pytest.raises(Killed):
                options = {"on_step": on_step, "on_event": on_event, "overrides": SAVING}
                samebits.train(job, run, ranks=2, hosts=2, threads=1, **options)
        finally:
            is_ahead.set()
    assert restored.result().step == 4
    assert len({(each.step, each.digest) for each in steps}) == len({each.step for each in steps})
    assert samebits.verify(run).ok
