"""An output in a bucket touches only its own keys, and is whole or absent."""

import uuid
from pathlib import Path

import pytest

import samebits
from samebits import Refused
from tests import needs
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

    def files(self):
        listed = self.client.list_objects_v2(Bucket=self.name).get("Contents", [])
        keys = [each["Key"] for each in listed]
        return {x: self.client.get_object(Bucket=self.name, Key=x)["Body"].read() for x in keys}

    def versions(self):
        listed = self.client.list_object_versions(Bucket=self.name).get("Versions", [])
        return {(each["Key"], each["VersionId"]) for each in listed}


@pytest.fixture
def lab(minio, monkeypatch, tmp_path):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    Path("a.txt").write_text("Some words.")
    Path("b.txt").write_text("Other words, and more of them.")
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
