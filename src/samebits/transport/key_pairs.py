"""A host's key pair. The private half is made at its start, and never leaves its processes."""

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

KEY_BYTES = 32


class KeyPair:
    """X25519, from `KEY_BYTES` random bytes. It holds only bytes, so that it can be pickled."""

    def __init__(self, private: bytes) -> None:
        self._private = private
        self.public = X25519PrivateKey.from_private_bytes(private).public_key().public_bytes_raw()

    def shared_with(self, public: bytes) -> bytes:
        """What only this pair and the one with `public` can compute.

        Raises `ValueError` for a key that would let anyone compute it.
        """
        private = X25519PrivateKey.from_private_bytes(self._private)
        return private.exchange(X25519PublicKey.from_public_bytes(public))
