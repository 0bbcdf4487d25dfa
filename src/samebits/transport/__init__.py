"""Bytes between processes: shared memory inside a host, and checked TCP frames between hosts."""
