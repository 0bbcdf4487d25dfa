"""An output in a bucket touches only its own keys, and is whole or absent."""

import itertools
import json
import os
import threading
import uuid
from contextlib import suppress
from pathlib import Path

import pytest

import samebits
from samebits import Refused
from samebits.data import bucket, uploads
from samebits.data.outputs import whole_output
from samebits.errors import SamebitsError, Throttled, Unavailable
from tests import needs
from tests.api.test_buckets_for_paths import TINY
from tests.store.servers import minio  # noqa: F401

pytestmark = pytest.mark.slow


class Lab:
    """A new bucket that keeps versions."""

    def __init__(self, server, monkeypatch):
        server.use(monkeypatch)
        for name in ("AWS_PROFILE", "AWS_DEFAULT_PROFILE"):
            monkeypatch.delenv(name, raising=False)
        session, self.name = needs.module("botocore.session").Session(), uuid.uuid4().hex
        endpoint = server.environment["AWS_ENDPOINT_URL"]
        self.client, self.url = (
            session.create_client("s3", endpoint_url=endpoint),
            f"s3://{self.name}",
        )
        self.client.create_bucket(Bucket=self.name)
        versioning = {"Status": "Enabled"}
        self.client.put_bucket_versioning(Bucket=self.name, VersioningConfiguration=versioning)
        server.use(monkeypatch)

    def put(self, key, data):
        self.client.put_object(Bucket=self.name, Key=key, Body=data)

    def files(self, folder=""):
        listed = self.client.list_objects_v2(Bucket=self.name, Prefix=folder).get("Contents", [])
        found = {x["Key"]: self.client.get_object(Bucket=self.name, Key=x["Key"]) for x in listed}
        return {key.removeprefix(folder): x["Body"].read() for key, x in found.items()}

    def shown(self, folder):
        return {name: data for name, data in self.files(folder).items() if name[0] != "."}

    def versions(self):
        listed = self.client.list_object_versions(Bucket=self.name).get("Versions", [])
        return {(each["Key"], each["VersionId"]) for each in listed}


@pytest.fixture
def lab(minio, monkeypatch, tmp_path):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    Path("a.txt").write_text("Some words.")
    Path("b.txt").write_text("Other words, and more of them.")
    monkeypatch.setattr(uploads, "_TURN", 0)
    return Lab(minio, monkeypatch)


@pytest.mark.parametrize("out", ["", "/", "/project", "/project/", "/new/", "/c.npy"])
def test_a_folder_is_refused_as_an_output(lab, out):
    lab.put("project/text", b"mine")
    lab.put("c.documents.npy/text", b"mine")
    before = lab.files()
    with pytest.raises(Refused, match="folder"):
        samebits.prepare("a.txt", lab.url + out, pack=True, overwrite=True)
    assert lab.files() == before


def test_an_overwrite_leaves_earlier_versions(lab):
    samebits.prepare("a.txt", f"{lab.url}/c.npy", seq=8, pack=True)
    before = {each for each in lab.versions() if not each[0].startswith(".")}
    samebits.prepare("b.txt", f"{lab.url}/c.npy", pack=True, overwrite=True)
    assert len(before) == 3 and before < lab.versions()
    assert list(lab.files()) == ["c.documents.npy", "c.npy"]


class Killed(Exception):
    """Stands for the end of a process, none of whose later requests is sent."""


class Wire:
    """Gives `rule` each request that changes the bucket, with its number and what sends it."""

    def __init__(self, monkeypatch):
        requests = needs.module("samebits.store.backends.s3_requests").Requests
        self.rule, self._count, send = None, itertools.count(), requests._send

        def sending(own, method, url, *rest):
            if self.rule is None or method in ("GET", "HEAD"):
                return send(own, method, url, *rest)
            return self.rule(next(self._count), url, lambda: send(own, method, url, *rest))

        monkeypatch.setattr(requests, "_send", sending)

    def run(self, command, rule):
        self.rule, self._count = rule, itertools.count()
        try:
            return command()
        finally:
            self.rule = None

    def cuts(self, command, at):
        """Whether the command got as far as that request, and so was killed."""

        def rule(number, url, send):
            if number >= at:
                raise Killed
            return send()

        try:
            self.run(command, rule)
        except Killed:
            return True
        return False


@pytest.fixture
def wire(monkeypatch):
    return Wire(monkeypatch)


def here(folder):
    return {path.name: path.read_bytes() for path in Path(folder).iterdir()}


def prepare(text, folder, **options):
    return samebits.prepare(text, f"{folder}/c.npy", seq=40, pack=True, **options)


@pytest.mark.parametrize("overwrite", [False, True])
def test_the_same_line_mends_tokens_wherever_it_was_cut(lab, wire, overwrite):
    prepare("a.txt", "old"), prepare("b.txt", "new")
    old, new = here("old"), here("new")
    for at in itertools.count():
        if overwrite:
            prepare("a.txt", f"{lab.url}/{at}")

        def command(at=at):
            prepare("b.txt", f"{lab.url}/{at}", overwrite=overwrite)

        if not wire.cuts(command, at):
            break
        left = lab.shown(f"{at}/")
        assert left in (old, new) or "c.npy" not in left
        if left != new:
            command()
        assert lab.shown(f"{at}/") == new
    assert at > 10 and lab.files(f"{at}/") == new


@pytest.mark.parametrize("overwrite", [False, True])
def test_a_cut_export_leaves_a_whole_model_under_no_other_label(lab, wire, overwrite):
    Path("tiny.toml").write_text(TINY)
    samebits.train_reference("tiny.toml", "run")
    samebits.export("run", "old", step=0), samebits.export("run", "new")
    old, new = here("old"), here("new")
    unlabelled = [{k: x[k] for k in x if k != "samebits.json"} for x in (old, new)]
    for at in itertools.count():
        if overwrite:
            samebits.export("run", f"{lab.url}/{at}", step=0)

        def command(at=at):
            samebits.export("run", f"{lab.url}/{at}", overwrite=overwrite)

        if not wire.cuts(command, at):
            break
        left = lab.shown(f"{at}/")
        assert left in (old, new, *unlabelled) or not (overwrite or "config.json" in left)
        if left != new:
            command()
        assert lab.shown(f"{at}/") == new
    assert at > 10 and json.loads(new["samebits.json"])["steps"][0]["step"] == 2


@pytest.mark.parametrize("overwrite", [False, True])
def test_of_two_commands_one_has_all_its_files_wherever_the_other_paused(lab, wire, overwrite):
    prepare("a.txt", "a"), prepare("b.txt", "b")
    for at in itertools.count():
        folder, ended = f"{lab.url}/{at}", {}
        if overwrite:
            samebits.prepare("a.txt", f"{folder}/c.npy", seq=4, pack=True)

        def command(text, folder=folder, ended=ended):
            try:
                ended[text] = prepare(f"{text}.txt", folder, overwrite=overwrite)
            except SamebitsError:
                ended[text] = None

        def rule(number, url, send, at=at, command=command):
            if number == at:
                wire.rule = None
                command("b")
            return send()

        wire.run(lambda command=command: command("a"), rule)
        if "b" not in ended:
            break
        winners = [text for text, done in ended.items() if done]
        assert len(winners) == 1 or overwrite
        assert lab.shown(f"{at}/") in map(here, winners)
    assert at > 10


def test_a_write_whose_reply_is_lost_is_known_for_the_commands_own(lab, wire, monkeypatch):
    monkeypatch.setattr(bucket, "sleep", lambda _: None)
    prepare("a.txt", "old"), prepare("b.txt", "new")

    def rule(number, url, send):
        reply = send()
        if number % 2 == 0:
            raise TimeoutError
        return reply

    wire.run(lambda: prepare("a.txt", lab.url), rule)
    assert lab.files() == here("old")
    wire.run(lambda: prepare("b.txt", lab.url, overwrite=True), rule)
    assert lab.files() == here("new")


def test_a_request_that_gets_no_answer_is_sent_again(lab, wire, monkeypatch):
    monkeypatch.setattr(bucket, "_TIMEOUT", 10)
    lost, over = [], threading.Event()

    def rule(number, url, send):
        if url.endswith("/c.npy") and not lost:
            lost.append(url)
            over.wait()
            raise TimeoutError
        return send()

    wire.run(lambda: samebits.prepare("a.txt", f"{lab.url}/c.npy"), rule)
    over.set()
    assert lost and list(lab.files()) == ["c.npy"]


def test_a_throttled_part_is_sent_again_by_itself(lab, wire):
    Path("big.txt").write_text("Some words of text.\n" * 900_000)
    samebits.prepare("big.txt", "c.npy")
    parts = []

    def rule(number, url, send):
        if "partNumber=" in url:
            parts.append(part := url.partition("partNumber=")[2][0])
            if part == "2" and parts.count(part) == 1:
                raise Throttled("SlowDown")
        return send()

    wire.run(lambda: samebits.prepare("big.txt", f"{lab.url}/c.npy"), rule)
    assert lab.files() == {"c.npy": Path("c.npy").read_bytes()}
    assert sorted(parts) == ["1", "2", "2"]


def test_a_file_that_its_disk_has_changed_is_not_uploaded(lab):
    path = bucket.named(f"{lab.url}/a")
    with pytest.raises(Unavailable, match="has changed"), whole_output(path) as output:
        (file := output.open(path)).write(b"right")
        file.flush()
        os.pwrite(file.fileno(), b"wrong", 0)
    assert not lab.files()


@pytest.mark.parametrize("lacks", ["metadata", "parts"])
def test_a_plainer_server_takes_an_output_too(lab, monkeypatch, lacks):
    requests = needs.module("samebits.store.backends.s3_requests")
    signed = requests.Requests.signed

    def plainer(own, method, key, query, body=b"", headers={}):  # noqa: B006
        if lacks == "parts" and "uploads" in query:
            raise requests.Failed("status code: 501 <Code>NotImplemented</Code>")
        kept = {x: headers[x] for x in headers if lacks != "metadata" or "-meta-" not in x}
        return signed(own, method, key, query, body, kept)

    monkeypatch.setattr(requests.Requests, "signed", plainer)
    prepare("a.txt", lab.url), prepare("b.txt", lab.url, overwrite=True), prepare("b.txt", "new")
    assert lab.files() == here("new")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A bucket can't swap several files.")
def test_a_kill_while_files_take_their_names_leaves_one_whole_output(lab, wire):
    """No order of requests can pass this. `tests/test_swaps.py` has the same for a disk."""
    prepare("a.txt", "old"), prepare("b.txt", "new"), prepare("a.txt", lab.url)

    def rule(number, url, send):
        if "c.npy" not in lab.files():
            raise Killed
        return send()

    with suppress(Killed):
        wire.run(lambda: prepare("b.txt", lab.url, overwrite=True), rule)
    assert lab.shown("") in (here("old"), here("new"))


def test_a_cut_export_does_not_give_up_the_earlier_model_without_overwrite(lab, wire):
    Path("tiny.toml").write_text(TINY)
    samebits.train_reference("tiny.toml", "run")
    samebits.export("run", lab.url, step=0)

    def rule(number, url, send):
        if "samebits.json" not in lab.files():
            raise Killed
        return send()

    with pytest.raises(Killed):
        wire.run(lambda: samebits.export("run", lab.url, overwrite=True), rule)
    left = lab.files()
    with pytest.raises(Refused, match="not empty"):
        samebits.export("run", lab.url)
    assert "model.safetensors" in left and lab.files() == left
    samebits.export("run", lab.url, overwrite=True)


def test_every_object_is_asked_to_be_encrypted_as_a_runs_would_be(lab, monkeypatch):
    requests = needs.module("samebits.store.backends.s3_requests").Requests
    signed, asked = requests.signed, {}
    header = "x-amz-server-side-encryption"

    def without_a_kms(own, method, key, query, body=b"", headers={}):  # noqa: B006
        if "uploads" in query or (method == "PUT" and not query):
            asked[key] = headers.get(header), headers.get(f"{header}-aws-kms-key-id")
        kept = {x: headers[x] for x in headers if not x.startswith(header)}
        return signed(own, method, key, query, body, kept)

    monkeypatch.setattr(requests, "signed", without_a_kms)
    monkeypatch.setenv("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms")
    monkeypatch.setenv("AWS_SSE_KMS_KEY_ID", "mine")
    prepare("a.txt", lab.url), samebits.prepare("a.txt", f"{lab.url}/alone.npy")
    assert asked.keys() > {"c.npy", "alone.npy"} and set(asked.values()) == {("aws:kms", "mine")}
    monkeypatch.setenv("AWS_SERVER_SIDE_ENCRYPTION", "sse-c")
    with pytest.raises(Refused, match="sse-c"):
        samebits.prepare("a.txt", f"{lab.url}/plain.npy")
    assert "plain.npy" not in lab.files()
