"""The client of an S3-compatible bucket or an Azure container, for stores and for token files."""

import hashlib
import math
import os
import queue
import re
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import cache, cached_property, partial
from typing import TYPE_CHECKING, TypeVar

import obstore
from obstore import exceptions

from samebits.errors import Refused, Throttled
from samebits.store.backends import aws, azure, minio, s3, s3_deletion
from samebits.store.backends.failures import NOT_STORED, PAGE
from samebits.store.backends.listings import Listed, Listing, bare_etag
from samebits.store.backends.s3_requests import CONNECT_SECONDS, Requests
from samebits.store.backends.s3_uploads import Uploads

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta, PutResult
    from obstore.store import BackoffConfig, ClientConfig, ObjectStore, RetryConfig

Result = TypeVar("Result")

_MARKS = "cluster/settle"
_PING = "cluster/ping"  # never exists
_SETTLE_NAMES = 16  # some services allow only one write a second to a name
_EXISTS = "<Code>(PreconditionFailed|ConditionNotMet|BlobAlreadyExists)<"
_SMALL_UPLOAD = 16 << 10  # bytes that take no time to send
_RACERS = 4
_RACES = 40  # Two pools of one size showed in three races of four.
_MOST_HASHED = 8 << 20  # bytes. For more, a request is quicker than an MD5.
_PLAIN_TYPES = ("", "binary/octet-stream", "application/octet-stream")  # of what samebits writes
MOST_VOUCHED = 50_000  # files, beyond which those of these folders are forgotten
_EVER_NEW = ("checkpoints/", "cluster/", "log/", "rows/")
_STORES_ETAG = re.compile(r"(?i)[0-9a-f]{32}(-\d+)?|0x[0-9a-f]+")  # S3's, or Azure's
_LONGEST_TRANSFER = 1200.0  # seconds, while the store answers other requests
_UNEXPLAINED = (FileNotFoundError, exceptions.GenericError, exceptions.PermissionDeniedError)
_AT_ONCE: "BackoffConfig" = {
    "init_backoff": timedelta(milliseconds=1),
    "max_backoff": timedelta(milliseconds=5),
    "base": 2,
}


class Bucket:
    """Creates an object with one `If-None-Match` request.

    A run has no multipart uploads, since a killed one leaves parts that no listing shows.
    Shards are kept small enough for one request.

    A gateway may answer any request with a page of its own, with status 200 and an ETag. So a reply
    counts only if it is what was asked for, and never because it came twice.
    """

    remote = True

    def __init__(self, url: str, timeout: float) -> None:
        self._url, self._timeout = url, timeout
        self._is_s3 = url.startswith("s3://")
        self._server = None if self._is_s3 else minio.Server.OTHER  # None until it has said
        self._versioned: bool | None = None
        self._vouched: dict[str, Listed] = {}  # for files whose replies might have been pages
        self._seconds = {"upload": 0.0, "read": 0.0}  # of the last transfer of each kind

    def create(self, name: str, parts: Sequence[memoryview], private: bool) -> bool:
        data = parts[0] if len(parts) == 1 else b"".join(parts)
        if len(data) <= _SMALL_UPLOAD:
            created = self._put(self._client, name, data)
        else:
            created = self._transfer("upload", partial(self._put, self._patient_client, name, data))
        self._sync(name)
        return created

    @cached_property
    def uploads(self) -> Uploads:
        """For a user's outputs in S3, which may be of any size."""
        return Uploads(self._send, self._sync)

    def settle(self, name: str) -> None:
        """MinIO acknowledges an object before the rename that shows it has reached the disk, and
        forgets it if the power fails. On one drive, its sync of the next object commits that too.

        That shows nothing if the object was forgotten just before, even if it is back afterwards.
        Readers look only for a log entry's mark, so other servers are spared the rest.
        """
        if before := self._head(name):
            self._sync(name)
        if name.startswith("log/") or self._identified() is not minio.Server.OTHER:
            self.replace(_mark_of(name), _word_for(name, before))
        if before is None:
            raise FileNotFoundError
        if self._head(name) != before:
            raise OSError("It changed while it was being made durable")

    def is_settled(self, name: str) -> bool:
        """Whether a log entry is marked as on disk. All are if there are no marks, as in a copy."""
        if self.read(_mark_of(name), _SMALL_UPLOAD) == _word_for(name, self._head(name)):
            return True
        return not any(mark.startswith("log-") for mark in self.list(_MARKS, False))

    def age(self, name: str) -> float:
        if not self._is_s3:
            return math.inf
        with self._translated():
            return self._requests.age(self._requests.key(name))

    def replace(self, name: str, data: bytes) -> None:
        """Where ETags are no MD5s, another writer's object may hide ours before we can see it.

        If the object changes during a second upload, then ours is there or is outdated already.
        """
        tags = []
        for _ in range(2):
            with self._translated():
                reply = obstore.put(self._client, name, data, use_multipart=False)
            if _is_md5(reply["e_tag"], data) or _is_upload(head := self._head(name), reply, data):
                return
            tags.append(head["e_tag"] if head else None)
        if tags[0] == tags[1]:
            raise OSError(NOT_STORED)

    def has_several_pools(self, folder: str) -> bool:
        """Whether two uploads that overlap can both be told that they made one object.

        A MinIO picks a pool for each upload, and looks for the name only there. If it doesn't show
        its pools, this races uploads in `folder`. Two must arrive within about a millisecond.
        The races take half a minute on a MinIO of several machines, whose losers back off.
        """
        if (server := self._identified()) in (minio.Server.OTHER, minio.Server.ONE_DRIVE):
            return False
        if server is minio.Server.DRIVES:
            with self._translated():
                is_listed = minio.lists_as_several_pools(self._requests, folder)
            if is_listed is not None:
                return is_listed
        begun = threading.Barrier(_RACERS)

        def creates(name: str) -> bool:
            begun.wait()
            with suppress(OSError):  # MinIO may hang up on a loser.
                return self._put(self._client, name, b"\n")
            return False

        with ThreadPoolExecutor(_RACERS) as pool:
            for race in range(_RACES):
                name = f"{folder}/{race}"
                if (creators := sum(pool.map(creates, [name] * _RACERS))) > 1:
                    break
                if not creators:  # This says why, if the store is failing.
                    self._put(self._client, name, b"\n")
        self.delete(folder)
        return creators > 1

    def read(self, name: str, most: int) -> bytes | None:
        with self._translated(), _unless_missing():
            reply = self._get(self._client, name, {})
            if reply.meta["size"] > most:
                reply = self._get(self._client, name, {"range": (0, most)})
            return bytes(reply.bytes())
        return None

    def read_range(
        self, name: str, start: int, end: int, listed: Listed | None = None
    ) -> memoryview:
        """These bytes, or as many of them as there are. `listed` is as in `_get`."""
        return self._read_range(self._client, name, start, end, listed)

    def _read_range(
        self, client: "ObjectStore", name: str, start: int, end: int, listed: Listed | None = None
    ) -> memoryview:
        with self._translated(), _unless_missing():
            try:
                if start < end:
                    reply = self._get(client, name, {"range": (start, end)}, listed)
                    return memoryview(reply.bytes())
            except exceptions.GenericError:
                # A range that ends past the end comes back short; one that starts there fails.
                if start < (self.size(name, listed) or 0):
                    raise
        return memoryview(b"")

    def read_into(self, name: str, offset: int, parts: Sequence[memoryview]) -> int:
        end = offset + sum(map(len, parts))
        read = partial(self._read_range, self._patient_client, name, offset, end)
        data, done = self._transfer("read", read), 0
        for part in parts:
            piece = data[done : done + len(part)]
            part[: len(piece)] = piece
            done += len(piece)
        return done

    def size(self, name: str, listed: Listed | None = None) -> int | None:
        return head["size"] if (head := self._head(name, listed)) else None

    def stamp(self, name: str) -> str | None:
        return head["last_modified"].isoformat() if (head := self._head(name)) else None

    def etag(self, name: str, listed: Listed | None = None) -> str | None:
        return head["e_tag"] if (head := self._head(name, listed)) else None

    def listing(self, folder: str, start: str = "") -> Listing:
        """What is in a folder. Names that don't begin with `start` may be left out."""
        with self._translated():
            if self._is_s3:
                return s3.listing(self._requests, folder, start)
            return azure.listing(self._client, folder)

    def details(self, folder: str) -> dict[str, tuple[int, float]]:
        files = self.listing(folder).files.items()
        return {path.rpartition("/")[2]: (each.size, each.changed_at) for path, each in files}

    def list(self, folder: str, prefixes: bool) -> list[str]:
        files, folders = self.listing(folder)
        paths = {*files, *folders} if prefixes else files
        return [path.rpartition("/")[2] for path in paths]

    def unlink(self, name: str) -> None:
        """Deletes a user's file in S3: that one key, and none of its earlier versions."""
        with self._translated():
            s3_deletion.delete(self._requests, [name])

    def delete(self, name: str) -> None:
        """Frees a store's own file, or its folder with all that is in it, and every version."""
        with self._translated():
            if not self._is_s3:
                azure.delete(self._client, name)
                return
            names = s3.names_under(self._requests, name)
            if self._versioned is None and (head := self._head(names[0] if names else name)):
                self._versioned = bool(head["version"])
            if self._versioned:
                s3_deletion.purge(self._requests, name)
                names = s3.names_under(self._requests, name)  # if versions may not be deleted
            if not self._versioned or self._head(name):  # Or it would leave a delete marker.
                names.append(name)
            s3_deletion.delete(self._requests, names)

    def _sync(self, name: str) -> None:
        if (server := self._identified()) not in (minio.Server.OTHER, minio.Server.ONE_DRIVE):
            with self._translated():
                minio.sync(self._requests, name, server)

    def _identified(self) -> minio.Server:
        """Only the server's own answer is kept. After any other, the next call asks again."""
        if self._server:
            return self._server
        with self._translated():
            server = minio.identify(self._requests)
        if server not in (minio.Server.HIDDEN, minio.Server.BUSY):
            self._server = server
        return server

    @cached_property
    def _requests(self) -> Requests:
        """Made by the first request, since reading a profile can fail, and requests are retried."""
        return Requests(aws.settings_for(self._url, self._timeout), self._timeout)

    @cached_property
    def _client(self) -> "ObjectStore":
        return self._connect(self._timeout)

    @cached_property
    def _patient_client(self) -> "ObjectStore":
        """A client's wait for an answer includes the transfer, so `_transfer` keeps the time."""
        return self._connect(max(self._timeout, _LONGEST_TRANSFER))

    @cached_property
    def _patient_requests(self) -> Requests:
        return Requests(self._requests.settings, _LONGEST_TRANSFER, _LONGEST_TRANSFER)

    def _send(self, request: Callable[[Requests], Result], long_for: str | None = None) -> Result:
        def send() -> Result:
            with self._translated():
                return request(self._patient_requests if long_for else self._requests)

        # A user's keys may be good only for the output's folder.
        return self._transfer("upload", send, f"{long_for}.ping") if long_for else send()

    def _transfer(self, kind: str, request: Callable[[], Result], ping: str = _PING) -> Result:
        """An upload or a shard's read, which may queue for long, and then looks like a lost one.

        After each time-out, a small request shows whether the store can be reached. If it can, an
        overdue transfer is sent again beside the first, and whichever is answered counts.
        """
        answers: queue.SimpleQueue[Result | Exception] = queue.SimpleQueue()

        def send() -> None:
            began = time.monotonic()
            try:
                answers.put(request())
                self._seconds[kind] = time.monotonic() - began
            except Exception as error:
                answers.put(error)

        began, under_way = time.monotonic(), 0
        while True:
            overdue = time.monotonic() - began > 2 * self._seconds[kind]
            if not under_way or (under_way == 1 and overdue):
                threading.Thread(target=send, daemon=True).start()
                under_way += 1
            with suppress(queue.Empty):
                while isinstance(answer := answers.get(timeout=self._timeout), Exception):
                    if not (under_way := under_way - 1):
                        raise answer
                return answer
            self._head(ping)  # Not the object itself, which MinIO locks during an upload.

    def _put(self, client: "ObjectStore", name: str, data: bytes | memoryview) -> bool:
        with self._translated():
            try:
                reply = obstore.put(client, name, data, mode="create", use_multipart=False)
            except exceptions.AlreadyExistsError as error:
                if re.search(_EXISTS, str(error)):
                    return False
                if "409 Conflict" in str(error):  # as when another upload of it is under way
                    raise
                if not self._head(name):  # A 412 without the store's code may be a gateway's.
                    raise OSError("It is said to exist, but is not there") from None
                return False
        if not (_is_md5(reply["e_tag"], data) or _is_upload(self._head(name), reply, data)):
            raise OSError(NOT_STORED)
        return True

    def _connect(self, wait: float) -> "ObjectStore":
        """A client whose server may take `wait` seconds to answer."""
        options: ClientConfig = {
            "allow_http": True,  # It is used only if the user's own endpoint asks for it.
            "connect_timeout": timedelta(seconds=CONNECT_SECONDS),
            "read_timeout": timedelta(seconds=wait),
            "timeout": timedelta(days=1),  # A download that is moving is never cut off.
        }
        # Only for a kept connection that the server has closed. `Store` waits out the rest.
        soon = timedelta(seconds=min(1, self._timeout / 2))
        retries: RetryConfig = {"max_retries": 2, "backoff": _AT_ONCE, "retry_timeout": soon}
        with self._translated():
            if self._is_s3:
                return s3.connect(self._requests.settings, options, retries)
            return azure.connect(self._url, options, retries)

    def _get(
        self, client: "ObjectStore", name: str, options: "GetOptions", listed: Listed | None = None
    ) -> "GetResult":
        """A reply must agree with a listing, such as `listed`, since no page passes for one.

        A run's own files are spared that if they have no content type and a store's kind of ETag.
        """
        reply = obstore.get(client, name, options=options)
        if not reply.meta["e_tag"]:
            raise OSError(PAGE)
        is_plain = reply.attributes.get("Content-Type", "") in _PLAIN_TYPES
        if not listed and is_plain and _STORES_ETAG.fullmatch(bare_etag(reply.meta["e_tag"])):
            return reply
        if not any(each and each.is_of(reply.meta) for each in (listed, self._vouched.get(name))):
            files = self.listing(name.rpartition("/")[0]).files
            if name not in files or not files[name].is_of(reply.meta):
                raise OSError(PAGE)
            self._vouch_for(files)
        return reply

    def _vouch_for(self, files: dict[str, Listed]) -> None:
        """A job makes new files for weeks. A corpus has no more, and is read again and again."""
        if len(self._vouched) > MOST_VOUCHED:
            known = self._vouched.copy().items()
            self._vouched = {name: x for name, x in known if not name.startswith(_EVER_NEW)}
        self._vouched |= files

    def _head(self, name: str, listed: Listed | None = None) -> "ObjectMeta | None":
        """A failed HEAD has no body to say who answered or why, so a GET then asks again."""
        with self._translated(), _unless_missing():
            try:
                return self._get(self._client, name, {"head": True}, listed).meta
            except _UNEXPLAINED as error:
                if _is_silence(error):
                    raise
            return self._get(self._client, name, {}, listed).meta
        return None

    @contextmanager
    def _translated(self) -> Iterator[None]:
        if os.getpid() != _process_of_clients():
            raise RuntimeError("A bucket can't be used after a fork, if one was used before it.")
        with (s3 if self._is_s3 else azure).translated(self._url):
            if self._is_s3 and (keys := self._requests.settings.keys):
                keys.current()  # Here a failure keeps its kind, which it would lose inside obstore.
            try:
                yield
            except exceptions.GenericError as error:
                if _is_silence(error) and "/token" not in str(error):  # or it has no keys
                    raise TimeoutError("It doesn't answer") from None
                if "<Code>SlowDownRead<" in str(error) and not minio.has_quorum(self._requests):
                    raise Throttled("MinIO can't read it, and may lack some drives") from None
                raise
            except BaseException as error:
                if type(error).__name__ != "PanicException":  # Rust's, which can't be imported
                    raise
                raise Refused(
                    f"No request can be made for {self._url}: {error}. Check the endpoint, the "
                    "region and the keys for stray characters."
                ) from None


@cache
def _process_of_clients() -> int:
    """obstore has one set of threads. A fork lacks them, and its requests can crash the parent."""
    return os.getpid()


def _is_silence(error: Exception) -> bool:
    """Azure's OperationTimedOut is an answer, by which it throttles."""
    return bool(re.search(r"\bTimedOut\b", str(error)))


def _is_md5(etag: str | None, data: bytes | memoryview) -> bool:
    if len(data) > _MOST_HASHED:
        return False
    return bare_etag(etag) == hashlib.md5(data, usedforsecurity=False).hexdigest()


def _is_upload(head: "ObjectMeta | None", reply: "PutResult", data: bytes | memoryview) -> bool:
    """Whether the object in the store is the one that an upload's reply tells of."""
    return bool(head and reply["e_tag"] and Listed(len(data), 0, reply["e_tag"]).is_of(head))


def _mark_of(name: str) -> str:
    kind = "log-" if name.startswith("log/") else ""
    return f"{_MARKS}/{kind}{zlib.crc32(name.encode()) % _SETTLE_NAMES}"


def _word_for(name: str, head: "ObjectMeta | None") -> bytes:
    return f"{name} {head['e_tag'] if head else None}\n".encode()


@contextmanager
def _unless_missing() -> Iterator[None]:
    """Suppresses the store's own word that there is no such object, but not a gateway's 404."""
    try:
        yield
    except FileNotFoundError as error:
        if not re.search("NoSuchKey|BlobNotFound", str(error)):
            raise
