"""An S3 bucket in memory, behind a gateway whose `rule` may answer a request in its place."""

import os
import re
import threading
from hashlib import md5
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest

from tests import needs
from tests.store.servers import environment_for

WHEN = "<LastModified>2026-01-01T00:00:00.000Z</LastModified>"


def error(status, code, text="No."):
    body = f"<Error><Code>{code}</Code><Message>{text}</Message></Error>"
    return status, body.encode(), {"x-amz-request-id": "1"}


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path).removeprefix("/runs").lstrip("/")
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with self.server.lock:
            self.server.requests.append((self.command, self.key or self.query.get("prefix")))
            status, body, headers = self.server.rule(self) or self.answer()
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_PUT = do_HEAD = do_POST = do_DELETE = do_GET

    def answer(self):
        objects, key = self.server.objects, self.key
        if "list-type" in self.query:
            return 200, self.listing().encode(), {}
        if self.command == "POST":
            keys = re.findall("<Key>(.*?)</Key>", self.body.decode())
            for each in keys:
                objects.pop(each, None)
            done = "".join(f"<Deleted><Key>{each}</Key></Deleted>" for each in keys)
            return 200, f"<DeleteResult>{done}</DeleteResult>".encode(), {}
        if self.command == "DELETE":
            if not self.query:
                objects.pop(key, None)
            return 204, b"", {}
        if self.command == "PUT":
            if key in objects and self.headers["If-None-Match"]:
                return error(412, "PreconditionFailed")
            return 200, b"", {"ETag": self.server.put(key, self.body)}
        if key not in objects:
            return error(404, "NoSuchKey")
        data, tag = objects[key]
        return self.served(data, {"ETag": tag, "Content-Type": self.server.kind})

    def served(self, data, headers):
        """`data`, or the range of it that was asked for."""
        if not (span := self.headers["Range"]):
            return 200, data, headers
        first, last = map(int, span.removeprefix("bytes=").split("-"))
        last = min(last, len(data) - 1)
        where = {"Content-Range": f"bytes {first}-{last}/{len(data)}"}
        return 206, data[first : last + 1], headers | where

    def listing(self):
        prefix, found = self.query["prefix"], {}
        for key, (data, tag) in self.server.objects.items():
            if not key.startswith(prefix):
                continue
            inner, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in self.query:
                folder = f"{prefix}{inner}/"
                found[folder] = f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>"
            else:
                facts = f"{WHEN}<Size>{len(data)}</Size><ETag>{tag}</ETag>"
                found[key] = f"<Contents><Key>{key}</Key>{facts}</Contents>"
        left = sorted(key for key in found if key > self.query.get("continuation-token", ""))
        page = left[: self.server.page_size]
        text = f"<Prefix>{prefix}</Prefix><IsTruncated>{str(page != left).lower()}</IsTruncated>"
        if page != left:
            text += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        return f"<ListBucketResult>{text}{''.join(map(found.get, page))}</ListBucketResult>"

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.requests, self.lock = {}, [], threading.Lock()
        self.rule = lambda request: None
        self.kind, self.page_size, self.is_encrypted = "binary/octet-stream", 1000, False

    def put(self, key, data):
        """With encryption, each upload gets an ETag of its own."""
        tag = f'"{md5(os.urandom(16) if self.is_encrypted else data).hexdigest()}"'
        self.objects[key] = data, tag
        return tag


@pytest.fixture
def s3(monkeypatch):
    needs.module("obstore")
    needs.module("botocore")
    with Server() as server:
        for name, value in environment_for(server.server_port).items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()
