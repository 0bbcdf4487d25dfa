import json
import shutil
from pathlib import Path

import msgspec
import pytest
from blake3 import blake3

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store.hashed import encode_hashed
from samebits.store.log import records
from samebits.store.log.entries import Ended, Generation, Rewound, Steps
from samebits.store.log.parts import Illegal
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from samebits.store.log.survey import skip_damage
from tests.store.writer import Fenced, Writer, flip, load, record_of, spied


def path_of(store, index):
    return Path(store.path(entry_name(index)))


def test_another_reader_sees_the_same_run(store):
    writer = Writer(store).save(5, 10, 15).train(17)
    log = RunLog(store)
    assert (log.state, log.head, log.spec()) == (writer.log.state, writer.log.head, b"{}")
    writer.train(18)
    assert log.refresh() == [Steps(1, (record_of(18),))]
    assert [record.index for record in log.history()] == list(range(log.state.entries))
    assert log.steps_after(15) == {step: record_of(step) for step in (16, 17, 18)}


def test_each_step_is_listed_once_through_recoveries_and_rewinds(store):
    Writer(store).save(5).train(9)
    writer = Writer(store).save(7, 12).train(14)
    assert writer.log.steps() == [record_of(step) for step in range(1, 15)]
    writer.append(Rewound(8))
    writer = Writer(store).train(8)
    changed = msgspec.structs.replace(record_of(9), digest="other")
    writer.append(Steps(3, (changed,)))
    assert writer.log.steps() == [*map(record_of, range(1, 9)), changed]
    assert writer.log.steps_after(7) == {8: record_of(8), 9: changed}


def test_a_replaced_leader_commits_nothing(store):
    old, _ = Writer(store).train(3), Writer(store)
    with pytest.raises(Fenced):
        old.train(4)
    old.log.refresh()
    with pytest.raises(Illegal, match="generation 1 is over"):
        old.train(4)
    assert RunLog(store).state.step == 3


def test_two_writers_with_equal_entries_do_not_both_win(store):
    a, b = RunLog(store), RunLog(store)
    assert (a.start(b"{}"), b.start(b"{}"), b.state.entries) == (True, False, 1)
    entry = Generation(1, "same", (), None)
    assert (a.append(entry), b.append(entry)) == (True, False)


@pytest.mark.parametrize("patience", [30, 0])
def test_a_writer_knows_its_own_entry_after_a_lost_reply(store, patience):
    lose = []

    def around(method, _, call):
        result = call()
        if method == "create" and lose:
            raise lose.pop()
        return result

    log = Writer(spied(store, around, patience)).log
    lose.append(OSError("connection reset"))
    entry = Generation(2, "a", (), None, {"ranks": (1, 2)})
    if not patience:
        with pytest.raises(Unavailable):
            log.append(entry)
        assert not log.append(Ended(1, "stopped"))
    assert log.append(entry)
    assert RunLog(store).state == log.state and log.state.entries == 3


def test_resuming_reads_only_the_tail(local, monkeypatch):
    monkeypatch.setattr(records, "FOLDER_ENTRIES", 20)
    writer = Writer(local).save(1).train(400, batch=1)
    Path(local.path("log/000099")).mkdir()  # left by a writer that died
    Path(local.path("log/notes.txt")).touch()
    calls = []
    log = RunLog(spied(local, lambda method, _, call: (calls.append(method), call())[1]))
    assert log.state == writer.log.state
    assert calls.count("list") == 3 and calls.count("read") <= 65


def test_a_stale_listing_does_not_hide_the_end(local):
    writer = Writer(local).save(1).train(5, batch=1)
    stale = spied(
        local, lambda method, name, call: sorted(call())[:2] if method == "list" else call()
    )
    assert RunLog(stale).state == writer.log.state


def test_no_run_is_refused_and_nothing_is_made(tmp_path):
    with pytest.raises(Refused, match="no run in"):
        RunLog.open(tmp_path / "typo")
    assert not list(tmp_path.iterdir())


def test_every_flipped_byte_of_an_entry_is_named(local):
    Writer(local).train(2)
    path = path_of(local, 2)
    for offset in range(path.stat().st_size):
        flip(path, offset, offset % 8)
        with pytest.raises(Damaged, match=r"Log entry 2 .*000000002.json.*--skip-damaged"):
            RunLog(local)
        flip(path, offset, offset % 8)


def test_an_unknown_format_is_refused_and_not_called_damage(local):
    Writer(local)
    rest = b'"format":99,"anything":"else"}\n'
    path_of(local, 1).write_bytes(b'{"hash":"%s",%s' % (blake3(rest).hexdigest().encode(), rest))
    for call in RunLog, skip_damage:
        with pytest.raises(Refused, match="store format 99"):
            call(local)


def test_an_entry_is_plain_json_with_the_documented_hash(local):
    head = Writer(local).log.head
    data = path_of(local, 1).read_bytes()
    assert json.loads(data)["hash"] == blake3(data[75:]).hexdigest() == head
    assert json.loads(data)["previous"] == json.loads(path_of(local, 0).read_bytes())["hash"]


def rehash(store, index, **changes):
    record = msgspec.structs.replace(records.read_record(store, index), hash="", **changes)
    path_of(store, index).write_bytes(encode_hashed(record)[0])


@pytest.mark.parametrize(
    ("harm", "message"),
    [
        (lambda store: path_of(store, 3).unlink(), r"entry 3 .* is missing"),
        (lambda store: shutil.copy(path_of(store, 4), path_of(store, 3)), r"entry 3 .* number 4"),
        (lambda store: rehash(store, 3, time=0.0), r"entry 4 .* one of the two was replaced"),
        (lambda store: rehash(store, 5, entry=Steps(1, (record_of(9),))), r"entry 5 .* rules"),
    ],
)
def test_a_gap_or_an_edit_is_not_taken_for_the_end(local, harm, message):
    Writer(local).train(4, batch=1)
    harm(local)
    with pytest.raises(Damaged, match=message):
        RunLog(local)


@pytest.mark.parametrize("width", [1, 2])
def test_there_is_a_way_past_any_damaged_entry(local, tmp_path, width):
    Writer(local).save(2, 4).train(7, batch=1)
    Writer(local).save(6, 8).append(Rewound(7))
    entries = Writer(local).save(9).train(12, batch=1).log.state.entries
    shutil.copytree(local.url, tmp_path / "sound")
    for first in range(entries - width + 1):
        shutil.rmtree(local.url)
        shutil.copytree(tmp_path / "sound", local.url)
        damaged = list(range(first, first + width))
        for index in damaged:
            flip(path_of(local, index), 100)
        with pytest.raises(Damaged, match=r"Log entry \d+"):
            RunLog(local).steps()
        assert [flaw.index for flaw in skip_damage(local)] == damaged
        assert skip_damage(local) == ()
        load(local, RunLog(local).state.latest)
        writer = Writer(local).save(20)
        assert writer.generation > 3
        steps = [record.step for record in RunLog(local).steps()]
        assert steps == sorted(set(steps)) and steps[-8:] == list(range(13, 21))
        assert all(path_of(local, index).exists() for index in range(entries))


def test_a_log_with_nothing_left_is_not_started_again(local):
    RunLog(local).start(b"{}")
    flip(path_of(local, 0), 100)
    with pytest.raises(Damaged, match="No entry that describes the run is left"):
        skip_damage(local)


def test_a_run_whose_log_is_gone_is_not_started_again(store):
    latest = Writer(store).save(5).log.state.latest
    store.delete("log")
    with pytest.raises(Damaged, match="checkpoints but no log"):
        Writer(store)
    load(store, latest)


def test_a_changed_spec_file_is_named(local):
    log = Writer(local).log
    next(Path(local.path("specs")).iterdir()).write_bytes(b"[]")
    with pytest.raises(Damaged, match=r"specs/.* is damaged"):
        log.spec()


@pytest.mark.parametrize("change", ["nothing", "growth", "a cut", "another history", "a skip"])
def test_an_extended_history_is_that_of_a_new_reading(local, change):
    writer, known = Writer(local).save(1).train(5, batch=1), []
    writer.log.extend_history(known)
    if change in ("a cut", "another history"):
        for record in known[-3:]:
            local.delete(entry_name(record.index))
    if change == "a skip":
        local.replace(entry_name(known[-3].index), b"")
        samebits.skip_damaged(local.url)
    if change in ("growth", "another history"):
        Writer(local).save(6, 7)
    (log := RunLog(local)).extend_history(known)
    assert known == list(log.history())
