"""What a store deletes is gone from a bucket that keeps versions."""

import uuid

from samebits.store import open_store
from tests import needs
from tests.store.servers import minio  # noqa: F401


def test_a_deleted_folder_leaves_no_version(minio, monkeypatch):  # noqa: F811
    minio.use(monkeypatch)
    for name in ("AWS_PROFILE", "AWS_DEFAULT_PROFILE"):
        monkeypatch.delenv(name, raising=False)
    session, bucket = needs.module("botocore.session").Session(), uuid.uuid4().hex
    client = session.create_client("s3", endpoint_url=minio.environment["AWS_ENDPOINT_URL"])
    client.create_bucket(Bucket=bucket)
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    minio.use(monkeypatch)
    writer = open_store(f"s3://{bucket}/run")
    for name in ("checkpoints/1/a", "checkpoints/1/b", "checkpoints/10/a", "single"):
        writer.claim(name, b"bytes")
    for name in ("checkpoints/1", "single", "missing"):
        open_store(writer.url).delete(name)
    found = client.list_object_versions(Bucket=bucket)
    keys = [each["Key"] for kind in ("Versions", "DeleteMarkers") for each in found.get(kind, [])]
    assert [key for key in keys if "/cluster/" not in key] == ["run/checkpoints/10/a"]
