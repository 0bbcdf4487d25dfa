"""The step digest: a lattice hash of all state, so that blocks can be added in any order."""

import struct
from collections.abc import Iterable, Sequence
from itertools import groupby

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.graph.blocks import Block
from samebits.system import recycling

WORDS = 1024
Partial = NDArray[np.uint16]  # the sum of some blocks' hashes


def of_block(block: Block, arrays: Iterable[NDArray[np.float32]]) -> Partial:
    """A block's part of the digest. `arrays` are its rows of the master weights and moments."""
    # BLAKE3 hashes many chunks at once only where one input has them whole. So the label goes last,
    # and a copy of the arrays end to end is cheaper than giving them one by one.
    data = b"".join([*(array.data for array in arrays), _label(block)])
    return np.frombuffer(blake3(data).digest(2 * WORDS), "<u2")


def of_blocks(blocks: Iterable[Block], arrays: Sequence[NDArray[np.float32]]) -> Partial:
    """The sum of `of_block` over one parameter's consecutive blocks, whose rows `arrays` have.

    It gives up the interpreter's lock only once for each block, so that threads seldom queue.
    """
    hashes, start = list[bytes](), 0
    for rows, run in groupby(blocks, lambda block: block.stop - block.start):
        labels = [_label(block) for block in run]
        stop = start + rows * len(labels)
        columns = [each[start:stop].reshape(len(labels), -1).view(np.uint8) for each in arrays]
        columns.append(np.frombuffer(b"".join(labels), np.uint8).reshape(len(labels), -1))
        lines = recycling.array((len(labels), sum(x.shape[1] for x in columns)), np.uint8)
        for line in np.concatenate(columns, axis=1, out=lines):
            hasher = blake3(line.data)
            hashes += hasher.digest(WORDS), hasher.digest(WORDS, seek=WORDS)
        start = stop
    total: Partial = np.frombuffer(b"".join(hashes), "<u2").reshape(-1, WORDS).sum(0, np.uint16)
    return total


def _label(block: Block) -> bytes:
    name = block.parameter.encode()
    return name + struct.pack("<II", len(name), block.index)


def add(parts: Iterable[Partial]) -> Partial:
    """The sum of parts, word by word, with wrap-around."""
    total = np.zeros(WORDS, np.uint16)
    for part in parts:
        total += part
    return total


def add_encoded(parts: Iterable[bytes]) -> Partial:
    """The same for partial digests as messages carry them."""
    return add(np.frombuffer(part, "<u2") for part in parts if part)


def finish(total: Partial) -> str:
    """The digest of the state whose blocks add up to `total`."""
    return blake3(total.tobytes()).hexdigest()
