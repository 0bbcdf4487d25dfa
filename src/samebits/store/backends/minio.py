"""What a MinIO with several drives needs beyond S3's own requests.

MinIO syncs an object's bytes, but not the rename that shows it. That reaches the disk with the
next sync on the same drives, and another object may live on other drives. A change of the object's
own tags is a synced write on exactly its drives.
"""

from contextlib import ExitStack, suppress
from enum import Enum, auto

from samebits.errors import Rejected, Throttled
from samebits.store.backends.failures import PAGE, is_throttling, status_and_code
from samebits.store.backends.s3_requests import REQUEST_ID, Failed, Requests

_HEALTH = "/minio/health/cluster"
_QUORUM = "X-Minio-Write-Quorum"
_UPLOADS = "ListMultipartUploadsResult"
_NO_SUCH_REQUEST = (405, 501)


class Server(Enum):
    """What the health page says that the server is."""

    OTHER = auto()  # than MinIO
    ONE_DRIVE = auto()
    DRIVES = auto()
    HIDDEN = auto()  # A gateway answered in its place.
    BUSY = auto()  # The page failed, in a way that should pass.


def identify(requests: Requests) -> Server:
    if requests.settings.is_amazon:
        return Server.OTHER
    reply = requests.unsigned(_HEALTH)
    _, code = status_and_code(reply.data.decode(errors="replace"))
    if reply.status >= 500 or is_throttling(reply.status, code):
        return Server.BUSY
    if quorum := reply.headers.get(_QUORUM):
        return Server.ONE_DRIVE if quorum == "1" else Server.DRIVES
    if not (code or REQUEST_ID in reply.headers):
        return Server.HIDDEN
    return Server.ONE_DRIVE if reply.status == 200 else Server.OTHER  # An old MinIO has no quorum.


def has_quorum(requests: Requests) -> bool:
    """Whether MinIO says that each of its erasure sets has enough drives."""
    reply = requests.unsigned(_HEALTH)
    return reply.status == 200 and _QUORUM in reply.headers


def lists_as_several_pools(requests: Requests, name: str) -> bool | None:
    """Whether it merges lists of uploads from several pools, or None if the keys may not ask.

    A MinIO with one pool says when it has cut such a list short. With several, it never does.
    """
    key = requests.key(name)
    query = {"uploads": "", "prefix": key, "max-uploads": "1"}
    try:
        requests.document(_UPLOADS, "GET", query)  # so that a denial leaves no upload
        with ExitStack() as stack:
            for _ in range(2):
                begun = requests.document(
                    "InitiateMultipartUploadResult", "POST", {"uploads": ""}, key
                )
                if not (id := begun.findtext("UploadId")):
                    raise OSError(PAGE)
                stack.callback(_abort, requests, key, id)
            found = requests.document(_UPLOADS, "GET", query)
    except Failed as answer:
        if answer.status in (403, *_NO_SUCH_REQUEST) and not is_throttling(0, answer.code):
            return None
        raise
    if found.find("Upload") is None:
        raise OSError("A list of uploads lacked those that had just begun")
    return not (found.findtext("IsTruncated") == "true" or found.findtext("NextUploadIdMarker"))


def _abort(requests: Requests, key: str, id: str) -> None:
    with suppress(OSError, Failed):  # It has no parts, and MinIO drops it after a day.
        requests.delete(key, {"uploadId": id})


def sync(requests: Requests, name: str, server: Server) -> None:
    """A server that isn't known to be MinIO needs no sync if it says itself that it has no tags."""
    try:
        requests.delete(requests.key(name), {"tagging": ""})
    except Failed as answer:
        if answer.status in _NO_SUCH_REQUEST and answer.is_the_stores and server != Server.DRIVES:
            return
        if answer.code != "AccessDenied":
            raise
        if server is Server.BUSY:
            raise Throttled(f"{_HEALTH} fails, which tells whether a sync is needed") from None
        raise Rejected(
            "On a MinIO with several drives, a file outlasts a loss of power only if these "
            "keys may change its tags. Allow them s3:DeleteObjectTagging. For another server, "
            f"have its proxy pass on {_HEALTH}, so that samebits can tell"
        ) from None
