"""What a bucket answers on a bad day, from a server of the test's own."""

import pickle
import threading
import time
from functools import partial
from hashlib import md5
from http.server import ThreadingHTTPServer

import pytest

from samebits.errors import Refused, Unavailable
from samebits.store import open_store
from tests import needs
from tests.store.servers import StandIn, environment_for, use_azure

UNANSWERED = 0


class Handler(StandIn):
    """Gives the server's scripted errors first, and then takes every upload."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        self.server.begun.append(self.command)
        digest = md5()
        left = int(self.headers.get("Content-Length", 0))
        while left and (piece := self.rfile.read(min(left, 1 << 16))):
            left -= len(piece)
            digest.update(piece)
            time.sleep(self.server.pause)
        status, code = self.server.errors.pop(0) if self.server.errors else (200, "")
        self.server.requests.append(self.command)
        if status == UNANSWERED:
            self.server.over.wait()
            self.close_connection = True
            return
        body = f"<Error><Code>{code}</Code><Message>No.</Message></Error>".encode() * bool(code)
        self.server.taken += status == 200 and not left and self.command == "PUT"
        self.send_response(status)
        self.send_header("ETag", f'"{digest.hexdigest()}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_HEAD = do_DELETE = do_PUT


@pytest.fixture
def server(monkeypatch):
    needs.module("obstore")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.errors, server.taken, server.pause = [], 0, 0
        server.begun, server.requests, server.over = [], [], threading.Event()
        for name, value in environment_for(server.server_port).items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.over.set()
        server.shutdown()


@pytest.mark.parametrize(
    "error",
    [(409, "ConditionalRequestConflict"), (403, "AccessDenied"), (403, "RequestTimeTooSkewed")],
)
def test_a_passing_error_is_waited_out(server, error):
    server.errors = [error] * 4
    assert open_store("s3://runs/a").create("shard", [b"1"])
    assert (server.errors, server.taken) == ([], 1)


def test_only_a_failed_condition_means_that_the_object_exists(server):
    server.errors = [(412, "PreconditionFailed")]
    assert not open_store("s3://runs/a").create("shard", [b"1"])


def test_azure_says_that_an_object_exists_with_a_conflict_of_one_kind(server, monkeypatch):
    use_azure(monkeypatch, server.server_port)
    server.errors = [(409, "BlobAlreadyExists")]
    assert not open_store("az://runs/a").create("shard", [b"1"])
    server.errors = [(409, "OperationNotAllowedInCurrentState"), (503, "ServerBusy")]
    assert open_store("az://runs/a").create("shard", [b"1"])
    assert (server.errors, server.taken) == ([], 1)


@pytest.mark.parametrize(
    ("error", "named"),
    [
        ((400, "ExpiredToken"), "token has expired"),
        ((400, "AuthorizationHeaderMalformed"), "region is wrong"),
        ((301, "PermanentRedirect"), "region is wrong"),
        ((403, "AccessDenied"), "denied access"),
    ],
)
def test_a_lasting_error_is_refused_at_the_start_and_worth_a_retry_later(server, error, named):
    store = open_store("s3://runs/a", patience=0.05)
    server.errors = [error] * 1000
    for call in partial(store.create, parts=[b"1"]), store.read, store.list, store.size:
        with pytest.raises(Refused, match=named):
            call("a")
    server.errors = []
    store.create("a", [b"1"])
    server.errors = [error] * 1000
    with pytest.raises(Unavailable, match=named):
        pickle.loads(pickle.dumps(store)).create("b", [b"1"])


def test_a_wrong_clock_is_named_and_worth_a_retry(server):
    server.errors = [(403, "RequestTimeTooSkewed")] * 1000
    with pytest.raises(Unavailable, match="this host's clock"):
        open_store("s3://runs/a", patience=0.05).create("a", [b"1"])


def impatient(patience, timeout=0.5):
    store = open_store("s3://runs/a", patience)
    store.timeout = timeout
    return pickle.loads(pickle.dumps(store)).known_to_work(patience)


@pytest.mark.slow
def test_an_upload_may_outlast_the_wait_for_an_answer(server):
    server.pause = 0.15
    assert impatient(patience=0).create("shard", [bytes(1 << 20)])
    assert 1 <= server.taken <= server.begun.count("PUT") <= 2  # It is sent a second time at most.


@pytest.mark.parametrize(("size", "sent"), [(1, ["PUT", "PUT"]), (1 << 20, ["PUT", "HEAD", "PUT"])])
def test_an_unanswered_request_is_sent_again_after_a_time_out(server, size, sent):
    server.errors = [(UNANSWERED, "")]
    assert impatient(patience=0.5).create("a", [bytes(size)])
    assert (server.requests, server.taken) == (sent, 1)


@pytest.mark.parametrize(("size", "sent"), [(1, ["PUT", "PUT"]), (1 << 20, ["PUT", "HEAD"])])
def test_a_store_that_stays_silent_is_given_two_time_outs(server, size, sent):
    server.errors = [(UNANSWERED, "")] * 100
    with pytest.raises(Unavailable, match="doesn't answer"):
        impatient(patience=0.5).create("a", [bytes(size)])
    assert server.requests == sent


def test_a_redirect_is_no_wrong_region_once_any_request_has_worked(server):
    store = open_store("s3://runs/a", patience=0.05)
    store.read("a")
    server.errors = [(302, "")] * 1000
    with pytest.raises(Unavailable):
        store.delete("a")


@pytest.mark.slow
def test_a_shards_read_may_queue_for_longer_than_the_wait_for_an_answer(server, monkeypatch):
    def queued(handler):
        time.sleep(2)
        handler.send_response(206)
        headers = {"ETag": f'"{0:032}"', "Content-Range": "bytes 0-3/4", "Content-Length": "4"}
        for header in headers.items():
            handler.send_header(*header)
        handler.end_headers()
        handler.wfile.write(b"data")

    monkeypatch.setattr(Handler, "do_GET", queued)
    assert impatient(patience=0).read_into("shard", 0, [data := bytearray(4)]) == 4
    assert data == b"data"
