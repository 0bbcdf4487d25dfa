"""The hashes by which hosts check what they hold against the leader's table."""

from blake3 import blake3

BYTES = 16


def of_state(partial_digest: bytes) -> bytes:
    """For `Commit.states`."""
    return blake3(partial_digest).digest(BYTES)
