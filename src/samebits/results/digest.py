"""The step digest: a lattice hash of all state, so that blocks can be added in any order."""

import struct
from collections.abc import Iterable

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from samebits.graph.blocks import Block

WORDS = 1024
Partial = NDArray[np.uint16]  # the sum of some blocks' hashes


def of_block(block: Block, arrays: Iterable[NDArray[np.float32]]) -> Partial:
    """A block's part of the digest. `arrays` are its rows of the master weights and moments."""
    name = block.parameter.encode()
    label = name + struct.pack("<II", len(name), block.index)
    # BLAKE3 hashes many chunks at once only where one input has them whole. So the label goes last,
    # and a copy of the arrays end to end is cheaper than giving them one by one.
    data = b"".join([*(array.data for array in arrays), label])
    return np.frombuffer(blake3(data).digest(2 * WORDS), "<u2")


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
