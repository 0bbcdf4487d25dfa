"""MinIO shows an object in two renames. A PUT cut off between them is listed, but isn't there."""

import uuid

import pytest

from samebits.cluster.host.store_client import StoreClient
from samebits.cluster.protocol.requests import ReadLease, WriteLease
from samebits.sources import Sources
from samebits.store import open_store
from samebits.store.checkpoints.scrub import ShardLost
from samebits.store.log.lease import LEASES, Lease
from samebits.store.log.parts import checkpoint_folder
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests.store.servers import BUCKET
from tests.store.writer import Writer, load, spied


@pytest.fixture
def bucket(s3_url):
    return open_store(s3_url)


@pytest.fixture
def cut_off(minio, bucket):
    """Leaves on MinIO's drive what such a PUT does: the data, and no `xl.meta` beside it."""

    def cut_off(name):
        prefix = bucket.url.removeprefix(f"s3://{BUCKET}/")
        data = minio.folder / "data" / BUCKET / prefix / name / str(uuid.uuid4())
        data.mkdir(parents=True)
        (data / "part.1").write_bytes(b"data")
        folder, _, file = name.rpartition("/")
        assert file in bucket.list(folder) and bucket.read(name) is None

    return cut_off


def test_a_log_ends_before_an_entry_that_was_cut_off(bucket, cut_off):
    state = Writer(bucket).save(2).log.state
    cut_off(entry_name(state.entries))
    assert RunLog(bucket).state == state
    Writer(bucket).save(4)
    assert [record.step for record in RunLog(bucket).steps()] == [1, 2, 3, 4]


def test_a_shard_of_which_only_the_data_is_left_is_never_committed(bucket, cut_off):
    writer = Writer(bucket).train(2)
    shards = writer.shards(2)
    bucket.delete(shards[0].name)
    cut_off(shards[0].name)
    with pytest.raises(ShardLost):
        writer.manifest(2, shards)


def test_a_run_can_start_where_only_a_shard_that_was_cut_off_is_left(bucket, cut_off):
    cut_off(f"{checkpoint_folder(2, 1)}/a.shard")
    assert Writer(bucket).save(2).log.state.latest.step == 2


def test_a_lease_that_was_cut_off_is_free_to_take(bucket, cut_off):
    calls = []

    def counted(method, name, call):
        calls.append(method)
        assert len(calls) < 100, "It reads the lease for ever"
        return call()

    store_client = StoreClient(spied(bucket, counted), b"", Sources())
    store_client.perform(WriteLease(Lease(1, "a")))
    cut_off(f"{LEASES}/{2:012d}")
    assert store_client.perform(ReadLease()).answer == Lease(1, "a")
    assert store_client.perform(WriteLease(Lease(2, "b"))).answer == Lease(2, "b")


def test_a_collection_deletes_the_objects_beside_a_shard_that_was_cut_off(bucket, cut_off):
    first, *others = Writer(bucket, ranks=3).train(2).shards(2)
    bucket.delete(first.name)
    cut_off(first.name)
    load(bucket, Writer(bucket).save(2).log.state.latest)
    assert [bucket.size(shard.name) for shard in others] == [None, None]
