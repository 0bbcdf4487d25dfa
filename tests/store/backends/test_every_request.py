"""Rules that hold for each request to a bucket, whichever client makes it."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress

import pytest

from samebits.data.formats import find_anywhere
from samebits.errors import Refused, Unavailable
from samebits.store import open_store, probe
from tests.store.backends.mock_s3 import error, s3  # noqa: F401
from tests.store.servers import use_azure

PAGES = {
    "html": (b"<html><body><p>Back soon.</p></body></html>", "text/html"),
    "bare": (b"<html></html>", "text/html"),
    "json": (b'{"message": "Back soon."}', "application/json"),
    "text": (b"Back soon.", "text/plain"),
    "of no known type": (b"Back soon.", "application/octet-stream"),
}
FILES = {"a/web/0": b"zero", "a/web/1": b"one", "a/web/2": b"two", "a/web/in/3": b"three"}


def page(request, name):
    """As a web server gives a file of its own: with an ETag, and by range if so asked."""
    body, kind = PAGES[name]
    return request.served(body, {"Content-Type": kind, "ETag": '"65a1-4c"'})


def filled(server):
    server.objects.clear()
    server.page_size = 2
    for key, data in FILES.items():
        server.put(key, data)
    return server.objects


def read_into(backend):
    buffer = bytearray(3)
    return backend.read_into("web/0", 1, [memoryview(buffer)]), buffer


REQUESTS = {
    "list": lambda backend: sorted(backend.list("web", True)),
    "details": lambda backend: backend.details("web/in"),
    "read": lambda backend: backend.read("web/0", 100),
    "read a part": lambda backend: backend.read("web/0", 2),
    "read nothing": lambda backend: backend.read("web/9", 100),
    "range": read_into,
    "size": lambda backend: backend.size("web/0"),
    "create": lambda backend: backend.create("web/9", [memoryview(b"nine")], False),
    "create again": lambda backend: backend.create("web/0", [memoryview(b"new")], False),
    "replace": lambda backend: backend.replace("web/0", b"new"),
    "delete": lambda backend: backend.delete("web/0"),
    "delete a folder": lambda backend: backend.delete("web"),
}


def outcome(server, backend, request):
    objects = filled(server)
    return REQUESTS[request](backend), {key: data for key, (data, _) in objects.items()}


@pytest.mark.parametrize("request_name", REQUESTS)
@pytest.mark.parametrize("kind", PAGES)
def test_whichever_replies_are_pages_the_result_is_right_or_a_failure(s3, kind, request_name):  # noqa: F811
    backend = open_store("s3://runs/a").backend
    s3.is_encrypted = True
    right = outcome(s3, backend, request_name)
    for pages in range(1, 32):  # each choice among the first five replies
        turns = iter([pages >> turn & 1 for turn in range(5)])
        s3.rule = lambda sent, turns=turns: next(turns, None) and page(sent, kind)
        with suppress(OSError):
            assert outcome(s3, backend, request_name) == right, f"{pages:b}"


@pytest.mark.parametrize("kind", PAGES)
def test_no_request_to_azure_takes_a_page(s3, monkeypatch, kind):  # noqa: F811
    use_azure(monkeypatch, s3.server_port)
    backend, s3.rule = open_store("az://runs/a").backend, lambda sent: page(sent, kind)
    for request in REQUESTS.values():
        with pytest.raises(OSError):
            request(backend)


def test_a_page_is_not_taken_for_a_deletion_in_azure(s3, monkeypatch):  # noqa: F811
    use_azure(monkeypatch, s3.server_port)
    empty = 200, b"<EnumerationResults><Blobs/></EnumerationResults>", {}
    s3.rule = lambda sent: empty if sent.command == "GET" else page(sent, "html")
    with pytest.raises(OSError):
        open_store("az://runs/a").backend.delete("file")


@pytest.mark.parametrize("kind", ["text/html", "application/octet-stream"])
def test_no_page_is_taken_for_tokens(s3, kind):  # noqa: F811
    s3.put("tokens", b"0123456789")
    (file,) = find_anywhere("s3://runs/tokens")
    headers = {"Content-Type": kind, "ETag": '"65a1-4c"'}
    s3.rule = lambda sent: sent.key and sent.served(b"Back soon.", headers)
    with pytest.raises(Unavailable, match="web page"):
        file.read(2, 6)


@pytest.mark.parametrize("ignored", ["prefix", "continuation-token"])
def test_a_caches_copy_of_another_listing_is_no_answer(s3, ignored):  # noqa: F811
    filled(s3)
    s3.rule = lambda sent: sent.query.update({ignored: ""})
    with pytest.raises(Unavailable, match="listing"):
        open_store("s3://runs/a", patience=0).list("web")


def test_files_with_a_content_type_cost_one_listing_between_them(s3):  # noqa: F811
    filled(s3)
    store, s3.kind, s3.page_size = open_store("s3://runs/a"), "application/json", 1000
    assert [store.read(f"web/{number}") for number in range(3)] == [b"zero", b"one", b"two"]
    assert len(s3.requests) == 4


def test_a_jobs_files_with_a_content_type_are_not_remembered_for_good(s3, monkeypatch):  # noqa: F811
    monkeypatch.setattr("samebits.store.backends.bucket.MOST_VOUCHED", 10)
    filled(s3)
    store, s3.kind = open_store("s3://runs/a"), "application/json"
    assert store.read("web/0") == b"zero"
    for step in range(30):
        s3.put(f"a/checkpoints/{step}/file", b"sums")
        assert store.read(f"checkpoints/{step}/file") == b"sums"
    assert "web/1" in store.backend._vouched and len(store.backend._vouched) < 15


def use_everything(server):
    filled(server)
    probe(store := open_store("s3://runs/a", patience=0))
    assert len(store.list("web")) == 4
    store.delete("web")
    assert not server.objects


@pytest.mark.parametrize("value", ["true", "requester"])
def test_every_request_says_that_the_requester_pays(s3, monkeypatch, value):  # noqa: F811
    monkeypatch.setenv("AWS_REQUEST_PAYER", value)
    s3.rule = lambda sent: not sent.headers["x-amz-request-payer"] and error(403, "AccessDenied")
    use_everything(s3)
    for number in range(1001):
        s3.put(f"a/long/{number}", b"")
    s3.page_size = 1000
    assert len(open_store("s3://runs/a", patience=0).list("long")) == 1001


def test_no_request_to_a_public_bucket_is_signed(s3, monkeypatch):  # noqa: F811
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "yes")
    s3.rule = lambda sent: sent.headers["Authorization"] and error(403, "InvalidAccessKeyId")
    use_everything(s3)


def test_a_server_without_bulk_deletes_gets_none(s3, monkeypatch):  # noqa: F811
    monkeypatch.setenv("AWS_DISABLE_BULK_DELETE", "true")
    s3.rule = lambda sent: sent.command == "POST" and error(501, "NotImplemented")
    use_everything(s3)


@pytest.mark.parametrize(("exempt", "proxied"), [("none.invalid", True), ("127.0.0.0/8", False)])
def test_every_request_takes_the_same_way(s3, monkeypatch, exempt, proxied):  # noqa: F811
    """The server is its own proxy, which is sent whole addresses."""
    for name in "http_proxy", "HTTP_PROXY":
        monkeypatch.setenv(name, f"http://127.0.0.1:{s3.server_port}")
    for name in "no_proxy", "NO_PROXY":
        monkeypatch.setenv(name, exempt)
    ways = set()
    s3.rule = lambda sent: ways.add(sent.path.startswith("http://"))
    use_everything(s3)
    assert ways == {proxied}


@pytest.mark.parametrize("miss", [(500, b"", {}), (200, b"<html></html>", {})])
def test_every_request_has_the_roles_keys_after_a_missed_look(s3, monkeypatch, tmp_path, miss):  # noqa: F811
    def metadata(sent):
        if not sent.path.startswith("/latest/"):
            is_signed = "of-the-role" in sent.headers.get("Authorization", "")
            return not is_signed and error(403, "AccessDenied")
        return 200, json.dumps(keys).encode() if sent.path.endswith("/role") else b"role", {}

    keys = {"AccessKeyId": "of-the-role", "SecretAccessKey": "dummy", "Token": "dummy"}
    keys["Expiration"] = "2999-01-01T00:00:00Z"
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(name)
    for number in range(1001):
        s3.put(f"a/long/{number}", b"1")
    store, s3.rule = open_store("s3://runs/a", patience=0), lambda sent: miss
    with pytest.raises(Unavailable):
        store.list("long")
    s3.rule = metadata
    assert len(store.list("long")) == 1001
    assert store.read("long/0") == b"1"


@pytest.mark.parametrize(
    "answer",
    [error(503, "SlowDown"), error(500, "InternalError"), error(400, "RequestTimeout")]
    + [(status, b"<html></html>", {}) for status in (429, 502)],
)
def test_a_failure_of_the_health_page_is_neither_final_nor_remembered(s3, answer):  # noqa: F811
    def rule(sent):
        if "tagging" in sent.query:
            return error(403, "AccessDenied")
        return is_failing and sent.path.startswith("/minio/") and answer

    store, s3.rule, is_failing = open_store("s3://runs/a", patience=0), rule, True
    with pytest.raises(Unavailable):
        store.create("first", [b"1"])
    is_failing = False
    assert store.create("second", [b"1"])


@pytest.mark.parametrize(
    ("scheme", "answer", "verdict", "words"),
    [
        ("s3", error(400, "InvalidRequest", "It needs Content-MD5"), Refused, "AWS_CHECKSUM"),
        ("s3", error(400, "KMS.DisabledException"), Refused, "KMS.DisabledException"),
        ("s3", error(405, "MethodNotAllowed"), Refused, "MethodNotAllowed"),
        ("s3", error(400, "BadDigest"), Unavailable, "No"),
        ("s3", error(409, "ConditionalRequestConflict"), Unavailable, "No"),
        ("s3", (400, b"<html></html>", {}), Unavailable, "400"),
        ("az", error(400, "UnsupportedHeader"), Refused, "UnsupportedHeader"),
        ("az", error(409, "BlobImmutableDueToPolicy"), Refused, "Immutable"),
    ],
)
def test_only_the_stores_own_objection_is_final(s3, monkeypatch, scheme, answer, verdict, words):  # noqa: F811
    use_azure(monkeypatch, s3.server_port)
    s3.rule = lambda sent: answer
    store = open_store(f"{scheme}://runs/a", patience=0)
    for request in store.list, store.delete, lambda name: store.create(name, [b"1"]):
        with pytest.raises(verdict, match=words):
            request("a")


def test_a_limit_on_uploads_is_final_though_small_ones_work(s3):  # noqa: F811
    s3.rule = lambda sent: len(sent.body) > 1000 and (413, b"<html></html>", {})
    probe(store := open_store("s3://runs/a", patience=0))
    with pytest.raises(Refused, match="over a limit"):
        store.create("shard", [bytes(1001)])


def test_uploads_to_amazon_have_the_checksum_that_an_object_lock_demands(s3, monkeypatch):  # noqa: F811
    """It only reads the client's settings, since a request would go to Amazon."""
    for name in "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT":
        monkeypatch.delenv(name, raising=False)
    assert open_store("s3://runs/a").backend._client.config["checksum_algorithm"] == "sha256"


def test_hosts_that_start_together_write_no_common_object(s3):  # noqa: F811
    s3.is_encrypted = True
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: probe(open_store("s3://runs/a")), range(4)))
    assert {key.split("/")[1] for method, key in s3.requests if method == "PUT"} == {"probes"}


def test_a_replacement_that_another_writer_outdates_at_once_has_worked(s3):  # noqa: F811
    def rule(sent):
        if sent.command == "HEAD":
            s3.put(sent.key, b"another's")

    s3.is_encrypted, s3.rule = True, rule
    open_store("s3://runs/a", patience=0).replace("shared", b"ours")
    assert s3.requests.count(("PUT", "a/shared")) == 2


@pytest.mark.parametrize("status", ["404 The specified blob does not exist.", "403 Forbidden"])
def test_azures_word_on_each_blob_of_a_deletion_is_understood(s3, monkeypatch, status):  # noqa: F811
    part = f"Content-Type: application/http\r\nContent-ID: 0\r\n\r\nHTTP/1.1 {status}\r\n\r\n"
    kind = {"Content-Type": "multipart/mixed; boundary=part"}
    replies = {
        "GET": (200, b"<EnumerationResults><Blobs/></EnumerationResults>", {}),
        "POST": (202, f"--part\r\n{part}\r\n--part--\r\n".encode(), kind),
    }
    use_azure(monkeypatch, s3.server_port)
    s3.rule = lambda sent: replies[sent.command]
    with pytest.raises(Refused, match="denied") if "403" in status else nullcontext():
        open_store("az://runs/a", patience=0).delete("file")
    assert [method for method, _ in s3.requests] == ["GET", "POST"]
