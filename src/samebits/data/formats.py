"""Finds token files and reads their headers: NumPy, llm.c, Megatron, and bare (nanoGPT, Dolma)."""

import io
import math
import os
import re
import struct
import threading
import tokenize
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple, TypeVar, cast

import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from samebits.data import bucket
from samebits.data.bare import is_printable, require_only_tokens
from samebits.data.bucket import File, Remote, exists, opened, size_of
from samebits.data.chunks import Extent
from samebits.data.patterns import matching_on_disk
from samebits.data.signatures import other_format
from samebits.data.text import columns
from samebits.data.text.documents import is_text, require_no_table
from samebits.errors import Refused
from samebits.userfiles import address

Paths = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
SomeFile = TypeVar("SomeFile", Path, File)

# NumPy parses a header with `ast`, which in Python 3.11 fails if two threads are in it at once.
_PARSING = threading.Lock()
_LLMC = {20240520: (1, "<u2"), 20240801: (7, "<u4")}
_LLMC_HEADER = 1024
_MEGATRON_MAGIC = b"MMIDIDX\0\0"
_MEGATRON_HEADER = struct.Struct("<9sQBQQ")
_MEGATRON_TYPES = {1: "u1", 2: "i1", 3: "<i2", 4: "<i4", 5: "<i8", 8: "<u2", 9: "<u4", 10: "<u8"}
_NOT_TOKEN_SUFFIXES = (".pkl", ".pickle", ".pt", ".safetensors", ".tar", ".tfrecord")
_HEAD = 1024
_SEQUENCES_CHECKED = 1 << 14
# The comments that `prepare` ends the header of a .npy file with
TOKENIZER_NOTE = b"# tokens %s "
PART_NOTE = b"# part %s "
PAIR_NOTE = b"# masked %s\n"


class ArrayFile(NamedTuple):
    """An array in a file, in C order.

    `prepare` gives tokens and their mask one `pair` id, and notes the `mark_of` their tokenizer.
    """

    extent: Extent
    dtype: np.dtype[Any]
    shape: tuple[int, ...]
    pair: bytes | None = None
    is_bare: bool = False
    index_file: File | None = None  # Megatron's
    tokenizer_mark: bytes | None = None
    part: bytes | None = None  # its note of which part of a corpus this is


def find(patterns: Paths, base: Path = Path()) -> list[Path]:
    """Like `find_anywhere`, for the texts of a `[data]` table, which must be on a disk."""
    if remote := [pattern for pattern in listed(patterns) if pattern.startswith(bucket.SCHEME)]:
        raise Refused(f'kind = "text" reads only from a disk. Run samebits prepare on {remote[0]}.')
    return [path for path in find_anywhere(patterns, base) if isinstance(path, Path)]


@bucket.shared_listings()
def find_anywhere(patterns: Paths, base: Path = Path(), with_tables: bool = False) -> list[File]:
    """The files that `patterns` name: in the order given, and each pattern's sorted by name.

    A table that is a folder can't be read. It is refused, or `with_tables` is among the files.
    """
    found: list[File] = []
    folders: list[File] = []
    for pattern in listed(patterns):
        remote = pattern.startswith(bucket.SCHEME)
        bucket.file_at(pattern)  # which refuses any other kind of address
        inner: list[File] = []
        paths = (
            bucket.matching(pattern, inner.append)
            if remote
            else matching_on_disk(pattern, base, inner.append)
        )
        if not paths and (tables := _tables_among(inner, [])):
            raise _is_a_table(tables[0])
        folders += inner
        if not paths and remote and (folder := bucket.named(pattern)).is_dir():
            raise Refused(f"{folder} is a folder. Name the files in it, as in {folder / '*'}.")
        if not paths:
            raise Refused(f"No file matches {pattern if remote else base / pattern}.")
        found += pairs_once(paths)
    if not found:
        raise Refused(f"No files were named by {patterns!r}.")
    if (tables := _tables_among(folders, found)) and not with_tables:
        raise _is_a_table(tables[0])
    return found + tables


def _tables_among(folders: Sequence[File], files: Sequence[File]) -> list[File]:
    """The folders that are tables, as Spark and pyarrow write them, with no file among `files`."""
    suffixes = {path.suffix for path in files}.intersection(columns.SUFFIXES) if folders else ()

    def is_table(folder: File) -> bool:
        return is_text(folder) or any(any(folder.glob(f"*{suffix}")) for suffix in suffixes)

    tables = filter(is_table, dict.fromkeys(folders))
    return [x for x in tables if not any(str(path).startswith(f"{x}/") for path in files)]


def _is_a_table(folder: File) -> Refused:
    inside = f"{folder}/**/*{folder.suffix}"
    return Refused(
        f"{folder} is a folder, whose rows would be left out. Name the files in it too, as in "
        f'"{inside}", or narrow the pattern.'
    )


def pairs_once(paths: Sequence[File]) -> list[File]:
    """`paths` without the index of each Megatron pair whose tokens are among them too."""
    named = set(paths)
    return [p for p in paths if p.suffix != ".idx" or p.with_suffix(".bin") not in named]


def listed(patterns: Paths) -> list[str]:
    names = [patterns] if isinstance(patterns, str | os.PathLike) else patterns
    return [address(pattern) or os.path.expanduser(pattern) for pattern in names]


def identity(path: File) -> object:
    """What is equal for all the names of a file. A Megatron pair is its tokens."""
    if path.suffix == ".idx" and exists(path.with_suffix(".bin")):
        path = path.with_suffix(".bin")
    if isinstance(path, Remote):
        return path
    with opened(path) as file:
        status = os.fstat(file.fileno())
    return status.st_dev, status.st_ino


def require_apart(training: Iterable[File], held_out: Iterable[File]) -> None:
    """Refuses a file that is in both, under any of its names."""
    kept = {identity(path): path for path in held_out}
    for path in training:
        if (same := kept.get(identity(path))) is not None:
            raise Refused(
                f"The held-out file {same} is among the training files"
                f"{'' if same == path else f', as {path}'}. Narrow their pattern, or move it."
            )


def mask_beside(path: SomeFile) -> SomeFile:
    """Where `prepare` puts the mask of a token file."""
    return path.with_name(f"{path.stem}.mask.npy")


def documents_beside(path: SomeFile) -> SomeFile:
    """Where `prepare` marks the first token of each document of a token file."""
    return path.with_name(f"{path.stem}.documents.npy")


def found_beside(path: File, name_for: Callable[[File], File]) -> File | None:
    """A token file's mask or boundaries: beside it, or beside the file that it is a link to."""
    homes = [path, path.resolve()] if isinstance(path, Path) else [path]
    return next((name_for(home) for home in homes if exists(name_for(home))), None)


def open_all(paths: Sequence[File], bare: str | None) -> list[ArrayFile]:
    """`open_tokens` on each, several at a time, since a bucket is slow to answer."""
    with ThreadPoolExecutor(bucket.REQUESTS) as pool:
        return list(pool.map(lambda path: open_tokens(path, bare), paths))


def open_tokens(path: File, bare: str | None) -> ArrayFile:
    """The array in `path`, whose format is told by its content. A bare file holds `bare`s."""
    with opened(path) as file:
        head, size = file.read(_HEAD), size_of(file)
    if head.startswith(npy.MAGIC_PREFIX):
        return open_npy(path)
    if head.startswith(_MEGATRON_MAGIC):
        return _megatron(path, path.with_suffix(".bin"))
    if path.suffix == ".bin" and exists(path.with_suffix(".idx")):
        return _megatron(path.with_suffix(".idx"), path)
    if int.from_bytes(head[:4], "little") in _LLMC:
        return _llmc(path, head, size)
    if path.suffix.lower() in columns.SUFFIXES:
        raise Refused(
            f"{path} is a Parquet or Arrow table, so run samebits prepare on it, with the --field "
            "that has its text, or its tokens."
        )
    if what := other_format(head):
        raise Refused(f"{path} is {what}.")
    if bare != "uint8":  # the bytes of any file are tokens of that type
        require_no_table(path)
        if path.suffix.lower() in _NOT_TOKEN_SUFFIXES:
            raise Refused(f"{path} holds more than tokens. Save the array with numpy.save.")
    if is_text(path) or (bare != "uint8" and _reads_as_text(head)):
        raise Refused(f'{path} is text. Set data.kind = "text", or run samebits prepare on it.')
    if bare is None:
        require_only_tokens(path, None)
        raise Refused(
            f"{path} has no header, so its token type must be given. "
            'Set data.dtype: "uint16" for nanoGPT files, or "uint32" for a larger vocabulary.'
        )
    dtype = np.dtype(bare).newbyteorder("<")
    if size % dtype.itemsize:
        raise Refused(
            f"{path} has {size} bytes, which is not a whole number of {bare} tokens. "
            "Check data.dtype, or copy the file again."
        )
    return ArrayFile(Extent(path, 0, size), dtype, (size // dtype.itemsize,), is_bare=True)


def _reads_as_text(head: bytes) -> bool:
    """Whether these bytes are words in UTF-8, as tokens of two bytes or more never are for long."""
    text = head.decode(errors="replace")[:-1]  # the last character may be cut
    return len(text) >= 64 and len(text.split()) > 1 and is_printable(text)


def open_npy(path: File) -> ArrayFile:
    """The array in a NumPy `.npy` file."""
    with opened(path) as file:
        try:
            shape, by_columns, dtype, header = _npy_header(file)
        except (ValueError, TypeError, SyntaxError, tokenize.TokenError) as error:
            raise Refused(f"{path} is not a valid .npy file: {error}.") from None
        offset, size = file.tell(), size_of(file)
    if dtype.kind not in "biuf" or not shape or min(shape) < 0:
        raise Refused(f"{path} holds {dtype} in the shape {shape}. It must hold rows of numbers.")
    if by_columns and len(shape) > 1:
        raise Refused(f"{path} is in Fortran order. Save numpy.ascontiguousarray of it.")
    return _array(path, offset, size, dtype, shape)._replace(
        pair=_noted(PAIR_NOTE, header),
        tokenizer_mark=_noted(TOKENIZER_NOTE, header),
        part=_noted(PART_NOTE, header),
    )


def _noted(note: bytes, header: bytes) -> bytes | None:
    found = re.search(note % rb"(\w+)", header)
    return found[1] if found else None


def _npy_header(file: BinaryIO) -> tuple[tuple[int, ...], bool, np.dtype[Any], bytes]:
    first_version = npy.read_magic(file) == (1, 0)
    length = file.read(2 if first_version else 4)
    # NumPy would read a header of any stated length before it checked that length.
    if (size := int.from_bytes(length, "little")) > 1 << 16:
        raise ValueError("its header is over 64 KiB")
    header = io.BytesIO(length + file.read(size))
    read = npy.read_array_header_1_0 if first_version else npy.read_array_header_2_0
    with _PARSING:
        return *read(header), header.getvalue()


def _llmc(path: File, head: bytes, size: int) -> ArrayFile:
    magic, version, count = struct.unpack("<III", head[:12].ljust(12, b"\0"))
    known, dtype = _LLMC[magic]
    if version != known:
        raise Refused(f"{path} is an llm.c file of version {version}. Only {known} is known.")
    return _array(path, _LLMC_HEADER, size, np.dtype(dtype), (count,))


def _megatron(index: File, path: File) -> ArrayFile:
    with opened(index) as file:
        head = file.read(_MEGATRON_HEADER.size)
        if len(head) < _MEGATRON_HEADER.size or not head.startswith(_MEGATRON_MAGIC):
            raise Refused(f"{index} is not a Megatron index: it lacks the MMIDIDX header.")
        _, version, code, sequences, documents = _MEGATRON_HEADER.unpack(head)
        if version != 1:
            raise Refused(f"{index} is a Megatron index of version {version}. Only 1 is known.")
        if code not in _MEGATRON_TYPES:
            raise Refused(f"{index} has the type code {code}, which is no known integer type.")
        lengths = _MEGATRON_HEADER.size
        offsets = lengths + 4 * sequences
        if size_of(file) < offsets + 8 * (sequences + documents):
            raise Refused(f"{index} is cut short: it should list {sequences} sequences.")
        dtype, end = np.dtype(_MEGATRON_TYPES[code]), 0
        if sequences:
            # Sequences lie end to end, so the last one says how long the .bin must be.
            file.seek(offsets - 4)
            (length,) = struct.unpack("<I", file.read(4))
            file.seek(offsets + 8 * sequences - 8)
            (start,) = struct.unpack("<Q", file.read(8))
            end = start // dtype.itemsize + length
    with opened(path) as file:
        return _array(path, 0, size_of(file), dtype, (end,))._replace(index_file=index)


def require_end_to_end(index: File, width: int) -> None:
    """Refuses a Megatron index whose first sequences leave bytes of the .bin out, or share some."""
    with opened(index) as file:
        sequences = _MEGATRON_HEADER.unpack(file.read(_MEGATRON_HEADER.size))[3]
        count = min(sequences, _SEQUENCES_CHECKED)
        sizes = np.frombuffer(file.read(4 * count), "<i4").astype(np.int64) * width
        file.seek(_MEGATRON_HEADER.size + 4 * sequences)
        starts = np.frombuffer(file.read(8 * count), "<i8")
    if len(apart := np.flatnonzero(starts != sizes.cumsum() - sizes)):
        raise Refused(
            f"The sequences of {index} don't lie end to end in its .bin, from number {apart[0]} "
            "on. Read them with the tool that wrote them, and save them with numpy.save."
        )


def document_offsets(array: ArrayFile) -> NDArray[np.int64]:
    """Where each document of a Megatron pair begins, in tokens. Empty ones are left out."""
    index, width = cast(File, array.index_file), array.dtype.itemsize
    with opened(index) as file:
        sequences, entries = _MEGATRON_HEADER.unpack(file.read(_MEGATRON_HEADER.size))[3:]
        sizes = np.frombuffer(file.read(4 * sequences), "<i4")
        pointers = np.frombuffer(file.read(8 * sequences), "<i8")
        firsts = np.frombuffer(file.read(8 * entries), "<i8")  # and then the count of sequences
    offsets = np.append(0, sizes.cumsum(dtype=np.int64))
    in_order = entries and firsts[0] == 0 and (np.diff(firsts) >= 0).all() and (sizes >= 0).all()
    if not (in_order and firsts[-1] == sequences and (pointers == offsets[:-1] * width).all()):
        raise Refused(
            f"The documents that {index} lists don't cover its {sequences} sequences end to end. "
            "Write it again, or set data.documents to the token that ends a document."
        )
    bounds = offsets[firsts]
    return np.asarray(bounds[:-1][np.diff(bounds) > 0])


def _array(
    path: File, offset: int, size: int, dtype: np.dtype[Any], shape: tuple[int, ...]
) -> ArrayFile:
    count = math.prod(shape)
    if size != offset + count * dtype.itemsize:
        raise Refused(
            f"{path} should have {offset + count * dtype.itemsize} bytes for its {count} "
            f"{dtype.name} values, but has {size}. Write or copy it again."
        )
    return ArrayFile(Extent(path, offset, size - offset), dtype, shape)
