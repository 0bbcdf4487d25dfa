"""The client of an S3-compatible bucket or an Azure container, for stores and for token files."""

import hashlib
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

from samebits.errors import Refused, Rejected, Throttled
from samebits.store.backends import azure, listings, minio, s3, versions
from samebits.store.backends.extra_requests import ExtraRequests

if TYPE_CHECKING:
    from obstore import GetResult, ObjectMeta
    from obstore.store import BackoffConfig, ObjectStore, RetryConfig

Result = TypeVar("Result")

_MARKS = "cluster/settle"
_PING = "cluster/ping"  # never exists
_PAGE = "A web page came in place of the object, as from a gateway"
_SETTLE_NAMES = 16  # some services allow only one write a second to a name
_EXISTS = "<Code>(PreconditionFailed|ConditionNotMet|BlobAlreadyExists)<"
_SMALL_UPLOAD = 16 << 10  # bytes that take no time to send
_RACERS = 4
_RACES = 40  # Two pools of one size showed in three races of four.
_MOST_HASHED = 8 << 20  # bytes. For more, a request is quicker than an MD5.
_PLAIN_TYPES = ("", "binary/octet-stream", "application/octet-stream")  # of what samebits writes
_LONGEST_TRANSFER = 1200.0  # seconds, while the store answers other requests
_UNEXPLAINED = (FileNotFoundError, exceptions.GenericError, exceptions.PermissionDeniedError)
_AT_ONCE: "BackoffConfig" = {
    "init_backoff": timedelta(milliseconds=1),
    "max_backoff": timedelta(milliseconds=5),
    "base": 2,
}


class Bucket:
    """Creates an object with one `If-None-Match` request.

    There are no multipart uploads: they can't be conditional here, and a killed one leaves parts
    that no listing shows. Shards are kept small enough for one request.

    A gateway may answer any request with a page of its own, with status 200 and an ETag. So a reply
    counts only once something shows that the store made it.
    """

    remote = True

    def __init__(self, url: str, timeout: float) -> None:
        self._url, self._timeout = url, timeout
        self._service = azure if url.startswith("az://") else s3
        self._versioned: bool | None = None if self._service is s3 else False
        self._seconds = {"upload": 0.0, "read": 0.0}  # of the last transfer of each kind

    def create(self, name: str, parts: Sequence[memoryview], private: bool) -> bool:
        data = parts[0] if len(parts) == 1 else b"".join(parts)
        if len(data) <= _SMALL_UPLOAD:
            created = self._put(self._client, name, data)
        else:
            created = self._transfer("upload", partial(self._put, self._patient_client, name, data))
        self._sync(name)
        return created

    def settle(self, name: str) -> None:
        """MinIO acknowledges an object before the rename that shows it has reached the disk, and
        forgets it if the power fails. On one drive, its sync of the next object commits that too.

        That shows nothing if the object was forgotten just before, even if it is back afterwards.
        """
        if before := self._head(name):
            self._sync(name)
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

    def replace(self, name: str, data: bytes) -> None:
        with self._translated():
            reply = obstore.put(self._client, name, data, use_multipart=False)
        self._require_stored(name, data, reply["e_tag"])

    def has_several_pools(self, folder: str) -> bool:
        """Whether two uploads that overlap can both be told that they made one object.

        A MinIO picks a pool for each upload, and looks for the name only there. If it doesn't show
        its pools, this races uploads in `folder`. Two must arrive within about a millisecond.
        """
        if self._has_several_drives is False:
            return False
        if self._has_several_drives and minio.lists_as_several_pools(self._extra_requests, folder):
            return True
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
            reply = self._get(name)
            if reply.meta["size"] > most:
                return bytes(obstore.get_range(self._client, name, start=0, end=most))
            return bytes(reply.bytes())
        return None

    def read_range(self, name: str, start: int, end: int) -> memoryview:
        """These bytes, or as many of them as there are."""
        return self._read_range(self._client, name, start, end)

    def _read_range(self, client: "ObjectStore", name: str, start: int, end: int) -> memoryview:
        with self._translated(), _unless_missing():
            try:
                if start < end:
                    return memoryview(obstore.get_range(client, name, start=start, end=end))
            except exceptions.GenericError:
                # A range that ends past the end comes back short; one that starts there fails.
                if start < (self.size(name) or 0):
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

    def size(self, name: str) -> int | None:
        return head["size"] if (head := self._head(name)) else None

    def stamp(self, name: str) -> str | None:
        return head["last_modified"].isoformat() if (head := self._head(name)) else None

    def etag(self, name: str) -> str | None:
        return head["e_tag"] if (head := self._head(name)) else None

    def listing(self, folder: str) -> tuple[dict[str, int], Sequence[str]]:
        """The sizes of a folder's files by their whole names, and its folders."""
        files, folders = self._listing(folder)
        return {path: size for path, (size, _) in files.items()}, folders

    def details(self, folder: str) -> listings.Files:
        return {path.rpartition("/")[2]: each for path, each in self._listing(folder)[0].items()}

    def _listing(self, folder: str) -> tuple[listings.Files, Sequence[str]]:
        """A folder's files by their whole names, and its folders.

        obstore takes a gateway's page for an empty listing. So that counts only if it comes again,
        just after the store itself has answered. It takes one for the end of a long listing too,
        and fails on a name with a control character, so those are listed by a slower client.
        """
        try:
            if not any(found := self._listed(folder)):
                self._require_an_answer()
                found = self._listed(folder)
        except s3.OddName:
            return listings.checked_listing(self._extra_requests, folder)
        if self._service is s3 and sum(map(len, found)) >= listings.PAGE:
            return listings.checked_listing(self._extra_requests, folder)
        return found

    def _listed(self, folder: str) -> tuple[listings.Files, Sequence[str]]:
        with self._translated():
            found = obstore.list_with_delimiter(self._client, folder or None)
        # A console's marker `folder/` is listed without its slash.
        files = {
            item["path"]: (item["size"], item["last_modified"].timestamp())
            for item in found["objects"]
            if item["path"] != folder
        }
        return files, found["common_prefixes"]

    def list(self, folder: str, prefixes: bool) -> list[str]:
        files, folders = self.listing(folder)
        paths = {*files, *folders} if prefixes else files
        return [path.rpartition("/")[2] for path in paths]

    def delete(self, name: str) -> None:
        if self._keeps_versions(name):
            versions.purge(self._extra_requests, name)
        with self._translated():  # All of it, unless versions are kept and may be deleted.
            for batch in obstore.list(self._client, name, chunk_size=1000):
                obstore.delete(self._client, [item["path"] for item in batch])
            if not self._versioned or self._head(name):  # Or it would leave a delete marker.
                with _unless_missing():
                    obstore.delete(self._client, name)

    def _keeps_versions(self, name: str) -> bool:
        """Whether the bucket keeps versions, by the head of the first object to be deleted."""
        if self._versioned is None:
            with self._translated():
                first = next(iter(obstore.list(self._client, name, chunk_size=1)), None)
            if head := self._head(first[0]["path"] if first else name):
                self._versioned = bool(head["version"])
        return bool(self._versioned)

    def _sync(self, name: str) -> None:
        if self._has_several_drives is not False:
            minio.sync(self._extra_requests, name, is_minio=bool(self._has_several_drives))

    @cached_property
    def _has_several_drives(self) -> bool | None:
        return bool(self._endpoint) and minio.has_several_drives(self._endpoint, self._timeout)

    def _has_every_quorum(self) -> bool:
        return bool(self._endpoint) and minio.has_every_quorum(self._endpoint, self._timeout)

    @property
    def _endpoint(self) -> str:
        """The address of an S3 server that isn't Amazon's, or nothing."""
        settings = getattr(self._client, "config", {}) if self._service is s3 else {}
        return str(settings.get("endpoint", ""))

    @cached_property
    def _client(self) -> "ObjectStore":
        """Made by the first request, since asking for keys can fail, and requests are retried."""
        return self._connect(self._timeout)

    @cached_property
    def _extra_requests(self) -> ExtraRequests:
        return ExtraRequests(self._url, getattr(self._client, "config", {}), self._timeout)

    @cached_property
    def _patient_client(self) -> "ObjectStore":
        """A client's wait for an answer includes the transfer, so `_transfer` keeps the time."""
        return self._connect(max(self._timeout, _LONGEST_TRANSFER))

    def _transfer(self, kind: str, request: Callable[[], Result]) -> Result:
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
            self._head(_PING)  # Not the object itself, which MinIO locks during an upload.

    def _put(self, client: "ObjectStore", name: str, data: bytes | memoryview) -> bool:
        with self._translated():
            try:
                reply = obstore.put(client, name, data, mode="create", use_multipart=False)
            except exceptions.AlreadyExistsError as error:
                if re.search(_EXISTS, str(error)):
                    return False
                if "409 Conflict" in str(error):
                    raise OSError("Another request for the same object was under way") from None
                if not self._head(name):  # A 412 without the store's code may be a gateway's.
                    raise OSError("It is said to exist, but is not there") from None
                return False
        self._require_stored(name, data, reply["e_tag"])
        return True

    def _require_stored(self, name: str, data: bytes | memoryview, etag: str | None) -> None:
        """An upload's reply must have the data's MD5 as its ETag, or else the object's own."""
        etag = (etag or "").strip('"')
        if (
            len(data) <= _MOST_HASHED
            and etag == hashlib.md5(data, usedforsecurity=False).hexdigest()
        ):
            return
        if (self.etag(name) or "").strip('"') != etag:
            raise OSError("Its upload was confirmed, as by a gateway's page, but it is not there")

    def _require_an_answer(self) -> None:
        """Only the store can say that an object doesn't exist."""
        with suppress(Rejected), self._translated(), _unless_missing():
            obstore.get(self._client, _PING)
            raise OSError(_PAGE)

    def _connect(self, wait: float) -> "ObjectStore":
        # Only for a kept connection that the server has closed. `Store` waits out the rest.
        soon = timedelta(seconds=min(1, self._timeout / 2))
        retries: RetryConfig = {"max_retries": 2, "backoff": _AT_ONCE, "retry_timeout": soon}
        with self._translated():
            client: ObjectStore = self._service.connect(self._url, wait, retries)
        return client

    def _get(self, name: str, head: bool = False) -> "GetResult":
        """A page has a type, as may a file that another tool copied. Only the file comes again
        just after the store has answered."""
        reply = obstore.get(self._client, name, options={"head": head})
        etag, kind = reply.meta["e_tag"], reply.attributes.get("Content-Type", "")
        if not etag or "text/html" in kind:
            raise OSError(_PAGE)
        if kind not in _PLAIN_TYPES:
            self._require_an_answer()
            if obstore.head(self._client, name)["e_tag"] != etag:
                raise OSError(_PAGE)
        return reply

    def _head(self, name: str) -> "ObjectMeta | None":
        """A failed HEAD has no body to say who answered or why, so a GET then asks again."""
        with self._translated(), _unless_missing():
            try:
                return self._get(name, head=True).meta
            except _UNEXPLAINED as error:
                if _is_silence(error):
                    raise
            return self._get(name).meta
        return None

    @contextmanager
    def _translated(self) -> Iterator[None]:
        if os.getpid() != _process_of_clients():
            raise RuntimeError("A bucket can't be used after a fork, if one was used before it.")
        with self._service.translated(self._url):
            try:
                yield
            except exceptions.GenericError as error:
                if _is_silence(error) and "/token" not in str(error):  # or it has no keys
                    raise TimeoutError("It doesn't answer") from None
                if "<Code>SlowDownRead<" in str(error) and not self._has_every_quorum():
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
