"""Writes a user's files to S3. Each call may be repeated, whatever became of the last try.

A file's parts are sent ahead, and no listing shows it until one small request completes it.
Every object bears the hash of its bytes, by which a writer knows its own after a lost reply.
"""

import hashlib
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol, TypeVar
from xml.etree.ElementTree import Element, SubElement, tostring

from blake3 import blake3

from samebits.store.backends.aws import encryption_headers
from samebits.store.backends.failures import NOT_STORED, PAGE
from samebits.store.backends.listings import bare_etag
from samebits.store.backends.s3_requests import Failed, Requests

Result = TypeVar("Result")

_HASH = "x-amz-meta-blake3"
_NO_UPLOAD = "NoSuchUpload"
_NO_PARTS = ("NotImplemented", "MethodNotAllowed", "NoSuchKey")
_OVERTAKEN = ("PreconditionFailed", "NoSuchKey", _NO_UPLOAD)


class Send(Protocol):
    def __call__(
        self, request: Callable[[Requests], Result], long_for: str | None = None
    ) -> Result:
        """Makes a request. It may take long if it carries or joins the bytes of a named file."""


class Uploads:
    """A write is made only `over` the object with that ETag. None means only if there is none."""

    def __init__(self, send: Send, sync: Callable[[str], None]) -> None:
        self._send, self._sync = send, sync

    def put(self, name: str, data: bytes, over: str | None) -> bool:
        """Writes a small file. Returns whether it is there, and not another writer's."""
        digest = blake3(data).hexdigest()
        headers = {_HASH: digest, **_condition(over), **encryption_headers()}
        md5 = hashlib.md5(data, usedforsecurity=False).hexdigest()
        return self._write(
            name, lambda x: x.signed("PUT", x.key(name), {}, data, headers), digest, md5
        )

    def begin(self, name: str, digest: str) -> str | None:
        """The id of a new upload in parts, or None if the server says that it has no such thing."""
        root, query = "InitiateMultipartUploadResult", {"uploads": ""}
        headers = {_HASH: digest, **encryption_headers()}
        request = _unless(
            _NO_PARTS, lambda x: x.document(root, "POST", query, x.key(name), b"", headers)
        )
        if (reply := self._send(request)) is None:
            return None
        if not (id := reply.findtext("UploadId")):
            raise OSError(PAGE)
        return id

    def send_part(self, name: str, id: str, number: int, data: bytes) -> str:
        """Returns the part's ETag."""
        query = {"partNumber": str(number), "uploadId": id}
        reply = self._send(lambda x: x.signed("PUT", x.key(name), query, data), name)
        if reply.data or "ETag" not in reply.headers:
            raise OSError(PAGE)
        return reply.headers["ETag"]

    def complete(
        self, name: str, digest: str, id: str, etags: Sequence[str], over: str | None
    ) -> bool:
        """As `put`, for the parts of an upload. One that was aborted can't be completed."""
        parts = Element("CompleteMultipartUpload", xmlns="http://s3.amazonaws.com/doc/2006-03-01/")
        for number, etag in enumerate(etags, 1):
            part = SubElement(parts, "Part")
            SubElement(part, "PartNumber").text = str(number)
            SubElement(part, "ETag").text = etag
        root, query, body = "CompleteMultipartUploadResult", {"uploadId": id}, tostring(parts)
        return self._write(
            name,
            lambda x: x.document(root, "POST", query, x.key(name), body, _condition(over)),
            digest,
            _etag_of(etags),
        )

    def abort(self, name: str, id: str) -> None:
        self._send(_unless([_NO_UPLOAD], lambda x: x.delete(x.key(name), {"uploadId": id})))

    def holds(self, name: str, digest: str, etag: str | None = None) -> bool:
        """Whether the object has bytes of that hash, or where no hash is kept, of that `etag`."""

        def head(requests: Requests) -> bool:
            try:
                reply = requests.signed("HEAD", requests.key(name), {})
            except Failed as answer:
                if answer.status == 404 and answer.is_the_stores:
                    return False
                raise
            if _HASH in reply.headers:
                return reply.headers[_HASH] == digest
            return bare_etag(reply.headers.get("ETag")) == etag

        return self._send(head)

    def _write(
        self, name: str, request: Callable[[Requests], object], digest: str, etag: str | None
    ) -> bool:
        is_confirmed = self._send(_unless(_OVERTAKEN, request), name) is not None
        if self.holds(name, digest, etag):
            self._sync(name)
            return True
        if is_confirmed:
            raise OSError(NOT_STORED)
        return False


def _condition(over: str | None) -> Mapping[str, str]:
    return {"If-Match": over} if over else {"If-None-Match": "*"}


def _etag_of(parts: Sequence[str]) -> str | None:
    """What S3 gives an object that is joined from parts whose ETags are MD5s."""
    try:
        joined = bytes.fromhex("".join(map(bare_etag, parts)))
    except ValueError:
        return None
    return f"{hashlib.md5(joined, usedforsecurity=False).hexdigest()}-{len(parts)}"


def _unless(
    codes: Sequence[str], request: Callable[[Requests], Result]
) -> Callable[[Requests], Result | None]:
    """`request`, which gives None if the store turns it down with one of these codes."""

    def attempt(requests: Requests) -> Result | None:
        try:
            return request(requests)
        except Failed as answer:
            if answer.code not in codes:
                raise
        return None

    return attempt
