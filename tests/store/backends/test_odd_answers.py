"""Answers that look like a success, or like the store's own word, and are not."""

import re
import threading
from base64 import b64encode
from hashlib import md5
from http.server import ThreadingHTTPServer

import pytest

from samebits.errors import Refused, Unavailable
from samebits.store import open_store
from tests import needs
from tests.store.servers import StandIn, environment_for
from tests.store.test_rejections import server  # noqa: F401

KEY = "<Key>a/folder/file</Key>"
WHEN = "<LastModified>2026-01-01T00:00:00.000Z</LastModified>"


@pytest.mark.parametrize(
    "errors", [[(412, "")] * 10, [(412, ""), (404, "NoSuchKey"), (404, "NoSuchKey")]]
)
def test_a_gateways_412_does_not_say_that_an_object_exists(server, errors):  # noqa: F811
    server.errors = list(errors)
    assert open_store("s3://runs/a").create("shard", [b"1"])
    assert (server.errors, server.taken) == ([], 1)


def test_a_bare_412_is_believed_if_the_object_is_there(server):  # noqa: F811
    server.errors = [(412, "")]
    assert not open_store("s3://runs/a").create("shard", [b"1"])


class Deleter(StandIn):
    """Holds one object. Its deletion needs an MD5, as on older servers, and is answered with a
    `refusal`, or with 200 and the scripted error for that key."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        if "?" not in self.path:
            return self.reply("")
        version = f"<Version>{KEY}<VersionId>1</VersionId></Version>" * self.server.there
        found = f"<Contents>{KEY}{WHEN}<Size>1</Size></Contents>" * self.server.there
        is_of_versions = "?versions" in self.path
        root, items = ("ListVersions", version) if is_of_versions else ("ListBucket", found)
        return self.reply(f"<{root}Result><IsTruncated>false</IsTruncated>{items}</{root}Result>")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        keys = "".join(f"<Deleted>{key}</Deleted>" for key in re.findall("<Key>.*?</Key>", body))
        if KEY not in body or self.server.versioned != ("VersionId" in body):
            return self.reply(f"<DeleteResult>{keys}</DeleteResult>")
        if self.headers["Content-MD5"] != b64encode(md5(body.encode()).digest()).decode():
            return self.reply("<Error><Code>MissingContentMD5</Code></Error>", 400)
        if self.server.refusal:
            status, code = self.server.refusal
            return self.reply(f"<Error><Code>{code}</Code></Error>", status)
        if self.server.codes:
            error = f"{KEY}<Code>{self.server.codes.pop()}</Code><Message>No.</Message>"
            return self.reply(f"<DeleteResult><Error>{error}</Error></DeleteResult>")
        self.server.there = False
        return self.reply(f"<DeleteResult>{keys}</DeleteResult>")

    do_HEAD = do_GET

    def reply(self, text, status=200):
        self.send_response(status)
        self.send_header("ETag", f'"{md5(b"1").hexdigest()}"')
        self.send_header("Content-Length", str(len(text)))
        if self.server.versioned:
            self.send_header("x-amz-version-id", "1")
        self.end_headers()
        self.wfile.write(text.encode())


@pytest.fixture
def deleter(monkeypatch):
    needs.module("obstore")
    needs.module("botocore")
    with ThreadingHTTPServer(("127.0.0.1", 0), Deleter) as deleter:
        for name, value in environment_for(deleter.server_port).items():
            monkeypatch.setenv(name, value)
        deleter.there, deleter.refusal = True, None
        threading.Thread(target=deleter.serve_forever, args=(0.01,)).start()
        yield deleter
        deleter.shutdown()


@pytest.mark.parametrize("versioned", [False, True])
def test_a_key_that_a_delete_fails_for_is_tried_again(deleter, versioned):
    deleter.versioned, deleter.codes = versioned, ["InternalError"] * 1000
    with pytest.raises(Unavailable):
        open_store("s3://runs/a", patience=0.05).delete("folder")
    deleter.codes = ["InternalError", "SlowDown"]
    open_store("s3://runs/a").delete("folder")
    assert not deleter.there


def test_a_version_that_may_not_be_deleted_stays(deleter):
    deleter.versioned, deleter.codes = True, ["AccessDenied"] * 1000
    open_store("s3://runs/a").delete("folder")
    assert deleter.there


@pytest.mark.parametrize(
    ("refusal", "codes", "verdict"),
    [
        ((429, "TooManyRequests"), [], Unavailable),
        ((400, "MalformedXML"), [], Refused),
        ((403, "InvalidAccessKeyId"), [], Refused),
        (None, ["Unheard"] * 1000, Unavailable),
    ],
)
def test_no_other_failure_to_delete_a_version_is_swallowed(deleter, refusal, codes, verdict):
    deleter.versioned, deleter.refusal, deleter.codes = True, refusal, codes
    with pytest.raises(verdict, match=refusal[1] if refusal else "Unheard"):
        open_store("s3://runs/a", patience=0).delete("folder")


def test_keys_that_may_not_delete_are_refused(deleter):
    deleter.versioned, deleter.codes = False, ["AccessDenied"] * 1000
    with pytest.raises(Refused, match="denied access"):
        open_store("s3://runs/a", patience=0).delete("folder")
