"""What was confirmed outlasts a loss of power on every drive of a MinIO at once."""

import os
from contextlib import ExitStack

import pytest

import samebits
from samebits.store import open_store
from samebits.store.backends.minio import Server
from tests import needs
from tests.cluster.network import Network
from tests.jobs import small_job
from tests.promises.stores import Disk
from tests.store.servers import BUCKET, Minio
from tests.store.test_rejections import server  # noqa: F401


@pytest.fixture(params=[(1, None), (4, 4), (4, 2)], ids=["one drive", "one set", "two sets"])
def drives(request, tmp_path, monkeypatch):
    """Gives a run's address, and a function that cuts the power and starts the server again."""
    count, per_set = request.param
    session = needs.module("botocore.session").Session({"profile": (None, None, None, None)})
    with ExitStack() as stack:
        network, disks = stack.enter_context(Network(tmp_path, 0)), []
        for number in range(count):
            (folder := tmp_path / f"drive-{number}").mkdir()
            disks.append(Disk(folder, network, "ext4", "2g"))
        minio = Minio(tmp_path, [disk.root for disk in disks], per_set).start()
        stack.callback(minio.stop)
        url = minio.use(monkeypatch)
        endpoint = minio.environment["AWS_ENDPOINT_URL"]
        session.create_client("s3", endpoint_url=endpoint).create_bucket(Bucket=BUCKET)

        def cut_power():
            minio.stop()
            for disk in disks:
                disk.lose_power()
            minio.start()

        for disk in disks:
            disk.sync()
        yield url, cut_power


@pytest.mark.slow
def test_a_created_file_outlasts_it(drives):
    url, cut_power = drives
    for turn in range(3):
        files = {f"files/{turn}-{n}": os.urandom(10 ** (2 * n)) for n in range(4)}
        for name, data in files.items():
            assert open_store(url).create(name, [data])
        open_store(url).claim(f"files/{turn}", b"commit")
        cut_power()
        for name, data in (files | {f"files/{turn}": b"commit"}).items():
            assert open_store(url).read(name) == data, name


@pytest.mark.slow
def test_a_saved_step_outlasts_it(drives):
    url, cut_power = drives
    for until in 2, 4, 6:
        samebits.train_reference(small_job(), url, until=until)
        cut_power()
        assert samebits.status(url).saved == until
        assert samebits.verify(url).ok


def test_keys_that_may_not_make_a_file_durable_are_refused(server):  # noqa: F811
    store = open_store("s3://runs/a", patience=0)
    store.backend._server = Server.DRIVES
    server.errors = [(200, ""), (403, "AccessDenied")]
    with pytest.raises(samebits.Refused, match="s3:DeleteObjectTagging"):
        store.create("shard", [b"1"])
