"""A reply counts only if it shows that the store made it, and one reply proves no damage."""

import threading
from hashlib import md5
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, quote, unquote, urlsplit

import pytest

from samebits.cluster.host import writers
from samebits.data import bucket
from samebits.data.chunks import CheckedFiles, Extent
from samebits.errors import Damaged, Refused, Unavailable
from samebits.store import open_store, probe
from samebits.store.backends import files
from tests import needs
from tests.store.servers import BUCKET, Minio, environment_for

WHEN = "<LastModified>2026-01-01T00:00:00.000Z</LastModified>"
TYPES = ["text/html", "application/json", "text/plain; charset=utf-8"]


def page(kind="text/html", status=200):
    body = b"<html><body>Back soon.</body></html>" if kind == "text/html" else b'"Back soon."'
    return status, body, {"Content-Type": kind, "ETag": '"65a1-4c"'}


def own(status, body=b"", **headers):
    return status, body, {"x-amz-request-id": "1", **headers}


def error(status, code):
    return own(status, f"<Error><Code>{code}</Code></Error>".encode())


class Gateway(BaseHTTPRequestHandler):
    """A bucket in memory. The server's `rule` may answer a request in its place."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, body, headers = self.server.rule(self) or self.stores_answer()
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_PUT = do_HEAD = do_DELETE = do_GET

    def stores_answer(self):
        url, objects = urlsplit(self.path), self.server.objects
        key = unquote(url.path.removeprefix("/runs/"))
        if url.path.startswith("/minio/"):
            return own(self.server.health, **{"X-Minio-Write-Quorum": self.server.quorum})
        if "list-type" in url.query:
            return self.listing({name: values[0] for name, values in parse_qs(url.query).items()})
        if "tagging" in url.query:
            self.server.synced.append(key)
            return own(204)
        if self.command == "PUT":
            if key in objects and self.headers["If-None-Match"]:
                return error(412, "PreconditionFailed")
            objects[key] = self.body
        if (data := objects.get(key)) is None:
            return error(404, "NoSuchKey")
        headers = {"ETag": f'"{md5(data + self.server.salt).hexdigest()}"'}
        headers["Content-Type"] = self.server.kind
        if span := self.headers["Range"]:
            first, last = map(int, span.removeprefix("bytes=").split("-"))
            headers["Content-Range"] = f"bytes {first}-{last}/{len(data)}"
            return own(206, data[first : last + 1], **headers)
        return own(200, data * (self.command != "PUT"), **headers)

    def listing(self, query):
        prefix, after = query.get("prefix", ""), query.get("continuation-token", "")
        objects = self.server.objects
        keys = sorted(key for key in objects if key.startswith(prefix) and key > after)
        text = f"<IsTruncated>{str(len(keys) > 1000).lower()}</IsTruncated>"
        if len(keys) > 1000:
            text += f"<NextContinuationToken>{keys[999]}</NextContinuationToken>"
        if is_encoded := "encoding-type" in query:
            text += "<EncodingType>url</EncodingType>"
        for key in keys[:1000]:
            name = quote(key) if is_encoded else key.replace("\r", "&#13;")
            text += f"<Contents><Key>{name}</Key>{WHEN}<Size>{len(objects[key])}</Size></Contents>"
        return own(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def gateway(monkeypatch):
    needs.module("obstore")
    needs.module("botocore")
    with ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
        server.objects, server.synced, server.rule = {}, [], lambda request: None
        server.health, server.quorum, server.salt = 200, 1, b""
        server.kind = "binary/octet-stream"
        for name, value in environment_for(server.server_port).items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def at_first(gateway, sign, answer, times=1):
    """The first requests with `sign` in their line get another answer. Returns how many are due."""
    left = [answer] * times

    def rule(request):
        if sign in request.requestline and left:
            return left.pop()(request) if callable(answer) else left.pop()
        return None

    gateway.rule = rule
    return left


def flipped(request):
    status, body, headers = request.stores_answer()
    return status, bytes([body[0] ^ 1]) + body[1:], headers


@pytest.mark.parametrize("kind", TYPES)
@pytest.mark.parametrize("size", [12, 1 << 20])
@pytest.mark.parametrize("salt", [b"", b"With KMS, an ETag is no MD5."])
def test_a_page_is_not_taken_for_a_stored_file(gateway, kind, size, salt):
    store, gateway.salt = open_store("s3://runs/a"), salt
    at_first(gateway, "/runs/", page(kind), times=2)
    store.create("new", [bytes(size)])
    assert gateway.objects["a/new"] == bytes(size)
    at_first(gateway, "PUT", page(kind))
    store.replace("new", b"1" * size)
    assert gateway.objects["a/new"] == b"1" * size


@pytest.mark.parametrize("kind", TYPES)
@pytest.mark.parametrize("times", [1, 2, 5])
@pytest.mark.parametrize("stored_as", ["binary/octet-stream", "application/json"])
def test_a_page_is_not_taken_for_a_files_content(gateway, kind, times, stored_as):
    store, gateway.objects["a/file"], gateway.kind = open_store("s3://runs/a"), b"{}", stored_as
    for ask, name, right in (store.read, "file", b"{}"), (store.size, "none", None):
        at_first(gateway, "/runs/", page(kind), times)
        assert ask(name) == right


@pytest.mark.parametrize("times", [1, 2])
def test_a_page_is_not_taken_for_the_end_of_a_listing(gateway, times, monkeypatch):
    monkeypatch.setattr(bucket, "sleep", lambda _: None)
    monkeypatch.setattr(bucket, "monotonic", lambda: 0)
    gateway.objects |= {f"a/web/{number:04d}.npy": b"1" for number in range(1200)}
    at_first(gateway, "continuation-token", page(), times)
    assert len(open_store("s3://runs/a").files("web")) == 1200
    at_first(gateway, "continuation-token", page(), times)
    assert len(bucket.matching("s3://runs/a/web/*.npy")) == 1200


def test_a_long_listing_names_a_virtual_hosts_bucket_only_once(gateway, monkeypatch):
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")
    gateway.objects |= {f"a/web/{number:04d}": b"1" for number in range(1200)}
    at_first(gateway, "/runs", error(404, "NoSuchKey"), times=100)
    assert len(open_store("s3://runs/a", patience=0).files("web")) == 1200


def test_an_odd_name_hides_no_file_beside_it(gateway):
    gateway.objects |= {"web/Icon\r": b"", "web/a.npy": b"1"}
    assert [each.name for each in bucket.matching("s3://runs/web/*.npy")] == ["a.npy"]


@pytest.mark.parametrize(
    ("sign", "status"), [("health", 200), ("health", 404), ("health", 500), ("tagging", 200)]
)
def test_a_page_turns_no_sync_off(gateway, sign, status):
    gateway.quorum = 3
    left = at_first(gateway, sign, page(status=status))
    open_store("s3://runs/a").create("new", [b"1"])
    assert gateway.synced == ["a/new"] and not left


@pytest.mark.parametrize("answer", [error(405, "MethodNotAllowed"), own(501)])
def test_a_store_without_tags_works_behind_a_proxy_that_hides_the_health_page(gateway, answer):
    answers = {"health": page(status=404), "tagging": answer}
    gateway.rule = lambda request: next((answers[x] for x in answers if x in request.path), None)
    assert open_store("s3://runs/a", patience=0).create("new", [b"1"])


@pytest.mark.parametrize("first", [b"ours", b"another's"])
def test_one_misread_does_not_change_who_has_claimed_a_file(gateway, first):
    gateway.objects["a/slot"] = first
    left = at_first(gateway, "GET /runs/a/slot", flipped)
    assert open_store("s3://runs/a").claim("slot", b"ours") == first and not left


def test_one_misread_does_not_make_a_token_file_changed(gateway):
    gateway.objects["tokens"] = data = bytes(range(200))
    checked = CheckedFiles([Extent(bucket.named("s3://runs/tokens"), 0, len(data))])
    checked.seal()
    left = at_first(gateway, "GET /runs/tokens", flipped)
    assert checked.read(0, 0, 200) == data and not left


def test_a_lost_request_for_a_token_file_is_sent_again(gateway, monkeypatch):
    def request(_):
        clock.append(clock[-1] + 30)
        if len(clock) == 2:
            raise TimeoutError
        return "answer"

    clock = [0]
    monkeypatch.setattr(bucket, "monotonic", lambda: clock[-1])
    assert bucket._Bucket("s3://runs").ask("tokens", request, 3) == "answer"


@pytest.mark.parametrize(("health", "verdict"), [(503, Unavailable), (200, Damaged)])
def test_no_file_is_damaged_while_minio_lacks_drives(gateway, monkeypatch, health, verdict):
    monkeypatch.setattr(files, "PATIENCE", 0)
    gateway.objects["a/specs/first.json"], gateway.health = b"{}", health
    at_first(gateway, "/log/", error(503, "SlowDownRead"), times=1000)
    with pytest.raises(verdict):
        open_store("s3://runs/a", patience=0).read("log/000000/000000003.json")


@pytest.mark.parametrize(("status", "times"), [(403, 10**4), (403, 1), (500, 10**4)])
def test_only_a_lasting_denial_shows_that_a_host_may_not_write(gateway, status, times):
    at_first(gateway, "PUT", error(status, "AccessDenied" if status == 403 else "Internal"), times)
    lasts = (status, times) == (403, 10**4)
    assert writers.is_denied(open_store("s3://runs/a"), b"key", 0.1 if lasts else 20) == lasts


@pytest.mark.slow
@pytest.mark.parametrize("sign", ["races", "list of uploads"])
@pytest.mark.parametrize("pools", [["a{1...8}"], ["a{1...4}", "b{1...4}"]])
def test_a_minio_with_several_pools_is_always_refused(tmp_path, monkeypatch, pools, sign):
    if sign == "races":  # as with keys that may not list uploads
        monkeypatch.setattr("samebits.store.backends.minio.lists_as_several_pools", lambda *_: None)
    else:  # The list alone must tell, as it does of a pool that gets no new objects.
        monkeypatch.setattr("samebits.store.backends.bucket._RACERS", 0)  # so a race would fail
    server = Minio(tmp_path, [tmp_path / each for each in pools], on_one_disk=True).start()
    try:
        store = open_store(server.use(monkeypatch))
        session = needs.module("botocore.session").Session({"profile": (None, None, None, None)})
        endpoint = server.environment["AWS_ENDPOINT_URL"]
        session.create_client("s3", endpoint_url=endpoint).create_bucket(Bucket=BUCKET)
        for _ in range(4):
            if len(pools) == 1:
                probe(store)
            else:
                with pytest.raises(Refused, match="several pools"):
                    probe(store)
    finally:
        server.stop()


@pytest.mark.parametrize("denial", [error(403, "AccessDenied"), error(501, "NotImplemented")])
@pytest.mark.parametrize("pools", [1, 2])
def test_keys_that_may_not_list_uploads_race_them(gateway, monkeypatch, denial, pools):
    def rule(request):
        requests.append((request.command, request.path))
        if "uploads" in urlsplit(request.path).query:
            return denial
        with lock:
            if pools > 1 and request.command == "PUT":  # It goes to a pool that lacks the name.
                gateway.objects.clear()
            return request.stores_answer()

    requests, lock, gateway.quorum, gateway.rule = [], threading.Lock(), 2, rule
    backend = open_store("s3://runs/a").backend
    monkeypatch.setattr(backend, "delete", lambda name: None)  # which this gateway lacks
    assert backend.has_several_pools("probe") == (pools > 1)
    assert [command for command, path in requests if "uploads" in path] == ["GET"]
    assert requests.count(("PUT", "/runs/a/probe/0")) > 1
