"""What has worked and then fails is waited for. No one answer makes a file missing or damaged."""

import errno
import itertools
import os
import shutil
import signal
import threading
import time
from contextlib import suppress

import pytest

import samebits
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store import open_store
from samebits.store.checkpoints.manifests import read_manifest
from samebits.store.log.entries import Rewound
from samebits.store.log.run_log import RunLog
from tests.store.servers import use_azure
from tests.store.test_rejections import UNANSWERED, Handler, server  # noqa: F401
from tests.store.writer import Writer, load, spied

NOTHING = {"read": None, "size": None, "read_into": 0, "list": []}


@pytest.fixture
def saved(store):
    return Writer(store).save(1, 2).log.state.latest


def opened(store, around, patience):
    """`store` behind `around`, which sees only the calls after the log has been read."""
    ready = []
    watched = spied(store, lambda *call: around(*call) if ready else call[2](), patience)
    ready.append(RunLog(watched))
    return watched


@pytest.mark.parametrize("answers", [1, 2, 3, 4, 9])
def test_a_store_that_looks_empty_for_a_while_has_lost_nothing(store, saved, answers):
    left = [None] * answers

    def around(method, name, call):
        return left.pop() or NOTHING[method] if left else call()

    load(opened(store, around, 30), saved)


def test_a_store_that_stays_empty_is_unavailable(store, saved):
    with pytest.raises(Unavailable, match="unmounted"):
        load(opened(store, lambda method, *_: NOTHING[method], 0.05), saved)


@pytest.mark.parametrize("fails_first", [False, True])
@pytest.mark.parametrize("comes_back", [False, True])
def test_no_entry_is_committed_in_a_swapped_folder(tmp_path, fails_first, comes_back):
    run, disk = tmp_path / "run", tmp_path / "disk"
    Writer(open_store(run)).save(1, 2)
    calls_since = []

    def around(method, name, call):
        if method == "create" and not calls_since:
            calls_since.append(method)
            run.rename(disk)
            run.mkdir()
            if fails_first:
                raise OSError(errno.ESTALE, "Stale file handle")
        elif calls_since:
            calls_since.append(method)
            if comes_back and len(calls_since) == 5:
                shutil.rmtree(run)
                disk.rename(run)
        return call()

    log = RunLog(spied(open_store(run), around, 30 if comes_back else 0.2))
    if comes_back:
        assert log.append(Rewound(1)) and RunLog.open(run).state.step == 1
    else:
        with pytest.raises(Unavailable, match="unmounted"):
            log.append(Rewound(1))


def swap_in_a_backup_at_a_write(tmp_path):
    """Returns the run, and how many entries the backup had."""
    run = tmp_path / "run"
    writer = Writer(open_store(run)).save(1)
    backup, entries = shutil.copytree(run, tmp_path / "backup"), writer.log.state.entries
    writer.save(2, 3)

    def around(method, name, call):
        if method == "create" and backup.exists():
            run.rename(tmp_path / "aside")
            backup.rename(run)
        return call()

    with suppress(Unavailable):
        RunLog(spied(open_store(run), around, 0.2)).append(Rewound(1))
    return run, entries


def test_nor_past_the_end_of_a_backup_that_is_swapped_in(tmp_path):
    run, entries = swap_in_a_backup_at_a_write(tmp_path)
    assert RunLog.open(run).state.entries == entries


def test_a_recovery_goes_on_from_that_backup(tmp_path):
    run, _ = swap_in_a_backup_at_a_write(tmp_path)
    assert samebits.recover(run).step == 1
    load(open_store(run), Writer(open_store(run)).save(2).log.state.latest)


@pytest.mark.parametrize("number", [errno.EROFS, errno.EACCES, errno.EPERM])
def test_a_directory_that_has_worked_is_waited_for(local, number):
    failures = [1]

    def around(method, name, call):
        if failures[0]:
            failures[0] -= 1
            raise OSError(number, os.strerror(number))
        return call()

    with pytest.raises(Refused, match="must be a directory"):
        spied(local, around, patience=0).create("a", [b"1"])
    store = spied(local, around)
    store.create("a", [b"1"])
    failures[0] = 3
    assert store.create("b", [b"1"])
    store.patience, failures[0] = 0.05, 10**6
    with pytest.raises(Unavailable):
        store.create("c", [b"1"])


@pytest.mark.parametrize(("unreadable", "kind"), [("one", Damaged), ("all", Unavailable)])
def test_a_shard_that_stays_unreadable_is_damaged_if_others_read(store, saved, unreadable, kind):
    suffix = read_manifest(store, saved).shards[0].name if unreadable == "one" else ".shard"

    def around(method, name, call):
        if method in ("read", "read_into") and name.endswith(suffix):
            raise OSError(errno.EIO, "Input/output error")
        return call()

    with pytest.raises(kind, match="Input/output error"):
        load(opened(store, around, 0.05), saved)


@pytest.mark.parametrize("answer", [(404, ""), (404, "NoSuchBucket")])
def test_only_the_stores_own_word_makes_an_object_missing(server, answer):  # noqa: F811
    store = open_store("s3://runs/a", patience=0.05)
    store.create("a", [b"1"])
    calls = store.read, store.size, lambda name: store.read_into(name, 0, [bytearray(1)])
    for call in *calls, lambda name: store.create(name, [b"1"]):
        server.errors = [answer] * 1000
        with pytest.raises(Unavailable):
            call("a")
    server.errors = [(404, "NoSuchKey")] * 1000
    assert [call("a") for call in calls] == [None, None, 0]


def test_a_request_that_has_worked_is_waited_for_if_it_is_not_implemented(server):  # noqa: F811
    store = open_store("s3://runs/a", patience=0.05)
    for kind in Refused, Unavailable:
        server.errors = [(501, "NotImplemented")] * 1000
        with pytest.raises(kind, match="lacks a needed feature"):
            store.create("a", [b"1"])
        server.errors = []
        store.create("a", [b"1"])


def test_a_bucket_that_never_answered_is_refused(server):  # noqa: F811
    server.errors = [(404, "NoSuchBucket")] * 1000
    with pytest.raises(Refused, match="Create it first"):
        open_store("s3://runs/a", patience=0.05).read("a")


def test_a_wrong_clock_on_azure_is_worth_a_retry(server, monkeypatch):  # noqa: F811
    use_azure(monkeypatch, server.server_port)
    server.errors = [(403, "AuthenticationFailed: Request date header too old")] * 1000
    with pytest.raises(Unavailable, match="clock"):
        open_store("az://runs/a", patience=0.05).create("a", [b"1"])


def test_a_signal_is_handled_while_the_bucket_is_silent(server):  # noqa: F811
    server.errors = [(UNANSWERED, "")]
    handled, in_time = threading.Event(), []

    def press():
        while not server.requests:
            time.sleep(0.01)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        in_time.append(handled.wait(30))
        server.over.set()

    before = signal.signal(signal.SIGUSR1, lambda *_: handled.set())
    try:
        threading.Thread(target=press).start()
        open_store("s3://runs/a").create("a", [b"1"])
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert in_time == [True]


def test_a_gateway_that_cuts_long_replies_damages_no_shard(s3_url):
    store = open_store(s3_url)
    saved = Writer(store).save(1, 2).log.state.latest

    def around(method, name, call):
        found = call()
        sent = len(found) if method == "read" and found else found if method == "read_into" else 0
        if name.endswith(".shard") and sent > 100:
            raise OSError(errno.EIO, "error decoding response body")
        return found

    with pytest.raises(Unavailable):
        load(opened(store, around, 0.05), saved)


def test_a_linked_disk_that_is_away_is_unavailable(tmp_path):
    (run := tmp_path / "run").mkdir()
    (large := tmp_path / "large").mkdir()
    (run / "checkpoints").symlink_to(large)
    writer = Writer(open_store(run, patience=0.05)).save(1)
    large.rename(tmp_path / "away")
    with pytest.raises(Unavailable):
        writer.shards(2)
    with pytest.raises(Unavailable, match="is a link"):
        load(writer.store, writer.log.state.latest)


def test_no_one_garbled_answer_is_damage(local):
    Writer(local).save(1, 2)

    def read_all(wrong):
        answers = itertools.count()

        def around(method, name, call):
            found = call()
            if method == "list" or not found or next(answers) != wrong:
                return found
            return found[:-2] if method == "read" else found - 1

        log = RunLog(spied(local, around))
        load(log.store, log.state.latest)
        assert log.spec() == b"{}" and len(log.steps()) == 2
        return next(answers)

    for wrong in range(read_all(None)):
        read_all(wrong)


def test_a_gateways_page_is_no_object(server, monkeypatch):  # noqa: F811
    end_headers = Handler.end_headers

    def as_a_page(handler):
        handler.send_header("Content-Type", "text/html; charset=utf-8")
        end_headers(handler)

    monkeypatch.setattr(Handler, "end_headers", as_a_page)
    store = open_store("s3://runs/a", patience=0.05)
    for call in store.read, store.size:
        with pytest.raises(Unavailable, match="web page"):
            call("a")
