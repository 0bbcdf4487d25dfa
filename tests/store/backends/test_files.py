"""One suite for every kind of store."""

import errno
import mmap
import os
import pickle
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, count
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from blake3 import blake3

from samebits.data.formats import find_anywhere
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store import Store, open_store, probe
from samebits.store.backends.directory import Directory
from samebits.store.checkpoints.shards import Draft
from tests.store.servers import Minio
from tests.store.writer import Writer, load, spied


def test_a_file_is_created_once(store):
    assert store.read("a/b") is None and store.size("a/b") is None
    assert store.create("a/b", [b"one", b"", np.frombuffer(b" two", np.float32)])
    assert not store.create("a/b", [b"other"])
    assert (store.read("a/b"), store.size("a/b")) == (b"one two", 7)
    assert store.create("empty", []) and store.read("empty") == b""


def test_a_large_file_that_exists_is_reported_and_no_error(store):
    """A server may hang up on an upload that it has already refused."""
    data = bytes(16 << 20)
    assert store.create("large", [data])
    store.patience = 0
    assert [store.create("large", [data]) for _ in range(10)] == [False] * 10


def test_of_racing_writers_one_wins_whole(store):
    store.list("")
    for round in range(10):
        gate = threading.Barrier(16)

        def race(writer, name=f"race/{round}", gate=gate):
            gate.wait()
            return store.create(name, [bytes([writer]) * 50_000])

        with ThreadPoolExecutor(16) as pool:
            won = list(pool.map(race, range(16)))
        assert sum(won) == 1
        assert store.read(f"race/{round}") == bytes([won.index(True)]) * 50_000


@pytest.mark.parametrize(
    ("offset", "expected"), [(0, b"01234"), (3, b"34567"), (7, b"789"), (10, b""), (99, b"")]
)
def test_a_range_says_how_much_it_got(store, offset, expected):
    store.create("digits", [b"0123456789"])
    parts = [bytearray(2), bytearray(0), bytearray(3)]
    assert store.read_into("digits", offset, parts) == len(expected)
    assert b"".join(parts) == expected.ljust(5, b"\0")
    assert store.read_into("absent", offset, parts) == 0


def test_more_buffers_than_one_system_call_takes(store):
    rows = np.random.default_rng(0).random((3000, 700), np.float32)
    store.create("rows", list(rows))
    back = np.zeros_like(rows)
    assert store.read_into("rows", 0, list(back)) == rows.nbytes
    assert back.tobytes() == rows.tobytes()


def test_list_replace_and_delete(store):
    for name in "x/b/1", "x/b/c/2", "x/a", "x/bb/3", "xy/4":
        store.create(name, [b"."])
    store.replace("x/a", b"new")
    store.replace("x/z", b"made")
    assert (store.read("x/a"), store.list("x"), store.list("no")) == (
        b"new",
        ["a", "b", "bb", "z"],
        [],
    )
    assert store.read("x/b") is None
    for name in "x/b", "x/a", "x/never":
        store.delete(name)
    assert store.list("x") == ["bb", "z"]
    assert store.create("x/b/1", [b"again"])


def test_a_document_over_its_limit_is_named(store):
    store.create("big", [bytes(101)])
    assert len(store.read("big", 101)) == 101
    with pytest.raises(Damaged, match="big is over its limit of 100 bytes"):
        store.read("big", 100)


def test_a_pickled_store_reaches_the_same_files(store):
    store.create("a", [b"1"])
    assert pickle.loads(pickle.dumps(store)).read("a") == b"1"


def test_the_probe_passes_and_leaves_nothing(store):
    probe(store)
    assert store.list("probes") == []


class Forgetful(Directory):
    """Loses power once, between acknowledging a file and settling it."""

    failed = False

    def settle(self, name):
        if not self.failed:
            self.failed = True
            self.delete(name)
            raise ConnectionResetError


def test_a_claim_that_the_store_forgets_before_it_is_settled_is_made_again(tmp_path):
    store = Store(str(tmp_path), backend=Forgetful(tmp_path))
    assert store.claim("entry", b"saved") == b"saved"
    assert store.backend.failed and store.read("entry") == b"saved"


@pytest.mark.parametrize(("stored", "reads"), [(b"{}", 1), (b"<html>", 2)])
def test_a_file_that_has_the_hash_in_its_name_is_read_once(tmp_path, monkeypatch, stored, reads):
    store, name = open_store(tmp_path), f"specs/{blake3(b'{}').hexdigest()}.json"
    store.create(name, [stored])
    monkeypatch.setattr(store.backend, "read", read := Mock(wraps=store.backend.read))
    assert store.read(name) == stored and read.call_count == reads


def test_a_claim_in_a_bucket_is_followed_by_another_write(s3_url):
    store = open_store(s3_url)
    store.claim("entry", b"saved")
    assert store.list("cluster/settle")


class Overwriting(Directory):
    def create(self, name, parts, private):
        self.replace(name, b"".join(parts))
        return True


def test_the_probe_refuses_a_store_that_ignores_the_condition(tmp_path):
    with pytest.raises(Refused, match="create the same file"):
        probe(Store(str(tmp_path), backend=Overwriting(tmp_path)))


def test_a_file_system_without_links_is_refused(local, monkeypatch):
    def link(*_):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, "link", link)
    with pytest.raises(Refused, match="no hard links"):
        probe(local)


def test_a_link_that_nfs_sent_twice_counts_as_made(local, monkeypatch):
    real = os.link
    monkeypatch.setattr(os, "link", lambda *paths: (real(*paths), real(*paths)))
    assert local.create("a", [b"1"])
    assert not local.create("a", [b"2"])


def test_a_name_that_nfs_remembers_as_missing_is_read_again(local):
    local.create("a", [b"theirs"])
    stale = iter(range(3))

    def around(method, _, call):
        return None if method == "read" and next(stale, None) is not None else call()

    assert spied(local, around).claim("a", b"ours") == b"theirs"


def test_short_system_calls_are_continued(local, monkeypatch):
    for name in "preadv", "pwritev":
        real = getattr(os, name)
        monkeypatch.setattr(os, name, lambda f, parts, at, real=real: real(f, [parts[0][:3]], at))
    local.create("a", [b"0123456789", b"abcd"])
    parts = [bytearray(8), bytearray(6)]
    assert (local.read_into("a", 0, parts), b"".join(parts)) == (14, b"0123456789abcd")


def test_bytes_are_synced_before_their_name_and_every_folder_too(tmp_path, monkeypatch):
    calls, fsync, link = [], os.fsync, os.link
    monkeypatch.setattr(os, "fsync", lambda f: (calls.append(os.fstat(f).st_ino), fsync(f)))
    monkeypatch.setattr(os, "link", lambda *paths: (calls.append("link"), link(*paths)))
    (tmp_path / "run/made/by").mkdir(parents=True)  # by a writer that died before it synced
    open_store(tmp_path / "run").create("made/by/another/file", [b"1"])
    file = tmp_path / "run/made/by/another/file"
    assert calls[-3:] == [file.stat().st_ino, "link", file.parent.stat().st_ino]
    assert {folder.stat().st_ino for folder in file.parents[1:4]} <= set(calls)


def test_a_private_file_is_its_owners_alone(local):
    local.create("secret", [b"1"], private=True)
    assert Path(local.path("secret")).stat().st_mode & 0o777 == 0o600


def test_a_directory_that_vanishes_is_not_made_again(tmp_path):
    store = open_store(tmp_path / "run", patience=0)
    store.create("log/a", [b"1"])
    shutil.rmtree(store.url)
    with pytest.raises(Unavailable, match="disappeared"):
        store.create("log/b", [b"2"])
    assert not Path(store.url).exists()


def test_a_pipe_in_place_of_a_file_blocks_nothing(local):
    local.create("a", [b"1"])
    os.mkfifo(local.path("pipe"))
    assert local.read("pipe") is None


@pytest.mark.slow
@pytest.mark.parametrize("inside", ["file", "file/run"])
def test_a_file_in_place_of_the_directory_is_refused(tmp_path, inside):
    (tmp_path / "file").write_text("mine")
    with pytest.raises(Refused, match="must be a directory"):
        probe(open_store(tmp_path / inside))
    assert (tmp_path / "file").read_text() == "mine"


@pytest.mark.parametrize(
    "url", ["", "ftp://bucket/run", "s3://", "s3:///run", Path("s3://a/b"), Path("az://a/b")]
)
def test_other_addresses_are_refused(url):
    with pytest.raises(Refused, match="a directory or s3://"):
        open_store(url)


@pytest.mark.parametrize("url", ["gs://bucket/run", "gcs://bucket/run", Path("gs://bucket/run")])
def test_google_cloud_storage_is_refused_by_name(url):
    with pytest.raises(Refused, match=r"Google Cloud Storage .* is not supported"):
        open_store(url)


@pytest.mark.parametrize("url", ["gs://corpora/*.npy", "az://corpora/*.npy"])
def test_data_in_another_cloud_is_refused_by_name(url):
    with pytest.raises(Refused, match=rf"{url[:5]}.* s3:// only"):
        find_anywhere(url)


def test_a_path_that_no_log_could_hold_is_refused():
    with pytest.raises(Refused, match="not UTF-8"):
        open_store(os.fsdecode(b"run\xff"))


def test_errors_are_retried_and_then_explained(store):
    failures = [OSError(errno.EIO, "Input/output error")] * 3

    def around(_, __, call):
        if failures:
            raise failures.pop()
        return call()

    assert spied(store, around).create("a", [b"1"])
    failures += [OSError(errno.ENOSPC, "No space left on device")] * 1000
    with pytest.raises(Unavailable, match=r"write b in the store .*: No space left.*Nothing saved"):
        spied(store, around, patience=0.05).create("b", [b"1"])


@pytest.mark.slow
def test_a_wrong_key_or_bucket_is_refused_by_name(s3_url, monkeypatch):
    with pytest.raises(Refused, match=r"bucket of s3://absent/run doesn't exist"):
        probe(open_store("s3://absent/run"))
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "another-dummy")
    for call in probe, lambda store: store.list("log"), lambda store: store.size("a"):
        with pytest.raises(Refused, match=r"denied access.*AWS_ACCESS_KEY_ID") as caught:
            call(open_store(s3_url))
        assert "another-dummy" not in str(caught.value)


def test_a_run_outlives_its_s3_server(tmp_path, monkeypatch):
    server = Minio(tmp_path).start()
    try:
        store = open_store(server.use(monkeypatch))
        writer = Writer(store).save(10)
        server.stop()
        store.patience = 0.2
        with pytest.raises(Unavailable, match=r"s3://runs/.*Gave up"):
            writer.save(20)
        store.patience = 120
        with ThreadPoolExecutor(1) as pool:
            saving = pool.submit(writer.save, 20)
            server.start()
            saving.result()
        assert [checkpoint.step for checkpoint in writer.log.state.checkpoints] == [10, 20]
        load(store, writer.log.state.latest)
    finally:
        server.stop()


@pytest.mark.parametrize("start", [0, 1])
@pytest.mark.parametrize("tail", [0, 77])
def test_a_large_file_is_whole_however_its_memory_is_aligned(tmp_path, start, tail):
    data = os.urandom((2 << 20) + tail)
    memory = memoryview(mmap.mmap(-1, start + len(data)))[start:]
    memory[:] = data
    assert open_store(tmp_path).create("large", [memory, b"end"])
    assert (tmp_path / "large").read_bytes() == data + b"end"


def test_a_request_that_fails_only_after_all_its_patience_is_still_tried_again(
    tmp_path, monkeypatch
):
    now, tries = [0.0], []
    monkeypatch.setattr("samebits.store.backends.files.time.monotonic", lambda: now[0])

    def slow_upload():
        tries.append(now[0])
        now[0] += 36
        if len(tries) == 1:
            raise ConnectionResetError
        return "done"

    assert open_store(tmp_path, patience=15).retry("write", "a shard", slow_upload) == "done"


@pytest.mark.parametrize("stall", range(1, 8))
def test_no_stall_turns_a_refusal_into_an_outage(tmp_path, monkeypatch, stall):
    def denied():
        raise PermissionError(errno.EACCES, "Denied")

    clock = chain([0.0] * stall, count(1.0))
    fake = SimpleNamespace(monotonic=lambda: next(clock), sleep=lambda _: None)
    monkeypatch.setattr("samebits.store.backends.files.time", fake)
    with pytest.raises(Refused):
        open_store(tmp_path, patience=0.05).retry("write", "a", denied)


@pytest.mark.parametrize("change", ["a deleted mark", "a rebuilt shard"])
def test_a_directory_syncs(tmp_path, monkeypatch, change):
    store, synced = open_store(tmp_path), []
    draft = Draft([(0, [b"weights"])])
    shard = tmp_path / draft.write_frozen(store).name
    store.create("checkpoints/frozen/voided", [b""])
    shard.write_bytes(b"rotten")
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.fstat(file).st_ino))
    if change == "a deleted mark":
        store.delete("checkpoints/frozen/voided")
    else:
        draft.write_frozen(store)
        assert synced[-2] == shard.stat().st_ino and len(synced) == 4
    assert synced[-1:] == [shard.parent.stat().st_ino]


@pytest.mark.parametrize("name", ["objections.json", "children/a", "specs/a", "log-intents/a"])
def test_a_replaced_file_has_its_bytes_on_disk_before_it_has_its_name(tmp_path, monkeypatch, name):
    path, synced = tmp_path / name, []
    monkeypatch.setattr(os, "fsync", lambda x: path.exists() or synced.append(os.fstat(x).st_ino))
    open_store(tmp_path).replace(name, b"new")
    assert path.stat().st_ino in synced


def test_a_directory_remembers_few_folders_but_always_its_own(tmp_path, monkeypatch):
    """A job makes a folder for each step."""
    monkeypatch.setattr("samebits.store.backends.directory.MOST_REMEMBERED", 10)
    store = open_store(tmp_path / "run", patience=0)
    for step in range(30):
        store.create(f"checkpoints/{step}/file", [b""])
    assert len(store.backend._durable) < 15
    (tmp_path / "run").rename(tmp_path / "elsewhere")
    with pytest.raises(Unavailable, match="disappeared"):
        store.create("checkpoints/30/file", [b""])
