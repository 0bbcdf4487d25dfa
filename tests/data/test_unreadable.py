"""A file in a bucket that can't be read just now is not taken for one that isn't there."""

import fcntl
import json
import os
import pickle
import shutil
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import Refused, Tokens
from samebits.data import bucket, chunks, downloads
from samebits.data.formats import find_anywhere
from samebits.data.text.documents import parts_of
from samebits.errors import Rejected, SamebitsError, Unavailable
from samebits.interop.hf.folder import is_byte_tokenizer
from samebits.store.log.run_log import RunLog
from tests import needs
from tests.api.test_buckets_for_paths import TUNE, base, command, here, texts, there  # noqa: F401
from tests.store.servers import minio  # noqa: F401

pytestmark = pytest.mark.slow


@contextmanager
def failing(failure, is_struck):
    """The listings that `is_struck` chooses by their folder and number fail."""
    backend, listed = needs.module("samebits.store.backends.bucket").Bucket, []
    listing = backend.listing

    def attempt(own, folder, start=""):
        listed.append(folder)
        if is_struck(folder, len(listed) - 1):
            raise failure
        return listing(own, folder, start)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(backend, "listing", attempt)
        patch.setattr(bucket, "_FIRST_PATIENCE", 0)
        patch.setattr(bucket, "_OUTAGE", 0)
        yield listed


def tune(there, more=""):  # noqa: F811
    text = TUNE.format(f'pretrained = "{there.url}/base"').replace("seq = 8", f"seq = 8\n{more}")
    Path("tune.toml").write_text(text.replace("steps = 4", "steps = 1"))


@pytest.mark.parametrize("failure", [Rejected("403"), OSError("503")])
def test_a_start_records_the_same_or_nothing_whichever_listing_fails(there, base, failure):  # noqa: F811
    there.client.put("base/generation_config.json", b'{"temperature": 0.5}')
    shutil.copytree("base", "tok")
    there.put("tok")
    tune(there, f'tokenizer = "{there.url}/tok"')
    with failing(failure, lambda *_: False) as listed:
        samebits.train_reference("tune.toml", "due")
    due = RunLog.open("due").sources()
    assert due.generation["temperature"] == 0.5 and due.tokenizer_hashes
    for at in range(len(listed)):
        try:
            with failing(failure, lambda _, number, at=at: number == at):
                samebits.train_reference("tune.toml", f"run-{at}")
        except SamebitsError:
            samebits.train_reference("tune.toml", f"run-{at}")
        assert RunLog.open(f"run-{at}").sources() == due


def test_a_denial_exports_no_model_without_its_tokenizer(there, base):  # noqa: F811
    tune(there)
    samebits.train_reference("tune.toml", "tuned")
    with failing(Rejected("403"), lambda *_: False) as listed:
        samebits.export("tuned", "due")
    assert "tokenizer.json" in here("due")
    for at in range(len(listed)):
        try:
            with failing(Rejected("403"), lambda _, number, at=at: number == at):
                samebits.export("tuned", f"out-{at}")
        except SamebitsError:
            samebits.export("tuned", f"out-{at}")
        assert here(f"out-{at}") == here("due")


def test_generation_does_not_pass_the_end_tokens_of_a_tokenizer_that_has_left(there, base):  # noqa: F811
    tune(there)
    samebits.train_reference("tune.toml", "tuned")
    assert is_byte_tokenizer(f"{there.url}/base")
    with failing(Rejected("403"), lambda *_: True), pytest.raises(Refused, match="403"):
        samebits.load("tuned").generate([[5]], max_tokens=2)
    there.client.delete([f"base/{name}" for name in there.files("base/")])
    with pytest.raises(Refused, match="end tokens"):
        samebits.load("tuned").generate([[5]], max_tokens=2)


def test_a_download_that_is_paused_is_not_waited_for(there, monkeypatch):  # noqa: F811
    monkeypatch.setattr(downloads, "_STALLED", 0.2)
    there.client.put("a.json", b"{}")
    note = downloads._place(bucket.named(url := f"{there.url}/a.json"), "versions")
    note.parent.mkdir(parents=True)
    with note.open("ab") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        assert downloads.on_disk(url).read_bytes() == b"{}"


def test_a_second_start_checks_its_own_vocabulary(there, monkeypatch):  # noqa: F811
    monkeypatch.setattr(chunks, "ALWAYS_FETCHED", 0)
    np.save("c.npy", np.arange(300))
    there.put("c.npy")

    class Memo(dict):
        recalls = by_place = False

        def put(self, key, value):
            return self.setdefault(key, value) is value

        def drop(self, key):
            pass

    Tokens(f"{there.url}/c.npy", seq=8, vocab=300).seal(memo := Memo())
    with pytest.raises(Refused, match="256"):
        Tokens(f"{there.url}/c.npy", seq=8, vocab=256).seal(memo)


def test_score_takes_a_pattern(there, base):  # noqa: F811
    texts(2)
    there.put("in")
    assert len(command("score", "run", f"{there.url}/in/*.jsonl").splitlines()) == 100


def test_lines_go_to_a_worker_without_their_folders_listing(there):  # noqa: F811
    there.client.put("a.jsonl", json.dumps({"text": "A line."}).encode())
    there.client.put("another", b"")
    (part,) = parts_of(find_anywhere(f"{there.url}/*.jsonl"), None, None)
    assert b"another" not in pickle.dumps(part)


def test_tokens_that_were_uploaded_again_are_not_read_by_the_old_header(there):  # noqa: F811
    np.save("c.npy", np.arange(99, dtype=np.uint8))
    there.put("c.npy")
    tokens = Tokens(f"{there.url}/c.npy", seq=4, vocab=256)
    np.save("c.npy", np.arange(99, dtype=np.uint16))
    there.put("c.npy")
    with pytest.raises(Refused, match="has changed since it was opened"):
        tokens.seal()


def test_a_copy_that_its_disk_has_changed_is_not_used(there):  # noqa: F811
    there.client.put("a.txt", b"right")
    status = (copy := downloads.on_disk(url := f"{there.url}/a.txt")).stat()
    copy.write_bytes(b"wrong")
    os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert downloads.on_disk(url).read_bytes() == b"right"
    with (
        pytest.raises(Unavailable, match="changed"),
        downloads.opened_whole(bucket.named(url)) as file,
    ):
        os.pwrite(file.fileno(), b"wrong", 0)
