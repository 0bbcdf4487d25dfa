"""Datasets for language models: rows of `seq` inputs, each with the next token as its target."""

import copy
import math
from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.arithmetic import random
from samebits.data import document_starts
from samebits.data.bucket import File, opened
from samebits.data.chunks import Memo, fingerprint_of, memo_for
from samebits.data.dataset import Batch, Dataset, Indices, Targets
from samebits.data.formats import (
    ArrayFile,
    Paths,
    documents_beside,
    find_anywhere,
    found_beside,
    open_all,
)
from samebits.data.indexed_documents import IndexedDocuments
from samebits.data.masks import find_masks
from samebits.data.parts import absent_parts
from samebits.data.token_stream import TokenStream, require_in_range
from samebits.errors import Refused
from samebits.graph.nodes import Field

Place = tuple[File, int]  # of a token in a file


def token_fields(seq: int, documents: bool = False) -> dict[str, Field]:
    """The fields of every language-model dataset."""
    if seq < 1:
        raise Refused(f"seq is {seq}, but a row needs at least one token.")
    tokens = Field((seq,), "int32")
    fields = {"inputs": tokens, "targets": tokens, "mask": Field((seq,), "bool")}
    return fields | {"documents": tokens} if documents else fields


def end_token(documents: bool | int, vocab: int) -> int | None:
    """The token that ends a document, if `documents` names one."""
    if isinstance(documents, bool):
        return None
    if not 0 <= documents < vocab:
        raise Refused(f"documents is {documents}, outside the model's vocabulary of {vocab}.")
    return int(documents)


class Tokens(Dataset):
    """Token files, on disk or at `s3://`: flat ones as one stream, or tables of `seq + 1` a row.

    `mask` names one file for each token file, of the same shape: 1 where the token is a target,
    and 0 where it is not. `dtype` is the token type of files that have no header.

    `documents` keeps attention within each document of a row. It is the token that ends one, or
    True for the boundaries that `prepare(pack=True)` wrote beside the tokens, or Megatron's.

    With `allow_overlap`, it may be held out even if the training files have much of its text.
    """

    def __init__(
        self,
        files: Paths,
        *,
        seq: int,
        vocab: int,
        dtype: str | None = None,
        mask: Paths | None = None,
        documents: bool | int = False,
        allow_overlap: bool = False,
    ) -> None:
        self.stated_type, self.allow_overlap = dtype, allow_overlap
        self.fields = token_fields(seq, documents is not False)
        self.end = end_token(documents, vocab)
        self._seq = seq
        self.named = find_anywhere(files)
        self.arrays = arrays = open_all(self.named, dtype)
        self.paths = [array.extent.path for array in arrays]
        _check_not_masks(arrays)
        # A part that comes after this is not among the files.
        self.absent_parts = absent_parts(arrays)
        self._tokens = TokenStream(arrays, vocab, "token")
        self._files = [Targets(array.extent.path, 0, math.prod(array.shape)) for array in arrays]
        self._offsets = _offsets(self._files)
        self._mask = None
        self.mask_arrays: list[ArrayFile] = []
        if mask is not None:
            masks = find_masks(mask, self.paths)
            self.mask_arrays = _masks(masks, arrays)
            self._mask = TokenStream(self.mask_arrays, 2, "mask value")
            self.masks = list(zip(self.paths, masks, strict=True))
        self._firsts = _firsts(arrays) if documents is True else None
        streams = self._tokens, self._mask, self._firsts
        self._streams = [stream for stream in streams if isinstance(stream, TokenStream)]
        self.remote = any(stream.files.remote for stream in self._streams)
        self.stride = _stride(arrays, seq)
        self._rows = _count_rows(self._tokens.length, seq, self.stride, arrays[0].extent.path)
        self.has_starts = False
        if self.end is not None:
            self.has_starts = document_starts.has_start_tokens(head_of(arrays[0]), self.end)

    def __len__(self) -> int:
        return self._rows

    def read(self, indices: Indices) -> Batch:
        starts, width = indices * self.stride, self._seq + 1
        mask = self._mask.rows(starts, width) if self._mask else None
        rows = self._tokens.rows(starts, width)
        if self.end is not None:
            return _shifted(rows, mask, self._ends(rows, starts, self.end))
        firsts = self._firsts.rows(starts, width)[:, 1:] > 0 if self._firsts else None
        return _shifted(rows, mask, firsts)

    def _ends(self, rows: NDArray[np.int32], places: Indices, end: int) -> NDArray[np.bool_]:
        """The inputs that end a document, in rows that begin at these `places`."""
        ends: NDArray[np.bool_] = rows[:, :-1] == end
        if not self.has_starts:
            return ends
        starts = document_starts.starts_in(rows, end)
        if self.stride == self._seq:  # In a stream, the token before the row decides.
            unsure = starts[:, 0] & (places > 0)
            starts[unsure, 0] = self._tokens.rows(places[unsure] - 1, 1)[:, 0] == end
        return ends & ~starts

    def as_the_callers(self) -> "Tokens":
        if not self.has_starts:
            return self
        earlier = copy.copy(self)
        earlier.has_starts, earlier.is_callers = False, True
        return earlier

    def prefetch(self, indices: Indices) -> None:
        for stream in self._streams:
            stream.prefetch(indices * self.stride, self._seq + 1)

    def position(self, row: int) -> tuple[str, int]:
        return self._tokens.position(row * self.stride)

    def targets(self, start: int, stop: int) -> list[Targets]:
        last = (stop - 1) * self.stride + self._seq
        return _within(self._files, start * self.stride + 1, last + 1)

    def stretches(self, places: Sequence[Place], width: int) -> NDArray[np.int32]:
        """`width` tokens from each of these places on."""
        return self._tokens.rows(_located(self._offsets, places), width)

    def are_targets(self, place: Place, width: int) -> NDArray[np.bool_]:
        if self._mask is None:
            return np.ones(width, np.bool_)
        return np.asarray(self._mask.rows(_located(self._offsets, [place]), width)[0], np.bool_)

    def are_firsts(self, place: Place, width: int) -> NDArray[np.bool_]:
        """Which of these tokens begin a document, by the boundaries beside the files."""
        if self._firsts is None:
            return np.zeros(width, np.bool_)
        return np.asarray(self._firsts.rows(_located(self._offsets, [place]), width)[0], np.bool_)

    def seal(self, memo: Memo | None = None) -> str:
        streams = [self._tokens.seal(memo)]
        if self._mask:
            streams.append(self._mask.seal(memo_for(memo, "mask")))
        if self._firsts:
            streams += ["documents", self._firsts.seal(memo_for(memo, "documents"))]
        elif self.end is not None:
            streams += ["end", str(self.end)]
        if self.has_starts:
            streams.append("starts")
        return fingerprint_of("tokens", self._seq, self.stride, *streams)


class InMemoryTokens(Dataset):
    """A stream of tokens in memory. `name` is what messages call it.

    `firsts` marks the tokens that begin a document, if attention is to stay within each.
    `files` are those that the tokens were made of, in order. The rest is as in `Tokens`.
    """

    end: int | None = None
    has_starts = False
    allow_overlap = False

    def __init__(
        self,
        tokens: NDArray[Any],
        name: str,
        *,
        seq: int,
        vocab: int,
        firsts: NDArray[np.bool_] | None = None,
        files: Sequence[Targets] = (),
    ) -> None:
        self._files, self._offsets = files, _offsets(files)
        self.fields = token_fields(seq, firsts is not None)
        self._name, self._seq, self._firsts = name, seq, firsts
        self.stride = seq
        self._rows = _count_rows(len(tokens), seq, seq, name)
        require_in_range(tokens, vocab, "token", name, 0)
        self.tokens = tokens.astype(np.min_scalar_type(int(tokens.max())))

    def __len__(self) -> int:
        return self._rows

    def read(self, indices: Indices) -> Batch:
        places = indices[:, None] * self._seq + np.arange(self._seq + 1)
        firsts = None if self._firsts is None else self._firsts[places[:, 1:]]
        return _shifted(self.tokens[places], firsts=firsts)

    def position(self, row: int) -> tuple[str, int]:
        return self._name, row * self._seq

    def targets(self, start: int, stop: int) -> list[Targets]:
        return _within(self._files, start * self._seq + 1, stop * self._seq + 1)

    def tokens_by_file(self) -> dict[File, NDArray[Any]]:
        return {x.file: self.tokens[self._offsets[x.file] :][: x.stop] for x in self._files}

    def stretches(self, places: Sequence[Place], width: int) -> NDArray[np.int32]:
        starts = _located(self._offsets, places)
        rows = [self.tokens[start : start + width] for start in starts]
        return np.array(rows, np.int32).reshape(len(rows), width)

    def are_targets(self, place: Place, width: int) -> NDArray[np.bool_]:
        return np.ones(width, np.bool_)

    def are_firsts(self, place: Place, width: int) -> NDArray[np.bool_]:
        if self._firsts is None:
            return np.zeros(width, np.bool_)
        return self._firsts[_located(self._offsets, [place])[0] :][:width]

    def seal(self, memo: Memo | None = None) -> str:
        arrays = [each for each in (self.tokens, self._firsts) if each is not None]
        contents = (blake3(each.view(np.uint8).data).hexdigest() for each in arrays)
        return fingerprint_of("text", self._seq, self.tokens.dtype.str, *contents)


class Zipf(Dataset):
    """Independent random tokens. Token k comes with a weight of 1 / (k + 1), as words do."""

    def __init__(self, *, seq: int, vocab: int, seed: int = 0) -> None:
        self.fields = token_fields(seq)
        self._seq = seq
        self._seed = seed
        self._bounds = np.cumsum((1 << 40) // np.arange(1, vocab + 1)).astype(np.uint64)

    def __len__(self) -> int:
        return 1 << 30

    def read(self, indices: Indices) -> Batch:
        count = 2 * (self._seq + 1)  # of 32-bit words
        words = [random.words(self._seed, "zipf", 0, i * count, count) for i in indices.tolist()]
        draws = np.array(words).view("<u8") % self._bounds[-1]
        return _shifted(np.searchsorted(self._bounds, draws, "right"))

    def seal(self, memo: Memo | None = None) -> str:
        return fingerprint_of("zipf", self._seq, len(self._bounds), self._seed)


def head_of(array: ArrayFile) -> NDArray[Any]:
    path, offset, size = array.extent
    with opened(path) as file:
        file.seek(offset)
        data = file.read(min(size, document_starts.HEAD * array.dtype.itemsize))
    return np.frombuffer(data, array.dtype)


def _offsets(files: Sequence[Targets]) -> dict[File, int]:
    """Where each of these whole files begins in their tokens, end to end."""
    starts = accumulate((each.stop for each in files), initial=0)
    return dict(zip((each.file for each in files), starts, strict=False))


def _located(offsets: Mapping[File, int], places: Sequence[Place]) -> Indices:
    return np.array([offsets[file] + start for file, start in places], np.int64)


def _within(files: Sequence[Targets], start: int, stop: int) -> list[Targets]:
    """The parts of whole `files` that lie in this range of their tokens, end to end."""
    found, before = [], 0
    for file in files:
        part = file._replace(start=max(start - before, 0), stop=min(stop - before, file.stop))
        if part.start < part.stop:
            found.append(part)
        before += file.stop
    return found


def _check_not_masks(arrays: Sequence[ArrayFile]) -> None:
    """A mask that a pattern takes for tokens passes every other check."""
    for array in arrays:
        path = array.extent.path
        if array.dtype.kind == "b":
            raise Refused(f"{path} holds booleans, so it is a mask. Leave it out of the tokens.")


def _firsts(arrays: Sequence[ArrayFile]) -> TokenStream | IndexedDocuments:
    """The flags beside the files, or if none has any, what Megatron's indexes say."""
    paths = [array.extent.path for array in arrays]
    has_flags = any(found_beside(path, documents_beside) for path in paths)
    if all(array.index_file for array in arrays) and not has_flags:
        return IndexedDocuments(arrays)
    return TokenStream(_masks(list(map(_boundaries, paths)), arrays), 2, "boundary")


def _boundaries(path: File) -> File:
    if not (found := found_beside(path, documents_beside)):
        raise Refused(
            f"{path} has no {documents_beside(path).name} beside it. Prepare it with --pack, "
            "or set data.documents to the token that ends a document."
        )
    return found


def _masks(paths: Sequence[File], arrays: Sequence[ArrayFile]) -> list[ArrayFile]:
    masks = open_all(paths, "uint8")
    if len(masks) != len(arrays):
        raise Refused(
            f"There are {len(arrays)} token files but {len(masks)} mask files. "
            "Name one for each, in the same order."
        )
    for mask, array in zip(masks, arrays, strict=True):
        if mask.extent.path == array.extent.path:
            raise Refused(
                f"{mask.extent.path} is named as both tokens and mask. Narrow the patterns."
            )
        if mask.shape != array.shape:
            raise Refused(
                f"The mask {mask.extent.path} has the shape {mask.shape}, but its tokens in "
                f"{array.extent.path} have {array.shape}."
            )
    return masks


def _stride(arrays: Sequence[ArrayFile], seq: int) -> int:
    """Tokens from one row's start to the next. In a stream, a row's last target starts the next."""
    first = arrays[0]
    for array in arrays:
        if array.shape[1:] != first.shape[1:]:
            raise Refused(
                f"{first.extent.path} has the shape {first.shape} and {array.extent.path} has "
                f"{array.shape}. Files must all be flat, or all have rows of one length."
            )
    if len(first.shape) == 1:
        return seq
    if first.shape[1:] != (seq + 1,):
        raise Refused(
            f"{first.extent.path} has the shape {first.shape}, but seq = {seq} needs rows of "
            f"{seq + 1} tokens. Set seq to {first.shape[-1] - 1}, or flatten the array."
        )
    return seq + 1


def _count_rows(tokens: int, seq: int, stride: int, where: object) -> int:
    if tokens <= seq:
        raise Refused(
            f"The data ({where}) has {tokens} tokens, but one row of seq = {seq} needs {seq + 1}."
        )
    return (tokens - seq - 1) // stride + 1


def _shifted(
    rows: NDArray[Any], mask: NDArray[Any] | None = None, firsts: NDArray[Any] | None = None
) -> Batch:
    """`firsts` marks the targets that begin a document, which no earlier token can predict."""
    targets = rows[:, 1:].astype(np.int32)
    batch: Batch = {
        "inputs": rows[:, :-1].astype(np.int32),
        "targets": targets,
        "mask": np.ones(targets.shape, np.bool_) if mask is None else mask[:, 1:].astype(np.bool_),
    }
    if firsts is not None:
        batch["mask"] &= ~firsts
        batch["documents"] = firsts.cumsum(1, np.int32) - firsts
    return batch
