"""A switch for each speed trick of runtime/passes."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Passes:
    """Which to use. Turn one off to measure what it gains, or to find which one has a bug."""

    # These take over part of the lowering.
    chunk_loss: bool = True
    penalties: bool = True
    pool_operands: bool = True  # see `tensor_parallel.linear`
    # These rewrite the finished list of calls, in this order.
    recompute: bool = True
    dead_calls: bool = True
    pack_once: bool = True
    defer: bool = True
    fuse: bool = True
    downcast: bool = True
    divide: bool = True
    allocate: bool = True
