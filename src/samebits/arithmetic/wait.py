"""Counters in shared memory that processes can sleep on.

`words` is a writable, contiguous array of uint32. A load acquires and a store or add releases, so
whatever a process wrote before changing a word is visible to one that has seen the change.
"""

from samebits.arithmetic._native import add, load, store, wait, wake

__all__ = ["add", "load", "store", "wait", "wake"]
