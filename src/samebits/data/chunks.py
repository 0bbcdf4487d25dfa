"""Files, mapped or in a bucket, whose bytes are checked against chunk hashes at every read.

The fingerprint is a hash of the chunk hashes. Whoever has those can therefore state the
fingerprint without reading the files, and still never uses a byte that differs from it.
"""

import mmap
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from blake3 import blake3

from samebits.data.bucket import REQUESTS, File, ReadAhead, Remote, opened, size_of
from samebits.data.memo import Memo as Memo
from samebits.data.memo import keep_another, recall_all, work_together
from samebits.data.memo import memo_for as memo_for
from samebits.errors import Refused
from samebits.userfiles import reading

CHUNK = 1 << 16
HASH = 16
ALWAYS_READ = 256 << 20  # up to here, hashing everything costs less than 0.1 s
ALWAYS_FETCHED = 8 << 20  # the same, for files in a bucket
_PIECE = 64 * CHUNK  # what one thread hashes at a time
_LEAST_PART = 16  # pieces that a host claims at a time
_MOST_PARTS = 256  # each costs every host three requests
_SAMPLE = 4096
_MOST_MAPS = 64  # each map holds a file descriptor
_THREADS = 4  # enough to keep a disk busy; more only queue for the interpreter lock

Inspect = Callable[[int, int, memoryview], None]
_Piece = tuple[int, int, int]  # an extent, an offset and a size


class Extent(NamedTuple):
    """The part of a file that holds content, without its header."""

    path: File
    offset: int
    size: int


def fingerprint_of(*parts: object) -> str:
    """A fingerprint of some numbers, names and other fingerprints."""
    return blake3(" ".join(map(str, parts)).encode()).hexdigest()


class CheckedFiles:
    """Extents of files, hashed once by `seal` and checked by every `read` after it."""

    def __init__(self, extents: Sequence[Extent]) -> None:
        self.extents = tuple(extents)
        self._first_chunk = [0, *accumulate(-(-extent.size // CHUNK) for extent in extents)]
        self._hashes: bytes | None = None
        # Each file as it was when its header was read
        paths = [extent.path for extent in extents]
        self._stamps = {x: _stamp(x) for x in paths if not isinstance(x, Remote)}
        self._listed = {x: x.listed() for x in paths if isinstance(x, Remote)}
        self._recalled = False  # whether the hashes are a memo's guess
        self._maps: dict[int, mmap.mmap] = {}
        self.remote = any(isinstance(extent.path, Remote) for extent in extents)
        self._ahead = ReadAhead()
        self._threads = REQUESTS if self.remote else _THREADS

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_maps": {}}

    def seal(
        self, memo: Memo | None = None, inspect: Inspect | None = None, checked: str = ""
    ) -> str:
        """The fingerprint. If the files must be read, `inspect(extent, offset, bytes)` sees all.

        `checked` tells what it checks, since another's reading counts only for the same check.
        """
        small = ALWAYS_FETCHED if self.remote else ALWAYS_READ
        large = sum(extent.size for extent in self.extents) > small
        if memo is not None and large and (self._hashes is None or not memo.recalls):
            self._hashes = self._remembered(memo, inspect, checked)
        elif self._hashes is None:
            self._hashes = self._hash_all(inspect)
        return fingerprint_of(
            *(extent.size for extent in self.extents), blake3(self._hashes).hexdigest()
        )

    def read(self, index: int, start: int, stop: int) -> memoryview:
        """Bytes `start` to `stop` of an extent, as they were when it was sealed."""
        if self._hashes is None:
            self._hashes = self._hash_all(None)
        extent = self.extents[index]
        low, high = _whole_chunks(extent, start, stop)
        at = (self._first_chunk[index] + low // CHUNK) * HASH
        for afresh in False, True:  # One misread proves no change.
            data = self._fetch(index, low, high, afresh)
            if (chunk := _first_changed(data, memoryview(self._hashes)[at:])) is None:
                return data[start - low : stop - low]
            first = extent.offset + low + chunk * CHUNK
        last = min(first + CHUNK, extent.offset + extent.size) - 1
        raise Refused(
            f"{extent.path} has changed since the run first read it, between bytes "
            f"{first} and {last}. Restore the file, or start a new run."
        )

    def _fetch(self, index: int, low: int, high: int, afresh: bool) -> memoryview:
        extent = self.extents[index]
        if isinstance(extent.path, Remote):
            wanted = extent.path, extent.offset + low, extent.offset + high
            return memoryview(_whole(extent, self._ahead.take(wanted, afresh), high - low))
        # Hash a copy: the mapped bytes could change between the check and their use.
        return (
            np.frombuffer(self._map(index), np.uint8, high - low, extent.offset + low).copy().data
        )

    def prefetch(self, index: int, start: int, stop: int) -> None:
        """Starts to fetch what `read` would need from a bucket."""
        extent = self.extents[index]
        if isinstance(extent.path, Remote):
            low, high = _whole_chunks(extent, start, stop)
            self._ahead.start((extent.path, extent.offset + low, extent.offset + high))

    def peek(self, index: int, start: int, stop: int) -> memoryview:
        """Like `read`, but if nothing has been sealed, the file's own pages, unchecked."""
        if self._hashes is not None:
            return self.read(index, start, stop)
        return memoryview(self._map(index))[self.extents[index].offset :][start:stop]

    def _map(self, index: int) -> mmap.mmap:
        extent = self.extents[index]
        mapped = self._maps.get(index)
        # Touching a page that was cut off the file would end the process with a bus error.
        if mapped is None or _file_size(mapped) < extent.offset + extent.size:
            with opened(extent.path) as file:
                _check_length(extent, file)
                self._require_as_opened(extent.path)
                mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
            if len(self._maps) >= _MOST_MAPS:
                self._maps = {}
            self._maps[index] = mapped
        return mapped

    def _require_as_opened(self, path: File) -> None:
        """Until there are hashes, another file under the name would be read by the old header."""
        if self._hashes is not None:
            return
        if isinstance(path, Remote):
            is_same = (listed := self._listed[path]) is None or listed.has_tag(path.etag())
        else:
            is_same = _stamp(path) == self._stamps[path]
        if not is_same:
            raise Refused(
                f"{path} has changed since it was opened. Open it again, or run the command again."
            )

    def _remembered(self, memo: Memo, inspect: Inspect | None, checked: str) -> bytes:
        # The key holds no path or time, so a copy of the data on another host finds the hashes.
        with ThreadPoolExecutor(self._threads) as pool:
            key = blake3(b"".join(pool.map(_sample, self.extents))).hexdigest(16)
        if memo.recalls:
            known = recall_all(memo, key, self._first_chunk[-1] * HASH)
            if memo.by_place:
                known = [each for each in known if memo.get(self._place_key(key, each))]
            if recalled := self._own_among(known):
                self._recalled = True
                return recalled
        if self._hashes is None or self._recalled:
            self._hashes = self._hash_together(memo, inspect, checked)
            self._recalled = False
        keep_another(memo, key, self._hashes)
        memo.put(self._place_key(key, self._hashes), blake3(self._hashes).hexdigest().encode())
        return self._hashes

    def _place_key(self, key: str, hashes: bytes) -> str:
        """The memo's key for having found that the files at these paths have these hashes."""
        paths = (extent.path for extent in self.extents)
        return f"{key}.at-{fingerprint_of(*paths, blake3(hashes).hexdigest())[:32]}"

    def _own_among(self, known: list[bytes]) -> bytes | None:
        """Tells look-alikes, such as a corpus and a cleaned copy, by chunks where they differ."""
        while len(known) > 1:
            first, second = (np.frombuffer(hashes, np.uint8) for hashes in known[:2])
            chunk = int(np.argmax(first != second)) // HASH
            index = bisect_right(self._first_chunk, chunk) - 1
            extent, start = self.extents[index], (chunk - self._first_chunk[index]) * CHUNK
            found = _hash(_load(extent, start, min(CHUNK, extent.size - start)))
            known = [each for each in known if each[chunk * HASH : (chunk + 1) * HASH] == found]
        return known[0] if known else None

    def _hash_together(self, memo: Memo, inspect: Inspect | None, checked: str) -> bytes:
        """Hosts divide the work only for the very same objects: no fingerprint may mix copies."""
        with ThreadPoolExecutor(self._threads) as pool:
            versions = list(pool.map(_version, self.extents))
        if not all(versions):
            return self._hash_all(inspect)
        key = fingerprint_of(*versions, checked)[:32]
        pieces = self._pieces()
        each = max(_LEAST_PART, -(-len(pieces) // _MOST_PARTS))
        parts = [pieces[first : first + each] for first in range(0, len(pieces), each)]
        sizes = [sum(-(-size // CHUNK) * HASH for *_, size in part) for part in parts]
        return work_together(memo, key, sizes, lambda at: self._hash_pieces(parts[at], inspect))

    def _pieces(self) -> list[_Piece]:
        return [
            (index, start, min(_PIECE, extent.size - start))
            for index, extent in enumerate(self.extents)
            for start in range(0, extent.size, _PIECE)
        ]

    def _hash_all(self, inspect: Inspect | None) -> bytes:
        return self._hash_pieces(self._pieces(), inspect)

    def _hash_pieces(self, pieces: Sequence[_Piece], inspect: Inspect | None) -> bytes:
        def hash_piece(piece: _Piece) -> bytes:
            index, start, size = piece
            data = memoryview(_load(self.extents[index], start, size))
            if inspect:
                inspect(index, start, data)
            return b"".join(_hash_chunks(data))

        with ThreadPoolExecutor(self._threads) as pool:
            hashes = b"".join(pool.map(hash_piece, pieces))
            read = {self.extents[index].path for index, *_ in pieces}
            list(pool.map(self._require_as_opened, read))
        return hashes


def _file_size(mapped: mmap.mmap) -> int:
    """0 for a file that has gone stale, so that it is opened again."""
    try:
        return mapped.size()
    except OSError:
        return 0


def _hash(data: bytes | memoryview) -> bytes:
    return blake3(data).digest(HASH)


def sealed_as_a_file(data: memoryview) -> str:
    """What `CheckedFiles.seal` gives for one extent with these bytes."""
    return fingerprint_of(len(data), blake3(b"".join(_hash_chunks(data))).hexdigest())


def _hash_chunks(data: memoryview) -> Iterator[bytes]:
    return (_hash(data[start : start + CHUNK]) for start in range(0, len(data), CHUNK))


def _first_changed(data: memoryview, hashes: memoryview) -> int | None:
    """The number of the first chunk of `data` that doesn't have its hash."""
    for chunk, found in enumerate(_hash_chunks(data)):
        if found != hashes[chunk * HASH : (chunk + 1) * HASH]:
            return chunk
    return None


def _whole_chunks(extent: Extent, start: int, stop: int) -> tuple[int, int]:
    return start // CHUNK * CHUNK, min(-(-stop // CHUNK) * CHUNK, extent.size)


def _sample(extent: Extent) -> bytes:
    ends = min(_SAMPLE, extent.size)
    size = extent.size.to_bytes(8, "little")
    return size + _load(extent, 0, ends) + _load(extent, extent.size - ends, ends)


def _version(extent: Extent) -> str | None:
    """What changes with every write to an object in a bucket. A file on a disk has none."""
    if isinstance(extent.path, Remote) and (tag := extent.path.etag()):
        return fingerprint_of(*extent, tag)
    return None


def _stamp(path: Path) -> tuple[int, int]:
    with reading(path):
        status = path.stat()
    return status.st_size, status.st_mtime_ns


def _whole(extent: Extent, fetched: bytes, size: int) -> bytes:
    if len(fetched) < size:
        raise Refused(
            f"{extent.path} is shorter than when it was first opened. Restore the file, or start "
            "a new run."
        )
    return fetched


def _load(extent: Extent, start: int, size: int) -> bytes:
    if isinstance(extent.path, Remote):
        start += extent.offset
        return _whole(extent, extent.path.read_patiently(start, start + size), size)
    with opened(extent.path) as file:
        _check_length(extent, file)
        file.seek(extent.offset + start)
        return file.read(size)


def _check_length(extent: Extent, file: BinaryIO) -> None:
    length = size_of(file)
    if length < extent.offset + extent.size:
        raise Refused(
            f"{extent.path} has {length} bytes, but had {extent.offset + extent.size} when it was "
            "first opened. Restore the file, or start a new run."
        )
