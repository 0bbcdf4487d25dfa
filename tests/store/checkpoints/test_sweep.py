"""What a writer may delete, what it vouches for, and what it does when its log changes."""

import errno
import itertools
import os
import shutil

import numpy as np
import pytest

import samebits
from samebits.errors import Damaged, Refused
from samebits.models.arrays import FromArrays
from samebits.store import open_store
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints.commit import commit_checkpoint
from samebits.store.checkpoints.copying import CheckpointCopier
from samebits.store.checkpoints.deletion import SWEPT, collect_garbage, delete_unneeded
from samebits.store.checkpoints.links import UNLINKED
from samebits.store.checkpoints.manifests import VOIDED, Manifest, manifest_name
from samebits.store.checkpoints.shards import Draft
from samebits.store.checkpoints.snapshot import write_shards
from samebits.store.log.description import write_by_hash
from samebits.store.log.entries import Retired, Saved, Steps
from samebits.store.log.records import Flaw, entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import survey
from samebits.store.restores.agreement import require_consistent
from samebits.store.starting import keep_weights
from tests.jobs import small_job
from tests.store.writer import Writer, flip, load, record_of, spied, wait_for_the_clock


def steps_in(store):
    folders = (name for name in store.list("checkpoints") if store.files(f"checkpoints/{name}"))
    return [int(name.split("-")[1]) for name in folders]


def copy_of(store, folder):
    return {f"{folder}/{name}": store.read(f"{folder}/{name}") for name in store.files(folder)}


def put_back(store, files):
    for name, data in files.items():
        store.create(name, [data])


def undo_deletion(store, files):
    """Leaves the store as if the sweep of these files had been killed before it began."""
    put_back(store, files)
    store.delete(SWEPT)
    for name in map(manifest_name, RunLog(store).state.checkpoints):  # Those are the newer files.
        store.replace(name, store.read(name))


def cut_log(store, entries):
    for index in range(entries, RunLog(store).state.entries):
        store.delete(entry_name(index))


def commit(writer, step):
    writer.train(step)
    spec, digest = writer.log.state.start.spec, record_of(step).digest
    manifest = Manifest(spec, step, writer.generation, digest, tuple(writer.shards(step)))
    commit_checkpoint(writer.log, manifest, writer.append)


def test_a_save_that_the_log_lacks_is_cleared_only_if_it_never_was_committed(store):
    """Both logs end with the step committed, and its checkpoint not."""
    writer = Writer(store, keep=9).save(1).train(3)
    entries = writer.log.state.entries
    writer.save(2)
    reported = writer.log.state.latest
    writer.manifest(3, writer.shards(3))
    cut_log(store, entries)
    Writer(store, keep=9).save(4)
    assert steps_in(store) == [1, 2, 4]
    load(store, reported)


def test_a_save_deletes_nothing_that_is_being_restored(store):
    writer = Writer(store).save(1, 2)
    first, second = (copy_of(store, c.folder) for c in writer.log.state.checkpoints)
    writer.save(3, 4)
    put_back(store, first | {name: second[name] for name in second if name.endswith(".shard")})
    commit(writer, 5)
    assert steps_in(store) == [1, 2, 4, 5]


@pytest.mark.parametrize("step", [1, 63, 64, 130])
def test_a_retired_checkpoint_goes_only_once_a_newer_one_is_whole(local, step):
    writer = Writer(local).train(step, batch=1).save(step)
    retired = copy_of(local, writer.log.state.latest.folder)
    state = Writer(local).train(200, batch=1).save(200, 201).log.state
    newest = copy_of(local, state.latest.folder)
    undo_deletion(local, retired)
    local.delete(max(name for name in newest if name.endswith(".shard")))
    collect_garbage(local, state)
    assert steps_in(local) == [step, 200, 201]
    put_back(local, newest)
    collect_garbage(local, state)
    assert steps_in(local) == [200, 201]


def test_a_sweep_deletes_nothing_under_another_log_of_the_same_length(tmp_path):
    run, other = tmp_path / "run", tmp_path / "other"
    writer = Writer(open_store(run)).save(1, 2, 3)
    Writer(open_store(other), keep=9).save(1, 2, 3, 4)
    shutil.rmtree(run)
    other.rename(run)
    collect_garbage(writer.store, writer.log.state, {"checkpoints/step-000000001-gen-000001"})
    assert steps_in(writer.store) == [1, 2, 3, 4]


def restore_at_a_deletion(monkeypatch, turn, folders):
    """Copies `folders` now, and swaps them for the copies just before that deletion."""
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup", symlinks=True)
    delete, turns = Directory.delete, itertools.count()

    def restore_first(directory, name):
        if "step-" in name and next(turns) == turn:
            for folder in folders:
                os.rename(folder, f"{folder}.aside")
                shutil.copytree(f"{folder}.backup", folder, symlinks=True)
        delete(directory, name)

    return lambda: monkeypatch.setattr(Directory, "delete", restore_first)


@pytest.mark.parametrize("linked", [False, True])
@pytest.mark.parametrize(("deleter", "turn"), [("sweep", 0), ("sweep", 1), ("prune", 0)])
def test_a_folder_that_is_restored_in_the_middle_of_deletions_loses_nothing(
    tmp_path, monkeypatch, deleter, turn, linked
):
    run, disk = tmp_path / "run", tmp_path / "disk"
    if linked:
        run.mkdir()
        disk.mkdir()
        (run / "checkpoints").symlink_to(disk)
    writer = Writer(open_store(run)).save(1, 2)
    kept = [copy_of(writer.store, each.folder) for each in writer.log.state.checkpoints]
    arm = restore_at_a_deletion(monkeypatch, turn, [run, disk] if linked else [run])
    if deleter == "sweep":
        writer.save(3, 4)
        undo_deletion(writer.store, kept[0] | kept[1])
        arm()
        collect_garbage(writer.store, writer.log.state)
    else:
        arm()
        samebits.prune(run, [1])
    restored = open_store(run)
    assert (tmp_path / "run.aside").exists() and steps_in(restored) == [1, 2]
    for checkpoint in RunLog(restored).state.checkpoints:
        load(restored, checkpoint)


def test_a_shard_that_is_there_already_is_compared(local, tmp_path):
    blocks = [(0, [np.ones(64, np.float32)])]
    (shard,) = write_shards(local, 1, 1, 0, blocks)
    assert write_shards(local, 1, 1, 0, blocks) == (shard,)
    flip(tmp_path / "run" / shard.name, 100)
    with pytest.raises(Damaged, match="other bytes"):
        write_shards(local, 1, 1, 0, blocks)


def test_a_file_that_is_named_by_its_hash_is_mended_when_it_is_written_again(store):
    name = f"specs/{write_by_hash(store, 'specs', b'{}')}.json"
    store.replace(name, b"{ }")
    write_by_hash(store, "specs", b"{}")
    assert store.read(name) == b"{}"


def test_a_restore_that_lists_and_then_deletes_stops_the_writer_and_is_recovered(store):
    writer = Writer(store).save(1)
    backup = writer.log.state
    listed = writer.train(9, batch=1).log.state.entries
    checkpoint = writer.train(10).manifest(10, writer.shards(10))
    for index in range(backup.entries, listed):
        store.delete(entry_name(index))
    with pytest.raises(Damaged, match="is missing"):
        writer.append(Saved(checkpoint))
    assert samebits.recover(store.url).step == backup.saved
    assert not any(isinstance(found, Flaw) for found in survey(store))
    load(store, Writer(store).save(12).log.state.latest)


def test_one_lost_entry_stops_a_writer_but_costs_no_later_entry(local):
    writer = Writer(local).save(1, 2).train(5, batch=1)
    local.delete(entry_name(2))
    with pytest.raises(Damaged, match="is missing"):
        writer.train(100, batch=1)
    assert RunLog(local).state == writer.log.state
    assert [flaw.index for flaw in survey(local) if isinstance(flaw, Flaw)] == [2]


def test_a_backup_of_hard_links_doesnt_win_a_lost_slot(local, tmp_path, monkeypatch):
    writer, late, link = Writer(local), RunLog(local), os.link
    writer.train(1)

    def snapshot_first(hidden, path):
        link(hidden, tmp_path / hidden.name)
        link(hidden, path)

    monkeypatch.setattr(os, "link", snapshot_first)
    assert not late.append(Steps(1, (record_of(1), record_of(2))))


def test_a_checkpoint_that_is_a_link_loses_only_the_link(local, tmp_path):
    writer = Writer(local).save(1, 2)
    folder = tmp_path / "run" / writer.log.state.checkpoints[0].folder
    folder.symlink_to(archive := folder.rename(tmp_path / "archive"))
    files = sorted(archive.iterdir())
    writer.save(3)
    assert steps_in(local) == [2, 3] and sorted(archive.iterdir()) == files


@pytest.mark.parametrize(("copied_back", "steps"), [(False, [3, 4]), (True, [1, 2, 3, 4])])
def test_a_linked_folder_knows_its_run_from_a_copy_at_its_name(tmp_path, copied_back, steps):
    (run := tmp_path / "run").mkdir()
    (tmp_path / "large").mkdir()
    (run / "checkpoints").symlink_to(tmp_path / "large")
    Writer(open_store(run)).save(1, 2)
    moved = run.rename(tmp_path / "moved")
    place = shutil.copytree(moved, run, symlinks=True) if copied_back else moved
    assert steps_in(Writer(open_store(place)).save(3, 4).store) == steps


def test_prune_deletes_nothing_that_may_be_another_runs(tmp_path):
    Writer(open_store(run := tmp_path / "run")).save(1, 2)
    shutil.rmtree(run / UNLINKED)  # as in a run of an earlier release
    (run / "checkpoints").symlink_to((run / "checkpoints").rename(tmp_path / "large"))
    with pytest.warns(UserWarning, match="another run's"):
        samebits.prune(run, [1])
    assert steps_in(open_store(run)) == [1, 2]


def test_a_rewind_leaves_a_linked_folder_alone_that_no_run_has_claimed(tmp_path):
    """As after release 0.3.0, where it may be a copy that is rewound."""
    run, copy, disk = tmp_path / "run", tmp_path / "copy", tmp_path / "disk"
    Writer(open_store(run), keep=9).save(1, 2, 3)
    (run / "checkpoints").rename(disk)
    (run / "checkpoints").symlink_to(disk)
    shutil.rmtree(run / "cluster", ignore_errors=True)
    shutil.copytree(run, copy, symlinks=True)
    before = sorted(disk.rglob("*"))
    samebits.rewind(copy, 1)
    assert sorted(disk.rglob("*")) == before
    Writer(open_store(run), keep=9).save(4)


def test_prune_frees_a_store_that_is_full(tmp_path, monkeypatch):
    store = open_store(tmp_path, patience=0)
    Writer(store, keep=9).save(1, 2, 3)
    create = Directory.create

    def create_if_there_is_room(*arguments):
        if 1 in steps_in(store):
            raise OSError(errno.ENOSPC, "No space left on device")
        return create(*arguments)

    monkeypatch.setattr(Directory, "create", create_if_there_is_room)
    monkeypatch.setattr("samebits.history.prune.open_store", lambda _: store)
    with pytest.raises(Refused, match="resumes from"):
        samebits.prune(tmp_path, [1, 3])
    assert samebits.prune(tmp_path, [1]) == 1
    assert steps_in(store) == [each.step for each in RunLog(store).state.checkpoints] == [2, 3]


@pytest.mark.parametrize("first", [0, 1])
def test_a_loss_of_most_old_entries_is_not_taken_for_a_restore(local, first):
    writer = Writer(local).train(20, batch=1).save(20, 21)
    for index in range(first, 20):
        local.delete(entry_name(index))
    with pytest.raises(Damaged, match="is missing"):
        writer.save(22)
    assert RunLog(local).state == writer.log.state


def test_a_save_that_could_not_delete_its_mark_is_still_known_as_committed(local):
    refused = []

    def around(method, name, call):
        if method == "delete" and name.endswith("pending"):
            refused.append(name)
            raise OSError("503")
        return call()

    writer = Writer(local, keep=9).save(1)
    entries = writer.log.state.entries
    writer.store = writer.log.store = spied(local, around)
    commit(writer, 2)
    commit(writer, 3)
    assert len(refused) == 1
    cut_log(local, entries)
    assert steps_in(Writer(local, keep=9).save(4).store) == [1, 2, 3, 4]


def test_saves_that_outlast_a_deleted_run_block_no_new_start(local):
    writer = Writer(local).save(1).train(3)
    for name in local.list(""):
        local.delete(name)
    writer.shards(2)
    writer.manifest(3, writer.shards(3))
    assert steps_in(Writer(open_store(local.url)).save(4).store) == [4]


def test_a_piece_of_starting_weights_that_is_there_already_is_compared(local):
    norm = next(info for info in small_job().graph.parameters if len(info.shape) == 1)
    weights = FromArrays({norm.name: np.ones(norm.shape, np.float32)}).fitted([norm])
    ((hash, _),) = weights.pieces()
    local.create(f"weights/{hash}", [b"damaged"])
    keep_weights(local, weights).check()


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="They may be another run's.")


@pytest.mark.parametrize("earlier_release", [False, pytest.param(True, marks=UNKNOWN)])
def test_checkpoints_from_before_a_link_go_when_they_are_retired(tmp_path, earlier_release):
    Writer(open_store(run := tmp_path / "run")).save(1, 2)
    if earlier_release:
        shutil.rmtree(run / UNLINKED)
    (run / "checkpoints").symlink_to((run / "checkpoints").rename(tmp_path / "large"))
    assert steps_in(Writer(open_store(run)).save(3, 4).store) == [3, 4]


@pytest.mark.parametrize("number", [errno.EIO, None])
def test_an_old_entry_that_cannot_be_read_ends_no_sweep(local, monkeypatch, number):
    def around(method, name, call):
        if method == "read" and name == entry_name(4):
            raise OSError(number, "It has rotted")
        return call()

    for module in "log.records", "restores.missing_entries":
        monkeypatch.setattr(f"samebits.store.{module}.FOLDER_ENTRIES", 100)
    writer = Writer(local).train(3, batch=1)
    writer.manifest(3, writer.shards(3))
    writer.train(200, batch=1).store = writer.log.store = spied(local, around, patience=0)
    for step in 200, 201, 202:
        commit(writer, step)
    assert steps_in(local)[-2:] == [201, 202] and 200 not in steps_in(local)
    assert local.size("log-packs/000001")


@pytest.mark.parametrize("files", ["", ".shard"])
def test_no_later_generation_deletes_again_what_is_being_restored(store, files):
    writer = Writer(store).save(1, 2)
    backup = copy_of(store, writer.log.state.checkpoints[0].folder)
    writer.save(3)
    put_back(store, {name: data for name, data in backup.items() if name.endswith(files)})
    Writer(store).save(4, 5)
    assert steps_in(Writer(store).store) == [1, 4, 5]


def test_a_tool_that_lists_and_then_deletes_leaves_a_hole_that_costs_no_later_save(store):
    writer = Writer(store, keep=9).save(1)
    backup = writer.log.state
    listed = writer.save(2).log.state
    writer.save(3, 4)
    store.delete(listed.latest.folder)
    for index in range(backup.entries, listed.entries):
        store.delete(entry_name(index))
    with pytest.raises(Damaged, match="is missing"):
        writer.save(5)
    assert samebits.recover(store.url).step == 4
    load(store, Writer(store).log.state.latest)


def test_what_another_tool_copies_over_a_live_run_may_be_deleted_but_restore_brings_it_back(
    store, tmp_path
):
    writer = Writer(store).save(1)
    first = writer.log.state.latest
    samebits.backup(store.url, tmp_path / "backup")
    writer.save(2)
    for name, data in copy_of(store, first.folder).items():
        store.replace(name, data)
    commit(writer, 3)
    assert steps_in(store) == [2, 3]
    assert samebits.restore(tmp_path / "backup", store.url).step == 1
    load(store, restored := Writer(store).log.state.latest)
    assert restored.digest == first.digest


def test_a_backup_drops_what_is_retired_in_whatever_order_it_came(store, tmp_path):
    def train_and_back_up(until):
        keys = {"checkpoint.every": 2, "checkpoint.keep": 2}
        samebits.train_reference(small_job(), tmp_path / "original", until=until, overrides=keys)
        assert samebits.backup(tmp_path / "original", store.url).ok

    train_and_back_up(4)
    wait_for_the_clock(store)
    for name, data in copy_of(store, RunLog(store).checkpoint(2).folder).items():
        store.replace(name, data)
    store.create("cluster/secret", [b"as where another tool made the first copy"])
    samebits.prune(tmp_path / "original", [2])
    train_and_back_up(4)
    assert steps_in(store) == [4]


def with_a_hole(store, takes_the_checkpoint):
    """A restore has deleted the entries that it had listed, and the leader was then killed."""
    writer = Writer(store, keep=9).save(1)
    backup = writer.log.state
    listed = writer.save(2).log.state
    writer.save(3).train(6, batch=1)
    if takes_the_checkpoint:
        store.delete(listed.latest.folder)
    for index in range(backup.entries, listed.entries):
        store.delete(entry_name(index))
    return backup


def test_so_it_does_if_the_leader_is_killed_before_it_notices(store):
    with_a_hole(store, takes_the_checkpoint=True)
    with pytest.raises(Damaged, match="is missing"):
        Writer(store)
    assert samebits.recover(store.url).step == 3
    assert Writer(store).save(4).log.state.saved == 4


@pytest.mark.parametrize("takes_the_checkpoint", [True, False])
def test_or_if_it_had_logged_only_steps_meanwhile(local, takes_the_checkpoint):
    writer = Writer(local, keep=9).save(1)
    backup = writer.log.state
    listed = writer.save(2).log.state
    writer.train(3)
    if takes_the_checkpoint:
        local.delete(listed.latest.folder)
    for index in range(backup.entries, listed.entries):
        local.delete(entry_name(index))
    assert samebits.recover(local.url).step == (1 if takes_the_checkpoint else 2)
    load(local, Writer(local).log.state.latest)


def test_a_start_gives_up_no_checkpoint_for_entries_that_were_only_lost(local):
    with_a_hole(local, takes_the_checkpoint=False)
    require_consistent(local)
    with pytest.raises(Damaged, match="is missing"):
        Writer(local)
    assert RunLog(local).state.saved == 3


def retire_without_a_sweep(writer, step):
    writer.train(step).append(Saved(writer.manifest(step, writer.shards(step))))
    writer.append(Retired(writer.log.state.checkpoints[:1]))


def test_a_sweep_that_has_fallen_behind_reads_the_log_only_once(local):
    """With a pass for each folder it never caught up with a job that saves often."""

    def around(method, name, call):
        reads.append(name.startswith("log/"))
        return call()

    writer, reads = Writer(local).save(1, 2), []
    for step in range(3, 63):
        retire_without_a_sweep(writer, step)
    collect_garbage(spied(local, around), writer.log.state)
    assert steps_in(local) == [61, 62] and sum(reads) < 2 * writer.log.state.entries


@pytest.mark.parametrize("mark", [b"", b"a void's note"])
@pytest.mark.parametrize("when", ["before the sweep", "once it is judged", "once it is gone"])
def test_a_voids_mark_is_no_restore(store, monkeypatch, when, mark):
    def write_mark():
        wait_for_the_clock(store)
        store.create(f"{first.folder}/{VOIDED}", [mark])

    def mark_and_delete(*arguments):
        write_mark()
        return delete_unneeded(*arguments)

    writer = Writer(store).save(1, 2)
    first = writer.log.state.checkpoints[0]
    retire_without_a_sweep(writer, 3)
    if when == "before the sweep":
        write_mark()
    with monkeypatch.context() as patch:
        if when == "once it is judged":
            patch.setattr("samebits.store.checkpoints.deletion.delete_unneeded", mark_and_delete)
        collect_garbage(store, writer.log.state, [first.folder])
    if when == "once it is gone":
        write_mark()
    assert steps_in(Writer(store).store) == [2, 3]


def with_a_retired_save_of_a_fleet(store, backup):
    """Returns that checkpoint, which only the `backup` still has, and its files."""
    writer = Writer(store).train(1)
    writer.shards = lambda step: [
        Draft([(0, [bytes(64)])]).write_by_checksum(store, step, writer.generation, 0, 0, False)
    ]
    commit(writer, 2)
    first = writer.log.state.latest
    assert not CheckpointCopier(store, backup).copy(first)
    files = copy_of(store, first.folder)
    del writer.shards
    Writer(writer.save(3, 4).store)
    assert steps_in(store) == [3, 4]
    return first, files


def test_a_dropped_owners_late_upload_is_no_restore(store, tmp_path):
    _, files = with_a_retired_save_of_a_fleet(store, open_store(tmp_path / "backup"))
    put_back(store, {name: data for name, data in files.items() if name.endswith(".shard")})
    assert steps_in(Writer(store).store) == [3, 4]


def test_a_fleets_save_that_is_being_restored_is_no_late_upload(store, tmp_path):
    def sweep_after_each_file(method, name, call):
        result = call()
        if method == "create":
            collect_garbage(store, RunLog(store).state)
        return result

    first, files = with_a_retired_save_of_a_fleet(store, backup := open_store(tmp_path / "backup"))
    assert not CheckpointCopier(backup, spied(store, sweep_after_each_file)).copy(first)
    assert files.items() <= copy_of(store, first.folder).items()
