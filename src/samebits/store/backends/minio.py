"""What a MinIO with several drives needs beyond S3's own requests.

MinIO syncs an object's bytes, but not the rename that shows it. That reaches the disk with the
next sync on the same drives, and another object may live on other drives. A change of the object's
own tags is a synced write on exactly its drives.
"""

import urllib.request
from contextlib import ExitStack, suppress
from email.message import Message
from http.client import HTTPException
from typing import NamedTuple
from urllib.error import HTTPError

from samebits.errors import Rejected
from samebits.store.backends.extra_requests import Answer, ExtraRequests

_NO_TAGS = ("NotImplemented", "MethodNotAllowed", "405", "501")
_QUORUM = "X-Minio-Write-Quorum"


class _Reply(NamedTuple):
    status: int
    headers: Message
    is_the_stores: bool


def has_several_drives(endpoint: str, wait: float) -> bool | None:
    """Asks MinIO's health page, which needs no keys. None if a gateway answered in its place."""
    reply = _health(endpoint, wait)
    if quorum := reply.headers.get(_QUORUM):
        return bool(quorum != "1")
    return False if reply.is_the_stores and reply.status < 429 else None


def has_every_quorum(endpoint: str, wait: float) -> bool:
    """Whether MinIO says that each of its erasure sets has enough drives."""
    reply = _health(endpoint, wait)
    return reply.status == 200 and _QUORUM in reply.headers


def lists_as_several_pools(requests: ExtraRequests, name: str) -> bool:
    """Whether it merges lists of uploads from several pools. False too if the keys may not ask.

    A MinIO with one pool says when it has cut such a list short. With several, it never does.
    """
    key = requests.key(name)
    try:
        requests.send("list_multipart_uploads", Prefix=key)  # so that a denial leaves no upload
        with ExitStack() as stack:
            for _ in range(2):
                if not (id := requests.send("create_multipart_upload", Key=key).get("UploadId")):
                    raise OSError("A gateway's page came in answer to an upload")
                stack.callback(_abort, requests, key, id)
            found = requests.send("list_multipart_uploads", Prefix=key, MaxUploads=1)
    except Answer as answer:
        if answer.code in ("AccessDenied", "403", *_NO_TAGS):
            return False
        raise
    if not found.get("Uploads"):
        raise OSError("A list of uploads lacked those that had just begun")
    return not (found.get("IsTruncated") or found.get("NextUploadIdMarker"))


def _abort(requests: ExtraRequests, key: str, id: str) -> None:
    with suppress(OSError):  # It has no parts, and MinIO drops it after a day.
        requests.send("abort_multipart_upload", Key=key, UploadId=id)


def sync(requests: ExtraRequests, name: str, is_minio: bool) -> None:
    """A server that isn't known to be MinIO needs no sync if it has no tags."""
    try:
        reply = requests.send("delete_object_tagging", Key=requests.key(name))
    except Answer as answer:
        if answer.code in _NO_TAGS and not is_minio:
            return
        if answer.code == "AccessDenied":
            raise Rejected(
                "On a MinIO with several drives, a file outlasts a loss of power only if these "
                "keys may change its tags. Allow them s3:DeleteObjectTagging. For another server, "
                "have its proxy pass on /minio/health/cluster, so that samebits can tell"
            ) from None
        raise
    facts = reply["ResponseMetadata"]
    if facts["HTTPStatusCode"] != 204 and not facts.get("RequestId"):
        raise OSError("A gateway's page came in answer to a sync")


def _health(endpoint: str, wait: float) -> _Reply:
    page = f"{endpoint.rstrip('/')}/minio/health/cluster"
    try:
        try:
            reply = urllib.request.urlopen(page, timeout=wait)
        except HTTPError as error:
            reply = error
        with reply:
            is_the_stores = "x-amz-request-id" in reply.headers or b"<Code>" in reply.read(1000)
    except (OSError, HTTPException) as error:
        raise OSError(f"{page} doesn't answer: {error}") from None
    return _Reply(reply.status, reply.headers, is_the_stores)
