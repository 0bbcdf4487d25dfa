"""Turns text and JSON Lines into a token file, streaming."""

import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from samebits.data.documents import Piece, pieces
from samebits.data.formats import Paths, find, mask_beside
from samebits.data.tokenizer import BYTES, Tokenizer, load_tokenizer
from samebits.errors import Refused
from samebits.userfiles import expanded, written

MAX_SEQ = 1 << 24


class Prepared(msgspec.Struct, frozen=True):
    """`tokens` leaves out padding. `cut` counts the documents that were too long for a row."""

    path: Path
    mask: Path | None
    vocab: int
    documents: int
    tokens: int
    cut: int


def prepare(
    inputs: Paths,
    out: str | os.PathLike[str],
    *,
    tokenizer: str | os.PathLike[str] | Tokenizer = BYTES,
    revision: str | None = None,
    field: str | None = None,
    prompt_field: str | None = None,
    seq: int | None = None,
    overwrite: bool = False,
    on_progress: Callable[[int, int], None] | None = None,
) -> Prepared:
    """Writes the tokens of `inputs` to `out`, in NumPy's format.

    A text file is one document, and so is each line of a `.jsonl` file: its `field`, by default
    "text". With `prompt_field`, that field goes first and is no target. With `seq`, each document
    is a row of its own, padded or cut. Either of those two also writes a mask beside `out`.
    `revision` is the tokenizer's commit, tag or branch on the hub.
    `on_progress` gets the bytes read so far and their total.
    """
    if seq is not None and not 1 <= seq <= MAX_SEQ:
        raise Refused(f"seq must be from 1 to {MAX_SEQ}, not {seq}.")
    paths, out = find(inputs), expanded(out)
    mask_path = mask_beside(out) if prompt_field or seq else None
    for path in filter(None, (out, mask_path)):
        if path.exists() and any(map(path.samefile, paths)):
            raise Refused(f"{path} is one of the inputs. Choose another name for the output.")
        if path.exists() and not overwrite:
            raise Refused(f"{path} exists. Choose another name, or pass --overwrite.")
    encoder = (
        load_tokenizer(tokenizer, revision)
        if isinstance(tokenizer, str | os.PathLike)
        else tokenizer
    )
    total = sum(path.stat().st_size for path in paths)
    row_shape = (seq + 1,) if seq else ()
    documents = tokens = cut = told = 0
    with ExitStack() as stack:
        token_type = np.min_scalar_type(encoder.vocab - 1)
        write_tokens = stack.enter_context(_npy_writer(out, token_type, row_shape))
        if mask_path:
            write_mask = stack.enter_context(_npy_writer(mask_path, np.dtype(bool), row_shape))
        stream = pieces(paths, encoder, field, prompt_field)
        for piece in _documents(stream, seq + 2) if seq else stream:
            values = piece.tokens[: seq + 1] if seq else piece.tokens
            padding = seq + 1 - len(values) if seq else 0
            write_tokens(values, 0, padding)
            if mask_path:
                prompt = min(piece.prompt, len(values))
                write_mask(np.ones(len(values) - prompt, bool), prompt, padding)
            documents += piece.last
            tokens += len(values)
            cut += len(values) < len(piece.tokens)
            if on_progress and piece.bytes_read >= told + (1 << 20):
                on_progress(told := piece.bytes_read, total)
        if not tokens:
            raise Refused(f"There is no text in {', '.join(map(str, paths[:3]))}.")
    if on_progress:
        on_progress(total, total)
    return Prepared(out, mask_path, encoder.vocab, documents, tokens, cut)


def _documents(stream: Iterator[Piece], most: int) -> Iterator[Piece]:
    """One piece for each document, with at most `most` of its tokens."""
    held: Piece | None = None
    for piece in stream:
        if held:
            tokens = np.concatenate([held.tokens, piece.tokens])
            piece = piece._replace(tokens=tokens, prompt=held.prompt)
        held = piece._replace(tokens=piece.tokens[:most])
        if held.last:
            yield held
            held = None


@contextmanager
def _npy_writer(
    path: Path, dtype: np.dtype[Any], row_shape: tuple[int, ...]
) -> Iterator[Callable[[NDArray[Any], int, int], None]]:
    """Gives a function that appends values to the file, with some zeros before and after them."""

    def write_header(file: BinaryIO, rows: int) -> None:
        # NumPy pads a header so that its first axis can grow in place.
        header = {"descr": dtype.str, "fortran_order": False, "shape": (rows, *row_shape)}
        npy.write_array_header_1_0(file, header)

    def append(values: NDArray[Any], before: int, after: int) -> None:
        size = dtype.itemsize
        file.write(bytes(before * size) + values.astype(dtype).tobytes() + bytes(after * size))

    with written(path) as file:
        write_header(file, 0)
        first = file.tell()
        yield append
        count = (file.tell() - first) // dtype.itemsize
        file.seek(0)
        write_header(file, count // row_shape[0] if row_shape else count)
