"""A store that asks for fewer requests is waited for. It denies nothing, and nothing is damaged."""

import pytest

from samebits.data import bucket
from samebits.errors import Throttled
from samebits.store import open_store
from tests.store.servers import use_azure
from tests.store.test_rejections import server  # noqa: F401

ANSWERS = [
    ("s3", 503, "SlowDown"),
    ("s3", 503, "ServiceUnavailable"),
    ("s3", 503, ""),
    ("s3", 400, "KMS.ThrottlingException"),
    ("s3", 400, "RequestTimeout"),
    ("s3", 403, "RequestThrottled"),
    ("s3", 429, "TooManyRequests"),
    ("s3", 509, "BandwidthLimitExceeded"),
    ("az", 503, "ServerBusy"),
    ("az", 500, "OperationTimedOut"),
]
REQUESTS = [
    lambda backend: backend.create("a", [memoryview(b"1")], False),
    lambda backend: backend.create("a", [memoryview(bytes(1 << 17))], False),
    lambda backend: backend.replace("a", b"1"),
    lambda backend: backend.read("a", 1),
    lambda backend: backend.read_range("a", 0, 1),
    lambda backend: backend.size("a"),
    lambda backend: backend.list("a", True),
    lambda backend: backend.delete("a"),
]


@pytest.mark.parametrize(("scheme", "status", "code"), ANSWERS)
def test_every_request_knows_throttling(server, monkeypatch, scheme, status, code):  # noqa: F811
    use_azure(monkeypatch, server.server_port)
    backend = open_store(f"{scheme}://runs/a").backend
    server.errors = [(status, code)] * 1000
    for request in REQUESTS:
        with pytest.raises(Throttled):
            request(backend)


def test_azures_time_out_is_an_answer_and_not_a_silence(server, monkeypatch):  # noqa: F811
    use_azure(monkeypatch, server.server_port)
    server.errors = [(500, "OperationTimedOut")] * 12
    assert open_store("az://runs/a").create("shard", [b"1"])


def test_token_files_wait_for_it_from_the_first_request(server, monkeypatch):  # noqa: F811
    slept = []
    monkeypatch.setattr(bucket, "sleep", slept.append)
    monkeypatch.setattr(bucket, "monotonic", lambda: sum(slept))
    server.errors = [(400, "KMS.ThrottlingException")] * 20
    assert bucket._Bucket("s3://runs").ask("a", lambda client: client.size("a"), 3) == 0
    assert sum(slept) == 10
