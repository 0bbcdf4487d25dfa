"""Counters in shared memory that processes can sleep on.

`words` is a writable, contiguous array of uint32. A load acquires and a store or add releases, so
whatever a process wrote before changing a word is visible to one that has seen the change.
After `join_board`, a thread computes for other ranks while it waits: see `shared.WorkBoard`.
"""

from samebits.arithmetic._native import (
    add,
    board_bytes,
    helped,
    join_board,
    load,
    store,
    wait,
    wake,
)

__all__ = ["add", "board_bytes", "helped", "join_board", "load", "store", "wait", "wake"]
