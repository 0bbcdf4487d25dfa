"""Turns text and chats into a token file, streaming."""

import glob
import io
import os
from bisect import bisect_left, insort
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from itertools import chain, islice
from operator import itemgetter
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from blake3 import blake3
from numpy.lib import format as npy
from numpy.typing import NDArray

from samebits.data import parts
from samebits.data.bucket import File, length_of, opened
from samebits.data.formats import (
    PAIR_NOTE,
    PART_NOTE,
    TOKENIZER_NOTE,
    Paths,
    documents_beside,
    find_anywhere,
    mask_beside,
)
from samebits.data.outputs import destination, remains, whole_output
from samebits.data.patterns import require_each_once
from samebits.data.text.encoding import OtherKind, TokenPiece, joined, pieces
from samebits.data.text.tokenizer import BYTES, Tokenizer, load_tokenizer, mark_of
from samebits.errors import Refused, unless_absent

MAX_SEQ = 1 << 24
_NAMED = 10  # of the bad lines that are skipped
_OPEN_ROWS = 64  # that packing chooses among
_Write = Callable[[NDArray[Any]], None]


class Prepared(msgspec.Struct, frozen=True):
    """`tokens` leaves out padding. `cut` counts the documents that were too long for a row.

    `skipped` counts the bad lines, and `problems` says what was wrong with the first few.
    A file in a bucket is given by its address.
    """

    path: Path | str
    mask: Path | str | None
    vocab: int
    documents: int
    tokens: int
    cut: int
    skipped: int = 0
    problems: tuple[str, ...] = ()


def prepare(
    inputs: Paths,
    out: str | os.PathLike[str],
    *,
    tokenizer: str | os.PathLike[str] | Tokenizer = BYTES,
    revision: str | None = None,
    field: str | None = None,
    prompt_field: str | None = None,
    seq: int | None = None,
    pack: bool = False,
    skip_bad: bool = False,
    overwrite: bool = False,
    part: tuple[int, int] | None = None,
    on_progress: Callable[[int, int], None] | None = None,
) -> Prepared:
    """Writes the tokens of `inputs` to `out`, in NumPy's format.

    A text file is one document, and so is each line or row of other files: its `field`, by default
    "text". A field with a list of messages is a chat, in which only the assistant's turns are
    targets. With `prompt_field`, that field goes first and is no target. With `seq`, each document
    is a row of its own, padded or cut. Any of those three also writes a mask beside `out`.
    `pack` records where documents begin, and with `seq` puts several whole ones in a row.
    A field with a list of numbers holds tokens, which are taken as they are.
    With `part` as (I, N), it takes the Ith of N shares of the files, and numbers the output's name.
    `revision` is the tokenizer's commit, tag or branch on the hub.
    `on_progress` gets the bytes read so far and their total.
    """
    if seq is not None and not 1 <= seq <= MAX_SEQ:
        raise Refused(f"seq must be from 1 to {MAX_SEQ}, not {seq}.")
    every, main = find_anywhere(inputs), destination(out)
    require_each_once(every)
    name = main.name
    own = parts.checked(*part, every) if part else None
    paths, main = (own.share(every), own.named(main)) if own else (every, main)

    def require_free(path: File) -> File:
        if path.exists() and _is_among(path, every):
            raise Refused(f"{path} is one of the inputs. Choose another name for the output.")
        is_taken = os.path.lexists(path) if isinstance(path, Path) else path.exists()
        if is_taken and not overwrite and path not in remains(main):
            raise Refused(f"{path} exists. Choose another name, or pass --overwrite.")
        return path

    require_free(main)
    encoder = (
        load_tokenizer(tokenizer, revision)
        if isinstance(tokenizer, str | os.PathLike)
        else tokenizer
    )
    if own:
        options = name, mark_of(encoder), field or "text", prompt_field, seq, pack
        own = own._replace(whole=parts.hash_of_whole(every, *_framing(encoder), *options))
    total = sum(map(length_of, paths))
    problems: list[str] = []
    documents = tokens = cut = reported = skipped = of_other_kind = 0

    def skip(problem: Refused) -> None:
        nonlocal skipped, of_other_kind
        of_other_kind += isinstance(problem, OtherKind)
        if not skip_bad:
            raise Refused(f"{problem} To leave such lines out, pass --skip-bad.") from None
        if (skipped := skipped + 1) <= _NAMED:
            problems.append(str(problem))

    def counted(stream: Iterable[TokenPiece]) -> Iterator[TokenPiece]:
        nonlocal documents, tokens, cut, reported
        for piece in stream:
            if seq and len(piece.tokens) > seq + 1:
                piece, cut = piece.head(seq + 1), cut + 1
            documents += piece.ends
            tokens += len(piece.tokens)
            if on_progress and piece.bytes_read >= reported + (1 << 20):
                on_progress(reported := piece.bytes_read, total)
            yield piece

    with ExitStack() as stack:
        stream = stack.enter_context(
            closing(pieces(paths, encoder, field, prompt_field, skip, bool(seq), new=True))
        )
        first = list(islice(stream, 1))
        masked = seq or prompt_field or any(piece.chat for piece in first)
        mask = mask_beside(main) if masked else None
        firsts = documents_beside(main) if pack else None
        output = stack.enter_context(whole_output(main, overwrite))
        # Those of earlier tokens would be taken for those of the new ones.
        for path in (mask_beside(main), documents_beside(main)):
            if path in (mask, firsts) or path.exists():
                _require_unshared(main, path)
                output.remove(require_free(path))
        types = np.min_scalar_type(encoder.vocab - 1), np.dtype(bool), np.dtype(bool)
        hashed, mark = blake3(), mark_of(encoder)

        def note(path: File) -> bytes:
            """Says whose tokens these are, and which mask they have, wherever they are copied."""
            pair = PAIR_NOTE % hashed.hexdigest(8).encode() if mask and path != firsts else b"\n"
            return TOKENIZER_NOTE % mark + pair if mark and path == main else pair

        more = PART_NOTE % own.note() if own else b""
        writers = [
            stack.enter_context(
                _npy_writer(
                    output.open(path),
                    dtype,
                    seq,
                    partial(note, path),
                    more if path == main else b"",
                )
            )
            if path
            else None
            for path, dtype in zip((main, mask, firsts), types, strict=True)
        ]
        whole = chain(first, stream)
        rows: Iterable[list[TokenPiece]]
        if seq and pack:
            rows = _packed(counted(_documents(whole, seq + 2)), seq + 1)
        else:
            rows = ([piece] for piece in counted(_documents(whole, seq + 2) if seq else whole))
        for row in rows:
            if not mask and any(piece.chat for piece in row):
                raise Refused("Only later documents have labels or masks. Prepare them apart.")
            _write(row, seq, *writers)
            for piece in row if mask else ():
                hashed.update(piece.tokens.astype(types[0]).tobytes())
        if not tokens:
            why = f" All {skipped:,} lines were bad: {problems[0]}" if skipped else ""
            raise Refused(f"There is no text in {', '.join(map(str, paths[:3]))}.{why}")
        if of_other_kind > documents:
            raise Refused(
                f"The inputs have both texts and chats. The first {documents:,} would be kept, and "
                f"{of_other_kind:,} of the other kind left out. Prepare them apart."
            )
    if on_progress:
        on_progress(total, total)
    names = _public(main), _public(mask) if mask else None
    return Prepared(*names, encoder.vocab, documents, tokens, cut, skipped, tuple(problems))


def _framing(tokenizer: Tokenizer) -> list[object]:
    """What a tokenizer's mark leaves out: the tokens that it adds, and its chat templates."""
    framing: list[object] = [tokenizer.vocab, tokenizer.start, tokenizer.end]
    with unless_absent():
        framing += sorted(tokenizer.chat_template().templates.items())
    return framing


def _public(file: File) -> Path | str:
    return file if isinstance(file, Path) else str(file)


def _is_among(path: File, inputs: list[File]) -> bool:
    if not isinstance(path, Path):
        return path in inputs
    return any(path.samefile(each) for each in inputs if isinstance(each, Path))


def _require_unshared(out: File, beside: File) -> None:
    """The files beside tokens are named by the stem, which `c.train` and `c.val` have in common."""
    for other in out.parent.glob(f"{glob.escape(out.stem)}*"):
        if other == out or other.stem != out.stem or not other.is_file():
            continue
        with opened(other) as file:
            has_tokens = file.read(len(npy.MAGIC_PREFIX)) == npy.MAGIC_PREFIX
        if has_tokens:
            raise Refused(
                f"{out} would share {beside.name} with {other}. Choose a name that differs "
                f"before its last dot, such as {out.name}.npy."
            )


def _write(row: list[TokenPiece], seq: int | None, *writers: _Write | None) -> None:
    """The writers are those of the tokens, the mask and the boundaries."""
    for piece in row:
        for write, values in zip(writers, (piece.tokens, piece.targets, piece.firsts), strict=True):
            if write:
                write(values)
    if seq:
        padding = np.zeros(seq + 1 - sum(len(piece.tokens) for piece in row), np.uint8)
        for write in filter(None, writers):
            write(padding)


def _packed(documents: Iterable[TokenPiece], width: int) -> Iterator[list[TokenPiece]]:
    """Puts each document in the fullest open row that has room for it."""
    rows: list[tuple[int, list[TokenPiece]]] = []  # by their room
    for piece in documents:
        size = len(piece.tokens)
        at = bisect_left(rows, size, key=itemgetter(0))
        room, row = rows.pop(at) if at < len(rows) else (width, [])
        row.append(piece)
        insort(rows, (room - size, row), key=itemgetter(0))
        if len(rows) > _OPEN_ROWS:
            yield rows.pop(0)[1]
    yield from (row for _, row in rows)


def _documents(stream: Iterable[TokenPiece], most: int) -> Iterator[TokenPiece]:
    """One piece for each document, with at most `most` of its tokens."""
    held: TokenPiece | None = None
    for piece in stream:
        held = (joined([held, piece]) if held else piece).head(most)
        if held.ends:
            yield held
            held = None


@contextmanager
def _npy_writer(
    file: BinaryIO, dtype: np.dtype[Any], seq: int | None, note: Callable[[], bytes], more: bytes
) -> Iterator[_Write]:
    """Gives a function that appends values to the file, which is flat or has rows for `seq`.

    The `note` takes the place of the last spaces of its header, which grows to hold any `more`.
    """
    row_shape = (seq + 1,) if seq else ()

    def write_header(rows: int) -> None:
        # NumPy pads a header so that its first axis can grow in place.
        header = {"descr": dtype.str, "fortran_order": False, "shape": (rows, *row_shape)}
        npy.write_array_header_1_0(plain := io.BytesIO(), header)
        magic, text = plain.getvalue()[: npy.MAGIC_LEN], plain.getvalue()[npy.MAGIC_LEN + 2 :]
        room = -(-len(more) // npy.ARRAY_ALIGN) * npy.ARRAY_ALIGN
        text = text[: -len(note())] + more.rjust(room) + note()
        file.write(magic + len(text).to_bytes(2, "little") + text)

    def append(values: NDArray[Any]) -> None:
        file.write(values.astype(dtype).data)

    write_header(0)
    first = file.tell()
    yield append
    values = (file.tell() - first) // dtype.itemsize
    file.seek(0)
    write_header(values // row_shape[0] if row_shape else values)
