"""`backup` leaves a copy that resumes with no repair, whatever the run does meanwhile."""

import itertools
import shutil

import pytest

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.history import backup as module
from samebits.store import open_store
from samebits.store.checkpoints import copying
from samebits.store.checkpoints.copying import CheckpointCopier
from samebits.store.log.entries import Pinned, Rewound
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.restores.agreement import require_consistent
from samebits.store.restores.missing_entries import missing_entries
from tests import jobs
from tests.store.checkpoints.test_sweep import steps_in
from tests.store.restores.test_catching_up import void_after_step_4
from tests.store.restores.test_restores import job, prepare, run, spoil, state_of, train  # noqa: F401
from tests.store.writer import Writer, load, spied

# ruff: noqa: F811


@pytest.mark.slow
def test_a_copy_of_an_amended_run_resumes_to_its_bits(prepare, train, run, tmp_path):
    prepare(run, 3)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 7)
    done = jobs.samebits("backup", run, copy := tmp_path / "copy")
    assert done.stdout.startswith("The backup has 3 checkpoints, the last of step 7.\n")
    assert samebits.verify(copy, done.stdout.split()[-1]).ok and not (copy / "cluster").exists()
    for each in run, copy:
        train(each)
    assert state_of(copy).latest.digest == state_of(run).latest.digest


def test_it_goes_to_and_from_any_store_and_follows_the_run(store, tmp_path):
    writer = Writer(open_store(run := tmp_path / "source")).save(1, 2)
    assert samebits.backup(run, store.url).checkpoints == (1, 2)
    writer.save(3, 4)
    assert samebits.backup(run, store.url).checkpoints == (3, 4) and steps_in(store) == [3, 4]
    assert samebits.backup(store.url, tmp_path / "back").head == writer.log.head
    load(open_store(tmp_path / "back"), writer.log.state.latest)


def backup_with(monkeypatch, source, target, around):
    stores = {each.url: spied(each, around, patience=0) for each in (source, target)}
    with monkeypatch.context() as patch:
        patch.setattr(module, "open_store", stores.get)
        # Threads finish in any order, and this is the worst one for a log.
        for each in module, copying:
            patch.setattr(each, "in_threads", lambda call, items: list(map(call, items[::-1])))
        return samebits.backup(source.url, target.url)


def require_resumable(store):
    require_consistent(store)
    assert not missing_entries(store, RunLog(store).state)
    load(store, RunLog(store).state.latest)


@pytest.mark.slow
@pytest.mark.parametrize("change", ["saves", "rewind"])
def test_the_run_may_change_at_any_request(tmp_path, monkeypatch, change):
    for moment in itertools.count(0, 3):
        source, target = (open_store(tmp_path / f"{name}{moment}") for name in "ab")
        writer, calls = Writer(source).save(1, 2), itertools.count()

        def around(method, name, call, writer=writer, calls=calls, moment=moment):
            if next(calls) == moment:
                writer.save(3, 4, 5) if change == "saves" else writer.append(Rewound(1))
            return call()

        copy = backup_with(monkeypatch, source, target, around)
        if next(calls) <= moment:
            break
        require_resumable(target)
        assert not copy.lacking and copy.head in [each.hash for each in writer.log.history()]
    assert moment > 50


def test_a_run_that_outpaces_its_backup_costs_it_only_checkpoints_that_the_run_gave_up(
    tmp_path, monkeypatch
):
    def copy_slowly(copier, checkpoint):
        problems = copy_checkpoint(copier, checkpoint)
        writer.save(*range(writer.log.state.step + 1, writer.log.state.step + 3))
        return problems

    writer, copy_checkpoint = Writer(open_store(tmp_path / "run")), CheckpointCopier.copy
    writer.append(Pinned((1,)))
    writer.save(1, 2, 3)
    with monkeypatch.context() as patch:
        patch.setattr(CheckpointCopier, "copy", copy_slowly)
        copy = samebits.backup(tmp_path / "run", tmp_path / "copy")
    require_resumable(target := open_store(tmp_path / "copy"))
    assert copy.checkpoints == (1, RunLog(target).state.saved)
    load(target, RunLog(target).checkpoint(1))
    assert copy.lacking and not {each.step for each in writer.log.state.stored} & set(copy.lacking)
    assert not samebits.backup(tmp_path / "run", target.url).lacking


def down_after_writes(allowed):
    writes = itertools.count()

    def around(method, name, call):
        if method in ("create", "delete") and next(writes) >= allowed:
            raise OSError("It is down")
        return call()

    return around


@pytest.mark.slow
def test_a_backup_that_is_cut_off_leaves_the_earlier_one_and_can_be_repeated(tmp_path, monkeypatch):
    writer = Writer(source := open_store(tmp_path / "run")).save(1, 2)
    samebits.backup(source.url, tmp_path / "first")
    writer.save(3, 4)
    for allowed in itertools.count():
        target = open_store(shutil.copytree(tmp_path / "first", tmp_path / f"copy{allowed}"))
        try:
            backup_with(monkeypatch, source, target, down_after_writes(allowed))
            break
        except Unavailable:
            require_resumable(target)
            assert samebits.backup(source.url, target.url).head == writer.log.head
    assert allowed > 10


@pytest.mark.slow
def test_so_does_one_whose_log_passes_checkpoints_that_were_never_copied(tmp_path, monkeypatch):
    writer = Writer(source := open_store(tmp_path / "run")).save(1, 2)
    first = samebits.backup(source.url, tmp_path / "first")
    writer.save(3, 4, 5, 6)
    for allowed in itertools.count():
        target = open_store(shutil.copytree(tmp_path / "first", tmp_path / f"copy{allowed}"))
        try:
            backup_with(monkeypatch, source, target, down_after_writes(allowed))
            break
        except Unavailable:
            again = shutil.copytree(tmp_path / f"copy{allowed}", tmp_path / f"again{allowed}")
            require_resumable(target)
            assert RunLog(target).head in (first.head, writer.log.head)
            assert samebits.backup(source.url, again).head == writer.log.head
            assert not (again / "log-incoming").exists()
    assert allowed > 20


def cut_off_at(monkeypatch, run, copy, file):
    def around(method, name, call):
        if (method, name) == ("create", file):
            raise OSError("It is down")
        return call()

    with pytest.raises(Unavailable):
        backup_with(monkeypatch, open_store(run), open_store(copy), around)


@pytest.mark.parametrize("first", ["train", "recover", "rewind", "backup"])
def test_any_writer_finishes_a_log_that_was_cut_off(prepare, run, tmp_path, monkeypatch, first):
    prepare(run, 2)
    samebits.backup(run, copy := tmp_path / "copy")
    prepare(run, 3)
    samebits.amend(run, {"train.batch": 4})
    prepare(run, 7)
    cut_off_at(monkeypatch, run, copy, entry_name(state_of(copy).entries + 1))
    if first == "recover":
        samebits.recover(copy)
    elif first == "rewind":
        samebits.rewind(copy, 3)
    elif first == "backup":
        samebits.backup(copy, copy := tmp_path / "second")
    head = RunLog.open(run).head
    for each in run, copy:
        prepare(each)
    assert samebits.verify(copy, head).ok
    assert state_of(copy).latest.digest == state_of(run).latest.digest


@pytest.mark.parametrize("change", ["another entry", "an older log"])
def test_the_rest_of_a_cut_off_log_joins_no_other_history(local, tmp_path, monkeypatch, change):
    writer = Writer(local).save(1, 2)
    samebits.backup(local.url, copy := tmp_path / "copy")
    entries, target = writer.log.state.entries, open_store(copy)
    writer.save(3, 4)
    cut_off_at(monkeypatch, local.url, copy, entry_name(entries))
    if change == "another entry":
        assert RunLog(target).append(Rewound(1))
    else:
        target.delete(entry_name(entries - 1))
    head = RunLog(target).head
    module.finish_incoming(target)
    assert RunLog(target).head == head and not (copy / "log-incoming").exists()


@pytest.mark.parametrize("change", ["amendment", "void"])
def test_nothing_copied_before_its_log_stops_a_start(prepare, run, tmp_path, monkeypatch, change):
    prepare(run, 4)
    samebits.backup(run, copy := tmp_path / "copy")
    if change == "amendment":
        samebits.amend(run, {"train.batch": 4})
    prepare(run, 6)
    if change == "void":
        void_after_step_4(run)
    cut_off_at(monkeypatch, run, copy, "log-incoming/commit.json")
    prepare(copy)
    assert state_of(copy).current.checkpoint.step == 4 and samebits.verify(copy).ok


def test_it_copies_no_damage_for_a_checkpoint(prepare, run, tmp_path):
    prepare(run, 4)
    spoil(run, 4)
    copy = samebits.backup(run, tmp_path / "copy")
    assert (copy.checkpoints, copy.lacking) == ((2,), (4,))
    spoil(run, 4)  # That flips the bit back.
    assert samebits.backup(run, tmp_path / "copy").checkpoints == (2, 4)
    for step in 2, 4:
        spoil(run, step)
    with pytest.raises(Damaged, match="no whole checkpoint"):
        samebits.backup(run, tmp_path / "other")


def test_it_names_an_entry_that_the_run_lacks(local, tmp_path):
    Writer(local).save(1, 2)
    local.delete(entry_name(2))
    with pytest.raises(Damaged, match=r"000000002\.json is missing"):
        samebits.backup(local.url, tmp_path / "copy")


@pytest.mark.parametrize("place", ["a trained copy", "another run", "a run with no log", "itself"])
def test_it_writes_over_no_other_run(local, tmp_path, place):
    Writer(local).save(1)
    other = tmp_path / ("run/inside" if place == "itself" else "other")
    if place == "a trained copy":
        samebits.backup(local.url, other)
    if place != "itself":
        Writer(open_store(other), ranks=3).save(2)
    if place == "a run with no log":
        shutil.rmtree(other / "log")
    before = sorted(other.rglob("*"))
    with pytest.raises(Refused, match="place"):
        samebits.backup(local.url, other)
    assert sorted(other.rglob("*")) == before
