"""The processes that carry the protocol out on one host, and all of their I/O."""
